"""The fleet's own small HTTP client, against a server that answers in awkward ways."""

import asyncio

import pytest

from driftmap.fleet.local.line import Line

WHOLE = b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\nServer: any\r\n\r\nhello"


def outcomes(*replies):
    """What each call gives. The server sends these in small parts, and closes after any but WHOLE."""
    waiting = list(replies)

    async def serve(reader, writer):
        reply = WHOLE
        while reply == WHOLE and waiting:
            await reader.readuntil(b"\r\n\r\n")
            reply = waiting.pop(0)
            for start in range(0, len(reply), 7):
                writer.write(reply[start : start + 7])
                await asyncio.sleep(0.001)
        writer.close()

    async def call(line):
        body = bytearray()
        try:
            return await line.call(b"GET /", b"", body.extend), body
        except ConnectionError:
            return None

    async def main():
        async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
            line = Line(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "key")
            found = [await call(line) for _ in replies]
            line.close()
            return found

    return asyncio.run(main())


@pytest.mark.parametrize("broken", [b"", WHOLE[:20], WHOLE[:-1], b"HTTP/1.1 200 OK\r\n\r\nno length"])
def test_a_broken_answer_is_an_error_and_the_next_call_connects_again(broken):
    assert outcomes(WHOLE, broken, WHOLE, WHOLE) == [(200, b"hello"), None, (200, b"hello"), (200, b"hello")]


def test_a_refusal_comes_with_its_body():
    assert outcomes(WHOLE.replace(b"200", b"409"), WHOLE) == [(409, b"hello"), (200, b"hello")]
