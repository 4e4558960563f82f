"""Runs of false closures, whose members vouch for each other and so pass their own tests."""

import numpy as np
from scipy.spatial import KDTree

from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.state import State
from driftmap.outliers.structure import forest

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


def prices(state: State, among: Ints, penalty: Floats, limit: Floats) -> Floats:
    """What it costs to leave each of those candidates out. One that follows another in a run costs less.

    A step is a candidate only if it is in doubt already, so it gets no allowance for long tails.
    """
    price, followers = penalty[among], _neighbours(state, among)[1]
    steps = (state.candidates.alone & (state.candidates.near > 0))[among]
    price[steps] = limit[among[steps]]
    price[followers] = limit[among[followers]] / 2
    return price


def truncated_cost(state: State, penalty: Floats, limit: Floats) -> float:
    """A claim pays its χ² if it is in, and its price if it is out."""
    return state.tester.cost + float(prices(state, np.flatnonzero(~state.on), penalty, limit).sum())


def short_runs(state: State) -> Ints:
    """By candidate: the first of its run, if that is in and has 2 to `RUN` closures; or else -1."""
    on = np.flatnonzero(state.on & state.candidates.closure)
    run, found = forest.joined(np.arange(len(on)), *_neighbours(state, on)), np.full(len(state.on), -1)
    sizes = np.bincount(run)[run]
    found[on] = np.where((sizes > 1) & (sizes <= RUN), on[run], -1)
    return found


def _neighbours(state: State, among: Ints) -> Ints:
    """(2, n) positions of the closures among those candidates that follow each other in a run."""
    closures = np.flatnonzero((state.candidates.rigid & ~state.candidates.alone)[among])
    if len(closures) < 2:
        return np.empty((2, 0), dtype=np.int64)
    ends = np.sort(np.stack([state.candidates.near, state.candidates.far], axis=1)[among[closures]])
    return closures[KDTree(ends).query_pairs(RUN_GAP, p=np.inf, output_type="ndarray").T]


def unconfirmed(state: State) -> Bools:
    """The closures that join two frames on too little: alone, or as a short run that as many contradict."""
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


def against_surveys(state: State) -> list[tuple[Ints, Ints]]:
    """Each run from one spot that is a body's only link, with the surveys of that body which fail.

    Either may be one mistake, so it is a conflict.
    """
    candidates, body, poses = state.candidates, state.backbone.body, state.backbone.given.keys.poses
    near, far, found = body[candidates.near], body[candidates.far], []
    surveys = state.failed & (candidates.near == 0) & ~candidates.rigid
    for part in np.unique(far[surveys]).tolist():
        links = np.flatnonzero(state.on & ((near == part) != (far == part)))
        if part and 1 < len(links) <= RUN and candidates.closure[links].all():
            ends = np.sort([candidates.near[links], candidates.far[links]], axis=0).tolist()
            spans = ((poses[min(side)], poses[max(side)]) for side in ends)
            if all(a[0] == b[0] and b[1] - a[1] <= RUN * RUN_GAP for a, b in spans):
                found.append((links, np.flatnonzero(surveys & (far == part))))
    return found
