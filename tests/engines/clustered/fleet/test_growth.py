"""Work and bytes that should not follow the length of the shift or the size of the map."""

from unittest.mock import patch

import pytest

from driftmap.engines.clustered.identity.checksums import Checksums
from driftmap.engines.clustered.path.candidate import Screener
from driftmap.engines.clustered.path.planner import Planner
from driftmap.formats import open_source
from driftmap.outliers.map_graph import MapGraph
from tests.engines.clustered.fleet.table import Table, demo, logs_in
from tests.open_bugs import open_bug

SMALL = {"mine.length_m": 80, "mine.tunnel_m": 40, "rates.speed_m_s": 2, "rates.poses_per_s": 5}


def counting(owner, name):
    return patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


def test_a_piece_is_screened_once():
    logs = logs_in(open_source("underfold", robots=3, seed=3, overrides={"duration_s": 60}))
    with counting(Planner, "_summed") as pieces, counting(Screener, "screened") as screenings:
        Table(logs).rest()
    assert 10 < pieces.call_count <= screenings.call_count < 1.25 * pieces.call_count


def test_a_start_checks_the_marks_of_only_the_newest_lives_against_the_log():
    table, checks = Table(demo(2, **SMALL, duration_s=110)), []
    for second in range(20, 110, 20):
        table.run_until(second)
        with counting(Checksums, "at") as calls:
            table.reboot(0)
        checks.append(calls.call_count)
    assert 0 < checks[-1] < 1.5 * checks[1]


@open_bug("what it holds grows", "accounts grow, and a stop promotes closures")
def test_what_a_robot_holds_of_known_ground_does_not_grow_with_the_shift():
    def held_after(duration_s):
        table = Table(demo(3, **SMALL, duration_s=duration_s, **{"outliers.closures": 0.03}) | {3: []})
        table.isolate(3)
        table.rest().heal()
        table.rest()
        archive = table.hosts[3].disk.archive
        held = [*archive.live(), *(x for row in archive.sums.rows.values() for x in row)]
        return len(table.snapshot(3).landmarks.ids), sum(len(x.body) for x in held)

    (tags, early), (same_tags, late) = held_after(120), held_after(360)
    if tags != same_tags:
        pytest.fail("the ground was not known")
    assert late < 1.25 * early, "what it holds grows"


@open_bug("every robot solves", "a robot is settled only once it has solved")
def test_a_settled_fleet_can_meet_and_show_its_evidence_without_a_solve_on_each_robot():
    """As before a further shift, whose time is the number of robots times a solve of the map."""
    table = Table(demo(3, **SMALL, duration_s=20)).rest()
    with counting(MapGraph, "belief") as solves:
        for robot in table.logs:
            table.reboot(robot)
        for robot in table.rest().up:
            table.engine(robot).evidence()
    assert solves.call_count < len(table.logs), "every robot solves"
