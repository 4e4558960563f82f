"""A window's least squares under a hypothesis about its sensors, by sparse Gauss-Newton."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array, diags_array, hstack, vstack
from scipy.sparse.linalg import splu

from driftmap.engines.clustered.sensors.separation.graph import (
    CAMERA,
    FIXES,
    SAMPLES,
    STEPS,
    SURVEYS,
    Graph,
    Rows,
)
from driftmap.engines.clustered.sensors.separation.pulls import Pull, hardest
from driftmap.gaussian import regular
from driftmap.gaussian.calibration import GYRO, LAG, MOUNT, WHEELS
from driftmap.gaussian.ragged import ints
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints

DAMPING = 1e-7  # The information on what nothing measures.
_ROUNDING = 1e-13  # Of each diagonal entry. With that much more, rounding leaves every pivot.
_ITERATIONS, _STEADIED, _MOST_TURN_RAD, _SETTLED = 12, 4, 0.3, 0.003
# Sightings whose median χ² is so many times its due are noisier than they state, if they are so many.
_AS_STATED, _FEWEST, _NOISIEST = 1.3, 30, 64.0


class Hypothesis(NamedTuple):
    """Which measurements are wrong."""

    out: Ints  # Seqs.
    apart: Ints  # Those of the sightings that are of their tag's second place.
    slack: Floats  # By pose and axis: a variance that the step to it has besides.
    errors: Floats  # The sigma of each error of a `Calibration`, which is then an unknown. Most are nil.

    @property
    def blamed(self) -> Ints:
        return np.append(self.out, self.apart)

    def hearing(self, seqs: Ints) -> "Hypothesis":
        """With those taken as stated."""
        return self._replace(out=np.setdiff1d(self.out, seqs), apart=np.setdiff1d(self.apart, seqs))


class Fit(NamedTuple):
    nodes: Floats
    pulls: list[Pull]  # By sensor.
    misfit: float  # The worst χ² of a sighting.
    is_settled: bool  # Or else the pulls are those of the linear problem at the nodes.


class Reduced(NamedTuple):
    """A fit as a function of some nodes. Their rotations are left out where they are tags."""

    information: Floats
    gains: Floats  # By pose: how it follows them,
    spreads: Floats  # and its covariance given them.


class _Linear(NamedTuple):
    """Whitened. The columns are the nodes' slots, and then the errors that are unknowns."""

    jacobian: csr_array
    residual: Floats
    for_poses: list[Floats]  # By set of rows: the Jacobian for the pose that each pulls on.


def fitted(graph: Graph, hypothesis: Hypothesis, nodes: Floats, *, moves: bool = True) -> Fit:
    """From those values. One that never `moves` has no false minimum to end in, and is quick."""
    group = graph.group
    damping = _damping(graph, hypothesis)
    damping[: group.dof] = 1.0
    # Ranges may leave a tag anywhere on an arc, and a long step along its tangent would miss them all.
    damping[graph.ranged[:, None] * group.dof + np.arange(group.dim)] = 1.0
    for iteration in range(_ITERATIONS + _STEADIED if moves else 1):
        if iteration == _ITERATIONS:  # It swings about a loose joint, and each swing strains what is stiff.
            damping[: len(nodes) * group.dof] = 1.0
        jacobian, residual, for_poses = _linearised(graph, hypothesis, nodes)
        solve = _solver(jacobian, damping)
        step = -solve(jacobian.T @ residual)
        own = step[: len(nodes) * group.dof].reshape(-1, group.dof)
        if moves:
            nodes = group.retract(nodes, own / max(np.abs(own[:, group.dim :]).max() / _MOST_TURN_RAD, 1))
        if not np.abs(own).max() > _SETTLED:
            break
    drawn = graph.samples - jacobian @ solve(_drawn_forces(graph, jacobian))
    return Fit(nodes, *_pulls(graph, np.column_stack([residual + jacobian @ step, drawn]), for_poses), moves)


def reduced(graph: Graph, hypothesis: Hypothesis, nodes: Floats, kept: Ints, poses: Ints) -> Reduced:
    """At those values, to the `kept` nodes. The gains and spreads are of those poses."""
    dim, dof = graph.group.dim, graph.group.dof
    jacobian = _linearised(graph, hypothesis, nodes).jacobian
    slots = ints(x * dof + axis for x in kept for axis in range(dof if x < len(graph.ids) else dim))
    inner = jacobian @ diags_array(1.0 * ~np.isin(np.arange(jacobian.shape[1]), slots))
    solve = _solver(inner, _damping(graph, hypothesis))
    outer = jacobian[:, slots].toarray()
    moves = -solve(inner.T @ outer)
    outer += inner @ moves
    moves[slots, np.arange(len(slots))] = 1
    own = poses[:, None] * dof + np.arange(dof)
    errors = solve(_drawn_forces(graph, inner))[own]
    return Reduced(outer.T @ outer, moves[own], errors @ errors.mT / SAMPLES)


def _pulls(graph: Graph, residuals: Floats, for_poses: list[Floats]) -> tuple[list[Pull], float]:
    """Each sensor's hardest, and the worst χ² of a sighting. The true residuals are the first column."""
    count, at, squares = len(graph.ids), 0, [np.empty((0, 2))]
    pulls = np.zeros((SURVEYS, count, graph.group.dof, 1 + SAMPLES))
    for rows, slopes in zip(graph.rows, for_poses, strict=True):
        own = residuals[at : (at := at + slopes[..., 0].size)].reshape(*slopes.shape[:2], -1)
        if rows.sensor == CAMERA:
            squares.append(np.square(own[..., :2]).sum(axis=1))
        if rows.sensor != SURVEYS:
            picks = csr_array((np.ones(len(own)), (rows.places, np.arange(len(own)))), (count, len(own)))
            pulls[rows.sensor] += (picks @ (slopes.mT @ own).reshape(len(own), -1)).reshape(pulls.shape[1:])
    true, drawn = (both := np.vstack(squares))[both[:, 1] > 0].T
    ratio = np.median(true) / np.median(drawn) if len(true) >= _FEWEST else 1.0
    scale = np.clip(ratio / _AS_STATED, 1.0, _NOISIEST)
    pulls[..., 1:] *= scale**0.5
    return [*map(hardest, pulls)], true.max(initial=0.0) / scale


def _linearised(graph: Graph, hypothesis: Hypothesis, nodes: Floats) -> _Linear:
    dim, dof, blocks, residuals, for_poses = graph.group.dim, graph.group.dof, [], [], list[Floats]()
    for rows in graph.rows:
        b = rows.b + len(graph.tags) * np.isin(rows.seqs, hypothesis.apart)
        there = nodes[b] if rows.sensor in (STEPS, FIXES) else nodes[b, :dim]
        own, for_a, for_b = rows.model(nodes[rows.a], there, rows.values)
        roots = _roots(graph, rows, hypothesis)
        residuals.append(times(roots, own).ravel())
        for_poses.append(roots @ (for_a if rows.sensor == CAMERA else for_b))
        both = roots @ np.concatenate([for_a * (rows.sensor < FIXES), for_b], axis=2)  # The origin stays.
        slots = np.hstack(
            [rows.a[:, None] * dof + np.arange(dof), b[:, None] * dof + np.arange(for_b.shape[2])]
        )
        columns, starts = np.broadcast_to(slots[:, None], both.shape), np.arange(own.size + 1) * both.shape[2]
        block = csr_array((both.ravel(), columns.ravel(), starts), (own.size, len(nodes) * dof))
        if hypothesis.errors.any():
            slopes = roots @ _slopes(graph, rows, nodes, for_a, hypothesis.errors)
            block = hstack([block, csr_array(slopes.reshape(own.size, -1))], format="csr")
        blocks.append(block)
    return _Linear(vstack(blocks, format="csr"), np.concatenate(residuals), for_poses)


def _slopes(graph: Graph, rows: Rows, nodes: Floats, for_a: Floats, errors: Floats) -> Floats:
    """Of those residuals, for a sigma of each of the errors that are unknowns."""
    group, dim, slopes = graph.group, graph.group.dim, np.zeros((*for_a.shape[:2], len(errors)))
    if rows.sensor == STEPS:
        sigmas = 1 / np.einsum("nii->ni", rows.roots)[:, dim:, None]
        slopes[:, :dim, WHEELS] = rows.values[:, :dim]
        slopes[:, dim:, GYRO[dim]] = sigmas * np.eye(group.dof - dim)
    elif rows.sensor == CAMERA:
        before, after = (rows.a + np.array([[-1], [1]])).clip(0, len(graph.ids) - 1)
        paces = group.difference(nodes[before], nodes[after]) / (after - before)[:, None]
        slopes[..., LAG], slopes[..., MOUNT[dim]] = -times(for_a, paces), for_a[..., dim:]
    return (slopes * errors)[..., errors > 0]


def _roots(graph: Graph, rows: Rows, hypothesis: Hypothesis) -> Floats:
    is_out = np.isin(rows.seqs, hypothesis.out)
    roots: Floats = rows.roots / graph.variances[rows.sensor] ** 0.5
    if rows.sensor != STEPS:
        return roots * ~is_out[:, None, None]
    # A step that is out is only loose, since nothing else may hold its poses together.
    more = hypothesis.slack[rows.b] + is_out[:, None] * (1 + graph.group.log(rows.values) ** 2)
    if len(at := np.flatnonzero(more.any(axis=1))):
        spreads = regular.inverse(roots[at])
        covariances = spreads @ spreads.mT + more[at, :, None] * np.eye(graph.group.dof)
        roots[at] = regular.inverse(regular.cholesky(covariances))
    return roots


def _drawn_forces(graph: Graph, jacobian: csr_array) -> Floats:
    """Of the samples of the noise, and of the errors' priors."""
    forces: Floats = jacobian.T @ graph.samples
    of_errors = forces[len(graph.start) * graph.group.dof :]
    of_errors += np.random.default_rng(1).standard_normal(of_errors.shape)
    return forces


def _damping(graph: Graph, hypothesis: Hypothesis) -> Floats:
    """For each column. That of an error is its prior."""
    slots = len(graph.start) * graph.group.dof
    return np.append(np.full(slots, DAMPING), np.ones(np.count_nonzero(hypothesis.errors)))


def _solver(jacobian: csr_array, damping: Floats) -> Callable[[Floats], Floats]:
    """Of the normal equations."""
    normal = jacobian.T @ jacobian
    normal = (normal + diags_array(damping + _ROUNDING * normal.diagonal())).tocsc()
    factor = splu(normal, permc_spec="MMD_AT_PLUS_A", diag_pivot_thresh=0, options={"SymmetricMode": True})
    solve: Callable[[Floats], Floats] = factor.solve
    return solve
