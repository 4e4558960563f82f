"""What odometry that no tag spans excuses, and what it doesn't."""

from dataclasses import replace

import numpy as np
import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.review import review
from driftmap.audit.report import audit
from driftmap.engines.clustered.path import summing
from driftmap.model.measurements import Odometry, Sighting, Survey
from driftmap.outliers import selection
from driftmap.virtual.questions import ask_all
from driftmap.virtual.run import observe
from tests.audit.test_promises import converged
from tests.audit.worlds import World, gallery, widened
from tests.engines.clustered.fleet.rides import Lap, Ride
from tests.engines.clustered.fleet.table import renumbered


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


def with_surveys_beyond(count, fault="slow", dim=2):
    ride = Ride(fault, dim, blind=10)
    assert all(isinstance(m, Survey) for m in ride.logs[0][-4:])
    del ride.logs[0][count - 4 :]
    return ride


def test_one_survey_may_lose_to_a_stretch_that_moved_its_tag_but_the_truth_is_still_missed(monkeypatch):
    monkeypatch.setattr(selection, "rivals_of", lambda growth: ([], np.empty(0, np.int64)))
    [fault] = faults(with_surveys_beyond(1, "slide"))
    assert "true positions" in fault


@pytest.mark.parametrize("count", [1, 2])
def test_true_surveys_are_heard_against_a_slide_to_the_side_that_no_tag_sees(count):
    assert faults(with_surveys_beyond(count, "slide")) == []


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("fault", ["slow", "spin", "slide"])
def test_one_true_survey_against_wheels_that_slip_unseen_is_a_conflict_and_is_covered(fault, dim):
    table = (ride := with_surveys_beyond(1, fault, dim)).table().rest()
    assert table.status(0).conflicts and ride.misses(table) < 4.5 and faults(ride) == []


@pytest.mark.parametrize("dim", [2, 3])
def test_and_so_it_is_if_the_path_beyond_is_raw(dim, monkeypatch):
    monkeypatch.setattr(summing, "is_faithful", lambda piece, _: piece.fit.chain.poses[0] < 100)
    table = (ride := with_surveys_beyond(1, "slow", dim)).table().rest()
    assert table.status(0).conflicts, "no conflict is listed"
    assert ride.misses(table) < 4.5
    assert faults(with_surveys_beyond(2, "slow", dim)) == []


@pytest.mark.parametrize(("fault", "dim"), [("slow", 2), ("slow", 3), ("slide", 3)])
def test_two_true_surveys_that_agree_win_against_wheels_that_slip_unseen(fault, dim):
    assert faults(with_surveys_beyond(2, fault, dim)) == []


def holds(table, factor):
    answers = [replace(x, body=widened(x.body, factor)) for x in ask_all(table)]
    return promises.converged_in(review(Auditor(table.logs.get), answers, table.acknowledged, None)).held


@pytest.mark.parametrize(
    ("survey", "axis", "off_m", "excused"),
    [
        (-1, 0, 3.0, True),
        (-1, 1, 3.0, True),
        (-1, 1, 50.0, False),
        (-3, 0, 3.0, False),
        (-1, 0, -80.0, False),
        (-1, 1, 42.0, False),
    ],
    ids=["along", "to the side", "too far", "before the stretch", "far back", "no turn fits"],
)
def test_a_false_survey_excuses_wide_error_bars_only_if_a_slip_would_have_the_same_data(
    survey, axis, off_m, excused
):
    (ride := with_surveys_beyond(1, "none")).logs[0][survey].value[axis] += off_m
    table = ride.table().rest()
    assert bool(table.status(0).conflicts) is excused
    assert [holds(table, 1.0), holds(table, 100.0 if excused else 2.0)] == [True, False]


@pytest.mark.parametrize(("off", "excused"), [((0, 0, 0.1), True), ((0, 90, 0.1), False)])
def test_so_does_a_false_prior_only_if_a_turn_in_the_stretch_would(off, excused):
    ride = Ride("none", blind=10, beyond="prior")
    ride.logs[0][-1].value[:] = np.add(ride.logs[0][-1].value, off).tolist()
    table = ride.table().rest()
    assert bool(table.status(0).conflicts) is excused
    assert [holds(table, 1.0), holds(table, 100.0 if excused else 2.0)] == [True, False]


def test_a_leap_after_the_last_sighting_excuses_only_the_poses_beyond_it_and_only_its_size():
    log = (ride := Ride("none", beyond="nothing")).logs[0]
    ride.logs[0] = log = renumbered([m for m in log if not (isinstance(m, Sighting) and m.pose > 50)])
    next(m for m in log if isinstance(m, Odometry) and m.to == 55).value[0] += 1.0
    table = ride.table().rest()

    def holds(before, beyond):
        [answer, peer] = ask_all(table)
        poses = answer.body.poses
        poses = replace(
            poses,
            covariances=poses.covariances * np.where(poses.ids < 55, before, beyond)[:, None, None] ** 2,
        )
        answers = [replace(answer, body=replace(answer.body, poses=poses)), peer]
        return promises.converged_in(review(Auditor(table.logs.get), answers, table.acknowledged, None)).held

    assert [holds(1.0, 1.0), holds(2.0, 1.0), holds(1.0, 5.0)] == [True, False, False]


def test_three_true_closures_win_against_odometry_that_understates_its_noise():
    assert faults(Lap(understated=10, every=20, seed=1)) == []
