import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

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
