"""Rounds a table to what its numbers are worth, and so that no error bar can come out too tight.

An owner rounds its term finely, and the custodian rounds the sum that it has added the term to. Both hold the
result to two bounds, each by a Cholesky factorisation:

    (1 − loss) · exact Λ ⪯ rounded Λ ⪯ exact Λ + excess · (the Λ of the terms that were just added)

A term is so charged twice, and never again, however long the sum grows or often it is absorbed. So every sum
is definite, and at most 1.01 · 1.04 times its terms. That is 2.5% of a sigma, of the 5% by which beliefs are
widened. η is rounded last, so that the gradient stays right at the table's best values.
"""

from math import ceil
from typing import NamedTuple

import numpy as np
from scipy.linalg import LinAlgError, cholesky, solve_triangular

from driftmap.engines.clustered.sums.layout import best_values
from driftmap.engines.clustered.wire import tables
from driftmap.engines.clustered.wire.sums import Head, Share, Version
from driftmap.engines.clustered.wire.tables import NO_INFORMATION, WholeTable, nominal_exponent
from driftmap.gaussian.coordinates import named
from driftmap.gaussian.table import Row
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.system.compiling import compiled

# Λ is rounded to this many bits of a row's marginal information. The map moves by about that share of its own
# sigma. An error in a length has no lever. Measured in journal/sum-bytes.md.
ANGLE_BITS, LENGTH_BITS = 9.5, 8.0
# Of a row: about that of one pass. Beyond it a sigma is small already, and steps grow only as the root.
AMPLE_ANGLE, AMPLE_LENGTH = 2.0**18, 2.0**16
# An angle of one pass gets so many more, which fade over that many. Its error turns all that is driven beyond
# it, and nobody can tell yet how far that will be. See journal/bugs/bug-long-dead-end.md.
NEW_ANGLE_BITS, MANY_PASSES = 6.0, 32
SMALL_TERM = 0.25  # Of that. A smaller one gets finer steps, or a run of them would be rounded away.
UNROUNDED = -200  # The coarseness of a table as it comes from a message.
# Shares of the diagonal. A direction with less than the first is free but for floats' noise, as where rows
# are redundant, and is given the second.
_NOISE, _FREE = 2.0**-34, 2.0**-16
_LEAST_INFORMATION = 2.0**-20
_LENGTH = int(Row.LENGTH)


class Rule(NamedTuple):
    loss: float
    excess: float
    extra_bits: int = 0


FOR_TERM, FOR_SUM = Rule(2.0**-8, 0.01, extra_bits=5), Rule(2.0**-6, 0.04)
# A joint hardly holds most of its rows, which the sums beside it do. They take the steps of this share of the
# best such row of their kind, and a table with any may lose this much.
HELD_SHARE, JOINT_LOSS = 2.0**-3, 0.25


def definite(information: Floats) -> Floats:
    """A message's Λ, which may be only semidefinite."""
    scale = np.sqrt(np.maximum(information.diagonal(), _LEAST_INFORMATION))
    values, vectors = np.linalg.eigh((information + information.T) / 2 / np.outer(scale, scale))
    vectors *= scale[:, None]
    return (vectors * np.where(values < _NOISE, _FREE, values)) @ vectors.T


def rounded_term(table: WholeTable, beside: Ints) -> WholeTable:
    """Its nominal values are where it was linearised. Only a joint names the landmarks `beside`."""
    names = table.as_table().rows
    is_joint = np.logical_or.reduce(np.isin(names[:, 1:], beside) & named(names), axis=1)
    return _rounded(table, table.information, table.nominal, FOR_TERM, is_joint)


def grown(version: Version, head: Head, inner: Share, boundary: Share, are_terms: bool) -> bytes:
    """The increment that adds those to a sum. If they are not terms, they are the sides of another sum."""
    sides = []
    for side, (account, more) in enumerate((inner, boundary)):
        held = version.table(side)
        total = tables.added(held, more) if len(more.landmarks) else held
        if len(more.pairs):
            new = tables.added(held._replace(information=0 * held.information), more).information
            rule = FOR_SUM if are_terms else FOR_SUM._replace(excess=0.0)
            total = _rounded(total, new, best_values(total)[0], rule, np.full(len(total.rows), side > 0))
        sides.append(Share(account, total))
    return Version.of(head, *sides).since(version)


def _rounded(table: WholeTable, entries: Floats, best: Floats, rule: Rule, is_joint: Bools) -> WholeTable:
    """`entries` are the part of its Λ that is new. The other rows keep their steps."""
    rows = np.flatnonzero(table.coarseness != NO_INFORMATION)
    if not len(rows):
        return table
    i, j = np.searchsorted(rows, table.pairs.T)
    exact, new = np.zeros((2, len(rows), len(rows)))
    exact[i, j] = exact[j, i] = table.information
    new[i, j] = new[j, i] = entries
    coarseness, kinds, changed = table.coarseness[rows], table.rows[rows, 1], np.flatnonzero(new.diagonal())
    coarseness[changed] = _coarseness(
        exact, new.diagonal(), changed, kinds[changed], is_joint[rows[changed]], rule
    )
    loss = JOINT_LOSS if is_joint.any() else rule.loss
    while True:
        information = _within(exact, rule.excess * new, coarseness)
        rough = (information != exact).any(axis=0)
        if not rough.any() or _is_definite(information - (1 - loss) * exact):
            break
        coarseness[rough] -= 1
    nominal, vector, all_coarseness = table.nominal.copy(), table.vector.copy(), table.coarseness.copy()
    exponents = np.array([nominal_exponent(kind, 0) for kind in range(len(Row))])[kinds]
    nominal[rows] = np.ldexp(np.rint(np.ldexp(nominal[rows], -exponents)), exponents)
    vector[rows] += information @ (best - nominal)[rows] - exact @ (best - table.nominal)[rows]
    all_coarseness[rows], kept = coarseness, information[i, j] != 0
    return WholeTable(
        *table[:2], nominal, vector, all_coarseness, table.pairs[kept], information[i, j][kept], table.flaws
    )


def _coarseness(exact: Floats, gains: Floats, rows: Ints, kinds: Ints, is_joint: Bools, rule: Rule) -> Ints:
    chosen = np.zeros((len(exact), len(rows)))
    chosen[rows, np.arange(len(rows))] = 1
    root = cholesky(exact, lower=True, check_finite=False)
    own = 1 / (solve_triangular(root, chosen, lower=True, check_finite=False) ** 2).sum(axis=0)
    held, diagonal, is_length = own.copy(), exact.diagonal()[rows], kinds == _LENGTH
    for kind in set(kinds[is_joint].tolist()):
        alike = is_joint & (kinds == kind)
        held[alike] = np.maximum(own[alike], HELD_SHARE * diagonal[alike].max())
    ample = np.where(is_length, AMPLE_LENGTH, AMPLE_ANGLE)
    passes = held / ample
    most = min((gains[rows] / ample).max() / SMALL_TERM, 1.0)
    worth = ample * np.minimum(passes, most) * np.sqrt(np.maximum(passes, 1))
    angle_bits = ANGLE_BITS + NEW_ANGLE_BITS * np.clip(1 - np.log(passes) / np.log(MANY_PASSES), 0, 1)
    steps = np.log2(worth) - np.where(is_length, LENGTH_BITS, angle_bits) - rule.extra_bits
    return np.rint(np.minimum(steps, np.log2(own * JOINT_LOSS / 4)) / 2).astype(np.int64)


def _is_definite(information: Floats) -> bool:
    try:
        cholesky(information, check_finite=False)
    except LinAlgError:
        return False
    return True


@compiled
def _within(exact: Floats, spare: Floats, coarseness: Ints) -> Floats:
    """The nearest whole steps, less any on the diagonal that exact + spare − rounded needs, to factorise."""
    steps, out, is_rough = 2.0**coarseness, exact.copy(), np.zeros(len(exact), np.bool_)
    for i in range(len(out)):
        for j in range(len(out)):
            if exact[i, j] or spare[i, j]:
                out[i, j] = np.rint(exact[i, j] / (steps[i] * steps[j])) * steps[i] * steps[j]
                is_rough[i] |= out[i, j] != exact[i, j] or spare[i, j] != 0
    rows = np.flatnonzero(is_rough)
    room, is_left = np.empty((len(rows), len(rows))), np.ones(len(rows), np.bool_)
    for m, a in enumerate(rows):
        for n, b in enumerate(rows):
            room[m, n] = (exact[a, b] - out[a, b] + spare[a, b]) / (steps[a] * steps[b])
    for _ in range(len(rows)):
        pivot, least = 0, 0.0
        for n in range(len(rows)):
            pivot = n if is_left[n] and (not is_left[pivot] or room[n, n] > room[pivot, pivot]) else pivot
        is_left[pivot], column = False, room[pivot]
        others = np.flatnonzero(is_left & (column != 0))
        for a in others:  # A smaller pivot would only cost these more.
            least = max(least, column[a] ** 2 / (max(room[a, a], 0.0) + 0.5))
        lowered = max(ceil(least - column[pivot]), 0)
        out[rows[pivot], rows[pivot]] -= lowered * steps[rows[pivot]] ** 2
        for a in others:
            for b in others:
                room[a, b] -= column[a] * column[b] / max(column[pivot] + lowered, least)
    return out
