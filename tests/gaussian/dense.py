"""A slow, plain solver that follows the definitions of the claims, with derivatives by finite differences."""

import numpy as np

from driftmap.gaussian import coordinates
from driftmap.gaussian.factor import MINE
from driftmap.gaussian.symmetric import unpacked
from driftmap.gaussian.table import Row
from driftmap.geometry.group import wrapped


def factor_coordinates(group, factor, values):
    anchor = values[factor.anchor]
    if factor.polar:
        (key,) = factor.poses + factor.landmarks
        d = group.polar(group.to_local(anchor, values[key][: group.dim]))[0] - factor.landmark_values[0]
        return np.concatenate([d[:1], wrapped(d[1:])])
    poses = zip(factor.poses, factor.pose_values, strict=True)
    points = zip(factor.landmarks, factor.landmark_values, strict=True)
    parts = [group.difference(value, group.between(anchor, values[key])) for key, value in poses]
    return np.concatenate(parts + [group.to_local(anchor, values[key]) - value for key, value in points])


def table_coordinates(group, table, values):
    tags = np.array(sorted(key for key in values if not isinstance(key, tuple)))
    own = coordinates.values(table.rows, tags, np.array([values[tag] for tag in tags.tolist()]))
    for i, (kind, tag, robot, pose, axis) in enumerate(table.rows.tolist()):
        if kind == Row.SEEN:
            own[i] = group.to_local(values[robot, pose], values[tag])[axis]
    return coordinates.difference(table.rows, own, table.nominal)


def information_and_force(claim, d):
    if (table := claim.table) is not None:
        information = np.zeros((len(d), len(d)))
        information[tuple(table.pairs.T)] = information.T[tuple(table.pairs.T)] = table.information
        return information, information @ d - table.vector
    factor = claim.factor
    force = factor.root.T @ (factor.root @ d - factor.target) + (0 if factor.pull is None else factor.pull)
    force += 0 if factor.curve is None else factor.curve @ d
    return factor.root.T @ factor.root, force + (
        0 if factor.cubic is None else unpacked(factor.cubic, len(d), 3) @ d @ d / 2
    )


def optimum_near(group, claims, values, fixed=()):
    """The length of a Gauss-Newton step from those values, and the covariance of the keys that are free."""
    free = [key for key in values if key not in fixed]
    values = {**values, MINE: group.identity()}
    ends = np.cumsum([group.dof if isinstance(key, tuple) else group.dim for key in free])
    columns = dict(zip(free, np.split(np.arange(ends[-1]), ends[:-1]), strict=True))
    hessian, gradient = np.zeros((ends[-1], ends[-1])), np.zeros(ends[-1])
    for claim in claims:
        own, of = (claim.factor, factor_coordinates) if claim.factor else (claim.table, table_coordinates)
        d = of(group, own, values)
        slope = np.zeros((len(d), ends[-1]))
        for key in {own.anchor, *own.poses, *own.landmarks} & set(free) if claim.factor else free:
            for column, nudge in zip(columns[key], np.eye(len(columns[key])) * 1e-4, strict=True):
                move = group.retract if isinstance(key, tuple) else np.add
                ahead, behind = ({**values, key: move(values[key], sign * nudge)} for sign in (1, -1))
                slope[:, column] = (of(group, own, ahead) - of(group, own, behind)) / 2e-4
        information, force = information_and_force(claim, d)
        hessian, gradient = hessian + slope.T @ information @ slope, gradient + slope.T @ force
    covariance = np.linalg.inv(hessian)
    return np.abs(covariance @ gradient).max(), covariance
