"""Prints what a robot sends, holds and does, early and late in a long shift, beside each count's line.

    python -m benchmarks.budget                           # the test's shift; exits with 1 if a line fails
    python -m benchmarks.budget --robots 24 --rounds 30 --world 7 --set dimension=3
    python -m benchmarks.budget --by-round                # a column for each round
    python -m benchmarks.budget --details                 # the attributes and functions that grow most
    python -m benchmarks.budget --folder runs/x/robots/0  # what a stopped robot's disk holds

The lines are for the test's shift with any `--seed`. Other shifts are not judged, but show what grows.
"""

import argparse
import sys
import tempfile
from collections.abc import Sequence
from contextlib import closing
from dataclasses import replace
from itertools import groupby
from pathlib import Path

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

from benchmarks.budget.census import Count, on_disk
from benchmarks.budget.lines import GROWTH, LINES, Figure, fault_of, figures_of, limit_of, miss_of
from benchmarks.budget.shift import ROUND_S, LongShift, Plan, Round
from benchmarks.saved_disk import copy_of
from driftmap.cli.options import overrides_from
from driftmap.robot.sqlite_disk import SqliteDisk

MOST_DETAILS = 8


def print_row(name: Sequence[str], cells: Sequence[float | str | None], remark: str = "") -> None:
    texts = (x or "" if not isinstance(x, int | float) else f"{x:,.{int(x < 100)}f}" for x in cells)
    print(f"{' '.join(name):44}", *(f"{text:>10}" for text in texts), "", remark)


def remark_on(count: Count, figure: Figure, is_judged: bool) -> str:
    line = LINES.get(count[:2])
    if not is_judged:
        return "grows" if figure.late > (1 + GROWTH) * figure.early else ""
    if fault := fault_of(count, figure):
        return f"FAILS: it {fault}"
    if line and line.open:
        return f"open: it {miss}" if (miss := miss_of(count, figure)) else "open, and met"
    return f"may grow: {line.grows}" if line and line.grows else ""


def print_details(rounds: Sequence[Round]) -> None:
    figures = figures_of([each.details for each in rounds])
    for kind, some in groupby(figures.items(), key=lambda pair: pair[0][:2]):
        print(f"\n{' '.join(kind)}: what grows most")
        for count, figure in sorted(some, key=lambda pair: pair[1].early - pair[1].late)[:MOST_DETAILS]:
            print_row([f"  {count.unit:70}"], figure)


def print_folder(folder: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        robot = copy_of(folder, Path(scratch))
        with closing(SqliteDisk(Path(scratch), robot)) as disk:
            for count, amount in sorted(on_disk(disk).items()):
                print_row(count, [amount])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in "robots", "rounds", "seed", "world":
        parser.add_argument(f"--{name}", type=int, default=getattr(Plan(), name))
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--by-round", action="store_true")
    parser.add_argument("--details", action="store_true")
    parser.add_argument("--folder", type=Path)
    options = parser.parse_args()
    if options.folder:
        print_folder(options.folder)
        return 0
    if options.robots < 5 or options.rounds < 3:
        parser.error("the shift needs at least 5 robots and 3 rounds")
    plan = Plan(options.robots, options.rounds, options.seed, options.world, overrides_from(options.set))
    rounds = []
    for each in LongShift(plan).rounds():
        rounds.append(each)
        print(f"minute {len(rounds) * ROUND_S / 60:.0f}", file=sys.stderr)
    figures, is_judged = figures_of([each.counts for each in rounds]), plan == replace(Plan(), seed=plan.seed)
    columns = rounds if options.by_round else []
    print_row([], [*(f"round {n + 1}" for n in range(len(columns))), "early", "late", "line" * is_judged])
    for count, figure in figures.items():
        limit = limit_of(count, LINES.get(count[:2])) if is_judged else None
        cells = *(each.counts[count] for each in columns), *figure, limit
        print_row(count, cells, remark_on(count, figure, is_judged))
    if options.details:
        print_details(rounds)
    return int(is_judged and any(fault_of(*pair) for pair in figures.items()))


if __name__ == "__main__":
    sys.exit(main())
