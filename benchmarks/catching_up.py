"""The bytes that records and summaries take to reach a robot that was away, and how near its map then is.

It reads the records of a finished run from one robot's archive, and leaves the radio out.

    python -m benchmarks.catching_up DIR/robots/0/archive.sqlite --away-poses 6000
"""

import argparse
import io
import shutil
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.summaries.author import Author, Issue
from driftmap.engines.clustered.summaries.board import Board
from driftmap.engines.clustered.summaries.merger import sum_of
from driftmap.engines.clustered.summaries.overlay import Overlay
from driftmap.engines.clustered.wire.contents import Subject, is_evidence, topic_of
from driftmap.exchange import SqliteArchive
from driftmap.geometry import GROUPS
from driftmap.graph.factor import Kind
from driftmap.model.beliefs import Estimates
from driftmap.model.messages import Change, Record

GROUP, OUTSIDER = GROUPS[2], 2**40


def read_records(archive: Path) -> list[Record]:
    with tempfile.TemporaryDirectory() as folder:
        for file in archive.parent.glob(archive.name + "*"):
            shutil.copy(file, folder)
        return [
            r for r in SqliteArchive(Path(folder) / archive.name).live() if is_evidence(r.topic) and r.body
        ]


class Owners:
    """Every owner's digest and head, made at the belief from all the records."""

    def __init__(self, records: list[Record], away_poses: int) -> None:
        self.ledger = Ledger(GROUP, OUTSIDER, io.BytesIO())
        by_owner = defaultdict(list)
        for record in records:
            self.ledger.add(record, self.ledger.decode(record))
            by_owner[record.owner].append(record)
        self.belief = belief = self.ledger.belief()
        claims = ((record, self.ledger.decode(record).claim) for record in records)
        singles = [(r, c.factors[0]) for r, c in claims if c and c.kind in (Kind.TRUSTED, Kind.DOUBTFUL)]
        self.issues: dict[int, Issue] = {}
        self.heads, self.missed, self.places = [], [], {}
        for owner, own_records in by_owner.items():
            ledger = Ledger(GROUP, owner, io.BytesIO())
            own = OwnRecords(ledger)
            own.hear(Change([], own_records))
            for record, factor in singles:
                ledger.pins.add(factor, (record.owner, record.first))
            pieces = own.overlapping(Subject.PIECES)
            held = pieces[-1].last - away_poses
            first_seq = min(own.content(piece).covered.min() for piece in pieces if piece.last > held)
            self.missed += own.overlapping(Subject.PIECES, held + 1) + own.overlapping(
                Subject.EDGES, first_seq
            )
            author = Author(GROUP, owner, own, ledger.pins)
            self.issues[owner] = issue = author.issue(author.start_for(held), belief)
            body = author.head(issue, lambda: belief, True).to_bytes(GROUP, issue.fineness)
            self.heads.append(Record(owner, topic_of(Subject.HEAD, 2), 0, 0, 0, body))
            self.places[owner] = belief.poses([(owner, pieces[-1].last)])[0, :2]

    def sums(self, within_m: float) -> list[Record]:
        """Each owner's merger is the lowest id within that distance."""
        groups = defaultdict(dict)
        for owner, place in self.places.items():
            merger = min(o for o, other in self.places.items() if np.linalg.norm(other - place) <= within_m)
            groups[merger][owner] = self.issues[owner].scope.digest, self.issues[owner].data
        return [Record(m, topic_of(Subject.SUMS, 2), 0, 0, 0, sum_of(GROUP, d)) for m, d in groups.items()]


def summarised(held: list[Record], summaries: list[Record]) -> tuple[Estimates, float]:
    """The returning robot's map, and the CPU seconds that it takes from the summaries' arrival."""
    ledger, board = Ledger(GROUP, OUTSIDER, io.BytesIO()), Board()
    overlay = Overlay(ledger, board)
    overlay.absorb(Change([], held))
    ledger.belief()
    began_s = time.process_time()
    for record in summaries:
        board.add(record)
    overlay.refresh()
    return ledger.belief().map(), time.process_time() - began_s


def show(name: str, size: int, true: Estimates, found: Estimates, cpu_s: float) -> None:
    assert np.array_equal(true.ids, found.ids)
    worst_mm = 1e3 * np.linalg.norm(true.means - found.means, axis=1).max()
    ratios = np.linalg.eigvals(np.linalg.solve(true.covariances, found.covariances)).real ** 0.5
    spread = f"{ratios.min():.3f} to {ratios.max():.3f}"
    print(f"| {name} | {size / 1e3:.0f} | {worst_mm:.1f} | {spread} | {cpu_s:.2f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("archive", type=Path)
    parser.add_argument("--away-poses", type=int, default=6000, help="of each robot; 6000 is 5 minutes")
    options = parser.parse_args()
    records = read_records(options.archive)
    owners = Owners(records, options.away_poses)
    true, missed = owners.belief.map(), set(owners.missed)
    held = [record for record in records if record not in missed]
    print("| way | kB | worst, mm | sigma over the records' | receiver's CPU, s |\n" + "| --- " * 5 + "|")
    show("the records", sum(len(record.body) for record in missed), true, *summarised(records, []))
    for name, within_m in ("digests, unmerged", 0.0), ("sums, merged within 900 m", 900.0):
        summaries = owners.heads + owners.sums(within_m)
        show(name, sum(len(record.body) for record in summaries), true, *summarised(held, summaries))
    print(f"Of those, the heads are {sum(len(head.body) for head in owners.heads) / 1e3:.0f} kB.")


if __name__ == "__main__":
    main()
