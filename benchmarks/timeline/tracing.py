"""`python -m benchmarks.timeline.tracing FOLDER WORDS...` is `driftmap WORDS...` with traced robots.

Each robot appends to FOLDER/PID.jsonl for as long as FOLDER/on exists.
From its start it also appends what its engine sends to FOLDER/PID.tape, for `benchmarks.radios` to replay.
"""

import os
import sys
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

SWITCH = "on"


class Call(msgspec.Struct, omit_defaults=True):
    kind: str  # A step, a solve, an answer or a disk job. A solve lies within a step or an answer.
    began_s: float  # By the wall clock.
    ended_s: float
    cpu_s: float  # Of its thread,
    queued_s: float  # which waited so long for a core.
    taken: dict[str, int] = {}  # This and the rest are a step's.
    given: dict[str, int] = {}
    is_done: bool = False
    state: str = ""
    reason: str = ""


def scheduled_s(task: Path) -> tuple[float, float]:
    """How long a thread under /proc has run, and how long it has waited for a core."""
    ran, queued, _ = (task / "schedstat").read_text().split()
    return int(ran) / 1e9, int(queued) / 1e9


def _about_step(arguments: tuple[Any, ...], draft: Any) -> dict[str, Any]:
    inbox, outcome = arguments[1], draft.outcome
    taken = {"batches": inbox.batches, "sums": inbox.sums, "records": inbox.change.added}
    given = {"letters": outcome.letters, "increments": outcome.increments, "records": outcome.records}
    counts = [{name: len(items) for name, items in side.items() if items} for side in (taken, given)]
    progress = outcome.progress
    has_work = any(map(progress.counts.get, ("closures_working", "terms_on_their_way")))
    is_done = progress.is_done and not has_work  # It doesn't take back a word that awaited a peer.
    said = {"is_done": is_done, "state": progress.state, "reason": progress.reason or ""}
    return {"taken": counts[0], "given": counts[1], **said}


def _install(folder: Path) -> None:
    from driftmap.engines.clustered.mapper import Mapper
    from driftmap.robot.back import Back
    from driftmap.robot.front import Front
    from driftmap.robot.syncing import DiskThreads

    switch, thread = str(folder / SWITCH), Path("/proc/thread-self")

    @cache
    def file_of(pid: int, suffix: str = "jsonl") -> BinaryIO:
        return (folder / f"{pid}.{suffix}").open("ab", buffering=0)

    def traced(kind: str, inner: Callable[..., Any], about: Callable[..., Any] = lambda *_: {}) -> Any:
        def outer(*arguments: Any, **named: Any) -> Any:
            if not os.path.exists(switch):
                return inner(*arguments, **named)
            began_s, cpu_s, queued_s = time.time(), time.thread_time(), scheduled_s(thread)[1]
            result = inner(*arguments, **named)
            spent_s = time.thread_time() - cpu_s, scheduled_s(thread)[1] - queued_s
            call = Call(kind, began_s, time.time(), *spent_s, **about(arguments, result))
            file_of(os.getpid()).write(msgspec.json.encode(call) + b"\n")
            return result

        return outer

    Back._think = traced("step", Back._think, _about_step)
    Back.answer, Mapper._solve = traced("answer", Back.answer), traced("solve", Mapper._solve)
    run_on_disk, apply = DiskThreads.run, Front.apply
    DiskThreads.run = lambda threads, job: run_on_disk(threads, traced("disk", job))

    def taped(front: Front, outcome: Any, took_s: float = 0.0) -> None:
        if any(sent := (outcome.records, outcome.increments, outcome.letters)):
            line = msgspec.json.encode((time.time(), front.robot, *sent))
            file_of(os.getpid(), "tape").write(line + b"\n")
        apply(front, outcome, took_s)

    Front.apply = taped


def main() -> None:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from driftmap import cli
    from driftmap.fleet.local import nursery

    folder, warm_up = Path(sys.argv.pop(1)), nursery._warm_up

    def warm_up_traced(engine: str) -> None:
        _install(folder)
        warm_up(engine)

    nursery._warm_up = warm_up_traced
    cli.main()


if __name__ == "__main__":
    main()
