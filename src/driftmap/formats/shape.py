"""What follows from which edges a data set has, whatever their values."""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components, depth_first_order

from driftmap.formats.pose_graph import Edge, PoseGraph
from driftmap.model.arrays import Ints

FRAME = 0  # The node that priors and surveys lead to.


def _numbered(edges: list[Edge]) -> tuple[dict[object, int], Ints]:
    """A number for each pose key and each `("landmark", key)`, and the two numbers of each edge."""
    nodes: dict[object, int] = {"frame": FRAME}
    ends = []
    for edge in edges:
        names = [*edge.poses, *([] if edge.landmark is None else [("landmark", edge.landmark)]), "frame"]
        ends.append([nodes.setdefault(name, len(nodes)) for name in names[:2]])
    return nodes, np.array(ends)


def _adjacency(count: int, ends: Ints) -> coo_array:
    return coo_array((np.ones(len(ends)), tuple(ends.T)), shape=(count, count))


def bridges(edges: list[Edge]) -> list[Edge]:
    """The edges that lie on no loop.

    In a depth-first tree every edge joins a node to an ancestor, so the edges that leave a subtree are those
    with their lower end in it, less those with their upper end in it. A bridge leaves its subtree alone.
    """
    nodes, ends = _numbered(edges)
    count, parts = len(nodes), connected_components(_adjacency(len(nodes), ends), directed=False)[1]
    to_parts = np.array([(FRAME, first) for first in np.unique(parts, return_index=True)[1]])
    order, parents = depth_first_order(_adjacency(count, np.vstack([ends, to_parts])), FRAME, directed=False)
    upper, lower = order[np.sort(np.argsort(order)[ends], axis=1)].T
    leaving = np.bincount(lower, minlength=count) - np.bincount(upper, minlength=count)
    for node in order[:0:-1]:
        leaving[parents[node]] += leaving[node]
    return [edges[i] for i in np.flatnonzero((parents[lower] == upper) & (leaving[lower] == 1)).tolist()]


def note_loose_ends(graph: PoseGraph, name: str) -> None:
    """Vertices with no edge, and parts of the graph that nothing ties to the frame."""
    nodes, ends = _numbered(graph.edges)
    if unused := len({*graph.poses, *(("landmark", key) for key in graph.landmarks)} - nodes.keys()):
        graph.notes.add(name, f"{unused} of the vertices have no edge, and stay where the file puts them")
    if loose := connected_components(_adjacency(len(nodes), ends), directed=False)[0] - 1:
        graph.notes.add(name, f"the graph is disconnected; parts left in local frames: {loose}")
