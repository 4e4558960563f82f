"""A slow, plain solver that follows the definition of a factor, with derivatives by finite differences."""

import numpy as np

from driftmap.geometry.group import wrapped
from driftmap.graph.factor import MINE


def coordinates(group, factor, values):
    anchor = values[factor.anchor]
    if factor.polar:
        (key,) = factor.poses + factor.landmarks
        d = group.polar(group.to_local(anchor, values[key][: group.dim]))[0] - factor.landmark_values[0]
        return np.concatenate([d[:1], wrapped(d[1:])])
    poses = zip(factor.poses, factor.pose_values, strict=True)
    points = zip(factor.landmarks, factor.landmark_values, strict=True)
    parts = [group.difference(value, group.between(anchor, values[key])) for key, value in poses]
    return np.concatenate(parts + [group.to_local(anchor, values[key]) - value for key, value in points])


def optimum_near(group, claims, values, fixed=()):
    """The length of a Gauss-Newton step from those values, and the covariance of the keys that are free."""
    free = [key for key in values if key not in fixed]
    values = {**values, MINE: group.identity()}
    ends = np.cumsum([group.dof if isinstance(key, tuple) else group.dim for key in free])
    columns = dict(zip(free, np.split(np.arange(ends[-1]), ends[:-1]), strict=True))
    roots, gradient = [], np.zeros(ends[-1])
    for factor in (factor for claim in claims for factor in claim.factors):
        d = coordinates(group, factor, values)
        slope = np.zeros((len(d), ends[-1]))
        for key in {factor.anchor, *factor.poses, *factor.landmarks} & set(free):
            for column, nudge in zip(columns[key], np.eye(len(columns[key])) * 1e-4, strict=True):
                move = group.retract if isinstance(key, tuple) else np.add
                ahead, behind = ({**values, key: move(values[key], sign * nudge)} for sign in (1, -1))
                slope[:, column] = (
                    coordinates(group, factor, ahead) - coordinates(group, factor, behind)
                ) / 2e-4
        pull = 0 if factor.pull is None else factor.pull
        gradient += slope.T @ (factor.root.T @ (factor.root @ d - factor.target) + pull)
        roots.append(factor.root @ slope)
    half = np.linalg.inv(np.linalg.qr(np.vstack(roots), mode="r"))
    return np.abs(half @ half.T @ gradient).max(), half @ half.T
