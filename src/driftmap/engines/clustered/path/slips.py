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


def slips(chain: Chain, open_steps: Ints) -> Ints:
    """Their places, among those. None unless all is quiet with each leap taken to be like its neighbours."""
    places = open_steps[leaps(chain)[open_steps]]
    if not len(places) or not is_quiet(fit := _mended(chain, places := places[spanned(chain)[places]])):
        return places[:0]
    most = fit.eliminated(pinned=True).misfit + gate(chain.group.dof, FALSE_ALARM)
    misfits = [_mended(chain, places[places != x]).eliminated(pinned=True).misfit for x in places.tolist()]
    return places[np.array(misfits) > most]


def _mended(chain: Chain, places: Ints) -> Fit:
    """The best fit if each of those steps was the mean of its neighbours, as surely as they are alike."""
    group, values, roots = chain.group, chain.steps.values.copy(), chain.steps.roots.copy()
    for place in places.tolist():
        near = np.arange(max(place - _NEIGHBOURS, 0), min(place + _NEIGHBOURS + 1, len(values)))
        moves = group.difference(group.identity(), chain.steps.values[near[near != place]])
        values[place] = group.exp(moves.mean(axis=0))
        sigmas = np.hypot(np.ptp(moves, axis=0), 1 / np.diag(roots[place]))
        roots[place] = np.diag(1 / sigmas)
    mended = replace(chain, steps=replace(chain.steps, values=values, roots=roots))
    return Fit.reckoned(mended).settled(pinned=True).fit
