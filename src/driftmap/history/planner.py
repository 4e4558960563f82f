"""What a route planner asks one robot."""

import msgspec

from driftmap.history.caller import Caller
from driftmap.history.record import PlannerAnswer, Planning
from driftmap.model.answers import NearbyJson

NEARBY_M = 20.0
JOINED = 5  # Tags in a joint query.


async def plan_on(caller: Caller, robot: int) -> Planning | None:
    """None unless the belief holds still throughout, since only its snapshot names the evidence."""
    if (before := await caller.status(robot)) is None:
        return None
    answers = []
    # These two come first, while they may still rest on an earlier solve.
    if body := await caller.get(robot, "/v1/pose"):
        answers.append(PlannerAnswer("pose", body.decode(), peers=[robot]))
    if body := await caller.get(robot, "/v1/robots"):
        answers.append(PlannerAnswer("robots", body.decode(), peers=before.peers))
    if before.newest_pose is not None:
        answers += await _around(caller, robot, before.newest_pose)
    look, after = await caller.look(robot, "planning"), await caller.status(robot)
    if not (look and after and after.belief_version == before.belief_version):
        return None
    settled = before.settled and after.settled
    return Planning(robot=robot, asked_s=look.asked_s, file=look.file, settled=settled, answers=answers)


async def _around(caller: Caller, robot: int, pose: int) -> list[PlannerAnswer]:
    if (body := await caller.get(robot, f"/v1/nearby?origin={pose}&within={NEARBY_M}")) is None:
        return []
    answers = [PlannerAnswer("nearby", body.decode(), within_m=NEARBY_M)]
    if tags := [str(tag.id) for tag in msgspec.json.decode(body, type=NearbyJson).landmarks[:JOINED]]:
        start, end = f"pose:{pose}", f"landmark:{tags[0]}"
        if body := await caller.get(robot, f"/v1/joint?landmarks={','.join(tags)}&poses={pose}"):
            answers.append(PlannerAnswer("joint", body.decode()))
        if body := await caller.get(robot, f"/v1/relative?from={start}&to={end}"):
            answers.append(PlannerAnswer("relative", body.decode(), start, end))
    return answers
