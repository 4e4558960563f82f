"""Queries for other robots' poses share the radio in turn, and silent callers are dropped."""

import asyncio
import random
import socket
from types import SimpleNamespace

import pytest

from driftmap.client import RobotError
from driftmap.model.beliefs import Provenance
from driftmap.robot import remote_poses
from driftmap.robot.api import connections
from driftmap.robot.api.guard import Guard
from driftmap.robot.api.server import Gate
from driftmap.robot.errors import Refusal
from driftmap.robot.queries import Answer, PosesQuery, heading_fields
from driftmap.robot.remote_poses import PART_BYTES, RemotePoses


class LeapingLoop(asyncio.SelectorEventLoop):
    """Its time leaps to the next timer, so that no load on the machine can change a result."""

    def __init__(self):
        super().__init__()
        self._now_s, select = 0.0, self._selector.select

        def leap(timeout_s):
            self._now_s += timeout_s
            return select(0)

        self._selector.select = leap

    def time(self):
        return self._now_s


class LoopClock:
    pace = SimpleNamespace(real_span_s=lambda start_s, end_s: end_s - start_s)
    now_s = steady_s = wall_s = property(lambda _: asyncio.get_running_loop().time())

    def call_at(self, due_s, callback):
        return asyncio.get_running_loop().call_at(due_s, callback)


def outcomes(pairs, parts, monkeypatch, provenance=None, answers=None):
    """For each asker and owner: True if the whole answer came, or else the refusal's status."""
    body, ends, came = random.Random(0).randbytes(parts * PART_BYTES), {}, []
    monkeypatch.setattr(remote_poses, "unpack_poses", came.append)

    async def compute(*_):
        return Answer(0, provenance or Provenance(), body)

    def send(letter):
        asyncio.get_running_loop().call_later(0.02, ends[letter.recipient].read, letter)

    async def fetch(asker, owner):
        await asyncio.sleep(0.01 * (asker + owner))
        try:
            answer = await ends[asker].fetch(owner, PosesQuery(0, 10**6, 1))
        except Refusal as refusal:
            return refusal.status
        if answers is not None:
            answers.append(answer)
        return came[-1] == body

    async def all_at_once():
        return await asyncio.gather(*(fetch(*pair) for pair in pairs))

    exchange = SimpleNamespace(reachable=set(range(20)), send=send)
    for robot in range(20):
        admitted = SimpleNamespace(count_poses=min)
        front = SimpleNamespace(
            robot=robot, exchange=exchange, admitted=admitted, newest_pose=0, may_answer=lambda *_: True
        )
        ends[robot] = RemotePoses(front, SimpleNamespace(ask=compute), LoopClock(), lambda: None)
    with asyncio.Runner(loop_factory=LeapingLoop) as runner:
        return runner.run(all_at_once())


def test_one_robot_fetches_from_eight(monkeypatch):
    assert outcomes([(0, owner) for owner in range(1, 9)], 40, monkeypatch) == [True] * 8


def test_twelve_fetch_from_one_and_those_beyond_its_limit_are_told_to_come_again(monkeypatch):
    assert outcomes([(asker, 0) for asker in range(1, 13)], 40, monkeypatch) == [True] * 8 + [429] * 4


@pytest.mark.parametrize(
    "said", [b"", b"GET /v1/sta", b"GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n"], ids=len
)
def test_a_silent_caller_is_dropped(said, monkeypatch):
    monkeypatch.setattr(connections, "PATIENCE_S", 0.2)

    async def call():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.setblocking(False)
            async with Gate(Guard("127.0.0.1", ""), lambda _: None).serving(listener):
                reader, writer = await asyncio.open_connection(*listener.getsockname())
                writer.write(said)
                try:
                    async with asyncio.timeout(10):
                        await reader.read()
                except ConnectionResetError:
                    pass
                finally:
                    writer.close()

    asyncio.run(call())


def test_the_description_of_the_calls_takes_no_parameter(robot):
    with pytest.raises(RobotError, match="no parameters"):
        robot.client.get("/v1/openapi.json", {"x": 1})


def test_fetched_poses_are_no_younger_than_their_owner_says_whatever_a_third_clock_did(monkeypatch):
    answers, known = [], Provenance({4: -50.0, 5: 300.0}, 1.5, peer_heard_s={4: -40.0, 5: -28.0})
    assert outcomes([(1, 0)], 3, monkeypatch, known, answers) == [True]
    heading = heading_fields(0, answers[0].provenance, now_s=2.0, wall_s=2.0)
    assert (round(heading["peer_age_s"]), [*heading["peer_ages_s"]], heading["noise_scale"]) == (30, [5], 1.5)
