"""Its records of evidence: pieces of path, single measurements, and the pulls of runs of weak closures."""

from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.contract import Cover, Subject
from driftmap.engines.clustered.release_0_2.codes import Integers
from driftmap.engines.clustered.release_0_2.pieces import TICKS_PER_S, read_piece
from driftmap.engines.clustered.wire import singles
from driftmap.engines.clustered.wire.singles import Form, Single
from driftmap.gaussian.factor import Claim, Kind
from driftmap.gaussian.message import PoseKey
from driftmap.gaussian.table import Row, Table
from driftmap.geometry import Group
from driftmap.model.messages import Record
from driftmap.model.ranges import ranges_of

# Pieces by pose id, and then the rest by seq: each in two and in three dimensions.
TOPICS, EDGE_TOPICS = range(4), range(2, 4)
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


class Content(NamedTuple):
    subject: Subject  # A pull is a TERM.
    cover: Cover
    claims: list[Claim]  # They are believed together.
    anchors: tuple[PoseKey, ...] = ()  # The poses along whose axes a pull is stated.


def is_piece(record: Record) -> bool:
    return record.topic not in EDGE_TOPICS


def content_of(group: Group, record: Record) -> Content:
    name = record.owner, len(Subject) + record.topic, record.first, record.last
    if is_piece(record):
        try:
            return Content(Subject.PIECE, *read_piece(group, record, name))
        except ValueError:  # That release garbled ids from 2^62 on, and could not read them back either.
            return Content(Subject.PIECE, Cover(), [])
    source = Integers(record.body)
    form, pose = source.one(), source.one()
    if form == _PULL:
        return _pull(group, record, name, source, pose)
    return _single(group, record, source, _FORMS[form], pose)


def _single(group: Group, record: Record, source: Integers, form: Form, pose: int) -> Content:
    """Its numbers are rounded as they are today, so a survey has the same name in either release."""
    peer, seen, ticks = source.several(3).tolist()
    size = group.dof if form < Form.SIGHTING else group.dim
    exponents, root = source.several(size).cumsum(), np.zeros((size, size))
    for above in range(size):
        root += np.diag(np.ldexp(source.several(size - above), exponents[above:]), above)
    value = singles.value_steps(root) * source.several(size)
    single = Single(form, record.first, seen if form is Form.PRIOR else pose, peer, seen, value, root)
    statement = singles.statement(group, record.owner, single, ticks / TICKS_PER_S)
    assert statement.claim
    return Content(Subject.SINGLE, statement.cover, [statement.claim])


def _pull(group: Group, record: Record, name: tuple[int, ...], source: Integers, pose: int) -> Content:
    """Gradients on landmarks, in parts. Each is along the axes of a pose, which bears its net force."""
    seqs = record.first + source.ids()
    rejected, anchors, landmarks = seqs[source.several(len(seqs)) > 0], [(record.owner, pose)], source.ids()
    if not len(landmarks):
        return Content(Subject.TERM, Cover(ranges_of(seqs), rejected), [])
    cover, rows, parts = Cover(ranges_of(seqs), rejected, source.one() / TICKS_PER_S), [], []
    while True:
        rows += [(Row.SEEN, tag, *anchors[-1], axis) for tag in landmarks for axis in range(group.dim)]
        parts.append(-(2.0 ** source.one()) * source.several(len(landmarks) * group.dim))
        if not source:
            break
        anchors.append((source.one(), source.one()))
        landmarks = source.ids()
    no_information = np.empty((0, 2), dtype=np.int64), np.empty(0)
    table = Table(np.array(rows, dtype=np.int64), np.zeros(len(rows)), np.concatenate(parts), *no_information)
    return Content(Subject.TERM, cover, [Claim(name, Kind.AMENDMENT, table=table)], tuple(anchors))
