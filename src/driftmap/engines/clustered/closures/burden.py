"""How much stiffness the terms of a robot's closures leave out of the map, where they lie close together.

A closure holds its tags' shape with a Λ that its term lacks. Those that hold one bend add up to a share S of
what the map knows of it, and whatever hangs from there ends off by about S of its own sigma. That Λ comes of
the difference of the two paths' gains, which mostly cancel, so only the owner knows it, from the answer.
The part that rests on tags which the ask doesn't name is weighed by the peer, which knows their sigmas.
"""

import pickle
from collections.abc import Hashable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree
from sortedcontainers import SortedSet

from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.closures.promotion import MOST_SHARE
from driftmap.gaussian import regular
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.system.shelf import Shelf

_HOPELESS = 5 * MOST_SHARE  # By a guess. Promoting is right in any case, so this only saves letters.
_EVERY = 8  # Poses.
_PAGE_POSES, _REMEMBERED = 512, 2000  # Closures of one page. A crowd is over its share long before.


@dataclass(frozen=True, slots=True, eq=False)
class Site:
    """As much of a window as it takes to weigh a Λ there."""

    poses: Ints
    rotations: Floats
    landmarks: Ints
    sigmas: Floats  # From an η on its landmarks to the sigmas by which that bends their shape.

    @classmethod
    def of(cls, free: Window) -> "Site":
        group = free.group
        motions = group.generators(free.points - free.points.mean(axis=0)).reshape(-1, group.dof)
        root = free.shape_root()
        sigmas = root - motions @ np.linalg.lstsq(motions, root)[0]
        return cls(free.poses, group.rotation(free.means), free.landmarks, sigmas)

    def thinned(self, poses: Ints) -> "Site":
        """To be kept until an answer comes, if ever. Poses other than those get a neighbour's rotation."""
        kept = np.isin(self.poses, poses)
        kept[::_EVERY] = kept[-1] = True
        return Site(self.poses[kept], self.rotations[kept], self.landmarks, self.sigmas)

    def rotation(self, pose: int) -> Floats:
        return self.rotations[self.poses.searchsorted(pose)]

    def beyond(self, free: Window, root: Floats, named: Bools) -> Floats:
        """What is left of a root of a Λ on the landmarks, if those that are named keep their shape."""
        group, is_named = free.group, named.repeat(free.group.dim)
        motions = group.generators(free.points).reshape(-1, group.dof)
        shape = np.eye(len(motions)) - motions @ np.linalg.pinv(motions * is_named[:, None])
        fixed = shape[is_named] @ self.sigmas
        bends = root @ shape @ self.sigmas
        return root @ shape - bends @ np.linalg.pinv(fixed, rcond=1e-6) @ shape[is_named]

    def is_hopeless(self, free: Window, places: Ints, named: Floats, noises: Floats) -> Bools:
        """Which closures are far over their share, if each peer follows the tags as this path does there."""
        group = free.group
        nearest = KDTree(free.means[:, : group.dim]).query(named[:, : group.dim])[1]
        ours, theirs = (
            group.adjoint(group.between(named, free.means[at])) @ free.gains[at] for at in (places, nearest)
        )
        bends = regular.solve(noises, theirs - ours) @ self.sigmas
        return along_own_bends(bends, bends) > _HOPELESS


class _Load(NamedTuple):
    pose: int
    landmarks: bytes
    root: bytes  # Of Λ, along that pose's axes.

    def at(self, site: Site, dof: int) -> Floats:
        landmarks, rotation = np.frombuffer(self.landmarks, np.int64), site.rotation(self.pose)
        root = np.frombuffer(self.root).reshape(dof, len(landmarks), len(rotation))
        return (site.landmarks[:, None] == landmarks) @ root @ rotation.T


class Burden:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf = shelf  # By page of poses: each closure's load, by name.
        self._pages = SortedSet()

    def shares(
        self, site: Site, names: Sequence[Hashable], poses: Sequence[int], roots: Sequence[Floats]
    ) -> tuple[Floats, Floats]:
        """Each one's S, and its own part of that. Later ones are weighed with them in any case."""
        first, last = site.poses[[0, -1]].tolist()
        near, renewed = self._pages.irange(first // _PAGE_POSES, last // _PAGE_POSES), set(names)
        pages: dict[int, dict[Hashable, _Load]] = {x: pickle.loads(self._shelf.get(x)) for x in near}
        earlier = [
            load.at(site, len(roots[0]))
            for loads in pages.values()
            for name, load in loads.items()
            if first <= load.pose <= last and name not in renewed
        ]
        for name, pose, root in zip(names, poses, roots, strict=True):
            load = _Load(pose, site.landmarks.tobytes(), (root @ site.rotation(pose)).tobytes())
            pages.setdefault(pose // _PAGE_POSES, {})[name] = load
        for page in {pose // _PAGE_POSES for pose in poses}:
            self._shelf.put(page, pickle.dumps(dict([*pages[page].items()][-_REMEMBERED:])))
            self._pages.add(page)
        every = np.array([*roots, *earlier])
        bends = every.reshape(*every.shape[:2], -1) @ site.sigmas
        own = bends[: len(roots)]
        return along_own_bends(own, bends), np.linalg.eigvalsh(own @ own.mT)[:, -1].clip(min=0)


def along_own_bends(some: Floats, every: Floats) -> Floats:
    """For each of some closures, the s of every one along the bend that it feels most."""
    axes = np.linalg.svd(some, full_matrices=False)[2][:, 0]
    rows = every.reshape(-1, every.shape[-1])
    return ((axes @ (rows.T @ rows)) * axes).sum(axis=1)
