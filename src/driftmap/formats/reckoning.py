"""A rough place for every pose and landmark of a data set, from the numbers that have weight."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from heapq import heappop, heappush

import numpy as np

from driftmap.formats.pose_graph import Edge, PoseGraph
from driftmap.formats.weights import Unweighted, weighted_part
from driftmap.geometry import Group
from driftmap.model.arrays import Floats

Node = tuple[bool, int]  # Whether it is a landmark, and its key.
TIES = "prior", "position_prior", "survey"
_FAINT = 1e-9  # The weight of a vertex, which counts only where nothing else does.
_VERTEX_SHARE = 0.01  # Of its rotation, so that noise doesn't decide a turn that the ties hardly feel.


def ends_of(edge: Edge) -> tuple[Node, Node]:
    """A tie to the frame has one node at both ends."""
    return (edge.kind == "survey", edge.first), (edge.landmark is not None, edge.second)


def nearest_rotation(spread: Floats) -> Floats:
    left, _, right = np.linalg.svd(spread)
    left[:, -1] *= np.linalg.det(left @ right)
    return left @ right


class Reckoning:
    """Dead reckoning along the best-measured edges. Each connected part then moves rigidly onto its ties."""

    def __init__(self, graph: PoseGraph, group: Group, free: Mapping[int, Unweighted]) -> None:
        self._graph, self._group, self._free = graph, group, free
        self.rotations: dict[Node, Floats] = {}
        self.positions: dict[Node, Floats] = {}
        self.roots: dict[Node, Node] = {}  # Of each one's part: its smallest pose.
        for node, edge, is_forward in self._walk(("between",), block=1):
            self.rotations[node] = self._rotation_by(edge, is_forward) if edge else np.eye(group.dim)
        for node, edge, is_forward in self._walk(("between", "position"), block=0):
            self.rotations.setdefault(node, np.eye(group.dim))
            self.roots[node], self.positions[node] = node, np.zeros(group.dim)
            if edge:
                start, end = ends_of(edge)
                step, other = self.rotations[start] @ edge.value[: group.dim], start if is_forward else end
                self.roots[node] = self.roots[other]
                self.positions[node] = self.positions[other] + (step if is_forward else -step)
        self.ties: dict[Node, list[int]] = defaultdict(list)  # By root, their places among the edges.
        for i, edge in enumerate(graph.edges):
            if edge.kind in TIES:
                self.ties[self.roots[ends_of(edge)[0]]].append(i)
        placings = {root: self._placing(root) for root in set(self.roots.values())}
        for node, root in self.roots.items():
            turn, shift = placings[root]
            self.rotations[node] = turn @ self.rotations[node]
            self.positions[node] = turn @ self.positions[node] + shift

    def pose(self, node: Node) -> Floats:
        return self._group.pose_of(self.rotations[node], self.positions[node])

    def value_of(self, edge: Edge) -> Floats:
        """What the edge would measure."""
        group, (start, end) = self._group, ends_of(edge)
        if edge.kind in TIES:
            return self.pose(end) if edge.kind == "prior" else self.positions[end]
        if edge.kind == "between":
            return group.between(self.pose(start), self.pose(end))
        return group.to_local(self.pose(start), self.positions[end])

    def _rotation_by(self, edge: Edge, is_forward: bool) -> Floats:
        turn, (start, end) = self._group.rotation(np.array(edge.value)), ends_of(edge)
        return self.rotations[start] @ turn if is_forward else self.rotations[end] @ turn.T

    def _walk(self, kinds: tuple[str, ...], block: int) -> Iterator[tuple[Node, Edge | None, bool]]:
        """Every node, with the edge by which it is reached: the fewest dummies first, then the shortest."""
        edges, around = self._graph.edges, defaultdict[Node, list[int]](list)
        for i, edge in enumerate(edges):
            for node in ends_of(edge):
                around[node] += [i] * (edge.kind in kinds)
        reached = set[Node]()
        for root in sorted(around):
            frontier = [((0, 0), root, -1)]
            while frontier:
                _, node, by = heappop(frontier)
                if node in reached:
                    continue
                reached.add(node)
                yield node, edges[by] if by >= 0 else None, ends_of(edges[by])[1] == node
                for i in around[node]:
                    dummies = self._free[i].ranks[block] if i in self._free else 0
                    rank = 2 * dummies + (edges[i].kind != "between"), abs(edges[i].first - edges[i].second)
                    heappush(frontier, (rank, next(end for end in ends_of(edges[i]) if end != node), i))

    def _placing(self, root: Node) -> tuple[Floats, Floats]:
        group, dim, graph = self._group, self._group.dim, self._graph
        vertex = np.array((None if root[0] else graph.poses.get(root[1])) or group.identity())
        spread, stated, local, weights = np.zeros((dim, dim)), [], [], []
        for i in self.ties[root]:
            edge, free, (node, _) = graph.edges[i], self._free.get(i), ends_of(graph.edges[i])
            axes = group.rotation(np.array(edge.value)) if edge.kind == "prior" else np.eye(dim)
            if edge.kind == "prior":
                spread = spread + axes @ _known_axes(edge, free, dim) @ self.rotations[node].T
            stated.append(edge.value[:dim])
            local.append(self.positions[node])
            weights.append(axes @ weighted_part(edge, free)[:dim, :dim] @ axes.T)
        stated, local = [vertex[:dim].tolist(), *stated], [np.zeros(dim), *local]
        weights = [_FAINT * max([1.0, *map(np.trace, weights)]) * np.eye(dim), *weights]

        def shift_for(turn: Floats) -> Floats:
            pulls = (w @ (at - turn @ own) for w, at, own in zip(weights, stated, local, strict=True))
            return np.linalg.solve(sum(weights), sum(pulls))

        def turn_for(pull: Floats) -> Floats:
            return nearest_rotation(
                pull + max(_VERTEX_SHARE * np.abs(pull).max(), _FAINT) * group.rotation(vertex)
            )

        # A position's dummies are those of the placing so far, so this goes round a few times.
        turn, sizes = turn_for(spread), np.array(list(map(np.trace, weights)))
        own = np.array(local) - sizes @ np.array(local) / sizes.sum()
        for _ in range(5):
            placed = np.array(local) @ turn.T + shift_for(turn)
            known = np.linalg.pinv(weights, hermitian=True, rtol=_FAINT) @ weights
            targets = placed + (known @ (np.array(stated) - placed)[..., None])[..., 0]
            turn = turn_for(spread + ((targets - targets[0]).T * sizes)[:, 1:] @ own[1:] / dim)
        return turn, shift_for(turn)


def _known_axes(edge: Edge, free: Unweighted | None, dim: int) -> Floats:
    """The pose's axes whose directions a prior states, times its weight. A free spin leaves its own axis."""
    weight = float(np.trace(weighted_part(edge, free)[dim:, dim:]))
    if free is None or not free.ranks[1]:
        return weight * np.eye(dim)
    return weight * free.turns if free.ranks[1] == 1 < len(free.turns) else min(weight, 1.0) * np.eye(dim)
