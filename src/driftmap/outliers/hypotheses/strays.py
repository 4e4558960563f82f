"""Which lone sightings of a tag in two places are of the other one, though each passes its test.

A far sighting may fit both, and hundreds of them then drag the tag and the poses beside it. Those that a
robot makes one after another are mostly of one place, so the ones that can't tell go by their neighbours.
"""

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.gating.growth import Growth

_NEIGHBOURS = 10  # On each side.


def strays(growth: Growth, landmark: int, frame: int, here: Floats, there: Floats) -> Ints:
    """The claims of those, in or out, that are likelier to be of the place `there`."""
    given, state = growth.backbone.given, growth.state
    claims = given.end_claim[given.end_node == landmark]
    claims = claims[given.of_kind(Kind.DOUBTFUL)[claims] & (given.anchor[claims] > 0)]
    claims = claims[state.frames[given.anchor[claims]] == frame]
    if not len(claims := claims[np.argsort(given.anchor[claims], kind="stable")]):
        return claims
    values, chi2s = state.solution.values.copy(), []
    for point in here, there:
        values[growth.backbone.landmark == landmark, : len(point)] = point
        chi2s.append(state.solution.lineariser.at(values, False).chi2[claims])
    decisive = growth.scale * gate(len(here))
    leads = np.clip(np.nan_to_num(chi2s[0] - chi2s[1]), -decisive, decisive)
    around = np.zeros(len(claims))
    for own in batches(growth.backbone.ends.robots_of(given.anchor[claims])):
        around[own] = np.convolve(leads[own], np.ones(2 * _NEIGHBOURS + 1))[_NEIGHBOURS:-_NEIGHBOURS]
    return claims[np.where(np.abs(leads) < decisive, around, leads) > 0]
