"""Evidence that an earlier release issued in a shape that this one never does: its claims, stated plainly.

It is a piece of path with the conditional of its last pose, or a *pull*: the η of a run of closures, along
the axes of the poses that bear it. Such a record is only ever retained, and flooded as that.
A live one states nothing: see `upgrade/release_0_2/new_path.py`.
"""

from collections.abc import Sequence

import msgspec
import numpy as np

from driftmap.engines.clustered.contract import Cover, Subject
from driftmap.engines.clustered.wire.pieces import with_steps_counted
from driftmap.gaussian.factor import Claim, Factor, Kind, PoseKey
from driftmap.gaussian.table import Table
from driftmap.geometry import Group
from driftmap.model.arrays import Floats
from driftmap.model.messages import Record


class _Factor(msgspec.Struct, array_like=True):
    anchor: PoseKey
    poses: tuple[PoseKey, ...]
    landmarks: tuple[int, ...]
    values: bytes  # Of the poses and then of the landmarks.
    root: bytes  # With the target as its last column.

    @classmethod
    def of(cls, factor: Factor) -> "_Factor":
        values = np.append(factor.pose_values, factor.landmark_values)
        root = np.column_stack([factor.root, factor.target])
        return cls(factor.anchor, factor.poses, factor.landmarks, _bytes(values), _bytes(root))

    def factor(self, group: Group) -> Factor:
        poses, points = np.split(_floats(self.values), [len(self.poses) * group.size])
        root = _floats(self.root).reshape(-1, len(self.poses) * group.dof + len(points) + 1)
        ends = self.poses, poses.reshape(-1, group.size), self.landmarks, points.reshape(-1, group.dim)
        return Factor(self.anchor, *ends, root[:, :-1].copy(), root[:, -1].copy())


class _Body(msgspec.Struct, array_like=True):
    ranges: list[tuple[int, int]]
    rejected: list[int]
    taken_s: float
    factors: list[_Factor] = []  # The piece, and any conditional.
    noise: tuple[float, int, bool] = 0.0, 0, False  # The piece's misfit and redundancy, and its trust.
    rows: list[tuple[int, ...]] = []  # A pull's.
    vector: bytes = b""
    pushed: list[PoseKey] = []  # Those of its poses that bear a force. Another only lends its axes.


_decoder = msgspec.msgpack.Decoder(_Body)


def write(cover: Cover, claims: Sequence[Claim], pushed: Sequence[PoseKey] = ()) -> bytes:
    body = _Body(cover.ranges.tolist(), cover.rejected.tolist(), float(cover.taken_s), pushed=[*pushed])
    body.factors = [_Factor.of(claim.factor) for claim in claims if claim.factor]
    for claim in claims[:1]:
        body.noise = claim.misfit, claim.redundancy, claim.trusted
        if claim.table:
            body.rows, body.vector = claim.table.rows.tolist(), _bytes(claim.table.vector)
    return msgspec.msgpack.encode(body)


def read(group: Group, record: Record) -> tuple[Cover, list[Claim]]:
    """Its claims are believed together."""
    body = _decoder.decode(record.body)
    ranges, rejected = np.array(body.ranges, np.int64).reshape(-1, 2), np.array(body.rejected, np.int64)
    name, claims = (record.owner, int(Subject.INHERITED), record.first, record.last), list[Claim]()
    misfit, redundancy, trusted = body.noise
    for factor in (each.factor(group) for each in body.factors):
        piece = Claim((*name, 0), Kind.PIECE, factor, misfit=misfit, redundancy=redundancy, trusted=trusted)
        piece = with_steps_counted(group, piece, Cover(ranges, rejected))
        claims.append(Claim((*name, 1), Kind.CONDITIONAL, factor) if claims else piece)
    if body.rows:
        claims.append(pull((*name, 2), body.rows, _floats(body.vector)))
    return Cover(ranges, rejected, body.taken_s), claims


def pushed_by(record: Record) -> list[PoseKey]:
    return _decoder.decode(record.body).pushed


def pull(name: tuple[int, ...], rows: Sequence[Sequence[int]], vector: Floats) -> Claim:
    no_information = np.empty((0, 2), dtype=np.int64), np.empty(0)
    table = Table(np.array(rows, dtype=np.int64), np.zeros(len(rows)), vector, *no_information)
    return Claim(name, Kind.AMENDMENT, table=table)


def _bytes(values: Floats) -> bytes:
    return values.astype("<f8").tobytes()


def _floats(data: bytes) -> Floats:
    return np.frombuffer(data, "<f8").astype(np.float64)
