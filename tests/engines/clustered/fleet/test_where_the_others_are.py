"""`/v1/robots` has the covers that the owner has and true ages, and forgets nobody."""

import json
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.wire import lineage, terms
from driftmap.engines.clustered.wire.states import State, life_of
from driftmap.engines.clustered.wire.topics import ATTESTATION_TOPIC, RELAYED_POSES_TOPIC, STATE_TOPIC
from driftmap.exchange.summing.fetch import SumFetch
from driftmap.model.measurements import Sighting
from driftmap.robot.queries import PosesQuery
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_calibration import seen_late
from tests.engines.clustered.fleet.test_planners_covers import PRIOR, closure, spun
from tests.engines.clustered.fleet.test_pose_reports import others, surveys_at


def late_camera(log):
    closures = [closure(pose / 20 + 1, pose, pose + 5, 0.75) for pose in range(20, 480, 12)]
    return sorted([*seen_late(log), *closures], key=lambda m: m.t)


def wrong_tag_size(log):
    return [replace(m, value=[1.05 * m.value[0], m.value[1]]) if isinstance(m, Sighting) else m for m in log]


def spin_at_the_end(log):
    return spun(log, 488, 10, 1.0)


@pytest.mark.parametrize("spoilt", [late_camera, wrong_tag_size, spin_at_the_end])
def test_a_peer_covers_what_the_owner_covers(spoilt):
    logs = {
        0: renumbered([PRIOR, *surveys_at(0.0, 2, count=9)[::4], *drive(2, 500, step_m=0.15)]),
        1: renumbered(spoilt(drive(2, 500, seed=1, step_m=0.15))),
    }
    heard = others(table := Table(logs).rest(), 0)[1]
    [own] = json.loads(table.query(1, PosesQuery(499)))["poses"]
    assert (heard["id"], heard["frame"]) == (499, own["frame"])
    assert (np.diagonal(heard["covariance"]) / np.diagonal(own["covariance"])).min() > 0.9


@pytest.mark.parametrize("wrong_s", [600.0, -600.0])
def test_an_age_is_true_once_the_owners_clock_is_put_right(wrong_s):
    table = Table({0: [], 1: renumbered([PRIOR, *drive(2, 100)])})
    table.jump_clock(1, wrong_s)
    table.rest().isolate(1)
    table.jump_clock(1, -wrong_s)
    table.run_for(30)
    table.reboot(0)
    table.heal()
    table.run_for(10)
    assert others(table, 0)[1]["age_s"] == pytest.approx(table.now_s - 5, abs=1)


def explorer_behind_a_mapper():
    """Robot 1 follows robot 0, and drives on into new ground. Robots 2 and 3 only listen."""
    later = [replace(m, t=m.t + 10) for m in drive(2, 1400, seed=1, step_m=0.075, spacing_m=4.0)]
    table = Table(
        {0: renumbered([PRIOR, *drive(2, 150, step_m=0.15, spacing_m=4.0)]), 1: later, 2: [], 3: []}
    )
    table.isolate(3)
    table.run_until(38)
    assert 1 in others(table, 2)
    return table


def until_a_report_has_outrun_its_path(table):
    table.loses = lambda letter: letter.channel == terms.CHANNEL
    while not table.status(1).engine["terms_on_their_way"]:
        table.run_for(0.1)
    table.run_for(0.5)
    table.loses = lambda letter: False
    return table


def passed_on(table, robot):
    """The records in its archive that have another robot's state."""
    live = [record for record in table.hosts[robot].disk.archive.live() if record.body]
    old = [x for x in live if x.topic == ATTESTATION_TOPIC and lineage.Attestation.from_bytes(x.body).state]
    return old + [record for record in live if record.topic == RELAYED_POSES_TOPIC]


def test_a_newcomer_lists_a_vehicle_whose_last_report_came_without_its_path():
    table = until_a_report_has_outrun_its_path(explorer_behind_a_mapper())
    table.kill(1)
    table.heal()
    table.run_for(10)
    assert 1 in others(table, 3), "the vehicle is not listed"


def test_one_holder_passes_such_a_report_on_until_the_vehicle_is_back():
    table = until_a_report_has_outrun_its_path(explorer_behind_a_mapper())
    table.heal()
    table.isolate(1)
    table.run_for(15)
    assert [len(passed_on(table, robot)) for robot in (0, 2, 3)] == [1, 1, 1]
    table.heal()
    table.run_for(15)
    assert [passed_on(table, robot) for robot in table.up] == [[]] * 4


@pytest.mark.parametrize("from_s", [62, 75])  # A solve follows the report at once, or is some way off.
def test_nothing_is_passed_on_where_the_map_has_the_reports_tags(from_s):
    later = [replace(m, t=m.t + 30) for m in drive(2, 1400, seed=1, step_m=0.05, spacing_m=4.0)]
    table = Table({0: renumbered([PRIOR, *drive(2, 500, step_m=0.15, spacing_m=4.0)]), 1: later, 2: []})
    table.run_until(from_s)
    until_a_report_has_outrun_its_path(table).kill(1)
    table.run_for(15)
    assert passed_on(table, 2) == []
    assert others(table, 2)[1]["id"] > 700


def with_attestations_of_release_0_6():
    """Each holder has passed on every state of the explorer's but the last, which can't be placed."""
    table = until_a_report_has_outrun_its_path(explorer_behind_a_mapper())
    table.isolate(1)
    *earlier, _ = (x for x in table.records if (x.owner, x.topic) == (1, STATE_TOPIC) and x.first)
    life, newest = life_of(earlier[-1].first), State.from_bytes(earlier[-1].body, with_where=True)
    last = max(newest.marks)
    states = [newest._replace(marks={seq: seq % 7}) for seq in range(last - 20, last)] + [newest]
    said = [lineage.Attestation(1, life, max(x.marks.items()), x.to_bytes()) for x in states]
    for robot in 0, 2:
        table.engine(robot)._pass_on_words = lambda *_: None
        table.engine(robot)._attest(said)
        table.give(robot, [])
    table.run_for(8)
    assert len(passed_on(table, 0)) == len(passed_on(table, 2)) == 42
    return table


def test_an_upgrade_drops_old_hearsay_for_good_and_loses_no_vehicle():
    table = with_attestations_of_release_0_6()
    before = others(table, 2)[1]["id"]
    for robot in 0, 1, 2:
        table.kill(robot)
    for robot in 0, 2:
        table.lose_notes(robot)
        table.restart(robot)
    table.heal()
    table.run_for(20)
    assert [others(table, robot)[1]["id"] for robot in (0, 2, 3)] == [before] * 3
    assert all(len(passed_on(table, robot)) <= 4 for robot in (0, 2, 3))


def test_an_upgrade_keeps_all_that_is_said_of_a_robot_with_two_logs():
    table = with_attestations_of_release_0_6()
    table.heal(1)
    table.wipe(1)
    table.restart(1)
    table.run_for(20)
    before = set(passed_on(table, 2))
    table.isolate(2)
    table.reboot(2)
    assert set(passed_on(table, 2)) == before
    assert len(before) >= 42


def test_a_vehicle_stays_listed_through_any_number_of_such_reports_and_a_restart(monkeypatch):
    table = explorer_behind_a_mapper()
    ledger, take_parts = table.robot(2).front.exchange._ledger, SumFetch.take_parts
    # From here on robot 2 gets states, and no sums.
    monkeypatch.setattr(
        SumFetch, "take_parts", lambda x, *given: x._ledger is ledger or take_parts(x, *given)
    )
    table.run_until(110)
    table.isolate(2)
    before = others(table, 2)[1]
    table.reboot(2)
    table.run_for(5)
    after = others(table, 2)[1]
    assert after["id"] == before["id"] < 900
    assert after["age_s"] == pytest.approx(table.now_s - after["t"], abs=1)


def test_solves_decode_no_report_twice(monkeypatch):
    """In a large fleet that took longer than the solves themselves."""
    decoded, decode = Counter(), State.from_bytes

    def counting(body, with_where=False):
        decoded[body] += with_where
        return decode(body, with_where)

    monkeypatch.setattr(State, "from_bytes", counting)
    Table({0: drive(2, 1200), 1: []}).rest()
    assert max(count for body, count in decoded.items() if decode(body, True).where) == 1
