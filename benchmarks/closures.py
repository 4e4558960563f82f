"""What closures and reviews cost one robot as its shift goes on, on a network with no delay or loss.

python benchmarks/closures.py --robots 6 --minutes 60
"""

import argparse
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1]))

from driftmap.engines.clustered import warm_up
from driftmap.engines.clustered.closures.desk import Closures
from driftmap.engines.clustered.closures.window import Window
from driftmap.engines.clustered.review.review import Review
from driftmap.formats import open_source
from driftmap.model.measurements import Closure
from tests.engines.clustered.table import Table

SPENT_S: Counter[str] = Counter()
CALLS: Counter[str] = Counter()


def timed(name: str, method: Callable[..., Any]) -> Callable[..., Any]:
    def wrapper(*arguments: Any) -> Any:
        start_s = time.thread_time()
        result = method(*arguments)
        SPENT_S[name] += time.thread_time() - start_s  # type: ignore[assignment]
        CALLS[name] += 1
        return result

    return wrapper


def report(table: Table, robot_s: float) -> None:
    costs = ", ".join(
        f"{name} {1e3 * SPENT_S[name] / robot_s:.2f}" for name in ("closures", "windows", "review")
    )
    notes = max(sum(len(v) for k, v in notes.items() if k[:1] == b"k") for notes in table.notes.values())
    print(
        f"minute {table.now_s / 60:.0f}: ms a robot-second: {costs}; "
        f"{1e3 * SPENT_S['review'] / max(CALLS['review'], 1):.1f} ms a review; pages {notes / 1e3:.0f} kB",
        flush=True,
    )
    SPENT_S.clear()
    CALLS.clear()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--robots", type=int, default=6)
    parser.add_argument("--minutes", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    warm_up()
    for name in ("add", "step", "take_notes", "inherit", "counts"):
        setattr(Closures, name, timed("closures", getattr(Closures, name)))
    Window.__init__ = timed("windows", Window.__init__)  # type: ignore[method-assign]
    Review.run = timed("review", Review.run)  # type: ignore[method-assign]
    duration_s = 60 * options.minutes
    overrides = {"duration_s": duration_s}
    table = Table.of(open_source("underfold", robots=options.robots, seed=options.seed, overrides=overrides))
    for quarter in range(1, 5):
        while table.now_s < quarter * duration_s / 4:
            table.tick()
        report(table, options.robots * duration_s / 4)
    table.settle()
    closures = sum(isinstance(m, Closure) for log in table.logs.values() for m in log)
    pulled = sum(engine.progress().counts["closures_pulled"] for engine in table.engines.values())
    sent = sum(len(letter.body) for letter in table.letters)
    print(f"{closures} closures, {closures - pulled} promoted; {sent / closures:.0f} B of letters each")
    SPENT_S.clear()
    table.restart(0)
    table.settle()
    print(f"a restart, in all robots: closures {SPENT_S['closures']:.2f} s, review {SPENT_S['review']:.2f} s")


if __name__ == "__main__":
    main()
