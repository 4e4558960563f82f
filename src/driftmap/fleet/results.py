"""A fleet's map and trajectories: from the answers that a run saved, or from the robots while they are up."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np

from driftmap.client import RobotClient, RobotError
from driftmap.fleet.folder import RunFolder
from driftmap.formats.export import Trajectory
from driftmap.formats.text import decoded_json
from driftmap.model.answers import MapJson, PosesJson, estimates_from_json
from driftmap.model.beliefs import Estimates
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, Odometry, Survey
from driftmap.robot.sqlite_disk import read_log

PATIENCE_S = 5.0


def results_in(path: Path, robot: int | None, fleet_key: str) -> tuple[Estimates, dict[int, Trajectory]]:
    """One robot's landmarks, and every robot's own poses."""
    folder = RunFolder(path)
    saved = {int(file.stem): file for file in folder.answer(0).parent.glob("*.json") if file.stem.isdecimal()}
    if saved:
        landmarks = decoded_json(saved[_chosen(robot, saved)], MapJson).landmarks
        return estimates_from_json(landmarks), {
            owner: _saved_trajectory(folder, owner) for owner in sorted(saved)
        }
    fleet = folder.read_fleet()
    urls = {entry.id: entry.url for entry in fleet.robots if entry.state == "running"} | fleet.elsewhere
    try:
        with RobotClient(urls[_chosen(robot, urls)], fleet_key=fleet_key, patience_s=PATIENCE_S) as client:
            return client.map(), {owner: _live_trajectory(urls[owner], fleet_key) for owner in sorted(urls)}
    except RobotError as error:
        raise InputError(f"{path} has no saved answers, and its fleet does not answer: {error}") from None


def _chosen(robot: int | None, answering: Iterable[int]) -> int:
    robots = sorted(answering)
    if not robots or robot not in (None, *robots):
        raise InputError("no robot has an answer" if robot is None else f"robot {robot} has no answer")
    return robots[0] if robot is None else robot


def _saved_trajectory(folder: RunFolder, robot: int) -> Trajectory:
    """Every pose if the run saved them, or else those in the snapshot."""
    whole = folder.poses(robot)
    poses = decoded_json(whole if whole.exists() else folder.answer(robot), PosesJson).poses
    return _timed(robot, estimates_from_json(poses), read_log(folder.disk(robot)))


def _live_trajectory(url: str, fleet_key: str) -> Trajectory:
    with RobotClient(url, fleet_key=fleet_key, patience_s=PATIENCE_S) as client:
        poses = client.poses()
        return _timed(poses.robot, poses, client.measurements())


def _timed(robot: int, poses: Estimates, log: Iterable[Measurement]) -> Trajectory:
    """A pose's time is that of the first measurement to name it."""
    times_s: dict[int, float] = {}
    for item in log:
        if not isinstance(item, Survey):
            for pose in (item.from_, item.to) if isinstance(item, Odometry) else (item.pose,):
                times_s.setdefault(pose, item.t)
    if missing := set(poses.ids.tolist()) - times_s.keys():
        raise InputError(
            f"robot {robot}'s log here doesn't say when pose {min(missing)} was; is its folder here?"
        )
    return Trajectory(np.array([times_s[pose] for pose in poses.ids.tolist()]), poses)
