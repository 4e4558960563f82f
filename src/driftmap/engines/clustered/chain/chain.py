"""Consecutive poses with their odometry, sightings and tilts, as arrays."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Self

import numpy as np

from driftmap.gaussian.readings import as_points, as_rows, noise_roots
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.measurements import Odometry, Sighting, Tilt


@dataclass(frozen=True, eq=False)
class _Table:
    """Columns of equal length."""

    seqs: Ints
    values: Floats
    roots: Floats

    def __len__(self) -> int:
        return len(self.seqs)

    def __getitem__(self, rows: slice | Bools | Ints) -> Self:
        if isinstance(rows, slice):
            return type(self)(*[column[rows] for column in vars(self).values()])
        places = np.flatnonzero(rows) if rows.dtype == np.bool_ else rows
        return type(self)(*[column.take(places, axis=0) for column in vars(self).values()])

    @classmethod
    def joined(cls, tables: Sequence[Self]) -> Self:
        return cls(*map(np.concatenate, zip(*(vars(table).values() for table in tables), strict=True)))


@dataclass(frozen=True, eq=False)
class Steps(_Table):
    """Odometry. Row i leads from a chain's pose i to its pose i + 1."""

    spans: Floats  # How long each takes, in the usual steps of its run.

    @classmethod
    def build(cls, group: Group, steps: Sequence[Odometry]) -> "Steps":
        """One that was posted from the later pose is turned round, which leaves its cost the same."""
        moves = group.normalised(as_rows([m.value for m in steps], group.size))
        roots = noise_roots(steps, group.dof)
        if backward := [at for at, m in enumerate(steps) if m.to < m.from_]:
            moves[backward] = group.inverse(moves[backward])
            roots[backward] = _triangular(roots[backward], group.adjoint(moves[backward]))
        return cls(np.array([m.seq for m in steps], dtype=np.int64), moves, roots, np.ones(len(steps)))


def _triangular(roots: Floats, carries: Floats) -> Floats:
    """Of their products. Rounding could leave nothing of an unmeasured axis, so each keeps its least."""
    upper: Floats = np.linalg.qr(roots @ carries).R
    diagonal = np.einsum("nii->ni", upper)
    upper *= np.where(diagonal < 0, -1.0, 1.0)[..., None]
    least = np.einsum("nii->ni", roots).min(axis=1) / np.linalg.norm(carries, axis=(1, 2))
    is_drowned = diagonal < 1e-14 * np.abs(upper).max(axis=1)
    diagonal[:] = np.where(is_drowned, least[:, None], diagonal)
    return upper


@dataclass(frozen=True, eq=False)
class Sightings(_Table):
    """In order of pose, then of `seq`."""

    poses: Ints
    landmarks: Ints
    polar: Bools
    trusted: Bools

    @property
    def sigmas(self) -> Floats:
        """Of each number, given those after it."""
        return 1 / np.abs(np.einsum("nii->ni", self.roots))

    def in_order(self) -> "Sightings":
        late = (self.poses[1:] < self.poses[:-1]).any()
        return self[np.argsort(self.poses, kind="stable")] if late else self


@dataclass(frozen=True, eq=False)
class Tilts(_Table):
    """In order of pose, then of `seq`."""

    poses: Ints

    @classmethod
    def build(cls, tilts: Sequence[Tilt]) -> "Tilts":
        seqs, poses = np.array([(m.seq, m.pose) for m in tilts], dtype=np.int64).reshape(-1, 2).T.copy()
        return cls(seqs, as_rows([m.value for m in tilts], 2), noise_roots(tilts, 2), poses).in_order()

    def in_order(self) -> "Tilts":
        return self[np.argsort(self.poses, kind="stable")]

    def within(self, first: int, last: int) -> "Tilts":
        """Of the poses with those ids."""
        if not len(self):
            return self
        return self[self.poses.searchsorted(first) : self.poses.searchsorted(last, side="right")]


NO_TILTS = Tilts.build([])


@dataclass(frozen=True, eq=False)
class Chain:
    """A pose's place is its index in `poses`."""

    group: Group
    poses: Ints
    steps: Steps
    sightings: Sightings
    tilts: Tilts = NO_TILTS

    @classmethod
    def build(cls, group: Group, first: int, steps: Sequence[Odometry], seen: Sequence[Sighting]) -> "Chain":
        seen = as_points(group, seen)
        sightings = Sightings(
            np.array([m.seq for m in seen], dtype=np.int64),
            as_rows([m.value for m in seen], group.dim),
            noise_roots(seen, group.dim),
            np.array([m.pose for m in seen], dtype=np.int64),
            np.array([m.landmark for m in seen], dtype=np.int64),
            np.array([m.model != "position" for m in seen], dtype=np.bool_),
            np.array([m.trusted for m in seen], dtype=np.bool_),
        )
        return cls(
            group,
            np.array([first, *(max(m.from_, m.to) for m in steps)], dtype=np.int64),
            Steps.build(group, steps),
            sightings.in_order(),
        )

    @classmethod
    def joined(cls, chains: Sequence["Chain"]) -> "Chain":
        """Chains of which each starts at the last pose of the one before."""
        if len(chains) == 1:
            return chains[0]
        return cls(
            chains[0].group,
            np.concatenate([chains[0].poses[:1], *(chain.poses[1:] for chain in chains)]),
            Steps.joined([chain.steps for chain in chains]),
            Sightings.joined([chain.sightings for chain in chains]).in_order(),
            Tilts.joined(tilts) if (tilts := [x.tilts for x in chains if len(x.tilts)]) else NO_TILTS,
        )

    def part(self, first: int, last: int) -> "Chain":
        """The poses at places `first..last`, inclusive, with the sightings from all of them."""
        if first == 0 and last == len(self.steps):
            return self
        start = self.sightings.poses.searchsorted(self.poses[first])
        stop = self.sightings.poses.searchsorted(self.poses[last], side="right")
        poses = self.poses[first : last + 1]
        tilts = self.tilts.within(self.poses[first], self.poses[last])
        return Chain(self.group, poses, self.steps[first:last], self.sightings[start:stop], tilts)

    def evened(self) -> "Chain":
        """As if each step had gone on at its speed for a usual step's time. It is itself if they all have."""
        steps = self.steps
        if (steps.spans == 1).all():
            return self
        values = self.group.exp(self.group.log(steps.values) / steps.spans[:, None])
        roots = steps.roots * steps.spans[:, None, None]
        return replace(self, steps=Steps(steps.seqs, values, roots, np.ones(len(steps))))

    def keeping(self, sightings: Bools) -> "Chain":
        """The same poses, with only those sightings."""
        if sightings.all():
            return self
        return Chain(self.group, self.poses, self.steps, self.sightings[sightings], self.tilts)

    def tilted(self, tilts: Tilts) -> "Chain":
        """The same with those tilts, in place of any that it has."""
        if not len(tilts) and not len(self.tilts):
            return self
        return Chain(self.group, self.poses, self.steps, self.sightings, tilts)

    @property
    def seqs(self) -> Ints:
        return np.concatenate([self.steps.seqs, self.sightings.seqs, self.tilts.seqs])

    @cached_property
    def seen_from(self) -> Ints:
        """Each sighting's pose, as a place."""
        return self.poses.searchsorted(self.sightings.poses)

    @cached_property
    def landmarks(self) -> Ints:
        """Ascending."""
        ordered = np.sort(self.sightings.landmarks)
        return np.concatenate([ordered[:1], ordered[1:][ordered[1:] != ordered[:-1]]])

    @cached_property
    def tracks(self) -> Ints:
        """Each sighting's landmark, as an index in `landmarks`."""
        return self.landmarks.searchsorted(self.sightings.landmarks)

    @cached_property
    def track_lengths(self) -> Ints:
        return np.bincount(self.tracks, minlength=len(self.landmarks))

    @cached_property
    def looks(self) -> Ints:
        """By sighting: about the number of its image. A keyframe has many, and one may have an id twice."""
        order = np.lexsort((self.tracks, self.seen_from))
        keys, repeats = (self.seen_from * len(self.landmarks) + self.tracks)[order], np.empty_like(order)
        repeats[order] = np.arange(len(keys)) - keys.searchsorted(keys)
        images = np.maximum.accumulate(self.seen_from * len(keys) + repeats // 2)
        return np.cumsum(np.diff(images, prepend=0) > 0, dtype=np.int64)

    @property
    def redundancy(self) -> int:
        """How many more numbers were measured than its poses and landmarks can absorb."""
        return self.group.dim * (len(self.sightings) - len(self.landmarks)) + 2 * max(len(self.tilts) - 1, 0)

    def sighted(self, poses: Floats, rows: Ints) -> tuple[Floats, Floats]:
        """Where those sightings put their landmarks, given the poses, and a bound on each one's variance."""
        values, polar = self.sightings.values[rows], self.sightings.polar[rows]
        points = np.where(polar[:, None], self.group.cartesian(values), values)
        variances = 1 / np.einsum("nii->ni", self.sightings.roots[rows]) ** 2
        variances[polar, 1:] *= values[polar, :1] ** 2 + variances[polar, :1]
        return self.group.from_local(poses[self.seen_from[rows]], points), variances.sum(axis=1)
