"""Whatever the engine raises reaches the robot's log with its traceback."""

import asyncio
import os
import sys
import traceback

import psutil
import pytest

from driftmap import Fleet
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.local.crew import CROWD_PER_CORE
from driftmap.robot.worker import BackThread


def test_an_iterator_that_runs_out_in_the_engine_is_named_in_the_traceback():
    def decode_a_letter():
        next(iter(()))

    async def run():
        await asyncio.wait_for(BackThread().run(decode_a_letter), 5.0)

    with pytest.raises(RuntimeError) as raised:
        asyncio.run(run())
    assert "decode_a_letter" in "".join(traceback.format_exception(raised.value))


@pytest.mark.long  # It starts a fleet on one core.
@pytest.mark.skipif(sys.platform != "linux", reason="only there do threads have priorities of their own")
def test_in_a_crowd_an_engine_has_the_same_claim_to_a_core_as_the_radios():
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    try:
        fleet = Fleet(robots=CROWD_PER_CORE + 1, engine="loopy")
    finally:
        os.sched_setaffinity(0, cores)
    with fleet:
        robot = psutil.Process(RunFolder(fleet.folder).read_fleet().robots[0].pid)
        assert {os.getpriority(os.PRIO_PROCESS, thread.id) for thread in robot.threads()} == {robot.nice()}
