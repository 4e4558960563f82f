"""One tag places a vehicle, if its sightings and its survey give its whole pose."""

import dataclasses
import json
import random

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.stats import chi2

from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.checks.contests import sway_by_a_vote_m
from driftmap.audit.checks.queries import examine_queries
from driftmap.engines.clustered.wire.topics import ROTATION_TOPICS
from driftmap.formats import open_source
from driftmap.gaussian.readings import as_points
from driftmap.model.measurements import PosePrior, Survey
from driftmap.robot.queries import RobotsQuery
from driftmap.virtual.questions import ask, planner_queries
from driftmap.virtual.run import simulate
from driftmap.virtual.trial import Case, Trial, case_for
from driftmap.virtual.worlds import world_for
from tests.engines.clustered.fleet.table import Table, demo, renumbered
from tests.engines.clustered.fleet.tag_poses import HZ, Bay

both = pytest.mark.parametrize("dim", [2, 3])


def placed(bay, table, robot=0):
    """The squared sigmas by which its newest pose is off, and the sigma of its position."""
    answer = table.pose(robot)
    assert answer.frame == "mine"
    covariance, dim = np.array(answer.covariance), bay.group.dim
    return *bay.misses(answer.id, np.array(answer.mean), covariance), covariance[:dim, :dim].trace() ** 0.5


def assert_placed(bay, table, within_m=0.2):
    *misses, sigma_m = placed(bay, table)
    assert max(misses) < 20
    assert sigma_m < within_m


def rotations(table, robot=0):
    """The seqs of those that are used, and of those that are rejected."""
    rows = table.snapshot(robot).evidence.rotations
    return (rows[rows[:, 2] == is_used, 1].tolist() for is_used in (1, 0))


def flooded(table):
    return {(x.owner, x.first) for x in table.records if x.topic in ROTATION_TOPICS}


@both
def test_a_parked_vehicle_is_placed_within_a_second_and_its_error_bars_hold(dim):
    found = []
    for seed in range(50):
        bay = Bay(dim, seed)
        table = Table({0: renumbered([bay.survey(), *bay.log(1.0)])})
        table.run_until(1.0)
        found.append(placed(bay, table))
    of_position, of_rotation, sigmas_m = np.array(found).T
    for misses, size in (of_position, dim), (of_rotation, 2 * dim - 3):
        assert (misses < chi2.ppf(0.95, size)).sum() >= 45  # Fewer has a chance of 4%, at exactly 95%.
        assert 0.5 < misses.mean() / size < 1.3
    assert sigmas_m.max() < 0.15


@both
def test_one_look_is_enough(dim):
    bay = Bay(dim, 0)
    table = Table({0: renumbered([bay.survey(), *bay.log(1 / HZ)])}).rest()
    assert_placed(bay, table, 0.4)
    table.assert_exact()


@both
def test_the_survey_may_come_later_and_from_a_peer(dim):
    bay = Bay(dim, 1)
    table = Table({0: bay.log(8.0, sees=lambda pose, _: pose < 60, speed_m_s=0.2), 1: []}).rest()
    assert table.pose(0).frame == "robot:0:0"
    assert not flooded(table)
    table.give(1, [bay.survey()])
    assert_placed(bay, table.rest())
    table.assert_exact()
    assert json.loads(table.query(1, RobotsQuery()))["robots"][0]["frame"] == "mine"
    queries = planner_queries(table, ask(table, 0), random.Random(0))
    findings = [*examine_queries(Auditor(table.logs.get), [*queries])]
    assert {(x.compared, x.near, *x.faults, *x.misstated) for x in findings} == {(True, True)}
    streamed = Auditor(table.logs.get, limits=Limits(plain_measurements=0)).examine(table.snapshot(0))
    assert streamed.compared
    assert streamed.near
    assert streamed.faults == []


@both
def test_flips_are_rejected_and_their_positions_kept(dim):
    bay = Bay(dim, 2)
    log = renumbered([bay.survey(), *bay.log(1.0, flips=lambda pose, _: pose in (0, 3))])
    table = Table({0: log})
    for turn in range(1, 11):  # No quick answer goes on from the first look alone.
        table.run_until(turn / 10)
        if table.acknowledged[0] > 1:
            table.pose(0)
    assert_placed(bay, table)
    used, flipped = rotations(table.rest())
    assert [log[seq].pose for seq in flipped] == [0, 3]
    assert len(used) == 14
    assert not len(table.snapshot(0).evidence.rejected)
    table.assert_exact()


@both
@pytest.mark.parametrize(("looks", "flipped"), [(2, 1), (16, 11)])
def test_a_narrow_vote_is_covered(dim, looks, flipped):
    bay = Bay(dim, 3)
    log = bay.log(looks / HZ, flips=lambda pose, _: pose < flipped)
    table = Table({0: renumbered([bay.survey(), *log])}).rest()
    assert max(placed(bay, table)[:2]) < 8
    assert table.status(0).conflicts


def test_and_the_audit_allows_for_that():
    settings = {"duration_s": 4, "tags.model": "pose", "control.survey": "one", "control.priors": 0.0}
    run = simulate(
        open_source("demo", robots=1, overrides=settings | {"outliers.flipped_tags": 0.4}), settle_s=5
    )
    assert run.fleet.status(0).conflicts
    assert False not in [promise.held for promise in run.report.promises], run


@both
@pytest.mark.parametrize("tags", [1, 2])
def test_but_only_where_no_other_surveyed_tag_is_in_the_frame(dim, tags):
    bay = Bay(dim, 4, tags=tags)
    looks = bay.log(1.0, flips=lambda pose, tag: not tag and pose % 3 == 0)
    table = Table({0: renumbered([*map(bay.survey, range(tags)), *looks])}).rest()
    auditor, snapshot = Auditor(table.logs.get), table.snapshot(0)
    assert (sway_by_a_vote_m(auditor, snapshot.evidence, auditor.solution(snapshot)) > 0) == (tags == 1)


@both
def test_a_flip_in_every_look_gives_way_to_a_second_tag(dim):
    bay = Bay(dim, 4, tags=2)
    log = bay.log(3.0, flips=lambda _, tag: not tag, sees=lambda pose, tag: not tag or pose >= 57)
    table = Table({0: renumbered([bay.survey(0), bay.survey(1), *log])}).rest()
    assert_placed(bay, table)
    evidence = table.snapshot(0).evidence
    assert not len(evidence.rejected)
    assert not len(evidence.anonymous)
    table.assert_exact()


@both
def test_a_superseding_survey_turns_the_vehicle(dim):
    bay = Bay(dim, 5)
    true = bay.survey()
    turned = bay.group.retract(np.array(true.value), np.eye(bay.group.dof)[-1])
    table = Table({0: renumbered([replace(true, value=turned.tolist()), *bay.log(1.0)])}).rest()
    table.give(0, [replace(true, supersedes=True)])
    assert_placed(bay, table.rest())
    table.assert_exact()


def test_the_rotations_outlast_a_restart_and_a_lost_disk():
    bay = Bay(3, 6)
    table = Table({0: renumbered([bay.survey(), *bay.log(3.0)]), 1: []}).rest()
    before, sent = table.snapshot(0), flooded(table)
    table.reboot(0)
    table.rest().assert_same(before)
    table.kill(0)
    table.wipe(0)
    table.restart(0)
    table.rest().assert_same(before)
    assert flooded(table) == sent


def test_a_long_stand_floods_few_and_stays_placed():
    bay = Bay(2, 7)
    table = Table({0: renumbered([bay.survey(), *bay.log(200.0)]), 1: []}).rest()
    assert len(flooded(table)) <= 22 + 200 / 30
    assert_placed(bay, table)
    table.assert_exact()


@both
def test_no_rotation_is_flooded_that_could_not_place_the_vehicle(dim):
    bay, dof = Bay(dim, 8), 3 * dim - 3
    survey, log = bay.survey(), bay.log(1.0)
    prior = PosePrior(seq=0, t=0.0, pose=0, value=bay.start.tolist(), sigma=[0.02] * dof)
    loose = [0.03] * dim + [1e6] * (dof - dim)
    for frame, some in [
        ("mine", [survey, prior, *log[1:]]),
        ("robot:0:0", [*as_points(bay.group, [survey]), *log]),
        ("robot:0:0", [replace(survey, sigma=loose), *log]),
        ("robot:0:0", [survey, *(replace(m, sigma=loose) if hasattr(m, "model") else m for m in log)]),
    ]:
        table = Table({0: renumbered(some)}).rest()
        assert (table.pose(0).frame, flooded(table)) == (frame, set())
        table.assert_exact()


@both
def test_path_with_poses_is_summed_as_that_with_positions_is(dim):
    settings = {"dimension": dim, "duration_s": 60, "tags.model": "pose", "outliers.flipped_tags": 0.2}
    logs = demo(2, **settings, **{"control.survey": "spaced", "control.priors": 1.0})
    table = Table(logs).rest()
    group = Bay(dim, 0).group
    points = {
        x: [as_points(group, [m])[0] if hasattr(m, "model") else m for m in log] for x, log in logs.items()
    }
    assert any(isinstance(m, Survey) and m.model == "pose" for m in logs[0] + logs[1])
    assert table.total("sums")
    assert table.total("raw_records") == Table(points).rest().total("raw_records")
    table.assert_exact(0.01, 0.001)


def test_the_audit_faults_an_answer_that_overlooks_a_rotation():
    bay = Bay(2, 9)
    survey, log = bay.survey(), bay.log(1.0)
    answer = Table({0: renumbered([*as_points(bay.group, [survey]), *log])}).rest().snapshot(0)
    faults = Auditor({0: renumbered([survey, *log])}.get).examine(answer).faults
    assert faults == ["leaves pose 0 in a local frame, though tag 0 places it"]


@both
def test_looks_at_a_tag_do_not_check_its_survey(dim):
    bay = Bay(dim, 2)
    table = Table({robot: renumbered([*[bay.survey()] * (not robot), *bay.log(2.0)]) for robot in range(3)})
    joint = table.rest().engine(0).joint([0], [], None)
    assert len(table.snapshot(0).evidence.rotations) > 30
    assert np.isinf(joint.each(np.array([0])).protection_m).all()


def test_rotations_that_went_with_an_archive_are_found_again_in_summed_path():
    world = world_for(53400026)
    alone = {"control.priors": 0.0, "control.survey": "one", "tags.model": "pose"}
    case = Case(dataclasses.replace(world, settings=world.settings | alone), case_for(world.seed).episodes)
    violation = Trial(case, "clustered").run().violation
    assert violation is None, str(violation)


@both
@pytest.mark.parametrize("flipped", [(), (0, 8), (1, 5, 15)])
def test_a_rough_survey_hides_no_flip(dim, flipped):
    """Its error is the same in every look, so it can't explain why they differ."""
    bay = Bay(dim, 2)
    survey = bay.survey()
    rough = replace(survey, sigma=survey.sigma[:dim] + [0.1] * (2 * dim - 3))
    log = renumbered([rough, *bay.log(1.0, flips=lambda pose, _: pose in flipped)])
    table = Table({0: log}).rest()
    assert tuple(log[seq].pose for seq in [*rotations(table)][1]) == flipped
    assert_placed(bay, table, 1.0)
    (finding,) = table.findings()  # So wide a swing is covered along its arc, by more than the batch's sigma.
    assert (finding.faults, finding.worst_m < 0.003, finding.smallest_ratio >= 1) == ([], True, True)
