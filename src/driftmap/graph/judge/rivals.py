"""Guards against a decision that stands only because it was made first.

A false claim, or a short run of them, can pass a wide gate and then make the true ones look false. So each
*weak* group that is in (one that the rest holds loosely, or that strains it) is compared with its *rivals*:
the claims that are out and would pass without it. The measure is the truncated cost, in which a claim pays
its strain if it is in, and its limit if it is out. Taking a group U out of the linear belief, with
W = (I − P_UU)⁻¹, changes another claim's residual and spread by

    r_A ← r_A + P_AU W r_U        P_AA ← P_AA + P_AU W P_UA
"""

import numpy as np

from driftmap.graph.judge import gate, runs
from driftmap.graph.judge.growth import STRIKES, Growth
from driftmap.graph.judge.terms import batches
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
    residual, spread = state.innovations_of_those_out
    cross = np.zeros((*residual.shape, growth.rows[weak].sum()))
    cross[gate.padding(growth.rows[out])] = solution.cross_spread(claims[out], claims[weak])
    owner, found = np.repeat(np.arange(len(weak)), growth.rows[weak]), []
    penalty, limit = growth.penalty, growth.scale * growth.limit
    for members in batches(labels[weak]):
        group = weak[members]
        strain, whiten = state.whitened_together(group)
        freed = cross[:, :, np.isin(owner, members)] @ whiten
        near = np.flatnonzero(np.einsum("nij,nij->n", freed, freed) > 1e-3)
        freed = freed[near]
        tests = gate.while_out(residual[near] + freed @ strain, spread[near] + freed @ freed.swapaxes(1, 2))
        passing = growth.marks(tests, out[near]) < 1 + BORDER
        if passing.any():
            gains = runs.prices(state, out[near[passing]], penalty, limit) - tests.strain[passing]
            gain = gains.clip(0).sum() - (runs.prices(state, group, penalty, limit).sum() - strain @ strain)
            if gain > least_gain * penalty[group[0]]:
                found.append((gain / penalty[group[0]], group))
    return [group for _, group in sorted(found, key=lambda pair: -pair[0])]
