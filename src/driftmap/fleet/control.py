"""A machine's control API: faults for users; the roll call and the records for the other machines."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence

import msgspec
from aiohttp import ClientSession, ClientTimeout, web
from aiohttp.typedefs import Handler

from driftmap.fleet.calls import CALL_ERRORS, RELEASE, RELEASE_HEADER, open_session
from driftmap.fleet.errors import FleetError
from driftmap.fleet.faults import Action, Addition, Fault, Finish, Outcome, named, request_fault, require_down
from driftmap.fleet.folder import FLEET_HEADER, FleetFile
from driftmap.fleet.folders.manifest import Manifest, require_auditable
from driftmap.fleet.folders.pooling import route_for
from driftmap.fleet.folders.shifts import FurtherShift
from driftmap.fleet.local.joining import Joining
from driftmap.fleet.local.machine import Machine
from driftmap.fleet.orders import ForbiddenError, Orders
from driftmap.fleet.record import MachineRecord
from driftmap.fleet.roll import OTHER_RELEASE, Standing, TurnedAway
from driftmap.fleet.timeline import Minute
from driftmap.model.errors import InputError
from driftmap.robot.api.guard import guard

_REPLAY_TIMEOUT = ClientTimeout(total=3.0)


class Control:
    """Serves one machine. Once `record` is set, the reporting machine may fetch it."""

    def __init__(self, machine: Machine, joining: Joining) -> None:
        self.record: MachineRecord | None = None
        self.dismissed = False
        self.minutes: Sequence[Minute] = ()
        self._machine, self._joining = machine, joining
        self._orders = Orders(machine.job.fleet_key if machine.job.is_key_given else "")
        # Machines show each other the key wherever they listen, as if on every address.
        host = machine.job.host if machine.roll.alone else ""
        self.app = web.Application(middlewares=[guard(host, machine.job.fleet_key), _explain])
        self.app.on_response_prepare.append(self._name_fleet)
        self.app.add_routes(
            [
                web.get("/v1/fleet", self._fleet),
                web.post("/v1/challenge", self._challenge),
                web.post("/v1/faults", self._fault),
                web.post("/v1/down", self._down_here),
                web.post("/v1/vehicles", self._add),
                web.post("/v1/finish", self._finish),
                web.get(r"/v1/minutes/{after:\d{1,9}}", self._minutes),
                web.post("/v1/replay", self._replay_here),
                web.post("/v1/roll", self._roll),
                web.get("/v1/record", self._record),
                web.post("/v1/dismiss", self._dismiss),
            ]
        )
        if isinstance(machine.job.source, FurtherShift):
            self.app.add_routes([route_for(machine.job.plan, machine.job.source.earlier)])

    @contextlib.asynccontextmanager
    async def serving(self) -> AsyncIterator[None]:
        runner = web.AppRunner(self.app, access_log=None, shutdown_timeout=0.2)
        await runner.setup()
        try:
            await web.SockSite(runner, self._machine.control, backlog=1024).start()
            yield
        finally:
            await runner.cleanup()

    async def _name_fleet(self, request: web.Request, response: web.StreamResponse) -> None:
        response.headers[FLEET_HEADER] = self._machine.fleet_id
        response.headers[RELEASE_HEADER] = RELEASE

    async def _fleet(self, request: web.Request) -> web.Response:
        return _json(self._machine.describe())

    async def _challenge(self, request: web.Request) -> web.Response:
        return _json(Outcome(challenge=self._orders.challenge()))

    def _require_running(self, fleet_id: str) -> None:
        if not self._machine.is_named_by(fleet_id):
            raise InputError("that fleet has stopped; another one now has its port")
        if self._machine.roll.standing.now_s is None:
            raise FleetError("the fleet is still starting")

    async def _add(self, request: web.Request) -> web.Response:
        addition = msgspec.json.decode(await self._orders.body_of(request), type=Addition)
        self._require_running(addition.fleet_id)
        return _json(Outcome(added=await self._joining.add(addition.robot, addition.near)))

    async def _finish(self, request: web.Request) -> web.Response:
        self._require_running(msgspec.json.decode(await self._orders.body_of(request), type=Finish).fleet_id)
        require_auditable(Manifest(self._machine.job.folder))
        self._machine.roll.order_finish()
        return _json(Outcome(done="the shift is being finished"))

    async def _minutes(self, request: web.Request) -> web.Response:
        return _json([minute for minute in self.minutes if minute.number > int(request.match_info["after"])])

    def _fault_in(self, body: bytes) -> Fault:
        machine = self._machine
        fault = msgspec.json.decode(body, type=Fault)
        self._require_running(fault.fleet_id)
        for robot in fault.robots:
            if robot not in machine.job.layout.machine_of:
                raise InputError(f"the fleet has no robot {robot}")
        return fault

    async def _fault(self, request: web.Request) -> web.Response:
        job, fault = self._machine.job, self._fault_in(await self._orders.body_of(request))
        if fault.do == "replay":
            return _json(Outcome(done=await self._replay(fault)))
        by_machine: dict[int, list[int]] = defaultdict(list, {} if fault.robots else {job.index: []})
        for robot in fault.robots:
            by_machine[job.layout.machine_of[robot]].append(robot)
        if fault.do == "wipe":  # It can't be undone, so no machine begins unless all would.
            for index, robots in by_machine.items():
                await self._require_down(index, robots)
        done: list[str] = []
        for index, robots in by_machine.items():
            try:
                done.append(await self._inject(index, fault.do, robots))
            except (InputError, FleetError) as error:
                raise type(error)("; ".join([*done, str(error)])) from None
        return _json(Outcome(done="; ".join(done)))

    async def _inject(self, index: int, do: Action, robots: list[int]) -> str:
        machine, job = self._machine, self._machine.job
        if index != job.index:
            return await asyncio.to_thread(request_fault, self._machine_at(index), do, robots, job.fleet_key)
        machine.progress.say(done := await machine.inject(do, robots))
        return done

    async def _require_down(self, index: int, robots: list[int]) -> None:
        job = self._machine.job
        if index == job.index:
            await self._machine.crew.require_down(robots)
        else:
            await asyncio.to_thread(require_down, self._machine_at(index), robots, job.fleet_key)

    async def _down_here(self, request: web.Request) -> web.Response:
        await self._machine.crew.require_down(self._fault_in(await self._orders.body_of(request)).robots)
        return _json(Outcome())

    def _machine_at(self, index: int) -> FleetFile:
        url = self._machine.job.layout.control_url(index)
        return msgspec.structs.replace(self._machine.describe(), control_url=url)

    async def _replay(self, fault: Fault) -> str:
        """Old datagrams are kept where they were sent from, so every machine in reach takes part."""
        machine, job = self._machine, self._machine.job
        robots = list(dict.fromkeys(fault.robots or machine.crew.members))
        body = msgspec.json.encode(Fault(machine.fleet_id, "replay", robots))
        others = [job.layout.control_url(index) for index in range(len(job.plan.hosts)) if index != job.index]
        async with open_session(job.fleet_key) as session:
            counts = await asyncio.gather(*(_replayed_at(url, body, session) for url in others))
        count = await machine.replay(robots) + sum(count or 0 for count in counts)
        done = f"delivered {count} old datagrams again to {named(robots)}"
        if silent := counts.count(None):
            done += f"; {silent} of {len(job.plan.hosts)} machines did not take part"
        machine.progress.say(done)
        return done

    async def _replay_here(self, request: web.Request) -> web.Response:
        return _json(await self._machine.replay(self._fault_in(await request.read()).robots))

    async def _roll(self, request: web.Request) -> web.Response:
        if request.headers.get(RELEASE_HEADER) != RELEASE:
            raise TurnedAway(f"it {OTHER_RELEASE}")
        return _json(self._machine.roll.answer(msgspec.json.decode(await request.read(), type=Standing)))

    async def _record(self, request: web.Request) -> web.Response:
        if self.record is None:
            raise FleetError("this machine's run is not over")
        return web.Response(body=msgspec.msgpack.encode(self.record), content_type="application/msgpack")

    async def _dismiss(self, request: web.Request) -> web.Response:
        if self.record is None:
            raise FleetError("this machine's run is not over")
        self.dismissed = True
        return _json(Outcome(done="dismissed"))


async def _replayed_at(control_url: str, fault: bytes, session: ClientSession) -> int | None:
    """How many datagrams that machine delivered again; None if it is down, cut off or still starting."""
    try:
        async with session.post(f"{control_url}/v1/replay", data=fault, timeout=_REPLAY_TIMEOUT) as response:
            return msgspec.json.decode(await response.read(), type=int)
    except (*CALL_ERRORS, msgspec.DecodeError):
        return None


@web.middleware
async def _explain(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except ForbiddenError as error:
        return _json(Outcome(error=str(error)), 403)
    except (InputError, msgspec.DecodeError) as error:
        return _json(Outcome(error=str(error)), 422)
    except TurnedAway as error:
        return _json(Outcome(error=str(error)), error.status)
    except (FleetError, OSError) as error:
        return _json(Outcome(error=str(error)), 503)


def _json(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")
