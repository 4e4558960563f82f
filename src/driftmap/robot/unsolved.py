"""What the radio has brought since the solve that the newest pose goes on from."""

from collections.abc import Iterator

from driftmap.engines.clustered.contract import Draft, Subject
from driftmap.engines.clustered.wire import singles
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.geometry import GROUPS, Group
from driftmap.model.messages import Change, Record

_SINGLE_TOPICS = {topic_of(Subject.SINGLE, dim) for dim in GROUPS}


class Unsolved:
    """News is dated by the hand-over that takes it to the engine. None is read until asked for."""

    def __init__(self, robot: int) -> None:
        self._robot, self._next, self._newest, self._solved = robot, 1, 0, 0
        self._singles: dict[Record, int] = {}  # Peers' live records that may hold surveys.
        self._unread: dict[Record, int] = {}

    def __bool__(self) -> bool:
        return self._newest > self._solved

    def hear(self, change: Change, has_sums: bool) -> None:
        if has_sums:
            self._newest = self._next
        for record in (x for x in change.removed if x.topic in _SINGLE_TOPICS):
            self._singles.pop(record, None)
            self._unread.pop(record, None)
        for record in (x for x in change.added if x.owner != self._robot):
            self._newest = self._next
            if record.topic in _SINGLE_TOPICS and record.body:
                self._singles[record] = self._unread[record] = self._next

    def hand_over(self) -> int:
        self._next += 1
        return self._next - 1

    def solved(self, handover: int) -> None:
        """What came later has to be read again, beside the new map."""
        self._singles = {record: at for record, at in self._singles.items() if at > handover}
        self._solved, self._unread = handover, self._singles.copy()

    def take_surveys(self, group: Group) -> Iterator[singles.Single]:
        unread, self._unread = self._unread, {}
        for record in (x for x in unread if x.topic == topic_of(Subject.SINGLE, group.dim)):
            said = singles.of_draft(group, Draft(Subject.SINGLE, record.first, record.last, record.body))
            yield from (single for single in said if single.form == singles.Form.SURVEY)
