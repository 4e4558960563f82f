"""Finds the ends that matching has wrongly put in a track with others. Each is then tested by itself."""

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import batches, ints
from driftmap.model.arrays import Ints
from driftmap.outliers.gating.chi_squared import MOST_CHI2
from driftmap.outliers.gating.growth import Growth
from driftmap.outliers.gating.noise import SURE_SIGMAS
from driftmap.outliers.gating.score_test import chi2_of_moves, chi2_of_tracks, squared_pulls
from driftmap.outliers.structure import forest

# A sum's landmark is tested if it pulls this hard, as a χ² with its neighbours held still.
LOCAL_CHI2 = 3.0
FALSE_ALARM = 1e-9
FEWEST_TRACKS, RARE = (
    5,
    0.02,
)  # To show how long a robot's tails are; and the share that may be of moved tags.


def misfitting_ends(growth: Growth) -> Ints:
    """The ends that would best explain why some pieces or sums fit badly: each is to be a track by itself.

    Matching compares only distances, and roughly, so it can miss a landmark that has moved a little.
    """
    backbone, solution, given = growth.backbone, growth.state.solution, growth.backbone.given
    problem, ends, enough = solution.problem, backbone.holding, growth.scale * MOST_CHI2 / 2
    node, claim = problem.end_node[ends], problem.end_claim[ends]
    badly = solution.chi2[claim] > enough + growth.scale * problem.claim_rows[claim] / 2
    badly |= squared_pulls(solution)[ends] > growth.scale * LOCAL_CHI2 * backbone.ends.information[ends]
    badly &= ~backbone.ends.trusted[claim] & ~backbone.judged[claim] & (np.bincount(node)[node] > 1)
    # A claim with only a frame's worth can't show which has moved. A sum would be left hanging by a hinge.
    is_bare = np.bincount(claim)[claim] <= given.group.dim
    badly &= ~(given.is_table[claim] & is_bare)
    if not len(ends := ends[badly]):
        return ends
    chi2, most = chi2_of_tracks(growth.state.tester, ends, np.arange(len(ends))), np.zeros(len(given.claims))
    np.maximum.at(most, claim[badly], chi2)
    worst = ends[chi2 >= np.maximum(enough, 0.9 * most[claim[badly]])]
    return np.union1d(worst, backbone.holding[is_bare & np.isin(claim, problem.end_claim[worst])])


def two_placed(growth: Growth) -> Ints:
    """The nodes of the landmarks whose tracks have failed to be one place."""
    return np.unique(
        growth.backbone.landmark[growth.candidates.far[growth.state.failed & (growth.candidates.end < 0)]]
    )


def pulled_apart(growth: Growth) -> Ints:
    """The nodes of the landmarks that a sum, or one robot's pieces together, put apart from the rest.

    Each piece alone may pass for one of the long tails that real sensors have. But then that source's other
    tags show such tails too, so this counts only where they don't. A moved tag strains its neighbours less.
    """
    backbone, given, ends = growth.backbone, growth.backbone.given, growth.backbone.holding
    if growth.drift > 1 or not len(borne := _borne(growth)):
        return ends[:0]
    claim, landmark, dim = given.end_claim[ends], given.end_node[ends], given.group.dim
    is_piece = given.of_kind(Kind.PIECE)[claim]
    robot = backbone.ends.robots_of(given.anchor[claim] * is_piece)
    source = np.where(is_piece, len(given.claims) + robot, claim)
    _, track, sizes = np.unique(source * given.node_count + landmark, return_inverse=True, return_counts=True)
    is_tested = (is_piece | given.of_kind(Kind.SUM)[claim]) & ~backbone.ends.trusted[claim]
    is_tested &= sizes[track] < np.bincount(landmark)[landmark]
    is_tested &= np.isin(source, source[is_tested & np.isin(landmark, borne)])
    if not is_tested.any():
        return ends[:0]
    _, firsts, track = np.unique(track[is_tested], return_index=True, return_inverse=True)
    chi2, found = chi2_of_tracks(growth.state.tester, ends[is_tested], track) / growth.scale, []
    for own in (own for own in batches(source[is_tested][firsts]) if len(own) >= FEWEST_TRACKS):
        error = 1 + SURE_SIGMAS * (2 / len(own)) ** 0.5
        tails = max(float(np.median(chi2[own])) / gate(dim, 0.5) / error, 1.0)
        is_rare = np.count_nonzero(chi2[own] > gate(dim)) <= dim + 1 + RARE * len(own)
        # A move that is too small to keep a term out may have both its places in one sum already.
        most = gate(dim, FALSE_ALARM) if is_piece[is_tested][firsts[own[0]]] else MOST_CHI2
        if is_rare and chi2[own].max() > tails * most:
            found.append(landmark[is_tested][firsts[own[chi2[own].argmax()]]])
    return np.intersect1d(ints(found), borne)


def _borne(growth: Growth) -> Ints:
    """The nodes of the landmarks with an association that is in only by the allowance for long tails."""
    state, candidates = growth.state, growth.candidates
    borne = state.on & (candidates.end < 0) & (state.tests.chi2 > growth.scale * growth.limit)
    return growth.backbone.landmark[candidates.far[borne]]


def is_borne(growth: Growth, landmarks: Ints) -> bool:
    return bool(np.isin(landmarks, _borne(growth)).any())


def sharing_ends(growth: Growth, landmarks: Ints) -> Ints:
    """The ends that hold those landmarks with others, and fail the plain gate.

    A piece that saw a moved tag only from afar strains its old place too little to stand out by itself.
    """
    backbone, node = growth.backbone, growth.state.solution.problem.end_node
    ends = backbone.holding[np.isin(backbone.given.end_node[backbone.holding], landmarks)]
    claim = backbone.given.end_claim[ends]
    ends = ends[~backbone.ends.trusted[claim] & backbone.given.of_kind(Kind.PIECE)[claim]]
    if not len(ends := ends[np.bincount(node[backbone.holding])[node[ends]] > 1]):
        return ends
    chi2 = chi2_of_tracks(growth.state.tester, ends, np.arange(len(ends)))
    return ends[chi2 > growth.scale * gate(backbone.given.group.dim)]


def better_placed(growth: Growth) -> dict[int, int]:
    """The pieces' ends that pass at one of a landmark's places but fit another better, and an end there.

    A few far sightings of a tag that has moved a little fit both.
    """
    backbone, candidates, state = growth.backbone, growth.candidates, growth.state
    given, holding, node = backbone.given, backbone.holding, backbone.tracks.end_node
    claim, body = given.end_claim[holding], backbone.body[backbone.ends.anchor[holding]]
    is_free = given.of_kind(Kind.PIECE)[claim] & ~backbone.ends.trusted[claim]
    place = state.places[node[holding]]
    is_free &= np.bincount(place)[place] > 1
    failed, found = np.flatnonzero(state.failed & (candidates.end < 0)), dict[int, int]()
    for pair in failed[forest.firsts(candidates.far[failed], -state.tests.chi2[failed])].tolist():
        other, own = candidates.near[pair], candidates.far[pair]
        move = (state.solution.values[other] - state.solution.values[own])[: given.group.dim]
        ends = holding[is_free & (place == state.places[own]) & (body == backbone.body[other])]
        there = holding[(node[holding] == other) & ~backbone.judged[claim]]
        if len(ends) and len(there):
            is_better = chi2_of_moves(state.tester, ends, np.tile(move, (len(ends), 1))) < 0
            found |= dict.fromkeys(ends[is_better].tolist(), int(there[0]))
    return found


def unchecked_ends(growth: Growth) -> Ints:
    """While a step fails: the ends by which only a frame's worth is shared, each to be a track by itself.

    If one of them has moved, all fits as well as ever, swung about the other, and the step is blamed. That is
    a sum's, or those that a robot's pieces after the step share with whatever else there is.
    """
    candidates, given, ends = growth.candidates, growth.backbone.given, growth.backbone.holding
    failed = np.flatnonzero(growth.state.failed & candidates.alone & (candidates.near > 0))
    if not len(failed):
        return ends[:0]
    node, claim, dim = given.end_node[ends], given.end_claim[ends], given.group.dim
    shared = given.is_table[claim] & (np.bincount(node)[node] > 1)
    found = shared & (np.bincount(claim, shared)[claim] == dim)
    for at in np.unique(claim[found]).tolist():
        found[claim == at] &= not _is_jointed(given, node[claim == at], node[(claim == at) & ~shared])
    is_piece, steps = given.of_kind(Kind.PIECE), given.pose_ends
    steps = steps[is_piece[given.end_claim[steps]]]
    run = forest.joined(
        np.arange(given.pose_count), growth.backbone.ends.anchor[steps], given.end_node[steps]
    )
    kept = growth.state.on & candidates.step  # Several in a row may be in doubt.
    run = forest.joined(run, candidates.near[kept], candidates.far[kept])
    for after in np.unique(run[candidates.far[failed]]).tolist():
        is_after = is_piece[claim] & (run[given.anchor[claim]] == after)
        if (
            len(across := np.intersect1d(node[is_after], node[~is_after & ~growth.backbone.judged[claim]]))
            == dim
        ):
            found |= is_after & np.isin(node, across) & ~growth.backbone.ends.trusted[claim]
    return ends[found]


def _is_jointed(given: Problem, landmarks: Ints, unshared: Ints) -> bool:
    """Whether a joint ties those of a sum's landmarks that nothing else holds to some that it lacks."""
    ends = np.flatnonzero(given.of_kind(Kind.AMENDMENT)[given.end_claim])
    claim, node = given.end_claim[ends], given.end_node[ends]
    return bool(np.isin(claim[np.isin(node, unshared)], claim[~np.isin(node, landmarks)]).any())
