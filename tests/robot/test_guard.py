import asyncio
import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request
from typer.testing import CliRunner

from driftmap.cli import app
from driftmap.client import RobotClient
from driftmap.fleet.calls import open_session
from driftmap.fleet.faults import request_fault
from driftmap.model.errors import InputError
from driftmap.robot.api.guard import guard


def status(host, **headers):
    async def welcome(_):
        return web.Response()

    async def call():
        return await guard(host, "the key")(make_mocked_request("POST", "/", headers), welcome)

    return asyncio.run(call()).status


@pytest.mark.parametrize("host", ["0.0.0.0", "", "::", "robot7.example"])
def test_any_address_but_loopback_needs_a_key(host):
    with pytest.raises(InputError, match="fleet key"):
        guard(host, "")
    assert status(host) == status(host, Authorization="Bearer another") == 401
    assert status(host, Authorization="Bearer the key", Host="robot7.example:9000") == 200


def test_on_loopback_only_loopback_names_and_the_servers_own_pages_pass():
    for name in "localhost", "127.0.0.1:9000", "[::1]:9000", "[::1]":
        assert status("127.0.0.1", Host=name, Origin=f"http://{name}") == 200
    for name in "127.0.0.1.example", "localhost.example:9000":
        assert status("127.0.0.1", Host=name, Origin=f"http://{name}") == 403
    assert status("127.0.0.1", Host="localhost:9000", Origin="http://localhost:8000") == 403


async def as_a_machine(url):
    async with open_session("the key") as session:
        await session.get(url)


@pytest.mark.parametrize(
    "call",
    [
        lambda url: RobotClient(url, fleet_key="the key", patience_s=0).status(),
        lambda url: request_fault(SimpleNamespace(control_url=url, fleet_id=""), "kill", [], "the key"),
        lambda url: asyncio.run(as_a_machine(url)),
    ],
    ids=["client", "fault", "machine"],
)
def test_a_call_is_let_in_by_the_printed_token_and_does_not_carry_the_key(call):
    with ThreadPoolExecutor() as pool, socket.create_server(("127.0.0.1", 0)) as server:
        pool.submit(call, f"http://127.0.0.1:{server.getsockname()[1]}")
        with contextlib.closing(server.accept()[0]) as caller:
            heard = caller.recv(9999).decode()
    assert "the key" not in heard
    token = CliRunner().invoke(app, ["token"], env={"DRIFTMAP_FLEET_KEY": "the key"}).stdout.strip()
    assert f"Authorization: Bearer {token}\r\n" in heard
    assert status("0.0.0.0", Authorization=f"Bearer {token}") == 200
