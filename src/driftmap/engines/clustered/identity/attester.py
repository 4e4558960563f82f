"""What a holder says of other lives than its own, since they may never run again to say it."""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from math import inf
from typing import NamedTuple

from driftmap.engines.clustered.identity.lineages import Life, Lineages
from driftmap.engines.clustered.wire.lineage import Attestation, name_of
from driftmap.gaussian.factor import PoseKey
from driftmap.model.messages import Reach


class _Seen(NamedTuple):
    """The last step in which it was in sync."""

    at_s: float
    hops: Mapping[int, int]
    lives: Mapping[int, int]


class Attester:
    def __init__(self, robot: int, life: int, lineages: Lineages) -> None:
        self._robot, self._life, self._lineages = robot, life, lineages
        self._heard_s: dict[tuple[int, Life], int] = {}  # By robot and life, if that has not said so itself.
        self._seen = _Seen(-inf, {}, {})
        # By the steady clock: when each neighbour's life had yet to store, and since when this one has.
        self._before_s, self._company_s = defaultdict[int, dict[Life, float]](dict), inf
        self._has_stored = self._has_appealed = False

    def take_arrivals(self, wall_s: float, reach: Container[int]) -> Iterator[Attestation]:
        """When it first heard a life that had been alone. A contact may end before that life catches up."""
        if wall_s == inf:
            return
        lineages = self._lineages
        for robot, life in lineages.take_loners():
            if robot != self._robot and name_of(robot, life.number) not in lineages.drives.outcasts:
                self._heard_s[robot, life] = int(wall_s)
        for (robot, life), heard_s in list(self._heard_s.items()):
            if lineages.of(robot).since_s(life) < inf:
                del self._heard_s[robot, life]
            elif robot not in reach or lineages.has_outcasts(robot):
                yield Attestation(robot, life.number, None, heard_s=heard_s)

    def take_dates(self, now_s: float, reach: Reach, lives: Mapping[int, int]) -> Iterator[Attestation]:
        """Orders two drives of one id by steady clocks, where wall clocks have them the wrong way round.

        A life that is cast out says for how long it has stored in company. A robot that saw the rival begin,
        and less long ago, says that the rival is the later. A delay on the way can only keep it silent.
        """
        self._note_beginnings()
        if reach.in_sync:
            self._seen = _Seen(now_s, reach.hops, dict(lives))
            self._company_s = min(self._company_s, now_s) if self._has_stored else inf
        is_cast_out = name_of(self._robot, self._life) in self._lineages.drives.outcasts
        if is_cast_out and self._company_s < inf and not self._has_appealed:
            self._has_appealed = True
            yield Attestation(self._robot, self._life, None, age_s=int(now_s - self._company_s))
        for robot, elder, age_s in self._lineages.take_ages():
            lineage = self._lineages.of(robot)
            for life, before_s in self._before_s.get(robot, {}).items():
                if now_s - before_s < age_s and lineage.since_s(life) <= lineage.since_s(elder) < inf:
                    yield Attestation(robot, life.number, None, not_before_s=int(lineage.since_s(elder)) + 1)

    def _note_beginnings(self) -> None:
        """Only of neighbours, since a robot further off may have begun long before its word arrived."""
        seen = self._seen
        for robot, life in self._lineages.take_beginners():
            if robot == self._robot:
                self._has_stored |= life.number == self._life
            elif seen.hops.get(robot) == 1 and seen.lives.get(robot) == life.number:
                self._before_s[robot][life] = seen.at_s

    def pins(self, brought: Iterable[tuple[int, PoseKey]]) -> Iterator[Attestation]:
        """Of those outcasts' names and poses, what nobody has said. Their own records will be replaced."""
        lineages, unsaid = self._lineages, defaultdict[tuple[int, int], list[int]](list)
        for name, (robot, pose) in sorted(brought):
            for life in lineages.of(robot).lives.values():
                if name_of(robot, life.number) == name and pose not in life.pins:
                    unsaid[robot, life.number].append(pose)
        return (Attestation(*life, None, pins=tuple(poses)) for life, poses in unsaid.items())
