"""The full-size benchmarks are too long to try often, so their settings are checked here."""

from types import SimpleNamespace

import pytest

from benchmarks.full_size.cases import CASES, robot_on_tightest_cut, settings_of
from driftmap.model.source import LinkEvent
from driftmap.world import load_scenario


def test_the_case_deep_is_that_scenario_unchanged():
    assert (CASES["deep"].scenario, settings_of(CASES["deep"], {}, seed=1)) == ("deep", {})


@pytest.mark.parametrize("name", [name for name in CASES if name not in ("deep", "by-the-hour")])
def test_a_case_keeps_the_rates_noise_and_outliers_of_underfold(name):
    case, underfold = CASES[name], load_scenario("underfold")
    scenario = load_scenario(case.scenario, case.settings)
    for section in "rates", "noise", "outliers", "control":
        assert getattr(scenario, section) == getattr(underfold, section)


def test_the_robot_is_killed_as_the_measurements_stop():
    settings = settings_of(CASES["cut-killed"], {"robots": "30", "duration_s": "20"}, seed=1)
    scenario = load_scenario("underfold", settings)
    assert [(scenario.time_of(fault.t), fault.do) for fault in scenario.faults.script] == [(20, "kill")]


def test_the_chosen_robot_is_on_the_narrowest_way_and_does_not_split_the_fleet():
    rooms = [(a, b) for first in (0, 6) for a in range(first, first + 6) for b in range(first, a)]
    doors = [(4, 6), (5, 6), (5, 7)]
    links = [LinkEvent(0.0, a, b, True) for a, b in rooms + doors]
    assert robot_on_tightest_cut(SimpleNamespace(robots=range(12), links=lambda: links)) in (5, 6)


def test_a_whole_shift_restarts_the_same_robots_early_and_late_and_ends_with_a_partition():
    scenario = load_scenario("underfold", settings_of(CASES["8-hours"], {}, seed=1))
    restarts = [(scenario.time_of(f.t), f.robot) for f in scenario.faults.script if f.do == "restart"]
    early, late = ({r for t, r in restarts if abs(t - middle_s) < 300} for middle_s in (900, 27900))
    assert early == late and len(early) == len(restarts) / 2 == 8
    assert [(scenario.time_of(p.from_s), scenario.time_of(p.until_s)) for p in scenario.partitions] == [
        (28500, 28800)
    ]


def test_the_hourly_case_adds_misread_tags_a_death_and_the_same_restarts_in_every_hour():
    scenario = load_scenario("underfold", settings_of(CASES["by-the-hour"], {}, seed=1))
    underfold = load_scenario("underfold", {"outliers.misread_tags": "0.003"})
    for section in "rates", "noise", "outliers", "control":
        assert getattr(scenario, section) == getattr(underfold, section)
    faults = scenario.faults.script
    hours = [[f.robot for f in faults if f.do == "restart" and f.t // 3600 == hour] for hour in range(8)]
    assert hours == [[2, 14, 26, 39]] * 8
    assert [f.robot for f in faults if f.do == "kill"] == [1]
