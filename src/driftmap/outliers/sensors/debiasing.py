"""Verdicts on measurements whose sensors are not calibrated.

With every step several sigmas too long, true steps, closures, priors and surveys all fail. So wherever the
calibration may have had a say, the claims are judged again with it taken out (see `miscalibration`). The
belief is the optimum of those that pass, as stated.

Where owners commonly state errors, those are taken out first. Otherwise each true claim that failed would
start a contest of rivals, only to be judged again.
"""

from dataclasses import replace

import numpy as np
from scipy.spatial.distance import pdist, squareform

from driftmap.gaussian import effort, regular
from driftmap.gaussian.factor import Claim, Factor, Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import batches, ints
from driftmap.gaussian.solution import Solution
from driftmap.gaussian.solver import solve
from driftmap.gaussian.soundness import UnsoundClaimError
from driftmap.gaussian.table import Row
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.gating.state import FINAL_STEPS
from driftmap.outliers.gating.strain import freed_of
from driftmap.outliers.hypotheses.conflicts import Conflict
from driftmap.outliers.inliers import REJECTED
from driftmap.outliers.selection import Selection, select
from driftmap.outliers.sensors.calibration_trial import WITNESSES
from driftmap.outliers.sensors.keyframe_errors import Errors, drives_in, errors_in, keyframe_steps
from driftmap.outliers.sensors.lone_sightings import lone_ends
from driftmap.outliers.sensors.miscalibration import Correction, common_correction, unstated_noise

_ROUNDS = 3  # Each has more of the true claims in, and so knows the calibration better.
_SHARE = 0.25  # Of a failed claim's residual. A calibration that moves it less is not why it has failed.
_MOST_STRETCH = 0.1  # That only rejected surveys show.
# Of one claim against another: with that stretch, means err by nearly 1 cm. Sums have no higher orders.
_MOST_STRAIN, _MOST_IN_SUMS = 0.06, {2: 0.036, 3: 0.018}
# A conditional's bias is its owner's estimate at the time. Its relative sigma, by whether that was sure.
_DOUBT = {False: 0.5, True: 0.1}


def select_despite_bias(problem: Problem) -> Selection:
    stated = common_correction(problem)
    best = first = _corrected(problem, stated) if stated else select(problem)
    if _faults(best) >= WITNESSES and (shown := _by_all_keyframes(problem, best)):
        found = _corrected(problem, shown, best) if effort.may_try("calibrations") else best
        best = found if _faults(found) <= _faults(best) - WITNESSES else best
    if _may_jitter(best) and effort.may_try("calibrations"):
        found = _corrected(problem, best.miscalibration.correction._replace(is_jitter_noise=True), best)
        best = found if _faults(found) <= _faults(best) - WITNESSES else best
    if (levelled := best.miscalibration.levelled()) and effort.may_try("calibrations"):
        found = _corrected(problem, levelled, best)
        best = found if found.drift == 1 and _strays(found) < _strays(best) else best
    anchors = (out := _out(best))[problem.anchor[out] == 0]
    failed = np.union1d(anchors, _failed_sightings(best))
    if len(failed) + len(best.disputed) >= WITNESSES and (
        trial := best.miscalibration.trial(failed) or _between_surveys(best)
    ):
        if len(best.disputed) >= WITNESSES and _is_too_strained(problem, trial, len(anchors)):
            return replace(best, are_places_one=True)
        if not effort.may_try("calibrations"):
            return best
        found = _corrected(problem, trial, best)
        best = found if found.drift == 1 and _faults(found) <= _faults(best) - WITNESSES else best
    for _ in range(_ROUNDS):
        if not _may_be_swayed(best) or (stated and best is first and not best.miscalibration.is_inferred):
            break
        if not effort.may_try("calibrations"):
            break
        before, best = best, _corrected(problem, best.miscalibration.correction, best)
        if before.miscalibration.is_unvouched:  # It may rest on one false claim, and then is one more rival.
            if (before.conflicts or before.disputed) and _faults(before) < _faults(best) + 2:
                return before
            best = replace(best, rivals=best.rivals or before.rivals)
        if before.inliers.standing == best.inliers.standing:
            break
    return best


def _out(selection: Selection) -> Ints:
    return np.flatnonzero(ints(selection.inliers.standing.values()) == REJECTED)


def _failed_sightings(selection: Selection) -> Ints:
    """One lone sighting of each tag that has lost some. A tag that has moved is only one witness."""
    problem, ends = selection.solution.problem, lone_ends(selection.solution)
    ends = ends[np.isin(problem.end_claim[ends], _out(selection))]
    return problem.end_claim[ends[np.unique(problem.end_node[ends], return_index=True)[1]]]


def _by_all_keyframes(problem: Problem, selection: Selection) -> Correction | None:
    """The correction, if the rejected steps and sightings of drives with keyframes are true."""
    if not (whole := with_keyframes(problem, selection)):
        return None
    found, known = errors_in(whole), selection.miscalibration
    if not (found.offsets.any() or found.variances) or _spoils_more(found, selection):
        return None
    offsets = known.correction.offsets + found.offsets - known.of_keyframes.offsets
    return known.correction._replace(offsets=offsets, variances=known.correction.variances | found.variances)


def _spoils_more(errors: Errors, selection: Selection) -> bool:
    """Whether the claims that are in would lose more by those lags than all that are out could gain.

    Steps that are false after all bend the path, and then seem to show a lag.
    """
    before, problem = selection.solution, errors.on_time.problem
    if not (
        errors.offsets.any() and np.array_equal(before.lineariser.frames, errors.on_time.lineariser.frames)
    ):
        return False
    after = solve(problem, before.values, before.inside, before.lineariser.frames)
    limits = np.full(len(before.chi2), selection.inliers.scale * gate(problem.group.dof))
    limits[ints(errors.variances)] *= [*errors.variances.values()]
    worse, now = (np.minimum(x.chi2 / limits, 1.0)[before.inside].sum() for x in (after, before))
    return bool(worse - now > _faults(selection))


def with_keyframes(problem: Problem, selection: Selection) -> Solution | None:
    """With every step and sighting of the drives that have keyframes, if any is out."""
    solution, ends = selection.solution, np.concatenate([ints(()), *keyframe_steps(problem)])
    steps, frames = problem.end_claim[ends], solution.lineariser.frames
    if (frames[problem.anchor[steps]] != frames[problem.end_node[ends]]).any():
        if not effort.may_try("calibrations"):
            return None
        claims, poses = [*problem.claims], np.append(problem.anchor[steps], problem.end_node[ends])
        is_seen = problem.of_kind(Kind.DOUBTFUL)[problem.end_claim] & (problem.end_node >= problem.pose_count)
        for at in (seen := problem.end_claim[is_seen])[np.isin(problem.anchor[seen], poses)].tolist():
            claims[at] = replace(claims[at], kind=Kind.TRUSTED)
        for at in steps.tolist():
            claims[at] = replace(claims[at], kind=Kind.PIECE, odometry=False)
        solution = restated(select(Problem(problem.group, claims)), problem).solution
    inside = solution.inside.copy()
    for drive in drives_in(solution):
        inside[drive.steps] = inside[drive.sightings] = True
    if np.array_equal(inside, selection.solution.inside):
        return None
    return solve(solution.problem, solution.values, inside, solution.lineariser.frames)


def _may_jitter(selection: Selection) -> bool:
    claims = selection.solution.problem.claims
    return _faults(selection) >= WITNESSES and any(x.calibration and x.calibration.jitter for x in claims)


def _is_too_strained(problem: Problem, trial: Correction, anchors: int) -> bool:
    """Whether tags are better left in two places, as they are linearised. It would cost so many anchors."""
    of_sums = np.ptp(np.append(trial.stretches[problem.is_table], 0.0))
    strains_sums = of_sums > _MOST_IN_SUMS[problem.group.dim] and not anchors
    return bool(np.ptp(trial.stretches) > _MOST_STRAIN or strains_sums)


def _faults(selection: Selection) -> int:
    return len(_out(selection)) + len(selection.disputed)


def _strays(selection: Selection) -> int:
    """A survey that places no frame is on a copy of its tag."""
    return len(_out(selection)) + len(selection.solution.problem.keys.copies)


def _may_be_swayed(selection: Selection) -> bool:
    """Whether it has found any fault that the calibration could explain."""
    solution, out = selection.solution, _out(selection)
    doubts = selection.conflicts, selection.anonymous, selection.disputed, selection.rivals
    if not (is_torn := any(doubts) or selection.drift > 1) and not len(out):
        return False
    found, problem = selection.miscalibration, solution.problem
    variances = found.correction.variances
    if any(solution.chi2[at] < variances.get(at, 0.0) * gate(problem.group.dim) for at in out.tolist()):
        return True
    moves = np.hstack([found.moves[:, :1], found.samples])
    if is_torn or (problem.anchor[out] == 0).any():
        if (is_in_doubt := bool(found.correction.doubts.any())) or not moves.any():
            return is_in_doubt
        variances_by_slot = np.square(solution.samples(16)).mean(axis=2).ravel()
        return bool((np.square(moves).sum(axis=1) > variances_by_slot).any())
    (jacobian, residual), rows = solution.whitened(out), np.arange(len(out)).repeat(problem.claim_rows[out])
    return bool(
        (np.bincount(rows, np.square(jacobian @ moves).sum(axis=1) - (_SHARE * residual) ** 2) > 0).any()
    )


def _between_surveys(selection: Selection) -> Correction | None:
    """For the share by which most distances between rejected surveys are too long. Any frame will do."""
    problem, inliers, out = selection.solution.problem, selection.inliers, _out(selection)
    factors = (problem.claims[at].factor for at in out[problem.anchor[out] == 0].tolist())
    surveys = {x.landmarks[0]: x.landmark_values[0] for x in factors if x and x.landmarks}
    nodes, points = inliers.keys.find_landmarks(ints(surveys)), np.array([*surveys.values()])
    for own in (own for own in batches(inliers.frames[nodes]) if len(own) > 2):
        moves, dim = selection.miscalibration.moves[:, 0].reshape(len(inliers.values), -1), problem.group.dim
        stated, believed = pdist(points[own]), pdist((inliers.values[:, :dim] - moves[:, :dim])[nodes[own]])
        stretch = 1 - float(np.median(stated / np.maximum(believed, 1e-9)))
        # Neighbours may share one mistake, so a third has to be well away from the outermost two.
        apart = squareform(stated)
        third_m = apart[[*np.unravel_index(apart.argmax(), apart.shape)]].min(axis=0).max()
        if abs(stretch) < _MOST_STRETCH and third_m > stated.max() / 4:
            return selection.miscalibration.stretched(stretch)
    return None


def _corrected(problem: Problem, correction: Correction, before: Selection | None = None) -> Selection:
    """Only the correction that owners state has no selection `before` it."""
    starts = problem.numbers.coordinate_start
    offsets, pulls = (np.split(each, starts[1:-1]) for each in (correction.offsets, correction.pulls))
    ends, bias = problem.pose_ends, np.split(correction.bias, problem.row_start[1:-1])
    moves = -correction.offsets[problem.end_coordinate[ends, None] + np.arange(problem.group.dof)]
    cuts = problem.end_claim[ends].searchsorted(np.arange(1, len(problem.claims)))
    poses = np.split(problem.group.retract(problem.end_value[ends], moves), cuts)
    noise = unstated_noise(problem, correction.is_jitter_noise)
    sigmas = [correction.variances.get(n, 1 + noise.get(n, 0.0)) ** 0.5 for n in range(len(problem.claims))]
    each = zip(
        problem.claims, offsets, pulls, poses, bias, correction.stretches.tolist(), sigmas, strict=True
    )
    claims = firm = [_mended(problem, *own) for own in each]
    if correction.doubts.any():
        claims = [*map(_doubting, firm, np.split(correction.doubts, starts[1:-1]))]
    try:
        found = select(Problem(problem.group, claims))
    except UnsoundClaimError as error:
        raise UnsoundClaimError(problem.claims[claims.index(error.claim)]) from error
    found = _without_unexplained(found, _out(before)) if before else found
    best, calibrated = restated(found, problem), None if before else found.solution.values
    if not before and claims is not firm:
        calibrated = restated(found, Problem(problem.group, firm)).solution.values
    solution = replace(best.solution, calibrated=calibrated, is_jitter_noise=correction.is_jitter_noise)
    return replace(best, solution=solution)


def _without_unexplained(selection: Selection, failed: Ints) -> Selection:
    """A closure that has failed comes back only if the calibration explains it, and not as a long tail."""
    problem, inliers, solution = selection.solution.problem, selection.inliers, selection.solution
    is_closure = (
        problem.of_kind(Kind.DOUBTFUL) & (problem.anchor > 0) & (problem.claim_rows == problem.group.dof)
    )
    closures = ints(at for at in failed[is_closure[failed]].tolist() if not problem.claims[at].odometry)
    most, standing = max(inliers.scale, selection.drift) * gate(problem.group.dof), dict(inliers.standing)
    for _ in range(_ROUNDS):
        back = closures[solution.inside[closures]]
        if not (chi2 := freed_of(solution, back)[1]).max(initial=0.0) > most:
            break
        inside, worst = solution.inside.copy(), int(back[chi2.argmax()])
        inside[worst], standing[problem.claims[worst]] = False, REJECTED
        solution = solve(problem, solution.values, inside, solution.lineariser.frames)
    if solution is selection.solution:
        return selection
    return replace(
        selection, solution=solution, inliers=replace(inliers, values=solution.values, standing=standing)
    )


def _mended(
    problem: Problem,
    claim: Claim,
    offsets: Floats,
    pulls: Floats,
    poses: Floats,
    bias: Floats,
    stretch: float,
    sigmas: float,
) -> Claim:
    group, factor, table, body = problem.group, claim.factor, claim.table, claim.body
    if table:
        nominal = table.nominal * (1 - stretch * np.isin(table.rows[:, 0], (Row.LENGTH, Row.SEEN)))
        excess = 0.0 if table.flaws is None else table.flaws[:, 1].sum()
        held = table.information[np.equal(*table.pairs.T)].sum()
        variance = 1 + max(excess, 0) / held if held > 0 else 1.0
        vector, information = (table.vector - bias) / variance, table.information / variance
        table = replace(table, nominal=nominal, vector=vector, information=information)
        return replace(claim, table=table, body=body and replace(body, points=body.points * (1 - stretch)))
    assert factor
    if pulls.any():
        factor = replace(factor, target=factor.target - np.linalg.lstsq(factor.root.T, pulls)[0])
        if factor.bias is not None:
            doubt = factor.bias[:, None] * _DOUBT[claim.calibration is not None]
            factor = _unsure_along(factor, np.linalg.lstsq(factor.root.T, doubt)[0])
    if offsets.any():
        cut, points = group.dof * len(factor.pose_values), factor.landmark_values
        points = points - offsets[cut : cut + points.size].reshape(points.shape)
        up = None if factor.up is None else factor.up - offsets[-3:]
        factor = replace(factor, pose_values=poses, landmark_values=points, up=up)
    if sigmas > 1:
        factor = replace(
            factor, root=factor.root / sigmas, target=factor.target / sigmas, curve=None, cubic=None
        )
    return claim if factor is claim.factor else replace(claim, factor=factor)


def _doubting(claim: Claim, offsets: Floats) -> Claim:
    """With each column of those as one more sigma of noise."""
    if not (offsets.any() and (factor := claim.factor)):
        return claim
    factor = replace(_unsure_along(factor, factor.root @ offsets), curve=None, cubic=None)
    return replace(claim, factor=factor)


def _unsure_along(factor: Factor, whitened: Floats) -> Factor:
    """The same for moves of its whitened residual."""
    looser = regular.inverse(regular.cholesky(np.eye(len(whitened)) + whitened @ whitened.T))
    return replace(factor, root=looser @ factor.root, target=looser @ factor.target)


def restated(selection: Selection, given: Problem) -> Selection:
    """The same verdicts on the given claims."""
    old, inliers = selection.solution.problem, selection.inliers
    stated = dict(zip(old.claims, given.claims, strict=True))
    problem = given.rewired(old.end_node, old.keys.copies)
    problem.tables = given.tables._replace(ends=old.tables.ends)
    frames = selection.solution.lineariser.frames
    solution = solve(problem, inliers.values, selection.solution.inside, frames, max_steps=FINAL_STEPS)
    standing = {stated[claim]: state for claim, state in inliers.standing.items()}
    return replace(
        selection,
        inliers=replace(inliers, values=solution.values, standing=standing),
        solution=solution,
        anonymous={stated[claim]: names for claim, names in selection.anonymous.items()},
        conflicts=[
            Conflict(*(tuple(stated[claim] for claim in side) for side in (each.kept, each.rejected)))
            for each in selection.conflicts
        ],
        others=selection.others and selection.others.carried_to(solution, np.arange(len(frames))),
    )
