from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np
import pytest
from scipy.sparse.csgraph import connected_components, shortest_path

from driftmap.formats import open_source


def linked_at(shift, t):
    linked = np.zeros((len(shift.robots),) * 2, dtype=bool)
    for event in shift.links():
        if event.t <= t:
            linked[event.a, event.b] = linked[event.b, event.a] = event.up
    return linked


def group_sizes(shift, t):
    return sorted(np.bincount(connected_components(linked_at(shift, t))[1]).tolist())


@pytest.mark.parametrize("seed", range(3))
def test_underfold_is_the_full_size_and_ends_as_one_group_30_hops_across(seed):
    shift = open_source("underfold", seed=seed, overrides={"duration_s": 20})
    tunnels_at = np.bincount(shift.mine.ends.ravel())
    assert shift.mine.lengths_m.sum() == pytest.approx(60_000)
    assert (tunnels_at >= 3).sum() >= 100 and (tunnels_at == 1).any()
    assert len(shift.mine.ends) - len(tunnels_at) + 1 >= 30
    assert 30 <= shortest_path(linked_at(shift, 20), unweighted=True).max() < np.inf


def test_with_a_short_range_the_fleet_is_in_fragments():
    shift = open_source("underfold-fragments", overrides={"duration_s": 300})
    assert all(len(group_sizes(shift, t)) >= 10 for t in (0, 150, 300))


def test_haulage_ways_stay_far_busier_than_the_rest():
    shift = open_source("underfold", robots=100, overrides={"duration_s": 28_800})
    tunnels, _ = shift._world.routes.places(np.arange(100)[:, None], np.linspace(0, 20_000, 50))
    share, busy = shift.mine.lengths_m[shift.mine.haulage].sum() / 15_000, shift.mine.haulage[tunnels].mean()
    assert (busy / share) / ((1 - busy) / (1 - share)) == pytest.approx(5, rel=0.25)


def test_radio_goes_along_the_tunnels_and_not_through_rock():
    shift = open_source("levels", overrides={"radio.flapping": 0, "radio.range_m": 150})
    positions, linked = shift.positions(240), linked_at(shift, 240)
    apart_m = np.linalg.norm(positions[:, None] - positions, axis=2)
    a_level_apart = np.abs(positions[:, None, 2] - positions[:, 2]) > 25
    assert linked.any() and apart_m[linked].max() < 152
    assert (a_level_apart & (apart_m < 150)).any() and not linked[a_level_apart].any()


def test_a_flapping_link_drops_30_times_a_minute_and_ends_up():
    shift = open_source("flapping", overrides={"radio.range_m": 1e4, "duration_s": 60})
    drops = Counter((event.a, event.b) for event in shift.links() if not event.up)
    assert len(drops) == 66 and set(drops.values()) <= {29, 30}
    assert linked_at(shift, 60).sum() == 2 * 66


def test_outages_last_minutes_and_may_be_left_down():
    settings = {"radio": {"range_m": 1e4, "outages": 0.3, "recovers": False}, "duration_s": 1500}
    shift, by_pair = open_source("demo", overrides=settings), defaultdict(list)
    for event in shift.links():
        by_pair[event.a, event.b].append(event)
    outages_s = [b.t - a.t for events in by_pair.values() for a, b in pairwise(events) if not a.up]
    assert len(outages_s) > 30 and min(outages_s) > 80
    assert linked_at(shift, 1500).sum() / 132 == pytest.approx(0.7, abs=0.15)


def test_a_robot_rejoins_exactly_when_the_measurements_stop():
    shift = open_source("rejoin")
    assert not any(linked_at(shift, t)[1].any() for t in (60, 200, 359.99))
    assert group_sizes(shift, 360) == [12]


def test_a_split_that_never_heals_leaves_two_connected_halves():
    smaller, larger = group_sizes(open_source("split"), 300)
    assert smaller + larger == 24 and smaller >= 8


def test_the_fleet_can_be_cut_into_twenty_fragments():
    cut = [{"from_s": 1, "until_s": "never", "fragments": 20}]
    sizes = group_sizes(open_source("underfold", overrides={"duration_s": 2, "partitions": cut}), 2)
    assert len(sizes) == 20 and sizes[0] >= 10 and sizes[-1] <= 40


def test_link_events_are_in_order_and_each_changes_something():
    events, state = list(open_source("chaos").links()), defaultdict(bool)
    assert [event.t for event in events] == sorted(event.t for event in events)
    for event in events:
        assert state[event.a, event.b] != event.up
        state[event.a, event.b] = event.up


def test_random_faults_come_every_few_seconds_and_are_all_undone():
    allowed = {"up": {"kill": "dead", "pause": "paused"}, "dead": {"wipe": "dead", "restart": "up"}}
    allowed["paused"] = {"resume": "up"}
    faults, state = open_source("chaos").faults(), defaultdict(lambda: "up")
    for fault in faults:
        state[fault.robot] = allowed[state[fault.robot]][fault.do]
    assert set(state.values()) == {"up"} and faults[-1].t <= 600
    counts = Counter(fault.do for fault in faults)
    assert counts["kill"] + counts["pause"] == pytest.approx(150, rel=0.1) and counts["wipe"]


def test_a_scripted_fault_may_count_back_from_the_end():
    script = '[{t = -5, robot = 2, do = "kill"}]'
    shift = open_source("demo", overrides={"duration_s": 40, "faults.script": script})
    assert [(fault.t, fault.robot, fault.do) for fault in shift.faults()] == [(35, 2, "kill")]
