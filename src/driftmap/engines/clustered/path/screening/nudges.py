"""Looks for a tag that has moved a little, before a term makes its two places one for good.

Nothing is decided here. What fails stays raw, so that the judge can weigh it with all that the peers have
seen. So the gates are low, and lower still for a surveyed tag, whose sigma of millimetres hides no move.
journal/nudged-tags.md has the figures.
"""

from dataclasses import replace

import numpy as np

from driftmap.engines.clustered.chain import kernels
from driftmap.engines.clustered.chain.easing import suspect_fit
from driftmap.engines.clustered.chain.fit import Fit, Settled
from driftmap.engines.clustered.path.issued import NONE
from driftmap.engines.clustered.path.screening.misreads import Known
from driftmap.engines.clustered.path.screening.screening import without_errors
from driftmap.gaussian import regular
from driftmap.gaussian.gate import FALSE_ALARM, gate
from driftmap.model.arrays import Floats, Ints

_SURVEYED_ALARM = 1e-4
_FEW_LOOKS = 16  # A longer track shows a move to `screening.slight_move`.
_TAKEN_UP = 0.5  # The most of a move's χ² that the poses hide from a test that holds them still.
_LEAST_INFORMATION = 1.0  # Stands in along an axis that only one side holds.


def differs_from_sums(settled: Settled, known: Known) -> bool:
    """Whether any one tag does. The test of the whole piece spreads its χ² over all their freedoms.

    The gate is wider where most tags score high, as real sensors' errors make them.
    """
    chain = settled.fit.chain
    if not settled.near or settled.strain < gate(chain.group.dim, _SURVEYED_ALARM):  # None has more than all.
        return False
    scores = _gains_if_freed(settled)
    tails = max(float(np.median(scores[scores > 0])) / gate(chain.group.dim, 0.5), 1.0)
    return bool((scores > tails * _gates(settled.fit, known)).any())


def knocked_in_view(fit: Fit, tags: Ints, known: Known) -> Ints:
    """The seqs of a short track of one of those, if it fits two places better than one, by even one look."""
    chain = fit.chain
    if not (is_few := (chain.track_lengths <= _FEW_LOOKS) & np.isin(chain.landmarks, tags)).any():
        return NONE
    is_few = is_few[chain.tracks]
    shifts = np.nan_to_num(kernels.shifts(fit.sighting_rows, chain.tracks, chain.track_lengths, 1)) * is_few
    if shifts.max() < _TAKEN_UP * gate(chain.group.dim, _SURVEYED_ALARM):
        return NONE
    gates = _gates(fit, known)[chain.tracks]
    row = int((shifts / gates).argmax())
    is_clear = shifts[row] > _TAKEN_UP * gates[row] and _gain_if_parted(fit, row) > gates[row]
    if not (is_clear and _gain_if_parted(without_errors(fit), row) > gates[row]):
        return NONE
    return chain.sightings.seqs[chain.tracks == chain.tracks[row]]


def _gates(fit: Fit, known: Known) -> Floats:
    """By landmark."""
    dim, is_surveyed = fit.chain.group.dim, [*map(known.is_surveyed, fit.chain.landmarks.tolist())]
    return np.where(is_surveyed, gate(dim, _SURVEYED_ALARM), gate(dim, FALSE_ALARM))


def _gains_if_freed(settled: Settled) -> Floats:
    """By landmark: how far the χ² would fall if the sums meant another one.

    With B their whitened rows, r the residuals of those at the joint fit, and Σ its covariance, that is

        fᵀ M⁻¹ f        where f = Bₖᵀ r,    M = Bₖᵀ Bₖ − Bₖᵀ B Σ Bᵀ Bₖ.
    """
    fit, root = settled.fit, settled.shape_root(settled.near)
    rows = np.vstack([*map(fit.rows_of, settled.near)])
    by_tag = rows[:, : fit.points.size].reshape(len(rows), *fit.points.shape).transpose(1, 2, 0)
    forces, yielded = by_tag @ rows[:, -1], by_tag @ rows[:, :-1] @ root
    held = by_tag @ by_tag.mT - yielded @ yielded.mT + _LEAST_INFORMATION * np.eye(fit.chain.group.dim)
    return np.einsum("ni,ni->n", forces, regular.solve(held, forces[..., None])[..., 0])


def _gain_if_parted(fit: Fit, row: int) -> float:
    """If that sighting and the later ones of its tag were of another, at the noise that is left."""
    chain, tracks = fit.chain, fit.chain.tracks.copy()
    tracks[row:][tracks[row:] == tracks[row]] = -1
    parted = replace(chain, sightings=replace(chain.sightings, landmarks=tracks))
    whole, left = (suspect_fit(each, pinned=True).last.misfit for each in (chain, parted))
    return (whole - left) / max(left / max(parted.redundancy, 1), 1.0)
