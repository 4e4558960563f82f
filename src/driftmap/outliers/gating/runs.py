"""Runs of false closures, whose members vouch for each other and so pass their own tests."""

import numpy as np
from scipy.spatial import KDTree

from driftmap.gaussian.gate import gate
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.state import State
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.joining import IN_VIEW_M

RUN = 4  # False closures come in runs of up to about this many, so real support is more.
RUN_GAP = 4  # Neighbours in a run have both ends within this many nodes.
LONGEST, NEIGHBOURS, MOST_SEEDS = 6, 11, 4


def worst_run(state: State, suspects: Bools, penalty: Floats, scale: float) -> tuple[float, Ints]:
    """The run near the worst suspects that fails worst as one claim, and by how much χ².

    A run is one mistake, so it is allowed the χ² of one closure, plus what its further rows explain.
    """
    candidates, dof = state.candidates, state.backbone.problem.group.dof
    closures = np.flatnonzero(state.on & candidates.closure)
    closures = closures[state.backbone.problem.claim_rows[candidates.claim[closures]] == dof]
    ends = np.sort(np.stack([candidates.near[closures], candidates.far[closures]], axis=1))
    seeds = np.flatnonzero(suspects[closures])
    worst = 0.0, closures[:0]
    for seed in seeds[np.argsort(-state.tests.chi2[closures[seeds]], kind="stable")[:MOST_SEEDS]]:
        near = np.argsort(np.abs(ends - ends[seed]).sum(axis=1), kind="stable")[:NEIGHBOURS]
        near = closures[near[np.lexsort(ends[near].T[::-1])]]
        claims, stiffness = candidates.claim[near], state.backbone.stiffness[near].max()
        residual, predicted = state.tester.linear(claims)[1], state.solution.predicted(claims[None])[0]
        for size in range(2, min(LONGEST, len(near) - 1) + 1):
            rows = dof * np.arange(len(near) - size + 1)[:, None] + np.arange(dof * size)
            joint = predicted[rows[:, :, None], rows[:, None]]
            chi2 = state.tester.chi2s(residual[rows], joint, np.full(len(rows), stiffness))[0]
            price = penalty[closures[seed]] + scale * (gate(dof * size) - gate(dof))
            first = int(np.argmax(chi2))
            if chi2[first] - price > worst[0]:
                worst = float(chi2[first] - price), near[first : first + size]
    return worst


def short_runs(state: State) -> Ints:
    """By candidate: the first of its run, if that is in and has 2 to `RUN` closures; or else -1."""
    on = np.flatnonzero(state.on & state.candidates.closure)
    run, found = _runs_among(state, on), np.full(len(state.on), -1)
    sizes = np.bincount(run)[run]
    found[on] = np.where((sizes > 1) & (sizes <= RUN), on[run], -1)
    return found


def _runs_among(state: State, closures: Ints) -> Ints:
    """For each of those closures, the position of the first that it is in a row with."""
    ends = np.sort(np.stack([state.candidates.near, state.candidates.far], axis=1)[closures])
    pairs = KDTree(ends).query_pairs(RUN_GAP, p=np.inf, output_type="ndarray")
    return forest.joined(np.arange(len(closures)), *pairs.T)


def far_sightings(state: State) -> Ints:
    """The lone ones that fail, far from their tags."""
    if not len(lone := np.flatnonzero(state.failed & state.candidates.sighting)):
        return lone
    gaps = np.subtract(*state.backbone.matched_points(state.solution.values, lone))
    return lone[np.linalg.norm(gaps, axis=1) > IN_VIEW_M]


def parts(state: State, without: Bools) -> Ints:
    """By node: a label for what all that is in holds together, but for those candidates."""
    candidates, body, inner = state.candidates, state.backbone.body, state.on & ~without
    part = np.where(body == NOWHERE, nodes := np.arange(len(body)), body)
    return forest.joined(nodes, part[candidates.near[inner]], part[candidates.far[inner]])[part]


def unconfirmed(state: State) -> Bools:
    """What joins two frames on too little."""
    return _few_closures(state) | few_sightings(state)


def few_sightings(state: State, surveys: Bools | None = None) -> Bools:
    """A few lone ones that a part hangs from, if as many strays contradict them. Some agree by chance.

    So do those `surveys` of its frame, which disagree with each other, if only some of them are on that part.
    """
    candidates, count = state.candidates, len(state.frames)
    if len(strays := far_sightings(state)) < 2:
        return np.zeros_like(state.on)
    ends = parts(state, ~candidates.rigid)[np.stack([candidates.near, candidates.far])]
    is_lone, is_stray = candidates.sighting & ~candidates.trusted, np.isin(np.arange(len(state.on)), strays)
    lone, others, against = (
        np.bincount(ends[:, some & (ends[0] != ends[1])].ravel(), minlength=count)
        for some in (state.on & is_lone, state.on & ~is_lone, is_stray)
    )
    if surveys is not None:
        own = np.bincount(ends[1, surveys], minlength=count)
        of_frame = np.bincount(state.frames[candidates.far[surveys]], minlength=count)[state.frames]
        against += of_frame * ((own > 0) & (own < of_frame))
    hangs = (others < state.backbone.given.group.dim) & (lone + others <= np.minimum(against, RUN))
    return state.on & is_lone & (ends[0] != ends[1]) & hangs[ends].any(axis=0)


def _few_closures(state: State) -> Bools:
    """One alone, or a short run that as many contradict."""
    candidates, body, count = state.candidates, state.backbone.body, len(state.frames)
    near, far = body[candidates.near], body[candidates.far]
    joining, found = np.flatnonzero(state.on & (near != far)), np.zeros(len(near), dtype=bool)
    if not len(joining):
        return found
    keys = np.minimum(near, far)[joining] * count + np.maximum(near, far)[joining]
    pairs, pair = np.unique(keys, return_inverse=True)
    a, b = pairs // count, pairs % count
    # Closures between the same two poses don't confirm each other.
    poses = np.sort(np.stack([candidates.near[joining], candidates.far[joining]]), axis=0)
    sizes = np.bincount(pair[forest.firsts(poses[0] * count + poses[1])], minlength=len(pairs))
    only_closures = np.bincount(pair, ~candidates.closure[joining]) == 0
    against = np.flatnonzero(state.failed & candidates.rigid & (near != far))
    for cut in np.flatnonzero(
        forest.bridges(count, a, b) & only_closures & (sizes <= max(1, min(RUN, len(against))))
    ):
        if sizes[cut] > 1:
            side = forest.joined(np.arange(count), np.delete(a, cut), np.delete(b, cut))
            if (side[near[against]] != side[far[against]]).sum() < sizes[cut]:
                continue
        found[joining[pair == cut]] = True
    return found
