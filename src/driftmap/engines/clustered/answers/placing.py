"""Segments at the values that a belief gives their variables: the way back down the tree.

Where the map is loose, a pose's ellipse is metres long and centimetres thin, and nearly all of it is a rigid
motion of its surroundings. Gains that were made a few milliradians away would tilt it, and leave it too thin
where it should have been. So the rigid part is taken out and carried exactly, and the gains get the rest.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from driftmap.engines.clustered.answers import carrying
from driftmap.engines.clustered.chain.fit import alignment
from driftmap.engines.clustered.path.segments import Segment, head_type, row_type
from driftmap.gaussian import motion
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints

Records = NDArray[Any]
# How far a belief may move a segment's poses from where they were linearised. The error is half the product.
_MOST_MOVE_M, _MOST_TURN = 0.1, 0.01
# A sighting that is linearised a length o from its landmark is wrong by o² / 2r at the range r. Its own gains
# can't show that, since o may lie where it is rough. It is weighed at this range, and may move a pose so far.
_NEAR_M, _MOST_ERROR_M, _MOST_ERROR_RAD = 1.0, 0.001, 0.0001


def unpacked(group: Group, segments: Sequence[Segment]) -> tuple[Records, Records]:
    """The heads and rows of segments with equally many pins and landmarks."""
    shape = segments[0].shape(group)
    heads = np.frombuffer(b"".join([segment.head for segment in segments]), head_type(*shape))
    return heads, np.frombuffer(b"".join([segment.rows for segment in segments]), row_type(*shape))


def origins_of(group: Group, stated: tuple[Floats, Floats], believed: tuple[Floats, Floats]) -> Floats:
    """Each segment's frame, from its pins and points: by its first pin, or else by all its landmarks."""
    if stated[0].shape[1]:
        return group.compose(believed[0][:, 0], group.inverse(stated[0][:, 0]))
    return group.pose_of(*alignment(stated[1], believed[1]))


@dataclass(frozen=True, eq=False)
class Placed:
    """δ of a pose, along its frame's axes, = slopes · parting · δ of its segment's variables + noise."""

    group: Group
    heads: Records
    rows: Records
    pins: Floats  # As believed, by segment.
    points: Floats
    plumbs: Floats | None = None  # With tilts: a pose whose z axis is up, which is the last variable.

    @cached_property
    def owners(self) -> Ints:
        """Each row's segment."""
        return np.repeat(np.arange(len(self.heads)), self.heads["rows"])

    @cached_property
    def _origins(self) -> Floats:
        return origins_of(
            self.group,
            (self.heads["pin_values"], self.heads["points"][:, : self.points.shape[1]]),
            (self.pins, self.points),
        )

    @cached_property
    def _offsets(self) -> Floats:
        group, origins = self.group, self._origins[:, None]
        seen = group.to_local(origins, self.points)
        if self.plumbs is not None:
            seen = np.hstack([seen, group.rotation(group.between(origins, self.plumbs[:, None]))[..., 2]])
        offsets = (seen - self.heads["points"]).reshape(len(origins), -1)
        if self.pins.shape[1] < 2:
            return offsets
        second = group.difference(
            self.heads["pin_values"][:, 1], group.between(self._origins, self.pins[:, 1])
        )
        return np.hstack([second, offsets])

    def strays(self) -> Bools:
        """The segments that the belief bends too far for their gains."""
        moves, dim = np.abs(times(self.heads["probes"], self._offsets[:, None])), self.group.dim
        is_near = np.ones(len(moves), dtype=np.bool_)
        for sizes, most_m, most_rad in (
            (moves, _MOST_MOVE_M, _MOST_TURN),
            (self._errors(), _MOST_ERROR_M, _MOST_ERROR_RAD),
        ):
            is_near &= (sizes[..., :dim].max(axis=(1, 2)) < most_m) & (
                sizes[..., dim:].max(axis=(1, 2)) < most_rad
            )
        return ~is_near

    def _errors(self) -> Floats:
        """Bounds on what the sightings' curvature does to each segment's probed poses."""
        probes, first = self.heads["probes"], self.group.dof * (self.pins.shape[1] == 2)
        shape = self.heads["points"].shape
        bows = (self._offsets[:, first:].reshape(shape) ** 2).sum(axis=2) / (2 * _NEAR_M)
        gains = np.linalg.norm(probes[..., first:].reshape(*probes.shape[:3], *shape[1:]), axis=4)
        return times(gains, bows[:, None])

    @cached_property
    def means(self) -> Floats:
        local, moves = (
            self.rows["mean"].copy(),
            carrying.moves(self.rows["gains"], self._offsets, self.owners),
        )
        return motion.composed(
            self._origins,
            self.owners,
            motion.moved(local, motion.rotations_of(local), moves + self.rows["shift"], 1.0),
        )

    @cached_property
    def _turns(self) -> Floats:
        return motion.rotations_of(self.means)

    @cached_property
    def _centres(self) -> Floats:
        return self.pins[:, 0, : self.group.dim] if self.pins.shape[1] else self.points.mean(axis=1)

    def parting(self) -> Floats:
        """By segment: from its variables' δ to a rigid motion about its centre, and what that leaves."""
        group, dof, (count, pins) = self.group, self.group.dof, self.pins.shape[:2]
        of_pins: Floats = np.empty((count, 0, dof))
        by_first = of_pins
        if pins:
            centred = self.pins.copy()
            centred[..., : group.dim] -= self._centres[:, None]
            of_pins = group.adjoint(group.inverse(centred)).reshape(count, -1, dof)
            by_first = group.adjoint(centred[:, 0])
        levers = np.ascontiguousarray(self.points - self._centres[:, None])
        turns = motion.rotations_of(self._origins)
        parting = carrying.partings(of_pins, by_first, levers, turns)
        if self.plumbs is None:
            return parting
        axes, parting = group.rotation(self.plumbs), np.pad(parting, ((0, 0), (0, 3), (0, dof)))
        for_turn = turns.mT @ np.cross(axes[:, None, :, 2], np.eye(3))
        parting[:, -3:] = -for_turn @ parting[:, 3:dof]
        parting[:, -3:, -3:] = for_turn @ axes
        return parting

    def _levers(self) -> Floats:
        return self.means[:, : self.group.dim] - self._centres.take(self.owners, axis=0)

    def slopes(self) -> Floats:
        return carrying.slopes(self._levers(), self._turns, self.rows["gains"])

    def covariances(self, of_variables: Floats) -> Floats:
        parting, rows = self.parting(), self.rows
        parted = parting @ of_variables @ np.ascontiguousarray(parting.mT)
        return carrying.covariances(
            self._levers(), self._turns, rows["gains"], rows["spread"], self.owners, parted
        )

    def carried(self, moves: Floats) -> Floats:
        """How far each pose moves with its segment's first variables."""
        return times(self.slopes(), times(self.parting()[..., : moves.shape[1]], moves)[self.owners])

    def stretched(self, share: float) -> Floats:
        """How far each pose moves if its measurements are that much too long, while the variables stay."""
        group, dim, centres = self.group, self.group.dim, self._centres[:, None]
        pins = np.zeros((*self.pins.shape[:2], group.dof))
        pins[..., :dim] = times(group.rotation(self.pins).mT, self.pins[..., :dim] - centres)
        moves = np.hstack([x.reshape(len(centres), -1) for x in (pins, self.points - centres)])
        shifts = -self.carried(moves)
        shifts[:, :dim] += self._levers()
        return share * shifts

    def turned(self, turns: Floats) -> Floats:
        """How far each pose moves if its segment's camera is turned by that, while the variables stay."""
        own = np.pad(turns, ((0, 0), (self.group.dim, 0)))
        return own[self.owners] - self.carried(np.tile(own, self.pins.shape[1]))

    def axes(self) -> Floats:
        """From each pose's tangent to its frame's axes."""
        axes = np.tile(np.eye(self.group.dof), (len(self.rows), 1, 1))
        axes[:, : self.group.dim, : self.group.dim] = self._turns
        return axes
