"""Keeps true surveys and priors when the paths between them drift in a way that no calibration explains.

Then many fail at once. Two explanations are compared, by twice the negative logarithm of their likelihoods.
Either each that fails is a mistake, and costs its limit; or there is one mistake, in the drift, and every χ²
is s times what was expected, so that n degrees of freedom cost Σχ² / s + n · log s.
"""

import numpy as np

from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Bools
from driftmap.outliers.gating.growth import Growth
from driftmap.outliers.gating.noise import MAX_SCALE_IF_GAUSSIAN

ROUNDS = 3


def is_plausible(growth: Growth) -> bool:
    """Whether drift could be the better explanation, if it took in all that fail as cheaply as the best."""
    state, anchors = growth.state, _anchors(growth)
    if not (failed := anchors & state.failed).any():
        return False
    state.test_those_in()
    state.screen_those_out()
    least = (state.tests.chi2 / growth.limit)[failed].min()
    chi2 = state.tests.chi2[anchors & state.on].sum() + state.tests.chi2[failed].min()
    best = _cost(chi2 / growth.scale, int(growth.rows[anchors].sum())) + gate(growth.problem.group.dim)
    return bool(least < MAX_SCALE_IF_GAUSSIAN and best < _as_mistakes(growth, anchors))


def allow_for(growth: Growth) -> None:
    """Sets the growth's `drift`, and grows it further, if that explains the data better."""
    if not is_plausible(growth):
        return
    anchors, before, scale = _anchors(growth), growth.checkpoint(), growth.scale
    to_beat, growth.drift = _as_mistakes(growth, anchors), MAX_SCALE_IF_GAUSSIAN
    for _ in range(ROUNDS):
        growth.failures[:] = 0
        growth.settle()
        kept = anchors & growth.state.on
        growth.state.test_those_in()
        chi2, rows = float(growth.state.tests.chi2[kept].sum()), int(growth.rows[kept].sum())
        growth.drift = float(np.clip(chi2 / max(rows, 1), 1.0, MAX_SCALE_IF_GAUSSIAN))
        if not (growth.state.on & (growth.ratios() > 1)).any():
            break
    mistakes = growth.limit[anchors & ~kept].sum() + gate(growth.problem.group.dim)
    # One false prior would set the drift by its own score. So it takes two, unless the rest show it too.
    rest = anchors & before.state.on
    witnesses = 1 if before.state.tests.chi2[rest].sum() > scale * gate(int(growth.rows[rest].sum())) else 2
    if not _cost(chi2 / scale, rows) + mistakes < to_beat or (kept & before.state.failed).sum() < witnesses:
        growth.restore(before)


def _anchors(growth: Growth) -> Bools:
    """The priors and surveys in the mine's frame, less the priors that have their bodies to themselves."""
    candidates, state = growth.candidates, growth.state
    anchors, body = (candidates.near == 0) & ~state.across, growth.backbone.body[candidates.far]
    return anchors & (
        (np.bincount(body[anchors], minlength=body.max(initial=0) + 1)[body] > 1)
        | state.failed
        | ~candidates.rigid
    )


def _as_mistakes(growth: Growth, anchors: Bools) -> float:
    state = growth.state
    return float(
        state.tests.chi2[anchors & state.on].sum() / growth.scale + growth.limit[anchors & ~state.on].sum()
    )


def _cost(chi2: float, freedom: int) -> float:
    scale = max(chi2 / max(freedom, 1), 1.0)
    return float(chi2 / scale + freedom * np.log(scale))
