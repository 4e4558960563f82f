"""What lets one call in must not let in another, since HTTP carries it in clear."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from driftmap.fleet.calls import open_session
from driftmap.robot.api.guard import guard
from tests.open_bugs import open_bug_with_control


@open_bug_with_control("the fault is let in", "one token serves every call, and never expires")
def test_the_token_of_a_status_call_orders_no_fault(trigger):
    heard = {}

    async def welcome(request):
        heard["Authorization"] = request.headers["Authorization"]
        return web.Response()

    async def status_of_a_fault():
        app = web.Application(middlewares=[guard("0.0.0.0", "the key")])  # It listens on loopback alone.
        app.add_routes([web.get("/v1/status", welcome), web.post("/v1/faults", welcome)])
        async with TestClient(TestServer(app)) as keyless, open_session("the key") as keyed:
            assert (await keyed.get(keyless.make_url("/v1/status"))).status == 200
            return (await keyless.post("/v1/faults", headers=heard if trigger else {})).status

    assert asyncio.run(status_of_a_fault()) == 401, "the fault is let in"
