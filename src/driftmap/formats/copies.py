"""Which of a data set's edges are copies of one measurement."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from driftmap.formats.pose_graph import Edge, PoseGraph
from driftmap.geometry import Group

SAME_VALUE = 2e-5  # Two copies of a value may each be rounded to six digits.
_SAME_SIGMAS = 0.05
_ROUNDED_SIGMAS = 0.25  # Two measurements of a pose are this near about once in a thousand times.
_PLACES = range(3, 6)  # A program may also save fewer decimal places.


def without_copies(graph: PoseGraph, group: Group) -> list[Edge]:
    """An edge that is written again is one measurement, whichever way round it is written.

    Robots' files each hold the edges between them, and people join such files into one.
    """
    alike: dict[object, list[Edge]] = defaultdict(list)
    for edge in graph.edges:
        alike[
            edge.kind, *(sorted(edge.poses) if edge.kind == "between" else (edge.first, edge.second))
        ].append(edge)
    originals = {
        id(copy): first for edges in alike.values() if edges[1:] for copy, first in _copies(edges, group)
    }
    for edge in graph.edges:
        if (original := originals.get(id(edge))) is None:
            continue
        if original.file == edge.file:
            graph.notes.add(edge.where, "the measurement repeats an earlier one, and counts once")
        elif _has_other_noise(edge, original):
            graph.notes.add(edge.where, "another file has this edge with other noise, which is used")
    return [edge for edge in graph.edges if id(edge) not in originals]


def _copies(edges: list[Edge], group: Group) -> Iterator[tuple[Edge, Edge]]:
    """Each copy with its original. A parked robot has thousands of edges, so only near ones are compared."""
    values = [
        edge.value if edge.first == edges[0].first else group.inverse(np.array(edge.value)) for edge in edges
    ]
    is_mixed = any(edge.first != edges[0].first for edge in edges)
    share = max(_rounding(edge.value) for edge in edges) if is_mixed else SAME_VALUE
    cell_m = max(2 * share * (1 + max(math.hypot(*value) for value in values)), 10.0 ** -_PLACES[0] / 2)
    cells: dict[tuple[float, float], list[Edge]] = defaultdict(list)
    for edge, value in zip(edges, values, strict=True):
        x, y = value[0] // cell_m, value[1] // cell_m
        near = (other for dx in (0, -1, 1) for dy in (0, -1, 1) for other in cells.get((x + dx, y + dy), ()))
        if original := next((other for other in near if _is_copy(edge, other, group)), None):
            yield edge, original
        else:
            cells[x, y].append(edge)


def _has_other_noise(edge: Edge, other: Edge) -> bool:
    return edge.first == other.first and not np.allclose(edge.matrix, other.matrix, 1e-3, 1e-5)


def _is_rounded(one: Sequence[float], other: Sequence[float]) -> bool:
    """Whether they are equal, or either is the other with fewer places."""
    return one == other or any(
        all(round(x, places) == y for x, y in zip(fine, coarse, strict=True))
        for fine, coarse in ((one, other), (other, one))
        for places in _PLACES
    )


def _rounding(value: Sequence[float]) -> float:
    """How far it may be from its reversed copy, as a share of its size. A rounded angle turns the step."""
    places = (n for n in _PLACES if all(round(x, n) == x for x in value[:3]))  # A quaternion is normalised.
    return next((2 * 10.0**-n for n in places), SAME_VALUE)


def _is_copy(edge: Edge, other: Edge, group: Group) -> bool:
    if edge.file == other.file and _has_other_noise(edge, other):
        return False  # Such as one edge for the translation, and one for the rotation.
    if edge.first == other.first and _is_rounded(edge.value, other.value):
        return True
    value = np.array(edge.value)
    if edge.kind != "between":  # Far from the origin, six digits would also merge what is metres apart.
        gap = group.difference(np.array(other.value), value) if edge.kind == "prior" else value - other.value
        return bool(
            np.abs(gap).max() <= SAME_VALUE * (1 + np.abs(value).max())
            and gap @ edge.matrix @ gap < _SAME_SIGMAS**2
        )
    is_reversed = edge.first != other.first
    gap = group.difference(np.array(other.value), group.inverse(value) if is_reversed else value)
    share = np.abs(gap).max() / (1 + np.abs(value).max())
    if is_reversed and SAME_VALUE < share <= max(_rounding(edge.value), _rounding(other.value)):
        return bool(gap @ other.matrix @ gap < _ROUNDED_SIGMAS**2)
    return bool(share <= SAME_VALUE)
