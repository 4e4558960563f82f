"""The poses of one stretch, and a margin on each side, given nothing but the landmarks."""

from collections import OrderedDict
from dataclasses import dataclass

import numpy as np

from driftmap.engines.clustered.path import kernels
from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.fit import Conditional, Fit
from driftmap.engines.clustered.path.store import Stretch
from driftmap.engines.clustered.path.tiler import Tiler
from driftmap.engines.clustered.wire.letters import End
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints

MARGIN_POSES = 100  # Where landmarks hold a path, a pose's hold on the next fades over about 15 of them.
_MAX_LANDMARKS = 64
_MIN_WEIGHT = 2e-3  # Of a landmark on a pose, as a share of the greatest.
_MAX_EDGE_INFLUENCE = 0.1  # The correlation between a pose and the window's edge, beyond which it isn't held.
_MAX_SIGMA_M = 0.2
_CACHED_WINDOWS = 8


@dataclass(frozen=True)
class Window:
    group: Group
    poses: Ints
    landmarks: Ints
    points: Floats
    given: Conditional
    cut_edges: list[int]  # The places at which the path goes on beyond the window.

    def end(self, pose: int) -> End | None:
        """None if the landmarks don't hold that pose."""
        group, place = self.group, int(np.searchsorted(self.poses, pose))
        if place == len(self.poses) or self.poses[place] != pose:
            return None
        gains, spread = self.given.gains[place], self.given.spreads[place]
        if not spread.diagonal().max() < _MAX_SIGMA_M**2 or self._edge_influence(place) > _MAX_EDGE_INFLUENCE:
            return None
        best = group.retract(self.given.poses[place], gains[:, -1])
        gain = gains[:, group.dof : -1].reshape(group.dof, -1, group.dim) @ group.rotation(best)
        weights = np.abs(gain).max(axis=(0, 2))
        near = weights > _MIN_WEIGHT * weights.max()
        points = group.to_local(best, self.points[near])
        if near.sum() < group.dim or np.linalg.svd(points - points.mean(axis=0))[1][group.dim - 2] < 0.3:
            return None
        return End(self.landmarks[near], points, gain[:, near].reshape(group.dof, -1), spread)

    def moves(self, poses: Ints, forces: Floats) -> Floats:
        """How forces on some poses move every pose of the window."""
        inside = np.isin(poses, self.poses)
        load = np.zeros((len(self.poses), self.group.dof))
        np.add.at(load, np.searchsorted(self.poses, poses[inside]), forces[inside])
        return kernels.respond(self.given.links, self.given.spreads, load)

    def strains(self, pin: int, stiffness: Floats, poses: Ints, forces: Floats) -> Floats:
        """How far each force, on its pose, moves the pose `pin`, times `stiffness`."""
        places = np.searchsorted(self.poses, poses).clip(max=len(self.poses) - 1)
        columns = np.array([self.moves(np.array([pin]), unit[None])[places] for unit in np.diag(stiffness)])
        return np.einsum("rni,ni->nr", columns, forces) * (self.poses[places] == poses)[:, None]

    def _edge_influence(self, place: int) -> float:
        sigmas = np.sqrt(np.einsum("nii->ni", self.given.spreads))
        load = np.zeros_like(sigmas)
        load[place] = 1 / sigmas[place]
        moves = kernels.respond(self.given.links, self.given.spreads, load)
        return float(np.abs(moves / sigmas)[self.cut_edges].max(initial=0.0))


class Windows:
    def __init__(self, tiler: Tiler) -> None:
        self._tiler, self._path = tiler, tiler.path
        self._cache: OrderedDict[Stretch, tuple[object, Window | None]] = OrderedDict()

    def neighbours(self, stretch: Stretch) -> list[Stretch]:
        """The stretch, with those that continue it on either side."""
        stretches, number = self._path.stretches, stretch.number
        after = [other for other in stretches[number + 1 : number + 2] if not other.opens]
        return [*([] if stretch.opens else [stretches[number - 1]]), stretch, *after]

    def is_complete(self, stretch: Stretch) -> bool:
        """Whether the path has gone so far that the window won't change."""
        tail = self._path.stretches[-1]
        return stretch is not tail and (tail.number > stretch.number + 1 or tail.steps > MARGIN_POSES)

    def state(self, stretch: Stretch) -> list[object]:
        """Changes whenever the window does, except as the stretch still being driven grows beyond it."""
        driven = self._path.stretches[-1] if self.is_complete(stretch) else None
        near = [other for other in self.neighbours(stretch) if other is not driven]
        return [driven is None, *((other.version, self._tiler.rejected(other).tobytes()) for other in near)]

    def around(self, stretch: Stretch) -> Window | None:
        """None where there are too few landmarks to hold a pose, or too many to be cheap."""
        state = self.state(stretch)
        cached, window = self._cache.pop(stretch, (None, None))
        if cached != state:
            window = self._build(stretch)
        self._cache[stretch] = state, window
        if len(self._cache) > _CACHED_WINDOWS:
            self._cache.popitem(last=False)
        return window

    def _build(self, stretch: Stretch) -> Window | None:
        whole = Chain.joined([self._tiler.kept(other) for other in self.neighbours(stretch)])
        first, last = np.searchsorted(whole.poses, [stretch.anchor, stretch.last]).tolist()
        first, last = max(first - MARGIN_POSES, 0), min(last + MARGIN_POSES, len(whole.poses) - 1)
        chain = whole.part(first, last)
        if not chain.group.dim <= len(np.unique(chain.sightings.landmarks)) <= _MAX_LANDMARKS:
            return None
        fit = Fit(chain)
        fit.settle_alone(tolerance_m=0.02)
        cut_edges = [0] * (not chain.opens) + [-1] * (last < len(whole.poses) - 1)
        return Window(
            chain.group, chain.poses, fit.landmarks, fit.points, fit.given_the_landmarks(), cut_edges
        )
