"""What the robot's front may know of records and letters, to tell how urgent they are without the engine."""

from functools import lru_cache

from driftmap.engines.clustered import wire
from driftmap.engines.clustered.contract import Draft, Subject
from driftmap.engines.clustered.wire import lineage, singles
from driftmap.engines.clustered.wire.topics import STATE_TOPIC, dimension_of_topic, subject_of, topic_of
from driftmap.geometry import GROUPS
from driftmap.model.messages import Record

UNHURRIED_CHANNEL = lineage.CHANNEL  # Its letters are only to be kept.
RAW = {topic_of(subject, dim) for subject in (Subject.PIECE, Subject.SINGLE) for dim in GROUPS}
# As with a sum, the owners of these have screened what they say, or they measure nothing.
TAME = {
    topic_of(subject, dim)
    for subject in (Subject.TERM, Subject.CONDITIONAL, Subject.OLD_BOUNDARY, Subject.RELAYED_POSES)
    for dim in GROUPS
}
_SINGLES = {topic_of(Subject.SINGLE, dim): group for dim, group in GROUPS.items()}


def is_state(record: Record) -> bool:
    return record.topic == STATE_TOPIC


@lru_cache(maxsize=256)
def named_in(record: Record) -> tuple[set[int], set[int]]:
    """The robots and the tags. A prior or a survey names the mine, which has a robot's number too."""
    said = wire.statements(GROUPS[dimension_of_topic(record.topic)], record, subject_of(record.topic))
    factors = [each.claim.factor for each in said if each.claim and each.claim.factor]
    robots = {robot for factor in factors for robot, _ in (factor.anchor, *factor.poses)}
    return robots, {tag for factor in factors for tag in factor.landmarks}


def has_closure(record: Record) -> bool:
    """A closure to a peer comes into its owner's belief only when it is published."""
    if not record.body or (group := _SINGLES.get(record.topic)) is None:
        return False
    said = singles.of_draft(group, Draft(Subject.SINGLE, record.first, record.last, record.body))
    return any(single.form in (singles.Form.CLOSURE, singles.Form.TRUSTED_CLOSURE) for single in said)
