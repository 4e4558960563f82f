"""Steps that differ from each other by more than their sigmas: noise that is not stated, or a rough floor.

The steps alone can't say which, so the tags and priors do. See journal/cameras-and-jitter.md.
"""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.gaussian import motion, regular
from driftmap.gaussian.gate import gate
from driftmap.gaussian.readings import noise_roots
from driftmap.geometry.group import TINY, times
from driftmap.model.arrays import Floats
from driftmap.model.measurements import PosePrior

VARIANCES = 3.0 ** np.arange(8)  # Of the steps, over the stated: those that are tried.
_STRIDE = 7  # Steps, over which noise adds up and a vehicle's shaking doesn't.
LEAST_JITTER, _ALIKE = 2.0, 4.0  # In variance: over the stated, and between two axes.
_BY_CHANCE = 12.0  # 4.5 sigmas of a jitter, times the root of the count behind it.


def jitter_of(chain: Chain) -> Floats:
    """By axis: the logarithm of the variance by which each step differs from the next. Then each stride."""
    way, found = np.cumsum(chain.group.log(chain.steps.values), axis=0), []
    for n in 1, _STRIDE:
        changes = times(chain.steps.roots[n:-n], way[2 * n :] - 2 * way[n:-n] + way[: -2 * n])
        found.append(np.log(np.median(changes**2, axis=0) / (2 * n * gate(1, 0.5)) + TINY))
    return np.concatenate(found)


def as_noise(jitter: Floats, steps: int, gains: Floats) -> tuple[float, float]:
    """The variance that it shows, and its gain as noise. `gains` are those of `VARIANCES`.

    Only jitter that is much the same on every axis, and adds up as noise does, may be noise.
    """
    single, strides = np.split(jitter, 2)
    chance, mean, least = _BY_CHANCE / steps**0.5, single.mean(), np.log(LEAST_JITTER)
    if not (
        min(mean, strides.mean()) > chance / len(single) ** 0.5
        and single.min() > least
        and strides.min() - least < mean < strides.mean() + least  # Manoeuvres add up faster than noise.
        and np.ptp(single) < min(max(np.log(_ALIKE), chance), mean)
    ):
        return 1.0, -np.inf
    return np.rint(np.exp(mean)), np.interp(np.exp(mean / 2), VARIANCES**0.5, gains, right=-np.inf)


def gains_by_priors(chain: Chain, priors: Sequence[PosePrior]) -> Floats:
    """By variance, from how well the steps lead from each prior to the next. None is positive.

    A miss may be a false prior, so it shows no noise. But priors that agree rule noise out.
    """
    group, costs = chain.group, 0 * VARIANCES
    by_place = {int(chain.poses.searchsorted(m.pose)): m for m in priors}
    for first, last in pairwise(sorted(by_place)):
        steps, pair = chain.part(first, last).steps, [by_place[first], by_place[last]]
        poses, stated = motion.reckon(steps.values), group.normalised(np.array([m.value for m in pair]))
        carried = group.adjoint(group.between(poses[-1], poses))
        ends = carried[[0, -1]] @ regular.inverse(noise_roots(pair, group.dof))
        of_ends, of_steps = (
            np.square(x).sum(axis=(0, 2)) for x in (ends, carried[1:] @ regular.inverse(steps.roots))
        )
        variances = of_ends + np.outer(VARIANCES, of_steps)
        miss = group.difference(poses[-1], group.between(stated[0], stated[1]))
        costs += (miss**2 / variances + np.log(variances)).sum(axis=1)
    return np.fmin(costs[0] - costs, 0)
