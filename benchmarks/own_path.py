"""What a robot's own path costs: CPU as it drives, a query's draft, memory, a snapshot's poses and a restart.

    python benchmarks/own_path.py [--minutes 15] [--set KEY=VALUE ...]

One robot of `underfold` is fed alone and without closures, through a real log in memory. Times are CPU times
in a tight loop, so a robot that sleeps between batches pays more.
"""

import argparse
import gc
import statistics
import time
import tracemalloc
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import islice

import msgspec

from driftmap.engines.base import Setup
from driftmap.engines.clustered import ClusteredEngine
from driftmap.engines.clustered.warm import warm_up_small
from driftmap.engines.clustered.wire import pieces
from driftmap.engines.clustered.wire.contents import Subject, dimension_of_topic, subject_of
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP
from driftmap.model.messages import Change
from driftmap.model.spans import Spans
from driftmap.robot.disk import MemoryDisk
from driftmap.robot.heap import tune_memory
from driftmap.robot.log import Log

ROBOT, BATCH, EPOCH_S = 7, 35, 1.8e9


@contextmanager
def timed(into: list[float]) -> Iterator[None]:
    began_s = time.process_time()
    yield
    into.append(time.process_time() - began_s)


def median_ms(action: Callable[[], object]) -> float:
    took_s: list[float] = []
    for _ in range(3):
        with timed(took_s):
            action()
    return 1e3 * statistics.median(took_s)


class Robot:
    def __init__(self) -> None:
        self.log, self.live, self.now_s = Log(MemoryDisk()), Spans(), 0.0
        self.notes: dict[bytes, bytes] = {}
        self.engine = self.started(life=0)

    def started(self, life: int) -> ClusteredEngine:
        engine = ClusteredEngine(Setup(ROBOT, life, self.notes, self.log.read))
        engine.absorb(Change([], list(self.live.live())))
        return engine

    def publish(self) -> None:
        """The part of a step that concerns the path: no review, and so no solve."""
        mapper = self.engine._mapper
        assert mapper
        mapper._release_pieces(self.now_s, paused=False)
        for record in mapper._own.take_ready(self.now_s):
            self.engine.absorb(self.live.add(record))
        self.notes |= {key: note for key, note in mapper._tiler.take_notes().items() if note}


def drive(robot: Robot, minutes: float, overrides: dict[str, object]) -> None:
    settings = {"duration_s": 60 * minutes, "rates.closures_per_min": 0} | overrides
    source = open_source("underfold", overrides=settings)
    driving_s: list[float] = []
    drafts_s: list[float] = []
    stream = source.measurements(ROBOT)
    for count, batch in enumerate(iter(lambda: list(islice(stream, BATCH)), [])):
        robot.now_s = batch[-1].t
        robot.log.store(
            batch[0].seq, [msgspec.Raw(msgspec.json.encode(m)) for m in batch], EPOCH_S + robot.now_s
        )
        with timed(driving_s):
            robot.engine.measure(batch, EPOCH_S + robot.now_s)
            robot.publish()
        if count % 97 == 96 and robot.engine._mapper:
            with timed(drafts_s):
                robot.engine._mapper._tiler.draft_all()
    robot.now_s += 60
    robot.publish()
    records = [record for record in robot.live.live() if subject_of(record.topic) == Subject.PIECES]
    size = statistics.mean(len(record.body) for record in records)
    group, batch_of = GROUPS[dimension_of_topic(records[0].topic)], (1000 * records)[:1000]
    decoding_us = median_ms(lambda: pieces.decode_many(group, batch_of))
    print(f"{len(records)} pieces of {size:.0f} B, decoded in {decoding_us:.1f} µs each")
    print(f"driving: {1e3 * sum(driving_s) / (60 * minutes):.2f} ms a second")
    print(f"a draft: {1e3 * statistics.median(drafts_s):.1f} ms, at most {1e3 * max(drafts_s):.1f}")


def restart(robot: Robot) -> None:
    engine_s: list[float] = []
    whole_s: list[float] = []
    with timed(whole_s):
        with timed(engine_s):
            robot.engine = robot.started(life=1)
        for batch in robot.log.batches(0):
            with timed(engine_s):
                robot.engine.measure(*batch)
        with timed(engine_s):
            assert robot.engine._mapper
            robot.engine._mapper._tiler.draft_all()
    print(f"a restart: {whole_s[0]:.2f} s, of which {whole_s[0] - sum(engine_s):.2f} s reads the log")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--minutes", type=float, default=15)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument(
        "--memory", action="store_true", help="also trace what a restarted robot holds (slow)"
    )
    options = parser.parse_args()
    warm_up_small()
    gc.freeze()  # As a robot does.
    tune_memory()
    robot = Robot()
    drive(robot, options.minutes, dict(setting.split("=") for setting in options.set))
    restart(robot)
    robot.engine.landmarks()
    first_s: list[float] = []
    with timed(first_s):
        count = len(robot.engine.poses(0, 2**62, SNAPSHOT_POSE_STEP).ids)
    again_ms = median_ms(lambda: robot.engine.poses(0, 2**62, SNAPSHOT_POSE_STEP))
    print(f"{count} poses: {1e3 * first_s[0]:.1f} ms after the restart, then {again_ms:.1f} ms")
    if options.memory:
        tracemalloc.start()
        robot.notes = {key: bytes(bytearray(note)) for key, note in robot.notes.items()}
        restart(robot)
        print(f"memory, its claims in the graph included: {tracemalloc.get_traced_memory()[0] / 1e6:.1f} MB")


if __name__ == "__main__":
    main()
