"""A minimum-degree order of elimination, found on the factors themselves.

An *element* is a set of nodes that are all joined to each other: at first a factor's, and later what is left
when a node goes and its elements merge. Degrees are bounded from above as in Amestoy, Davis and Duff, "An
approximate minimum degree ordering algorithm" (1996). A node that has no other element goes with the pivot,
so each step yields one panel of L, with its rows.
"""

from typing import NamedTuple

import numpy as np

from driftmap.graph.linearising.factor_arrays import FactorArrays
from driftmap.graph.tools.kernel import bare, inlined
from driftmap.graph.tools.lanes import at
from driftmap.model.arrays import Bools, Ints

# A node with many elements has its degree brought up to date only when their number has grown by one in this
# many. Otherwise a landmark that is seen thousands of times would make the work quadratic.
LAZINESS = 16


class Elimination(NamedTuple):
    order: Ints  # Nodes.
    heads: Ints  # By panel: where its own nodes start in the order.
    below_start: Ints  # By panel, into `below`.
    below: Ints  # The later nodes that each panel is joined to, in no order.
    height: Ints  # By panel: those nodes' coordinates.
    sequence: Ints  # The panels, each straight after all those that must go before it.


class _Graph(NamedTuple):
    """In 32 bits, to stay in the cache."""

    width: np.ndarray  # By node: its coordinates, or 0 if it takes no part.
    degree: np.ndarray
    # By node: where its elements are in `elements`, where they end, and how far they may grow.
    first: np.ndarray
    end: np.ndarray
    limit: np.ndarray
    elements: np.ndarray
    mark: np.ndarray  # By node: the last element that it joined.
    later: np.ndarray  # Rings of the nodes of equal degree. Each degree's head comes after the nodes.
    earlier: np.ndarray
    start: np.ndarray  # By element, into `members`.
    size: np.ndarray  # By element: its coordinates, or 0 once it has merged into another.
    outside: np.ndarray  # By element: its coordinates that the newest element lacks,
    compared: np.ndarray  # if that is the one named here.
    members: np.ndarray


def eliminate(factors: FactorArrays, active: Bools, width: Ints) -> Elimination:
    """Orders the nodes that have a width and an active factor."""
    nodes, given, links = len(width), len(active), len(active) + len(factors.term_node)
    room, rings = 3 * links, nodes + nodes * factors.group.dof + 1
    while True:
        degree, first, end, limit, mark = np.zeros((5, nodes), np.int32)
        start, size, outside, compared = np.zeros((4, given + nodes + 1), np.int32)
        elements, members = np.empty(links + links // LAZINESS, np.int32), np.empty(room + nodes, np.int32)
        later, earlier = np.arange(rings, dtype=np.int32), np.arange(rings, dtype=np.int32)
        graph = _Graph(
            *(width, degree, first, end, limit, elements, mark, later, earlier),
            *(start, size, outside, compared, members),
        )
        order, heads, height = np.zeros((3, nodes + 1), np.int64)
        count = _read(graph, active, factors.anchor, factors.term_start, factors.term_node)
        if (panels := _eliminate(graph, given, count, order, heads, height)) >= 0:
            break
        room *= 4
    starts, sequence = graph.start[given : given + panels + 1], np.empty(panels, np.int64)
    found = Elimination(order[:count], heads[: panels + 1], starts, graph.members, height[:panels], sequence)
    _postorder(found, np.zeros((3, nodes + 1), np.int64))
    return found


@bare
def _postorder(found: Elimination, room: Ints) -> None:
    panel_of, parent, span, panels = at(room[0], 0), at(room[1], 0), at(room[2], 0), len(found.sequence)
    for panel in range(panels):
        for i in range(found.heads[panel], found.heads[panel + 1]):
            panel_of[found.order[i]] = panel
    for panel in range(panels):  # Roots hang from one more panel.
        parent[panel] = panels
        for i in range(found.below_start[panel], found.below_start[panel + 1]):
            parent[panel] = min(parent[panel], panel_of[found.below[i]])
        span[panel] += 1
        span[parent[panel]] += span[panel]
    for panel in range(panels - 1, -1, -1):  # A subtree's span becomes the end of the room for its children.
        end = span[parent[panel]]
        span[parent[panel]], span[panel], found.sequence[end - 1] = end - span[panel], end - 1, panel


@bare
def _read(graph: _Graph, active: Bools, anchor: Ints, term_start: Ints, term_node: Ints) -> int:
    """Makes an element of each active factor. Returns the number of nodes in them."""
    filled = 0
    for f in range(len(active)):
        for term in range(term_start[f] - 1, term_start[f + 1] if active[f] else -1):
            node = anchor[f] if term < term_start[f] else term_node[term]
            if graph.width[node] and graph.mark[node] != f + 1:
                graph.mark[node], graph.members[filled] = f + 1, node
                graph.size[f] += graph.width[node]
                graph.end[node] += 1
                filled += 1
        graph.start[f + 1] = filled
    filled = count = 0
    for node in range(len(graph.width)):
        elements, graph.mark[node] = graph.end[node], 0
        graph.first[node] = graph.end[node] = filled
        filled += elements + elements // LAZINESS
        graph.limit[node] = filled
    for f in range(len(active)):
        for node in graph.members[graph.start[f] : graph.start[f + 1]]:
            graph.elements[graph.end[node]] = f
            graph.end[node] += 1
            graph.degree[node] += graph.size[f] - graph.width[node]
    for node in range(len(graph.width) - 1, -1, -1):
        if graph.end[node] > graph.first[node]:
            _enlist(graph, node, graph.degree[node])
            count += 1
    return count


@inlined
def _enlist(graph: _Graph, node: int, degree: int) -> int:
    """Returns the head of its ring."""
    head = min(len(graph.width) + degree, len(graph.later) - 1)
    graph.degree[node] = head - len(graph.width)
    graph.later[node] = graph.later[head]
    graph.earlier[node] = head
    graph.earlier[graph.later[head]] = node
    graph.later[head] = node
    return head


@inlined
def _delist(graph: _Graph, node: int) -> None:
    graph.later[graph.earlier[node]] = graph.later[node]
    graph.earlier[graph.later[node]] = graph.earlier[node]


@bare
def _eliminate(graph: _Graph, given: int, count: int, order: Ints, heads: Ints, height: Ints) -> int:
    """Returns the number of panels, or -1 if `members` is too short for them."""
    done, new, head = 0, given, len(graph.width)
    while done < count:
        if graph.start[new] + count > len(graph.members):
            return -1
        while graph.later[head] == head:
            head += 1
        order[done] = graph.later[head]
        joined = graph.members[graph.start[new] : _merge(graph, order[done], new)]
        done, kept, size = done + 1, 0, 0
        for node in joined:
            if graph.end[node] == graph.limit[node]:
                _compare(graph, node, new)
        for node in joined:
            if graph.end[node] == graph.limit[node] and not _tidy(graph, node):
                order[done] = node
                done += 1
            else:
                joined[kept], graph.elements[graph.end[node]] = node, new
                graph.end[node] += 1
                kept, size = kept + 1, size + graph.width[node]
        for node in joined[:kept]:
            head = min(head, _enlist(graph, node, graph.degree[node] + size - graph.width[node]))
        graph.size[new], graph.start[new + 1] = size, graph.start[new] + kept
        height[new - given], heads[new - given + 1] = size, done
        new += 1
    return new - given


@inlined
def _merge(graph: _Graph, pivot: int, new: int) -> int:
    """Lists the other nodes of the pivot's elements as the new element's. Returns where they end."""
    filled = graph.start[new]
    _delist(graph, pivot)
    for element in graph.elements[graph.first[pivot] : graph.end[pivot]]:
        if graph.size[element]:
            graph.size[element] = 0
            for node in graph.members[graph.start[element] : graph.start[element + 1]]:
                if graph.mark[node] != new and node != pivot:
                    graph.mark[node], graph.members[filled] = new, node
                    _delist(graph, node)
                    filled += 1
    return filled


@inlined
def _compare(graph: _Graph, node: int, new: int) -> None:
    for element in graph.elements[graph.first[node] : graph.end[node]]:
        if graph.compared[element] != new:
            graph.compared[element], graph.outside[element] = new, graph.size[element]
        graph.outside[element] -= graph.width[node]


@inlined
def _tidy(graph: _Graph, node: int) -> int:
    """Drops the node's elements that have merged or lie within the new one. Returns how many are left."""
    first, kept, degree = graph.first[node], 0, 0
    for element in graph.elements[first : graph.end[node]]:
        if graph.outside[element] > 0:
            graph.elements[first + kept] = element
            kept, degree = kept + 1, degree + graph.outside[element]
        else:
            graph.size[element] = 0
    graph.end[node], graph.limit[node] = first + kept, first + kept + 1 + kept // LAZINESS
    graph.degree[node] = min(graph.degree[node], degree)
    return kept
