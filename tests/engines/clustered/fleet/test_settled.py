"""What a robot's status says is true of its belief and of its peers, though nobody asks it for a map."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Sighting, Survey
from driftmap.model.source import LinkEvent
from driftmap.outliers.map_graph import MapGraph
from driftmap.robot.front import Front
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table, demo, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure, located
from tests.open_bugs import open_bug


def in_a_row(logs, kbps=100):
    return Table(
        logs, [LinkEvent(0.0, robot, robot + 1, up=True, kbps=kbps) for robot in range(len(logs) - 1)]
    )


def untagged(poses, seed):
    return renumbered([m for m in located(poses, seed) if not isinstance(m, Sighting)])


def settled_for_s(table, robot, seconds):
    start_s = table.now_s
    while table.status(robot).settled and table.now_s < start_s + seconds:
        table.run_for(0.1)
    return table.now_s - start_s


def test_a_peer_whose_engine_is_held_up_is_not_done_once_it_acknowledges(monkeypatch):
    log = located(400, 0)
    table = in_a_row({0: log[:300], 1: [], 2: []}).rest()
    due = Front.handover_s.fget
    monkeypatch.setattr(Front, "handover_s", property(lambda front: due(front) if front.robot else 1e9))
    table.give(0, log[300:])
    assert settled_for_s(table, 2, 20.0) < 3
    table.run_for(10.0)
    assert not table.status(2).settled
    monkeypatch.undo()
    table.rest().assert_exact()


def test_a_peer_that_is_catching_up_after_a_start_is_not_done():
    log = located(400, 0)
    table = in_a_row({0: log[:300], 1: [], 2: []}, kbps=3).rest()
    table.kill(0)
    table.give(1, untagged(15000, 1))
    table.run_for(120.0)
    assert table.status(2).settled
    table.restart(0)
    table.give(0, log[300:])
    while 0 not in table.status(2).peers:
        table.run_for(0.1)
    said = []  # Whether robot 2 is settled, every 0.1 s, for as long as robot 0 is catching up.
    while table.engine(0).progress().reason == "it is hearing what its neighbours hold":
        said.append(table.status(2).settled)
        table.run_for(0.1)
    # So thin a link can drop for a moment, which ends that stage before robot 0 has shared anything.
    while table.engine(2).evidence().included[0].max() < len(log) - 1:
        said.append(table.status(2).settled)
        table.run_for(0.1)
    assert len(said) > 100 and not any(said[29:])


def test_what_a_settled_robot_has_heard_outlasts_a_power_loss():
    table = Table({0: untagged(600, 0), 1: []})
    while not (table.status(1).settled and table.status(1).engine.get("measurements")):
        table.run_for(0.05)
    before = table.snapshot(1)
    table.kill(0)
    table.power_loss(1)
    table.restart(1)
    assert lost(before, table.rest().snapshot(1)) == {}


def with_twin_tags(poses, at_once):
    log = located(poses, 0, at_once=at_once)
    return [replace(m, landmark=1) if isinstance(m, Sighting) and m.landmark == 5 else m for m in log]


def test_a_settled_status_has_the_disputes_and_ages_of_the_map():
    table = Table({0: with_twin_tags(1200, at_once=True), 1: []}).rest()
    status = table.status(1)
    assert (status.disputed, status.peer_age_s) == ([1], table.snapshot(1).peer_age_s)


def test_a_parked_robots_status_keeps_up_with_a_peer_that_never_rests():
    table = Table({0: with_twin_tags(2000, at_once=False), 1: []})
    table.run_for(95.0)
    assert table.status(1).disputed == [1]
    assert table.status(1).peer_age_s < 30


def test_the_solve_at_rest_is_made_once_and_serves_the_next_query(monkeypatch):
    table, found, solved = Table({0: located(600, 0), 1: []}), MapGraph._found, []
    monkeypatch.setattr(
        MapGraph, "_found", lambda graph, *given: solved.append(graph) or found(graph, *given)
    )
    table.rest().run_for(60.0)
    table.snapshot(1)
    assert solved.count(table.engine(1)._mapper._believer._graph) == 1


@pytest.mark.parametrize("is_raw", [False, True])
def test_the_same_measurements_after_a_wipe_are_no_younger(is_raw):
    table = Table({0: untagged(600, 0) if is_raw else located(600, 0, at_once=False), 1: []}).rest()
    table.run_for(30.0)
    before, asked_s = table.snapshot(1), table.now_s
    table.wipe(0)
    table.isolate(0)
    table.restart(0)
    table.run_for(10.0)
    table.reboot(1)
    table.heal()
    table.run_for(10.0)
    after = table.rest().snapshot(1)
    assert after.peer_age_s == pytest.approx(before.peer_age_s + table.now_s - asked_s, abs=0.1)


@pytest.mark.parametrize(
    ("name", "value", "said"), [("converged", False, "converged"), ("loose", 2, "loosely")]
)
def test_a_solve_that_went_wrong_is_not_settled(name, value, said, monkeypatch):
    def spoilt(graph, *given, found=MapGraph.belief):
        setattr(belief := found(graph, *given), name, value)
        return belief

    monkeypatch.setattr(MapGraph, "belief", spoilt)
    table = Table({0: located(300, 0)})
    table.run_for(30.0)
    assert table.status(0).state == "stalled"
    assert said in table.status(0).reason


def test_a_map_that_surveys_hold_too_loosely_to_solve_for_is_not_settled_in_the_mine():
    surveys = [
        Survey(seq=0, t=0.0, landmark=x, value=tag_at(2, x).tolist(), sigma=[1e6, 1e6]) for x in (0, 2)
    ]
    table = Table({0: renumbered([*surveys, *drive(2, 300)])})
    table.run_for(45.0)
    tags = table.snapshot(0).landmarks
    is_honest = (tags.covariances[np.array(tags.frames) == "mine", 0, 0] > 1e11).all()
    assert is_honest or table.status(0).state == "stalled"


def test_a_peers_clock_that_was_ahead_for_a_moment_does_not_keep_its_evidence_young():
    table = Table({0: located(600, 0, at_once=False), 1: []})
    table.at(29.0, lambda: table.jump_clock(0, 3600.0))
    table.at(31.0, lambda: table.jump_clock(0, -3600.0))
    table.rest().isolate(1)
    table.run_for(300.0)
    assert 300 < table.snapshot(1).peer_age_s == table.status(1).peer_age_s < 310


def closure_to_a_cut_log(log, kept=70):
    """Robot 1 has shared raw path, and comes back on a disk that has only the start of the piece."""
    table = Table({0: located(100, 0), 1: log[:kept]}).rest()
    disk = table.backup(1)
    disk.archive = type(disk.archive)()
    table = Table({0: located(100, 0), 1: log}).rest()
    table.restore(1, disk, feed_again=False)
    table.restart(1)
    table.give(0, [replace(closure(50, 1, 50, [0, 0, 0]), trusted=True)])
    table.run_for(30.0)
    return table


def test_a_closure_inside_a_raw_piece_with_tags_is_used_though_its_end_is_lost(monkeypatch):
    monkeypatch.setattr("driftmap.engines.clustered.path.planner.is_hinged", lambda summand: True)
    log = located(200, 1)
    table = closure_to_a_cut_log(log, kept=next(m.seq for m in log if getattr(m, "to", 0) == 55)).rest()
    assert table.included(0)[0] == [[0, len(table.logs[0]) - 1]]
    assert table.findings()[0].worst_m < 0.001


def test_that_closure_is_used_since_its_pose_is_still_in_the_log():
    table = closure_to_a_cut_log(untagged(200, 1))
    assert table.included(0)[0] == [[0, len(table.logs[0]) - 1]]


@open_bug("the letters grow", "each closure that waited costs its own ask, answer and fit")
def test_the_letters_after_a_time_apart_follow_the_map_and_not_that_time():
    def sent_after(seconds):
        table = Table(demo(2, duration_s=seconds, **{"mine.length_m": 60, "rates.poses_per_s": 5}))
        table.at(10.0, lambda: table.isolate(1))
        table.rest().letters.clear()
        table.heal()
        table.run_for(5.0)
        return sum(len(letter.body) for letter in table.rest().letters)

    assert sent_after(240) < 1.5 * sent_after(60), "the letters grow"
