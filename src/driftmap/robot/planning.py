"""Answers a planner's query about the newest pose from its `Surroundings`, where those will do."""

from collections.abc import Callable
from contextlib import suppress
from typing import cast

import msgspec

from driftmap.engines.base import Engine
from driftmap.robot.front import Front
from driftmap.robot.queries import Answer, NearbyQuery, RelativeQuery
from driftmap.robot.reckoning import Reckoned
from driftmap.robot.surroundings import NeedsSolve, Surroundings

Asking = Callable[[int | None], NearbyQuery | RelativeQuery]  # Given the id of the newest pose.


def quick_answer(front: Front, asking: Asking, solved: Reckoned | None = None) -> Answer | None:
    """`solved` is by a fix that the caller has waited for. That serves if more news has come since."""
    front.reckoner.want(asking(front.newest_pose).wanted)
    for found in filter(None, (front.reckoned(of_pose=False), solved)):
        if body := _body(found.surroundings, asking):
            staleness = {"reckoned_s": found.reckoned_s, "unsolved_news": found.unsolved_news}
            return Answer(
                front.robot, found.provenance, b"%b,%b" % (body[:-1], msgspec.json.encode(staleness)[1:])
            )
    return None


def may_take_a_fix(front: Front, asking: Asking) -> bool:
    """Whether a new fix is likely to answer. If not, it would be a solve in vain."""
    last = front.reckoner.last_fix
    return not (last and last.wanted.includes(asking(0).wanted)) or bool(_body(last.surroundings, asking))


def _body(surroundings: Surroundings | None, asking: Asking) -> bytes | None:
    with suppress(NeedsSolve):
        if surroundings:
            return asking(surroundings.pose).body(cast(Engine, surroundings), surroundings.robot)
    return None
