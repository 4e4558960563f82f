"""A stop or a rough floor is no fault of a sensor, and excuses no wide error bars."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.observed import Answer
from driftmap.model.measurements import Sighting
from tests.audit.test_streamed import everything, perfect_answers
from tests.audit.worlds import widened
from tests.engines.clustered.fleet.rides import Ride
from tests.engines.clustered.fleet.table import renumbered
from tests.engines.clustered.fleet.test_calibration import converged


@dataclass(frozen=True)
class RoughFloor(Ride):
    """Each true step is jolted by so many of its sigmas, and odometry follows that."""

    fault: str = "none"
    jolt: float = 3.0

    @cached_property
    def _moves(self):
        count, sigma = self.before + self.steps + self.after, np.array(self._sigma(0.005, 0.001))
        rng = np.random.default_rng(700 + self.seed)
        return (rng.normal([self.pace_m, 0, 0], self.jolt * sigma, (count, 3)),) * 2

    @cached_property
    def path(self):
        return np.vstack([self.group.identity(), self.group.accumulate(self.group.exp(self._moves[0]))])


def tagged_until(log, last):
    return [m for m in log if not (isinstance(m, Sighting) and m.pose > last)]


def among_priors(seed):
    ride, rng = RoughFloor(beyond="nothing", seed=seed), np.random.default_rng(3)
    priors = [ride._prior(rng, pose, ride.path[pose], 16.0) for pose in range(10, 160, 10)]
    ride.logs[0] = renumbered(tagged_until(ride.logs[0], 10) + priors)
    return ride


def passes(log, change):
    """Whether the batch's own answer still does."""
    logs = {0: log}.get
    [snapshot] = perfect_answers(logs, everything(logs, [0], []), [0])
    answer = Answer(0, 1.0, 1.0, change(snapshot))
    return promises.converged(Auditor(logs), [answer], {0: len(log) - 1}, None).held


@pytest.mark.parametrize(("times", "held"), [(1.0, True), (2.0, False)])
def test_a_stop_after_the_last_sighting_is_no_leap(times, held):
    ride = Ride("park", beyond="nothing", before=30, steps=100, after=16)
    log = renumbered(tagged_until(ride.logs[0], 28))
    assert passes(log, lambda x: replace(x, poses=beyond(30, x.poses, times))) is held


def beyond(pose, poses, times):
    factors = np.where(poses.ids > pose, times, 1.0)
    return replace(poses, covariances=poses.covariances * factors[:, None, None] ** 2)


@pytest.mark.parametrize(("times", "held"), [(1.0, True), (2.0, False)])
def test_jitter_is_no_noise_where_priors_show_the_wheels_to_be_sound(times, held):
    assert passes(among_priors(1).logs[0], lambda x: widened(x, times)) is held


@pytest.mark.parametrize("ride", [RoughFloor, among_priors], ids=["among tags", "among priors"])
def test_a_sound_robot_on_a_rough_floor_widens_nothing(ride):
    for seed in range(1, 5):
        assert converged(ride(seed=seed).table().rest()).held
