"""One piece of a robot's own path: the record that peers hold, and what only its owner knows."""

from dataclasses import dataclass

import numpy as np

from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.fit import Conditional, Fit, Shape
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Key, PoseKey
from driftmap.model.arrays import Floats, Ints


@dataclass(frozen=True)
class Outline:
    """The variables through which a piece meets the shared graph."""

    anchor: PoseKey
    end: PoseKey
    landmarks: tuple[int, ...]

    @property
    def keys(self) -> list[Key]:
        return [self.anchor, self.end, *self.landmarks]

    def believed(self, group: Group, belief: Belief) -> tuple[Floats, Shape]:
        """The anchor, and the shape as seen from it."""
        anchor, end = belief.poses([self.anchor, self.end])
        points = belief.landmarks(self.landmarks, belief.frame_of(self.anchor))
        return anchor, Shape(group.between(anchor, end), group.to_local(anchor, points))


@dataclass(frozen=True)
class Interior:
    """Some of a piece's poses, as linear functions of its shape."""

    ids: Ints
    shape: Shape
    poses: Floats
    gains: Floats
    spreads: Floats

    @classmethod
    def of(cls, chain: Chain, shape: Shape, conditional: Conditional, wanted: Ints) -> "Interior":
        places = np.searchsorted(chain.poses, wanted)
        columns = (conditional.poses, conditional.gains, conditional.spreads)
        return cls(wanted, shape, *(column[places] for column in columns))


@dataclass(frozen=True)
class HeldTrack:
    """Sightings of one landmark that are out until the map agrees with them."""

    landmark: int
    point: Floats  # In the piece's anchor's frame.
    variance: float
    seqs: Ints


def held_tracks(raw: Chain, rejected: Ints, fit: Fit) -> list[HeldTrack]:
    """The tracks of which nothing is in the fit."""
    seen = raw.sightings
    held = np.isin(seen.seqs, rejected) & ~np.isin(seen.landmarks, fit.landmarks)
    held &= ~seen.polar | (seen.values[:, 0] > 0)
    if not held.any():
        return []
    chain = Chain(raw.group, raw.poses, raw.steps, seen[held], raw.opens)
    points, variances = chain.sighted(fit.poses)
    ids, places = chain.landmarks()
    tracks = [places == place for place in range(len(ids))]
    return [
        HeldTrack(landmark, np.median(points[own], axis=0), variances[own].max(), chain.sightings.seqs[own])
        for landmark, own in zip(ids.tolist(), tracks, strict=True)
    ]
