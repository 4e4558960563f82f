"""What a client asks a virtual robot, in the forms that the audit takes."""

import random
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace

import msgspec
import numpy as np

from driftmap.audit.checks.compare import EXACT_VARIANCE, sigma_ratios
from driftmap.audit.observed import Answer, Logs, Query, ReadBack
from driftmap.audit.promises import read_back
from driftmap.model.answers import LastPoseJson, PoseJson, RobotsJson
from driftmap.robot.errors import Refusal
from driftmap.robot.queries import JointQuery, NearbyQuery, Place, PosesQuery, RelativeQuery, RobotsQuery
from driftmap.robot.queries import Query as RobotQuery
from driftmap.virtual.fleet import VirtualFleet

_MOST_WIDER = 1.5
NEARBY_M = 40.0


def ask(fleet: VirtualFleet, robot: int) -> Answer:
    return Answer(robot, fleet.now_s, fleet.now_s, fleet.snapshot(robot), fleet.acknowledged[robot])


def ask_all(fleet: VirtualFleet) -> list[Answer]:
    return [ask(fleet, robot) for robot in fleet.up]


def read_back_of(fleet: VirtualFleet, robot: int, fed: Logs | None = None) -> ReadBack:
    """`fed` is what it was given, if that is not the source's log."""
    acknowledged = fleet.acknowledged[robot]
    stored = fleet.robot(robot).front.log.read(0, acknowledged)
    return read_back(robot, (fed or fleet.source.measurements)(robot), stored, acknowledged)


class RefusedError(Exception):
    """A planner got no answer about things that the snapshot has in one frame."""


def newest_queries(fleet: VirtualFleet, answer: Answer) -> Iterator[Query]:
    """Where the robot is, and where the others are, as far as its engine says."""
    status = fleet.status(answer.robot)
    answer = replace(answer, settled_s=fleet.now_s if status.settled else None)
    included, logged = (snapshot := answer.snapshot()) and snapshot.evidence.included, fleet.acknowledged
    whole = {robot for robot, ranges in (included or {}).items() if ranges.max() <= logged.get(robot, -1)}
    with suppress(Refusal):
        body = msgspec.json.encode(fleet.pose(answer.robot))
        yield Query(answer, "pose", body, peers=[*whole & {answer.robot}])
    with suppress(Refusal):
        body = fleet.query(answer.robot, RobotsQuery())
        yield Query(answer, "robots", body, peers=sorted(whole.intersection(status.peers)))


def wide_newest_poses(fleet: VirtualFleet) -> Iterator[str]:
    """Among settled robots, a newest pose has at most 1.5 times the sigma of its owner's full answer."""
    settled = {robot: status for robot in fleet.up if (status := fleet.status(robot)).settled}
    for robot, status in settled.items():
        given: list[PoseJson | LastPoseJson] = []
        with suppress(Refusal):
            given.append(fleet.pose(robot))
        with suppress(Refusal):
            heard = msgspec.json.decode(fleet.query(robot, RobotsQuery()), type=RobotsJson).robots
            given += [pose for pose in heard if pose.robot in settled and pose.robot in status.peers]
        for pose in given:
            full = fleet.engine(pose.robot).poses(pose.id, pose.id, 1)
            if list(full.frames) == [pose.frame] and full.covariances[0].trace() > EXACT_VARIANCE:
                ratio = sigma_ratios(np.array([pose.covariance]), full.covariances).max()
                if ratio > _MOST_WIDER:
                    yield f"robot {robot} gives robot {pose.robot}'s newest pose {ratio:.2f} times its sigma"


def planner_queries(fleet: VirtualFleet, answer: Answer, draw: random.Random) -> Iterator[Query]:
    """Calls about things drawn from an answer that was given just now, and about the newest pose."""
    snapshot, robot = answer.snapshot(), answer.robot
    yield from newest_queries(fleet, answer)
    if snapshot is None or not len(snapshot.poses.ids):
        return
    poses, landmarks = snapshot.poses.ids.tolist(), snapshot.landmarks.ids.tolist()
    frames = {
        Place(is_pose, name): frame
        for is_pose, estimates in ((False, snapshot.landmarks), (True, snapshot.poses))
        for name, frame in zip(estimates.ids.tolist(), estimates.frames, strict=True)
    }

    def asked(query: RobotQuery, *places: Place) -> Iterator[bytes]:
        try:
            yield fleet.query(robot, query)
        except Refusal as refusal:
            if len(theirs := {frames.get(place) for place in places}) <= 1 and None not in theirs:
                raise RefusedError(f"robot {robot} refuses {query}: {refusal}") from None

    yield from (Query(answer, "poses", body) for body in asked(PosesQuery(step=7)))
    for pose in draw.choice(poses), fleet.status(robot).newest_pose or 0:
        bodies = asked(NearbyQuery(pose, NEARBY_M), Place(True, pose))
        yield from (Query(answer, "nearby", body, within_m=NEARBY_M) for body in bodies)
    tags, own = (tuple(draw.sample(ids, min(len(ids), 2))) for ids in (landmarks, poses))
    places = [*(Place(False, tag) for tag in tags), *(Place(True, pose) for pose in own)]
    for origin in None, poses[-1]:
        axes = [] if origin is None else [Place(True, origin)]
        yield from (Query(answer, "joint", b) for b in asked(JointQuery(tags, own, origin), *places, *axes))
        if len(places) > 1:
            start, end = draw.sample(places, 2)
            names = [f"{'pose' if place.is_pose else 'landmark'}:{place.id}" for place in (start, end)]
            bodies = asked(RelativeQuery(start, end, origin), start, end, *axes)
            yield from (Query(answer, "relative", body, names[0], names[1]) for body in bodies)
