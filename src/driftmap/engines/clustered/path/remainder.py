"""The rest of a raw piece whose end the log has lost, so that the part which the log has can be cut at pins.

With A the log's part and R the rest, the piece's cost is F = min (A + R) over the pose between them. So
R = max (F − A) over the piece's first pose. That finds as much of R as the first pose has a hold on. Odometry
alone never loses that hold, but among tags it fades. A + R is then still F, so the map stays as it was. But R
no longer says how the lost path would move the pose between them, and its record warns of that.
"""

from collections.abc import Callable
from dataclasses import replace
from itertools import permutations, product
from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag
from scipy.optimize import least_squares

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.contract import Cover, Draft
from driftmap.engines.clustered.path.expansion import expanded_at
from driftmap.engines.clustered.path.issued import RawPiece, among
from driftmap.engines.clustered.wire import pieces, rounding
from driftmap.engines.clustered.wire.pieces import Expansion, Piece
from driftmap.gaussian.factor import Factor, Kind
from driftmap.geometry import Group
from driftmap.model.arrays import Floats
from driftmap.model.ranges import within, without

_GRID = -24
_NUDGE = 0.5  # In the piece's sigmas, for central differences of coordinates.
_ROUNDING = 1e-4  # Of a piece's information, and of its gradient in sigmas.
_LEAST_HOLD = 0.03  # With less, that rounding is over a tenth of what R says of the pose.
_FLOOR = 1e-4  # A root has full rank, so R gets this share of F on the tags that it never saw.


class _Taylor(NamedTuple):
    slope: Floats
    bend: Floats
    cubic: Floats
    information: Floats  # The part of the bend that covariances go by.

    def along(self, axes: Floats) -> "_Taylor":
        cubic = np.tensordot(axes.T, axes.T @ self.cubic @ axes, 1)
        return _Taylor(self.slope @ axes, axes.T @ self.bend @ axes, cubic, axes.T @ self.information @ axes)


class _Layout(NamedTuple):
    """The pose between the two parts, and the piece's last pose and tags where it was expanded."""

    group: Group
    whole: Factor
    middle: Floats

    @property
    def shape(self) -> tuple[Floats, Floats]:
        """Of R."""
        group, whole = self.group, self.whole
        return group.between(self.middle, whole.pose_values[0]), group.to_local(self.middle, whole.landmark_values)

    def coordinates(self, factor: Factor, moves: Floats) -> Floats:
        """F's or A's, for rows that move the middle pose and all of R with it, and then R's coordinates."""
        group, dof, (last, points) = self.group, self.group.dof, self.shape
        pose = middle = group.retract(self.middle, moves[:, :dof])
        if factor is self.whole:
            pose = group.compose(middle, group.retract(last, moves[:, dof : 2 * dof]))
        points = group.from_local(middle[:, None], points + moves[:, 2 * dof :].reshape(len(moves), *points.shape))
        gaps = points[:, np.isin(self.whole.landmarks, factor.landmarks)] - factor.landmark_values
        return np.hstack([group.difference(factor.pose_values[0], pose), gaps.reshape(len(moves), -1)])

    def derivative(self, factor: Factor, axes: Floats, order: int) -> Floats:
        return _derivative(lambda u: self.coordinates(factor, u @ axes.T), axes.shape[1], order)

    def taylor(self, factor: Factor, axes: Floats) -> _Taylor:
        """Of its cost, along those moves."""
        assert factor.curve is not None and factor.cubic is not None
        d = self.coordinates(factor, np.zeros((1, len(axes))))[0]
        slopes, bends = (self.derivative(factor, axes, order) for order in (1, 2))
        information = factor.root.T @ factor.root
        gradient = (information + factor.curve + factor.cubic @ d / 2) @ d - factor.target @ factor.root
        hessian = information + factor.curve + factor.cubic @ d
        plain, mixed = _Taylor(gradient, hessian, factor.cubic, information).along(slopes.T), bends @ hessian @ slopes.T
        cubic = plain.cubic + sum(mixed.transpose(order) for order in permutations(range(3))) / 2
        return plain._replace(bend=plain.bend + bends @ gradient, cubic=cubic)


def remainder(piece: RawPiece, logged: Chain, last_seq: int) -> Draft | None:
    """`logged` goes from the piece's anchor to the log's end, which is at that seq."""
    group, old, (anchor, end) = logged.group, piece.draft, logged.poses[[0, -1]].tolist()
    said = pieces.statements(group, 0, old.first, old.last, old.body)[0]
    whole = said.claim.factor if said.claim and said.claim.kind is Kind.PIECE else None
    if not (said.claim and whole and whole.poses and whole.anchor[1] == anchor < end < old.last):
        return None
    seen = logged.sightings.seqs
    logged = logged.keeping(within(said.cover.ranges, seen) & ~among(said.cover.rejected, seen))
    if not np.isin(logged.landmarks, whole.landmarks).all():
        return None  # It is of another log.
    part = expanded_at(logged, whole.landmark_values[np.isin(whole.landmarks, logged.landmarks)])
    draft = pieces.draft(Piece(old.first, end, Cover(taken_s=0.0), 0, part))
    start = pieces.statements(group, 0, draft.first, draft.last, draft.body)[0].claim
    assert start and start.factor
    rest, hold = _difference(group, whole, start.factor, end)
    ranges, rejected = without(said.cover.ranges, np.array([[0, last_seq]])), said.cover.rejected
    redundancy = max(said.claim.redundancy - part.redundancy, 0)
    misfit = said.claim.misfit * redundancy / max(said.claim.redundancy, 1)
    rest = replace(rest, misfit=misfit, redundancy=redundancy, trusted=said.claim.trusted)
    cover, (checksum, first) = Cover(ranges, rejected[rejected > last_seq], piece.taken_s), pieces.checksum_of(old.first, old.body)
    singles, ties = pieces.singles_in(group, old.first, old.body), tuple(x for x in said.ties if x[0] > end)
    unsure_after = said.unsure[0] - 1 if said.unsure else anchor if hold < _LEAST_HOLD else None
    return pieces.draft(Piece(end + 1, old.last, cover, checksum, rest, singles, ties, first, unsure_after))


def _difference(group: Group, whole: Factor, start: Factor, anchor: int) -> tuple[Expansion, float]:
    """And the least hold that the first pose has on the middle one."""
    dof, (layout, hold) = group.dof, _laid_out(group, whole, start)
    axes = block_diag(_turns(layout), np.diag(1 / np.linalg.norm(whole.root, axis=0)))
    full, part = (layout.taylor(factor, axes) for factor in (whole, start))
    rest, units = _Taylor(*map(np.subtract, full, part)), np.eye(len(axes))[:, dof:]
    weights = full.along(units).information
    information = rest.along(_following(rest.information, dof)).information
    rest = rest.along(_following(rest.bend, dof))
    base = np.linalg.cholesky(weights)
    shares, turn = np.linalg.eigh(np.linalg.solve(base, np.linalg.solve(base, information).T))
    back = np.linalg.inv(axes[dof:, dof:])
    rows = (base @ turn * np.maximum(shares, _FLOOR) ** 0.5).T @ back
    root = rounding.write_root(np.linalg.qr(rows)[1], pieces.ROOT_BITS)
    rest, (last, points) = rest.along(back @ np.linalg.inv(rounding.read_root(*root))), layout.shape
    shape, tags = rounding.counted(np.append(rounding.flat_pose(group, last), points), _GRID), np.array(whole.landmarks, dtype=np.int64)
    terms = -rest.slope, rest.bend - np.eye(len(shape)), rest.cubic
    return Expansion(anchor, tags, _GRID, shape, root, *terms, 0.0, 0, False), hold


def _following(bend: Floats, dof: int) -> Floats:
    """The moves that keep F − A at its greatest. The first pose follows linearly, which is right to the third order."""
    holds, turn = np.linalg.eigh(-bend[:dof, :dof])
    follows = turn / (np.maximum(holds, 0) + _ROUNDING) @ turn.T @ bend[:dof, dof:]
    return np.vstack([follows, np.eye(len(bend) - dof)])


def _turns(layout: _Layout) -> Floats:
    """One sigma, by F, of each move of the middle pose that takes all of R along."""
    root, dof = layout.whole.root, layout.group.dof
    small = np.eye(dof + len(root), dof) / np.linalg.norm(root)
    return small[:dof] @ np.linalg.inv(np.linalg.qr(root @ layout.derivative(layout.whole, small, 1).T)[1])


def _laid_out(group: Group, whole: Factor, start: Factor) -> tuple[_Layout, float]:
    """With the middle pose where A pulls at the first pose as F does; and the least that this tells of it."""
    dof, first = group.dof, _Layout(group, whole, start.pose_values[0])
    sigmas = np.linalg.inv(start.root[:dof, :dof])
    axes = np.vstack([_turns(first), np.zeros((len(whole.root), dof))])

    def moved(u: Floats) -> _Layout:
        return first._replace(middle=group.retract(first.middle, sigmas @ u))

    def misfits(u: Floats) -> Floats:
        pulls = [moved(u).taylor(factor, axes).slope for factor in (whole, start)]
        return np.append(pulls[0] - pulls[1], _ROUNDING**0.5 * u)

    best = least_squares(lambda u: misfits(u - 1), np.ones(dof), method="lm", diff_step=1e-2)
    return moved(best.x - 1), float(np.linalg.svd(best.jac[:dof], compute_uv=False)[-1])


def _derivative(values: Callable[[Floats], Floats], size: int, order: int) -> Floats:
    """At zero, by central differences. The values' own axis comes last."""
    axes = np.array([*product(np.eye(size), repeat=order)])
    signs = np.array([*product((-1, 1), repeat=order)])
    found = values(_NUDGE * (signs @ axes).reshape(-1, size)).reshape(len(axes), len(signs), -1)
    return (signs.prod(axis=1) @ found).reshape(*(size,) * order, -1) / (2 * _NUDGE) ** order
