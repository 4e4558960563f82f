"""Finds the steps that leap, and that the sightings across them refute.

With one tag in view, a slip fits as well as a move of that tag. But a tag doesn't move just as the wheels
seem to leap, and by just as much.
"""

from dataclasses import replace

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.path.screening import FALSE_ALARM, is_quiet, leaps, spanned
from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Ints

_NEIGHBOURS = 3  # Steps on each side, which say what the motion was.
_UNTESTED = 10  # Steps at a chain's end.
_CONFIRMED = 0.01  # The odds of a smooth step at which the one that was measured is believed.


def slips(chain: Chain, open_steps: Ints) -> Ints:
    """Their places, among those. None unless all is quiet with each leap taken to be like its neighbours."""
    places = open_steps[leaps(chain)[open_steps]]
    if not len(places) or not is_quiet(fit := _mended(chain, places := places[spanned(chain)[places]])):
        return places[:0]
    most = fit.eliminated(pinned=True).misfit + gate(chain.group.dof, FALSE_ALARM)
    misfits = [_mended(chain, places[places != x]).eliminated(pinned=True).misfit for x in places.tolist()]
    return places[np.array(misfits) > most]


def skids(chain: Chain, open_steps: Ints) -> Ints:
    """The place of one of a chain's last steps, among those, that jumps and that no sighting confirms.

    A few sightings can't refute a small slip, but those that come when the robot drives on may.
    """
    group, count = chain.group, len(chain.steps)
    places = open_steps[open_steps >= max(count - _UNTESTED, _NEIGHBOURS)]
    if not len(places):
        return places
    moves = group.difference(
        group.identity(), chain.steps.values[places[:, None] - np.arange(_NEIGHBOURS + 1)]
    )
    jumps = np.abs(moves[:, 0] - moves[:, 1:].mean(axis=1)) - np.ptp(moves[:, 1:], axis=1)
    jumps *= np.abs(np.einsum("nii->ni", chain.steps.roots[places]))
    places = places[(jumps**2).max(axis=1) > gate(group.dof, FALSE_ALARM)][:1]
    if not len(places) or _tags_across(chain, int(places[0])) < group.dim:  # Fewer could all have moved.
        return places[:0]
    smooth, stated = (_mended(chain, some).eliminated(pinned=True).misfit for some in (places, places[:0]))
    return places[: int(smooth < stated + gate(group.dim, _CONFIRMED))]


def _tags_across(chain: Chain, place: int) -> int:
    is_after = chain.seen_from > place
    return len(np.intersect1d(chain.tracks[is_after], chain.tracks[~is_after]))


def _mended(chain: Chain, places: Ints) -> Fit:
    """The best fit if each of those steps was the mean of its neighbours, as surely as they are alike."""
    group, values, roots = chain.group, chain.steps.values.copy(), chain.steps.roots.copy()
    for place in places.tolist():
        near = np.arange(max(place - _NEIGHBOURS, 0), min(place + _NEIGHBOURS + 1, len(values)))
        moves = group.difference(group.identity(), chain.steps.values[near[~np.isin(near, places)]])
        values[place] = group.exp(moves.mean(axis=0))
        sigmas = np.hypot(np.ptp(moves, axis=0), 1 / np.diag(roots[place]))
        roots[place] = np.diag(1 / sigmas)
    mended = replace(chain, steps=replace(chain.steps, values=values, roots=roots))
    return Fit.reckoned(mended).settled(pinned=True).fit
