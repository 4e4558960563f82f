"""A segment linearised afresh at a belief, which may have bent it or lack some of its landmarks."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.answers.placing import origins_of
from driftmap.engines.clustered.chain.chain import NO_TILTS, Chain
from driftmap.engines.clustered.chain.window import Window, grown
from driftmap.engines.clustered.path.segments import Linear, Segments
from driftmap.gaussian import motion, regular
from driftmap.gaussian.factor import MINE, PoseKey
from driftmap.gaussian.message import with_up
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.belief import Belief

_FREE = -(2**62)  # The ids of landmarks that the belief lacks count up from here.


class Refit(NamedTuple):
    start: int  # The number of the window's first pose.
    frame: PoseKey
    linear: Linear
    # Each pose's gain on the noise of the landmarks that the belief lacks, which `linear.spreads` includes.
    shared: Floats


@dataclass(frozen=True, eq=False)
class Refitter:
    robot: int
    segments: Segments
    belief: Belief
    # Rows of first seq, last seq, landmark and the belief's id for what those own sightings are really of.
    anonymous: Ints

    def refit(self, first: int, last: int) -> Refit | None:
        """Of a segment, by its poses' numbers. None if nothing in the belief holds it."""
        frame: PoseKey | None = None

        def window_over(start: int, stop: int) -> tuple[int, Window]:
            nonlocal frame
            start, chain, pinned = self.segments.chain(start, stop, first, np.sort(self.anonymous[:, 2]))
            frame, chain = self._parted(chain, chain.poses[[0, -1]][list(pinned)])
            return start, Window.of(chain, None, *pinned)

        start, window = grown(self.segments.store.group, first, last, window_over)
        group, is_held = window.group, window.landmarks > _FREE // 2
        if frame is None or (not len(window.pins) and is_held.sum() < group.dim):
            return None
        pins = self.belief.poses([(self.robot, pose) for pose in window.pins.tolist()])
        points = self.belief.landmarks(window.landmarks[is_held], frame)
        stated = window.means[window.poses.searchsorted(window.pins)][None], window.points[is_held][None]
        origin, goal = origins_of(group, stated, (pins[None], points[None]))[0], window.points.copy()
        goal[is_held] = group.to_local(origin, points)
        if window.up is not None:
            plumb = self.belief.poses([self.belief.plumb_of(frame)])[0]
            goal = with_up(goal, group.rotation(group.between(origin, plumb))[:, 2])
        end = group.between(origin, pins[-1]) if window.last_pinned else None
        settled = window.settled.fit.settled_at(goal, end, window.first_pinned, tolerance_m=1e-3)
        return Refit(start, frame, *_freed(replace(window, settled=settled), int((~is_held).sum())))

    def _parted(self, chain: Chain, pins: Ints) -> tuple[PoseKey | None, Chain]:
        """Its frame, and the chain with each landmark named as the belief has it there, or as a free one."""
        belief, seen, landmarks = self.belief, chain.sightings, chain.sightings.landmarks.copy()
        for first, last, tag, name in self.anonymous[np.isin(self.anonymous[:, 2], chain.landmarks)].tolist():
            landmarks[(seen.landmarks == tag) & (first <= seen.seqs) & (seen.seqs <= last)] = name
        frames = [belief.frame_of(landmark) for landmark in chain.landmarks.tolist()]
        votes = np.bincount(chain.tracks[landmarks == seen.landmarks], minlength=len(frames))
        weights = {
            f: votes[[other == f for other in frames]].sum() for f in sorted(set(filter(None, frames)))
        }
        frame = (
            belief.frame_of((self.robot, int(pins[0])))
            if len(pins)
            else max(weights, key=weights.__getitem__, default=None)
        )
        if frame is not None:
            ids, tracks = np.unique(landmarks, return_inverse=True)
            landmarks = np.where(belief.holds_in(ids, frame)[tracks], landmarks, _FREE + tracks)
            if belief.plumb_of(frame) == MINE != frame:  # Its tilts are in a piece that the belief lacks.
                chain = chain.tilted(NO_TILTS)
        return frame, replace(chain, sightings=replace(seen, landmarks=landmarks))


def _freed(window: Window, count: int) -> tuple[Linear, Floats]:
    """With its first landmarks marginalised. The pin that a window follows stays where it is."""
    linear, group = Linear.of(window), window.group
    if not count:
        return linear, np.empty((*linear.gains.shape[:2], 0))
    dof, width, both = group.dof, count * group.dim, len(window.pins) == 2
    rows = window.settled.last.triangle[dof * (not window.last_pinned) :, dof * (not both) :]
    is_free = np.zeros(rows.shape[1], dtype=np.bool_)
    is_free[dof * both : dof * both + width] = True
    triangle = np.asarray(np.linalg.qr(np.hstack([rows[:, is_free], rows[:, ~is_free]]), mode="r"))
    shared = linear.gains[:, :, is_free[:-1]] @ regular.inverse(triangle[:width, :width])
    follows = -shared @ triangle[:width, width:]
    means = motion.moved(linear.means, motion.rotations_of(linear.means), follows[..., -1].copy(), 1.0)
    gains, spreads = (
        linear.gains[:, :, ~is_free[:-1]] + follows[..., :-1],
        linear.spreads + shared @ shared.mT,
    )
    return Linear(window, window.landmarks[count:], linear.points[count:], means, gains, spreads), shared
