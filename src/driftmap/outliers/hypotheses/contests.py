"""One prior or survey against another, where the rest fit both.

A false survey may keep its distance from a true one, or lie where the path could have drifted. If it goes in
first, its true neighbour fails. No cut parts the two, so no vote sees them. So each is tried in the place of
the other, by a solve: the swing between the two answers is too wide for a linear test.
"""

import numpy as np
from scipy.spatial.distance import cdist

from driftmap.gaussian.ragged import batches
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Ints
from driftmap.outliers.gating import chi_squared, runs
from driftmap.outliers.gating.growth import Growth
from driftmap.outliers.hypotheses import voting
from driftmap.outliers.hypotheses.suspects import two_placed

MOST_TRIES = 8
MOST_FAILED = 32  # More than so many have a common cause.


def challenged(growth: Growth) -> Ints:
    """The priors and surveys without which one that fails might pass, likeliest first."""
    state, claims, solution = growth.state, growth.candidates.claim, growth.state.solution
    anchors = _anchors(growth)
    held, out = np.flatnonzero(anchors & state.on), np.flatnonzero(anchors & state.failed)
    if len(held) < 2 or not 0 < len(out) <= MOST_FAILED:
        return held[:0]
    residual, predicted = state.tester.innovations(claims[out])
    stated, believed = growth.backbone.matched_points(solution.values, out)
    squares, sigma_m = (
        ((stated - believed) ** 2).sum(axis=1),
        growth.backbone.ends.sigma_m[growth.candidates.end[out]],
    )
    apart = cdist(growth.backbone.matched_points(solution.values, held)[1], believed)
    nearest, second = np.sort(apart, axis=0)[:2]
    levers_m = np.maximum(np.where(apart == nearest, second, nearest), 1e-3)
    least, width = np.empty(len(held)), residual.shape[1]
    for alike in batches(growth.rows[held]):
        cross = np.zeros((*residual.shape, growth.rows[held[alike]].sum()))
        cross[chi_squared.padding(growth.rows[out])] = solution.sigma.between(
            *(solution.whitened(claims[x])[0] for x in (out, held[alike]))
        )
        pulls, whiten = state.whitened_together(held[alike, None])
        freed = cross.reshape(*residual.shape, len(alike), -1).transpose(2, 0, 1, 3) @ whiten[:, None]
        # A swing that moves a point by e also leaves it e² / 2 levers short.
        swings = np.minimum(squares, growth.limit[out] * sigma_m**2 * (freed**2).sum(axis=(2, 3)))
        short_m = np.minimum(swings / (2 * levers_m[alike]), 2 * levers_m[alike])
        slack = width * (short_m / sigma_m) ** 2 / growth.limit[out]
        spread = predicted + freed @ freed.mT + slack[:, :, None, None] * np.eye(width)
        moved = residual + times(freed, pulls[:, None])
        tests = chi_squared.while_out(moved.reshape(-1, width), spread.reshape(-1, width, width))
        least[alike] = (tests.chi2.reshape(len(alike), -1) / growth.penalty[out]).min(axis=1)
    return held[np.argsort(least, kind="stable")[: (least < 2).sum()]]


def decide(growth: Growth) -> None:
    """Keeps the side with more votes, or else the cheaper. Notes the ties in which the other fits too."""
    weight, anchors, tried = voting.votes(growth.backbone), _anchors(growth), set[int]()
    for _ in range(MOST_TRIES):
        if (holder := next((x for x in challenged(growth).tolist() if x not in tried), None)) is None:
            return
        tried.add(holder)
        before, penalty = growth.checkpoint(), growth.penalty
        growth.regrow_without(np.array([holder]))
        old, new = before.state, growth.state
        went, came = (np.flatnonzero(anchors & a.on & b.failed) for a, b in ((old, new), (new, old)))
        gain = weight[new.on].sum() - weight[old.on].sum()
        if holder not in went or not len(came) or gain < -voting.ROUNDING:
            growth.restore(before)
            continue
        saved = runs.truncated_cost(old, penalty, growth.limit) - runs.truncated_cost(
            new, penalty, growth.limit
        )
        if gain < voting.ROUNDING and abs(saved) < penalty[holder] / 2:
            growth.contests.append(np.append(went, came))
        if gain < voting.ROUNDING and saved < 0.1:
            growth.restore(before)


def sides(growth: Growth) -> list[tuple[Ints, Ints]]:
    """Of each tie that still stands: those that are in, and those that fail."""
    on, failed = growth.state.on, growth.state.failed
    contests = (
        np.array(each) for each in sorted({tuple(np.sort(each).tolist()) for each in growth.contests})
    )
    return [(x[on[x]], x[failed[x]]) for x in contests if on[x].any() and failed[x].any()]


def _anchors(growth: Growth) -> Bools:
    """The survey of a tag in two places may mean either, so it is no rival."""
    candidates = growth.candidates
    is_stale = np.isin(growth.backbone.landmark[candidates.far], two_placed(growth))
    return candidates.placing & (candidates.near == 0) & ~is_stale
