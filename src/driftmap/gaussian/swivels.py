"""Mends the means where a pin is turned far from where its conditional was linearised.

A conditional's residual is A d − t, with d the offsets of its tags as the pin sees them. A path yields to a
turn ω of its pin almost linearly. But the tags then swing on arcs, so d gains the second order

    ω × (d − ½ G ξ)        with ξ the pin's motion, as the residual has it, and G ξ its part of d.

The gains take that for a change of the tags' shape. Priors that differ by a camera's mount pull their pins by
ten sigmas, and that then turns all that hangs from them by half a milliradian. One step takes it out again.
It needs no log, so it serves a dead owner too. See journal/camera-mounts.md.
"""

import numpy as np

from driftmap.gaussian import regular
from driftmap.gaussian.factor import Factor, Kind
from driftmap.gaussian.message import with_up
from driftmap.gaussian.solution import Solution
from driftmap.geometry import Group
from driftmap.model.arrays import Floats

_STRAINED = 5.0**2  # In χ². The error goes with that, and is then about 0.04 mrad.


def unswivelled(solution: Solution, values: Floats) -> Floats:
    """Those values of that solution. They are the same object unless a conditional is strained."""
    problem, group, starts = (
        solution.problem,
        solution.problem.group,
        solution.problem.numbers.coordinate_start,
    )
    strained = np.flatnonzero(
        solution.inside & problem.of_kind(Kind.CONDITIONAL) & (solution.chi2 > _STRAINED)
    )
    if not len(strained):
        return values
    forces, poses = np.zeros((problem.first_row, 1)), problem.pose_count
    for at in strained.tolist():
        if factor := problem.claims[at].factor:
            own = slice(starts[at], starts[at + 1])
            forces[own, 0] = _lacking_force(group, factor, solution.point.d[own])
    step = -solution.sigma.coloured(solution.halved(forces).T.copy()).reshape(len(values), group.dof)
    moved = values.copy()
    moved[:poses] = group.retract(values[:poses], step[:poses])
    moved[poses:, : group.dim] += step[poses:, : group.dim]
    return moved


def _lacking_force(group: Group, factor: Factor, d: Floats) -> Floats:
    """What the cost's derivative by d gains without that second order."""
    dim, first, root = group.dim, group.dof * len(factor.poses), factor.root
    of_points = group.generators(with_up(factor.landmark_values, factor.up))
    of_points[len(factor.landmarks) :, :, :dim] = 0  # Up is a direction.
    motions = np.vstack([*group.adjoint(group.inverse(factor.pose_values)), *of_points])
    fit = regular.solve(root @ motions, root)
    arms = (np.eye(len(d)) - motions @ fit / 2)[first:]

    def swings(points: Floats) -> Floats:
        """For a radian about each axis."""
        return group.generators(points.reshape(-1, dim))[..., dim:].reshape(len(points), group.dof - dim)

    turn, of_arms = fit[dim:] @ d, swings(arms @ d)
    excess = root[:, first:] @ of_arms @ turn
    pulls = (root @ d - factor.target - excess) @ root[:, first:]
    return np.asarray(swings(pulls) @ turn @ arms - pulls @ of_arms @ fit[dim:] - excess @ root)
