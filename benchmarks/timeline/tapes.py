"""Tapes all that the engines of a few real robots are given, and plays that again on one core.

    python -m benchmarks.timeline.tapes record FOLDER run underfold --out RUN ...  # Any words of `driftmap`.
    python -m benchmarks.timeline.tapes play FOLDER/*.tape [--profile PHASE]

A tape has the robot's own records and increments as they came back. So it suits a change that leaves those
as they were, and `play` counts the steps that send something else than they did.
"""

import argparse
import cProfile
import gc
import os
import pickle
import pstats
import sys
import time
from collections import Counter
from functools import cache
from pathlib import Path

EVERY = 50  # Robots, for each that is taped.
PHASES = "young", "driving", "until-done", "waiting", "settling", "answers", "asked"


def install(folder):
    from driftmap.robot.back import Back

    @cache
    def tape_of(robot, pid):
        return (folder / f"{robot}-{pid}.tape").open("ab", buffering=0)

    def taped(name):
        inner = getattr(Back, name)

        def outer(back, *given):
            result = inner(back, *given)
            if back.robot % EVERY == EVERY // 4:
                said = sent_in(result) if name == "think" else None
                given = (back.robot, given[0]) if name == "_start_engine" else given
                tape_of(back.robot, os.getpid()).write(pickle.dumps((name, given, said)))
            return result

        setattr(Back, name, outer)

    for name in "_start_engine", "think", "answer":
        taped(name)


def sent_in(draft):
    return draft.outcome.records, draft.outcome.increments, draft.outcome.letters


def record(folder):
    from driftmap import cli
    from driftmap.fleet.local import nursery

    def warm_up_taped(*given, warm_up=nursery._warm_up):
        warm_up(*given)
        install(folder)

    folder.mkdir(parents=True, exist_ok=True)
    nursery._warm_up = warm_up_taped
    cli.main()


def events_in(tape):
    with tape.open("rb") as file:
        while file.peek(1):
            yield pickle.load(file)


def played(tape, profile, profiled):
    """Gives each call's phase, its time in the shift, its CPU, and whether it sent something else."""
    import msgspec

    from driftmap.engines.clustered import ClusteredEngine
    from driftmap.robot.back import Back
    from driftmap.robot.disk import MemoryDisk
    from driftmap.robot.log import Log

    (_, (robot, life), _), *events = events_in(tape)
    disk = MemoryDisk()
    disk.sign_as(life)
    back, log = Back(robot, life, disk, ClusteredEngine), Log(disk)
    steps = [given for name, given, _ in events if name == "think"]
    stop_s = max(now_s for inbox, now_s in steps if inbox.batches)
    half_s, now_s, is_done = (steps[0][1] + stop_s) / 2, steps[0][1], False
    for name, given, said in events:
        inbox, now_s = given if name == "think" else (given[1], now_s)
        for batch, taken_s in inbox.batches if inbox else ():
            log.store(batch[0].seq, [msgspec.Raw(msgspec.json.encode(x)) for x in batch], taken_s)
        phase = PHASES[(now_s >= half_s) + (now_s >= stop_s) + (now_s > stop_s and is_done)]
        phase = phase if name == "think" else "answers" if now_s > stop_s else "asked"
        began_s = time.thread_time()
        result = profile.runcall(getattr(back, name), *given) if phase == profiled else None
        result = result or getattr(back, name)(*given)
        took_s = time.thread_time() - began_s
        if name == "think":
            back.conclude(result, back.write(result))
            is_done = result.outcome.progress.is_done
            phase = "settling" if result.outcome.progress.state == "settled" else phase
        yield phase, stop_s - half_s, took_s, name == "think" and sent_in(result) != said


def play(words):
    from driftmap.engines.clustered import warm_up

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tapes", type=Path, nargs="+")
    parser.add_argument("--profile", choices=PHASES)
    given, profile = parser.parse_args(words), cProfile.Profile()
    warm_up()
    gc.freeze()
    calls, total_ms, changed = Counter(), Counter(), Counter()
    for tape in given.tapes:
        for phase, half_s, took_s, differs in played(tape, profile, given.profile):
            share = 1 / len(given.tapes) / (half_s if phase in PHASES[:2] else 1)
            calls[phase] += share
            total_ms[phase] += 1e3 * took_s * share
            changed[phase] += differs
    print("A robot's calls and CPU. Those of the shift's two halves are for one second.")
    for phase in PHASES:
        print(f"{phase:>10}: {calls[phase]:5.1f} calls, {total_ms[phase]:6.1f} ms; {changed[phase]} differ")
    if given.profile:
        pstats.Stats(profile).sort_stats("cumtime").print_stats(120)


if __name__ == "__main__":
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if sys.argv.pop(1) == "record":
        record(Path(sys.argv.pop(1)).resolve())
    else:
        play(sys.argv[1:])
