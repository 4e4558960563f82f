"""Tests a pass against the map that earlier passes have left, whether they are raw or summed.

A forward camera loses one tag before it finds the next, and then nothing in its own path tests the steps
between. So its first pass stays raw, where the judge can still do without any of them. A later one is summed
across such gaps if it has the map's shape. See journal/trodden-ground.md.
"""

from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain.fit import Fit, alignment
from driftmap.engines.clustered.path.issued import among
from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Floats, Ints

_ALARM = 1e-4
_BOTH = 2.0  # The map's shape is about as rough as one pass, at worst.


class Mapped(NamedTuple):
    """The undisputed tags that one solve had in the mine's frame."""

    last_seq: int  # Of the robot's own measurements in that solve, which can't vouch for themselves.
    ids: Ints
    places: Floats

    def has(self, tags: Ints) -> bool:
        return bool(len(tags) and among(self.ids, tags).all())

    def bears_out(self, fit: Fit, first: int, last: int) -> bool:
        """Whether those places lie between its sightings, and it agrees with the shape of its tags."""
        seen_from = fit.chain.seen_from
        if not (self.has(tags := fit.chain.landmarks) and seen_from[0] <= first and last <= seen_from[-1]):
            return False
        places, dof = self.places[self.ids.searchsorted(tags)], fit.chain.group.dof
        # A spin between two looks of one tag leaves the shape alone, and is spread over many steps.
        silences = seen_from.searchsorted(np.arange(len(fit.chain.steps)), side="right")
        if np.bincount(silences, np.square(fit.step_rows[..., -1]).sum(axis=1), 1).max() > _BOTH * gate(
            dof, _ALARM
        ):
            return False
        turn, shift = alignment(places, fit.points)
        rows = fit.eliminated().triangle[dof:-1, dof:]
        residuals = rows @ np.append(places @ turn.T + shift - fit.points, 1.0)
        return bool(residuals @ residuals < _BOTH * gate(max(places.size - dof, 1), _ALARM))
