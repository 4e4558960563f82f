"""Whatever the engine raises reaches the robot's log with its traceback."""

import asyncio
import traceback

import pytest

from driftmap.robot.worker import BackThread


def test_an_iterator_that_runs_out_in_the_engine_is_named_in_the_traceback():
    def decode_a_letter():
        next(iter(()))

    async def run():
        await asyncio.wait_for(BackThread(0).run(decode_a_letter), 5.0)

    with pytest.raises(RuntimeError) as raised:
        asyncio.run(run())
    assert "decode_a_letter" in "".join(traceback.format_exception(raised.value))
