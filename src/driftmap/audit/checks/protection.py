"""The audit's own protection level: how far one false measurement could move a position and pass its test.

Along each principal axis of a measurement, the rest of the evidence checks a share r of it, so a fault shows
with the χ² r · sigmas². The level is the longest move that a fault with the gate's χ² makes. It is unbounded
for a position that moves along an axis on which even a kilometre or a radian would pass.
"""

from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy import sparse

from driftmap.audit.checks.residuals import gate
from driftmap.audit.solving.problem import MINE, UNKNOWN, Factors, factors_of
from driftmap.audit.solving.solution import Solution
from driftmap.audit.tables import Kind, Table
from driftmap.model.arrays import Floats, Ints

MOST_RATIO = 1.5  # Of a stated level to the audit's.
_PASSES = 1e-6  # How often a true measurement fails the test.
_GROSS_M, _GROSS_RAD, _STILL_M = 1e3, 1.0, 0.1
_ROUNDED_SHARE, _UNSEEN_SHARE, _CHECKED_SHARE = 1e-14, 1e-9, 1e-3
_BORDER = 4.0  # So near the limits of what is unbounded, either reading is right.
_UNDER_M = 1e-4  # A level may be this much too low, since promise 2 calls two such beliefs the same.
_OVER_M = 1e-3  # And this much too high, which is the safe side.


class _Axes(NamedTuple):
    """By measurement and axis, padded with axes that move nothing."""

    forces: sparse.csr_array  # Of a fault of one sigma.
    shares: Floats
    gates: Floats
    gross: Floats  # Sigmas.


class Protection:
    """Against those measurements, which the solution uses."""

    def __init__(self, solution: Solution, tables: Mapping[Kind, Table], are_all_false: bool = False) -> None:
        """If they `are_all_false`, those that only check each other bound nothing."""
        self._are_all_false = are_all_false
        self._solution, self._parts, self.has_all = solution, list[_Axes](), True
        for kind, table in tables.items():
            factors = factors_of(kind, table, solution.variables, solution.centre)
            is_known = (factors.a != UNKNOWN) & (factors.b != UNKNOWN)  # A streamed solve keeps few poses.
            self.has_all &= bool(is_known.all())
            if is_known.any():
                self._parts.append(self._axes(factors.where(is_known), gate(table, _PASSES)))

    def __bool__(self) -> bool:
        return bool(self._parts)

    def positions(self, variables: Ints, origin: int) -> sparse.csr_array:
        """The rows of their coordinates in that frame, over every variable's tangent."""
        own, for_origin = (x[:, : self._solution.group.dim] for x in self._solution.slopes(variables, origin))
        return self._rows(variables, own) + self._rows(np.full(len(variables), origin), for_origin)

    def each_m(self, positions: sparse.csr_array, borders: Sequence[float] = (1.0,)) -> Floats:
        """By border, measurement and position. With a greater border, more counts as unbounded."""
        dim, count = self._solution.group.dim, positions.shape[0] // self._solution.group.dim
        if not self._parts:
            return np.zeros((len(borders), 0, count))
        forces = sparse.vstack([part.forces for part in self._parts], format="csr")
        shares, gates, gross = (np.concatenate([part[n] for part in self._parts]) for n in (1, 2, 3))
        moves, levels = self._between(forces, positions).reshape(*shares.shape, count, dim), []
        gross_m = np.linalg.norm(moves, axis=3) * gross[..., None]
        is_adrift = np.zeros((len(shares), count), dtype=np.bool_)
        if self._are_all_false and len(shares) > 1:
            moved = (self._unchecked_together @ moves.reshape(shares.size, -1)).reshape(moves.shape)
            is_adrift = np.any(np.linalg.norm(moved, axis=3) > _UNDER_M, axis=1)
        for border in borders:
            is_free = shares < border * (np.minimum(gates / gross**2, _CHECKED_SHARE) + _ROUNDED_SHARE)
            sigmas = np.sqrt(gates / np.where(is_free, np.inf, shares))
            spread = np.einsum("ka,kani,kanj->knij", sigmas**2, moves, moves)
            is_unbounded = (is_free[..., None] & (border * gross_m > _STILL_M)).any(axis=1)
            levels.append(
                np.where(is_unbounded | is_adrift, np.inf, np.abs(np.linalg.eigvalsh(spread)[..., -1]) ** 0.5)
            )
        return np.array(levels)

    @cached_property
    def _unchecked_together(self) -> Floats:
        """Projects faults along all their axes onto those that leave no residual anywhere."""
        forces = sparse.vstack([part.forces for part in self._parts], format="csr")
        taken, axes = np.linalg.eigh(self._between(forces, forces))
        free = axes[:, 1 - taken < _UNSEEN_SHARE]
        return free @ free.T

    def at(self, variables: Ints, origin: int) -> Floats:
        """The level of each of those variables, in that frame."""
        return self.each_m(self.positions(variables, origin))[0].max(axis=0, initial=0.0)

    def seen_from(self, robot: int, pose: int, tag: int) -> float:
        known = self._solution.variables
        return float(self.at(known.landmarks(np.array([tag])), known.poses(robot, np.array([pose]))[0])[0])

    def misstated(
        self, positions: sparse.csr_array, stated: Sequence[float | None], noise_scale: float
    ) -> Iterator[tuple[int, str]]:
        """Those whose stated level is not 1 to 1.5 times this one, or is null where this one isn't."""
        lows, highs = noise_scale * self.each_m(positions, (1 / _BORDER, _BORDER)).max(axis=1, initial=0.0)
        for n, (level, low, high) in enumerate(zip(stated, lows, highs, strict=True)):
            most = MOST_RATIO * max(low, high) if self.has_all else np.inf
            given = np.inf if level is None else level
            if not min(low, high) - _UNDER_M <= given <= most + _OVER_M:
                said = "null" if level is None else f"{level:.4g}"
                yield n, f"a protection_m of {said}, where the batch has {low:.4g} m"

    def _axes(self, factors: Factors, most: float) -> _Axes:
        solution, (dim, dof) = self._solution, (self._solution.group.dim, self._solution.group.dof)
        size, slopes = factors.root.shape[1], np.zeros((2, len(factors), dof, dof))
        for padded, slope in zip(slopes, factors.linearised(solution.group, solution.state)[1:], strict=True):
            padded[:, :size, : slope.shape[2]] = slope
        predicted = slopes[1] @ solution.marginals[factors.b] @ slopes[1].mT
        for n in np.flatnonzero(factors.a != MINE).tolist():
            ends = factors.a[n : n + 1], factors.b[n : n + 1]
            rows = self._rows(ends[0], slopes[0, n : n + 1]) + self._rows(ends[1], slopes[1, n : n + 1])
            predicted[n] = self._between(rows, rows)
        taken, axes = np.linalg.eigh(predicted)
        units = np.repeat([_GROSS_M, _GROSS_RAD], [dim, dof - dim])[:size, None]
        gross = 1 / np.linalg.norm(np.linalg.solve(factors.root, axes[:, :size]) / units, axis=1).clip(1e-30)
        forces = self._rows(factors.a, axes.mT @ slopes[0]) + self._rows(factors.b, axes.mT @ slopes[1])
        return _Axes(forces, 1 - taken, np.full(taken.shape, most), gross)

    def _rows(self, variables: Ints, weights: Floats) -> sparse.csr_array:
        count, height, dof = weights.shape
        shape = count * height, len(self._solution.state) * dof
        blocks = np.ascontiguousarray(weights), variables, np.arange(count + 1)
        return sparse.bsr_array(blocks, shape=shape).tocsr()

    def _between(self, left: sparse.csr_array, right: sparse.csr_array) -> Floats:
        """left · Σ · rightᵀ, at a solve for each row of the shorter."""
        if left.shape[0] < right.shape[0]:
            return self._between(right, left).T
        out, solve = np.empty((left.shape[0], right.shape[0])), self._solution.triangle.solve
        for n, row in enumerate(map(slice, right.indptr, right.indptr[1:])):
            force = np.zeros(right.shape[1])
            np.add.at(force, right.indices[row], right.data[row])
            out[:, n] = left @ solve(force.reshape(-1, self._solution.group.dof)).ravel()
        return out
