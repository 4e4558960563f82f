"""The one rule that promotes a closure between summed poses: floods it as measured, with both poses pinned.

A term has η alone, so its force is frozen. Each end weighs what that puts at stake, in the closure's sigmas:

    stake = (√S + x + y) √s + x √limit + c √p

The tags' shape may still move the pose by √s, so the force is wrong by that much. The map takes up √S of
it, where S adds up the s of all the closures that feel the same bend, and so err together. The pose takes up
its own variance x, and whatever hangs from the path a turn y. The other end may be off by as much as the
limit lets it. A prior or raw path may also drag the pose by √p. Its conditional allows for that, but the
other robot's pose never learns of it.

At the newest pose of a robot that has stopped, path that is still to come may move the pose, which adds to s
and S. Its y is weighed only where the map ends. The joint to that path passes on how the force changes.

A tag that hangs from one far sighting has the whole force at stake: a belief may have the term before the
conditional that passes it on to that sighting's pose.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.closures.atlas import Atlas
from driftmap.engines.clustered.closures.poses import PathReader
from driftmap.model.arrays import Bools, Floats, Ints

# By dimension. On new ground the usual stake is 0.008 in the plane, and few but a blind end's are over.
# In space it is 0.035, and a tunnel's closures hold one twist, and so err together. See journal/promotion.md.
_MOST_STAKE = {2: 0.07, 3: 0.01}
# The turn that counts as y = 1. A hundred metres of raw path may hang from nothing else. A prior has rivals.
_TURN_RAD, _PRIOR_TURN_RAD = 0.00007, 0.001
_SWING_M = 0.0025  # How far a sigma of force may swing a tag that hangs from one sighting.
_DRAGGED, _LARGEST_CROWD = 0.07, 8  # c, for each closure with the same robot. A larger crowd shares its load.


class Reason(IntEnum):
    TRUSTED = 0
    TO_ITSELF = 1
    RAW_PATH = 2
    NO_COMMON_TAGS = 3
    TOO_STRONG = 4


class Stakes(NamedTuple):
    """Of some closures with poses in one window."""

    window: Window
    path: PathReader
    atlas: Atlas
    places: Ints
    peers: Ints
    whitening: Floats  # From each pose's tangent to its closure's sigmas.
    frames: Bools  # For each, the landmarks by which the two paths are compared.
    slack: Floats | float = 0.0  # The covariance of that comparison's own error.

    def are_too_high(self, free: Window) -> Bools:
        """`free` is the window with no pins."""
        ends = dict.fromkeys(self.path.ways_on(self.window).tolist(), _TURN_RAD)
        dragged, turns = self._at_ends(free, ends | dict.fromkeys(self.window.pins.tolist(), _PRIOR_TURN_RAD))
        bends = self._bends(free)
        if (tip := int(free.poses[-1])) not in ends:
            across = free.covariances_with(tip)
            moves = np.linalg.solve(np.linalg.cholesky(across[-1]), across[self.places].mT).mT
            bends = np.concatenate([bends, moves], axis=2)
            if not self.atlas.goes_beyond(free):
                turns += self._at_ends(free, {tip: _TURN_RAD})[1]
        spreads = np.array([bends @ bends.mT + self.slack, free.spreads[self.places], dragged])
        bent, own, drags = np.abs(np.linalg.eigvalsh(self.whitening @ spreads @ self.whitening.mT)[..., -1])
        drags, crowds = np.sqrt(drags), np.unique(self.peers, return_inverse=True)[1]
        drags = np.minimum(np.bincount(crowds, drags)[crowds], _LARGEST_CROWD * drags)
        limit = _MOST_STAKE[free.group.dim]
        shared = np.minimum(bent + _from_neighbours(self.whitening @ bends), _LARGEST_CROWD * bent)
        taken = np.sqrt(shared) + own + turns
        levers = {
            pose: _SWING_M / far_m for pose, far_m in self.path.levers(self.window).items() if far_m > 0
        }
        swings = self._at_ends(free, levers)[1] > 1
        return swings | (taken * np.sqrt(bent) + own * np.sqrt(limit) + _DRAGGED * drags > limit)

    def _bends(self, free: Window) -> Floats:
        """Roots of the poses' covariance from the shape of the landmarks."""
        group, places = free.group, self.places
        motions = group.generators(free.points) * self.frames[..., None, None]
        fits = np.linalg.pinv(motions.reshape(len(places), -1, group.dof))
        rigid = group.adjoint(group.inverse(free.means[places])) @ fits
        return (free.gains[places] - rigid) @ free.shape_root()

    def _at_ends(self, free: Window, ends: dict[int, float]) -> tuple[Floats, Floats]:
        """The covariance that holding those ends would take from the poses, and their y."""
        dragged, turns = np.zeros_like(self.whitening), np.zeros(len(self.places))
        for end, turn_rad in ends.items():
            across = free.covariances_with(end)
            near = across[self.places]
            dragged += near @ np.linalg.solve(across[free.place_of(end)], near.mT)
            turns += np.linalg.norm(self.whitening @ near[..., free.group.dim :], axis=(1, 2)) / turn_rad
        return dragged, turns


def _from_neighbours(bends: Floats) -> Floats:
    """For each closure, the s of all the others along the bend that it feels most."""
    return along_own_bends(bends, bends) - np.linalg.norm(bends, ord=2, axis=(1, 2)) ** 2


def along_own_bends(some: Floats, every: Floats) -> Floats:
    """For each of some closures, the s of every one along the bend that it feels most."""
    axes = np.linalg.svd(some, full_matrices=False)[2][:, 0]
    rows = every.reshape(-1, every.shape[-1])
    return ((axes @ (rows.T @ rows)) * axes).sum(axis=1)
