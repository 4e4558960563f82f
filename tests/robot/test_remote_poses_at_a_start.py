"""A robot that has just started makes its peers' queries wait, as it does its own callers'."""

import asyncio
from types import SimpleNamespace

import pytest

from driftmap.model.beliefs import Provenance
from driftmap.robot.boot import boot
from driftmap.robot.disk import MemoryDisk
from driftmap.robot.errors import Refusal
from driftmap.robot.queries import Answer, PosesQuery
from driftmap.robot.remote_poses import RemotePoses
from tests.robot.test_taking_turns import LeapingLoop, LoopClock
from tests.robot.toy import ToyEngine


def test_it_works_out_no_poses_for_a_peer_while_it_listens():
    owner, _ = boot(0, 1, MemoryDisk(), ToyEngine, b"", 0.0)
    clock, too_soon = LoopClock(), []

    async def compute(*_):
        too_soon.append(owner.is_listening(clock.steady_s))
        return Answer(0, Provenance(), b"poses")

    async def ask():
        worker = SimpleNamespace(ask=compute)
        serving = RemotePoses(owner, worker, clock, lambda: None)
        asker = SimpleNamespace(
            robot=1, exchange=SimpleNamespace(reachable={0}, send=serving.read), may_answer=lambda *_: True
        )
        fetch = asyncio.create_task(RemotePoses(asker, worker, clock, lambda: None).fetch(0, PosesQuery()))
        await asyncio.sleep(5)
        fetch.cancel()

    with asyncio.Runner(loop_factory=LeapingLoop) as runner:
        runner.run(ask())
    assert too_soon
    assert not any(too_soon), "it answered before it had heard its neighbours"


def test_nor_does_it_call_a_peer_out_of_reach_while_it_listens():
    asker, _ = boot(0, 1, MemoryDisk(), ToyEngine, b"", 0.0)

    async def ask():
        clock = LoopClock()
        with pytest.raises(Refusal, match="out of reach"):
            await RemotePoses(asker, None, clock, lambda: None).fetch(1, PosesQuery())
        assert not asker.is_listening(clock.steady_s)

    with asyncio.Runner(loop_factory=LeapingLoop) as runner:
        runner.run(ask())
