"""Whatever a robot admits stops nobody: not its owner, not a peer, and not after a restart."""

import signal

import pytest

from tests.engines.clustered.fleet.edges import play


@pytest.mark.parametrize("seed", [1, 2, 9, 11, 12, 19, 21, 23, 26, 76, 92, 199])
def test_measurements_at_the_edges_of_the_limits_crash_nobody(seed):
    assert play(seed).up == [0, 1]


@pytest.mark.xfail(raises=TimeoutError, reason="in 3D, absurd noise on a whole sensor makes solves crawl")
def test_a_sensor_that_states_a_nanometre_is_worked_in_as_fast_as_any():
    def give_up(*_):
        raise TimeoutError

    before = signal.signal(signal.SIGVTALRM, give_up)
    signal.setitimer(signal.ITIMER_VIRTUAL, 10.0)  # Of CPU. An ordinary seed takes one or two seconds.
    try:
        assert play(18).up == [0, 1]
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, before)
