"""What is worth a step to a robot that has shared all its own, while others have yet to.

It can't solve until each of those has spoken again. Until then only news of the robot itself concerns it.
"""

from driftmap.engines.clustered.contract import Draft, Subject
from driftmap.engines.clustered.wire import singles
from driftmap.engines.clustered.wire.states import LIFE_SPAN
from driftmap.engines.clustered.wire.topics import HEARSAY_TOPIC, STATE_TOPIC, topic_of
from driftmap.geometry import GROUPS
from driftmap.model.messages import Change, Record

_SINGLES = {topic_of(Subject.SINGLE, dim): group for dim, group in GROUPS.items()}
_OF_THEIR_OWNERS = Subject.CONDITIONAL, Subject.TERM, Subject.RELIC, Subject.FORMER, Subject.CAMERA
_CAN_WAIT = {HEARSAY_TOPIC, *_SINGLES, *(topic_of(x, dim) for x in _OF_THEIR_OWNERS for dim in GROUPS)}


class Vigil:
    """See `Outbox`. It shares nothing with the engine, so any thread may call it."""

    def __init__(self, robot: int, working: set[int]) -> None:
        self._robot, self._working = robot, working

    def __call__(self, change: Change) -> bool:
        for record in change.added:
            if record.owner == self._robot:
                return True
            if record.topic == STATE_TOPIC and record.first != LIFE_SPAN:
                self._working.discard(record.owner)
            elif record.topic not in _CAN_WAIT:
                return True
        return not self._working or any(map(self._is_pinned_by, (*change.removed, *change.added)))

    def _is_pinned_by(self, record: Record) -> bool:
        if not record.body or (group := _SINGLES.get(record.topic)) is None:
            return False
        said = singles.of_draft(group, Draft(Subject.SINGLE, record.first, record.last, record.body))
        return any(x.form in singles.NAMES_A_PEER and x.peer == self._robot for x in said)
