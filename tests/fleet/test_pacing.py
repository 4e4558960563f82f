"""The steered clock, its governor, and what a long run keeps of itself, with no processes."""

import math
import random
import time
from types import SimpleNamespace

import pytest

from driftmap.fleet import needs
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.governor import Governor, Strain, strain_of
from driftmap.fleet.local.logbook import Entry, Logbook
from driftmap.fleet.local.pacing import MEAN_LAG_S, Gauge
from driftmap.fleet.plan import Layout, Plan
from driftmap.fleet.roll import Roll
from driftmap.fleet.timeline import Minute, Timeline, columns_in
from driftmap.formats import open_source
from driftmap.system.clock import Clock, Pace, Setting
from driftmap.view.timeline import timeline_plots
from tests import test_clock

real_s = test_clock.real_s


@pytest.mark.parametrize("capacities", [(10, 3), (2, 0.5), (0.5, 20)])
def test_the_speed_finds_what_the_cores_can_do_and_follows_when_that_changes(capacities):
    """The fleet works off `capacity` seconds of the shift in a real one, and lags as real robots do."""
    governor, speed, piled_s, draw = Governor(), 2.0, 0.0, random.Random(1)
    for capacity in capacities:
        speeds, lags_s = [], []
        for _ in range(400):
            piled_s = max(piled_s + speed - capacity, 0.0)
            lags_s.append(piled_s + 0.5 * (speed / capacity) ** 6 * draw.uniform(0.5, 1.5))
            speeds.append(speed := governor.next_speed(speed, lags_s[-1] / MEAN_LAG_S))
        assert 0.6 * capacity < sum(speeds[200:]) / 200 < 1.01 * capacity and max(lags_s[200:]) < 15


def test_one_machine_that_is_slow_to_wake_holds_the_others_back_only_at_its_own_limit():
    quick = [Strain(0.5, 0.1)] * 9
    assert strain_of([*quick, Strain(4.0, 0.5)]) == 0.5
    assert strain_of([*quick, Strain(16.0, 2.0)]) == 2.0
    assert strain_of([Strain(4.0, 0.5)]) == strain_of([quick[0], Strain(4.0, 0.5)]) == 4.0
    assert strain_of([]) == 0.0


def test_a_few_of_many_machines_may_fall_behind_but_not_without_bound():
    quick, starved = [Strain(0.5, 0.1)] * 46, Strain(16.0, 2.0)
    assert strain_of([*quick, *[starved] * 3]) == 0.5
    assert strain_of([*quick, *[starved] * 4]) == 2.0
    assert strain_of([*quick, Strain(400.0, 24.0)]) == 3.0


def test_a_steered_clock_never_goes_back_and_its_three_readings_keep_step(real_s):
    clock, draw = Clock(), random.Random(2)
    clock.set(Setting(Pace(), 700.0, epoch_s=5e5), -math.inf)
    real_s[0] += 1000
    assert (clock.now_s, clock.wall_s) == (700, 5e5 + 700) and clock.wait_s(701) < 1
    offset_s, was_s = clock.steady_s - 700, 700.0
    clock.set(Setting(pace := Pace(5, 1e5), 700.0, 5e5), pace.elapsed_s(700))
    for _ in range(200):
        now_s = clock.now_s
        clock.steer(Pace(draw.uniform(0.1, 50), 1e5, now_s + draw.random(), clock.pace.speed_at(now_s)))
        assert clock.now_s == pytest.approx(now_s, abs=1e-6)
        real_s[0] += draw.random()
        assert clock.now_s > was_s and clock.wall_s - clock.steady_s == pytest.approx(5e5 - offset_s)
        was_s = clock.now_s


def test_machines_turn_at_one_moment_however_late_they_hear_of_it(real_s):
    layout, pace = Layout(Plan(hosts=["a", "b"], base_port=1), range(2)), Pace(math.inf, 1e5)
    leader, follower = (Roll(layout, index, "", 60, Clock(), pace) for index in range(2))
    leader._start_clock(None)
    leader.standing.now_s = 0.0
    follower._clock.set(leader._clock.setting, leader._clock.elapsed_s - 5)
    for speed, delay_s in (30, 0.1), (3, 0.6), (50, 0.2), (1, 0.7), (20, 0.05):
        clock = leader._clock
        clock.steer(leader._leased(speed, leader.soon_s(0.75), clock.pace.speed_at(clock.now_s)))
        real_s[0] += delay_s
        follower._follow_clock(leader._hear(leader.standing), time.monotonic() - 0.3)
        real_s[0] += 3
        assert follower._clock.now_s == pytest.approx(clock.now_s, abs=1e-6)
    real_s[0] += 60
    assert follower._clock.pace.speed_at(follower._clock.now_s) == 1


def test_a_robot_that_catches_up_after_a_fault_counts_only_if_it_long_loses_ground(real_s):
    member = SimpleNamespace(state="running", changed_s=0.0)
    feeding = SimpleNamespace(stuck={}, setbacks={0: 0}, behind_s={0: 0.0})
    crew, clock = SimpleNamespace(members={0: member}), Clock()
    gauge = Gauge(SimpleNamespace(crew=crew, feeding=feeding, clock=clock), None)

    def lag_after(passed_s, behind_s, engine_s=0.0):
        real_s[0] += passed_s
        gauge._lag_s(0)
        feeding.behind_s[0], gauge._lags[0].engine_s = behind_s, engine_s
        return gauge._lag_s(0)

    assert [lag_after(1, 0), lag_after(1, 0, engine_s=9), lag_after(1, 4, engine_s=9)] == [0, 9, 13]
    member.changed_s = 3.0
    assert [lag_after(1, 900), lag_after(60, 960), lag_after(70, 1030)] == [None, None, 130]
    assert [lag_after(1, 500), lag_after(1, 1), lag_after(1, 5)] == [None, 1, 5]
    assert lag_after(1, 6) == 6
    real_s[0] += 200
    feeding.behind_s[0] = 206
    assert gauge._lag_s(0) is None


@pytest.mark.parametrize("torn", [b"\x00\x00", b"\x00" * 40, b"\x00\x00\x00\x03abcdxyz", b"\xff" * 9])
def test_a_logbook_goes_on_after_a_torn_entry(tmp_path, torn):
    folder = RunFolder(tmp_path)
    Logbook(folder).add(Entry(1.0, sent_bytes=[(0, 1, 5)]))
    with folder.logbook.open("ab") as file:
        file.write(torn)
    Logbook(folder).add(Entry(2.0, sent_bytes=[(0, 1, 7)]))
    assert [entry.at_s for entry in Logbook(folder).earlier] == [1, 2]
    assert Logbook(folder).sent_bytes() == {(0, 1): 12}


def test_a_minutes_percentiles_are_those_of_all_the_machines_calls(tmp_path):
    timeline = Timeline(path := tmp_path / "timeline.csv")
    for number, machine, count, took_ms in (1, 0, 985, 10.0), (2, 0, 1, 0.0), (1, 1, 15, 500.0):
        totals = dict.fromkeys(("measurements", "cpu_s", "harness_cpu_s", "sent_bytes"), 6.0 * (1 + machine))
        part = Minute(number, {machine: 10}, totals | {"robot_s": 600.0, "real_robot_s": 50.0}, groups=[20])
        for _ in range(count):
            part.note("acknowledge_ms", took_ms)
        timeline.add([part])
    first = {name: values[0] for name, values in columns_in(path).items()}
    assert (first["robots"], first["speed"], first["cpu_ms"]) == (20, 12, 15)
    assert (first["acknowledge_p50_ms"], first["acknowledge_p99_ms"]) == pytest.approx((10, 500), rel=0.02)
    assert math.isnan(first["query_p99_ms"]) and len(timeline_plots(path)) == 8


@pytest.mark.parametrize("at_s", [0.0, 33.3, 60.0, 99.0])
def test_a_machine_that_returns_finds_the_links_without_playing_their_past(at_s):
    shift = open_source("flapping", seed=3, overrides={"duration_s": "60"})

    def up(events):
        last = {(event.a, event.b): event for event in events if event.t <= at_s}
        return {pair for pair, event in last.items() if event.up}

    assert up(shift.links(at_s)) == up(shift.links()) != set()


@pytest.mark.parametrize(
    ("free_gb", "is_leading", "desks"),
    [(33, False, 5), (33, True, 5), (24, True, 2), (1, False, 1), (99, True, 5)],
)
def test_the_audit_of_a_whole_shift_has_no_more_processes_than_help_and_fit(
    monkeypatch, free_gb, is_leading, desks
):
    monkeypatch.setattr(needs, "core_count", lambda: 8)
    monkeypatch.setattr(needs.psutil, "virtual_memory", lambda: SimpleNamespace(available=free_gb * 1e9))

    def measurements(robot):
        return (SimpleNamespace(t=seq / 70) for seq in range(2_000_000))

    source = SimpleNamespace(robots=range(400), duration_s=28_800, measurements=measurements)
    job = SimpleNamespace(index=0, source=source, layout=SimpleNamespace(robots_on=[range(10)]))
    assert needs.desk_count(job, is_leading) == desks
