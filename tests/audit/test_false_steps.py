"""What odometry that no tag spans excuses, and what it doesn't."""

from dataclasses import replace

import pytest

from driftmap.audit.report import audit
from driftmap.model.measurements import Survey
from driftmap.virtual.run import observe
from tests.audit.test_promises import converged
from tests.audit.worlds import World, gallery, widened
from tests.engines.clustered.fleet.rides import Lap, Ride


def test_noise_that_is_understated_everywhere_excuses_only_its_own_scale():
    world = World(noise=3.0)
    world.drive(0, [0, 0, 0], 100, prior=True)
    world.drive(5, [0, -1, 0], 100)
    for pose in range(0, 200, 4):
        world.close(0, pose, 5, pose)
    verdicts = (
        converged(world, [replace(widened(x, factor), noise_scale=3.0) for x in world.answers()])
        for factor in (3.0, 15.0)
    )
    assert [verdict.held for verdict in verdicts] == [True, False]


def test_a_false_step_elsewhere_excuses_no_rejected_survey():
    world = gallery()
    world.drive(7, [0, 50, 0], 20, prior=True)
    world.survey([0], 42)
    rejected = [*world.false, (0, len(world.logs(0)) - 1)]
    world.false.append((7, 5))
    verdict = converged(world, world.answers(evidence=world.evidence(rejected=rejected)))
    assert "rejects the true survey of tag 42" in verdict.detail


def faults(ride):
    return [x.detail for x in audit(observe(ride.table()), workers=1).promises if x.held is False]


def with_surveys_beyond(count):
    ride = Ride("slow", blind=10)
    assert all(isinstance(m, Survey) for m in ride.logs[0][-4:])
    del ride.logs[0][count - 4 :]
    return ride


def test_one_survey_may_lose_to_a_stretch_that_moved_its_tag_but_the_truth_is_still_missed():
    [fault] = faults(with_surveys_beyond(1))
    assert "true positions" in fault


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a moving stretch costs as much as two surveys")
def test_two_true_surveys_that_agree_win_against_wheels_that_slip_unseen():
    assert faults(with_surveys_beyond(2)) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are rejected, and then covered")
def test_three_true_closures_win_against_odometry_that_understates_its_noise():
    assert faults(Lap(understated=10, every=20, seed=1)) == []
