"""Guards against a decision that stands only because it was made first.

A false claim, or a short run of them, can pass a wide gate and then make the true ones look false. So each
*weak* group that is in (one that the rest holds loosely, or that strains it) is compared with its *rivals*:
the claims that are out and would pass without it. The measure is the truncated cost, in which a claim pays
its χ² if it is in, and its limit if it is out. Taking a group U out of the linear belief, with
W = (I − P_UU)⁻¹, changes another claim's residual and its covariance by

    r_A ← r_A + P_AU W r_U        P_AA ← P_AA + P_AU W P_UA
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from driftmap.gaussian import ragged
from driftmap.gaussian.ragged import batches
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.gating import chi_squared, runs
from driftmap.outliers.gating.growth import Growth
from driftmap.outliers.hypotheses import contests, drift, voting

MAX_SWAPS = 6
MOST_SOLVES = 600  # If both sides have more rows than this, only the weakest groups are compared.
BORDER = 0.03  # A ratio this near to 1 could fall on either side, depending on where it is linearised.
CLOSE_CALL = 0.1  # Of one claim's limit.
# A rival is in conflict with a group if its ratio is under the first without it, and over the second with it.
EVEN, GROSS = 0.5, 3.0
RIVAL = "a claim has a rival"  # A doubt that a guess can settle.


class Rivalry(NamedTuple):
    gain: float  # What the rivals could gain, in limits, by taking the group's place.
    group: Ints
    rivals: Ints
    equals: Ints  # Those of them that are in conflict with it.


def reconsider(growth: Growth) -> None:
    """Takes out every run that came in by a wide gate, to compete afresh now that the rest is known."""
    provisional = growth.state.on & (growth.provisional >= 0)
    if provisional.any() and growth.state.failed.any() and not growth.exhausted:
        growth.failures[:] = 0
        growth.leave_out(provisional)
        growth.settle()


def try_swaps(growth: Growth) -> None:
    """Grows again without each group that has strong rivals, and keeps the outcome if it costs less."""
    tried: set[int] = set()
    rivalries = [] if growth.exhausted else _threatened(growth, 0.0)
    for _ in range(MAX_SWAPS):
        group = next((rivalry.group for rivalry in rivalries if rivalry.group[0] not in tried), None)
        if group is None or growth.exhausted:
            return
        tried.update(group.tolist())
        before, penalty = growth.checkpoint(), growth.penalty
        cost = runs.truncated_cost(growth.state, penalty, growth.limit)
        growth.regrow_without(group)
        saved = cost - runs.truncated_cost(growth.state, penalty, growth.limit)
        changed = np.flatnonzero(growth.state.on != before.state.on)
        # One point for one, at about the same cost, and neither with others of its tag to bear it out.
        far = growth.candidates.far
        is_lone = (np.bincount(far, ~growth.state.across)[far] == 1) & growth.candidates.sighting
        if len(changed) == 2 and is_lone[changed].all() and abs(saved) < penalty[group[0]] / 2:
            growth.contests.append(changed)
        if saved > 0.1 and not voting.is_overruled(before.state, growth.state):
            rivalries = _threatened(growth, 0.0)
        else:
            growth.restore(before)


def review(growth: Growth) -> tuple[str, list[tuple[Ints, Ints]]]:
    """Why a guess may have decided the outcome, if it may; and the two sides of each conflict."""
    state = growth.state
    state.test_those_in()
    growth.test_those_out()
    doubt, sides = "", [(cut.holding, cut.opposed) for cut in voting.tied(state)]
    sides += runs.against_surveys(state)
    sides += [x for x in contests.sides(growth) if not any(np.isin(x[1], out).all() for _, out in sides)]
    if growth.guessed and (state.failed & growth.candidates.alone & ~voting.refuted(state)).any():
        doubt = "a prior or a step fails"  # A cold selection lets it in before any closure that it fails by.
    elif sides or (growth.guessed and voting.outvoted(state)):
        doubt = "a frame is in question"
    elif len(voting.stale_surveys(growth)):
        doubt = "a surveyed tag has moved"
    elif len(contests.challenged(growth)):
        doubt = "a prior or a survey has a rival"
    elif growth.drift > 1 or drift.is_plausible(growth):
        doubt = "the paths may drift"
    if not growth.exhausted and state.failed.any():
        rivalries = _threatened(growth, -EVEN)
        sides += [(rivalry.group, rivalry.equals) for rivalry in rivalries if len(rivalry.equals)]
        if sides or any(rivalry.gain > -CLOSE_CALL for rivalry in rivalries):
            doubt = doubt or RIVAL
    return doubt or "no gap parts true from false" * growth.exhausted, sides


def _weak_groups(growth: Growth) -> Ints:
    """By candidate: a label for the weak group that it is in, or -1.

    A short run counts however it came in: a chance agreement with true closures can keep it from being
    provisional.
    """
    state, count = growth.state, len(growth.provisional)
    strained = state.tests.chi2 > growth.scale * growth.limit / 2
    loose = state.tests.volume > growth.tight * growth.rows
    run = runs.short_runs(state)
    labels = np.where(run >= 0, run, np.where(strained | loose, np.arange(count), -1))
    labels = np.where(growth.provisional >= 0, count + growth.provisional, labels)
    for cut in voting.cuts(state):  # These are put to a vote.
        labels[cut.holding] = -1
    return np.where(state.on & ~growth.candidates.trusted, labels, -1)


def _threatened(growth: Growth, least_gain: float) -> list[Rivalry]:
    """The weak groups whose rivals could gain at least that, in limits, by taking their place. Most first."""
    state, claims, solution = growth.state, growth.candidates.claim, growth.state.solution
    labels = _weak_groups(growth)
    weak, out = np.flatnonzero(labels >= 0), np.flatnonzero(state.failed)
    if not len(weak) or not len(out):
        return []
    if growth.rows[out].sum() > MOST_SOLVES:
        weak = weak[np.argsort(-state.tests.chi2[weak], kind="stable")]
        weak = np.sort(weak[np.cumsum(growth.rows[weak]) <= MOST_SOLVES])
    weak = weak[np.argsort(labels[weak], kind="stable")]
    starts = np.append(np.unique(labels[weak], return_index=True)[1], len(weak))
    row_starts, residual = ragged.starts_of(growth.rows[weak])[starts], state.innovations_of_those_out[0]
    cross = np.zeros((*residual.shape, row_starts[-1]))
    cross[chi_squared.padding(growth.rows[out])] = solution.sigma.between(
        *(solution.whitened(claims[x])[0] for x in (out, weak))
    )
    penalty, limit, found = growth.penalty, growth.scale * growth.limit, []
    ratios, measured = growth.ratios(), growth.candidates.end >= 0
    for alike in batches(np.diff(row_starts) * len(labels) + np.diff(starts)):
        groups = weak[ragged.runs(starts, alike)].reshape(len(alike), -1)
        crosses = cross[:, :, ragged.runs(row_starts, alike)].reshape(*residual.shape, len(alike), -1)
        for group, chi2, rivals, chi2s in _rivalries(growth, groups, out, crosses.transpose(2, 0, 1, 3)):
            gains = runs.prices(state, rivals, penalty, limit) - chi2s
            gain = gains.clip(0).sum() - (runs.prices(state, group, penalty, limit).sum() - chi2)
            if gain > least_gain * penalty[group[0]]:
                equals = rivals[(chi2s < EVEN * limit[rivals]) & (ratios[rivals] > GROSS) & measured[rivals]]
                even = (
                    chi2 < EVEN * limit[group].sum() and len(equals) >= len(group) and measured[group].all()
                )
                found.append(Rivalry(gain / penalty[group[0]], group, rivals, equals if even else equals[:0]))
    return sorted(found, key=lambda rivalry: -rivalry.gain)


def _rivalries(
    growth: Growth, groups: Ints, out: Ints, crosses: Floats
) -> Iterator[tuple[Ints, float, Ints, Floats]]:
    """Each of those groups, all of one size, that has rivals: with its χ², and theirs without it."""
    residual, predicted = growth.state.innovations_of_those_out
    chi2s, whiten = growth.state.whitened_together(groups)
    freed = crosses @ whiten[:, None]
    group, near = np.nonzero(np.einsum("gnij,gnij->gn", freed, freed) > 1e-3)
    freed = freed[group, near]
    tests = chi_squared.while_out(
        residual[near] + times(freed, chi2s[group]), predicted[near] + freed @ freed.mT
    )
    passing = np.flatnonzero(growth.ratios(tests, out[near]) < 1 + BORDER)
    for alike in batches(group[passing]):
        pairs = passing[alike]
        own = group[pairs[0]]
        yield groups[own], float(chi2s[own] @ chi2s[own]), out[near[pairs]], tests.chi2[pairs]
