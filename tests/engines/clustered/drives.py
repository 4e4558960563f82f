"""Seeded drives past tags, and a dense solver to judge by."""

import numpy as np
from scipy.linalg import block_diag

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.fit import alignment
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting


def tag_at(dim, number, spacing_m=8.0):
    return np.array([spacing_m * number, 2.0 - 4.0 * (number % 2), 1.5 * (number % 3) - 1.0])[:dim]


def drive(
    dim, poses, seed=0, step_m=0.05, spacing_m=8.0, reach_m=10.0, turn_rad=0.0005, start_m=0.0, scale=1.0
):
    """The measurements of a drive along the x axis, in `seq` order."""
    group, rng, out = GROUPS[dim], np.random.default_rng(seed), []
    sigma, noise = [0.002] * dim + [turn_rad] * (group.dof - dim), [0.05, 0.01, 0.01][:dim]
    sigma, noise = [scale * each for each in sigma], [scale * each for each in noise]
    truth = group.exp(np.eye(group.dof)[0] * (start_m + step_m * np.arange(poses)[:, None]))
    steps = group.retract(
        group.between(truth[:-1], truth[1:]), rng.normal(size=(poses - 1, group.dof)) * sigma
    )
    tags = np.array([tag_at(dim, i, spacing_m) for i in range(int((truth[-1, 0] + reach_m) / spacing_m) + 1)])
    seen = group.polar(tags - truth[:, None, :dim])[0]
    visible, seen = seen[..., 0] < reach_m, seen + rng.normal(size=seen.shape) * noise
    for pose in range(poses):
        if pose:
            value = steps[pose - 1].tolist()
            out.append(Odometry(seq=len(out), t=pose / 20, from_=pose - 1, to=pose, value=value, sigma=sigma))
        for tag in np.flatnonzero(visible[pose]).tolist():
            value = seen[pose, tag].tolist()
            out.append(Sighting(seq=len(out), t=pose / 20, pose=pose, landmark=tag, value=value, sigma=noise))
    return out


def chain_of(dim, log):
    steps, seen = ([m for m in log if isinstance(m, kind)] for kind in (Odometry, Sighting))
    return Chain.build(GROUPS[dim], steps[0].from_, steps, seen)


def normal_equations(fit):
    """Λ and η over every pose and then every landmark, from the group's own formulas."""
    chain, group = fit.chain, fit.chain.group
    dim, dof, first = group.dim, group.dof, len(chain.poses) * group.dof
    information, vector = np.zeros((first + fit.points.size,) * 2), np.zeros(first + fit.points.size)

    def add(roots, residuals, for_a, for_b, columns):
        for root, residual, a, b, at in zip(roots, residuals, for_a, for_b, columns, strict=True):
            rows = root @ np.hstack([a, b])
            information[np.ix_(at, at)] += rows.T @ rows
            vector[at] -= rows.T @ root @ residual

    steps, seen = chain.steps, chain.sightings
    columns = dof * np.arange(len(steps))[:, None] + np.arange(2 * dof)
    add(steps.roots, *group.pose_residual(fit.poses[:-1], fit.poses[1:], steps.values), columns)
    columns = np.hstack(
        [
            dof * chain.seen_from[:, None] + np.arange(dof),
            first + dim * chain.tracks[:, None] + np.arange(dim),
        ]
    )
    add(
        seen.roots,
        *group.polar_residual(fit.poses[chain.seen_from], fit.points[chain.tracks], seen.values),
        columns,
    )
    return information, vector


def evaluated(group, message, points, poses):
    """A message's gradient and Λ where its landmarks and pins are, with no net force, as a table has them."""
    turn, shift = alignment(message.points, points)
    frame = group.pose_of(turn, shift)
    local, pins = group.to_local(frame, points), [group.between(frame, pose) for pose in poses]
    moved = np.concatenate(
        [(local - message.points).ravel(), *map(group.difference, message.pins.values(), pins)]
    )
    motions = group.generators(local).reshape(-1, group.dof)
    rigid = np.vstack([motions, *(group.adjoint(group.inverse(pin)) for pin in pins)])
    slopes = np.eye(len(moved))
    slopes[:, : local.size] -= rigid @ np.linalg.pinv(motions)
    slopes = slopes @ block_diag(*[turn.T] * len(local), np.eye(len(moved) - local.size))
    information = np.zeros(slopes.shape) if message.information is None else message.information
    return slopes.T @ (information @ moved - message.vector), slopes.T @ information @ slopes
