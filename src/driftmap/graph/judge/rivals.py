"""Guards against a decision that stands only because it was made first.

A false claim, or a short run of them, can pass a wide gate and then make the true ones look false. So each
*weak* group that is in (one that the rest holds loosely, or that strains it) is compared with its *rivals*:
the claims that are out and would pass without it. The measure is the truncated cost, in which a claim pays
its strain if it is in, and its limit if it is out. Taking a group U out of the linear belief, with
W = (I − P_UU)⁻¹, changes another claim's residual and spread by

    r_A ← r_A + P_AU W r_U        P_AA ← P_AA + P_AU W P_UA
"""

from collections.abc import Iterator

import numpy as np

from driftmap.geometry.group import times
from driftmap.graph.judge import gate, runs
from driftmap.graph.judge.growth import STRIKES, Growth
from driftmap.graph.judge.terms import batches
from driftmap.graph.tools import ragged
from driftmap.graph.verdict import IN, REJECTED
from driftmap.model.arrays import Floats, Ints

MAX_SWAPS = 6
MOST_SOLVES = 600  # If both sides have more rows than this, only the weakest groups are compared.
BORDER = 0.03  # A mark this near to 1 could fall on either side, depending on where it is linearised.
CLOSE_CALL = 0.1  # Of one claim's limit.


def reconsider(growth: Growth) -> None:
    """Takes out every run that came in by a wide gate, to compete afresh now that the rest is known."""
    on_probation = growth.state.on & (growth.probation >= 0)
    if on_probation.any() and growth.state.failed.any() and not growth.weary:
        growth.strikes[:] = 0
        growth.leave_out(on_probation)
        growth.settle()


def try_swaps(growth: Growth) -> None:
    """Grows again without each group that has strong rivals, and keeps the outcome if it costs less."""
    tried: set[int] = set()
    groups = [] if growth.weary else _threatened(growth, 0.0)
    for _ in range(MAX_SWAPS):
        group = next((group for group in groups if group[0] not in tried), None)
        if group is None or growth.weary:
            return
        tried.update(group.tolist())
        state, probation, strikes, scale = growth.state, growth.probation.copy(), growth.strikes, growth.scale
        penalty, leaving = growth.penalty, np.isin(np.arange(len(strikes)), group)
        cost = _truncated_cost(growth, penalty)
        growth.strikes = np.where(leaving, STRIKES, np.minimum(strikes, STRIKES - 1))
        growth.leave_out(leaving)
        growth.settle()
        growth.strikes[group] = 0
        growth.settle()
        if _truncated_cost(growth, penalty) < cost - 0.1:
            groups = _threatened(growth, 0.0)
        else:
            growth.state, growth.probation, growth.strikes, growth.scale = state, probation, strikes, scale


def doubt(growth: Growth, standing: Ints) -> str:
    """Why another history could have led to other decisions, or nothing. `standing` is the earlier one."""
    state, claims = growth.state, growth.candidates.claim
    state.test_those_in()
    marks = growth.test_those_out()
    if (np.abs(marks - 1) < BORDER).any() or (state.failed & (marks < 1)).any():
        return "a claim is on the border"
    earlier = np.append(standing, -1)[np.minimum(claims, len(standing))]
    if not state.failed.any():
        return ""
    news = state.failed & (earlier != REJECTED) | (_weak_groups(growth) >= 0) & (earlier != IN)
    return "a claim has a rival" if news.any() and _threatened(growth, -CLOSE_CALL) else ""


def _truncated_cost(growth: Growth, penalty: Floats) -> float:
    state = growth.state
    return state.gate.cost + float(runs.prices(state, np.flatnonzero(~state.on), penalty, growth.limit).sum())


def _weak_groups(growth: Growth) -> Ints:
    """By candidate: a label for the weak group that it is in, or -1.

    A short run counts however it came in: a chance agreement with true closures can spare it its probation.
    """
    state, count = growth.state, len(growth.probation)
    strained = state.tests.strain > growth.scale * growth.limit / 2
    loose = state.tests.volume > growth.tight * growth.rows
    run = runs.short_runs(state)
    labels = np.where(run >= 0, run, np.where(strained | loose, np.arange(count), -1))
    labels = np.where(growth.probation >= 0, count + growth.probation, labels)
    return np.where(state.on & ~growth.candidates.immune, labels, -1)


def _threatened(growth: Growth, least_gain: float) -> list[Ints]:
    """The weak groups whose rivals could gain at least that, in limits, by taking their place. Most first."""
    state, claims, solution = growth.state, growth.candidates.claim, growth.state.solution
    labels = _weak_groups(growth)
    weak, out = np.flatnonzero(labels >= 0), np.flatnonzero(state.failed)
    if not len(weak) or not len(out):
        return []
    if growth.rows[out].sum() > MOST_SOLVES:
        weak = weak[np.argsort(-state.tests.strain[weak], kind="stable")]
        weak = np.sort(weak[np.cumsum(growth.rows[weak]) <= MOST_SOLVES])
    weak = weak[np.argsort(labels[weak], kind="stable")]
    starts = np.append(np.unique(labels[weak], return_index=True)[1], len(weak))
    row_starts, residual = ragged.starts_of(growth.rows[weak])[starts], state.innovations_of_those_out[0]
    cross = np.zeros((*residual.shape, row_starts[-1]))
    cross[gate.padding(growth.rows[out])] = solution.cross_spread(claims[out], claims[weak])
    penalty, limit, found = growth.penalty, growth.scale * growth.limit, []
    for alike in batches(np.diff(row_starts) * len(labels) + np.diff(starts)):
        groups = weak[ragged.runs(starts, alike)].reshape(len(alike), -1)
        crosses = cross[:, :, ragged.runs(row_starts, alike)].reshape(*residual.shape, len(alike), -1)
        for group, strain, rivals, strains in _rivalries(growth, groups, out, crosses.transpose(2, 0, 1, 3)):
            gains = runs.prices(state, rivals, penalty, limit) - strains
            gain = gains.clip(0).sum() - (runs.prices(state, group, penalty, limit).sum() - strain)
            if gain > least_gain * penalty[group[0]]:
                found.append((gain / penalty[group[0]], group))
    return [group for _, group in sorted(found, key=lambda pair: -pair[0])]


def _rivalries(
    growth: Growth, groups: Ints, out: Ints, crosses: Floats
) -> Iterator[tuple[Ints, float, Ints, Floats]]:
    """Each of those groups, all of one size, that has rivals: with its strain, and theirs without it."""
    residual, spread = growth.state.innovations_of_those_out
    strains, whiten = growth.state.whitened_together(groups)
    freed = crosses @ whiten[:, None]
    group, near = np.nonzero(np.einsum("gnij,gnij->gn", freed, freed) > 1e-3)
    freed = freed[group, near]
    tests = gate.while_out(residual[near] + times(freed, strains[group]), spread[near] + freed @ freed.mT)
    passing = np.flatnonzero(growth.marks(tests, out[near]) < 1 + BORDER)
    for alike in batches(group[passing]):
        pairs = passing[alike]
        own = group[pairs[0]]
        yield groups[own], float(strains[own] @ strains[own]), out[near[pairs]], tests.strain[pairs]
