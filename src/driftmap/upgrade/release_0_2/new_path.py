"""The tags that path has passed since the upgrade from release 0.2.

A pull is a force with no stiffness, and only the release that agreed it could revise it. New path changes the
true force, and the tunnel beyond would hang from the difference. So a belief then leaves the pull out.

Old path is issued again, and looks like any other. So each robot that had some says up to which seq it goes,
in a live inherited record that states nothing else. Until it has, none of its path counts as new.
"""

from math import inf

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.evidence.raw import RawRecords
from driftmap.engines.clustered.sums.held import INNER
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.gaussian.factor import Kind
from driftmap.model.arrays import Ints


class NewPath:
    def __init__(self, holdings: Holdings, raw: RawRecords) -> None:
        self._holdings, self._raw = holdings, raw
        self.old_until: dict[int, int] = {}  # By robot: the last pose that the earlier release issued.

    def last_old_seq(self, robot: int) -> float:
        if robot not in self.old_until:
            return -1
        records = self._raw.by_owner.get(robot, ())
        return next((x.last for x in records if subject_of(x.topic) is Subject.INHERITED), inf)

    def tags(self) -> set[int]:
        bounds, tags = {robot: self.last_old_seq(robot) for robot in self.old_until}, set[int]()

        def is_new(rows: Ints) -> bool:
            return any(last > bounds.get(robot, -1) for robot, _, last in rows[::-1].tolist())

        for held in self._holdings.sums.values():
            tags.update(held.shape().informed.tolist() if is_new(held.account(INNER).ranges) else ())
        for item in (item for item in self._raw.items() if is_new(item.account.ranges)):
            tags.update(item.shape.informed.tolist() if item.shape else ())
            tags.update(*(x.factor.landmarks for x in item.claims if x.kind is Kind.PIECE and x.factor))
        return tags
