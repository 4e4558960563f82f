"""What an answer set aside, and what it kept though the truth calls it false."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from driftmap.audit.evidence import included_of, rejected_of, tracks_of
from driftmap.audit.repeats import originals
from driftmap.audit.tables import SIGHTINGS, Kind, Log, Table
from driftmap.model.arrays import Bools, Ints
from driftmap.model.beliefs import Evidence
from driftmap.model.ranges import within

GOOD, GOOD_REJECTED, FALSE, FALSE_REJECTED = range(4)
_NO_IDS = np.empty(0, dtype=np.int64)


@dataclass(frozen=True)
class Suspects:
    """Set aside means rejected or anonymous. What one in use repeats or supersedes is no suspect."""

    counts: dict[int, Ints]  # By robot: for each kind, the four counts named above, among those included.
    good_aside: dict[Kind, Table]
    false_aside: dict[Kind, Table]
    false_kept: dict[Kind, Table]
    tags: Ints  # The landmarks of which a sighting or a survey is set aside.

    def made_from(self, poses: Ints) -> "Suspects":
        """With only the measurements made from these pose ids in its tables."""
        tables = (
            {kind: table.where(np.isin(table.pose, poses)) for kind, table in some.items()}
            for some in (self.good_aside, self.false_aside, self.false_kept)
        )
        return Suspects(self.counts, next(tables), next(tables), next(tables), self.tags)

    @staticmethod
    def joined(parts: Sequence["Suspects"]) -> "Suspects":
        counts: dict[int, Ints] = {}
        for robot, some in (item for part in parts for item in part.counts.items()):
            counts[robot] = counts.get(robot, 0) + some
        return Suspects(
            counts,
            _pooled([part.good_aside for part in parts]),
            _pooled([part.false_aside for part in parts]),
            _pooled([part.false_kept for part in parts]),
            np.unique(np.concatenate([_NO_IDS, *(part.tags for part in parts)])),
        )


def suspects_in(
    logs: Collection[Log], kinds: Iterable[Kind], evidence: Evidence, false: Mapping[int, Ints]
) -> Suspects:
    """Among these kinds of measurement. `false` is the truth's `seq`s by robot."""
    parts = []
    for kind in kinds:
        holders = [log for log in logs if kind in log.tables]
        # Only closures and surveys can repeat another robot's.
        together = [holders] if holders and kind in (Kind.CLOSURE, Kind.SURVEY) else [[h] for h in holders]
        parts += [_of_kind(kind, some, evidence, false) for some in together]
    return Suspects.joined(parts)


def _of_kind(kind: Kind, logs: Sequence[Log], evidence: Evidence, false: Mapping[int, Ints]) -> Suspects:
    def masks(log: Log) -> Bools:
        own, robot = log.tables[kind], log.robot
        aside = np.isin(own.seq, rejected_of(evidence, robot))
        if kind in SIGHTINGS:
            aside |= tracks_of(evidence, robot, own.seq, own.target) != own.target
        included = within(included_of(evidence, robot), own.seq)
        return np.array([included, aside & included, np.isin(own.seq, false.get(robot, _NO_IDS))])

    by_log, table = list(map(masks, logs)), Table.joined([log.tables[kind] for log in logs])
    counted, aside, is_false = np.concatenate(by_log, axis=1)
    if aside.any():
        first = originals(kind, table)
        spare = aside & np.isin(first, first[counted & ~aside])
        if table.rank.any():
            spare |= aside & table.outranked_by(table.where(counted & ~aside))
        counted, aside = counted & ~spare, aside & ~spare
    columns = np.array([counted & ~is_false, aside & ~is_false, counted & is_false, aside & is_false])
    counts = {log.robot: np.zeros((len(Kind), 4), dtype=np.int64) for log in logs}
    ends = np.cumsum([own.shape[1] for own in by_log])[:-1]
    for own, rows in zip(counts.values(), np.split(columns, ends, axis=1), strict=True):
        own[kind] = rows.sum(axis=1)
    return Suspects(
        counts,
        {kind: table.where(columns[GOOD_REJECTED])},
        {kind: table.where(columns[FALSE_REJECTED])},
        {kind: table.where(columns[FALSE] & ~aside)},
        np.unique(table.target[aside]) if kind in (*SIGHTINGS, Kind.SURVEY) else _NO_IDS,
    )


def _pooled(parts: Sequence[Mapping[Kind, Table]]) -> dict[Kind, Table]:
    tables = {kind: [part[kind] for part in parts if part.get(kind)] for kind in Kind}
    return {kind: Table.joined(some) for kind, some in tables.items() if some}
