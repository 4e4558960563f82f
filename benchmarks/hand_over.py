"""Catching up by a handed belief: a neighbour that holds all the records solves, and sends the answer.

The receiver gets every landmark's mean and marginal, the evidence, and the joint covariance of the landmarks
around each cut in its own path, from which it places its poses. It can add nothing to that belief.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.wire import gaussians
from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.geometry import GROUPS
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, Factor, PoseKey
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import MINE_FRAME, Estimates, Evidence

GROUP = GROUPS[2]
MEAN_STEP_M, FINE_STEP_M, SIGMA_STEP, JOINT_BITS = 0.004, 0.0002, 0.03, 7


class Handed(NamedTuple):
    map: Estimates
    poses: dict[PoseKey, tuple[Floats, Floats]]
    evidence: Evidence


def cuts_of(pieces: Sequence[Claim]) -> list[tuple[list[Factor], list[int]]]:
    """For each cut that landmarks hold: the two factors on its pose, and their landmarks."""
    pairs = [
        [a.factors[1], b.factors[0]] for a, b in pairwise(pieces) if len(a.factors) == len(b.factors) == 2
    ]
    return [(pair, sorted({landmark for factor in pair for landmark in factor.landmarks})) for pair in pairs]


def give(belief: Belief, evidence: Evidence, pieces: Sequence[Claim]) -> bytes:
    out, known = Writer(), belief.map()
    out.ids(known.ids)
    out.array(np.diff(np.rint(known.means / MEAN_STEP_M), axis=0, prepend=0).T)
    variances, axes = np.linalg.eigh(known.covariances)
    out.array(np.diff(np.ceil(np.log(variances) / 2 / SIGMA_STEP), prepend=0, axis=0).T)
    out.array(np.diff(np.rint(np.arctan(axes[:, 1, 1] / axes[:, 0, 1]) * 256), prepend=0))
    out.ids(list(evidence.included))
    for owner, ranges in evidence.included.items():
        out.ids(ranges)
        out.ids(evidence.rejected[evidence.rejected[:, 0] == owner, 1])
    for _, ids in cuts_of(pieces):
        means = belief.landmarks(ids)
        out.rounded(means - np.rint(means / MEAN_STEP_M) * MEAN_STEP_M, FINE_STEP_M)
        gaussians.write_root(out, np.linalg.cholesky(np.linalg.inv(belief.covariance(ids))).T, JOINT_BITS)
    return out.to_bytes()


def take(data: bytes, pieces: Sequence[Claim]) -> Handed:
    source = Reader(data)
    ids = source.ids()
    means, logs = (source.array(2 * len(ids)).reshape(2, -1).T.cumsum(axis=0) for _ in range(2))
    means, angles = means * MEAN_STEP_M, source.array(len(ids)).cumsum() / 256
    axes = GROUP.rotation(np.column_stack([means, angles]))[:, :, ::-1]
    covariances = (axes * np.exp(2 * SIGMA_STEP * logs)[:, None]) @ axes.mT
    parts = {owner: (source.ids().reshape(-1, 2), source.ids()) for owner in source.ids().tolist()}
    rejected = np.array([(owner, seq) for owner, (_, seqs) in parts.items() for seq in seqs]).reshape(-1, 2)
    poses = {}
    for factors, near in cuts_of(pieces):
        points = means[np.searchsorted(ids, near)] + source.rounded((len(near), 2), FINE_STEP_M)
        root = gaussians.read_root(source, points.size)
        poses[factors[0].anchor] = _placed(factors, near, points, np.linalg.inv(root.T @ root))
    evidence = Evidence({owner: ranges for owner, (ranges, _) in parts.items()}, rejected)
    return Handed(Estimates(ids, [MINE_FRAME] * len(ids), means, covariances), poses, evidence)


def _placed(factors: list[Factor], ids: list[int], points: Floats, joint: Floats) -> tuple[Floats, Floats]:
    """The pose that best fits those landmarks, and its covariance."""
    places = [np.searchsorted(ids, factor.landmarks) for factor in factors]
    (a, b), (c, d) = points[places[1][[0, -1]]], factors[1].landmark_values[[0, -1]]
    turn = np.arctan2(*(b - a)[::-1]) - np.arctan2(*(d - c)[::-1])
    pose = np.array([*(a - GROUP.rotation(np.array([0, 0, turn])) @ c), turn])
    for _ in range(4):
        residuals, on_pose, on_points = [], [], []
        for factor, place in zip(factors, places, strict=True):
            offsets, slopes, _ = GROUP.point_residual(pose, points[place], factor.landmark_values)
            residuals.append(factor.root @ offsets.ravel() - factor.target)
            on_pose.append(factor.root @ slopes.reshape(-1, 3))
            on_points.append(factor.root @ np.kron(np.eye(len(ids))[place], GROUP.rotation(pose).T))
        inverse = np.linalg.pinv(np.vstack(on_pose))
        pose = GROUP.retract(pose, -inverse @ np.concatenate(residuals))
    gain = inverse @ np.vstack(on_points)
    return pose, inverse @ inverse.T + gain @ joint @ gain.T
