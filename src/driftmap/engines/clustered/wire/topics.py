"""Which topic each kind of record has. Records in two and in three dimensions never meet."""

from driftmap.engines.clustered.contract import Subject

FIRST_TOPIC = 16  # Those below are for `upgrade` to read.


def topic_of(subject: Subject, dim: int) -> int:
    return FIRST_TOPIC + 2 * subject + dim - 2


def subject_of(topic: int) -> Subject:
    return Subject((topic - FIRST_TOPIC) // 2)


def dimension_of_topic(topic: int) -> int:
    return 2 + topic % 2


STATE_TOPIC = topic_of(Subject.STATE, 2)
LINEAGE_TOPIC = topic_of(Subject.LINEAGE, 2)
ATTESTATION_TOPIC = LINEAGE_TOPIC + 1  # Neither has a dimension.
RELAYED_POSES_TOPIC = topic_of(Subject.RELAYED_POSES, 2)  # Nor has this.
INHERITED_TOPICS = topic_of(Subject.INHERITED, 2), topic_of(Subject.INHERITED, 3)
RETAINED_TOPICS = topic_of(Subject.RETAINED, 2), topic_of(Subject.RETAINED, 3)
OLD_BOUNDARY_TOPICS = topic_of(Subject.OLD_BOUNDARY, 2), topic_of(Subject.OLD_BOUNDARY, 3)
CAMERA_TOPICS = topic_of(Subject.CAMERA, 2), topic_of(Subject.CAMERA, 3)
VOID_TOPICS = topic_of(Subject.VOID, 2), topic_of(Subject.VOID, 3)
RECEIPT_TOPICS = topic_of(Subject.RECEIPT, 2), topic_of(Subject.RECEIPT, 3)
UNCOUNTED_TOPICS = topic_of(Subject.UNCOUNTED, 2), topic_of(Subject.UNCOUNTED, 3)
ROTATION_TOPICS = topic_of(Subject.ROTATION, 2), topic_of(Subject.ROTATION, 3)
EARLY_TOPICS = topic_of(Subject.EARLY, 2), topic_of(Subject.EARLY, 3)
