"""Its records of evidence: pieces of path, single measurements, and the pulls of runs of weak closures."""

import numpy as np

from driftmap.engines.clustered.contract import Cover, Subject
from driftmap.engines.clustered.wire import inherited, singles
from driftmap.engines.clustered.wire.lineage import TAG_BITS
from driftmap.engines.clustered.wire.singles import Form, Single
from driftmap.engines.clustered.wire.topics import dimension_of_topic, topic_of
from driftmap.gaussian.table import Row
from driftmap.geometry import GROUPS, Group
from driftmap.model.messages import Record
from driftmap.model.ranges import ranges_of
from driftmap.upgrade.release_0_2.codes import Integers
from driftmap.upgrade.release_0_2.pieces import TICKS_PER_S, read_piece

# Pieces by pose id, and then the rest by seq: each in two and in three dimensions.
TOPICS, PIECE_TOPICS = range(4), range(2)
_PULL = 1
_FORMS = {
    0: Form.CLOSURE,
    2: Form.TRUSTED_CLOSURE,
    3: Form.PRIOR,
    4: Form.PEER_SIGHTING,
    5: Form.SIGHTING,
    6: Form.POSITION,
    7: Form.SURVEY,
}


def converted(old: Record) -> Record:
    """The same evidence as a record of today's, with the same span."""
    dim = dimension_of_topic(old.topic)
    subject, body = _restated(GROUPS[dim], old)
    revision = old.revision << TAG_BITS  # It names no author.
    return Record(old.owner, topic_of(subject, dim), old.first, old.last, revision, body)


def _restated(group: Group, record: Record) -> tuple[Subject, bytes]:
    if record.topic in PIECE_TOPICS:
        try:
            return Subject.INHERITED, inherited.write(*read_piece(group, record))
        except ValueError:  # That release garbled ids from 2^62 on, and could not read them back either.
            return Subject.INHERITED, b""
    source = Integers(record.body)
    form, pose = source.one(), source.one()
    if form == _PULL:
        return Subject.INHERITED, _pull(group, record, source, pose)
    return Subject.SINGLE, _single(group, record, source, _FORMS[form], pose)


def _single(group: Group, record: Record, source: Integers, form: Form, pose: int) -> bytes:
    """Its numbers are rounded as they are today, so a survey has the same name in either release."""
    peer, seen, ticks = source.several(3).tolist()
    size = group.dof if form < Form.SIGHTING else group.dim
    exponents, root = source.several(size).cumsum(), np.zeros((size, size))
    for above in range(size):
        root += np.diag(np.ldexp(source.several(size - above), exponents[above:]), above)
    value = singles.value_steps(root) * source.several(size)
    single = Single(form, record.first, seen if form is Form.PRIOR else pose, peer, seen, value, root)
    return singles.draft_of([single], ticks / TICKS_PER_S).body


def _pull(group: Group, record: Record, source: Integers, pose: int) -> bytes:
    """Gradients on landmarks, in parts. Each is along the axes of a pose, which bears its net force."""
    seqs = record.first + source.ids()
    rejected, anchors, landmarks = seqs[source.several(len(seqs)) > 0], [(record.owner, pose)], source.ids()
    if not len(landmarks):
        return inherited.write(Cover(ranges_of(seqs), rejected), [])
    cover, rows, parts = Cover(ranges_of(seqs), rejected, source.one() / TICKS_PER_S), [], []
    while True:
        rows += [(Row.SEEN, tag, *anchors[-1], axis) for tag in landmarks for axis in range(group.dim)]
        parts.append(-(2.0 ** source.one()) * source.several(len(landmarks) * group.dim))
        if not source:
            return inherited.write(cover, [inherited.pull((), rows, np.concatenate(parts))], anchors[1:])
        anchors.append((source.one(), source.one()))
        landmarks = source.ids()
