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

_MAX_SWAY_M, _MAX_SWAY_RAD = 0.002, 0.0002  # In sigma: a fifth of what a pose may be off.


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

    A remnant is the start of a record that an earlier life made from more than the disk now has. Its outline
    ends at its anchor, as the record's last pose is not among its own.
    """

    stretch: Stretch
    first: int  # Places in the stretch.
    last: int
    record: Record
    outline: Outline
    rejected: Ints
    bare: bool  # A single step or pose, which can't be linearised wrongly.
    last_pose: int  # That it answers for.
    samples: Blob | None = None  # The poses that a snapshot reports, about the stated shape.
    refit: Blob | None = None  # The same about a believed shape, if that has been far from it.
    held: list[HeldTrack] | None = None

    @property
    def name(self) -> tuple[int, ...]:
        return name_of(self.record)

    @property
    def is_remnant(self) -> bool:
        return self.last_pose < self.record.last

    def is_in(self, belief: Belief) -> bool:
        return not belief.clashes or all(claim.name != self.name for claim in belief.clashes)

    def settled(self, fit: Fit, shape: Shape) -> tuple[Shape, Conditional]:
        """Its poses given its outline, and the shape that they are about. A remnant takes its own best."""
        if not self.is_remnant:
            return shape, fit.settle_at(shape)
        fit.settle_alone(tolerance_m=1e-3)
        return Shape(fit.group.identity(), fit.points), fit.given_the_landmarks(anchored=True)


def last_unswayed(fit: Fit) -> int:
    """The last place that the map fixes, whatever was measured after the chain's end.

    That reaches a pose only through the last, so it can explain no more of its variance than the last does.
    """
    fit.settle_alone(tolerance_m=1e-3)
    given, group = fit.given_the_landmarks(anchored=True), fit.group
    limits = np.repeat([_MAX_SWAY_M, _MAX_SWAY_RAD], [group.dim, group.dof - group.dim])
    place, sway = len(given.links), np.linalg.cholesky(given.spreads[-1])
    while place and (np.linalg.norm(sway, axis=1) > limits).any():
        place, sway = place - 1, given.links[place - 1] @ sway
    return place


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
