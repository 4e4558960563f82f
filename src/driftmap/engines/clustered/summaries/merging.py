"""Adds several owners' Gaussians, so that a tunnel which many have driven is stated once."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy.cluster.hierarchy import DisjointSet
from scipy.linalg import solve

from driftmap.engines.clustered.summaries.blocks import UNUSED, Blocks
from driftmap.engines.clustered.summaries.triangle import Normal
from driftmap.model.arrays import Ints

_SAME_PLACE_M = 0.15  # Owners that put a landmark further apart believe other maps, or use other frames.
_TETHER = 0.1  # Per square metre. It only picks a frame for the common chart.


def merged(parts: Sequence[Blocks]) -> Normal:
    """The sum, about the one shape that is nearest to all that the owners believe."""
    blocks = _end_to_end(parts)
    _, firsts, nodes = np.unique(_identified(blocks), return_index=True, return_inverse=True)
    # All rows must be blind to the same rigid motions, or a large turn would pass for a change of shape.
    points = blocks.points[firsts]
    rows = blocks.at(points[nodes]).matrix(nodes)
    misfit = blocks.times(blocks.points - points[nodes]).ravel()
    stiffness = (rows.T @ rows).toarray() + _TETHER * np.eye(points.size)
    points = points + solve(stiffness, rows.T @ misfit, assume_a="pos", overwrite_a=True).reshape(
        points.shape
    )
    blocks = blocks.at(points[nodes])
    rows = blocks.matrix(nodes)
    gradient = (rows.T @ blocks.residuals.ravel()).reshape(points.shape)
    return Normal(blocks.group, blocks.ids[firsts], points, (rows.T @ rows).toarray(), gradient)


def _end_to_end(parts: Sequence[Blocks]) -> Blocks:
    most, start, padded = max(part.support.shape[1] for part in parts), 0, []
    for part in parts:
        extra = most - part.support.shape[1]
        support = np.where(part.support == UNUSED, UNUSED, part.support + start)
        support = np.pad(support, [(0, 0), (0, extra)], constant_values=UNUSED)
        rows = np.pad(part.rows, [(0, 0), (0, 0), (0, extra * part.group.dim)])
        padded.append((part.ids, part.points, support, rows, part.residuals))
        start += len(part.ids)
    ids, points, support, rows, residuals = map(np.concatenate, zip(*padded, strict=True))
    return replace(parts[0], ids=ids, points=points, support=support, rows=rows, residuals=residuals)


def _identified(blocks: Blocks) -> Ints:
    """For each node, the one that it becomes. Copies are joined rigidly, and never into a loop."""
    count, ids = len(blocks.ids), blocks.ids.tolist()
    same, bodies = DisjointSet(range(count)), DisjointSet(range(count))
    beside: list[set[int]] = [set() for _ in range(count)]
    for support in blocks.support.tolist():
        nodes = [node for node in support if node != UNUSED]
        for node in nodes:
            beside[node].update(nodes)
            bodies.merge(node, nodes[0])
    copies: defaultdict[int, list[int]] = defaultdict(list)
    for node, landmark in enumerate(ids):
        copies[landmark].append(node)

    def agree(a: int, b: int) -> bool:
        return ids[a] == ids[b] and float(np.abs(blocks.points[a] - blocks.points[b]).max()) < _SAME_PLACE_M

    def zip_up(a: int, b: int) -> None:
        """Joins the two, then their neighbours, for as far as the tunnel is shared."""
        pairs = [(a, b)]
        while pairs:
            a, b = pairs.pop()
            if not same.connected(a, b):
                pairs += alike(a, b)
                around = beside[same[a]] | beside[same[b]]
                same.merge(a, b)
                beside[same[a]] = around

    def alike(a: int, b: int) -> list[tuple[int, int]]:
        theirs = {ids[node]: node for node in beside[same[b]]}
        ours = {ids[node]: node for node in beside[same[a]]}
        pairs = [(ours[landmark], theirs[landmark]) for landmark in ours.keys() & theirs.keys()]
        return [pair for pair in pairs if agree(*pair)]

    for nodes in copies.values():
        for a, b in ((a, b) for place, a in enumerate(nodes) for b in nodes[:place]):
            if same.connected(a, b) or not agree(a, b):
                continue
            if not bodies.connected(a, b):
                if len(alike(a, b)) > blocks.group.dim:
                    bodies.merge(a, b)
                    zip_up(a, b)
            elif {same[node] for node in beside[same[a]]} & {same[node] for node in beside[same[b]]}:
                zip_up(a, b)
    return np.array([same[node] for node in range(count)])
