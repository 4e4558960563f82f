"""Looks for a tag that has moved a little, before a term makes its two places one for good.

Nothing is decided here. What fails stays raw, so that the judge can weigh it with all that the peers have
seen. So the gates are low, and lower still for a surveyed tag, whose sigma of millimetres hides no move.
journal/nudged-tags.md has the figures.
"""

from collections.abc import Sequence

import numpy as np

from driftmap.engines.clustered.chain import kernels
from driftmap.engines.clustered.chain.fit import Fit, Settled
from driftmap.engines.clustered.path.issued import NONE
from driftmap.engines.clustered.sensors.screening.misreads import Known
from driftmap.engines.clustered.sensors.screening.screening import without_errors
from driftmap.gaussian import regular
from driftmap.gaussian.gate import gate
from driftmap.gaussian.message import Gaussian
from driftmap.model.arrays import Floats, Ints

_SURVEYED_ALARM = 1e-4
# Within a short track of a surveyed tag. Only slow cameras pay, and their looks show the least of a move.
_FEW_LOOKS_ALARM = 1e-3
# The same while no sum has that tag. Later looks may bear a move out, and the cost ends with the first sum.
_FIRST_LOOKS_ALARM = 0.02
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
    scores = gains_if_freed(settled)
    tails = max(float(np.median(scores[scores > 0])) / gate(chain.group.dim, 0.5), 1.0)
    is_surveyed, dim = [*map(known.is_surveyed, chain.landmarks.tolist())], chain.group.dim
    return bool((scores > tails * np.where(is_surveyed, gate(dim, _SURVEYED_ALARM), gate(dim))).any())


def knocked_in_view(settled: Settled, tags: Ints, known: Known) -> Ints:
    """The seqs of a short track of one of those, if it fits two places better than one, by even one look."""
    fit, chain, dim = settled.fit, settled.fit.chain, settled.fit.chain.group.dim
    is_few = (chain.track_lengths > 1) & (chain.track_lengths <= _FEW_LOOKS) & np.isin(chain.landmarks, tags)
    if not is_few.any():
        return NONE
    few = [x for x in np.flatnonzero(is_few).tolist() if known.is_surveyed(int(chain.landmarks[x]))]
    is_new = {x: not (known.sums and known.sums.holds(chain.landmarks[[x]])[0]) for x in few}
    gates = {x: gate(dim, _FIRST_LOOKS_ALARM if is_new[x] else _FEW_LOOKS_ALARM) for x in few}
    shifts = np.nan_to_num(kernels.shifts(fit.sighting_rows, chain.tracks, chain.track_lengths, 1))
    if (shifts := shifts * is_few[chain.tracks]).max() > _TAKEN_UP * gate(dim):
        gates.setdefault(int(chain.tracks[shifts.argmax()]), gate(dim))
    for track, most in gates.items():
        if _gain_by_a_cut(fit, track, settled.near) > most and (
            (mended := without_errors(fit)) is fit or _gain_by_a_cut(mended, track) > most
        ):
            return chain.sightings.seqs[chain.tracks == track]
    return NONE


def gains_if_freed(settled: Settled) -> Floats:
    """By landmark: how far the χ² would fall if the sums meant another one."""
    fit, dof = settled.fit, settled.fit.chain.group.dof
    near = np.vstack([*map(fit.rows_of, settled.near)])
    whole = np.vstack([near, fit.eliminated().triangle[dof:-1, dof:], fit.gauge()])
    return _gains(whole, near[:, : fit.points.size].reshape(len(near), *fit.points.shape))


def _gain_by_a_cut(fit: Fit, track: int, near: Sequence[Gaussian] = ()) -> float:
    """The most that the χ² falls, at the noise that is left, if that tag is elsewhere from some look on.

    What is `near` has the earlier place. Each later look gets a landmark of its own, so that one elimination
    serves every cut.
    """
    group, size, later = fit.chain.group, fit.shape.size, np.flatnonzero(fit.views[2] == track)[1:]
    triangle = fit.eliminated(apart=later).triangle
    own, given = triangle[group.dof : -1, group.dof :], np.vstack([fit.gauge(), *map(fit.rows_of, near)])
    cuts = own[:, size:-1].reshape(len(own), -1, group.dim)[:, ::-1].cumsum(axis=1)
    whole = np.vstack([np.column_stack([own[:, :size], own[:, -1]]), given])
    whole[: len(own), group.dim * track : group.dim * (track + 1)] += cuts[:, -1]
    gain = float(_gains(whole, cuts).max())
    left = triangle[-1, -1] ** 2 / max(fit.chain.redundancy - group.dim * len(later), 1)
    return gain / max(float(left), 1.0)


def _gains(whole: Floats, slopes: Floats) -> Floats:
    """How far the least χ² of some rows, which end in their residuals, falls with each further point.

    `slopes` is (the first rows, points, dim). What the other unknowns explain is taken out of the residuals,
    even of a settled fit. Old sums are so sharp that a tenth of a millimetre would pass for a move.
    """
    free = np.pad(slopes.reshape(len(slopes), -1), ((0, len(whole) - len(slopes)), (0, 0)))
    free = np.column_stack([free, whole[:, -1]])
    free -= whole[:, :-1] @ np.linalg.lstsq(whole[:, :-1], free)[0]
    slopes = free[:, :-1].reshape(len(free), *slopes.shape[1:]).transpose(1, 2, 0)
    forces, held = slopes @ free[:, -1], slopes @ slopes.mT + _LEAST_INFORMATION * np.eye(slopes.shape[1])
    return np.einsum("ni,ni->n", forces, regular.solve(held, forces[..., None])[..., 0])
