"""No log that a robot admits stops it or another. `python -m benchmarks.odd_logs` tries many more."""

import pytest

from tests.engines.clustered.fleet.odd_shifts import play

ONCE_FATAL = {
    31: "a χ² so large that adding a gate to it changes nothing",
    328: "a unit matrix that is lost beside a predicted covariance",
}


@pytest.mark.parametrize("seed", [*range(12), *ONCE_FATAL])
def test_every_robot_takes_in_an_odd_log_and_answers(seed):
    table = play(seed)
    assert table.up == [*table.logs]
