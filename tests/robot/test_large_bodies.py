"""A large body is checked in a few times its own size, whatever is wrong with it."""

import tracemalloc

import pytest

from driftmap.robot.errors import Refusal
from tests.robot.test_front import started
from tests.robot.toy import body, odometry, prior

STEPS = 15_000
DRIVE = [prior(), *(odometry(seq, seq - 1, seq) for seq in range(1, STEPS))]
REFUSED = {
    "bare numbers": b"[" + b'{"seq":0},' * 150_000 + b'{"seq":0}]',
    "a bad sigma": body(*DRIVE, odometry(STEPS, STEPS - 1, STEPS) | {"sigma": [0, 0, 0]}),
    "a gap": body(*DRIVE, odometry(STEPS + 1, STEPS - 1, STEPS)),
    "an unknown pose": body(*DRIVE, odometry(STEPS, STEPS + 5, STEPS + 6)),
}


@pytest.mark.parametrize("fault", REFUSED)
def test_a_refused_body_takes_little_memory(fault):
    robot = started()
    tracemalloc.start()
    try:
        with pytest.raises(Refusal) as refusal:
            robot.post(REFUSED[fault], 0.0)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert refusal.value.acknowledged == -1 and peak < 3 * len(REFUSED[fault])


def test_a_large_body_that_repeats_some_is_stored():
    robot = started()
    robot.post(body(*DRIVE[:100]), 0.0)
    assert robot.post(body(*DRIVE), 1.0) == STEPS - 1
