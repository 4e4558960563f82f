"""What a review asks of a belief: how loose the map is, and how hard a claim pulls on it."""

from collections.abc import Iterable

import numpy as np

from driftmap.engines.clustered.path.piece import Piece
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, Key, PoseKey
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
        poses = belief.poses([factor.anchor, *factor.poses])
        parts = [
            group.point_residual(poses[0], belief.landmarks(factor.landmarks, frame), factor.landmark_values)
        ]
        if factor.poses:
            parts.insert(0, group.pose_residual(poses[0], poses[1:], factor.pose_values))
        offsets = np.concatenate([part[0].ravel() for part in parts])
        slope = factor.root.T @ (factor.root @ offsets - factor.target)
        slope = slope if factor.pull is None else slope + factor.pull
        for_anchor = np.concatenate([part[1].reshape(-1, group.dof) for part in parts])
        at = group.dof * len(factor.poses)
        on_landmarks = slope[at:].reshape(-1, group.dim) @ group.rotation(poses[0]).T @ axes
        on_poses = [parts[0][2][0].T @ slope[:at]] if factor.poses else []
        keys: list[Key] = [factor.anchor, *factor.poses, *factor.landmarks]
        for key, part in zip(keys, [for_anchor.T @ slope, *on_poses, *on_landmarks], strict=True):
            gradient[key] = gradient.get(key, 0.0) + part
    return gradient
