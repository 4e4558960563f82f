"""What a belief and its map cost one robot, by how many records are new, replayed from a real run's folder.

    python -m benchmarks.belief out/robots/7
    python -m benchmarks.belief out/robots/7 --hours 8 --repeats 1

The last records arrive in waves, with a belief after each. Then the robot's own newest piece is replaced,
as it is for every query while it drives. Caches are emptied before each belief. Times are CPU times.
"""

import argparse
import gc
import tempfile
import time
import tracemalloc
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from itertools import islice
from pathlib import Path

import driftmap.graph  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

import numpy as np

from benchmarks.intake import AT_ONCE, Shift, measure_later_laps_afresh
from driftmap.engines.clustered import warm_up
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.wire.contents import Subject, subject_of
from driftmap.exchange.storage.sqlite_archive import SqliteArchive
from driftmap.model.messages import Change, Record

WAVES = 4000, 800, 800, 30, 30, 30
EARLIER_WAVE = 3000  # About what a robot of 400 hears between two reviews.


def changes(shift: Shift, ledger: Ledger) -> Iterator[str]:
    """Changes the ledger step by step, and names each step that is to be timed."""
    stream, own = (record for _, record in shift.as_made()), list[Record]()
    whole, rest = divmod(max(sum(1 for _ in shift.as_made()) - sum(WAVES), 0), EARLIER_WAVE)
    for left, count in enumerate([rest, *[EARLIER_WAVE] * whole, *WAVES], -whole - 1):
        wave = islice(stream, count)
        while some := list(islice(wave, AT_ONCE)):
            ledger.absorb(Change([], [record for record in some if record.owner != ledger.robot]))
            ledger.keep_up()
            for record in (record for record in some if record.owner == ledger.robot):
                ledger.add(record, ledger.decode(record))
                own += [record] * (subject_of(record.topic) == Subject.PIECES)
        yield f"{count} new" if left >= 0 else ""
    content, rng = ledger.decode(own[-1]), np.random.default_rng(0)
    for _ in range(3):
        factors = (
            replace(f, target=f.target + rng.normal(size=f.target.shape) / 10) for f in content.claim.factors
        )
        ledger.remove(own[-1], content)
        ledger.add(own[-1], replace(content, claim=replace(content.claim, factors=tuple(factors))))
        yield "its own piece"


def measured(shift: Shift, robot: int, memory: bool) -> Iterator[tuple[str, float]]:
    """Milliseconds for each step, or else megabytes at its peak beyond those at its start."""
    with tempfile.TemporaryFile() as shelf:
        ledger, ballast = Ledger(shift.group, robot, shelf), np.zeros(6_000_000)
        for name in changes(shift, ledger):
            ballast += 1
            tracemalloc.reset_peak()
            start_s, start = time.process_time(), tracemalloc.get_traced_memory()[0]
            ledger.belief().map()
            took_ms, peak_mb = (
                (time.process_time() - start_s) * 1e3,
                (tracemalloc.get_traced_memory()[1] - start) / 1e6,
            )
            if name:
                yield name, peak_mb if memory else took_ms


def run(records: list[Record], options: argparse.Namespace) -> None:
    warm_up()
    shift = Shift(
        [r for r in records if r.body and subject_of(r.topic) in (Subject.PIECES, Subject.EDGES)],
        options.hours,
    )
    if shift.laps > 1:
        measure_later_laps_afresh(shift)
    gc.freeze()
    if options.memory:
        tracemalloc.start()
    figures, unit = defaultdict(list), "MB" if options.memory else "ms"
    for _ in range(options.repeats):
        for name, figure in measured(shift, shift.paths[0].owner, options.memory):
            figures[name].append(figure)
    for name, values in figures.items():
        least, median, most = np.quantile(values, [0, 0.5, 1])
        print(f"{name}: least {least:.0f}, median {median:.0f}, most {most:.0f} {unit}")


def parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="of a robot that has stopped")
    parser.add_argument("--hours", type=float, default=0.0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--memory", action="store_true", help="report each belief's peak instead")
    return parser


if __name__ == "__main__":
    options = parser().parse_args()
    run(list(SqliteArchive(options.folder / "archive.sqlite").live()), options)
