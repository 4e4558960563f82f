"""Consecutive poses with their odometry and sightings, as arrays."""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import chain as flattened
from typing import Self

import numpy as np

from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.measurements import Noisy, Odometry, Sighting


def noise_roots(measurements: Sequence[Noisy], size: int) -> Floats:
    """Each measurement's upper-triangular R with Rᵀ R = information."""
    ones = [1.0] * size
    sigmas = [m.sigma or ones for m in measurements]
    if sigmas and sigmas.count(sigmas[0]) == len(sigmas):  # Most sensors state one noise, and lists are slow.
        roots = np.tile(np.eye(size) / sigmas[0], (len(sigmas), 1, 1))
    else:
        roots = np.eye(size) / _table(sigmas, size)[:, None, :]
    if full := [i for i, m in enumerate(measurements) if m.sigma is None]:
        information = np.array([measurements[i].information for i in full])
        roots[full] = np.linalg.cholesky((information + information.mT) / 2, upper=True)
    return roots


def _table(rows: list[list[float]], size: int) -> Floats:
    return np.fromiter(flattened.from_iterable(rows), np.float64, len(rows) * size).reshape(-1, size)


@dataclass(frozen=True)
class _Table:
    """Columns of equal length."""

    seqs: Ints
    values: Floats
    roots: Floats

    def __len__(self) -> int:
        return len(self.seqs)

    def __getitem__(self, rows: slice | Bools | Ints) -> Self:
        return type(self)(*[column[rows] for column in vars(self).values()])

    @classmethod
    def joined(cls, tables: Sequence[Self]) -> Self:
        return cls(*map(np.concatenate, zip(*(vars(table).values() for table in tables), strict=True)))


@dataclass(frozen=True)
class Steps(_Table):
    """Odometry. Row i leads from a chain's pose i to its pose i + 1."""


@dataclass(frozen=True)
class Sightings(_Table):
    """In order of pose, then of `seq`."""

    poses: Ints
    landmarks: Ints
    polar: Bools
    trusted: Bools

    def in_order(self) -> "Sightings":
        late = (self.poses[1:] < self.poses[:-1]).any()
        return self[np.argsort(self.poses, kind="stable")] if late else self


@dataclass(frozen=True)
class Chain:
    """The first pose is the anchor. Its sightings are the previous chain's, unless this one `opens` a run."""

    group: Group
    poses: Ints
    steps: Steps
    sightings: Sightings
    opens: bool

    @classmethod
    def build(
        cls, group: Group, anchor: int, steps: Sequence[Odometry], seen: Sequence[Sighting], opens: bool
    ) -> "Chain":
        moves = group.normalised(_table([m.value for m in steps], group.size))
        sightings = Sightings(
            np.array([m.seq for m in seen], dtype=np.int64),
            _table([m.value for m in seen], group.dim),
            noise_roots(seen, group.dim),
            np.array([m.pose for m in seen], dtype=np.int64),
            np.array([m.landmark for m in seen], dtype=np.int64),
            np.array([m.model != "position" for m in seen], dtype=np.bool_),
            np.array([m.trusted for m in seen], dtype=np.bool_),
        )
        return cls(
            group,
            np.array([anchor, *(m.to for m in steps)], dtype=np.int64),
            Steps(np.array([m.seq for m in steps], dtype=np.int64), moves, noise_roots(steps, group.dof)),
            sightings.in_order(),
            opens,
        )

    @classmethod
    def joined(cls, chains: Sequence["Chain"]) -> "Chain":
        """Chains of which each is anchored at the last pose of the one before."""
        return cls(
            chains[0].group,
            np.concatenate([chains[0].poses[:1], *(chain.poses[1:] for chain in chains)]),
            Steps.joined([chain.steps for chain in chains]),
            Sightings.joined([chain.sightings for chain in chains]).in_order(),
            chains[0].opens,
        )

    def part(self, first: int, last: int) -> "Chain":
        """The poses at places `first..last`, inclusive."""
        if first == 0 and last == len(self.steps):
            return self
        opens = self.opens and first == 0
        start = 0 if opens else np.searchsorted(self.sightings.poses, self.poses[first], side="right")
        stop = np.searchsorted(self.sightings.poses, self.poses[last], side="right")
        poses = self.poses[first : last + 1]
        return Chain(self.group, poses, self.steps[first:last], self.sightings[start:stop], opens)

    def without(self, seqs: Ints) -> "Chain":
        """The same poses, less those sightings."""
        if not len(seqs):
            return self
        kept = self.sightings[~np.isin(self.sightings.seqs, seqs)]
        return Chain(self.group, self.poses, self.steps, kept, self.opens)

    @property
    def span(self) -> tuple[int, int]:
        """The pose ids that this chain's measurements belong to."""
        return int(self.poses[0]) + (not self.opens), int(self.poses[-1])

    @property
    def seqs(self) -> Ints:
        return np.concatenate([self.steps.seqs, self.sightings.seqs])

    @property
    def checksum(self) -> int:
        """Tells these measurements from others that a robot with a lost disk may be given in their place."""
        columns = (self.seqs, self.steps.values, self.sightings.values, self.sightings.landmarks)
        return zlib.crc32(b"".join(column.tobytes() for column in columns)) & 0xFFFF

    @cached_property
    def seen_from(self) -> Ints:
        """Each sighting's pose, as a place in `poses`."""
        return np.searchsorted(self.poses, self.sightings.poses)

    def landmarks(self) -> tuple[Ints, Ints]:
        """The landmarks in order of first sighting, and each sighting's place among them."""
        return self._landmarks

    @cached_property
    def _landmarks(self) -> tuple[Ints, Ints]:
        ids, first, place = np.unique(self.sightings.landmarks, return_index=True, return_inverse=True)
        order = np.argsort(first)
        return ids[order], np.argsort(order)[place]

    def reckoned(self) -> Floats:
        """The poses by odometry alone, in the anchor's frame."""
        return self._reckoned

    @cached_property
    def _reckoned(self) -> Floats:
        return self.group.accumulate(np.vstack([self.group.identity(), self.steps.values]))

    def sighted(self, poses: Floats) -> tuple[Floats, Floats]:
        """Where each sighting puts its landmark, given the poses, and a bound on that point's variance."""
        seen = self.sightings
        points = np.where(seen.polar[:, None], self.group.cartesian(seen.values), seen.values)
        variances = 1 / np.einsum("nii->ni", seen.roots) ** 2
        variances[seen.polar, 1:] *= seen.values[seen.polar, :1] ** 2
        return self.group.from_local(poses[self.seen_from], points), variances.sum(axis=1)
