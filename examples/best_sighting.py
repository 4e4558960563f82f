"""An engine from outside the package: dead reckoning, with each landmark placed by its one best sighting.

    PYTHONPATH=examples driftmap sweep demo --robots 4 --engine best_sighting:BestSighting,loopy

It keeps a spanning tree of the factor graph, so it counts nothing twice and its error bars are exact for what
it uses. It throws most of the evidence away, so the audit fails it on promise 4. Every robot needs a prior.
"""

from collections.abc import Sequence, Set

import msgspec
import numpy as np

from driftmap.engines.base import Outbox, Setup
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import (
    MINE_FRAME,
    Estimates,
    Evidence,
    Joint,
    Progress,
    Provenance,
    UnanswerableError,
)
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, Noisy, Odometry, PosePrior, Sighting, dimension_of
from driftmap.model.messages import Change, Letter, Record


class Fix(msgspec.Struct, array_like=True):
    """Where one sighting puts a landmark."""

    variance: float
    seq: int
    mean: list[float]
    covariance: list[list[float]]


class Share(msgspec.Struct):
    """All that a robot tells the others. It is one record, so a peer never holds half of an update."""

    taken_s: float = 0.0
    on_path: bytearray = bytearray()  # For each `seq`, 1 if the path uses that measurement.
    fixes: dict[int, Fix] = {}


def noise_of(measurement: Noisy) -> np.ndarray:
    if measurement.sigma is None:
        return np.linalg.inv(np.array(measurement.information))
    return np.diag(np.square(measurement.sigma))


class BestSighting:
    def __init__(self, setup: Setup, period: float = 5.0) -> None:
        """It publishes every `period` seconds. Try `--grid engine.period=1,5`."""
        self.robot, self.group, self.period = setup.robot, GROUPS[2], period
        self.path: dict[
            int, tuple[np.ndarray, np.ndarray]
        ] = {}  # A pose, and its covariance in its own frame.
        self.shares = {setup.robot: Share()}
        self.published, self.due_s = 0, 0.0

    # Events

    def measure(self, batch: Sequence[Measurement], taken_s: float) -> None:
        own = self.shares[self.robot]
        own.taken_s = taken_s
        for m in batch:
            before = len(self.path)
            if isinstance(m, PosePrior) and m.pose not in self.path:
                self.group = GROUPS[dimension_of(m) or 2]
                self.path[m.pose] = np.array(m.value), noise_of(m)
            elif isinstance(m, Odometry) and m.to not in self.path:
                self.drive(m)
            elif isinstance(m, Sighting):
                fix = self.sight(m)
                own.fixes[m.landmark] = min(own.fixes.get(m.landmark, fix), fix, key=lambda f: f.variance)
            own.on_path.append(len(self.path) > before)

    def drive(self, odometry: Odometry) -> None:
        if odometry.from_ not in self.path:
            raise InputError(f"robot {self.robot} has no prior, which the best-sighting engine needs")
        (pose, covariance), move = self.path[odometry.from_], np.array(odometry.value)
        carry = self.group.adjoint(self.group.inverse(move))
        self.path[odometry.to] = (
            self.group.compose(pose, move),
            carry @ covariance @ carry.T + noise_of(odometry),
        )

    def sight(self, sighting: Sighting) -> Fix:
        (pose, covariance), value, group = self.path[sighting.pose], np.array(sighting.value), self.group
        polar = sighting.model == "range_bearing"
        point = group.from_local(pose, group.cartesian(value) if polar else value)
        _, for_pose, for_point = (group.polar_residual if polar else group.point_residual)(pose, point, value)
        back = np.linalg.inv(for_point)
        spread = back @ (for_pose @ covariance @ for_pose.T + noise_of(sighting)) @ back.T
        return Fix(float(np.trace(spread)), sighting.seq, point.tolist(), spread.tolist())

    def absorb(self, change: Change) -> None:
        for record in change.added:
            if record.owner != self.robot:
                self.shares[record.owner] = msgspec.msgpack.decode(
                    record.body, type=Share
                )  # Replaced, not added.

    def read(self, letter: Letter) -> None:
        """This engine writes no letters, so none come."""

    def step(self, now_s: float, reachable: Set[int]) -> Outbox:
        own = self.shares[self.robot]
        if len(own.on_path) == self.published:
            return Outbox()
        if now_s < self.due_s:
            return Outbox(wake_s=self.due_s)
        self.published, self.due_s = len(own.on_path), now_s + self.period
        # The count of measurements is the revision: even after a lost disk it names the same content.
        return Outbox([Record(self.robot, 0, 0, 0, self.published, msgspec.msgpack.encode(own))])

    # Queries

    def best(self) -> dict[int, tuple[int, Fix]]:
        """For each landmark, the robot with the tightest fix, and the fix."""
        fixes = [
            (mark, robot, fix) for robot, share in self.shares.items() for mark, fix in share.fixes.items()
        ]
        fixes.sort(key=lambda item: (item[0], -item[2].variance, item[1]))
        return {mark: (robot, fix) for mark, robot, fix in fixes}

    def landmarks(self) -> Estimates:
        return estimates({mark: (fix.mean, fix.covariance) for mark, (_, fix) in self.best().items()})

    def poses(self, first: int, last: int, step: int) -> Estimates:
        found = {}
        for key in sorted(key for key in self.path if first <= key <= last)[::step]:
            pose, covariance = self.path[key]
            turn = self.group.along_frame_axes(pose)
            found[key] = pose, turn @ covariance @ turn.T
        return estimates(found)

    def evidence(self) -> Evidence:
        shares = {robot: share for robot, share in sorted(self.shares.items()) if share.on_path}
        used = {(robot, fix.seq) for robot, fix in self.best().values()}
        off_path = [(r, seq) for r, share in shares.items() for seq, on in enumerate(share.on_path) if not on]
        included = {robot: np.array([[0, len(share.on_path) - 1]]) for robot, share in shares.items()}
        return Evidence(
            included, np.array([name for name in off_path if name not in used], int).reshape(-1, 2)
        )

    def provenance(self) -> Provenance:
        return Provenance(
            {robot: share.taken_s for robot, share in self.shares.items() if robot != self.robot}
        )

    def progress(self) -> Progress:
        return Progress(
            "settled" if len(self.shares[self.robot].on_path) == self.published else "catching_up"
        )

    def joint(self, landmarks: Sequence[int], poses: Sequence[int], origin: int | None) -> Joint:
        raise UnanswerableError("the best-sighting engine keeps no correlations")

    def landmarks_from(self, origin: int, within_m: float) -> Estimates:
        raise UnanswerableError("the best-sighting engine keeps no correlations")


def estimates(found: dict) -> Estimates:
    if not found:
        return Estimates.empty()
    means, covariances = zip(*found.values(), strict=True)
    return Estimates(np.array(list(found)), [MINE_FRAME] * len(found), np.array(means), np.array(covariances))
