"""Poses that are not variables of the shared graph, as linear functions of those that are.

A segment is some consecutive poses with no variable or break among them. It is linearised at the best fit of
the measurements around it, so it depends on the log and the evidence, and never on when it was worked out.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache, cached_property
from typing import Any, NamedTuple

import numpy as np

from driftmap.engines.clustered.chain import kernels
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.sensitivity import covering_spreads
from driftmap.engines.clustered.chain.window import Window, grown
from driftmap.engines.clustered.contract import Forces
from driftmap.engines.clustered.path import stretches
from driftmap.engines.clustered.path.issued import NONE, Issued, among
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.sensors.calibrating import calibration_at
from driftmap.gaussian.calibration import Calibration
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints


class Segment(NamedTuple):
    """Records of `head_type` and `row_type`, so that thousands of segments become one array at once."""

    pins: int  # How many it depends on.
    landmarks: int
    head: bytes
    rows: bytes  # One for each pose that was asked for.
    ups: int = 0  # With tilts, its points and gains end with the direction up.
    calibration: list[float] | None = (
        None  # That which it covers: see `Segments.covering`. Old notes lack it.
    )

    def shape(self, group: Group) -> tuple[Group, int, int, int]:
        return group, self.pins, self.landmarks, self.ups


def width_of(group: Group, pins: int, landmarks: int) -> int:
    """Of the gains. The first pin, or else the landmarks as a body, only carry the poses along."""
    return group.dof * (pins == 2) + group.dim * landmarks


@cache
def head_type(group: Group, pins: int, landmarks: int, ups: int) -> np.dtype[Any]:
    return np.dtype(
        [
            ("rows", np.int64),
            ("span", np.int64, 2),  # The numbers of its first and last pose.
            ("pins", np.int64, (pins,)),
            ("landmarks", np.int64, (landmarks,)),
            ("pin_values", np.float64, (pins, group.size)),
            ("points", np.float64, (landmarks + ups, group.dim)),
            # The gains of its first, middle and last pose, whichever are asked for.
            ("probes", np.float32, (3, group.dof, width_of(group, pins, landmarks + ups))),
        ]
    )


@cache
def row_type(group: Group, pins: int, landmarks: int, ups: int) -> np.dtype[Any]:
    return np.dtype(
        [
            ("id", np.int64),
            ("mean", np.float64, group.size),
            ("shift", np.float32, group.dof),  # By closures.
            ("spread", np.float64, (group.dof, group.dof)),  # Single precision could thin an ellipse.
            ("gains", np.float32, (group.dof, width_of(group, pins, landmarks + ups))),
        ]
    )


class Response(NamedTuple):
    """How a segment's poses give way to forces. Closures come at any time, so this is kept on the shelf."""

    poses: Ints  # Of its window.
    links: Floats
    spreads: Floats
    places: Ints  # Of its rows.

    def shifts(self, forces: Forces) -> Floats:
        poses, pulls = forces.on(int(self.poses[0]), int(self.poses[-1]))
        loads: Floats = np.zeros(self.spreads.shape[:2])
        if len(poses):
            loads[self.poses.searchsorted(poses)] = pulls
            loads = kernels.respond(self.links.astype(np.float64), self.spreads.astype(np.float64), loads)
        return loads[self.places]

    def loaded(self, group: Group, segment: Segment, forces: Forces) -> Segment:
        rows = np.frombuffer(bytearray(segment.rows), row_type(*segment.shape(group)))
        rows["shift"] = self.shifts(forces)
        return segment._replace(rows=rows.tobytes())


class Linear(NamedTuple):
    """Every pose of a window as δ = gains · δ of [a second pin, `landmarks`] + noise, about `means`."""

    window: Window
    landmarks: Ints
    points: Floats  # And then up, if the window has tilts.
    means: Floats
    gains: Floats
    spreads: Floats
    calibration: list[float] | None = None  # As a `Segment`'s.

    @classmethod
    def of(cls, window: Window) -> "Linear":
        gains = window.given.gains[:, :, window.group.dof * (len(window.pins) < 2) : -1]
        return cls(window, window.landmarks, window.settled.fit.shape, window.means, gains, window.spreads)

    def response(self, places: Ints) -> Response:
        given = self.window.given
        return Response(
            self.window.poses, given.links.astype(np.float32), given.spreads.astype(np.float32), places
        )

    def packed(self, start: int, span: tuple[int, int], numbers: Ints, forces: Forces) -> Segment:
        """The poses with those numbers. `start` is that of the window's first."""
        window, places = self.window, numbers - start
        shape = window.group, len(window.pins), len(self.landmarks), int(window.up is not None)
        head, rows = np.empty(1, head_type(*shape)), np.empty(len(numbers), row_type(*shape))
        pin_values = window.means[window.poses.searchsorted(window.pins)]
        probes = self.gains[np.array([span[0], sum(span) // 2, span[1]]) - start]
        head[0] = len(numbers), span, window.pins, self.landmarks, pin_values, self.points, probes
        rows["id"], rows["mean"] = window.poses[places], self.means[places]
        rows["shift"] = self.response(places).shifts(forces)
        rows["spread"], rows["gains"] = self.spreads[places], self.gains[places]
        return Segment(*shape[1:3], head.tobytes(), rows.tobytes(), shape[3], self.calibration)


@dataclass(frozen=True, eq=False)
class Segments:
    """A path, with the evidence that is in use and the poses that are variables."""

    store: Store
    issued: Issued
    variables: Ints  # Pose ids, ascending.

    @cached_property
    def left_out(self) -> Ints:
        """Seqs. What is in doubt is a claim on variables alone."""
        return np.sort(np.append(self.issued.rejected, self.issued.doubtful))

    def spans(self, first: int, last: int) -> Iterator[tuple[int, int]]:
        """The segments that the poses with those numbers make. They are in one run."""
        chain = self.store.chain(first, last)
        is_free = ~among(self.variables, chain.poses)
        goes_on = is_free[:-1] & is_free[1:] & self._is_used(chain.steps.seqs)
        starts, stops = is_free & ~np.append(False, goes_on), is_free & ~np.append(goes_on, False)
        return zip(
            (first + np.flatnonzero(starts)).tolist(), (first + np.flatnonzero(stops)).tolist(), strict=True
        )

    def covering(self, linear: Linear, number: int, numbers: list[float] | None = None) -> Linear:
        """With spreads that cover what the calibration at that pose does to each, given the variables.

        A segment from there has its `numbers`, and a sound one has none. They cost twenty fits to find.
        """
        if numbers is None:
            known = calibration_at(self.store, self.issued, number)
            numbers = np.r_[known.variance, known.share, known.lasting, known.errors].tolist()
            numbers = [] if known.is_sound else numbers
        if numbers:
            variance, share, lasting, *errors = numbers
            known = Calibration(np.array(errors), 1.0, variance, share, lasting=int(lasting))
            linear = linear._replace(spreads=covering_spreads(linear.window, known))
        return linear._replace(calibration=numbers)

    def window(self, first: int, last: int) -> tuple[int, Window]:
        """Around a segment, and the number of its first pose."""

        def window_over(start: int, stop: int) -> tuple[int, Window]:
            start, chain, pinned = self.chain(start, stop, first)
            return start, Window.of(chain, None, *pinned)

        return grown(self.store.group, first, last, window_over)

    def chain(
        self, start: int, stop: int, number: int, private: Ints = NONE
    ) -> tuple[int, Chain, tuple[bool, bool]]:
        """As much of `start..stop` as bears on that pose, where it starts, and which of its ends are pins.

        A pin's own sightings say nothing more, unless they are of `private` landmarks, which may be unknown.
        """
        start, chain = stretches.around(self.store, start, stop, number, self._is_used)
        pins = np.flatnonzero(among(self.variables, chain.poses))
        at = int(pins.searchsorted(number - start))
        first, last = int(pins[at - 1]) if at else 0, int(pins[at]) if at < len(pins) else len(chain.steps)
        chain, pinned = chain.part(first, last), (at > 0, at < len(pins))
        is_free = (pinned[0] <= chain.seen_from) & (chain.seen_from <= last - first - pinned[1])
        is_free |= (pinned[0] <= chain.seen_from) & among(private, chain.sightings.landmarks)
        chain = chain.keeping(is_free & self._is_used(chain.sightings.seqs))
        return start + first, self.store.tilted(chain, self._is_used, first=pinned[0]), pinned

    def _is_used(self, seqs: Ints) -> Bools:
        return ~among(self.left_out, seqs)
