"""Closures by themselves: robots whose whole path is summed, quick letters, and a batch to judge by."""

import itertools
from collections import Counter

import numpy as np
import qdldl
from scipy import sparse

from driftmap.engines.clustered.chain.window import Window, grown
from driftmap.engines.clustered.closures.closures import Closures
from driftmap.gaussian.readings import noise_roots
from driftmap.geometry import GROUPS
from driftmap.geometry.group import times
from driftmap.model.beliefs import Estimates
from driftmap.model.measurements import Closure, PosePrior, Sighting, Survey
from driftmap.system.history import Amended
from tests.engines.clustered.drives import chain_of, drive, evaluated, tag_at


class SummedPath:
    """Its first pose is a pin, and pieces are issued as far as `issued`."""

    def __init__(self, dim, log):
        self.chain, self.issued, self.raw, self.windows = chain_of(dim, log), -1, range(0), 0

    def is_summed(self, pose):
        return pose not in self.raw if pose <= min(self.issued, len(self.chain.steps)) else None

    def is_in_a_record(self, pose):
        return pose in self.raw

    def ways_on(self, window):
        return np.setdiff1d(window.poses[[0, -1]], self.chain.poses[[0, -1]])

    def bearing_pins(self):
        return []

    def levers(self, window):
        return {}

    def are_joints(self, steps):
        return steps < 0

    def number_of(self, pose):
        return pose

    def seq_of(self, pose):
        return int(self.chain.steps.seqs[max(pose - 1, 0)])

    def window(self, first_pose, last_pose, surroundings):
        def over(first, last):
            if self.raw and first_pose < self.raw.start:
                last = min(last, self.raw.start - 1)
            part = self.chain.part(max(first, 0), min(last, len(self.chain.steps)))
            return max(first, 0), Window.of(part, surroundings, first_pinned=first <= 0)

        self.windows += 1
        return grown(self.chain.group, first_pose, last_pose, over)[1]


class NoSums:
    def near(self, landmarks, keeps_up=False):
        return None

    def each_near(self, landmarks, keeps_up, fewest):
        return []

    def bodies(self):
        return []

    def has_passed(self, robot, landmarks):
        return False

    def begin_boundaries(self, seqs):
        return seqs < 0


class Bench:
    """It is also every robot's `Believed`: a term is in the evidence as soon as it is made."""

    def __init__(self, dim, logs, surroundings=None, has_keepers=False):
        self.has_keepers = has_keepers
        self.group, self.logs, self.surroundings = GROUPS[dim], logs, surroundings or NoSums()
        self.paths = {robot: SummedPath(dim, log) for robot, log in logs.items()}
        self.notes, self.lives = {robot: {} for robot in logs}, dict.fromkeys(logs, 0)
        self.waiting = {r: [m for m in log[::-1] if isinstance(m, Closure)] for r, log in logs.items()}
        self.terms, self.promoted, self.mail, self.sent, self.bytes = {}, {}, [], [], Counter()
        self.now_s, self.robots, self.carry = 0.0, {}, list
        self._looks = itertools.count()
        self.reach, self.map = {robot: set(logs) for robot in logs}, Estimates.empty()
        for robot in logs:
            self.start(robot)

    def on_known_ground(self):
        """The map has the tunnel well beyond every path."""
        ids, dim = np.arange(20), self.group.dim
        places = np.array([tag_at(dim, tag) for tag in ids])
        self.map = Estimates(ids, ["mine"] * len(ids), places, np.zeros((len(ids), dim, dim)))
        return self

    def covers(self, robot, seqs):
        return np.array([(robot, seq) in self.terms or (robot, seq) in self.promoted for seq in seqs], bool)

    def includes(self, robot, seqs):
        terms = [self.terms.get((robot, seq)) for seq in seqs.tolist()]
        return np.array([bool(term and term.messages) for term in terms], bool)

    def has_raw(self, robot, seqs):
        return np.array([(robot, seq) in self.promoted for seq in seqs.tolist()], bool)

    def is_pinned(self, robot, seq):
        return (robot, seq) in self.promoted

    def setbacks(self, robot):
        return next(self._looks)  # A test may take out a term at any time.

    def start(self, robot, notes=None):
        """With no notes at all, the log is replayed."""
        log, self.notes[robot] = self.logs[robot], dict(self.notes[robot] if notes is None else notes)
        self.lives = self.lives | {robot: self.lives[robot] + 1}
        self.robots[robot] = Closures(
            self.group,
            robot,
            self.lives[robot],
            dict(self.notes[robot]),
            lambda first, last: log[first : last + 1],
            self.paths[robot],
            self.surroundings,
            history=Amended(self.notes[robot]),
        )
        if notes == {}:
            self.waiting[robot] = [m for m in log[::-1] if isinstance(m, Closure)]

    def measure(self, last_pose, issued):
        for robot, waiting in self.waiting.items():
            self.paths[robot].issued = issued
            while waiting and waiting[-1].pose <= last_pose:
                self.robots[robot].add(waiting.pop(), self.now_s)

    def step(self, seconds=0.25, flush=True):
        self.now_s, mail, self.mail = self.now_s + seconds, self.carry(self.mail), []
        for robot, closures in self.robots.items():
            letters = [each for each in mail if each.recipient == robot and each.sender in self.reach[robot]]
            closures.see(self.map)
            hops = {x: int(x != robot) for x in self.reach[robot]} if self.has_keepers else None
            out = closures.step(letters, self.now_s, self.reach[robot], self, flush, True, hops)
            self.mail += out.letters
            self.sent += out.letters
            self.notes[robot].update(out.notes)
            for key in [key for key, note in out.notes.items() if note is None]:
                del self.notes[robot][key]
            for _, term in out.terms:
                assert not self.covers(robot, term.cover.ranges[0]).any()
                self.terms[robot, int(term.cover.ranges[0, 0])] = term
            for closure, _ in out.promoted:
                assert not self.covers(robot, [closure.seq]).any()
                self.promoted[robot, closure.seq] = closure

    def run(self, piece_poses=300, piece_s=15.0):
        """The whole shift, piece by piece, and then the stop."""
        count = max(len(path.chain.poses) for path in self.paths.values())
        for pose in range(piece_poses, count, piece_poses):
            self.measure(pose, pose - piece_poses // 3)
            self.step(piece_s, flush=False)
            while self.mail:
                self.step(flush=False)
        return self.settle()

    def settle(self, seconds=8.0):
        self.measure(np.inf, np.inf)
        for _ in range(round(seconds * 4)):
            self.step()
        return self

    def count(self, name):
        return sum(closures.counts()[name] for closures in self.robots.values())

    def rejected(self):
        return {name for name, term in self.terms.items() if not term.messages}

    def forces(self, robot):
        poses, forces = self.robots[robot].forces(self).on(0, 2**62)
        out = np.zeros((len(self.paths[robot].chain.poses), self.group.dof))
        out[poses] = forces
        return out


class Batch:
    """Least squares on the raw measurements, with the bench's accepted and promoted closures as factors."""

    def __init__(self, bench, poses, points):
        self.bench, self.group, logs = bench, bench.group, bench.logs
        self.firsts = dict(zip(logs, np.cumsum([0, *(len(poses[robot]) for robot in logs)]), strict=False))
        self.ids = np.unique([m.landmark for log in logs.values() for m in log if isinstance(m, Sighting)])
        self.poses = np.concatenate([poses[robot] for robot in logs])
        self.points = np.array([points[tag] for tag in self.ids.tolist()])
        self.cut = len(self.poses) * self.group.dof
        accepted = [name for name, term in bench.terms.items() if term.messages]
        for _ in range(12):
            self.rest, self.pulled = self._rest(), self._closures(accepted)
            rows, residuals = (
                sparse.vstack([self.rest[0], self.pulled[0]]),
                np.r_[self.rest[1], self.pulled[1]],
            )
            step = -_solved(rows.T @ rows, rows.T @ residuals)
            if np.abs(step).max() < 2e-5:
                return
            self.poses = self.group.retract(self.poses, step[: self.cut].reshape(len(self.poses), -1))
            self.points = self.points + step[self.cut :].reshape(self.points.shape)
        raise AssertionError("the batch did not converge")

    def errors(self, ignoring=False):
        """The worst landmark, pose and heading that the terms and forces leave, in mm and mrad."""
        dim, dof = self.group.dim, self.group.dof
        exact, information = -self.pulled[0].T @ self.pulled[1], (self.rest[0].T @ self.rest[0]).tocsr()
        published, borne = np.zeros((2, len(exact)))
        for message in (m for term in self.bench.terms.values() for m in term.messages if not ignoring):
            at = self.ids.searchsorted(message.landmarks)
            pins = np.array([self.firsts[robot] + pose for robot, pose in message.pins], int)
            columns = np.append(
                self.cut + dim * at[:, None] + np.arange(dim), dof * pins[:, None] + np.arange(dof)
            )
            published[columns] -= evaluated(self.group, message, self.points[at], self.poses[pins])[0]
        if not ignoring:
            borne[: self.cut] = np.concatenate([self.bench.forces(robot) for robot in self.firsts]).ravel()
        step = _solved(information, published - exact)
        free = np.setdiff1d(np.arange(self.cut), dof * np.c_[list(self.firsts.values())] + np.arange(dof))
        step[free] += _solved(information[free][:, free], borne[free])
        moves = 1e3 * step[: self.cut].reshape(-1, dof)
        self.moves = moves
        parts = 1e3 * step[self.cut :].reshape(-1, dim), moves[:, :dim], moves[:, dim:]
        return np.array([np.linalg.norm(part, axis=1).max() for part in parts])

    def _rows(self, roots, residuals, *blocks):
        rows = np.arange(residuals.size).reshape(*residuals.shape, 1)
        matrix = sparse.csr_array((residuals.size, self.cut + self.points.size))
        for slopes, firsts in blocks:
            at = np.broadcast_arrays(rows, firsts[:, None, None] + np.arange(slopes.shape[-1]))
            matrix += sparse.csr_array(((roots @ slopes).ravel(), [a.ravel() for a in at]), matrix.shape)
        return matrix, times(roots, residuals).ravel()

    def _between(self, a, b, values, roots):
        residuals, for_a, for_b = self.group.pose_residual(self.poses[a], self.poses[b], values)
        return self._rows(roots, residuals, (for_a, self.group.dof * a), (for_b, self.group.dof * b))

    def _closures(self, names):
        made = [(robot, self.bench.logs[robot][seq]) for robot, seq in names]
        a = np.array([self.firsts[robot] + c.pose for robot, c in made], int)
        b = np.array([self.firsts[c.peer] + c.peer_pose for _, c in made], int)
        values = np.array([c.value for _, c in made]).reshape(-1, self.group.size)
        return self._between(a, b, values, noise_roots([c for _, c in made], self.group.dof))

    def _rest(self):
        group, dim, parts = self.group, self.group.dim, [self._closures(self.bench.promoted)]
        surveys = {m.landmark: m for log in self.bench.logs.values() for m in log if isinstance(m, Survey)}
        for robot, first in self.firsts.items():
            chain = self.bench.paths[robot].chain
            own, at, seen = (
                first + chain.poses,
                self.ids.searchsorted(chain.sightings.landmarks),
                chain.sightings,
            )
            parts.append(self._between(own[:-1], own[1:], chain.steps.values, chain.steps.roots))
            residuals, *slopes = group.polar_residual(
                self.poses[first + seen.poses], self.points[at], seen.values
            )
            firsts = group.dof * (first + seen.poses), self.cut + dim * at
            parts.append(self._rows(seen.roots, residuals, *zip(slopes, firsts, strict=True)))
            for prior in (m for m in self.bench.logs[robot] if isinstance(m, PosePrior)):
                residuals, _, slopes = group.pose_residual(
                    group.identity(), self.poses[[first]], np.array(prior.value)
                )
                parts.append(
                    self._rows(noise_roots([prior], group.dof), residuals, (slopes, group.dof * own[:1]))
                )
        for tag, survey in surveys.items():
            at = self.ids.searchsorted([tag])
            slopes = np.eye(dim)[None], self.cut + dim * at
            parts.append(self._rows(noise_roots([survey], dim), self.points[at] - survey.value, slopes))
        return sparse.vstack([rows for rows, _ in parts]), np.concatenate(
            [residuals for _, residuals in parts]
        )


def _solved(information, vector):
    return qdldl.Solver(sparse.csc_matrix(information)).solve(vector)


def convoy(dim, poses, closures, sigma=(0.05, 0.01), seed=0, scale=1.0):
    """Robots that drive the same line from a prior. `closures` are rows of owner, pose, peer and its pose."""
    group, rng = GROUPS[dim], np.random.default_rng(seed)
    truth = group.exp(np.eye(group.dof)[0] * 0.05 * np.arange(poses)[:, None])
    noise, logs = np.repeat(sigma, [dim, group.dof - dim]), {}
    for robot in range(1 + max(max(row[0], row[2]) for row in closures)):
        logs[robot] = log = drive(dim, poses, seed=10 * seed + robot, scale=scale)
        held = np.repeat([0.02, 0.002], [dim, group.dof - dim])
        value = group.exp(rng.normal(size=group.dof) * held).tolist()
        log.append(PosePrior(seq=len(log), t=0, pose=0, value=value, sigma=held.tolist()))
    for owner, pose, peer, peer_pose in sorted(closures):
        value = group.between(truth[pose], truth[min(peer_pose, poses - 1)])
        value = group.retract(value, rng.normal(size=group.dof) * noise).tolist()
        where = {"seq": len(logs[owner]), "t": 0, "pose": pose, "peer": peer, "peer_pose": peer_pose}
        logs[owner].append(Closure(**where, value=value, sigma=noise.tolist()))
    return logs


def batch_of(bench):
    """Of a convoy."""
    group, count = bench.group, len(bench.paths[0].chain.poses)
    truth = group.exp(np.eye(group.dof)[0] * 0.05 * np.arange(count)[:, None])
    return Batch(bench, dict.fromkeys(bench.logs, truth), [tag_at(group.dim, tag) for tag in range(count)])


def scattered(count, poses, robots=2, owners=None, seed=0, first=0):
    rng = np.random.default_rng(seed)
    owner, pose = rng.integers(owners or robots, size=count), rng.integers(first, poses, size=count)
    peer = (owner + rng.integers(1, robots, size=count)) % robots
    peer_pose = np.clip(pose + rng.integers(-30, 31, size=count), 0, poses - 1)
    return np.column_stack([owner, pose, peer, peer_pose]).tolist()
