"""Measurements, and an engine simple enough that a test can tell exactly what the robot gave it."""

import os
import struct
import time
from pathlib import Path

import msgspec
import numpy as np

from driftmap.engines.base import Outbox
from driftmap.model.beliefs import Estimates, Evidence, Joint, Progress, Provenance, UnanswerableError
from driftmap.model.measurements import Odometry, PosePrior, Survey
from driftmap.model.messages import Record

POISON = 666  # The engine fails on a survey of this landmark.
SHARED_VARIANCE, OWN_VARIANCE = 1.0, 1e-4


def prior(seq=0, pose=0, **changes):
    fields = {"pose": pose, "value": [0.0, 0.0, 0.0], "sigma": [0.02, 0.02, 0.002]}
    return {"seq": seq, "t": 0.0, "kind": "pose_prior"} | fields | changes


def odometry(seq, start, end, **changes):
    fields = {"from": start, "to": end, "value": [1.0, 0.0, 0.0], "sigma": [0.002, 0.002, 0.0005]}
    return {"seq": seq, "t": seq / 20, "kind": "odometry"} | fields | changes


def sighting(seq, pose, landmark=7, **changes):
    fields = {"pose": pose, "landmark": landmark, "value": [8.31, -0.42], "sigma": [0.05, 0.01]}
    return {"seq": seq, "t": 0.0, "kind": "sighting"} | fields | changes


def closure(seq, pose, peer, peer_pose, **changes):
    fields = {"peer": peer, "peer_pose": peer_pose, "value": [1.2, 0.3, 3.1], "sigma": [0.05, 0.05, 0.01]}
    return {"seq": seq, "t": 0.0, "kind": "closure", "pose": pose} | fields | changes


def survey(seq, landmark, x=100.0, y=2.0):
    return {
        "seq": seq,
        "t": 0.0,
        "kind": "survey",
        "landmark": landmark,
        "value": [x, y],
        "sigma": [0.1, 0.1],
    }


def drive(count):
    """A prior, then a metre at a time: pose `i` comes with seq `i`, at x = `i`."""
    return [prior(), *(odometry(i, i - 1, i) for i in range(1, count))]


def body(*measurements):
    return msgspec.json.encode(measurements)


def wait_while_held():
    """Stands for a long solve, which lasts while the file named by TOY_HOLD exists."""
    hold = Path(os.environ.get("TOY_HOLD", "/no/such/file"))
    while hold.exists():
        time.sleep(0.01)


class ToyEngine:
    """Poses lie along x, landmarks are where they were surveyed, and all share one large error."""

    def __init__(self, setup):
        wait_while_held()
        self.setup = setup
        self.seqs, self.taken_s, self.published = [], [], 0
        self.xs, self.surveyed, self.records = {}, {}, set()
        self.steps = self.solves = 0

    def measure(self, batch, taken_s):
        for measurement in batch:
            self.seqs.append(measurement.seq)
            self.taken_s.append(taken_s)
            if isinstance(measurement, PosePrior):
                self.xs[measurement.pose] = measurement.value[0]
            elif isinstance(measurement, Odometry):
                self.xs[measurement.to] = self.xs.get(measurement.from_, 0.0) + measurement.value[0]
            elif isinstance(measurement, Survey):
                self.surveyed[measurement.landmark] = measurement.value

    def absorb(self, change):
        self.records = (self.records - set(change.removed)) | set(change.added)

    def read(self, letter):
        raise AssertionError("a letter of another channel reached the engine")

    def step(self, now_s, reachable):
        wait_while_held()
        self.steps += 1
        if POISON in self.surveyed:
            raise ArithmeticError("the toy engine was poisoned")
        if self.published == len(self.seqs):
            return Outbox()
        self.published = len(self.seqs)
        record = Record(self.setup.robot, 0, 0, self.seqs[-1], 0, struct.pack("d", self.taken_s[-1]))
        return Outbox([record], notes={b"published": b"%d" % self.published})

    def _estimates(self, ids, means, size):
        covariances = np.tile(np.eye(size) * (SHARED_VARIANCE + OWN_VARIANCE), (len(ids), 1, 1))
        means = np.array(means, dtype=float).reshape(-1, size)
        return Estimates(np.array(ids, dtype=np.int64), ["mine"] * len(ids), means, covariances)

    def landmarks(self):
        self.solves += 1
        ids = sorted(self.surveyed)
        return self._estimates(ids, [self.surveyed[i] for i in ids], 2)

    def poses(self, first, last, step):
        ids = [i for i in sorted(self.xs) if first <= i <= last][::step]
        return self._estimates(ids, [[self.xs[i], 0, 0] for i in ids], 3)

    def joint(self, landmarks, poses, origin):
        if missing := (set(landmarks) - set(self.surveyed)) | (set(poses) - set(self.xs)):
            raise UnanswerableError(f"unknown: {sorted(missing)}")
        shift = 0.0 if origin is None else self.xs[origin]
        along = np.vstack([np.eye(2)] * len(landmarks) + [np.eye(3, 2)] * len(poses))
        return Joint(
            "mine" if origin is None else f"robot:{self.setup.robot}:{origin}",
            np.array([self.surveyed[i] for i in landmarks]).reshape(-1, 2) - [shift, 0],
            np.array([[self.xs[i] - shift, 0, 0] for i in poses]).reshape(-1, 3),
            (origin is None) * SHARED_VARIANCE * along @ along.T + OWN_VARIANCE * np.eye(len(along)),
        )

    def landmarks_from(self, origin, within_m):
        seen = {i: [x - self.xs[origin], y] for i, (x, y) in sorted(self.surveyed.items())}
        ids = [i for i, place in seen.items() if np.hypot(*place) <= within_m]
        return self._estimates(ids, [seen[i] for i in ids], 2)

    def robots(self):
        return []

    def _peers(self):
        return [record for record in self.records if record.owner != self.setup.robot]

    def evidence(self):
        assert self.seqs == list(range(len(self.seqs)))
        included = {record.owner: np.array([[0, record.last]]) for record in self._peers()}
        if self.seqs:
            included[self.setup.robot] = np.array([[0, self.seqs[-1]]])
        return Evidence(included, np.empty((0, 2), dtype=np.int64))

    def provenance(self):
        return Provenance({record.owner: struct.unpack_from("d", record.body)[0] for record in self._peers()})

    def progress(self):
        return Progress("settled", counts={"steps": self.steps, "solves": self.solves})
