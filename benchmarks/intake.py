"""What it costs one robot to take in the others' records, replayed from any robot's folder of a real run.

    python -m benchmarks.intake out/robots/7 --check
    python -m benchmarks.intake out/robots/7 --hours 8
    python -m benchmarks.intake out/robots/7 --hours 8 --restart

Records arrive in the order in which their owners made them, with a belief at intervals; or, for a restart,
owner by owner with one belief at the end. For a longer shift than the run's, every robot drives its path
again under new pose ids, with fresh noise. Times are CPU times.
"""

import argparse
import ctypes
import gc
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing
from io import BytesIO
from itertools import groupby, islice
from pathlib import Path

import driftmap.graph  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

import numpy as np
import psutil
from msgspec.structs import replace

from driftmap.engines.clustered import warm_up
from driftmap.engines.clustered.ledger.batch import Batch
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.wire import edges, pieces
from driftmap.engines.clustered.wire.contents import (
    Subject,
    dimension_of_topic,
    is_evidence,
    is_void,
    subject_of,
)
from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.exchange.storage.sqlite_archive import SqliteArchive
from driftmap.geometry import GROUPS
from driftmap.graph.folding.bulk import FIRST, HOLD
from driftmap.graph.tools.ragged import ints, runs, starts_of
from driftmap.model.messages import Change, Record
from tests.graph.synthetic import map_gap

LAP_POSES = 10**7  # Between one lap's pose ids and the next's.
NOBODY = 10**6  # The robot that listens.
AT_ONCE, AT_ONCE_FROM_DISK = 20, 4096


class Shift:
    def __init__(self, records: list[Record], hours: float) -> None:
        self.group = GROUPS[dimension_of_topic(records[0].topic)]
        decode = Ledger(self.group, NOBODY, BytesIO()).decode
        taken_s = np.array([decode(record).taken_s for record in records])
        self.times_s = np.maximum(taken_s - taken_s[taken_s > 0].min(), 0.0)
        order = np.argsort(self.times_s, kind="stable")
        self.records, self.times_s = [records[i] for i in order], self.times_s[order]
        self.lap_s = self.times_s[-1]
        self.laps = max(round(hours * 3600 / self.lap_s), 1)
        many = [r for r in records if subject_of(r.topic) == Subject.PIECES or edges.is_pull(r)]
        batch = Batch(self.group, many)
        poses, roles, of = (again := batch.arrivals(batch.foldable)).entries()
        entries = list(
            zip(map(tuple, poses.tolist()), roles, [batch.records[i] for i in again.chosen[of]], strict=True)
        )
        led = {pose: record for pose, role, record in entries if role == FIRST and pose[1] != record.first}
        self.paths = list(led.values())  # But for those that open a run, which a robot does once.
        self._repeated = {record for pose, role, record in entries if pose in led and role != HOLD}

    def as_made(self) -> Iterator[tuple[float, Record]]:
        for lap in range(self.laps):
            for at_s, record in zip(self.times_s.tolist(), self.records, strict=True):
                if not lap or record in self._repeated:
                    yield at_s + lap * self.lap_s, in_lap(record, lap)

    def as_stored(self) -> Iterator[tuple[float, Record]]:
        ordered = sorted(self.records, key=lambda r: (r.owner, r.topic, r.first))
        for _, alike in groupby(ordered, lambda r: (r.owner, r.topic)):
            records = list(alike)
            for lap in range(self.laps):
                yield from ((0.0, in_lap(r, lap)) for r in records if not lap or r in self._repeated)


def in_lap(record: Record, lap: int) -> Record:
    if not lap:
        return record
    ahead = lap * LAP_POSES
    if subject_of(record.topic) == Subject.PIECES:
        return replace(record, first=record.first + ahead, last=record.last + ahead)
    source, out = Reader(record.body), Writer()
    out.put(source.one(), source.one() + ahead)
    out.array(source.array(10**6))
    return replace(record, last=record.last + ahead, body=out.to_bytes())


def measure_later_laps_afresh(shift: Shift) -> None:
    """Makes the decoder give their pieces new targets: the first lap's belief, taken as true, plus noise."""
    group, decode, ledger = shift.group, pieces.decode_many, Ledger(shift.group, NOBODY, BytesIO(), None)
    ledger.absorb(Change([], shift.records))
    belief, paths = ledger.belief(), sorted(shift.paths, key=lambda r: (r.owner, r.last))
    keys, firsts, holds = np.array([r.owner * LAP_POSES + r.last for r in paths]), [], []
    for record in paths:
        for factor, exact in zip(ledger.decode(record).claim.factors, (firsts, holds), strict=True):
            seen = group.to_local(belief.poses([factor.anchor]), belief.landmarks(factor.landmarks))
            exact.append(factor.root @ (seen - factor.landmark_values).ravel())
    starts, firsts, holds = starts_of(ints(map(len, firsts))), np.concatenate(firsts), np.array(holds)
    noise = np.random.default_rng(0).normal(size=(100_003, np.diff(starts).max() + group.dof))

    def afresh(group, records):
        batch = decode(group, records)
        later = np.flatnonzero(batch.lasts >= LAP_POSES)
        owners, lasts, sizes = batch.owners[later], batch.lasts[later], np.diff(batch.target_starts)[later]
        same, draws = (
            keys.searchsorted(owners * LAP_POSES + lasts % LAP_POSES),
            noise[(owners * 7919 + lasts) % len(noise)],
        )
        fresh = draws[np.arange(noise.shape[1]) < sizes[:, None]]
        batch.targets[runs(batch.target_starts, later)] = firsts[runs(starts, same)] + fresh
        batch.hold_targets[later] = holds[same] + draws[:, -group.dof :]
        return batch

    pieces.decode_many = afresh


def replay(shift: Shift, restart: bool, belief_s: float, folds: bool = True) -> Ledger:
    """Prints a line at minutes 2, 4, 8, ... and at the end."""
    shelf, memory_mb = tempfile.TemporaryFile(), private_mb()  # noqa: SIM115
    ledger = Ledger(shift.group, NOBODY, shelf, **({} if folds else {"fold_from": None}))
    stream, due_s, shown_s = shift.as_stored() if restart else shift.as_made(), 5.0, 120.0
    count, intake_s, beliefs_s = 0, 0.0, []
    while True:
        some = list(islice(stream, AT_ONCE_FROM_DISK if restart else AT_ONCE))
        change, start_s = Change([], [record for _, record in some]), time.process_time()
        ledger.absorb(change)
        ledger.keep_up()
        count, intake_s = count + len(some), intake_s + time.process_time() - start_s
        if some and some[-1][0] < due_s:
            continue
        start_s, now_s, due_s = time.process_time(), due_s, due_s + belief_s
        ledger.belief()
        beliefs_s.append(time.process_time() - start_s)
        if not some or now_s >= shown_s:
            print(
                f"{f'minute {now_s / 60:.0f}' if some else 'the end'}: {ledger.size} records,"
                f" {intake_s:.2f} s for the last {count} ({intake_s / max(count, 1) * 1e6:.0f} µs each),"
                f" {np.median(beliefs_s) * 1e3:.0f} ms a belief, {private_mb() - memory_mb:.0f} MB of memory,"
                f" {os.fstat(shelf.fileno()).st_size / 1e6:.0f} MB of scratch"
            )
            count, intake_s, beliefs_s, shown_s = 0, 0.0, [], 2 * shown_s
        if not some:
            return ledger


def private_mb() -> float:
    """After returning free heap to the system, as a robot does."""
    getattr(ctypes.CDLL(None), "malloc_trim", lambda _: None)(0)
    return psutil.Process().memory_full_info().uss / 1e6


def run(records: list[Record], options: argparse.Namespace) -> None:
    warm_up()
    evidence = [r for r in records if is_evidence(r.topic) and not is_void(r)]
    shift = Shift(evidence, options.hours)
    if shift.laps > 1:
        measure_later_laps_afresh(shift)
    gc.collect()
    gc.freeze()
    answer = replay(shift, options.restart, options.belief_s).belief().map()
    others = [("the other history", not options.restart, True), ("no folding", True, False)]
    for name, restart, folds in others[: options.check]:
        distance_m, variance = map_gap(answer, replay(shift, restart, options.belief_s, folds).belief().map())
        print(f"against {name}: {distance_m * 1e3:.4f} mm, {variance * 100:.4f}% in variance")


def records_in(folder: Path) -> list[Record]:
    """From a copy, since opening an archive of another version empties it."""
    with tempfile.TemporaryDirectory() as copy:
        for file in folder.glob("archive.sqlite*"):
            shutil.copy(file, copy)
        with closing(SqliteArchive(Path(copy) / "archive.sqlite")) as archive:
            return list(archive.live()) or sys.exit(f"{folder} has no records that this version can read")


def parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="of a robot that has stopped")
    parser.add_argument("--hours", type=float, default=0.0)
    parser.add_argument("--belief-s", type=float, default=75.0)
    parser.add_argument("--restart", action="store_true")
    parser.add_argument(
        "--check", action="count", default=0, help="compare with the other order; twice, with no folding too"
    )
    return parser


if __name__ == "__main__":
    options = parser().parse_args()
    run(records_in(options.folder), options)
