"""Dead reckoning that a rough gyro can't lead astray, as a first guess at a chain's poses.

A fit only finds its way from headings that are about right. So where they may drift far, each step is first
corrected by the landmarks that are seen from both its ends.
"""

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.gaussian import motion
from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Floats

_HARMLESS_RAD = 0.1  # The sigma of a whole chain's drift.
_HELD = 1e-12  # The variance of an axis that odometry doesn't measure. Sightings may not either, so it stays.


def steered(chain: Chain) -> Floats:
    """From the identity on. A step that its sightings contradict is left as it is."""
    group, steps = chain.group, chain.steps
    roots = np.abs(np.einsum("nii->ni", steps.roots))
    variances = np.where(roots > 1, np.maximum(roots, 1) ** -2, _HELD)
    poses = motion.reckon(steps.values)
    if variances[:, group.dim :].sum() < _HARMLESS_RAD**2 or not len(chain.sightings):
        return poses
    order = np.lexsort((chain.seen_from, chain.tracks))
    is_pair = (np.diff(chain.tracks[order]) == 0) & (np.diff(chain.seen_from[order]) == 1)
    first, second = order[:-1][is_pair], order[1:][is_pair]
    at, (points, noise) = chain.seen_from[first], chain.sighted(poses, np.arange(len(order)))
    was, now = (group.to_local(poses[at + 1], points[rows]) for rows in (first, second))
    slopes, gaps, noise = group.generators(now), was - now, noise[first] + noise[second]
    allowed = gate(group.dim) * (noise + (slopes**2 * variances[at, None]).sum(axis=(1, 2)))
    weights = ((gaps**2).sum(axis=1) < allowed) / noise
    information, pulls = np.eye(group.dof) / variances[:, None], np.zeros((len(steps), group.dof, 1))
    weighted = slopes.mT * weights[:, None, None]
    np.add.at(information, at, weighted @ slopes)
    np.add.at(pulls, at, weighted @ gaps[..., None])
    moves = np.nan_to_num(np.linalg.pinv(information, rcond=1e-18, hermitian=True) @ pulls)[..., 0]
    return motion.reckon(np.ascontiguousarray(group.retract(steps.values, moves)))
