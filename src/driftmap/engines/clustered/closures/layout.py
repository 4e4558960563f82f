"""Where the landmarks around some closures lie: by the robot's belief, or by a sketch of its own.

A pull depends only on the local shape of the map. Where both ends lean on the same landmarks, the robot's own
view of them is good enough, so most closures never wait for a solve of the whole graph.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from driftmap.engines.clustered.closures.forces import aligned
from driftmap.engines.clustered.closures.window import Window
from driftmap.engines.clustered.wire.letters import End
from driftmap.graph.belief import Belief
from driftmap.graph.factor import PoseKey
from driftmap.model.arrays import Floats, Ints

_MIN_OVERLAP = 0.7  # The share of each end's weight that must rest on landmarks that both ends use.


@dataclass(frozen=True)
class Layout:
    anchor: Floats  # The pose to which a pull is anchored.
    positions: Callable[[Ints], Floats]


def frames_of(belief: Belief | None, ends: Sequence[End]) -> set[PoseKey | None]:
    """The frames of the ends' landmarks; None for any that the belief lacks."""
    ids = [landmark for end in ends for landmark in end.landmarks.tolist()]
    return set(map(belief.frame_of, ids)) if belief else {None}


def believed(belief: Belief | None, anchor: PoseKey, ends: Sequence[End]) -> Layout | None:
    frame = belief.frame_of(anchor) if belief else None
    if not belief or not frame or frames_of(belief, ends) - {frame}:
        return None
    return Layout(belief.poses([anchor])[0], belief.landmarks)


def overlap(own: End, peers: End) -> bool:
    for end, other in ((own, peers), (peers, own)):
        weights = np.abs(end.gain).reshape(len(end.gain), *end.points.shape).sum(axis=(0, 2))
        shared = np.isin(end.landmarks, other.landmarks)
        if shared.sum() < end.points.shape[1] or weights[shared].sum() < _MIN_OVERLAP * weights.sum():
            return False
    return True


def sketched(window: Window | None, anchor: int, ends: Sequence[End]) -> Layout | None:
    """The window's own landmarks, with any others placed beside them as the ends state."""
    if window is None:
        return None
    group, points = window.group, dict(zip(window.landmarks.tolist(), window.points, strict=True))
    for end in ends:
        ids = end.landmarks.tolist()
        known = [place for place, landmark in enumerate(ids) if landmark in points]
        if len(known) < group.dim:
            return None
        if len(known) < len(ids):
            here, weights = (
                np.array([points[ids[place]] for place in known]),
                np.full((1, 1, 1), 1 / len(known)),
            )
            pose = aligned(group, end.points[None, known], here[None], weights)[0]
            points = dict(zip(ids, group.from_local(pose, end.points), strict=True)) | points
    pose = window.given.poses[np.searchsorted(window.poses, anchor)]
    return Layout(pose, lambda ids: np.array([points[i] for i in ids.tolist()]).reshape(-1, group.dim))
