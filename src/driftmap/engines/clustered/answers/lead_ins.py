"""The steps from a rejected prior to the first pose that anything else tests.

A slip in any of them would fail the prior just as well, and only their owner knows that they are untested.
It is one against one, so those poses' error bars cover both. The map is the same either way.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.steering import steered
from driftmap.engines.clustered.contract import Forces
from driftmap.engines.clustered.path.cuts import LONGEST_POSES
from driftmap.engines.clustered.path.path import Path
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.sensors.screening.stands import halted
from driftmap.gaussian.factor import MINE
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.belief import Belief
from driftmap.outliers.hypotheses.conflicts import COVERED
from driftmap.outliers.structure.ends import UNKNOWN_SIGMA

_AT_ONCE = 300  # Poses.


class Doubt(NamedTuple):
    """Poses of which any may be out by so much, since it isn't known which of their steps is false."""

    first: int  # Pose ids. The last is not one of them.
    last: int
    position: Floats  # Where that is, as believed.
    gap_m: float
    gap_rad: float

    def variances(self, ids: Ints, means: Floats, dof: int) -> Floats:
        """What to add to the covariances of those poses."""
        dim, sizes = 2 if dof == 3 else 3, np.full((len(ids), dof), self.gap_rad)
        levers_m = np.linalg.norm(means[:, :dim] - self.position, axis=1)
        sizes[:, :dim] = self.gap_m + self.gap_rad * levers_m[:, None]
        sizes[(ids < self.first) | (ids >= self.last)] = 0.0
        return sizes[:, :, None] ** 2 / COVERED * np.eye(dof)


class LeadIn(NamedTuple):
    rejected: int  # Seqs.
    step: int  # The nearest that may be false instead.
    doubt: Doubt


def in_stretches(robot: int, belief: Belief, dim: int) -> Iterator[Doubt]:
    """The same for that robot's poses within the stretches of odometry that the belief has in a conflict."""
    for claim, error in belief.stretches:
        if (x := claim.factor) and x.anchor[0] == robot and belief.frame_of(x.poses[0]):
            gaps = (float(np.linalg.norm(gap)) for gap in np.split(error, [dim]))
            yield Doubt(x.anchor[1] + 1, x.poses[0][1] + 1, belief.poses(x.poses)[0, :dim], *gaps)


def before_leaps(path: Path, belief: Belief) -> Iterator[Doubt]:
    """And for those of a blind halt that ends in a contested step, by which odometry may have caught up."""
    store, dim = path.store, path.group.dim
    steps = {x for each in belief.conflicts for x in each.kept if x.odometry and x.name[0] == path.robot}
    for x in (claim.factor for claim in sorted(steps, key=lambda claim: claim.name)):
        if not x or not store.blocks or (number := store.number_of(x.anchor[1])) is None:
            continue
        if (start := max(number - LONGEST_POSES, store.run_of(number)[0])) < number and belief.frame_of(
            x.anchor
        ):
            chain = store.chain(start, number)
            first = max(np.flatnonzero(~halted(chain)).max(initial=-1) + 1, chain.seen_from.max(initial=0))
            if first < len(chain.steps):
                gaps = (
                    float(np.linalg.norm(gap)) for gap in np.split(path.group.log(x.pose_values[0]), [dim])
                )
                yield Doubt(
                    int(chain.poses[first + 1]), x.anchor[1] + 1, belief.poses([x.anchor])[0, :dim], *gaps
                )


def beside_steps(path: Path, belief: Belief) -> Iterator[LeadIn]:
    """And for the poses with no sightings before a step that the judge rejects, unless that step stands out.

    It was in doubt because sightings further on refuted it, when the steps before had been issued.
    """
    store, group = path.store, path.group
    steps = (x for x in belief.rejected if x.odometry and x.name[0] == path.robot)
    for x in (claim.factor for claim in sorted(steps, key=lambda claim: claim.name)):
        if not x or not store.blocks or (number := store.number_of(x.anchor[1])) is None:
            continue
        (start, stop), ends = store.run_of(number), [x.anchor, x.poses[0]]
        if not start < number < stop or not (frame := belief.frame_of(ends[0])):
            continue
        here, both = belief.poses(ends[:1])[0], store.chain(number - 1, number + 1).steps
        (before, stated), start = both.values, max(number - _AT_ONCE, start)
        if frame == belief.frame_of(ends[1]):
            believed = group.between(here, belief.poses(ends[1:])[0])
        else:
            believed = _by_tags(store.chain(start, min(number + _AT_ONCE, stop)), number - start)
        error = group.difference(stated, believed)
        if error.any() and np.linalg.norm(group.difference(before, believed)) > np.linalg.norm(error) / 2:
            seen = store.chain(start, number).sightings.poses
            first = int(seen[-1]) + 1 if len(seen) else store.id_of(start)
            gaps = (float(np.linalg.norm(gap)) for gap in np.split(error, [group.dim]))
            if first <= x.anchor[1]:
                doubt = Doubt(first, x.anchor[1] + 1, here[: group.dim], *gaps)
                yield LeadIn(int(both.seqs[1]), int(both.seqs[0]), doubt)


def _by_tags(chain: Chain, place: int) -> Floats:
    """That step, shifted so that the first tag to be seen again after it is where it was last seen."""
    poses, is_after, step = steered(chain), chain.seen_from > place, chain.steps.values[place].copy()
    for row in np.flatnonzero(is_after & np.isin(chain.tracks, chain.tracks[~is_after]))[:1].tolist():
        last = np.flatnonzero(~is_after & (chain.tracks == chain.tracks[row]))[-1]
        then, now = chain.group.to_local(poses[place], chain.sighted(poses, np.array([last, row]))[0])
        step[: chain.group.dim] += then - now
    return step


def lead_ins(path: Path, belief: Belief, forces: Forces) -> Iterator[LeadIn]:
    store, group = path.store, path.group
    covered = {claim for conflict in belief.conflicts for claim in conflict.rejected}
    priors = (
        x
        for x in belief.rejected - covered
        if x.name[0] == path.robot and x.factor and x.factor.anchor == MINE
    )
    for claim in sorted(priors, key=lambda claim: claim.name):
        prior = claim.factor
        if not prior or not prior.poses or belief.frame_of(key := prior.poses[0]) != MINE:
            continue
        if not store.blocks or (number := store.number_of(key[1])) is None:
            continue
        start, stop = store.run_of(number)
        first, end = store.id_of(start), store.id_of(stop)
        tested = np.append(forces.on(first, end)[0], belief.measured_poses(path.robot))
        last = _first_sighted(store, start, store.number_from(int(tested[tested >= first].min(initial=end))))
        if key[1] < last:
            believed = belief.poses([key])[0]
            is_measured = np.linalg.norm(prior.root, axis=0) > 1 / UNKNOWN_SIGMA
            gaps = np.split(group.difference(prior.pose_values[0], believed) * is_measured, [group.dim])
            step = int(store.chain(number, number + 1).steps.seqs[0])
            gap_m, gap_rad = (float(np.linalg.norm(gap)) for gap in gaps)
            yield LeadIn(claim.name[2], step, Doubt(first, last, believed[: group.dim], gap_m, gap_rad))


def _first_sighted(store: Store, start: int, stop: int) -> int:
    """The id of the first pose with a sighting, of those with these numbers, or else of the last."""
    for number in range(start, stop, _AT_ONCE):
        if len(poses := store.chain(number, min(number + _AT_ONCE, stop)).sightings.poses):
            return int(poses[0])
    return store.id_of(stop)
