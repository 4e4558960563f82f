"""Before a further shift, the fleet's robots meet as one group, until those who retire have handed over.

It also shows how far anyone's evidence reaches into each robot's log, and whether a log differs from it.
"""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import Iterator, Mapping, Sequence
from http import HTTPStatus

import msgspec
import numpy as np

from driftmap.client import RobotClient, RobotError
from driftmap.fleet.calls import CALL_ERRORS, open_session
from driftmap.fleet.errors import FleetError
from driftmap.fleet.folders.claim import Summons
from driftmap.fleet.local.airwaves import Airwaves
from driftmap.fleet.local.crew import Crew, Member
from driftmap.fleet.local.nursery import Nursery
from driftmap.fleet.plan import Layout, Plan, Waiting
from driftmap.fleet.progress import Progress
from driftmap.fleet.tasks import background
from driftmap.model.answers import EvidenceJson, evidence_from_json
from driftmap.model.arrays import Ints
from driftmap.model.errors import InputError
from driftmap.model.ranges import merged, size_of, without
from driftmap.model.source import LinkEvent
from driftmap.robot.process import reserve_port
from driftmap.robot.settings import Settings
from driftmap.robot.sqlite_disk import read_as_written
from driftmap.system.cores import core_count

LOOK_S = 0.25  # Between rounds of statuses; or as long as one took, which leaves slow robots time to work.
# Evidence costs each robot a solve, and they take turns. While all are busy, each turn gets a tiny share of
# the cores. So it is asked for once they are calm or stuck, or this often if their statuses can't show that.
BUSY_S = 10.0
STUCK_S = 60.0  # With no evidence added for this long, none will be.
_CALM = {"settled", "stalled"}
_OTHER_LOG = "its log differs"  # In the reason of a robot that ignores whatever it is given.
_UNSAVED = "cannot be written"  # In that of one whose disk is full. It would lose what it was handed.

_Held = dict[int, Ints]  # Ranges of `seq`, by owner.
_NOTHING = np.empty((0, 2), np.int64)


class _Answer(msgspec.Struct):
    """The parts of a status and of a snapshot that matter here."""

    state: str = ""
    reason: str = ""
    peers: list[int] = []
    engine: dict[str, int] = {}
    evidence: EvidenceJson | None = None


class _Meeting(Waiting):
    def links(self) -> Iterator[LinkEvent]:
        """Few hops over few links: to the robots 1, 4, 16... places on. All pairs would be 80,000 of 400."""
        for power in range(math.ceil(math.log(len(self.robots), 4))):
            for a, b in zip(self.robots, self.robots[4**power :], strict=False):
                yield LinkEvent(-math.inf, a, b, True)


class Muster:
    """Forks its relays at once, so make it before any thread or event loop. `stack` ends them."""

    def __init__(
        self,
        summons: Summons,
        engine: str,
        nursery: Nursery,
        progress: Progress,
        stack: contextlib.ExitStack,
    ) -> None:
        folder, staying, retiring, stand_ins, self._whole_logs = summons
        self._staying, self._retiring, self._progress = set(staying), set(retiring), progress
        self.differing: set[int] = set()  # Those who retire with a log that is not what they have shared.
        # The most that the statuses have shown of each kind of headway, and when any last rose.
        self._headway, self._headway_s = [0, 0, 0], -math.inf
        robots, key = sorted([*staying, *retiring]), secrets.token_hex(16)
        self._airwaves = Airwaves(_Meeting(robots), Layout(Plan(), robots), 0, 0, nursery.clock, stack)

        def member(robot: int) -> Member:
            port, relay = stack.enter_context(reserve_port()).getsockname()[1], self._airwaves.uplinks[robot]
            disk = str(stand_ins.get(robot, folder.disk(robot)))
            settings = Settings(
                robot=robot, folder=disk, engine=engine, http_port=port, relay=relay, fleet_key=key
            )
            return Member(settings, settings.host)

        self.crew = Crew(nursery, list(map(member, robots)), folder, nursery.clock, progress)

    async def run(self) -> dict[int, int]:
        """Returns how many `seq`s each robot is known to have used. Raises `FleetError` if it fails."""
        crew, robots = self.crew, list(self.crew.members)
        async with contextlib.AsyncExitStack() as stack:
            for relay in self._airwaves.relays:
                stack.callback(relay.hang_up)
            self._session = await stack.enter_async_context(open_session(""))
            await stack.enter_async_context(background(crew.listen()))
            self._progress.show("gathering the fleet before its shift")
            await self._airwaves.route_locally()
            await self._airwaves.play()
            await crew.restart(robots)
            await crew.until_started(robots)
            if self._whole_logs:
                await self._until_calm()
                await asyncio.gather(*(asyncio.to_thread(self._feed, robot) for robot in self._whole_logs))
            held = await self._hand_over()
            statuses = {robot: await self._ask(robot, "status") for robot in robots}
            await crew.stop(robots)
        for robot, status in statuses.items():
            if self._retiring and robot in self._staying and _UNSAVED in status.reason:
                raise FleetError(f"the shift has not begun, since robot {robot} says: {status.reason}")
            if status.state == "stalled" and _OTHER_LOG in status.reason:
                if robot in self._staying:
                    raise InputError(f"robot {robot} can't work another shift as it is: {status.reason}")
                self.differing.add(robot)
        whole = _union(list(held.values()))
        spans = {owner: int(ranges[-1, 1]) + 1 for owner, ranges in whole.items() if len(ranges)}
        for robot, status in statuses.items():
            spans[robot] = max(spans.get(robot, 0), status.engine.get("stored_before", 0))
        return spans

    def _feed(self, robot: int) -> None:
        with RobotClient(self.crew.members[robot].local_url) as client:
            try:
                client.post(read_as_written(self._whole_logs[robot], client.post([]) + 1))
            except RobotError as error:
                if error.status != HTTPStatus.CONFLICT:  # That says that the fleet has another log of its id.
                    raise FleetError(f"robot {robot} can't be fed what its disk lacks: {error}") from None

    async def _hand_over(self) -> dict[int, _Held]:
        best, grown_s = -1, time.monotonic()
        while True:
            is_calm, is_settled = await self._until_calm()
            if held := await self._evidence():
                total = sum(size_of(ranges) for each in held.values() for ranges in each.values())
                has_grown, best = total > best, max(total, best)
                grown_s = time.monotonic() if has_grown else grown_s
                # An engine that says "settled" for good without it is one that never shares everything.
                is_all = is_settled and time.monotonic() > grown_s + BUSY_S
                if not has_grown and (is_all or not self._lacking(held)):
                    return held
            else:
                await self._until_calm()  # A call may have timed out on a robot that was only slow.
            if time.monotonic() > max(grown_s, self._headway_s) + STUCK_S:
                raise FleetError(
                    f"{self._lacking(held) or 'a robot gives no answer'}, so the shift has not begun. "
                    "Try again, or keep that robot in the input"
                )
            await asyncio.sleep(4 * LOOK_S if is_calm else 0)

    def _lacking(self, held: Mapping[int, _Held]) -> str:
        """Those who stay must have what those who retire have, but for what is on their own disks."""
        owed = _union([each for robot, each in held.items() if robot in self._retiring])
        for robot in self._staying & held.keys():
            for owner in owed.keys() - self._staying:
                if count := size_of(without(owed[owner], held[robot].get(owner, _NOTHING))):
                    return f"robot {robot} can't get {count} measurements of retired robot {owner}"
        return ""

    async def _until_calm(self) -> tuple[bool, bool]:
        """Whether all have met and none is catching up, and whether all are settled too."""
        deadline_s = time.monotonic() + BUSY_S
        while True:
            for member in self.crew.members.values():
                if member.ending:
                    way_on = "; to go on without it, move its folder away" * (member.robot in self._retiring)
                    raise FleetError(member.ending + way_on)
            asked_s = time.monotonic()
            answers = await asyncio.gather(*(self._ask(robot, "status") for robot in self.crew.members))
            have_met = all(len(each.peers) >= len(answers) - 1 for each in answers)
            states = {each.state for each in answers}
            self._note_headway(answers)
            is_calm = have_met and states <= _CALM
            if is_calm or time.monotonic() > max(deadline_s, self._headway_s + STUCK_S):
                return is_calm, is_calm and states == {"settled"}
            await asyncio.sleep(max(LOOK_S, time.monotonic() - asked_s))

    def _note_headway(self, statuses: Sequence[_Answer]) -> None:
        """Only of an engine that counts the measurements that it holds: another may never be calm."""
        if counts := [each.engine["measurements"] for each in statuses if "measurements" in each.engine]:
            met, calm = sum(len(x.peers) for x in statuses), sum(x.state in _CALM for x in statuses)
            if (most := list(map(max, self._headway, (sum(counts), met, calm)))) != self._headway:
                self._headway, self._headway_s = most, time.monotonic()

    async def _evidence(self) -> dict[int, _Held]:
        """Of all the robots, or of none."""
        turns = asyncio.Semaphore(core_count())

        async def of(robot: int) -> EvidenceJson | None:
            async with turns:
                return (await self._ask(robot, "snapshot")).evidence

        found = dict(zip(self.crew.members, await asyncio.gather(*map(of, self.crew.members)), strict=True))
        held = {robot: evidence_from_json(each).included for robot, each in found.items() if each is not None}
        return held if len(held) == len(found) else {}

    async def _ask(self, robot: int, call: str) -> _Answer:
        with contextlib.suppress(*CALL_ERRORS):
            url = f"{self.crew.members[robot].local_url}/v1/{call}"
            async with self._session.get(url, raise_for_status=True) as response:
                return msgspec.json.decode(await response.read(), type=_Answer)
        return _Answer()


def _union(evidence: Sequence[_Held]) -> _Held:
    owners = {owner for each in evidence for owner in each}
    return {
        owner: merged(np.concatenate([each.get(owner, _NOTHING) for each in evidence])) for owner in owners
    }
