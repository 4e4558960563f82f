"""Measurements off the path as bytes: singly, or as the joint pull of some closures."""

import hashlib
from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.path.chain import noise_roots
from driftmap.engines.clustered.wire import gaussians
from driftmap.engines.clustered.wire.contents import Content, name_of, read_time, write_time
from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.geometry import Group
from driftmap.graph.factor import MINE, Claim, Factor, Kind, PoseKey
from driftmap.graph.gradients import pull_factor
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.measurements import Closure, Noisy, Odometry, PeerSighting, PosePrior, Sighting, Survey
from driftmap.model.messages import Record

# A pull is a small difference of large forces, and what rounding leaves unbalanced bends the path.
_PULL_BITS = 12


class _Form(IntEnum):
    CLOSURE = 0
    PULL = 1
    TRUSTED = 2
    PRIOR = 3
    PEER_SIGHTING = 4
    SIGHTING = 5
    POSITION = 6
    SURVEY = 7


_OF_A_POSE = (_Form.CLOSURE, _Form.TRUSTED, _Form.PRIOR)


def _address(robot: int, edge: Noisy) -> tuple[_Form, int, int, int]:
    """The form, the pose that it is seen from, and the robot and pose (or landmark) that it sees."""
    match edge:
        case Closure():
            return _Form.TRUSTED if edge.trusted else _Form.CLOSURE, edge.pose, edge.peer, edge.peer_pose
        case Odometry():
            return _Form.TRUSTED, edge.from_, robot, edge.to
        case PosePrior():
            return _Form.PRIOR, 0, robot, edge.pose
        case PeerSighting():
            return _Form.PEER_SIGHTING, edge.pose, edge.peer, edge.peer_pose
        case Sighting():
            return _Form.POSITION if edge.model == "position" else _Form.SIGHTING, edge.pose, 0, edge.landmark
    assert isinstance(edge, Survey)
    return _Form.SURVEY, 0, 0, edge.landmark


def encode_single(group: Group, robot: int, edge: Noisy, taken_s: float) -> bytes:
    out, address, value = Writer(), _address(robot, edge), np.array(edge.value)
    if address[0] in _OF_A_POSE:
        value = gaussians.flat_pose(group, group.normalised(value))
    out.put(*address)
    write_time(out, taken_s)
    gaussians.write_exact(out, value, noise_roots([edge], len(value))[0])
    return out.to_bytes()


class Part(NamedTuple):
    """A gradient on landmarks, along the axes of a pose, which bears the net force."""

    anchor: PoseKey
    landmarks: Ints
    pull: Floats  # (len(landmarks), dim)


def encode_pull(seqs: Ints, rejected: Bools, parts: Sequence[Part], taken_s: float) -> bytes:
    """The first part is anchored at an own pose. Any others are at pins, which may be another robot's."""
    out = Writer()
    out.put(_Form.PULL, parts[0].anchor[1])
    out.ids(seqs - seqs[:1])
    out.array(rejected)
    for i, part in enumerate(parts):
        if i:
            out.put(*part.anchor)
        out.ids(part.landmarks)
        if not i:
            write_time(out, taken_s)
        step = np.abs(part.pull).max(initial=1e-3)[None] * 2.0**-_PULL_BITS
        out.rounded(part.pull, gaussians.write_steps(out, step))
    return out.to_bytes()


def is_pull(record: Record) -> bool:
    return record.first != record.last or Reader(record.body).one() == _Form.PULL


def decode(group: Group, record: Record) -> Content:
    source, name = Reader(record.body), name_of(record)
    form, pose = source.get(2)
    if form == _Form.PULL:
        return _decode_pull(group, record, source, name, pose)
    (peer, seen), taken_s = source.get(2), read_time(source)
    value, root = gaussians.read_exact(source, group.dof if form in _OF_A_POSE else group.dim)
    anchor = MINE if form in (_Form.PRIOR, _Form.SURVEY) else (record.owner, pose)
    target, no_poses = np.zeros(len(root)), np.empty((0, group.size))
    if form in _OF_A_POSE:
        pose_values, no_points = gaussians.pose_from_flat(group, value)[None], np.empty((0, group.dim))
        factor = Factor(anchor, ((peer, seen),), pose_values, (), no_points, root, target)
    elif form == _Form.PEER_SIGHTING:
        factor = Factor(anchor, ((peer, seen),), no_poses, (), value[None], root, target, polar=True)
    else:
        factor = Factor(
            anchor, (), no_poses, (seen,), value[None], root, target, polar=form == _Form.SIGHTING
        )
    if form == _Form.SURVEY:  # Named by content, so that every robot's copy of it is one claim.
        digest = hashlib.blake2b(value.tobytes() + root.tobytes(), digest_size=7).digest()
        name = (MINE[0], record.topic, seen, int.from_bytes(digest))
    kind = Kind.TRUSTED if form in (_Form.TRUSTED, _Form.PRIOR) else Kind.DOUBTFUL
    return Content(Claim(name, kind, (factor,)), np.array([[record.first, record.last]]), taken_s=taken_s)


def _decode_pull(group: Group, record: Record, source: Reader, name: tuple[int, ...], pose: int) -> Content:
    seqs = source.ids() + record.first
    rejected, landmarks = seqs[source.array(len(seqs)) > 0], source.ids()
    taken_s = read_time(source)
    factors = [_read_pull(group, source, (record.owner, pose), landmarks)]
    while source:
        anchor = source.one(), source.one()
        factors.append(_read_pull(group, source, anchor, source.ids()))
    covered = np.column_stack([seqs, seqs])
    if not len(landmarks):
        return Content(None, covered, rejected)
    return Content(Claim(name, Kind.PULL, tuple(factors)), covered, rejected, taken_s)


def _read_pull(group: Group, source: Reader, anchor: PoseKey, landmarks: Ints) -> Factor:
    gradient = source.rounded((len(landmarks) * group.dim,), 2.0 ** source.one())
    return pull_factor(group, anchor, landmarks, gradient)
