"""Measurements as they were measured. Each is a claim of its own, and exact at any shape."""

import hashlib
from collections.abc import Sequence
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.contract import Cover, Draft, Statement, Subject
from driftmap.engines.clustered.wire import bits, rounding
from driftmap.engines.clustered.wire.copies import survey_of
from driftmap.gaussian.calibration import Calibration
from driftmap.gaussian.factor import MINE, Claim, Factor, Kind
from driftmap.gaussian.readings import as_points, noise_roots
from driftmap.geometry import Group
from driftmap.geometry.fixes import is_fix
from driftmap.geometry.tag_poses import Rotation, split
from driftmap.geometry.vertical import up_of
from driftmap.model.arrays import Floats, Ints
from driftmap.model.measurements import (
    Closure,
    Measurement,
    Odometry,
    PeerSighting,
    PosePrior,
    Sighting,
    Start,
    Survey,
    Tilt,
)

_BITS = 14  # Of a sigma.
_COARSEST = -18  # The exponent of a step. Rounding under loose sigmas adds up along a path.
_NOTHING = np.empty(0)


class Form(IntEnum):
    STEP = 0  # Odometry that is a piece of path.
    CLOSURE = 1
    TRUSTED_CLOSURE = 2
    ODOMETRY = 3  # That which leaves the path, or is in doubt.
    PRIOR = 4
    SIGHTING = 5  # From here on a point is measured.
    TRUSTED_SIGHTING = 6
    POSITION = 7
    TRUSTED_POSITION = 8
    PEER_SIGHTING = 9
    SURVEY = 10
    START = 11  # Nothing is, here and in the next.
    REJECTED = 12
    TILT = 13  # One that its owner has tested.
    DOUBTFUL_TILT = 14
    POSE_SURVEY = 15
    ROTATION = 16  # A sighting of a tag's pose, of which only the rotation counts.

    @staticmethod
    def of_sighting(polar: bool, trusted: bool) -> "Form":
        return Form((Form.SIGHTING if polar else Form.POSITION) + trusted)


_KINDS = {Form.STEP: Kind.PIECE, Form.TILT: Kind.PIECE} | dict.fromkeys(
    (Form.TRUSTED_CLOSURE, Form.TRUSTED_SIGHTING, Form.TRUSTED_POSITION), Kind.TRUSTED
)
_EMPTY, _TILTS = (Form.START, Form.REJECTED), (Form.TILT, Form.DOUBTFUL_TILT)
SURVEYS = (Form.SURVEY, Form.POSE_SURVEY)
_POSES = {*range(Form.SIGHTING), Form.POSE_SURVEY, Form.ROTATION}
NAMES_A_PEER = (Form.CLOSURE, Form.TRUSTED_CLOSURE, Form.PEER_SIGHTING)


class Single(NamedTuple):
    form: int
    seq: int
    pose: int = 0  # That it is measured from. For a prior, the pose that it measures.
    peer: int = 0
    seen: int = 0  # A pose or a landmark.
    value: Floats = _NOTHING  # A pose is flat.
    root: Floats = _NOTHING
    rank: int = 0  # Of a survey.

    @classmethod
    def of(cls, group: Group, m: Measurement, is_rotation: bool = False) -> "Single":
        if isinstance(m, Start):
            return cls(Form.START, m.seq)
        match m:
            case Closure():
                address = Form.TRUSTED_CLOSURE if m.trusted else Form.CLOSURE, m.pose, m.peer, m.peer_pose
            case Odometry():
                address = Form.ODOMETRY, m.from_, 0, m.to
            case PosePrior():
                address = Form.PRIOR, m.pose, 0, 0
            case PeerSighting():
                address = Form.PEER_SIGHTING, m.pose, m.peer, m.peer_pose
            case Sighting() if is_rotation:
                address = Form.ROTATION, m.pose, 0, m.landmark
            case Sighting():
                (m,) = as_points(group, [m])
                address = Form.of_sighting(m.model != "position", m.trusted), m.pose, 0, m.landmark
            case Survey():
                address = SURVEYS[m.model == "pose"], 0, 0, m.landmark
            case Tilt():
                address = Form.TILT, m.pose, 0, 0
        value: Floats = np.array(m.value, dtype=np.float64)
        if address[0] in _POSES:
            value = rounding.flat_pose(group, group.normalised(value))
        rank = m.rank if isinstance(m, Survey) else None
        return cls(address[0], m.seq, *address[1:], value, noise_roots([m], len(value))[0], rank or 0)


def draft(group: Group, measurements: Sequence[Measurement], taken_s: float) -> Draft:
    """The record of measurements with consecutive seqs."""
    return draft_of([Single.of(group, measurement) for measurement in measurements], taken_s)


def draft_of(singles: Sequence[Single], taken_s: float) -> Draft:
    first, last = singles[0].seq, singles[-1].seq
    assert last - first + 1 == len(singles)
    body = bits.pack([int(taken_s * rounding.TICKS_PER_S)], *write(singles, first, 0))
    return Draft(Subject.SINGLE, first, last, body)


def rotation_draft(group: Group, m: Sighting) -> Draft | None:
    """None if the rotation is too loose to be of use."""
    single = Single.of(group, m, is_rotation=True)
    body = draft_of([single], 0.0).body
    return Draft(Subject.ROTATION, m.seq, m.seq, body) if _split(group, single)[1].is_firm else None


def of_draft(group: Group, draft: Draft) -> list[Single]:
    return read(group, bits.unpack(draft.body)[1:], draft.first, 0)


def statements(group: Group, owner: int, first: int, body: bytes) -> list[Statement]:
    ticks, *columns = bits.unpack(body)
    taken_s = int(ticks[0]) / rounding.TICKS_PER_S
    return [statement(group, owner, single, taken_s) for single in read(group, columns, first, 0)]


def checksum_of_survey(group: Group, single: Single) -> int:
    """As those who read its record will have it."""
    (said,) = statements(group, 0, single.seq, draft_of([single], 0.0).body)
    checksum = survey_of(said.claim) if said.claim else None
    assert checksum is not None
    return checksum


def write(singles: Sequence[Single], seq: int, pose: int) -> list[list[int]]:
    """Columns of numbers. `seq` and `pose` are near the first one's."""
    columns: list[list[int]] = [[] for _ in range(9)]
    forms, seqs, poses, others, exponents, diagonals, rests, values, turns = columns
    noises: dict[int, _Noise] = {}
    for single in singles:
        size = len(single.value)
        noise = _rounded(size, single.root.tobytes()) if size else None
        is_new = noise is not None and noises.get(single.form) != noise
        forms.append(2 * single.form + is_new)
        seqs.append(single.seq - seq)
        seq = single.seq + 1
        if noise is None:
            continue
        if single.form not in SURVEYS:
            poses.append(single.pose - pose)
            pose = single.seen if single.form == Form.STEP else single.pose
        if single.form in NAMES_A_PEER:
            others.append(single.peer)
        if single.rank:  # No id is negative.
            others.append(-single.rank)
        if single.form == Form.STEP:
            poses.append(single.seen - single.pose - 1)
        elif single.form != Form.PRIOR:
            others.append(single.seen)
        if is_new:
            noises[single.form] = noise
            for column, numbers in zip((exponents, diagonals, rests), noise, strict=True):
                column += numbers
        steps = np.rint(single.value / _restored(noise)[1]).astype(np.int64).tolist()
        values += steps[:1]
        turns += steps[1:]
    return columns if singles else []


def read(group: Group, columns: Sequence[Ints], seq: int, pose: int) -> list[Single]:
    if not columns:
        return []
    forms, seqs, poses, others, exponents, diagonals, rests, values, turns = (
        iter(c.tolist()) for c in columns
    )
    singles, noises = [], {}
    for code in forms:
        form, at, peer, seen = code >> 1, 0, 0, 0
        seq += next(seqs) + 1
        if form in _EMPTY:
            singles.append(Single(form, seq - 1))
            continue
        if form not in SURVEYS:
            at = pose = pose + next(poses)
        if form in NAMES_A_PEER:
            peer = next(others)
        if form == Form.STEP:
            seen = pose = at + next(poses) + 1
        elif form != Form.PRIOR:
            seen = next(others)
        rank, seen = (-seen, next(others)) if seen < 0 and form in SURVEYS else (0, seen)
        size = group.dof if form in _POSES else 2 if form in _TILTS else group.dim
        if code & 1:
            counts = (exponents, size), (diagonals, size), (rests, size * (size - 1) // 2)
            noises[form] = _restored(tuple(tuple([next(c) for _ in range(count)]) for c, count in counts))
        root, steps = noises[form]
        value = steps * [next(values), *[next(turns) for _ in range(size - 1)]]
        singles.append(Single(form, seq - 1, at, peer, seen, value, root, rank))
    return singles


def statement(
    group: Group, owner: int, single: Single, taken_s: float, calibration: Calibration | None = None
) -> Statement:
    form, seq, pose, peer, seen, value, root, rank = single
    ranges = np.array([[seq, seq]])
    if form in _EMPTY:
        cover = Cover(ranges, ranges[0, :1]) if form == Form.REJECTED else Cover(ranges, taken_s=taken_s)
        return Statement(None, cover)
    anchor = MINE if form in (Form.PRIOR, *SURVEYS) else (owner, pose)
    other = peer if form in NAMES_A_PEER else owner, pose if form == Form.PRIOR else seen
    target, name = np.zeros(len(root)), (owner, int(Subject.SINGLE), seq, 0)
    no_poses, rotation = np.empty((0, group.size)), None
    if form == Form.ROTATION:
        factor = Factor(anchor, (), no_poses, (), np.empty((0, group.dim)), np.empty((0, 0)), _NOTHING)
        name, needs = (owner, int(Subject.ROTATION), seq, 0), np.array([[owner, seq]])
        return Statement(
            Claim(name, Kind.DOUBTFUL, factor, rotation=_split(group, single)[1]), Cover(), needs
        )
    if form == Form.POSE_SURVEY:
        of_point, rotation = _split(group, single)
        factor = Factor(
            anchor, (), no_poses, (seen,), value[None, : group.dim], of_point, target[: group.dim]
        )
    elif form < Form.SIGHTING:
        pose_values = rounding.pose_from_flat(group, value)[None]
        no_points, is_position = np.empty((0, group.dim)), form == Form.PRIOR and bool(is_fix(group, root))
        factor = Factor(anchor, (other,), pose_values, (), no_points, root, target, is_fix=is_position)
    elif form in _TILTS:
        padded, up = np.pad(root, ((0, 0), (0, 1))), up_of(value)
        factor = Factor(anchor, (), no_poses, (), np.empty((0, group.dim)), padded, target, polar=True, up=up)
    elif form == Form.PEER_SIGHTING:
        factor = Factor(anchor, (other,), no_poses, (), value[None], root, target, polar=True)
    else:
        factor = Factor(anchor, (), no_poses, (seen,), value[None], root, target, polar=form < Form.POSITION)
    if form in SURVEYS:  # Named by content, so that every robot's copy of it is one claim.
        content = value.tobytes() + root.tobytes() + rank.to_bytes(8 * bool(rank))
        digest = hashlib.blake2b(content, digest_size=7).digest()
        name = MINE[0], int(Subject.SINGLE), seen, int.from_bytes(digest)
    kind, calibration = _KINDS.get(Form(form), Kind.DOUBTFUL), calibration if form == Form.STEP else None
    is_step = form == Form.ODOMETRY
    claim = Claim(name, kind, factor, odometry=is_step, rank=rank, rotation=rotation, calibration=calibration)
    return Statement(claim, Cover(ranges, ranges[0, :0], taken_s))


def _split(group: Group, single: Single) -> tuple[Floats, Rotation]:
    pose = rounding.pose_from_flat(group, single.value)
    root, covariance = split(group, pose, single.root)
    return root, Rotation(single.seen, pose, covariance)


_Noise = tuple[tuple[int, ...], ...]


@lru_cache(maxsize=64)
def _rounded(size: int, root: bytes) -> _Noise:
    columns = rounding.write_root(np.frombuffer(root).reshape(size, size), _BITS)
    return tuple(tuple(column.tolist()) for column in columns)


@lru_cache(maxsize=64)
def _restored(noise: _Noise) -> tuple[Floats, Floats]:
    """The root, which many factors share, and the steps of a value."""
    root = rounding.read_root(*map(np.array, noise))
    return root, value_steps(root)


def value_steps(root: Floats) -> Floats:
    exponents = np.clip(-_BITS - np.frexp(np.abs(root).max(axis=0))[1], rounding.FINEST, _COARSEST)
    return np.ldexp(1.0, exponents)
