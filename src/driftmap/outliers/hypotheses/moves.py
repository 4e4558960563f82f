"""Finds a tag that has moved by all its sightings together, though each of them may pass its own test.

A move is one event. So each robot's lone sightings and pieces have the old place up to some pose, and the new
place from there on. Let those of one place shift by u, and G be their whitened Jacobian for that. With

    f = Gᵀ r        M = Gᵀ G − Gᵀ J Σ Jᵀ G        the χ² falls by fᵀ M⁻¹ f,

which is `score_test` for many ends at once. Both f and M add up over ends, so every such pose can be tried.
"""

from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag
from scipy.sparse import csr_array

from driftmap.gaussian import regular
from driftmap.gaussian.calibration import MOUNT, WHEELS, YAW, Calibration, likely_errors
from driftmap.gaussian.factor import Factor, Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import ints, owners, starts_of
from driftmap.gaussian.solution import Solution
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.chi_squared import Tester
from driftmap.outliers.hypotheses.resolution import VOUCHING
from driftmap.outliers.hypotheses.suspects import FALSE_ALARM, FEWEST_TRACKS
from driftmap.outliers.sensors.stated_errors import eras_of
from driftmap.outliers.structure import forest

_WORTH_A_TEST = 1e-3  # The chance of one cut's score, with all else held still.
_USUAL = 0.02  # The same for the best cut of a typical tag.
_MOST_TESTED = 4  # A tag that has moved strains its neighbours, and may not score the most.
_EVEN_CUTS, _ROUNDS = 32, 4  # Each round also tries cuts ever nearer to the best so far.
_LEAST_REDUNDANCY = 1e-6
_ERRORS = {dim: np.r_[WHEELS, YAW, MOUNT[dim]] for dim in (2, 3)}
_UNLIKELY = 5.0  # So many times the likely ones still rival a move.


class Move(NamedTuple):
    gain: float  # In χ².
    node: int
    ends: Ints  # Those at the other place. Sums and surveys stay.


def sighting_ends(problem: Problem) -> Ints:
    """The landmarks' ends of pieces and lone sightings, by landmark, and then along each robot's path."""
    is_free = (problem.of_kind(Kind.PIECE) | problem.of_kind(Kind.DOUBTFUL)) & (problem.anchor > 0)
    ends = np.flatnonzero(is_free[problem.end_claim] & (problem.end_node >= problem.pose_count))
    ends = ints(end for end in ends.tolist() if not problem.claims[problem.end_claim[end]].trusted)
    return ends[np.lexsort((problem.anchor[problem.end_claim[ends]], problem.end_node[ends]))]


def robots_of(problem: Problem, ends: Ints) -> Ints:
    """A label for the robot of each."""
    labels: dict[int, int] = {}
    anchors = problem.anchor[problem.end_claim[ends]].tolist()
    return ints(labels.setdefault(problem.keys.poses[node][0], len(labels)) for node in anchors)


def likeliest_move(solution: Solution, scale: float) -> Move | None:
    """If it fails the gate. That is wider where most tags score high, as real sensors' errors make them."""
    problem, dim = solution.problem, solution.problem.group.dim
    ends = sighting_ends(problem)
    if not len(ends := ends[solution.inside[problem.end_claim[ends]]]):
        return None
    nodes, scores = (pulls := _Pulls(solution, ends)).rough_scores()
    if len(nodes) >= FEWEST_TRACKS:
        scale = max(scale, float(np.quantile(scores, 0.25)) / gate(dim, _USUAL))
    scores = np.maximum(scores, pulls.scores_between_passes())
    order = np.argsort(-scores, kind="stable")[:_MOST_TESTED]
    tested = nodes[order[scores[order] > scale * gate(dim, _WORTH_A_TEST)]].tolist()
    best = max((best_move(solution, node) for node in tested), key=lambda move: move.gain, default=None)
    return best if best and best.gain > scale * gate(dim, FALSE_ALARM) else None


def gain_by_calibration(solution: Solution, robots: set[int]) -> float:
    """How far the χ² would fall if those robots' raw paths each had a wheel scale, gyro bias and mount."""
    problem, group = solution.problem, solution.problem.group
    paths = problem.end_claim[problem.pose_ends]
    slopes: dict[int, dict[int, Floats]] = {robot: {} for robot in sorted(robots)}
    eras = eras_of(problem)
    for at in paths[solution.inside[paths]].tolist():
        claim = problem.claims[at]
        if (x := claim.factor) and x.anchor[0] in robots and (claim.odometry or claim.kind is Kind.PIECE):
            slopes[x.anchor[0]][at] = x.root @ _offsets_of(group, x)
    blocks = [
        np.vstack([*own.values()]) * _room_for_errors(group, eras.get(robot, []))
        for robot, own in slopes.items()
        if own
    ]
    if not blocks:
        return 0.0
    rows = block_diag(*blocks)
    jacobian, residual = solution.whitened(ints(at for own in slopes.values() for at in own))
    loads, forces = np.ascontiguousarray(jacobian.T @ rows), residual @ rows
    held = np.eye(len(forces)) + rows.T @ rows - loads.T @ solution.sigma.times(loads)
    return float(forces @ regular.solve(held, forces))


def _room_for_errors(group: Group, eras: list[Calibration]) -> Floats:
    """Their sigmas. A piece keeps little of what its tracks say of the wheels, so its owner's word counts."""
    room = _UNLIKELY * likely_errors(group)
    if eras and all(era.errors.any() for era in eras):
        room[WHEELS] = max(abs(era.errors[WHEELS]) for era in eras)
    return room[_ERRORS[group.dim]]


def _offsets_of(group: Group, path: Factor) -> Floats:
    """Whatever states none counts as one step. Only owners that have found a mount state its offsets."""
    if path.offsets is not None:
        return path.offsets[:, _ERRORS[group.dim]]
    offsets = np.zeros((path.root.shape[1], len(_ERRORS[group.dim])))
    offsets[: group.dim, 0] = -group.inverse(path.pose_values[0])[: group.dim]
    offsets[group.dof - 1, 1] = 1 / max(float(np.linalg.norm(path.root[:, group.dof - 1])), 1.0)
    return offsets


def best_move(solution: Solution, node: int) -> Move:
    problem, ends = solution.problem, sighting_ends(solution.problem)
    ends = ends[(problem.end_node[ends] == node) & solution.inside[problem.end_claim[ends]]]
    step = Tester(solution).step
    moves = (_Pulls(solution, some, step).move_of_the_later(node) for some in (ends, ends[::-1]))
    return max(moves, key=lambda move: move.gain)


class _Pulls:
    """Some ends, of which each robot's for one landmark are consecutive."""

    def __init__(self, solution: Solution, ends: Ints, step: Floats | None = None) -> None:
        """`step` leads to the optimum of the solution's linear model."""
        problem, dim = solution.problem, solution.problem.group.dim
        self._solution, self._ends, self._dim = solution, ends, dim
        claims, self._nodes = problem.end_claim[ends], problem.end_node[ends]
        self._jacobian, residual = solution.whitened(claims)
        residual = residual if step is None else residual + self._jacobian @ step
        entries = self._jacobian.tocoo()
        end = owners(starts_of(problem.claim_rows[claims]))[entries.row]
        axis = entries.col - problem.group.dof * self._nodes[end]
        is_own = (axis >= 0) & (axis < dim)
        places = (dim * end + axis)[is_own], entries.row[is_own]
        self._slopes = csr_array(
            (entries.data[is_own], places), shape=(dim * len(ends), len(residual))
        )  # Gᵀ.
        self._forces = (self._slopes @ residual).reshape(-1, dim)
        by_row = self._slopes.T @ np.tile(np.eye(dim), (len(ends), 1))
        self._stiffness = (self._slopes @ by_row).reshape(-1, dim, dim)
        self._votes = np.where(problem.of_kind(Kind.PIECE)[claims], VOUCHING, 1)
        is_next = (np.diff(self._nodes) != 0) | (np.diff(robots_of(problem, ends)) != 0)
        self._starts = np.flatnonzero(np.concatenate([[True], is_next, [True]]))  # Of each robot's.
        is_summed = (solution.inside & problem.of_kind(Kind.SUM))[problem.end_claim] & ~problem.borrowed
        self._is_summed: Bools = np.isin(self._nodes, problem.end_node[is_summed])

    def rough_scores(self) -> tuple[Ints, Floats]:
        """Each landmark, and the most that the start or end of one robot's gains while the poses stay."""
        nodes, firsts, landmark = np.unique(self._nodes, return_index=True, return_inverse=True)
        forces, stiffness = (np.insert(x.cumsum(0), 0, 0, axis=0) for x in (self._forces, self._stiffness))
        total, whole = (np.add.reduceat(x, firsts)[landmark] for x in (self._forces, self._stiffness))
        track = owners(self._starts)
        cuts, scores = np.arange(len(track)), np.zeros(len(nodes))
        together = _gains(total, whole, whole)  # That is against a survey, and no sign of a move.
        for first, stop in (self._starts[track], cuts + 1), (cuts, self._starts[track + 1]):
            force, own = forces[stop] - forces[first], stiffness[stop] - stiffness[first]
            of_rest = _gains(total - force, whole - own, whole) - together
            np.maximum.at(scores, landmark, _gains(force, own, whole) + ~self._is_summed * of_rest)
        return nodes, scores

    def scores_between_passes(self) -> Floats:
        """By landmark, exactly, of one cut: where its lone sightings are furthest apart along the paths.

        Where few tags hold the poses, those follow a move, and no rough score shows it.
        """
        problem, landmark = self._solution.problem, np.unique(self._nodes, return_inverse=True)[1]
        scores, is_lone = np.zeros(landmark[-1] + 1), self._votes == 1
        gaps = np.diff(problem.anchor[problem.end_claim[self._ends]], prepend=0)
        gaps[np.diff(landmark, prepend=-1) > 0] = -1
        is_later = np.arange(len(gaps)) >= forest.firsts(landmark, -gaps)[landmark]
        if len(
            later := np.flatnonzero(is_later & (np.bincount(landmark, is_lone) >= 2 * VOUCHING)[landmark])
        ):
            tested, firsts, group = np.unique(landmark[later], return_index=True, return_inverse=True)
            force, own = (np.add.reduceat(x[later], firsts) for x in (self._forces, self._stiffness))
            starts = self._dim * np.arange(len(tested) + 1)
            yielded = self._solution.sigma.projected(starts, self._coupling(later, group))
            scores[tested] = _gains(force, own - yielded, own)
        return scores

    def _coupling(self, some: Ints, group: Ints) -> csr_array:
        """Gᵀ J for each group of those ends."""
        rows, columns = ((self._dim * x[:, None] + np.arange(self._dim)).ravel() for x in (group, some))
        sums = csr_array((np.ones(len(rows)), (rows, columns)), shape=(rows[-1] + 1, self._slopes.shape[0]))
        return sums @ self._slopes @ self._jacobian

    def move_of_the_later(self, node: int) -> Move:
        """All the ends are of that landmark. The robots take turns to choose their cuts."""
        count, track = len(self._ends), owners(self._starts)
        cuts, gain, strides = self._starts[1:].copy(), 0.0, 2 ** np.arange(count.bit_length())
        for _ in range(_ROUNDS):
            even = np.linspace(0, count, _EVEN_CUTS, dtype=np.int64)
            inner, before = np.setdiff1d(cuts, self._starts)[:, None], cuts.copy()
            near = (inner + np.concatenate([[0], strides, -strides])).clip(0, count)
            knots = np.unique(np.concatenate([even, self._starts, near.ravel()]))
            groups, firsts = self._grouped(knots), knots[:-1]
            while True:  # Each turn makes the change of one cut that gains the most.
                robots, tried = np.tile(track[firsts], 2), np.append(firsts, knots[1:])
                limits = np.where(track[firsts] == robots[:, None], tried[:, None], cuts[track[firsts]])
                gains = groups.gains(firsts >= limits, bool(self._is_summed[0]))
                if not gains[best := gains.argmax()] > gain * (1 + _LEAST_REDUNDANCY):
                    break
                cuts[robots[best]], gain = tried[best], float(gains[best])
            if (cuts == before).all():
                break
        return Move(gain, node, self._ends[np.arange(count) >= cuts[track]])

    def _grouped(self, knots: Ints) -> "_Groups":
        dim, count = self._dim, len(knots) - 1
        coupling = self._coupling(np.arange(len(self._ends)), owners(knots))
        forces, stiffness, votes = (
            np.add.reduceat(x, knots[:-1]) for x in (self._forces, self._stiffness, self._votes)
        )
        yielded = self._solution.sigma.between(coupling, coupling).reshape(count, dim, count, dim)
        return _Groups(forces, stiffness, yielded, votes)


class _Groups(NamedTuple):
    """Of consecutive ends."""

    forces: Floats
    stiffness: Floats  # Gᵀ G.
    yielded: Floats  # Gᵀ J Σ Jᵀ G, between every two.
    votes: Ints

    def gains(self, moving: Bools, is_summed: bool) -> Floats:
        """For each row of groups that move together. Each place needs a track to vouch for it."""
        own = np.tensordot(moving, self.stiffness, 1)
        held = own - np.einsum("nigj,ng->nij", np.tensordot(moving, self.yielded, 1), moving)
        is_vouched = (moving @ self.votes >= VOUCHING) & (is_summed | (~moving @ self.votes >= VOUCHING))
        return np.where(is_vouched, _gains(moving @ self.forces, held, own), 0.0)


def shifts_under(forces: Floats, held: Floats, whole: Floats) -> Floats:
    """M⁻¹ f, where M is what is `held` of a `whole` stiffness, and may be all rounding."""
    ridges = (_LEAST_REDUNDANCY * np.einsum("nii->n", whole) + 1e-30)[:, None, None] * np.eye(forces.shape[1])
    return np.nan_to_num(regular.solve(held + ridges, forces[..., None])[..., 0])


def _gains(forces: Floats, held: Floats, whole: Floats) -> Floats:
    return np.einsum("ni,ni->n", forces, shifts_under(forces, held, whole))
