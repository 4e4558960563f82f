"""Two groups that work apart, and meet as the measurements stop."""

import random

import pytest
from msgspec.structs import replace

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from driftmap.model.source import LinkEvent
from tests.engines.clustered.fleet.table import Table, logs_in

SIDE = {0, 1}


def apart(scenario, **overrides):
    table = Table(logs_in(open_source(scenario, robots=6, overrides={"duration_s": 90} | overrides)))
    table.at(30.0, lambda: table.partition(SIDE))
    table.run_shift()
    return table


@pytest.mark.parametrize("scenario", ["shift", "portal-only", "levels"])
def test_everyone_has_the_whole_map_soon_after(scenario):
    table = apart(scenario)
    table.heal()
    table.rest().assert_exact(within_m=0.008, within_rad=0.001)
    before = table.snapshot(0)
    table.reboot(0)
    table.rest().assert_same(before)


def test_an_untagged_path_is_in_no_sum_and_crosses_all_the_same():
    table = apart("untagged", **{"tags.untagged": 1.0})
    table.heal()
    table.rest().assert_exact(within_m=0.008, within_rad=0.001)
    assert [table.status(robot).engine["sums"] for robot in table.up] == [0] * 6
    assert not table.increments


def test_nothing_is_counted_twice_while_the_difference_trickles_in():
    table, sizes = apart("shift"), set()
    auditor = Auditor(table.logs.get)
    table.set_link(LinkEvent(table.now_s, 1, 2, up=True, kbps=4))
    for a, b in [(a, b) for a in SIDE for b in range(2, 6) if (a, b) != (1, 2)]:
        table.set_link(LinkEvent(table.now_s, a, b, up=False))
    table.heal()
    for _ in range(300):
        table.run_for(0.1)
        if (size := table.status(0).engine.get("measurements")) is None or size in sizes:
            continue
        sizes.add(size)
        if len(sizes) == 2:
            table.reboot(0)
        finding = auditor.examine(table.snapshot(0))
        assert finding.faults == []
        assert finding.smallest_ratio >= 1
        assert finding.worst_m < 0.02
    assert len(sizes) > 2
    table.rest().assert_exact(within_m=0.008, within_rad=0.001)


@pytest.mark.parametrize("scenario", ["shift", "portal-only", "outliers", "tight-closures"])
def test_error_bars_stay_honest_in_any_order_and_across_restarts(scenario):
    """Links are slow by different amounts. The robots take a break in mid-shift, and then measure on."""
    chance = random.Random(scenario)
    logs = logs_in(open_source(scenario, robots=4, seed=1, overrides={"duration_s": 70}))
    break_at_s, break_s = chance.uniform(30, 60), chance.uniform(3, 25)
    logs = {r: [replace(m, t=m.t + break_s * (m.t > break_at_s)) for m in log] for r, log in logs.items()}
    pairs = [(a, b) for b in range(4) for a in range(b)]
    stormy = [LinkEvent(0.0, *pair, True, 0.2, 0.2, 0.5, delay=chance.uniform(0, 2)) for pair in pairs]
    table, auditor = Table(logs, stormy), Auditor(logs.get)
    while table.now_s < 70 + break_s:
        table.run_for(6.0)
        robot = chance.randrange(4)
        if chance.random() < 0.3:
            table.reboot(robot)
        finding = auditor.examine(table.snapshot(robot))
        assert finding.faults == []
        assert finding.smallest_ratio >= 1
        assert finding.worst_m < 0.03, (finding.worst_m, finding.worst_at)
    for pair in pairs:
        table.set_link(LinkEvent(table.now_s, *pair, up=True))
    table.rest().assert_exact(within_m=0.005, within_rad=0.001)
