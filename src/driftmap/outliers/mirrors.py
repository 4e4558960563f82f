"""Takes the better side where ranges alone hold a landmark, and notes the other if it is nearly as good.

From a straight path, or in space from a level one, a place and its mirror image fit the same ranges. Each is
a minimum of the cost, and the path bends a little to suit either, so only a solve says which is the lower.
Hinges that another frame holds in shape, such as one wall of tags, can only change sides together.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import combinations

import numpy as np

from driftmap.gaussian import effort, regular
from driftmap.gaussian.factor import Claim, Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import ints
from driftmap.gaussian.solver import solve
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.axles import Axle
from driftmap.outliers.gating.resection import as_seen
from driftmap.outliers.gating.state import FINAL_STEPS
from driftmap.outliers.hypotheses.conflicts import OtherAnswers
from driftmap.outliers.linkage import linked
from driftmap.outliers.selection import Selection
from driftmap.outliers.structure.ends import ASSUMED_SIGMA_M
from driftmap.outliers.structure.trilateration import APART_M, rough_ends

# Solves; and solves times their claims and nodes. Beyond that, a side stays as odometry alone chose it.
_MOST_SOLVES, _MOST_WORK = 64, 200_000
_MOST_SHAPES = 16  # Two frames have four pairs of sides for a straight wall, and for any loose tag on it.
_FEW = 5  # Among so few, one that ties only together with others is tried too.
_HOPELESS = 100.0  # In gates: the χ² of a mirror image that no bending of the path would redeem.
_ROUNDING = 1e-4  # In χ².


def sided(selection: Selection, axles: Sequence[Axle]) -> tuple[Selection, set[Claim]]:
    """With its linkages closed too, unless some hinges' ranges are false. Those came in with no test."""
    frames = selection.inliers.frames
    ends = {node: own for node, own in rough_ends(selection.solution).items() if frames[node] != NOWHERE}
    if not ends or len(selection.solution.loose):
        return linked(selection, axles), set()
    sides = _Sides(selection, ends)
    walls = sides.walls()
    sides.try_flips(sorted(ends.keys() - {node for wall in walls for node in wall}))
    for wall in walls:
        sides.try_together(wall, axles)
    values = sides.seated(walls)
    return (
        (selection, false)
        if (false := sides.refuted(values))
        else (sides.closed(walls, values, axles), false)
    )


class _Sides:
    def __init__(self, selection: Selection, ends: dict[int, Ints]) -> None:
        problem = selection.solution.problem
        self._best, self._problem, self._dim, self._ends = selection, problem, problem.group.dim, ends
        scale = max([selection.inliers.scale, *selection.miscalibration.correction.variances.values()])
        self._tie = scale * gate(self._dim)

    def walls(self) -> list[dict[int, int]]:
        """For each frame with several such hinges: their nodes, and those of the frame that shares most."""
        keys, frames = self._problem.keys, self._best.inliers.frames
        shared: dict[tuple[int, int], dict[int, int]] = {}
        for copy, hinge in enumerate(keys.copies.tolist(), len(frames) - len(keys.copies)):
            own, other = (copy, hinge) if copy in self._ends else (hinge, copy)
            is_sound = keys.landmarks[hinge - keys.pose_count] not in self._best.disputed
            if own in self._ends and is_sound and frames[other] not in (frames[own], NOWHERE):
                shared.setdefault((frames[own], frames[other]), {})[own] = other
        most = {frame: wall for (frame, _), wall in sorted(shared.items(), key=lambda item: len(item[1]))}
        return [wall for wall in most.values() if len(wall) > 1]

    def try_flips(self, nodes: list[int]) -> None:
        listed, excess = {node for node, *_ in self._best.elsewhere}, {x: self._excess(x) for x in nodes}
        nodes = [x for x in nodes if excess[x] < (np.inf if x in listed else _HOPELESS * self._tie)]
        nodes.sort(key=excess.__getitem__)
        solves = min(_MOST_WORK // (len(self._problem.claims) + self._problem.node_count), _MOST_SOLVES)
        minima = [(_chi2(self._best), self._best.inliers.values)]
        for _, some in zip(range(solves), self._flips(nodes, excess), strict=False):
            if not effort.may_try("mirror images"):
                break
            if trial := self._flipped(some):
                minima.append((_chi2(trial), trial.inliers.values))
                if len(some) == 1 and self._is_apart(some[0], trial.inliers.values[some[0], : self._dim]):
                    excess[some[0]] = abs(_chi2(trial) - _chi2(self._best))
                    listed.discard(some[0])
                if _chi2(trial) < _chi2(self._best) - _ROUNDING:
                    self._best = trial
        tied = np.array([values for chi2, values in minima if chi2 - _chi2(self._best) < self._tie])
        places = [x for x in self._best.elsewhere if x[0] in listed or self._is_open(x[0], excess)]
        for node, points in zip(nodes, tied[:, nodes, : self._dim].swapaxes(0, 1), strict=True):
            here = self._best.inliers.values[node, : self._dim]
            rivals = [*points, *(self._mirrored([node]) if excess[node] < self._tie else ())]
            other = max(rivals, key=lambda point: float(np.linalg.norm(point - here)))
            reach_m = np.linalg.norm(other - here) / 2
            if self._is_apart(node, other) and all(
                x[0] != node or np.linalg.norm(x[1] - other) > reach_m for x in places
            ):
                places.append((node, other, ASSUMED_SIGMA_M))
        self._best = self._covering_paths(replace(self._best, elsewhere=places), tied)

    def _covering_paths(self, selection: Selection, tied: Floats) -> Selection:
        """Paths bend to suit each minimum that ties, and maybe by more than their error bars."""
        solution, group, poses = (
            selection.solution,
            self._problem.group,
            np.arange(len(self._problem.keys.poses)),
        )
        spreads = solution.marginals.of_poses(poses) + _ROUNDING**2 * np.eye(group.dof)
        weights, columns = regular.inverse(selection.inliers.scale * spreads), []
        for values in tied:
            moves = np.zeros((len(values), group.dof))
            moves[poses] = group.difference(solution.values[poses], values[poses])
            if np.einsum("ni,nij,nj->n", moves[poses], weights, moves[poses]).max() > gate(group.dof):
                columns.append(moves.reshape(-1, 1))
        if not columns:
            return selection
        others = OtherAnswers(solution, [], [], columns)
        return replace(selection, others=others.joined(selection.others))

    def try_together(self, wall: dict[int, int], axles: Sequence[Axle]) -> None:
        """Where the other frame has ranges alone too: puts its landmarks on the sides that suit both."""
        listed, values = {node for node, *_ in self._best.elsewhere}, self._best.inliers.values
        if not (unsure := [node for node in wall.values() if node in listed and node in self._ends]):
            return
        nodes, minima = np.array([*wall.items()]), list[Selection | None]()
        places = np.stack([values[nodes, : self._dim]] * 2, axis=2)
        for node in (*wall, *unsure):
            places[nodes == node, 1] = self._mirrored([node])
        for points in _congruent(places):
            if minima and not effort.may_try("mirror images"):
                break
            (start := values.copy())[nodes, : self._dim] = points
            minima.append(self._linked(start, axles, [wall]))
        if not (linkage := min(minima, key=_chi2)):
            return
        more = linkage.solution.problem.pose_count - self._problem.pose_count
        found = np.delete(linkage.inliers.values, len(self._problem.keys.poses) + np.arange(more), axis=0)
        others = [(node, self._mirrored([node], found)[0], ASSUMED_SIGMA_M) for node in unsure]
        others += [place for place in self._best.elsewhere if place[0] not in unsure]
        if solved := self._solved(found, self._best.solution.inside):
            self._best = replace(solved, elsewhere=others)

    def seated(self, walls: list[dict[int, int]]) -> Floats:
        """Values with each wall in the other frame's shape."""
        values = self._best.inliers.values.copy()
        for wall in walls:
            ends, points = (
                [self._ends[x] for x in wall],
                self._best.inliers.values[[*wall.values()], : self._dim],
            )
            values[[*wall], : self._dim] = as_seen(self._best.solution, ends, points)[0]
        return values

    def refuted(self, values: Floats) -> set[Claim]:
        """The worst go first, since they strain the others."""
        problem, inside = self._problem, self._best.solution.inside.copy()
        copies = range(problem.node_count - len(problem.keys.copies), problem.node_count)
        claims = problem.end_claim[ints(end for node in copies for end in self._ends.get(node, ()))]
        claims = claims[problem.of_kind(Kind.DOUBTFUL)[claims]]
        chi2 = self._best.solution.chi2[claims]
        while chi2.max(initial=0.0) > self._tie and (found := self._solved(values, inside)):
            values, chi2 = found.inliers.values, found.solution.chi2[claims] * inside[claims]
            inside[claims[chi2 > max(self._tie, chi2.max() / 4)]] = False
        return {problem.claims[claim] for claim in claims[~inside[claims]].tolist()}

    def closed(self, walls: list[dict[int, int]], values: Floats, axles: Sequence[Axle]) -> Selection:
        """With each wall on its better side, if it fits on either."""
        best, rivals = self._linked(values, axles, walls), list[tuple[int, Floats]]()
        for nodes in map(list, walls):
            if not effort.may_try("mirror images"):
                break
            other = values.copy()
            other[nodes, : self._dim] = self._mirrored(nodes, values)
            gain = _chi2(best) - _chi2(trial := self._linked(other, axles, walls))
            if gain > 0:
                best, values, other = trial, other, values
            if abs(gain) < self._tie:
                rivals += zip(nodes, other[nodes, : self._dim], strict=True)
        if best is None:
            return linked(self._best, axles)
        more = best.solution.problem.pose_count - self._problem.pose_count  # A linkage's poses come first.
        places = [x for x in best.elsewhere if not any(x[0] - more in wall for wall in walls)]
        return replace(best, elsewhere=places + [(x + more, point, ASSUMED_SIGMA_M) for x, point in rivals])

    def _flips(self, nodes: list[int], excess: dict[int, float]) -> Iterator[list[int]]:
        """All the nodes, each alone, and then the other sets. A gain starts it again."""
        start = None
        while start is not self._best:
            start, tried = self._best, {frozenset(nodes)}
            yield from [nodes] * (len(nodes) > 1)
            yield from ([node] for node in nodes)
            for some in self._sets(nodes, [node for node in nodes if excess[node] < self._tie]):
                if start is not self._best:
                    break
                if frozenset(some) not in tried:
                    tried.add(frozenset(some))
                    yield some

    def _sets(self, nodes: list[int], tied: list[int]) -> Iterator[list[int]]:
        """All that tie singly; all before or beyond a point of the path; and ever larger sets that tie.

        Paths bend to suit their landmarks. So a row of those may change sides, though none of them can alone.
        """
        yield from [tied] * (1 < len(tied) < len(nodes))
        problem = self._problem
        row = sorted(nodes, key=lambda node: problem.anchor[problem.end_claim[self._ends[node]]].min())
        for cut in range(1, len(row)):
            yield from (some for some in (row[:cut], row[cut:]) if len(some) > 1)
        pool = nodes if len(tied) > 1 and len(nodes) <= _FEW else tied
        yield from ([*some] for size in range(2, len(pool)) for some in combinations(pool, size))

    def _is_open(self, node: int, excess: dict[int, float]) -> bool:
        is_disputed = self._problem.keys.ids_of(ints([node]))[0] in self._best.disputed
        return is_disputed or excess[node] < self._tie

    def _is_apart(self, node: int, point: Floats) -> bool:
        return bool(np.linalg.norm(self._best.inliers.values[node, : self._dim] - point) > APART_M)

    def _mirrored(self, nodes: list[int], values: Floats | None = None) -> Floats:
        """Through the line or plane that is nearest to the poses which see them."""
        values = self._best.inliers.values if values is None else values
        claims = self._problem.end_claim[np.concatenate([self._ends[node] for node in nodes])]
        poses, points = values[self._problem.anchor[claims], : self._dim], values[nodes, : self._dim]
        poses, middle = poses - poses.mean(axis=0), poses.mean(axis=0)
        normal = np.linalg.eigh(poses.T @ poses)[1][:, 0]
        return points - 2 * np.outer((points - middle) @ normal, normal)

    def _excess(self, node: int) -> float:
        """What the mirror image adds to the χ² of its sightings, from their poses as they are."""
        problem, ends, values = self._problem, self._ends[node], self._best.inliers.values
        if not self._is_apart(node, point := self._mirrored([node])[0]):
            return np.inf
        claims, stated = problem.end_claim[ends], problem.end_value[ends, : self._dim]
        gaps = problem.group.polar_residual(
            values[problem.anchor[claims]], np.tile(point, (len(ends), 1)), stated
        )[0]
        factors = (problem.claims[claim].factor for claim in claims.tolist())
        chi2 = sum(np.square(x.root @ gap).sum() for x, gap in zip(factors, gaps, strict=True) if x)
        return float(chi2 - self._best.solution.chi2[claims].sum())

    def _flipped(self, nodes: list[int]) -> Selection | None:
        values = self._best.inliers.values.copy()
        values[nodes, : self._dim] = [self._mirrored([node])[0] for node in nodes]
        return self._solved(values, self._best.solution.inside)

    def _solved(self, values: Floats, inside: Bools) -> Selection | None:
        best = self._best
        inside = inside & (best.inliers.frames[self._problem.anchor] != NOWHERE)
        solution = solve(self._problem, values, inside, best.inliers.frames, max_steps=FINAL_STEPS)
        if not solution.converged or len(solution.loose):
            return None
        others = best.others and best.others.carried_to(solution, np.arange(len(values)))
        return replace(
            best, inliers=replace(best.inliers, values=solution.values), solution=solution, others=others
        )

    def _linked(self, values: Floats, axles: Sequence[Axle], walls: list[dict[int, int]]) -> Selection | None:
        start = replace(self._best, inliers=replace(self._best.inliers, values=values))
        found = linked(start, axles, ints(node for wall in walls for pair in wall.items() for node in pair))
        return None if found is start else found


def _congruent(places: Floats) -> Floats:
    """From places by landmark, frame and side: the choices in which the two shapes are most alike."""
    chosen, misfits = np.empty((1, 0, 2, places.shape[-1])), np.zeros(1)
    for own in places:
        options = own[[0, 1], [[0, 0], [0, 1], [1, 0], [1, 1]]]
        lengths = np.linalg.norm(chosen[:, None] - options[:, None], axis=-1)
        totals = (misfits[:, None] + (np.diff(lengths) ** 2).sum(axis=(2, 3))).ravel()
        before, option = np.divmod(best := totals.argsort(kind="stable")[:_MOST_SHAPES], len(options))
        chosen, misfits = np.concatenate([chosen[before], options[option, None]], axis=1), totals[best]
    return chosen


def _chi2(selection: Selection | None) -> float:
    return 2 * selection.solution.point.cost if selection else 1e30
