"""One measurement that is told twice, perhaps once by each of its robots, counts once."""

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Bools
from driftmap.outliers.structure.ends import Ends

SAME_SIGMAS = 0.02  # Rounding is less. Two readings with noise of their own are this close once in 100,000.
SAME_NOISE = 0.1  # In the logarithm of a sigma. Rounding is less.


def repeats(ends: Ends) -> Bools:
    """The closures, priors and steps that say what an earlier one says, as surely, in either direction."""
    problem, group = ends.problem, ends.problem.group
    single = problem.of_kind(Kind.DOUBTFUL) | problem.of_kind(Kind.TRUSTED)
    own, found = np.flatnonzero(ends.rigid & single[problem.end_claim]), np.zeros(len(single), dtype=bool)
    a, b = ends.anchor[own], problem.end_node[own]
    _, pair, counts = np.unique(
        np.minimum(a, b) * problem.pose_count + np.maximum(a, b), return_inverse=True, return_counts=True
    )
    own, pair = own[counts[pair] > 1], pair[counts[pair] > 1]
    value, claim = ends.value[own], problem.end_claim[own]
    is_turned = ends.anchor[own] > problem.end_node[own]
    value = np.where(is_turned[:, None], group.inverse(value), value)
    volume = np.linalg.slogdet(ends.pose_covariance[claim])[1] / (2 * group.dof)
    sigma = np.sqrt(np.diagonal(ends.pose_covariance[claim], axis1=1, axis2=2))
    order = np.lexsort((~problem.of_kind(Kind.TRUSTED)[claim], pair))
    for some in batches(counts[pair[order]]):
        alike = order[some].reshape(-1, counts[pair[order[some[0]]]])  # A row for each pair of poses.
        gaps = group.difference(value[alike][:, :, None], value[alike][:, None]) / sigma[alike][:, None]
        # Turning a measurement round changes its sigmas, but not their volume.
        as_sure = np.abs(volume[alike][:, :, None] - volume[alike][:, None]) < SAME_NOISE
        ratios = np.abs(np.log(sigma[alike][:, :, None] / sigma[alike][:, None])).max(axis=-1)
        as_sure &= (ratios < SAME_NOISE) | (is_turned[alike][:, :, None] != is_turned[alike][:, None])
        found[claim[alike]] = np.triu(as_sure & (np.linalg.norm(gaps, axis=-1) < SAME_SIGMAS), 1).any(axis=1)
    return found
