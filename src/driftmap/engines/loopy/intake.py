"""Turns a robot's measurements into variables, factors and ports."""

from collections.abc import Sequence

import numpy as np

from driftmap.engines.loopy.graph import FRAME, Graph, Model
from driftmap.gaussian.factor import MINE
from driftmap.gaussian.message import PoseKey
from driftmap.gaussian.readings import as_points
from driftmap.geometry import Group
from driftmap.geometry.fixes import is_fix
from driftmap.geometry.vertical import level_axes, up_of
from driftmap.model.arrays import Floats
from driftmap.model.measurements import (
    Closure,
    Measurement,
    Noisy,
    Odometry,
    PeerSighting,
    PosePrior,
    Sighting,
    Start,
    Tilt,
)

PIN_ROOT = 1e5  # A local frame's origin is held to 10 µm.
NO_SEQ = -1


def root_of(measurement: Noisy) -> Floats:
    """The matrix that whitens the measurement's residual."""
    if measurement.sigma is not None:
        return np.diag(np.reciprocal(measurement.sigma, dtype=float))
    values, vectors = np.linalg.eigh(np.array(measurement.information, dtype=float))
    return np.sqrt(np.maximum(values, 0))[:, None] * vectors.T


class Intake:
    """A robot's graph, with the names of what is in it. All of it is in one frame."""

    def __init__(self, robot: int, group: Group, damping: float) -> None:
        self.robot, self.group, self.graph = robot, group, Graph(group, damping)
        self.frame: PoseKey = MINE
        self.poses: dict[int, int] = {}  # Own pose id to variable.
        self.copies: dict[PoseKey, int] = {}  # A peer's pose to the variable that stands for it here.
        self.landmark_ports: dict[int, int] = {}
        self.pose_ports: dict[tuple[int, PoseKey], int] = {}  # By peer, and the pose shared with it.
        self._pin: int | None = None
        self._axes: int | None = None  # In a local frame, the variable whose z axis is up.

    def add(self, batch: Sequence[Measurement]) -> None:
        """Takes every kind but surveys, which are messages to a landmark and not factors of one robot."""
        self._extend_path(batch)
        rows = [row for measurement in batch if (row := self._factor_of(measurement))]
        if rows:
            self._add_factors(*zip(*rows, strict=True))

    def join(self, frame: PoseKey, frame_from_old: Floats) -> None:
        """Moves into another frame, and lets go of the old one's origin."""
        self.graph.move(frame_from_old)
        self.frame = frame
        if self._pin is not None:
            self.graph.factors["root"][self._pin] = 0
        if frame == MINE:
            self.graph.factors["ends"][self.graph.factors["model"] == Model.TILT, 0] = FRAME

    def pose_port(self, peer: int, pose: PoseKey) -> int | None:
        """The port through which that pose is shared with the peer; None if there is no such pose here."""
        if (peer, pose) not in self.pose_ports:
            variable = self.poses.get(pose[1]) if pose[0] == self.robot else self.copies.get(pose)
            if variable is None:
                return None
            self.pose_ports[peer, pose] = int(self.graph.ports.add(1, variable=variable)[0])
        return self.pose_ports[peer, pose]

    def _value(self, variable: int) -> Floats:
        return self.graph.variables["value"][variable]

    def _variable(self, value: Floats) -> int:
        return int(self.graph.variables.add(1, value=value)[0])

    def _extend_path(self, batch: Sequence[Measurement]) -> None:
        """Gives every new pose a first value, by dead reckoning over whole runs of odometry."""
        run: list[Odometry] = []
        for measurement in batch:
            if isinstance(measurement, Odometry):
                if run and (measurement.from_ != run[-1].to or measurement.to <= run[-1].to):
                    self._reckon(run)
                if measurement.to not in self.poses:
                    run.append(measurement)
            elif isinstance(measurement, PosePrior | Start):
                self._reckon(run)
                self._start(measurement)
        self._reckon(run)

    def _reckon(self, run: list[Odometry]) -> None:
        if run:
            start = self._value(self._pose(run[0].from_))
            values = self.group.compose(start, self.group.accumulate(np.array([step.value for step in run])))
            variables = self.graph.variables.add(len(run), value=values)
            self.poses.update(zip((step.to for step in run), variables.tolist(), strict=True))
            run.clear()

    def _start(self, measurement: PosePrior | Start) -> None:
        if isinstance(measurement, Start):
            self._pose(measurement.pose)
            return
        value = self.group.normalised(np.array(measurement.value, dtype=float))
        if self.frame != MINE:
            here = self._value(self._pose(measurement.pose))
            self.join(MINE, self.group.compose(value, self.group.inverse(here)))
        elif measurement.pose not in self.poses:
            self.poses[measurement.pose] = self._variable(value)

    def _pose(self, pose: int) -> int:
        """An own pose's variable. One that nothing leads to starts where the path last was."""
        if pose not in self.poses:
            last = next(reversed(self.poses.values()), FRAME)
            self.poses[pose] = self._variable(self._value(last))
            if last == FRAME:
                self.frame, self._pin = (self.robot, pose), len(self.graph.factors)
                pin = {"measured": self.group.identity(), "root": PIN_ROOT * np.eye(self.group.dof)}
                self.graph.factors.add(1, ends=[FRAME, self.poses[pose]], seq=NO_SEQ, **pin)
        return self.poses[pose]

    def _factor_of(self, m: Measurement) -> tuple[Noisy, tuple[int, int], Model, bool] | None:
        """The measurement, its two ends, its model, and whether it may be false."""
        if isinstance(m, PosePrior):
            model = Model.FIX if is_fix(self.group, root_of(m)) else Model.POSE
            return m, (FRAME, self._pose(m.pose)), model, False
        if isinstance(m, Tilt):
            return m, (self._mine_axes(m), self._pose(m.pose)), Model.TILT, True
        if isinstance(m, Odometry):
            return m, (self._pose(m.from_), self._pose(m.to)), Model.POSE, False
        if isinstance(m, Sighting):
            (m,) = as_points(self.group, [m])
            model = Model.POSITION if m.model == "position" else Model.POLAR
            return m, (self._pose(m.pose), self._landmark(m, model)), model, True
        if isinstance(m, Closure):
            return m, (self._pose(m.pose), self._peer_pose(m, Model.POSE)), Model.POSE, not m.trusted
        if isinstance(m, PeerSighting):
            return m, (self._pose(m.pose), self._peer_pose(m, Model.POLAR)), Model.POLAR, True
        return None

    def _mine_axes(self, tilt: Tilt) -> int:
        """The variable that tilts are measured against."""
        pose = self._value(self._pose(tilt.pose))
        if self.frame == MINE:
            return FRAME
        if self._axes is None:
            up = self.group.rotation(pose) @ up_of(np.array(tilt.value))
            self._axes = self._variable(self.group.pose_of(level_axes(up), np.zeros(3)))
        return self._axes

    def _predicted(self, m: Sighting | Closure | PeerSighting, model: Model) -> Floats:
        """Where the measurement puts its far end."""
        value, pose = np.array(m.value, dtype=float), self._value(self._pose(m.pose))
        if model == Model.POSE:
            return self.group.compose(pose, value)
        far = self.group.identity()
        local = self.group.cartesian(value) if model == Model.POLAR else value
        far[: self.group.dim] = self.group.from_local(pose, local)
        return far

    def _landmark(self, m: Sighting, model: Model) -> int:
        if m.landmark not in self.landmark_ports:
            variable = self._variable(self._predicted(m, model))
            self.landmark_ports[m.landmark] = int(self.graph.ports.add(1, variable=variable)[0])
        return int(self.graph.ports["variable"][self.landmark_ports[m.landmark]])

    def _peer_pose(self, m: Closure | PeerSighting, model: Model) -> int:
        if m.peer == self.robot:
            return self._pose(m.peer_pose)
        pose = (m.peer, m.peer_pose)
        if pose not in self.copies:
            self.copies[pose] = self._variable(self._predicted(m, model))
            self.pose_port(m.peer, pose)
        return self.copies[pose]

    def _add_factors(
        self,
        measurements: Sequence[Noisy],
        ends: Sequence[tuple[int, int]],
        models: Sequence[Model],
        robust: Sequence[bool],
    ) -> None:
        count, group = len(measurements), self.group
        measured, roots = np.zeros((count, group.size)), np.zeros((count, group.dof, group.dof))
        for row, measurement in enumerate(measurements):
            root = root_of(measurement)
            measured[row, : len(measurement.value)] = measurement.value
            roots[row, : len(root), : len(root)] = root
        seqs = [measurement.seq for measurement in measurements]
        self.graph.factors.add(
            count, ends=ends, model=models, measured=measured, root=roots, robust=robust, seq=seqs
        )
