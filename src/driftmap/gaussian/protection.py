"""Protection levels: how far one false claim could move a position, and still pass its test.

A fault f in a claim with whitened Jacobian J moves the belief by Σ Jᵀ f, and adds fᵀ R f to the claim's χ²,
where R = I − J Σ Jᵀ is its redundancy. So along an axis of R with eigenvalue r, a fault of √(gate / r) sigmas
just passes (Baarda's minimal detectable bias). The level is the longest move that such faults can make.

An axis is *unchecked* if a fault of a kilometre or a radian would pass along it. Rounding in r is a fixed
share of that fault's χ², however sharp the claim, whereas no bound on r itself suits every claim.

A closure that is a force is not in Σ. With h its gap and Λ its stiffness, it takes from the move of any
coordinates z the part Cov(z, h) · (Λ⁻¹ + Cov(h, h))⁻¹ · δh, less what a pin's conditional has taken.
That rests on a guess at the peer's path, so the level is the largest that it gives if it is somewhat too
small or too large.
"""

from collections.abc import Callable
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian import regular
from driftmap.gaussian.factor import PoseKey
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches, spans, starts_of
from driftmap.gaussian.solution import Solution
from driftmap.gaussian.widening import SPARE
from driftmap.model.arrays import Bools, Floats, Ints

# The batch's level differs either way, by what is guessed of peers' paths and by rounding in the sums.
MARGIN = 1.2
# A small level is a difference of far larger moves, and is off by more than that share: by up to this.
_ROUGH_M = 3e-4
_GUESSED = 0.75, 1.5  # The true part of closures that are forces, over its estimate.
_GROSS_M, _GROSS_RAD = 1e3, 1.0
_LEAST_REDUNDANCY = 1e-14  # All that is left of 1 − P in double precision.
_AMPLE_REDUNDANCY = 1e-3  # With more, a gross fault passes only because the claim says next to nothing.
_UNMOVED_M = 0.1  # By a gross fault. A position that turns with its surroundings moves so far by rounding.
_UNFELT_M = 1e-7


class _Faults(NamedTuple):
    """By claim and axis of its R."""

    forces: csr_array  # Jᵀ f as a row, for the fault that just passes, or else for a gross one.
    is_unchecked: Bools


class Gaps(NamedTuple):
    """Of some closures that are forces. Each is what the strains of some pins make it, plus noise."""

    by_pin: dict[PoseKey, Floats]  # (gaps, dof) for each. See `Conditionals.strains`.
    across: Floats  # The covariance of some coordinates with that noise.
    noise: Floats
    stiffness: Floats

    def seen_through(self, slope: Floats) -> "Gaps":
        """For other coordinates, which are that slope times these."""
        return self._replace(across=slope @ self.across)


class Protection:
    """Against those of a solution's claims, each a factor that is in, over one pose or one landmark."""

    def __init__(self, solution: Solution, claims: Ints, made_up: Floats) -> None:
        """Each claim's position has so much information that is `made_up`, and so checks nothing."""
        problem, self._made_up = (
            solution.problem,
            made_up[:, None] * _GROSS_M**2,
        )  # A gross fault's χ² by that.
        self._group, self._sigma = problem.group, solution.sigma
        # Any rows that tilts add to a stretch of odometry come after those of its steps.
        self._rows = problem.claim_rows[claims].clip(max=problem.group.dof)
        self._factors = [problem.claims[at].factor for at in claims.tolist()]
        firsts = starts_of(problem.claim_rows[claims])[:-1]
        self._jacobian = solution.whitened(claims)[0][spans(firsts, self._rows)]

    def of(
        self, slots: Ints, slope: Floats, noise_scale: float, closures: tuple[Gaps, csr_array] | None = None
    ) -> Callable[[Floats], Floats]:
        """For some coordinates, which are `slope` times those slots.

        The gaps of `closures` come with their pins' strains, as rows over all the slots.
        The result takes positions, as (count, dim, coordinates) weights, to their levels in metres. It
        holds only arrays of its own, so it may outlive the solution, and serve another thread.
        """
        if not len(self._rows):
            return lambda positions: np.zeros(len(positions))
        rows, (forces, is_unchecked) = csr_array(slope), self._faults
        rows = csr_array((rows.data, slots[rows.indices], rows.indptr), shape=(len(slope), forces.shape[1]))
        held = self._held_by(*closures, rows) if closures else None
        guesses = [rows] if held is None else [rows - share * held for share in _GUESSED]
        moves = np.vstack([self._sigma.between(forces, guess) for guess in guesses])
        moves = moves.reshape(-1, is_unchecked.shape[1], len(slope))
        is_felt = ~(np.abs(moves).max(axis=(1, 2), initial=0.0) < _UNFELT_M)
        is_unchecked = np.tile(is_unchecked, (len(guesses), 1))
        return partial(_levels_m, moves[is_felt], is_unchecked[is_felt], MARGIN * noise_scale)

    def _held_by(self, gaps: Gaps, strains: csr_array, rows: csr_array) -> csr_array:
        by_pins = np.hstack([*gaps.by_pin.values()])
        with_strains, of_strains = (self._sigma.between(x, strains) for x in (rows, strains))
        spread = by_pins @ of_strains @ by_pins.T + gaps.noise
        forces = regular.solve(np.eye(len(spread)) + gaps.stiffness @ spread, gaps.stiffness @ by_pins)
        holds, robots = by_pins.T @ forces, np.repeat([robot for robot, _ in gaps.by_pin], self._group.dof)
        for own in (np.ix_(x, x) for x in batches(robots)):
            holds[own] = _beyond_conditionals(holds[own], of_strains[own])
        return csr_array(with_strains @ holds + gaps.across @ forces) @ strains

    @cached_property
    def _faults(self) -> _Faults:
        held, axes = np.linalg.eigh(self._sigma.projected(starts_of(self._rows), self._jacobian))
        redundancy, most = 1 - held, gate(self._rows)[:, None]
        gross = np.ones(held.shape)  # In sigmas.
        if len(weak := np.flatnonzero(redundancy[:, -1] < _AMPLE_REDUNDANCY)):
            gross[weak] = self._gross_sigmas(weak, axes[weak])
        least = np.minimum((most + self._made_up) / gross**2, _AMPLE_REDUNDANCY) + _LEAST_REDUNDANCY
        is_unchecked = redundancy < least
        sizes = np.where(is_unchecked, gross, np.sqrt(most / np.maximum(redundancy, _LEAST_REDUNDANCY)))
        claim, axis, row = np.indices(axes.shape)
        is_real, faults = row < self._rows[:, None, None], sizes[..., None] * axes.mT
        places = (claim * held.shape[1] + axis)[is_real], (starts_of(self._rows)[claim] + row)[is_real]
        mixing = csr_array((faults[is_real], places), shape=(held.size, self._jacobian.shape[0]))
        return _Faults(mixing @ self._jacobian, is_unchecked)

    def _gross_sigmas(self, claims: Ints, axes: Floats) -> Floats:
        dim, dof = self._group.dim, self._group.dof
        roots = np.zeros((len(claims), axes.shape[1], dof))
        for root, factor in zip(roots, map(self._factors.__getitem__, claims.tolist()), strict=True):
            assert factor
            own = factor.root[:dof, :dof]
            root[: len(own), : own.shape[1]] = own
        shares = np.linalg.pinv(roots) @ axes / np.repeat([_GROSS_M, _GROSS_RAD], [dim, dof - dim])[:, None]
        return 1 / np.maximum(np.linalg.norm(shares, axis=1), 1e-30)


def _beyond_conditionals(holds: Floats, spread: Floats) -> Floats:
    """How closures hold one robot's strains, less the share along each axis that conditionals carry."""
    variances, axes = np.linalg.eigh(spread)
    root = axes * np.sqrt(variances.clip(0))
    shares, axes = np.linalg.eigh(root.T @ holds @ root)
    pulls, shares = holds @ root @ axes, np.maximum(shares, SPARE)
    return np.asarray(pulls * ((shares - SPARE) / shares**2) @ pulls.T)


def _levels_m(moves: Floats, is_unchecked: Bools, margin: float, positions: Floats) -> Floats:
    moves = np.tensordot(moves, positions, axes=(2, 2))
    is_free = np.linalg.norm(moves[is_unchecked], axis=2).max(axis=0, initial=0.0) > _UNMOVED_M
    moves[is_unchecked] = 0.0
    levels_m = _longest(moves)
    return np.where(is_free, np.inf, np.maximum(margin * levels_m, levels_m + np.minimum(levels_m, _ROUGH_M)))


def _longest(moves: Floats) -> Floats:
    """By position: the greatest spectral norm of any claim's (claims, axes, positions, dim) moves."""
    squares = np.einsum("kand,kand->kn", moves, moves)
    # A squared norm is at least that sum's mean over the dimensions, so few claims are in the running.
    claim, position = np.nonzero(squares * moves.shape[3] > squares.max(axis=0, initial=0.0))
    some, longest = moves[claim, :, position], np.zeros(moves.shape[2])
    np.maximum.at(longest, position, np.linalg.eigvalsh(some.mT @ some)[:, -1])
    return np.sqrt(longest)
