"""Which of a data set's edges are copies of one measurement."""

import math
from collections import defaultdict

import numpy as np

from driftmap.formats.pose_graph import Edge, PoseGraph
from driftmap.geometry import Group

SAME_VALUE = 2e-5  # Two copies of a value may each be rounded to six digits.


def without_copies(graph: PoseGraph, group: Group) -> list[Edge]:
    """An edge that is written again is one measurement, whichever way round it is written.

    Robots' files each hold the edges between them, and people join such files into one.
    """
    kept = []
    alike: dict[object, list[Edge]] = defaultdict(list)
    for edge in graph.edges:
        ends = (edge.kind, *(sorted(edge.poses) if edge.kind == "between" else (edge.first, edge.second)))
        # A copy has the same length either way round, so it is in this band of lengths or the next.
        band = int(math.log1p(math.hypot(*edge.value[: group.dim])) / (5 * SAME_VALUE))
        near = (other for step in (0, -1, 1) for other in alike.get((ends, band + step), ()))
        original = next((other for other in near if _is_copy(edge, other, group)), None)
        if original is None:
            kept.append(edge)
            alike[ends, band].append(edge)
        elif original.file == edge.file:
            graph.notes.add(edge.where, "the measurement repeats an earlier one, and counts once")
        elif _has_other_noise(edge, original):
            graph.notes.add(edge.where, "another file has this edge with other noise, which is used")
    return kept


def _has_other_noise(edge: Edge, other: Edge) -> bool:
    return edge.first == other.first and not np.allclose(edge.matrix, other.matrix, 1e-3, 1e-5)


def _is_copy(edge: Edge, other: Edge, group: Group) -> bool:
    if edge.file == other.file and _has_other_noise(edge, other):
        return False  # Such as one edge for the translation, and one for the rotation.
    if edge.first == other.first and edge.value == other.value:
        return True
    if edge.kind != "between":
        return False
    value = np.array(edge.value)
    gap = group.difference(
        np.array(other.value), value if edge.first == other.first else group.inverse(value)
    )
    return bool(np.abs(gap).max() <= SAME_VALUE * (1 + np.abs(value).max()))
