"""Restates a term in lengths and angles, and rounds it. After that it is right however the map turns.

The rows are those of the shortest tree over the message's own landmarks, so that other passes through the
same tunnel name the same rows. With J their Jacobian and M = J⁺, the table has Mᵀ Λ M and Mᵀ η.
"""

from dataclasses import dataclass
from math import inf

import numpy as np

from driftmap.engines.clustered.contract import Cover, PathTerm, Term
from driftmap.engines.clustered.sums.coarsening import UNROUNDED, definite, rounded_term
from driftmap.engines.clustered.wire import tables
from driftmap.engines.clustered.wire.sums import TICKS_PER_S, Account, Share, merged_rows
from driftmap.engines.clustered.wire.tables import NO_INFORMATION, WholeTable, is_angle, vector_exponent
from driftmap.engines.clustered.wire.trees import rows_for
from driftmap.gaussian import coordinates
from driftmap.gaussian.message import Gaussian
from driftmap.gaussian.table import FLAW_COLUMNS, Row
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Floats, Ints
from driftmap.model.ranges import ranges_of

_NO_ROWS = Account.empty().ranges
_SEEN = int(Row.SEEN)


@dataclass(frozen=True, slots=True, eq=False)
class _Joined(Term):
    """Its one message is the product of those of `factors`, each of which is restated on a tree of its own.

    On a shared tree, a piece's landmarks could be measured from one that only its joint names. That one may
    move far, and the piece would be bent by the square of its move.
    """

    factors: tuple[Term, ...] = ()


def share_of(robot: int, term: Term) -> Share:
    account = account_of(robot, term.cover, term.needs, round(term.misfit), term.redundancy)
    factors = term.factors if isinstance(term, _Joined) else (term,)
    parts = [table_of(m, len(x.needs) > 0) for x in factors for m in x.messages if len(m.landmarks)]
    return Share(account, rounded_term(tables.added(*parts), term.beside) if parts else WholeTable.empty())


def account_of(robot: int, cover: Cover, needs: Ints, misfit: int = 0, redundancy: int = 0) -> Account:
    ticks = np.array([[robot, *[int(cover.taken_s * TICKS_PER_S)] * 2]]) if cover.taken_s > -inf else _NO_ROWS
    rejected = _rows_of(robot, ranges_of(cover.rejected)) if len(cover.rejected) else _NO_ROWS
    needed = merged_rows(needs[:, [0, 1, 1]].copy(), False) if len(needs) else _NO_ROWS
    copies = _rows_of(robot, cover.copies[:, None]) if len(cover.copies) else _NO_ROWS
    return Account(_rows_of(robot, cover.ranges), rejected, needed, copies, ticks, misfit, redundancy)


def joined(term: PathTerm) -> Term:
    """A piece and its joint as one term, which is half the bytes of the two."""
    piece, joint = term.piece, term.joint
    if joint is None:
        return piece
    cover = piece.cover.joined(joint.cover)
    needs = joint.needs[~cover.holds(joint.needs[:, 1])]
    messages = [*piece.messages, *joint.messages]
    product = (Gaussian.product(messages),) if messages else ()
    beside = np.setdiff1d(
        joint.beside, np.concatenate([joint.beside[:0], *(m.landmarks for m in piece.messages)])
    )
    noise = piece.misfit + joint.misfit, piece.redundancy + joint.redundancy
    return _Joined(cover, product, needs, *noise, beside, (piece, joint))


def _rows_of(robot: int, ranges: Ints) -> Ints:
    rows = np.empty((len(ranges), 3), dtype=np.int64)
    rows[:, 0], rows[:, 1:] = robot, ranges
    return rows


def table_of(message: Gaussian, is_joint: bool) -> WholeTable:
    rows = rows_for(message, is_joint)
    value, jacobian = coordinates.linearised(rows, np.arange(len(message.points)), message.points, message.up)
    rows, value, inverse = _with_pins(message, rows, value, np.linalg.pinv(jacobian))
    vector, rows = inverse.T @ message.vector, rows[:, [1, 0, 2, 3, 4]].copy()
    if message.information is None or not len(rows):
        return _without_information(message.landmarks, rows, value, vector)
    pairs = np.column_stack(np.triu_indices(len(rows)))
    entries = definite(inverse.T @ message.information @ inverse)[tuple(pairs.T)]
    bias = 0 * vector if message.bias is None else inverse.T @ message.bias
    excess = 0 * vector if message.excess is None else (inverse * (message.excess @ inverse)).sum(axis=0)
    flaws = np.column_stack([bias, excess, entries[np.equal(*pairs.T)] * message.is_biased])
    coarseness = np.full(len(rows), UNROUNDED)
    return WholeTable(message.landmarks, rows, value, vector, coarseness, pairs, entries, flaws)


def _with_pins(message: Gaussian, rows: Ints, value: Floats, inverse: Floats) -> tuple[Ints, Floats, Floats]:
    """A pin's rows are where it sees its nearest landmarks: one more than a frame needs."""
    points, dim = message.points, message.points.shape[1]
    group, of_points = GROUPS[dim], np.arange(points.size).reshape(points.shape)
    for key, pose in message.pins.items():
        near = np.linalg.norm(points - pose[:dim], axis=1).argsort()[: dim + 1]
        seen, for_pin, for_points = group.point_residual(pose, points[near], np.zeros(dim))
        from_seen = np.linalg.pinv(for_pin.reshape(-1, group.dof))
        from_shape = -from_seen @ (for_points @ inverse[of_points[near]]).reshape(seen.size, -1)
        inverse = np.block([[inverse, np.zeros((len(inverse), seen.size))], [from_shape, from_seen]])
        names = np.broadcast_arrays(_SEEN, near.repeat(dim), *key, np.arange(seen.size) % dim)
        rows, value = np.vstack([rows, np.column_stack(names)]), np.append(value, seen)
    return rows, value, inverse


def _without_information(landmarks: Ints, rows: Ints, value: Floats, vector: Floats) -> WholeTable:
    """Rows whose η is under half a step are left out."""
    kept = np.abs(vector) > [2.0 ** vector_exponent(kind, NO_INFORMATION) / 2 for kind in rows[:, 1].tolist()]
    nominal, none = (value * is_angle(rows[:, 1]))[kept], np.full(kept.sum(), NO_INFORMATION)
    rest = *WholeTable.empty()[5:7], np.zeros((len(none), FLAW_COLUMNS))
    return WholeTable(landmarks, rows[kept], nominal, vector[kept], none, *rest)
