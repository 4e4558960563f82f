"""Whatever a robot admits stops nobody: not its owner, not a peer, and not after a restart."""

from itertools import count

import pytest

from driftmap.gaussian.linearisation import Lineariser
from tests.engines.clustered.fleet.edges import play
from tests.open_bugs import open_bug


@pytest.mark.parametrize("seed", [1, 2, 9, 11, 12, 19, 21, 23, 26, 76, 92, 199])
def test_measurements_at_the_edges_of_the_limits_crash_nobody(seed):
    assert play(seed).up == [0, 1]


@open_bug("it linearises over 5,000 times", "in 3D, absurd noise on a whole sensor makes solves crawl")
def test_a_sensor_that_states_a_nanometre_is_worked_in_as_fast_as_any(monkeypatch):
    linearise, calls = Lineariser.at, count()

    def counted(*arguments):
        if next(calls) > 5000:  # Some 10 s of CPU. An ordinary seed takes a few hundred.
            pytest.fail("it linearises over 5,000 times")
        return linearise(*arguments)

    monkeypatch.setattr(Lineariser, "at", counted)
    assert play(18).up == [0, 1]
