"""What a robot shares, and what it computes, when nothing goes wrong."""

from driftmap.engines.clustered.belief.ground import Ground
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.evidence.raw import RawRecords
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire import lineage
from driftmap.engines.clustered.wire.topics import STATE_TOPIC, topic_of
from driftmap.geometry import GROUPS
from driftmap.model.messages import SumNews
from tests.engines.clustered.fleet.table import Table, demo

SMALL = {"mine.length_m": 100, "rates.closures_per_min": 40}


def test_a_pieces_closures_need_no_increments_of_their_own():
    with_closures = Table(demo(3, **SMALL, duration_s=60)).rest()
    without = Table(demo(3, **SMALL | {"rates.closures_per_min": 0}, duration_s=60)).rest()
    assert len(with_closures.increments) < 1.35 * len(without.increments)


def test_ground_that_the_sums_hold_is_stiff_whatever_a_solve_says():
    table, holdings = Table(demo(2, **SMALL, duration_s=30)).rest(), Holdings(0)
    holdings.add([SumNews(new.sum, new.version, (new.body,)) for new in table.increments])
    ground, tags = Ground(0, holdings, RawRecords(GROUPS[2])), table.snapshot(0).landmarks
    ground.judge(tags.ids[:2].tolist(), 0.0, lambda: tags.where(tags.ids != tags.ids))
    assert ground.is_stiff
    ground.judge([10**6], 100.0, lambda: tags)
    assert not ground.is_stiff


def test_the_status_of_a_robot_that_is_never_queried_keeps_up():
    table = Table(demo(2, **SMALL | {"rates.closures_per_min": 0}, duration_s=300))
    table.run_shift()
    assert all(table.status(robot).peer_age_s < 140 for robot in table.up)


def test_the_stop_costs_each_robot_one_record_of_its_state():
    table = Table(demo(3, **SMALL | {"rates.closures_per_min": 0}, duration_s=40))
    table.run_shift()
    before = len(table.records)
    table.rest()
    assert sorted(r.owner for r in table.records[before:] if r.topic == STATE_TOPIC) == [0, 1, 2]


def test_a_robot_that_lacks_a_peers_conditional_is_not_settled(monkeypatch):
    table = Table(demo(2, **SMALL, duration_s=20))
    engine, topic = table.engine(0), topic_of(Subject.CONDITIONAL, 2)
    absorb = engine.absorb
    monkeypatch.setattr(
        engine, "absorb", lambda change: absorb(change.where(lambda r: (r.owner, r.topic) != (1, topic)))
    )
    table.run_shift()
    table.run_for(10.0)
    assert [table.status(robot).settled for robot in table.up] == [False, True]


def test_only_two_neighbours_are_given_its_last_mark():
    table = Table(demo(5, **SMALL | {"rates.closures_per_min": 0}, duration_s=25))
    table.run_shift()
    before = len(table.letters)
    table.rest()
    confided = [x for x in table.letters[before:] if x.channel == lineage.CHANNEL]
    assert sorted(x.sender for x in confided) == sorted([*table.up] * 2)
    assert all((said := lineage.Attestation.from_bytes(x.body)).trail and said.mark for x in confided)
