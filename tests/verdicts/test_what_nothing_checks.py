"""Mistakes that are believed, and the protection level that should bound them."""

import json

import pytest

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.geometry import GROUPS
from driftmap.outliers.selection import select
from driftmap.robot.queries import NearbyQuery
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.formats.test_trust import NOISE, steps
from tests.open_bugs import with_control
from tests.outliers import worlds
from tests.outliers.stories import belief_of
from tests.outliers.test_silent_losses import assert_protected
from tests.verdicts.mines import Camera, Mine, cruise
from tests.verdicts.told import MISSED, played, worst_sigmas


@with_control
def test_a_closure_beside_a_peers_prior_counts_in_the_protection_level(trigger):
    mine = Mine(0, 30).hang_tags(6)
    mine.drive(0, [cruise(20, 1)], Camera(reach_m=12))
    mine.drive(1, [cruise(20, 1)], Camera(reach_m=12), start_m=5)
    if trigger:
        mine.closure(0, 250, 1, 6)
    told = played(mine)
    solution = (auditor := Auditor(told.table.logs.get)).solution(told.snapshot)
    batch = auditor.protection(told.snapshot.evidence, solution)
    for tag in json.loads(told.table.query(0, NearbyQuery(250, 20.0)))["landmarks"]:
        assert tag["protection_m"] > batch.seen_from(0, 250, tag["id"]) - 1e-4, "the level is too low"


@pytest.mark.parametrize("dim", [2, pytest.param(3, marks=pytest.mark.long)])
@pytest.mark.parametrize(
    "closures",
    [
        pytest.param([(1, 6, 0, 250)], id="the peer owns it"),
        pytest.param([(0, 250 + n, 1, 2 * n) for n in range(4)], id="a crowd"),
        pytest.param([(0, 250, 1, 70)], id="it is near that prior in metres, but not in steps"),
    ],
)
def test_such_a_level_is_one_to_one_and_a_half_times_the_batchs(dim, closures):
    mine = Mine(0, 30, dim).hang_tags(6)
    for robot in 0, 1:
        mine.drive(robot, [cruise(20, 1)], Camera(reach_m=12), start_m=5 * robot)
    for ends in closures:
        mine.closure(*ends)
    told = played(mine)
    solution = (auditor := Auditor(told.table.logs.get)).solution(told.snapshot)
    batch = auditor.protection(told.snapshot.evidence, solution)
    for robot, pose in closures[0][:2], closures[0][2:]:
        for tag in json.loads(told.table.query(robot, NearbyQuery(pose, 12.0)))["landmarks"]:
            level_m = batch.seen_from(robot, pose, tag["id"])
            assert level_m - 1e-4 < tag["protection_m"] < 1.5 * level_m + 5e-4


def test_closures_that_hold_a_pose_against_its_own_prior_lower_its_levels():
    """The margin is 1.2. Without those closures a level would be 1.29 times the batch's."""
    mine = Mine(0, 30).hang_tags(6)
    for robot in 0, 1:
        mine.drive(robot, [cruise(20, 1)], Camera(reach_m=12), start_m=5 * robot, prior=False)
        mine.prior(robot, 0, 0.005, 0.001)
    for pose in range(2, 14):
        mine.closure(1, pose, 0, 98 + pose)
    told = played(mine)
    solution = (auditor := Auditor(told.table.logs.get)).solution(told.snapshot)
    batch = auditor.protection(told.snapshot.evidence, solution)
    tags = json.loads(told.table.query(1, NearbyQuery(10, 12.0)))["landmarks"]
    assert tags and all(1 < x["protection_m"] / batch.seen_from(1, 10, x["id"]) < 1.25 for x in tags)


def test_a_false_survey_beside_a_local_frame_in_space_fits_as_a_true_one_would_and_is_protected():
    """It is 12 cm off. The other evidence is that of a mine whose tag is there, so no cover can be owed."""
    group = GROUPS[3]
    claims, [false], tags = worlds.world(group, 21, ["survey"])
    used, rest = (select(Problem(group, some)) for some in (claims, [x for x in claims if x is not false]))
    assert (used.cost - rest.cost) * gate(group.dof) < gate(group.dim, 0.25)
    assert worlds.worst_sigmas(belief_of(group, claims), tags) > 6
    assert_protected(group, 21, ["survey"])


@pytest.mark.parametrize("has_vertices", [True, False])
def test_a_false_edge_into_a_later_drive_places_nothing_wrongly(tmp_path, has_vertices):
    places = [(pose % 20, 30 * (pose // 20)) for pose in range(40)]
    vertices = "".join(f"VERTEX_SE2 {n} {x} {y} 0\n" for n, (x, y) in enumerate(places)) * has_vertices
    edges = f"{steps(0, 19)}{steps(20, 39)}EDGE_SE2 5 20 0 1.5 0 {NOISE}\n"
    (path := tmp_path / "a.g2o").write_text(vertices + edges)
    table = Table(logs_in(open_source(path, robots=1))).rest()
    assert worst_sigmas(table.engine(0).poses(0, 39, 1), places) < 6, MISSED
