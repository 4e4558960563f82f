"""Machines that are listed by name."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

from driftmap.fleet.local.airwaves import Airwaves
from driftmap.fleet.local.crew import Member
from driftmap.fleet.plan import Layout, Plan
from driftmap.fleet.roll import Seat, Standing
from driftmap.robot.settings import Settings
from driftmap.system.clock import Clock


def test_a_machine_calls_its_own_robots_without_its_name():
    layout = Layout(Plan(hosts=["north", "south"], base_port=9000), range(2))
    member = Member(Settings(robot=0, folder="", host=layout.listen_address(0), http_port=9016), "north")
    assert (member.url, member.local_url) == ("http://north:9016", "http://127.0.0.1:9016")


def test_the_relays_follow_a_machine_that_comes_back_at_another_address(monkeypatch):
    plan, addresses = Plan(robots=2, hosts=["127.0.0.1", "south"]), {"south": "127.0.0.2"}
    monkeypatch.setattr(socket, "gethostbyname", addresses.__getitem__)
    seat = Seat(machines=2, patience_s=10, at_s=0)
    roll = SimpleNamespace(agreement=seat.hear(Standing(1, "fleet", now_s=0), at_s=0))

    async def story(airwaves):
        told = asyncio.Queue()
        airwaves.tell = lambda _, routes, distant: told.put(routes)
        finding = asyncio.create_task(airwaves.find_routes(roll))
        await told.get()
        assert (await told.get())[1][0] == "127.0.0.2"
        addresses["south"] = "127.0.0.3"
        roll.agreement = seat.hear(Standing(1, "fleet", now_s=20, late=True), at_s=20)
        assert (await asyncio.wait_for(told.get(), 30))[1][0] == "127.0.0.3"
        finding.cancel()

    with contextlib.ExitStack() as stack:
        asyncio.run(story(Airwaves(plan.open(), Layout(plan, range(2)), 0, 0, Clock(), stack)))
