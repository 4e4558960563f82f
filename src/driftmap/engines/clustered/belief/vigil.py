"""What is worth a step to a robot that is only waiting: for its next piece, or for the others to be done.

Until then only news of the robot itself concerns it. The others may be done once each has spoken again.
"""

from driftmap.engines.clustered.contract import Draft, Subject
from driftmap.engines.clustered.wire import singles
from driftmap.engines.clustered.wire.lineage import REDIRECT_SPANS, Attestation
from driftmap.engines.clustered.wire.states import LIFE_SPAN
from driftmap.engines.clustered.wire.topics import (
    ATTESTATION_TOPIC,
    LINEAGE_TOPIC,
    RELAYED_POSES_TOPIC,
    STATE_TOPIC,
    topic_of,
)
from driftmap.geometry import GROUPS
from driftmap.model.messages import Change, Record

# In a fleet of more robots than this, steps between pieces gather posts. See journal/fewer-steps.md.
LARGE_FLEET = 32
_SINGLES = {topic_of(Subject.SINGLE, dim): group for dim, group in GROUPS.items()}
_OF_THEIR_OWNERS = Subject.CONDITIONAL, Subject.TERM, Subject.RETAINED, Subject.OLD_BOUNDARY, Subject.CAMERA
_CAN_WAIT = {RELAYED_POSES_TOPIC, *_SINGLES, *(topic_of(x, dim) for x in _OF_THEIR_OWNERS for dim in GROUPS)}
# A heal of a large fleet brings hundreds of these. In a small one, a brief contact may hang on any.
_OF_STRANGERS = {STATE_TOPIC, LINEAGE_TOPIC, ATTESTATION_TOPIC, *(topic_of(Subject.PIECE, x) for x in GROUPS)}


class Vigil:
    """See `Outbox`. It shares nothing with the engine, so any thread may call it."""

    def __init__(self, robot: int, fleet: int, working: set[int] | None = None) -> None:
        """If it waits for no peers, it waits for itself."""
        self._robot, self._working = robot, working or {robot}
        self._can_wait = _CAN_WAIT | _OF_STRANGERS if fleet > LARGE_FLEET else _CAN_WAIT

    def __call__(self, change: Change) -> bool:
        for record in change.added:
            is_state = record.topic == STATE_TOPIC and record.first != LIFE_SPAN
            if record.owner == self._robot or not (is_state or record.topic in self._can_wait):
                return True
            if record.topic == STATE_TOPIC:
                self._working.discard(record.owner)
        has_restarted = any(x.topic == STATE_TOPIC and x.first == LIFE_SPAN for x in change.removed)
        return (
            has_restarted or not self._working or any(map(self._is_named_by, change.removed + change.added))
        )

    def _is_named_by(self, record: Record) -> bool:
        if record.topic == ATTESTATION_TOPIC and record.body:
            return record.first >= REDIRECT_SPANS or Attestation.from_bytes(record.body).robot == self._robot
        if not record.body or (group := _SINGLES.get(record.topic)) is None:
            return False
        said = singles.of_draft(group, Draft(Subject.SINGLE, record.first, record.last, record.body))
        return any(x.form in singles.NAMES_A_PEER and x.peer == self._robot for x in said)
