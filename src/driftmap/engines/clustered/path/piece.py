"""One piece of a robot's own path: the record that peers hold, and what only its owner knows."""

from dataclasses import dataclass

import numpy as np

from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.fit import Conditional, Fit, Shape
from driftmap.engines.clustered.path.samples import Blob
from driftmap.engines.clustered.path.store import Stretch
from driftmap.engines.clustered.wire.contents import name_of
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Key, PoseKey
from driftmap.model.arrays import Floats, Ints
from driftmap.model.messages import Record


@dataclass(frozen=True, slots=True)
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
class HeldTrack:
    """Sightings of one landmark that are out until the map agrees with them."""

    landmark: int
    point: Floats  # In the piece's anchor's frame.
    variance: float
    seqs: Ints


@dataclass(eq=False, slots=True)
class Piece:
    """A live record of this robot's that matches the measurements on its disk.

    A remnant is the part that a disk has of a record which an earlier life made from more. If the disk lacks
    the record's last pose, the remnant's outline ends at its anchor.
    """

    stretch: Stretch
    first: int  # Places in the stretch.
    last: int
    record: Record
    outline: Outline
    rejected: Ints
    bare: bool  # A single step or pose, which can't be linearised wrongly.
    is_remnant: bool = False
    samples: Blob | None = None  # The poses that a snapshot reports, about the stated shape.
    refit: Blob | None = None  # The same about a believed shape, if that has been far from it.
    held: list[HeldTrack] | None = None

    @property
    def name(self) -> tuple[int, ...]:
        return name_of(self.record)

    def is_in(self, belief: Belief) -> bool:
        return not belief.clashes or all(claim.name != self.name for claim in belief.clashes)

    def settled(self, fit: Fit, shape: Shape | None) -> tuple[Shape, Conditional]:
        """Its poses given its outline, and the shape that they are about: if None, the fit's own best."""
        is_loose = self.is_remnant and self.outline.end == self.outline.anchor
        if shape is None or is_loose:
            fit.settle_alone(tolerance_m=1e-3)
        if is_loose:
            return Shape(fit.group.identity(), fit.points), fit.given_the_landmarks(anchored=True)
        shape = shape or fit.shape
        return shape, fit.settle_at(shape)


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
