"""Verdicts on odometry that no tag has tested, where other claims or a loop contradict it.

Each rival (see `stretches`) is tried by a selection without one step of its stretches. The one cost decides,
and whatever loses by less than a further mistake is a conflict, which error bars cover. So are the stretches
that would have done as well. journal/false-odometry.md has the reasons.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from driftmap.gaussian import effort
from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import ints, starts_of
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Ints
from driftmap.outliers.gating.cost import ANCHOR, CLOSURE, FOLLOWER, TAG, TIE
from driftmap.outliers.gating.strain import Strained, freed_of
from driftmap.outliers.hypotheses.conflicts import Conflict, OtherAnswers
from driftmap.outliers.hypotheses.stretches import MOST_UNDERSTATED, Rival, errors_of, giving, roots_of
from driftmap.outliers.moved_tags import select_despite_moves
from driftmap.outliers.selection import Selection
from driftmap.outliers.sensors.debiasing import restated

_MOST_TRIES = 8  # Any further rivals are only covered.


def select_despite_odometry(problem: Problem) -> Selection:
    best, won = select_despite_moves(problem), list[tuple[Rival, list[Ints]]]()
    given = {claim.name: claim for claim in problem.claims} if best.rivals else {}
    is_close: dict[bytes, bool] = {}  # By the stretches of a rival that has lost.
    for _ in range(_MOST_TRIES):
        if not (rival := next((x for x in best.rivals if x.cut.tobytes() not in is_close), None)):
            break
        if not effort.may_try("stretches"):
            break
        cut = set(rival.cut.tolist())
        claims = [replace(x, is_broken=True) if at in cut else x for at, x in enumerate(problem.claims)]
        other = select_despite_moves(broken := Problem(problem.group, claims))
        # The cut may leave a surveyed tag as a hinge, which is no further mistake.
        noisier, cost = _noisier(problem, rival), other.cost_beside(best) - other.of_hinges + best.of_hinges
        # Closures that no one motion mends are not one false run, though they lie in a row.
        apart = (CLOSURE - FOLLOWER) * (not other.solution.inside[rival.opposed].all())
        if noisier and noisier.cost_beside(best) + TAG < min(best.cost + apart, cost + rival.price + TIE):
            best = noisier
            break
        # To leave a frame in two, it must save a whole mistake, and the claims that it failed.
        may_part = (saved := best.cost - cost - rival.price) > CLOSURE and 2 * other.solution.inside[
            rival.opposed
        ].sum() > len(rival.opposed)
        if may_part or (saved > 0 and _frames(other) <= _frames(best)):
            won.append((rival, _runners_up(best, rival) if saved < ANCHOR else []))
            best, problem = other, broken
        else:
            agree = bool(noisier and noisier.solution.inside[rival.opposed].sum() > 1)
            is_close[rival.cut.tobytes()] = agree or best.cost - cost > rival.least
    for rival, runners_up in won:
        best = _without(best, rival, runners_up)
    for rival in best.rivals:
        if is_close.get(rival.cut.tobytes(), True):
            best = _covering(
                best, rival.series, rival.opposed, [*rival.doubts, *_alike(best, rival, rival.doubts[-1])]
            )
    listed = (
        Conflict(x.kept, tuple(given[y.name] if y.is_broken else y for y in x.rejected))
        for x in best.conflicts
    )
    return replace(best, conflicts=[*listed]) if best.conflicts else best  # A copy loses its caches.


def _frames(selection: Selection) -> int:
    frames = selection.inliers.frames[: len(selection.inliers.keys.poses)]
    return len(np.unique(frames[frames != NOWHERE]))


def _runners_up(beaten: Selection, rival: Rival) -> list[Ints]:
    """The groups of claims that may be false in its place: those that failed by it, and their own rivals."""
    claims = beaten.solution.problem.claims
    at, opposed = {claim: n for n, claim in enumerate(claims)}, {claims[n] for n in rival.opposed.tolist()}
    ties = (each.kept for each in beaten.conflicts if opposed.intersection(each.rejected))
    return [rival.opposed, *(ints(at[claim] for claim in kept) for kept in ties)]


def _without(selection: Selection, rival: Rival, runners_up: list[Ints]) -> Selection:
    """It has won, but which step was false isn't known: in its own stretches, or those in line with them."""
    solution, cut, inside = selection.solution, rival.cut, selection.solution.inside
    own = Strained(cut, solution.whitened(cut)[1].reshape(len(cut), -1))
    selection = replace(selection, stretches=[*selection.stretches, *errors_of(solution, own)])
    sides = [(held[inside[held]], cut) for held in runners_up if inside[held].any()]
    doubts = giving(solution, rest, cut) if len(rest := rival.series[inside[rival.series]]) else []
    kept = np.concatenate([rest, *(held for held, _ in sides)])
    return _covering(selection, kept, cut, doubts + _alike(selection, rival, own), sides)


def _alike(selection: Selection, rival: Rival, doubted: Strained) -> list[Strained]:
    """Its robots' other stands, with the largest of those errors, if they are in and nothing tests them."""
    solution, stands = selection.solution, np.setdiff1d(rival.unchecked, rival.series)
    if not len(stands := stands[solution.inside[stands]]):
        return []
    error = max((error for _, error in errors_of(solution, doubted)), key=np.linalg.norm)
    return [Strained(stands, roots_of(solution, stands) @ error)]


def _covering(
    selection: Selection,
    kept: Ints,
    out: Ints,
    doubts: list[Strained],
    sides: Sequence[tuple[Ints, Ints]] = (),
) -> Selection:
    solution = selection.solution
    conflict = Conflict(*(tuple(solution.problem.claims[at] for at in x.tolist()) for x in (kept, out)))
    others = OtherAnswers(solution, sides, doubts) if doubts or sides else None
    return replace(
        selection,
        conflicts=selection.conflicts + [conflict] * (conflict not in selection.conflicts),
        others=others.joined(selection.others) if others else selection.others,
        stretches=[*selection.stretches, *(x for each in doubts for x in errors_of(solution, each))],
    )


def _noisier(problem: Problem, rival: Rival) -> Selection | None:
    """As if the paths that see no tags understated their noise. That is one mistake, which `cost` lacks.

    With n degrees of freedom, s times the variance costs n · log s. Error bars then widen by as much.
    """
    if not 1 < (scale := rival.understated) < MOST_UNDERSTATED:
        return None
    sighting = {x.factor.anchor[0] for x in problem.claims if x.factor and x.factor.landmarks}
    robots = {x.factor.anchor[0] for x in (problem.claims[at] for at in rival.series) if x.factor} - sighting
    claims, paths = [*problem.claims], []
    for at, claim in enumerate(claims):
        if (x := claim.factor) and claim.kind is Kind.PIECE and x.anchor[0] in robots and x.poses:
            loose = replace(x, root=x.root / scale**0.5, target=x.target / scale**0.5, curve=None, cubic=None)
            claims[at] = replace(claim, factor=loose)
            paths.append(at)
    if not paths:
        return None
    found = select_despite_moves(Problem(problem.group, claims))
    solution, inside = found.solution, np.array(paths)[found.solution.inside[paths]]
    rows = problem.claim_rows[inside]
    held = solution.sigma.projected(starts_of(rows), solution.whitened(inside)[0])
    freedom = max(float(rows.sum() - np.einsum("nii->", held)), 1.0)
    found = replace(found, cost=found.cost + freedom * np.log(scale) / gate(problem.group.dof))
    found = restated(
        replace(found, rivals=[], drift=max(scale, scale * solution.chi2[inside].sum() / freedom)), problem
    )
    return _covering(found, rival.series, rival.series[:0], [freed_of(found.solution, rival.series)[0]])
