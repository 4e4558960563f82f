"""Where the shared variables around some closures lie: by the robot's belief, or by a sketch.

A pull depends only on the local shape of the map. Where both ends lean on the same landmarks, what they state
is shape enough, so most closures never wait for a solve of the whole graph.
"""

from collections.abc import Sequence

import numpy as np

from driftmap.engines.clustered.closures.book import Pulled
from driftmap.engines.clustered.wire import letters
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Key, PoseKey
from driftmap.model.arrays import Bools, Floats

_MIN_OVERLAP = 0.5  # The share of each end's weight that must rest on landmarks that both ends use.


class Layout:
    """A sketch of each closure by itself, until `believe` is called. Rows are ends, two for each closure.

    An end's landmarks are padded by repeating the first, with no weight.
    """

    def __init__(self, group: Group, robot: int, members: Sequence[Pulled]) -> None:
        self._group, dim, dof = group, group.dim, group.dof
        self.ends = [letters.decode_end(group, load.end or b"") for m in members for load in (m.near, m.far)]
        self.robots = [owner for member in members for owner in (robot, member.line.peer)]
        shape = len(self.ends), max(len(end.landmarks) for end in self.ends)
        self.ids, self.stated = np.empty(shape, dtype=np.int64), np.zeros((*shape, dim))
        self.gains, used = np.zeros((shape[0], dof, shape[1], dim)), np.zeros(shape, dtype=np.bool_)
        for row, end in enumerate(self.ends):
            count = len(end.landmarks)
            self.ids[row], self.ids[row, :count], used[row, :count] = end.landmarks[0], end.landmarks, True
            self.stated[row, :count] = end.points
            self.gains[row, :, :count] = end.gain.reshape(dof, count, dim)
        # A pin takes the landmarks' gains for itself, so next to one they weigh the same.
        weights = (np.abs(self.gains).sum(axis=(1, 3)) + 1e-3) * used
        self.weights = weights / weights.sum(axis=1, keepdims=True)
        self.believed = np.zeros(len(members), dtype=np.bool_)
        self.overlap = self._sketch(used)

    def pin_keys(self, index: int) -> list[PoseKey]:
        return [
            (self.robots[row], pin.pose) for row in (2 * index, 2 * index + 1) for pin in self.ends[row].pins
        ]

    def keys(self, index: int) -> list[Key]:
        return [*self.pin_keys(index), *self.ids[2 * index : 2 * index + 2].ravel().tolist()]

    def frames(self, index: int, belief: Belief | None) -> set[PoseKey | None]:
        """The frames of all that a closure leans on; None for any that the belief lacks."""
        return set(map(belief.frame_of, set(self.keys(index)))) if belief else {None}

    def is_pinned(self, index: int) -> bool:
        return bool(self.ends[2 * index].pins or self.ends[2 * index + 1].pins)

    def needs_belief(self, index: int) -> bool:
        """Whether a sketch is poor."""
        return not self.overlap[index] or self.is_pinned(index)

    def prefer(self, belief: Belief | None) -> dict[int, set[PoseKey | None]]:
        """Believe the closures for which a sketch is poor. Returns the frames of those with no layout."""
        poor = list(filter(self.needs_belief, range(len(self.overlap))))
        frames = {i: self.frames(i, belief) for i in poor}
        if belief and (held := [i for i in poor if len(frames[i]) == 1 and None not in frames[i]]):
            self.believe(held, belief)
        return {i: frames[i] for i in poor if not self.overlap[i] and not self.believed[i]}

    def believe(self, chosen: Sequence[int], belief: Belief) -> None:
        """Lay those closures out as the belief does, which must hold each in one frame."""
        self.believed[chosen] = True
        rows = [row for index in chosen for row in (2 * index, 2 * index + 1)]
        self.points[rows] = belief.landmarks(self.ids[rows].ravel()).reshape(len(rows), -1, self._group.dim)
        for row in rows:
            if pins := self.ends[row].pins:
                self.pins[row] = list(belief.poses([(self.robots[row], pin.pose) for pin in pins]))

    def _sketch(self, used: Bools) -> Bools:
        """Lay each peer's end on the own one, and average them. Returns where they share enough for that."""
        group, own, far = self._group, slice(0, None, 2), slice(1, None, 2)
        same = (self.ids[own, :, None] == self.ids[far, None]) & used[own, :, None] & used[far, None]
        match = same.astype(np.float64)
        far_weights, shared = times(match, self.weights[far]), same.any(axis=2)
        own_weights = self.weights[own] * shared
        both = np.sqrt(own_weights * far_weights) + 1e-12
        peers = aligned(group, match @ self.stated[far], self.stated[own], both / both.sum(1, keepdims=True))
        self.points = self.stated.copy()
        self.points[far] = group.from_local(peers[:, None], self.stated[far])
        gaps = (match @ self.points[far] - self.points[own]) * shared[..., None]
        shares = (far_weights / (own_weights + far_weights + 1e-12))[..., None]
        self.points[own] += shares * gaps
        self.points[far] -= match.mT @ ((1 - shares) * gaps)
        self.pins = [
            [group.compose(peers[row // 2], pin.value) if row % 2 else pin.value for pin in end.pins]
            for row, end in enumerate(self.ends)
        ]
        return (shared.sum(1) >= group.dim) & (
            np.minimum(own_weights.sum(1), far_weights.sum(1)) >= _MIN_OVERLAP
        )


def aligned(group: Group, stated: Floats, points: Floats, weights: Floats) -> Floats:
    """The poses that best carry the stated points onto the others (Kabsch's method). Weights sum to 1."""
    weights = weights[..., None]
    stated_centre, centre = (weights * stated).sum(axis=1), (weights * points).sum(axis=1)
    left, _, right = np.linalg.svd(
        (weights * (points - centre[:, None])).mT @ (stated - stated_centre[:, None])
    )
    left[..., -1] *= np.sign(np.linalg.det(left @ right))[:, None]
    rotation = left @ right
    return group.pose_of(rotation, centre - times(rotation, stated_centre))
