"""The rest of a raw piece whose end the log has lost, so that the part which the log has can be cut at pins.

With A the log's part and R the rest, the piece's cost is F = min (A + R) over the pose between them. So
R = max (F − A) over the piece's first pose. That needs the first pose to have a hold on the last. Odometry
alone never loses it, but among tags it fades, and what is left of it is rounding.
"""

from collections.abc import Callable
from itertools import product

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.contract import Cover, Draft
from driftmap.engines.clustered.path.expansion import expanded
from driftmap.engines.clustered.path.issued import NONE, RawPiece
from driftmap.engines.clustered.wire import pieces, rounding
from driftmap.engines.clustered.wire.pieces import Expansion, Piece
from driftmap.gaussian.factor import Factor
from driftmap.geometry import Group
from driftmap.model.arrays import Floats
from driftmap.model.ranges import ranges_of, without

_GRID = -24
_NUDGE = 0.05  # In the piece's sigmas, for central differences.


def remainder(piece: RawPiece, logged: Chain) -> Draft | None:
    """`logged` goes from the piece's anchor to the log's end. None unless the piece is of odometry alone."""
    group, old, (anchor, end) = logged.group, piece.draft, logged.poses[[0, -1]].tolist()
    ties = pieces.statements(group, 0, old.first, old.last, old.body)[0].ties
    whole = _odometry_in(group, old) if len(logged.steps) and not len(logged.sightings) else None
    if not (whole and whole.anchor[1] == anchor and end < old.last and (part := expanded(logged))):
        return None
    start = _odometry_in(group, pieces.draft(Piece(old.first, end, Cover(taken_s=0.0), 0, part)))
    if not (start and (rest := _difference(group, whole, start, end))):
        return None
    cover = Cover(without(piece.ranges, ranges_of(logged.seqs)), NONE, piece.taken_s)
    checksum, first = pieces.checksum_of(old.first, old.body)
    ties = tuple(tie for tie in ties if tie[0] > end)
    return pieces.draft(Piece(end + 1, old.last, cover, checksum, rest, [], ties, first))


def _odometry_in(group: Group, draft: Draft) -> Factor | None:
    said, *others = pieces.statements(group, 0, draft.first, draft.last, draft.body)
    factor = said.claim.factor if said.claim else None
    if (
        not (factor and factor.poses)
        or others
        or factor.landmarks
        or factor.up is not None
        or len(said.cover.rejected)
    ):
        return None
    return factor


def _difference(group: Group, whole: Factor, start: Factor, anchor: int) -> Expansion | None:
    (whole_mean, whole_spread), (start_mean, start_spread) = (_moments(group, x) for x in (whole, start))
    shape = rounding.counted(rounding.flat_pose(group, group.between(start_mean, whole_mean)), _GRID)
    mean = pieces.shape_of(group, shape, _GRID, 0)[0][0]
    carry = group.adjoint(group.inverse(mean))
    spread = whole_spread - carry @ start_spread @ carry.T
    if not (shares := np.linalg.eigvals(np.linalg.solve(whole_spread, spread)).real).min() > 0:
        return None
    root = rounding.write_root(np.linalg.cholesky(np.linalg.inv(spread)).T, pieces.ROOT_BITS)
    sigmas, follows = np.linalg.inv(rounding.read_root(*root)), start_spread @ carry.T @ np.linalg.inv(spread)

    def cost(u: Floats) -> Floats:
        """The first pose follows linearly, which is right to the third order."""
        middle = group.retract(start_mean, u @ (follows @ sigmas).T)
        last = group.compose(middle, group.retract(mean, u @ sigmas.T))
        return _cost(group, whole, last) - _cost(group, start, middle)

    slope, bend, cubic = (_derivative(cost, group.dof, n, _NUDGE * shares.min() ** 0.5) for n in (1, 2, 3))
    return Expansion(anchor, NONE, _GRID, shape, root, -slope, bend - np.eye(group.dof), cubic, 0.0, 0, False)


def _moments(group: Group, factor: Factor) -> tuple[Floats, Floats]:
    """The mean and covariance of its last pose."""
    assert factor.curve is not None
    spread = np.linalg.inv(factor.root.T @ factor.root + factor.curve)
    return group.retract(factor.pose_values[0], spread @ factor.root.T @ factor.target), spread


def _cost(group: Group, factor: Factor, lasts: Floats) -> Floats:
    assert factor.curve is not None and factor.cubic is not None
    d = group.difference(factor.pose_values[0], lasts)
    bent = d @ factor.curve + np.einsum("ijk,nj,nk->ni", factor.cubic, d, d) / 3
    return (np.square(d @ factor.root.T - factor.target) + bent * d).sum(axis=1) / 2


def _derivative(cost: Callable[[Floats], Floats], size: int, order: int, nudge: float) -> Floats:
    """At zero, by central differences."""
    axes, signs = (
        np.array([*product(np.eye(size), repeat=order)]),
        np.array([*product((-1, 1), repeat=order)]),
    )
    costs = cost(nudge * (signs @ axes).reshape(-1, size)).reshape(len(axes), -1)
    return (costs @ signs.prod(axis=1)).reshape((size,) * order) / (2 * nudge) ** order
