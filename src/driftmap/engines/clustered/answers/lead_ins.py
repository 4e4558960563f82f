"""The steps from a rejected prior to the first pose that anything else tests.

A slip in any of them would fail the prior just as well, and only their owner knows that they are untested.
It is one against one, so those poses' error bars cover both. The map is the same either way.
"""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.steering import steered
from driftmap.engines.clustered.contract import Forces
from driftmap.engines.clustered.path import Path
from driftmap.engines.clustered.path.screening.slips import spin_at
from driftmap.engines.clustered.path.store import Store
from driftmap.gaussian.factor import MINE
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import ints
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.ranges import ranges_of
from driftmap.outliers.belief import Belief
from driftmap.outliers.hypotheses.conflicts import COVERED
from driftmap.outliers.structure.ends import UNKNOWN_SIGMA

_AT_ONCE, _SPIN_REACH = 300, 40  # Poses.
_CONFIRMING = 4  # So many poses whose sightings agree confirm a pace, and outweigh one whose sightings don't.
_PACE_STEPS = 5  # Their median is the pace before a leap.


class Doubt(NamedTuple):
    """Poses of which any may be out by so much, since it isn't known which of their steps is false."""

    first: int  # Pose ids. The last is not one of them.
    last: int
    position: Floats | None  # Where that is, as believed. None if `gap_m` has the lever in it.
    gap_m: float
    gap_rad: float

    def variances(self, ids: Ints, means: Floats, dof: int) -> Floats:
        """What to add to the covariances of those poses."""
        dim, sizes = 2 if dof == 3 else 3, np.full((len(ids), dof), self.gap_rad)
        sizes[:, :dim] = self.gap_m
        if self.position is not None:
            sizes[:, :dim] += self.gap_rad * np.linalg.norm(means[:, :dim] - self.position, axis=1)[:, None]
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


def in_spins(robot: int, store: Store, belief: Belief) -> Iterator[Doubt]:
    """And around a step that is rejected or in a conflict, if it may be only the middle of a spin."""
    doubted = belief.rejected.union(*(conflict.kept for conflict in belief.conflicts))
    poses = sorted(x.factor.anchor[1] for x in doubted if x.factor and x.odometry and x.name[0] == robot)
    numbers = ints(n for pose in poses if store.blocks and (n := store.number_of(pose)) is not None)
    for first, last in ranges_of(numbers).tolist():
        start, stop = np.clip([first - _SPIN_REACH, last + _SPIN_REACH], *store.run_of(first)).tolist()
        spin_m, steps = spin_at(store.chain(start, stop), (first + last) // 2 - start)
        if steps:
            ids = store.id_of(max(first - steps, start)), store.id_of(min(last + steps, stop))
            yield Doubt(ids[0] + 1, ids[1] + 1, np.zeros(store.group.dim), spin_m, 0.0)


def after_spins(store: Store, rejected: Ints) -> Iterator[Doubt]:
    """And for the newest poses, after a leap in pace that something has contradicted.

    If sightings are late or few, the steps since are kept for want of a test, and the wheels may be spinning.
    """
    group, start = store.group, max(store.run_of(store.newest)[0], store.newest - _AT_ONCE)
    chain = store.chain(start, store.newest)
    steps, is_false = chain.steps.values, np.isin(chain.steps.seqs, rejected)
    votes = np.where(np.isin(chain.sightings.seqs, rejected), -1, 1)
    votes_by_step = np.bincount(chain.seen_from, votes, len(chain.poses))[1:]
    for leap, end in pairwise([*_leaps(chain, is_false), len(steps)]):
        false = leap + np.flatnonzero(is_false[leap:end])
        kept = leap + np.flatnonzero(~is_false[leap:end])
        # If both steps and sightings were rejected since the leap, no step that was kept can be trusted.
        if not (is_in_doubt := len(false) and (votes[chain.seen_from > leap] < 0).any()):
            kept = kept[kept > false.max(initial=0)]
            since = votes_by_step[kept.min(initial=end) :]
            agreed, refuted = (since > 0).sum(), (since < 0).sum()
            is_in_doubt = (len(false) or refuted) and agreed < _CONFIRMING * (1 + refuted)
        if is_in_doubt and len(kept) and len(before := steps[:leap][~is_false[:leap]][-_PACE_STEPS:]):
            first = int(kept[0])
            error = (group.log(steps[kept]) - np.median(group.log(before), axis=0)).sum(axis=0)
            gap_m, gap_rad = (float(np.linalg.norm(gap)) for gap in np.split(error, [group.dim]))
            lever_m = float(np.linalg.norm(steps[first:, : group.dim], axis=1).sum())
            ids = int(chain.poses[first + 1]), int(chain.poses[-1]) + 1
            yield Doubt(*ids, None, gap_m + gap_rad * lever_m, gap_rad)


def _leaps(chain: Chain, is_false: Bools) -> list[int]:
    """The steps that are far unlike the one before. A gentle spin begins with its first rejected step."""
    steps, roots = chain.steps.values, chain.steps.roots
    squares = (times(roots[1:], chain.group.difference(steps[:-1], steps[1:])) ** 2).sum(axis=1) / 2
    leaps = (np.flatnonzero(squares > gate(chain.group.dof)) + 1).tolist()
    gentle = np.flatnonzero(is_false[: min(leaps, default=len(steps))])[:1].tolist()
    return [*gentle, *leaps]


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
