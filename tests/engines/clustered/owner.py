"""A robot's path with no fleet round it, and a dense judge of what it has issued."""

from dataclasses import dataclass

import numpy as np

from driftmap.audit import batch
from driftmap.engines.clustered import wire
from driftmap.engines.clustered.contract import Springs, Subject
from driftmap.engines.clustered.path.path import Path
from driftmap.engines.clustered.path.view import PathView
from driftmap.gaussian.factor import MINE
from driftmap.gaussian.symmetric import unpacked
from driftmap.geometry import GROUPS
from driftmap.model.measurements import PosePrior
from driftmap.model.messages import Record
from driftmap.model.ranges import merged
from driftmap.system.history import Amended
from tests.engines.clustered.drives import evaluated

NO_RANGES = np.empty((0, 2), dtype=np.int64)


class Nowhere:
    def near(self, landmarks, keeps_up=False):
        return None

    def holds(self, landmarks):
        return np.zeros(len(landmarks), dtype=bool)


@dataclass
class Loads:
    poses: np.ndarray
    forces: np.ndarray

    def on(self, first, last):
        inside = (first <= self.poses) & (self.poses <= last)
        return self.poses[inside], self.forces[inside]

    def stiffness(self, first, last):
        return self.poses[:0], np.empty((0, *self.forces.shape[1:] * 2))

    def springs(self, first, last):
        poses, stiffness = self.stiffness(first, last)
        return Springs(poses, poses, poses, stiffness)


def numbered(log):
    for seq, measurement in enumerate(log):
        measurement.seq = seq
    return log


def with_prior(dim, log):
    group = GROUPS[dim]
    sigma = [0.02] * dim + [0.002] * (group.dof - dim)
    return numbered([PosePrior(seq=0, t=0.0, pose=0, value=group.identity().tolist(), sigma=sigma), *log])


class Owner:
    def __init__(self, dim, log, may_sum=True, robot=0, surroundings=None):
        self.group, self.log, self.robot, self.may_sum = GROUPS[dim], log, robot, may_sum
        self.terms, self.records, self.notes, self.pins, self.fed = [], [], {}, [], 0
        self.surroundings, self.lacking = surroundings or Nowhere(), NO_RANGES
        self.forces = Loads(np.empty(0, dtype=np.int64), np.empty((0, self.group.dof)))
        self.restart()

    def restart(self, keeps_notes=True):
        self.notes = self.notes if keeps_notes else {}
        self.path = Path(
            self.group,
            self.robot,
            lambda a, b: self.log[a : b + 1],
            dict(self.notes),
            history=Amended(dict(self.notes)),
        )
        self.path.absorb(self.records)
        covers = [term.cover for term in self.terms]
        self.summed = merged(np.concatenate([NO_RANGES, *(cover.ranges for cover in covers)]))
        self.rejected = np.concatenate([NO_RANGES[:, 0], *(cover.rejected for cover in covers)])
        self.path.add(self.log[self.path.last_seq + 1 : self.fed], 0.0)

    @property
    def view(self):
        return PathView(
            self.summed, self.pins, self.may_sum, self.surroundings, self.forces, self.lacking, self.rejected
        )

    def feed(self, until=None, batch_size=35, flush=True):
        until = len(self.log) if until is None else until
        while self.fed < until:
            some = self.log[self.fed : min(self.fed + batch_size, until)]
            self.fed += len(some)
            self.path.add(some, some[-1].t)
            self.step(False)
        if flush:
            assert not self.step(True).has_unissued
        return self

    def step(self, flush):
        step = self.last_step = self.path.step(self.view, flush)
        self.terms += [term for both in step.terms for term in (both.piece, both.joint) if term]
        self.notes |= step.notes
        for new in step.drafts:
            self.records = [
                old
                for old in self.records
                if old.subject != new.subject or old.last < new.first or new.last < old.first
            ] + [new] * bool(new.body)
        return step

    def bodies(self, subject=Subject.PIECE):
        return [record.body for record in self.records if record.subject == subject]

    def statements(self):
        records = [(Record(self.robot, 0, r.first, r.last, 0, r.body), r.subject) for r in self.records]
        return [said for record, subject in records for said in wire.statements(self.group, record, subject)]

    def covers(self):
        return [part.cover for part in (*self.terms, *self.statements())]

    def covered(self):
        """Every seq, as often as it is counted."""
        return sorted(
            seq for cover in self.covers() for a, b in cover.ranges.tolist() for seq in range(a, b + 1)
        )

    def left_out(self):
        return sorted(seq for cover in self.covers() for seq in cover.rejected.tolist())


class Judge:
    """One Newton step of all that some owners have issued, from the batch solution, is its error."""

    def __init__(self, owners, solution=None):
        self.group = group = owners[0].group
        logs = {owner.robot: owner.log[: owner.fed] for owner in owners}
        rejected = [(owner.robot, seq) for owner in owners for seq in owner.left_out()]
        self.batch = solution or batch.solve(
            logs.__getitem__, batch.everything(logs.__getitem__, logs, rejected)
        )
        self.map, self.paths = self.batch.landmarks(), {robot: self.batch.poses(robot) for robot in logs}
        claims = {x.claim.name: x.claim for owner in owners for x in owner.statements() if x.claim}
        factors = [claim.factor for claim in claims.values()]
        poses = sorted({key for factor in factors for key in (factor.anchor, *factor.poses)} - {MINE})
        self.values, self.columns, size = {MINE: group.identity()}, {MINE: np.empty(0, dtype=int)}, 0
        for key in [*self.map.ids.tolist(), *poses]:
            known, name = (self.paths[key[0]], key[1]) if isinstance(key, tuple) else (self.map, key)
            width = group.dof if isinstance(key, tuple) else group.dim
            self.values[key] = known.means[known.ids.searchsorted(name)]
            self.columns[key], size = size + np.arange(width), size + width
        self.information, self.gradient = np.zeros((size, size)), np.zeros(size)
        for factor in factors:
            self.add_factor(factor)
        for message in (m for owner in owners for term in owner.terms for m in term.messages):
            self.add_message(message)

    def add_factor(self, factor):
        group, anchor, rows = self.group, self.values[factor.anchor], []
        for key, stated in zip(factor.poses, factor.pose_values, strict=True):
            rows.append((key, *group.pose_residual(anchor, self.values[key], stated)))
        residual = group.polar_residual if factor.polar else group.point_residual
        for key, stated in zip(factor.landmarks, factor.landmark_values, strict=True):
            rows.append((key, *residual(anchor, self.values[key], stated)))
        if not rows:
            return
        d, slopes, at = (
            np.concatenate([row[1] for row in rows]),
            np.zeros((factor.root.shape[1], len(self.gradient))),
            0,
        )
        for key, own, for_anchor, for_own in rows:
            slopes[at : at + len(own), self.columns[key]] = for_own
            slopes[at : at + len(own), self.columns[factor.anchor]] = for_anchor[
                :, : len(self.columns[factor.anchor])
            ]
            at += len(own)
        gradient = factor.root.T @ (factor.root @ d - factor.target)
        if factor.curve is not None:
            gradient += factor.curve @ d + unpacked(factor.cubic, len(d), 3) @ d @ d / 2
        used = np.flatnonzero(slopes.any(axis=0))
        self.gradient += slopes.T @ gradient
        whitened = factor.root @ slopes[:, used]
        self.information[np.ix_(used, used)] += whitened.T @ whitened

    def add_message(self, message):
        group, points = self.group, np.array([self.values[key] for key in message.landmarks.tolist()])
        at = np.concatenate([self.columns[key] for key in message.landmarks.tolist()])
        at = np.concatenate([at, *(self.columns[key] for key in message.pins)])
        gradient, information = evaluated(group, message, points, [self.values[key] for key in message.pins])
        self.gradient[at] += gradient
        self.information[np.ix_(at, at)] += information

    def errors(self):
        """The worst error of a position, and the least and greatest share of the batch's sigma."""
        covariance, dim = np.linalg.inv(self.information), self.group.dim
        step, count = covariance @ self.gradient, len(self.map.ids)
        worst = max(np.linalg.norm(step[at[:dim]]) for at in self.columns.values())
        blocks = np.einsum(
            "iaib->iab", covariance[: dim * count, : dim * count].reshape(count, dim, count, dim)
        )
        shares = (
            np.sqrt(np.linalg.eigvals(np.linalg.solve(self.map.covariances, blocks)).real)
            if count
            else np.ones(1)
        )
        return worst, shares.min(), shares.max()
