"""The clustered engine behind the robot's contract. It learns its dimension from what it is given."""

from collections.abc import Sequence, Set

import numpy as np

from driftmap.engines.base import Outbox, Setup
from driftmap.engines.clustered.mapper import Mapper
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.contents import dimension_of_topic
from driftmap.engines.clustered.wire.summaries import SUMMARY_CHANNEL, Part
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import Estimates, Evidence, Joint, Progress, Provenance, UnanswerableError
from driftmap.model.measurements import Measurement, dimension_of
from driftmap.model.messages import Change, Letter


class ClusteredEngine:
    """Answers in the dimension of its own measurements, or until it has any, in that of its first peer."""

    def __init__(self, setup: Setup) -> None:
        self._setup = setup
        self._mappers: dict[int, Mapper] = {}
        self._own_dim: int | None = None
        self._early: list[tuple[Sequence[Measurement], float]] = []

    def measure(self, batch: Sequence[Measurement], taken_s: float) -> None:
        self._own_dim = self._own_dim or next(filter(None, map(dimension_of, batch)), None)
        self._early.append((batch, taken_s))
        if self._own_dim:
            for given in self._early:
                self._mapper_in(self._own_dim).measure(*given)
            self._early.clear()

    def absorb(self, change: Change) -> None:
        for dim in GROUPS:
            removed, added = (
                [record for record in records if dimension_of_topic(record.topic) == dim]
                for records in (change.removed, change.added)
            )
            if removed or added:
                self._mapper_in(dim).absorb(Change(removed, added))

    def read(self, letter: Letter) -> None:
        if letter.channel == SUMMARY_CHANNEL:
            part = Part.read(letter.body)
            self._mapper_in(part.dim).catch_up.merger.read(letter.sender, part)
            return
        dim, items = letters.unpack(letter.body)
        for item in items:
            self._mapper_in(dim).read(letter.sender, item)

    def step(self, now_s: float, reachable: Set[int]) -> Outbox:
        return self._mapper.step(now_s, reachable) if self._mapper else Outbox()

    def landmarks(self) -> Estimates:
        return self._mapper.belief().map() if self._mapper else Estimates.empty()

    def poses(self, first: int, last: int, step: int) -> Estimates:
        mapper = self._mapper
        return mapper.poses.estimates(mapper.belief(), first, last, step) if mapper else Estimates.empty()

    def joint(self, landmarks: Sequence[int], poses: Sequence[int], origin: int | None) -> Joint:
        mapper = self._started()
        return mapper.joints.joint(mapper.belief(), landmarks, poses, origin)

    def landmarks_from(self, origin: int, within_m: float) -> Estimates:
        mapper = self._started()
        return mapper.joints.landmarks_from(mapper.belief(), origin, within_m)

    def evidence(self) -> Evidence:
        mapper = self._mapper
        return (
            mapper.ledger.evidence(mapper.belief())
            if mapper
            else Evidence({}, np.empty((0, 2), dtype=np.int64))
        )

    def provenance(self) -> Provenance:
        return self._mapper.ledger.provenance if self._mapper else Provenance()

    def progress(self) -> Progress:
        progress = self._mapper.progress() if self._mapper else Progress("settled")
        if len(self._mappers) > 1 and progress.state == "settled":
            return Progress("stalled", "some peers measure in another number of dimensions", progress.counts)
        return progress

    @property
    def _mapper(self) -> Mapper | None:
        return self._mappers[self._own_dim] if self._own_dim else next(iter(self._mappers.values()), None)

    def _mapper_in(self, dim: int) -> Mapper:
        if dim not in self._mappers:
            self._mappers[dim] = Mapper(GROUPS[dim], self._setup)
        return self._mappers[dim]

    def _started(self) -> Mapper:
        if self._mapper is None:
            raise UnanswerableError("the belief is empty")
        return self._mapper
