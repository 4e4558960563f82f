"""What a client asks a virtual robot, in the forms that the audit takes."""

import random
from collections.abc import Iterator
from contextlib import suppress

from driftmap.audit.observed import Answer, Query, ReadBack
from driftmap.audit.promises import read_back
from driftmap.robot.errors import Refusal
from driftmap.robot.queries import JointQuery, NearbyQuery, PosesQuery
from driftmap.virtual.fleet import VirtualFleet

NEARBY_M = 40.0


def ask(fleet: VirtualFleet, robot: int) -> Answer:
    return Answer(robot, fleet.now_s, fleet.now_s, fleet.snapshot(robot), fleet.acknowledged[robot])


def ask_all(fleet: VirtualFleet) -> list[Answer]:
    return [ask(fleet, robot) for robot in fleet.up]


def read_back_of(fleet: VirtualFleet, robot: int) -> ReadBack:
    acknowledged = fleet.acknowledged[robot]
    stored = fleet.robot(robot).front.log.read(0, acknowledged)
    return read_back(robot, fleet.source.measurements(robot), stored, acknowledged)


def planner_queries(fleet: VirtualFleet, answer: Answer, draw: random.Random) -> Iterator[Query]:
    """Calls about things drawn from an answer that was given just now. The robot may decline any of them."""
    snapshot = answer.snapshot()
    if snapshot is None or not len(snapshot.poses.ids):
        return
    poses, landmarks = snapshot.poses.ids.tolist(), snapshot.landmarks.ids.tolist()
    some = [tuple(draw.sample(ids, min(len(ids), 2))) for ids in (landmarks, poses)]
    with suppress(Refusal):
        yield Query(answer, "poses", fleet.query(answer.robot, PosesQuery(step=7)))
    with suppress(Refusal):
        yield Query(answer, "nearby", fleet.query(answer.robot, NearbyQuery(draw.choice(poses), NEARBY_M)))
    with suppress(Refusal):
        joint = JointQuery(some[0], some[1], draw.choice([None, poses[-1]]))
        yield Query(answer, "joint", fleet.query(answer.robot, joint))
