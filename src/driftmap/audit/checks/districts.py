"""Counts priors and surveys where they bear on each other.

A *district* is the robots and tags that sightings and closures connect. Another district's anchors say
nothing about which of this one's is false.
"""

import itertools
import math
from collections import Counter
from collections.abc import Collection, Mapping

import numpy as np
from scipy.cluster.hierarchy import DisjointSet

from driftmap.audit.checks.compare import turns_rad
from driftmap.audit.repeats import once
from driftmap.audit.solving.problem import MINE, UNKNOWN, factors_of, pooled, used_of
from driftmap.audit.solving.solution import Optimum
from driftmap.audit.suspects import Suspects
from driftmap.audit.tables import SIGHTINGS, TO_PEERS, Kind, Log, Table
from driftmap.model.arrays import Bools, Ints
from driftmap.model.beliefs import Evidence

ANCHORS = (Kind.SURVEY, Kind.PRIOR)
_Member = tuple[bool, int]  # Whether it is a tag, and its id or the robot's.


def used_anchors(used: Collection[Mapping[Kind, Table]]) -> dict[Kind, Table]:
    """From each robot's tables."""
    return pooled([{kind: some[kind] for kind in ANCHORS if kind in some} for some in used])


def sway_m(suspects: Suspects, optimum: Optimum) -> float:
    """The most that anything could move, if the anchors that are set aside were believed instead."""
    group, most_m = optimum.group, 0.0
    across_m = float(np.linalg.norm(np.ptp(optimum.state[1:, : group.dim], axis=0)))
    for kind, aside in itertools.product(ANCHORS, (suspects.good_aside, suspects.false_aside)):
        if not (table := aside.get(kind)):
            continue
        found = factors_of(kind, table, optimum.variables, optimum.centre).b
        if (found == UNKNOWN).any() or not optimum.ties.tied(found, MINE).all():
            return math.inf
        means = optimum.means(found, MINE)
        gaps_m = np.linalg.norm(means[:, : group.dim] - table.value[:, : group.dim], axis=1)
        # Surveys may leave the map free to swing right round.
        turns = np.minimum(turns_rad(group, means, table.value), 2.0) if kind is Kind.PRIOR else 2.0
        most_m = max(most_m, float(np.max(gaps_m + turns * across_m)))
    return most_m


class Districts:
    def __init__(self, logs: Collection[Log], evidence: Evidence, suspects: Suspects) -> None:
        """With no logs, it excuses nothing."""
        self.are_known = bool(logs)
        self._members, used = DisjointSet(), {log.robot: used_of(log, evidence) for log in logs}
        for robot, tables in used.items():
            for kind in tables.keys() & {*SIGHTINGS, *TO_PEERS}:
                is_tag = kind in SIGHTINGS
                for other in np.unique(tables[kind].target if is_tag else tables[kind].peer).tolist():
                    self._members.merge(self._of((False, robot)), self._of((is_tag, other)))
        kept = self._count(used_anchors(used.values()))
        good_aside, false_aside, false_kept = map(
            self._count, (suspects.good_aside, suspects.false_aside, suspects.false_kept)
        )
        self._contested = {d for d in kept if kept[d] <= good_aside[d] + false_aside[d]}
        self._undecidable = {
            d for d in kept if kept[d] - false_kept[d] + good_aside[d] <= false_kept[d] + false_aside[d]
        }

    def is_contested(self, robot: int) -> bool:
        """Whether as many anchors are rejected as used, around that robot."""
        return self._of((False, robot)) in self._contested

    def contested_tags(self, tags: Ints) -> Ints:
        return tags[[self._of((True, tag)) in self._contested for tag in tags.tolist()]]

    def undecidable(self, kind: Kind, anchors: Table) -> Bools:
        """Which of those are where the true ones are no majority."""
        return np.array([d in self._undecidable for d in self._of_anchors(kind, anchors)], dtype=bool)

    def _of(self, member: _Member) -> _Member:
        self._members.add(member)
        root: _Member = self._members[member]
        return root

    def _of_anchors(self, kind: Kind, table: Table) -> list[_Member]:
        is_tag = kind is Kind.SURVEY
        return [self._of((is_tag, each)) for each in (table.target if is_tag else table.robot).tolist()]

    def _count(self, tables: Mapping[Kind, Table]) -> Counter[_Member]:
        held = [(kind, once(kind, tables[kind])) for kind in ANCHORS if tables.get(kind)]
        return Counter(district for kind, table in held for district in self._of_anchors(kind, table))
