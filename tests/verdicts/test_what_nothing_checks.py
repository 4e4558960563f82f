"""Mistakes that are believed, and the protection level that should bound them."""

import json

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.robot.queries import NearbyQuery
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.formats.test_trust import NOISE, steps
from tests.open_bugs import open_bug, open_bug_with_control
from tests.outliers import worlds
from tests.outliers.stories import belief_of
from tests.verdicts.mines import Camera, Mine, cruise
from tests.verdicts.told import MISSED, played, worst_sigmas


@open_bug_with_control("the level is too low", "a closure that is a force has no stiffness")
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


@open_bug(MISSED, "it passes, and is all that places its tag in the mine's frame")
def test_a_false_survey_beside_a_local_frame_in_space_is_covered():
    claims, _, tags = worlds.world(GROUPS[3], 21, ["survey"])
    assert worlds.worst_sigmas(belief_of(GROUPS[3], claims), tags) < 6, MISSED


@open_bug(MISSED, "the same file may be of a branch, whose only edge is its odometry")
def test_a_false_edge_into_a_later_drive_places_nothing_wrongly(tmp_path):
    (path := tmp_path / "a.g2o").write_text(f"{steps(0, 19)}{steps(20, 39)}EDGE_SE2 5 20 0 1.5 0 {NOISE}\n")
    table = Table(logs_in(open_source(path, robots=1))).rest()
    places = [(pose % 20, 30 * (pose // 20)) for pose in range(40)]
    assert worst_sigmas(table.engine(0).poses(0, 39, 1), places) < 6, MISSED
