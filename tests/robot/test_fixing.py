"""Callers of `/v1/pose` share solves, and can't make a robot solve without pause. Time is virtual."""

import asyncio

import pytest

from driftmap.robot.api.fixing import Fixing
from tests.robot.test_taking_turns import LeapingLoop

SOLVE_S, SECONDS = 0.3, 60


@pytest.mark.parametrize(("callers", "waits", "share"), [(1, True, 0.5), (7, True, 0.5), (7, False, 0.1)])
def test_solves_take_their_share_and_each_caller_gets_one_that_began_after_it_asked(callers, waits, share):
    solves = []

    async def solve():
        began_s = asyncio.get_running_loop().time()
        await asyncio.sleep(SOLVE_S)
        solves.append(SOLVE_S)
        return began_s

    async def call(fixing, gap_s):
        while (asked_s := asyncio.get_running_loop().time()) < SECONDS:
            if waits:
                assert asked_s <= await fixing.solved() <= asked_s + 2 * SOLVE_S + 0.01
            fixing.refresh()
            await asyncio.sleep(gap_s)

    async def call_together():
        fixing = Fixing(solve, lambda: sum(solves))
        await asyncio.gather(*(call(fixing, 0.05 + 0.07 * caller) for caller in range(callers)))

    with asyncio.Runner(loop_factory=LeapingLoop) as runner:
        runner.run(call_together())
    assert sum(solves) / SECONDS == pytest.approx(share, abs=0.02)


def test_a_caller_that_the_solve_under_way_serves_waits_for_no_other():
    async def call_twice():
        fixing = Fixing(lambda: asyncio.sleep(SOLVE_S, "pose"), lambda: 0.0)
        fixing.refresh()
        await asyncio.sleep(SOLVE_S / 2)
        return await fixing.solved(lambda: True), asyncio.get_running_loop().time()

    with asyncio.Runner(loop_factory=LeapingLoop) as runner:
        assert runner.run(call_twice()) == (None, pytest.approx(SOLVE_S, abs=0.01))
