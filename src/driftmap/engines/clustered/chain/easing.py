"""A fit for a chain that passes so near a landmark that odometry may put it on the wrong side.

A sharp bearing there throws Gauss-Newton far off. So the sightings are first weakened until none holds
anything to better than a blur, which then narrows to nothing.
"""

from dataclasses import replace

import numpy as np

from driftmap.engines.clustered.chain.fit import Fit, Settled
from driftmap.gaussian.gate import gate

_BLURS_M = 0.3, 0.1, 0.03, 0.01, 0.003


def eased(fit: Fit, pinned: bool) -> Fit:
    """A guess from which the plain steps converge."""
    chain, seen = fit.chain, fit.chain.sightings
    for blur_m in _BLURS_M:
        ranges = np.linalg.norm(
            fit.points[chain.tracks] - fit.poses[chain.seen_from, : chain.group.dim], axis=1
        )
        across_m = ranges * seen.sigmas[:, 1:].min(axis=1)
        weights = np.where(seen.polar, np.minimum(across_m / blur_m, 1.0), 1.0)
        blurred = replace(chain, sightings=replace(seen, roots=seen.roots * weights[:, None, None]))
        fit = Fit(blurred, fit.poses, fit.points).settled(pinned).fit
    return Fit(chain, fit.poses, fit.points)


def is_doubtful(settled: Settled) -> bool:
    """Whether it may have stopped short of the best fit, or at a false one."""
    return not (settled.converged and settled.last.misfit < gate(max(settled.fit.chain.redundancy, 1)))
