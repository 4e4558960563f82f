"""From a Gaussian over landmarks, in information form, to the fewest and shortest rows that still say it."""

from dataclasses import dataclass, replace

import numpy as np
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import connected_components, depth_first_order, dijkstra

from driftmap.engines.clustered.summaries.blocks import UNUSED, Blocks, Shapes
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints

_MOST_SUPPORT = 40
_DRAWS = 16
_PASSES = 3  # The last blocks lean on earlier nodes, which leaves a little over from each pass.
_STRONG = 1e-3  # A coupling, over the root of its two diagonal entries, that marks neighbours.
_EMPTY_PIVOT = 1e-8  # Of the diagonal before any elimination. Less is what rounding leaves of rigid motion.


@dataclass(frozen=True)
class Normal:
    """The cost ½ δᵀ hessian δ + gradient · δ, for moves δ of some nodes from `points`."""

    group: Group
    ids: Ints
    points: Floats
    hessian: Floats
    gradient: Floats  # (nodes, dim)

    @property
    def couplings(self) -> Floats:
        """By pair of nodes: the largest entry of the Hessian."""
        dim = self.group.dim
        return np.maximum.reduce(
            [np.abs(self.hessian[i::dim, j::dim]) for i in range(dim) for j in range(dim)]
        )


@dataclass(frozen=True)
class Triangle:
    blocks: Blocks
    gradient: Floats  # What the residuals must give, whatever is done to the rows.
    spreads: Floats  # By block: how far its shape strays, as the root of its coordinates' summed variances.

    @classmethod
    def of(cls, normal: Normal, tolerance: float) -> "Triangle":
        """Each row is cut short while that is wrong by under `tolerance` of a sigma."""
        order = _leaves_first(normal)
        exact = _eliminated(normal, order)
        draws = _draws(exact)
        blocks = _trimmed(exact, draws, tolerance)
        gathered = draws[blocks.support].reshape(len(draws), -1, _DRAWS).swapaxes(1, 2)
        spreads = np.sqrt((Shapes(blocks).coordinates(gathered) ** 2).sum(axis=2).mean(axis=1))
        return cls(blocks, normal.gradient[order], spreads)

    def residuals_for(self, blocks: Blocks) -> Floats:
        """The residuals with which rows like these give exactly the true gradient."""
        left, residuals = self.gradient.copy(), np.zeros_like(self.gradient)
        supports, inverses = [row[row != UNUSED] for row in blocks.support], _own_inverses(blocks)
        for _ in range(_PASSES):
            for node in range(len(left)):
                if np.abs(step := left[node] @ inverses[node]).max() > 1e-6:
                    residuals[node] += step
                    left[supports[node]] -= (step @ blocks.rows[node]).reshape(-1, len(step))[
                        : len(supports[node])
                    ]
        return residuals


def _own_inverses(blocks: Blocks) -> Floats:
    return np.linalg.pinv(blocks.rows[:, :, : blocks.group.dim], rcond=1e-6)


def _leaves_first(normal: Normal) -> Ints:
    """Along the tunnels from their far ends, one branch at a time, so that elimination causes little fill."""
    count, sizes = len(normal.ids), normal.couplings
    a, b = np.nonzero(sizes)
    weak = sizes[a, b] < _STRONG * np.sqrt(sizes[a, a] * sizes[b, b])
    lengths = (np.linalg.norm(normal.points[a] - normal.points[b], axis=1) + 0.01) * np.where(weak, 1e3, 1)
    graph = csr_matrix((lengths, (a, b)), shape=(count, count))
    starts = np.unique(connected_components(graph, directed=False)[1], return_index=True)[1]
    order = np.argsort(-dijkstra(graph, indices=starts, min_only=True), kind="stable")
    # The elimination tree, under one made-up root. Any order that keeps children first gives the same rows.
    coupled, parents = sizes[np.ix_(order, order)] > 0, np.full(count, count)
    for node in range(count):
        if len(later := node + 1 + np.flatnonzero(coupled[node, node + 1 :])):
            parents[node] = later[0]
            coupled[later[0], later] = True
    tree = csr_matrix((np.ones(count), (parents, np.arange(count))), shape=(count + 1, count + 1))
    return order[depth_first_order(tree, count, return_predecessors=False)[:0:-1]]


def _eliminated(normal: Normal, order: Ints) -> Blocks:
    """Cholesky's method, a node at a time. A block's support is in order of weight."""
    (count, dim), points = normal.points.shape, normal.points[order]
    slots = (order[:, None] * dim + np.arange(dim)).ravel()
    left = normal.hessian[np.ix_(slots, slots)]
    floors = _EMPTY_PIVOT * left.diagonal().reshape(count, dim).max(axis=1)
    most = min(_MOST_SUPPORT, count)
    support, rows = np.full((count, most), UNUSED), np.zeros((count, dim, most, dim))
    for node in range(count):
        own = left[node * dim : (node + 1) * dim].reshape(dim, count, dim)
        nodes = np.append(node, node + 1 + np.flatnonzero(own[:, node + 1 :].any(axis=(0, 2))))
        weights, axes = np.linalg.eigh(own[:, node])
        scales = np.where(weights > floors[node], np.maximum(weights, floors[node]) ** -0.5, 0.0)
        block = (axes * scales).T[::-1] @ own[:, nodes].reshape(dim, -1)
        slots = (nodes[:, None] * dim + np.arange(dim)).ravel()
        left[np.ix_(slots, slots)] -= block.T @ block
        block = block.reshape(dim, -1, dim)
        ranked = np.append(0, 1 + np.argsort(-np.abs(block[:, 1:]).max(axis=(0, 2))))[:most]
        support[node, : len(ranked)], rows[node, :, : len(ranked)] = nodes[ranked], block[:, ranked]
    for node in np.flatnonzero(support[:, dim] == UNUSED).tolist():  # Fewer would have no frame.
        held = support[node][support[node] != UNUSED]
        before = [other for other in range(node - 1, -1, -1) if other not in held][: dim + 1 - len(held)]
        support[node, len(held) : len(held) + len(before)] = before
    flat = rows.reshape(count, dim, -1)
    return Blocks(normal.group, normal.ids[order], points, support, flat, np.zeros((count, dim)))


def _draws(blocks: Blocks) -> Floats:
    """(nodes, dim, draws) errors with the Gaussian's covariance, but for a rigid motion."""
    count, dim = blocks.points.shape
    noise = np.random.default_rng(0).standard_normal((count, dim, _DRAWS))
    draws = np.zeros((count, dim, _DRAWS))
    for node, inverse in reversed(list(enumerate(_own_inverses(blocks)))):
        draws[node] = inverse @ (
            noise[node] - blocks.rows[node] @ draws[blocks.support[node]].reshape(-1, _DRAWS)
        )
    return draws


def _trimmed(exact: Blocks, draws: Floats, tolerance: float) -> Blocks:
    wanted, dim, most = exact.times(draws), exact.group.dim, exact.support.shape[1]
    support, rows = exact.support.copy(), exact.rows.copy()
    open_ = np.ones(len(support), dtype=bool)
    for kept in range(dim + 1, most + 1):
        short = replace(exact, support=exact.support[:, :kept], rows=exact.rows[:, :, : kept * dim]).at(
            exact.points
        )
        errors = np.sqrt(((short.times(draws) - wanted) ** 2).mean(axis=2).max(axis=1))
        chosen = open_ & ((errors < tolerance) | (kept == most))
        support[chosen, kept:], rows[chosen] = UNUSED, 0.0
        rows[chosen, :, : kept * dim] = short.rows[chosen]
        if not (open_ := open_ & ~chosen).any():
            break
    return replace(exact, support=support[:, :kept], rows=rows[:, :, : kept * dim])
