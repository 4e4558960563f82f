"""Which closures agree with each other.

After long drift, or between two frames, the belief can't tell a true closure from a false one. But two
closures between the same places make a short cycle, whose error is small whatever the drift (Mangelson and
others, "Pairwise consistent measurement set maximization", ICRA 2018). Only near neighbours are compared, and
the cycle's covariance comes from samples of the belief, so the work is linear in the closures.
"""

from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating import chi_squared
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.backbone import Backbone

PAIRS = 5_000  # About this many are compared, but at least each closure's nearest few.
NEAREST = 6
CLOSE = np.log(6.0)  # A cycle's gate is small if it is within this of one closure's noise, per axis.
TELLING = 3.0  # A cycle confirms a closure if its gate is e³ times smaller than the closure's own.


@dataclass(frozen=True)
class Consensus:
    count: int
    agreeing: Ints  # (2, n) of positions among the closures.
    closely: Bools  # For each of those pairs: its cycle's gate is small.
    conflicting: Ints

    @classmethod
    def none(cls, count: int) -> "Consensus":
        no_pairs = np.empty((2, 0), dtype=np.int64)
        return cls(count, no_pairs, np.empty(0, dtype=bool), no_pairs)

    @property
    def support(self) -> Ints:
        return np.bincount(self.agreeing.ravel(), minlength=self.count)

    @property
    def close_support(self) -> Ints:
        return np.bincount(self.agreeing[:, self.closely].ravel(), minlength=self.count)

    @property
    def opposition(self) -> Ints:
        return np.bincount(self.conflicting.ravel(), minlength=self.count)

    @property
    def runs(self) -> Ints:
        """For each closure, the first of those that it agrees with closely, through any others."""
        return forest.joined(np.arange(self.count), *self.agreeing[:, self.closely])

    def unopposed(self, chosen: Bools, rank: Ints) -> Bools:
        """The chosen closures, less any in conflict with a chosen one of lower rank."""
        one, other = self.conflicting[:, chosen[self.conflicting].all(axis=0)]
        kept = chosen.copy()
        kept[np.where(rank[one] < rank[other], other, one)] = False
        return kept

    def with_supporters(self, chosen: Bools) -> Bools:
        wider = chosen.copy()
        wider[self.agreeing[:, chosen[self.agreeing].any(axis=0)]] = True
        return wider


def among(
    backbone: Backbone, candidates: Ints, values: Floats, frames: Ints, samples: Floats, scale: float
) -> Consensus:
    """Compares those of the candidates that are whole poses."""
    at = np.flatnonzero(backbone.candidates.rigid[candidates])
    if len(at) < 2:
        return Consensus.none(len(candidates))
    group = backbone.problem.group
    a, b, a_from_b, noise = _oriented(backbone, candidates[at], frames)
    one, other = _neighbours(a, b, frames)
    # Each closure's pose b as predicted from a, and as believed, with the samples of both in their own axes.
    predicted, believed = group.compose(values[a], a_from_b), values[b]
    predicted_samples, believed_samples = (
        group.adjoint(group.inverse(a_from_b)) @ samples[a] + noise,
        samples[b],
    )
    own_volume = np.linalg.slogdet(chi_squared.covariance_of(predicted_samples - believed_samples))[1] / 2
    own_volume[frames[a] != frames[b]] = np.inf
    along_a = group.between(predicted[one], predicted[other])
    along_b = group.between(believed[one], believed[other])
    errors = predicted_samples[other] - believed_samples[other]
    errors -= group.adjoint(group.inverse(along_a)) @ predicted_samples[one]
    errors += group.adjoint(group.inverse(along_b)) @ believed_samples[one]
    test, _, volume = chi_squared.surprise(
        group.difference(along_a, along_b), chi_squared.covariance_of(errors)
    )
    test /= scale * gate(group.dof)
    telling = volume < np.minimum(own_volume[one], own_volume[other]) - TELLING
    pairs = at[np.stack([one, other])]
    noise_volume = np.linalg.slogdet(chi_squared.covariance_of(noise))[1] / 2
    closely = volume < noise_volume[other] + CLOSE * group.dof
    agree = telling & (test < 0.7)
    return Consensus(len(candidates), pairs[:, agree], closely[agree], pairs[:, test > 1.5])


def _oriented(backbone: Backbone, closures: Ints, frames: Ints) -> tuple[Ints, Ints, Floats, Floats]:
    """The closures from the lower frame or node to the higher, with samples of their own noise."""
    group, (a, b, a_from_b, _, _) = backbone.problem.group, backbone.links_of(closures)
    variances, axes = np.linalg.eigh(backbone.ends.pose_covariance[backbone.candidates.claim[closures]])
    normal = np.random.default_rng(1).standard_normal((len(closures), group.dof, chi_squared.SAMPLES))
    noise = axes * np.sqrt(np.abs(variances))[:, None] @ normal
    flip = np.where(frames[a] == frames[b], a > b, frames[a] > frames[b])
    noise[flip] = group.adjoint(a_from_b[flip]) @ noise[flip]
    a_from_b[flip] = group.inverse(a_from_b[flip])
    return np.where(flip, b, a), np.where(flip, a, b), a_from_b, noise


def _neighbours(a: Ints, b: Ints, frames: Ints) -> tuple[Ints, Ints]:
    """Pairs between the same frames whose ends are close along the paths, going by node number."""
    count, apart = len(a), 4 * len(frames)
    points = np.stack([a, b, frames[a] * apart, frames[b] * apart], axis=1).astype(float)
    most = min(count, 1 + max(NEAREST, PAIRS // count))
    found = KDTree(points).query(points, most, distance_upper_bound=apart / 2)[1]
    one, other = np.repeat(np.arange(count), most), found.ravel()
    real = (other < count) & (one != other)
    pairs = np.unique(np.minimum(one, other)[real] * count + np.maximum(one, other)[real])
    return pairs // count, pairs % count
