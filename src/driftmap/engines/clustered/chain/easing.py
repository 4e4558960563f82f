"""A fit for a chain that passes so near a landmark that odometry may put it on the wrong side.

A sharp bearing there throws Gauss-Newton far off. So the sightings are first weakened until none holds
anything to better than a blur, which then narrows to nothing.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.fit import TOLERANCE_M, Fit, Settled
from driftmap.gaussian import regular
from driftmap.gaussian.gate import gate
from driftmap.gaussian.message import Gaussian
from driftmap.geometry.group import TINY

_BLURS_M = 0.3, 0.1, 0.03, 0.01, 0.003
_NEAR_M = 1.0  # Far more than odometry drifts while a tag is in view.


def best_fit(
    chain: Chain, pinned: bool, near: Sequence[Gaussian] = (), tolerance_m: float = TOLERANCE_M
) -> Settled:
    """The plain fit from odometry, or an eased one where that is in doubt and worse."""
    settled = Fit.reckoned(chain).settled(pinned, near, tolerance_m)
    if not (len(chain.landmarks) and is_doubtful(settled)):
        return settled
    again = _eased(Fit.reckoned(chain), pinned).settled(pinned, near, tolerance_m)
    is_better = again.last.misfit < settled.last.misfit - 1
    return again if is_better or (again.converged and not settled.converged) else settled


def suspect_fit(chain: Chain, pinned: bool, near: Sequence[Gaussian] = ()) -> Settled:
    """For a chain that may well hold a fault, which no easing mends. Only a near pass is worth the try."""
    seen = chain.sightings
    if (seen.values[seen.polar, 0] < _NEAR_M).any():
        return best_fit(chain, pinned, near)
    return Fit.reckoned(chain).settled(pinned, near)


def _eased(fit: Fit, pinned: bool) -> Fit:
    """A guess from which the plain steps converge."""
    for blur_m in _BLURS_M:
        fit = replace(replace(fit, chain=_blurred(fit, blur_m)).settled(pinned).fit, chain=fit.chain)
    return fit


def _blurred(fit: Fit, blur_m: float) -> Chain:
    """With that much noise added to each sighting in every direction, however its axes are correlated."""
    chain, seen, dim = fit.chain, fit.chain.sightings, fit.chain.group.dim
    ranges = np.linalg.norm(fit.points[chain.tracks] - fit.poses[chain.seen_from, :dim], axis=1)
    blurs = np.full((len(seen), dim), blur_m)
    blurs[seen.polar, 1:] /= ranges[seen.polar, None] + TINY
    # For the root R and the blur's covariance B, the whitened noise is now I + R B Rᵀ.
    stacked = np.concatenate([np.tile(np.eye(dim), (len(seen), 1, 1)), blurs[:, :, None] * seen.roots.mT], 1)
    noise = np.asarray(np.linalg.qr(stacked, mode="r"))
    roots = np.linalg.qr(regular.solve(noise.mT, seen.roots), mode="r")
    return replace(chain, sightings=replace(seen, roots=np.ascontiguousarray(roots)))


def is_doubtful(settled: Settled) -> bool:
    """Whether it may have stopped short of the best fit, or at a false one."""
    return not (settled.converged and settled.last.misfit < gate(max(settled.fit.chain.redundancy, 1)))
