"""Landmarks that only a few summed sightings place, at the very spot of another.

Such a one is a mark beside that tag, or a misreading of it that an earlier release has summed. A sum is the
same either way, so it stays in the map, and the status names it.
"""

import numpy as np
from scipy.spatial import KDTree

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.tables import NOWHERE
from driftmap.outliers.hypotheses.resolution import FAINT, NEAR_M
from driftmap.outliers.selection import Selection
from driftmap.outliers.structure.ends import Ends


def lookalikes(selection: Selection) -> list[tuple[int, int]]:
    """Each with the id of that other."""
    problem, frames = selection.solution.problem, selection.inliers.frames
    nodes = problem.pose_count + np.arange(len(problem.keys.landmarks))
    nodes = nodes[frames[nodes] != NOWHERE]
    tree = KDTree(np.nan_to_num(selection.inliers.values[nodes, : problem.group.dim]), balanced_tree=False)
    pairs = nodes[tree.query_pairs(NEAR_M, output_type="ndarray")]
    if not len(pairs := pairs[frames[pairs[:, 0]] == frames[pairs[:, 1]]]):
        return []
    holds = selection.solution.inside[problem.end_claim] & ~problem.borrowed
    holds &= np.isin(problem.end_node, pairs)
    ends = np.flatnonzero(holds & problem.of_kind(Kind.SUM)[problem.end_claim])
    summed = np.bincount(problem.end_node[ends], Ends.of(problem).own_information(ends), len(frames))
    holds[ends], pairs = False, np.vstack([pairs, pairs[:, ::-1]])
    is_faint = (summed[pairs[:, 0]] < FAINT * summed[pairs[:, 1]]) & ~np.isin(
        pairs[:, 0], problem.end_node[holds]
    )
    return sorted((one, other) for one, other in problem.keys.ids_of(pairs[is_faint]).tolist())
