"""The one cost by which explanations of the same claims are compared: χ², plus a price for each mistake.

The gates say which sets of candidates can be in together. Of two such sets the cheaper is believed. A mistake
is one event, however many measurements it spoils, and costs several gates: so the fewest mistakes win, and χ²
decides among equals. journal/one-cost.md has the cases that fix the order of the prices.
"""

import numpy as np
from scipy.spatial import KDTree

from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.runs import RUN, far_sightings
from driftmap.outliers.gating.state import State
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.joining import IN_VIEW_M, may_be_misread

# In gates of a whole pose. Any two mistakes cost more than any one.
ANCHOR = 6.0  # A prior or a survey.
STEP = 5.7  # One that is in doubt. It ties with an anchor, and with a tag.
TAG = 5.35  # It has moved, or a body has misread it. That is too common to put a prior in question.
FEW_STRAYS = 4  # Failed lone sightings, far from their tags. Among more, two may well agree by chance.
TRACK = 1.0  # Each further one of a tag in two places. It is one event, but no track that passes may go.
CLOSURE, FOLLOWER = 3.5, 0.5  # The first of each `RUN` in a row, and each of the others.
RUN_M = 10.0  # Closures between two paths are in a row if both their ends are this near.
TIE = 0.5  # Explanations that are closer than this are both covered. It is odds of 2,000 to 1, or more.


def unit_of(state: State, scale: float) -> float:
    """A gate, in χ², where the variances are that many times the stated."""
    return scale * gate(state.backbone.problem.group.dof)


def cost(state: State, discordant: Bools, scale: float) -> float:
    """In gates. A point between two frames is a hinge, and no mistake unless `discordant` or misread."""
    candidates, unit = state.candidates, unit_of(state, scale)
    mistaken = np.flatnonzero(_are_mistakes(state, discordant))
    # Sightings share one price, so each also pays for the χ² that it would have brought, and as much again.
    rows = state.backbone.problem.claim_rows[candidates.claim[~state.on & candidates.sighting]].sum()
    return float((state.tester.cost + 2 * scale * rows) / unit + prices(state, mistaken).sum())


def cost_of_hinges(state: State, discordant: Bools) -> float:
    """What sound sightings of hinges pay in that beyond their own χ², which a track in a piece does not."""
    are_sound = state.across & ~state.on & state.candidates.sighting & ~_are_mistakes(state, discordant)
    rows = state.backbone.problem.claim_rows[state.candidates.claim[are_sound]].sum()
    return float(rows / unit_of(state, 1.0))


def _are_mistakes(state: State, discordant: Bools) -> Bools:
    is_mistake = state.failed | state.across & (state.candidates.rigid | discordant)
    hinges = np.flatnonzero(state.across & ~is_mistake)
    is_mistake[hinges] = may_be_misread(state.backbone, hinges, state.solution.values, state.frames)
    return is_mistake


def prices(state: State, among: Ints) -> Floats:
    """Of each of those candidates, if they are all out."""
    candidates, price = state.candidates, _alone(state)[among]
    closures = np.flatnonzero(candidates.closure[among])
    if len(closures) > 1:
        run = _runs(state, among[closures])
        order = np.argsort(run, kind="stable")
        place = np.arange(len(run)) - np.searchsorted(run[order], run[order])
        price[closures[order[place % RUN > 0]]] = FOLLOWER
    return price


def benefit(state: State, against: Ints, among: Ints, are_tested: Bools | bool) -> float:
    """What those candidates are worth in a tie `against` an anchor, beyond their prices, if they fit without.

    Tags are cheap since they often move or are misread. But a wrong id lies at another tag's spot, or far
    from its own, and a moved tag's track seldom passes a test. Anything else is as rare as a false anchor.
    So is a false run of closures that passes once a survey has gone, since that frees only part of a pose.
    """
    if not len(anchors := against[state.candidates.near[against] == 0]):
        return 0.0
    run = among[state.candidates.closure[among] & are_tested & ~state.candidates.rigid[anchors].any()]
    of_run = max(ANCHOR - prices(state, run).sum(), 0.0) if len(run) else 0.0
    tags = among[state.candidates.sighting[among] | (state.candidates.end[among] < 0) & are_tested]
    gaps = np.subtract(*state.backbone.matched_points(state.solution.values, tags))
    tags = tags[np.linalg.norm(gaps, axis=1) < IN_VIEW_M]
    tags = tags[~may_be_misread(state.backbone, tags, state.solution.values, state.frames)]
    return float(prices(state, tags).sum() * (ANCHOR / TAG - 1) + of_run)


def strays(state: State, discordant: Bools) -> Bools:
    """The only sightings of their tags that are far from them, if there are so many that some will agree."""
    found = state.across & discordant & state.candidates.sighting
    found[far_sightings(state)] = True
    found &= _alone(state) == TAG
    return found & (found.sum() > FEW_STRAYS)


def _runs(state: State, closures: Ints) -> Ints:
    """For each, the first in its row. Neither ids nor nodes tell that, since both come at any rate."""
    backbone = state.backbone
    ends = np.sort(np.column_stack([state.candidates.near[closures], state.candidates.far[closures]]))
    places = backbone.poses[ends, : backbone.given.group.dim].reshape(len(ends), -1) / RUN_M
    points = np.hstack([places, 2 * backbone.body[ends], 2 * backbone.ends.robots_of(ends)])
    pairs = KDTree(points).query_pairs(1.0, p=np.inf, output_type="ndarray")
    return forest.joined(np.arange(len(closures)), *pairs.T)


def _alone(state: State) -> Floats:
    candidates, body, landmark = state.candidates, state.backbone.body, state.backbone.landmark
    price = np.select(
        [candidates.near == 0, candidates.alone, candidates.rigid], [ANCHOR, STEP, CLOSURE], TAG
    )
    seen = np.flatnonzero(candidates.sighting)
    far = candidates.far[seen]
    what = np.where(far < state.backbone.given.pose_count, body[far], far)
    _, track, sightings = np.unique(
        body[candidates.near[seen]] * len(body) + what, return_inverse=True, return_counts=True
    )
    price[seen] /= sightings[track]
    # A survey or a sighting of a tag in two places may mean the other, so it is no further mistake.
    two_placed = landmark[candidates.far[state.failed & (candidates.end < 0)]]
    is_single = (candidates.near == 0) | candidates.sighting
    price[is_single & np.isin(landmark[candidates.far], two_placed)] = 0.0
    tracks = np.flatnonzero((candidates.end < 0) & np.isin(landmark[candidates.far], two_placed))
    shares = state.failed[tracks] / np.bincount(two_placed)[landmark[candidates.far[tracks]]]
    price[tracks] = TRACK + (TAG - TRACK) * shares
    return price
