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

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.contract import Cover, Draft
from driftmap.engines.clustered.path.expansion import expanded_at
from driftmap.engines.clustered.path.issued import RawPiece
from driftmap.engines.clustered.wire import pieces, rounding
from driftmap.engines.clustered.wire.pieces import Expansion, Piece
from driftmap.gaussian import regular
from driftmap.gaussian.factor import Factor
from driftmap.gaussian.message import with_up
from driftmap.gaussian.symmetric import unpacked
from driftmap.geometry import Group
from driftmap.model.arrays import Floats
from driftmap.model.ranges import ranges_of, within, without

_GRID = -24
_NUDGE = 0.5  # In the piece's sigmas, for central differences of coordinates.
_STEPS = 3
_LEAST_HOLD = 0.02  # Rounding grows with its inverse square, and with less it is most of what R would say.
_ROUNDING, _CUBIC_ROUNDING = 1e-4, 0.01  # Shares of F's information that are added to damp it.
_FLOOR = 5e-4  # A root has full rank, so R gets this share of F where it says nothing.


class _Taylor(NamedTuple):
    slope: Floats
    bend: Floats
    cubic: Floats
    information: Floats  # The part of the bend that covariances go by.
    biases: Floats  # The η of each error of calibration.

    def along(self, axes: Floats) -> "_Taylor":
        cubic = np.tensordot(axes.T, axes.T @ self.cubic @ axes, 1)
        return _Taylor(
            self.slope @ axes,
            axes.T @ self.bend @ axes,
            cubic,
            axes.T @ self.information @ axes,
            axes.T @ self.biases,
        )


class _Layout(NamedTuple):
    """The pose between the two parts, and the piece's last pose and tags where it was expanded."""

    group: Group
    whole: Factor
    middle: Floats

    @property
    def shape(self) -> tuple[Floats, Floats]:
        """R's last pose, and its tags followed by up."""
        group, whole = self.group, self.whole
        up = None if whole.up is None else whole.up @ group.rotation(self.middle)
        points = group.to_local(self.middle, whole.landmark_values)
        return group.between(self.middle, whole.pose_values[0]), with_up(points, up)

    def coordinates(self, factor: Factor, moves: Floats) -> Floats:
        """F's or A's, for rows that move the middle pose and all of R with it, and then R's coordinates."""
        group, dof, (last, shape) = self.group, self.group.dof, self.shape
        pose = middle = group.retract(self.middle, moves[:, :dof])
        if factor is self.whole:
            pose = group.compose(middle, group.retract(last, moves[:, dof : 2 * dof]))
        turned = (shape + moves[:, 2 * dof :].reshape(len(moves), *shape.shape)) @ group.rotation(middle).mT
        points = turned[:, np.flatnonzero(np.isin(self.whole.landmarks, factor.landmarks))]
        gaps = (points + middle[:, None, : group.dim] - factor.landmark_values).reshape(len(moves), -1)
        up = [] if factor.up is None else [turned[:, -1] - factor.up]
        return np.hstack([group.difference(factor.pose_values[0], pose), gaps, *up])

    def derivative(self, factor: Factor, axes: Floats, order: int) -> Floats:
        return _derivative(lambda u: self.coordinates(factor, u @ axes.T), axes.shape[1], order)

    def taylor(self, factor: Factor, axes: Floats) -> _Taylor:
        """Of its cost, along those moves."""
        assert factor.curve is not None and factor.cubic is not None
        d = self.coordinates(factor, np.zeros((1, len(axes))))[0]
        slopes, bends = (self.derivative(factor, axes, order) for order in (1, 2))
        information, third = factor.root.T @ factor.root, unpacked(factor.cubic, len(d), 3)
        gradient = (information + factor.curve + third @ d / 2) @ d - factor.target @ factor.root
        hessian = information + factor.curve + third @ d
        biases = information[:, :0] if factor.offsets is None else information @ factor.offsets
        plain = _Taylor(gradient, hessian, third, information, biases).along(slopes.T)
        mixed = bends @ hessian @ slopes.T
        cubic = plain.cubic + sum(mixed.transpose(order) for order in permutations(range(3))) / 2
        return plain._replace(bend=plain.bend + bends @ gradient, cubic=cubic)


def remainder(piece: RawPiece, logged: Chain, last_seq: int) -> Draft | None:
    """`logged` goes from the piece's anchor to the log's end, which is at that seq."""
    group, old, (anchor, end) = logged.group, piece.draft, logged.poses[[0, -1]].tolist()
    said = pieces.statements(group, 0, old.first, old.last, old.body)[0]
    if not (said.claim and (whole := said.claim.factor) and whole.cubic is not None):
        return None  # Its measurements are single, so every pose is a variable already.
    if not (whole.poses and whole.anchor[1] == anchor < end < old.last):
        return None
    used = without(said.cover.ranges, ranges_of(said.cover.rejected))
    logged = logged.keeping(within(used, logged.sightings.seqs)).tilted(
        logged.tilts[within(used, logged.tilts.seqs)]
    )
    points = whole.landmark_values[np.isin(whole.landmarks, logged.landmarks)]
    if not (part := expanded_at(logged, with_up(points, whole.up if len(logged.tilts) else None))):
        return None
    draft = pieces.draft(
        Piece(old.first, end, Cover(taken_s=0.0), 0, part, calibration=said.claim.calibration)
    )
    start = pieces.statements(group, 0, draft.first, draft.last, draft.body)[0].claim
    assert start and start.factor
    rest, is_sure = rest_of(group, whole, start.factor, end)
    if not rest:
        return None
    ranges, rejected = without(said.cover.ranges, np.array([[0, last_seq]])), said.cover.rejected
    redundancy = max(said.claim.redundancy - part.redundancy, 0)
    misfit = said.claim.misfit * redundancy / max(said.claim.redundancy, 1)
    rest = replace(rest, misfit=misfit, redundancy=redundancy, trusted=said.claim.trusted)
    cover, (checksum, first) = (
        Cover(ranges, rejected[rejected > last_seq], piece.taken_s),
        pieces.checksum_of(old.first, old.body),
    )
    singles, ties = pieces.singles_in(group, old.first, old.body), tuple(x for x in said.ties if x[0] > end)
    unsure_after = said.unsure[0] - 1 if said.unsure else None if is_sure else anchor
    return pieces.draft(
        Piece(
            end + 1,
            old.last,
            cover,
            checksum,
            rest,
            singles,
            ties,
            first,
            said.claim.calibration,
            unsure_after,
            goes_on=True,
        )
    )


def rest_of(
    group: Group, whole: Factor, start: Factor, anchor: int, least_hold: float = _LEAST_HOLD
) -> tuple[Expansion | None, bool]:
    """R from F and A, and whether it says all that it would of its anchor, which is the pose between them."""
    layout = _Layout(group, whole, start.pose_values[0])
    holding, turns = _unfaded(layout, start, least_hold)
    return _difference(_balanced(layout, holding, turns), holding, turns, anchor), turns.shape[1] == group.dof


def _difference(layout: _Layout, start: Factor, turns: Floats, anchor: int) -> Expansion | None:
    """None if F holds the first pose more firmly than A does, as it may if A is of another log."""
    group, whole, dof = layout.group, layout.whole, turns.shape[1]
    axes = block_diag(turns, np.diag(1 / np.linalg.norm(whole.root, axis=0)))
    full, part = (layout.taylor(factor, axes) for factor in (whole, start))
    rest, units = _Taylor(*map(np.subtract, full, part)), np.eye(axes.shape[1])[:, dof:]
    if not (np.linalg.eigvalsh(rest.bend[:dof, :dof]) < _LEAST_HOLD).all():
        return None
    weights = full.along(units).information
    information = rest.along(_following(rest.information, dof)).information
    cubic = rest.along(_following(rest.bend, dof, _CUBIC_ROUNDING)).cubic
    rest = rest.along(_following(rest.bend, dof))._replace(cubic=cubic)
    base = regular.cholesky(weights)
    shares, turn = np.linalg.eigh(regular.solve(base, regular.solve(base, information).T))
    back = regular.inverse(axes[group.dof :, dof:])
    rows = (base @ turn * np.maximum(shares, _FLOOR) ** 0.5).T @ back
    root = rounding.write_root(np.linalg.qr(rows)[1], pieces.ROOT_BITS)
    rest, (last, points) = rest.along(back @ regular.inverse(rounding.read_root(*root))), layout.shape
    shape, tags = (
        rounding.counted(np.append(rounding.flat_pose(group, last), points), _GRID),
        np.array(whole.landmarks, dtype=np.int64),
    )
    terms = -rest.slope, rest.bend - np.eye(len(shape)), rest.cubic
    return Expansion(
        anchor, tags, _GRID, shape, root, *terms, 0.0, 0, False, whole.up is not None, slopes=rest.biases
    )


def _following(bend: Floats, dof: int, noise: float = _ROUNDING) -> Floats:
    """The moves that keep F − A at its greatest. They are linear, which is right to the third order."""
    holds, turn = np.linalg.eigh(-bend[:dof, :dof])
    follows = turn / (np.maximum(holds, 0) + noise) @ turn.T @ bend[:dof, dof:]
    return np.vstack([follows, np.eye(len(bend) - dof)])


def _unfaded(layout: _Layout, start: Factor, least_hold: float) -> tuple[Factor, Floats]:
    """A, less the rows that hold the middle pose by tags alone; and the moves of it that the others feel.

    Those take all of R along, by one of F's sigmas. In any other way R is left a hinge.
    """
    root, dof = layout.whole.root, layout.group.dof
    small = np.eye(dof + len(root), dof) / np.linalg.norm(root)
    axes = small @ regular.inverse(np.linalg.qr(root @ layout.derivative(layout.whole, small, 1).T)[1])
    rows, holds, moves = np.linalg.svd(start.root[:dof] @ layout.derivative(start, axes, 1).T)
    kept = block_diag(rows.T[is_felt := holds > least_hold], np.eye(len(start.root) - dof))
    return replace(start, root=kept @ start.root, target=kept @ start.target), axes[:dof] @ moves[is_felt].T


def _balanced(layout: _Layout, start: Factor, turns: Floats) -> _Layout:
    """With the middle pose where A pulls at the first pose as F does."""
    group, count = layout.group, turns.shape[1]
    axes = np.vstack([turns, np.zeros((len(layout.whole.root), count))])
    for _ in range(_STEPS * bool(count)):
        full, part = (layout.taylor(factor, axes).slope for factor in (layout.whole, start))
        slopes = layout.derivative(start, axes, 1) @ start.root.T @ start.root[:, : group.dof]
        sigmas = 1 / np.linalg.norm(layout.whole.root[:, : group.dof], axis=0)
        step = sigmas * np.linalg.lstsq(slopes * sigmas, full - part)[0]
        layout = layout._replace(middle=group.retract(layout.middle, step))
    return layout


def _derivative(values: Callable[[Floats], Floats], size: int, order: int) -> Floats:
    """At zero, by central differences. The values' own axis comes last."""
    axes = np.array([*product(np.eye(size), repeat=order)])
    signs = np.array([*product((-1, 1), repeat=order)])
    found = values(_NUDGE * (signs @ axes).reshape(-1, size)).reshape(len(axes), len(signs), -1)
    return (signs.prod(axis=1) @ found).reshape(*(size,) * order, -1) / (2 * _NUDGE) ** order
