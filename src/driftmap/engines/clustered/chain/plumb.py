"""A chain's tilts as sightings of a landmark that is infinitely far overhead: the direction up.

That has three coordinates like any landmark, so the same kernels eliminate the poses. A tilt says nothing of
its length, so the first one has a third row that holds the length at 1.
"""

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.gaussian import motion
from driftmap.geometry.group import times
from driftmap.geometry.vertical import tilt_residual, up_of
from driftmap.model.arrays import Floats, Ints


def first_up(chain: Chain, poses: Floats) -> Floats | None:
    """Where its tilts have up, given the poses. None if it has none."""
    if not len(tilts := chain.tilts):
        return None
    ups = times(motion.rotations_of(poses[chain.poses.searchsorted(tilts.poses)]), up_of(tilts.values))
    total = np.square(tilts.roots).sum(axis=(1, 2)) @ ups
    return np.asarray(total / np.linalg.norm(total) if total.any() else ups[0])


def among_sightings(chain: Chain, rotations: Floats, up: Floats, seen: Floats) -> tuple[Floats, Ints, Ints]:
    """The sightings' rows with the tilts' among them in order of pose, and each one's place and track."""
    tilts, length = chain.tilts, np.linalg.norm(up)
    places = chain.poses.searchsorted(tilts.poses)
    residual, for_turn, for_up = tilt_residual(up @ rotations[places], tilts.values, tilts.roots[..., 1])
    rows = np.zeros((len(tilts), *seen.shape[1:]))
    rows[:, :2, 3:] = tilts.roots @ np.concatenate(
        [for_turn, for_up @ rotations[places].mT, residual[..., None]], axis=2
    )
    rows[0, 2, 6:] = np.linalg.norm(tilts.roots) * np.append(up / length, length - 1)
    at = chain.seen_from.searchsorted(places, side="right")
    return (
        np.insert(seen, at, rows, axis=0),
        np.insert(chain.seen_from, at, places),
        np.insert(chain.tracks, at, len(chain.landmarks)),
    )
