"""What a review asks of a belief: how loose the map is, and how hard a claim pulls on it."""

from collections.abc import Iterable

import numpy as np

from driftmap.engines.clustered.path.piece import Piece
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, Key, PoseKey
from driftmap.graph.gradients import gradient_at, linearised
from driftmap.model.arrays import Floats

Gradient = dict[Key, Floats]


def keys_of(claim: Claim) -> list[Key]:
    return [*(f.anchor for f in claim.factors), *(i for f in claim.factors for i in f.landmarks)]


def in_one_frame(belief: Belief, keys: Iterable[Key]) -> bool:
    frames = set(map(belief.frame_of, keys))
    return len(frames) == 1 and None not in frames


def largest_sigma_m(belief: Belief, pieces: list[Piece]) -> float:
    """Of the landmarks, and of the ends of the robot's own path."""
    variances = [
        belief.map().covariances,
        *(belief.covariance([p.outline.end]) for p in pieces[:1] + pieces[-1:]),
    ]
    return float(np.sqrt(max(part.max(initial=0.0) for part in variances)))


def swing_m(group: Group, belief: Belief, ends: list[PoseKey]) -> float:
    """How far the map moves when the path between two poses bends by one sigma."""
    first, last = belief.poses(ends)
    turns = np.hstack(group.pose_residual(first, last, group.between(first, last))[1:])[group.dim :]
    covariance = belief.covariance(ends)
    return max(belief.shift(ends, turn / np.sqrt(abs(turn @ covariance @ turn) + 1e-30)) for turn in turns)


def gradient_of(group: Group, claim: Claim, belief: Belief) -> Gradient:
    """The slope of a claim's cost at the belief, with landmarks along the axes of its first anchor."""
    axes = group.rotation(belief.poses([claim.factors[0].anchor])[0])
    frame, gradient = belief.frame_of(claim.factors[0].anchor), Gradient()
    for factor in claim.factors:
        pose_keys = [factor.anchor, *factor.poses]
        points = belief.landmarks(factor.landmarks, frame)
        offsets, slopes = linearised(group, factor, belief.poses(pose_keys), points)
        flat, at = gradient_at(factor, offsets) @ slopes, group.dof * len(pose_keys)
        parts = [*flat[:at].reshape(-1, group.dof), *flat[at:].reshape(-1, group.dim) @ axes]
        keys: list[Key] = [*pose_keys, *factor.landmarks]
        for key, part in zip(keys, parts, strict=True):
            gradient[key] = gradient.get(key, 0.0) + part
    return gradient
