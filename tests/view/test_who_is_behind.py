"""The live page's list of who is behind, and its ages, where a status alone would mislead."""

import json
import os
import signal
import urllib.request

import pytest

from driftmap import Fleet
from driftmap.formats import open_source
from tests.fleet.support import corridor, eventually, read_json
from tests.view.browser import DRAWN, find, until, until_it_says
from tests.view.mock_fleet import MockFleet, small_mine
from tests.view.test_honest_page import ONE_GROUP
from tests.view.test_live_page import page_of

ROBOTS = range(12)


def working_fleet(age_s):
    """Each robot has just stored a measurement, and its status gives all its peers that age."""
    fleet = MockFleet(open_source("demo", overrides=ONE_GROUP | {"duration_s": 400}), 350.0)
    for robot in ROBOTS:
        fleet.statuses[robot] = {"state": "catching_up", "own_age_s": 0.0, "peer_ages_s": ages(robot, age_s)}
    return fleet


def ages(robot, age_s):
    return {peer: age_s for peer in ROBOTS if peer != robot}


def listed(tab):
    return tab.locator("#behind button").all_text_contents()


def test_robots_that_merely_solve_seldom_are_not_behind(tab):
    fleet = working_fleet(2.0)
    for robot, age_s, fresh_s in (3, 75.0, 10.0), (4, 300.0, 17.0), (5, 40.0, 40.0):
        fleet.statuses[robot]["peer_ages_s"], fleet.fresh_ages_s[robot] = (
            ages(robot, age_s),
            ages(robot, fresh_s),
        )
    fleet.statuses[6] |= {"state": "settled", "peer_ages_s": ages(6, 90.0)}
    with fleet.page() as url:
        tab.goto(url)
        eventually(lambda: fleet.calls[11, "status"] > 3 and listed(tab))
        assert listed(tab) == ["5"]
        assert {robot for robot, call in fleet.calls.copy() if call == "map"} == {3, 4, 5}


def test_a_whole_fleet_that_lags_is_behind(tab):
    with working_fleet(170.0).page() as url:
        tab.goto(url)
        until_it_says(tab, "#summary", "12 behind")
        assert "2.8 min behind" in tab.text_content("#behind")


def test_a_pause_in_the_measurements_is_no_lag(tab):
    fleet = working_fleet(200.0)
    for robot in ROBOTS:
        fleet.statuses[robot]["own_age_s"] = 200.0
    with fleet.page() as url:
        tab.goto(url)
        until_it_says(tab, "#summary", "none behind")
        fleet.now_s += 10
        for robot in ROBOTS:
            fleet.statuses[robot] |= {"own_age_s": 0.0, "peer_ages_s": ages(robot, 210.0)}
        until_it_says(tab, "#typical", "10 s")
        assert not listed(tab)


def test_robots_that_are_down_count_as_behind_and_those_not_yet_asked_do_not(tab):
    fleet = working_fleet(2.0)
    with fleet.page() as url:
        first = tab.request.get(url + "fleet").json()["standings"]
        assert first[-1]["state"] == "unasked" and "silent" not in [each["state"] for each in first]
        fleet.stopped_s, fleet.paused = {7: 100.0, 8: 100.0}, {8}
        tab.goto(url)
        until_it_says(tab, "#summary", "10 of 12 robots up · 1 radio group · 2 behind")


def test_a_robot_that_another_machine_has_cut_off_is_not_called_settled(tab):
    fleet = small_mine(**ONE_GROUP)
    fleet.quiet_for_s = 9.0
    for robot in ROBOTS:
        peers = [peer for peer in ROBOTS if peer != robot and 3 not in (peer, robot)]
        fleet.statuses[robot] = {"state": "settled", "peers": peers}
    with fleet.page() as url:
        tab.goto(url)
        until_it_says(tab, "#phase.warn", "2 radio groups")
        eventually(lambda: listed(tab) == ["3"])


def test_a_run_s_own_checks_are_not_called_faults(tab):
    fleet = small_mine()
    fleet.quiet_for_s, fleet.answered, fleet.isolated = 12.0, True, set(ROBOTS)
    with fleet.page() as url:
        tab.goto(url)
        until_it_says(tab, "#behind", "cut off by the run's own check")
        assert "own checks" in tab.text_content("#phase") and "behind" not in tab.text_content("#summary")


def test_an_unknown_robot_in_the_address_is_named(tab):
    with small_mine().page() as url:
        tab.goto(url + "#99")
        until_it_says(tab, "#outcome", "no robot 99")


def test_clients_clocks_give_true_ages_and_a_search_waits_and_a_frozen_fleet_shows(tab):
    def stamped(log, t, tags):
        return [
            each | {"t": t} | ({"landmark": each["landmark"] + tags} if "landmark" in each else {})
            for each in log
        ]

    with Fleet(robots=2) as fleet:
        tab.goto(page_of(fleet))
        until(tab, f"{DRAWN} && live.fleet?.quiet_for_s > 4")
        find(tab, "102")
        until_it_says(tab, ".controls", "no landmark 102")
        before_s = tab.evaluate("live.map.scene.now")
        fleet.robot(0).post(stamped(corridor(0.0, 3), 0.0, 0))
        fleet.robot(1).post(stamped(corridor(1.0, 3), 1.7e9, 100))
        until(tab, "live.map.scene.landmarks.sighted.length === 6")
        sighted_s, now_s = tab.evaluate("[[...live.map.scene.landmarks.sighted], live.map.scene.now]")
        assert all(before_s - 0.5 < each_s < now_s + 2 for each_s in sighted_s)
        until_it_says(tab, ".tip", "landmark 102")
        assert "no landmark" not in tab.text_content(".controls")

        pid = read_json(fleet.folder / "fleet.json")["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            tab.wait_for_selector("#phase.broken", timeout=15_000)
        finally:
            os.kill(pid, signal.SIGCONT)
        tab.wait_for_selector("#phase.held")


def lags_on_a_page_that_opens_late(fleet, robot):
    def standings():
        with urllib.request.urlopen(url + "fleet") as answer:
            return json.load(answer)["standings"]

    with fleet.page() as url:
        eventually(lambda: standings() and fleet.calls[robot, "status"] > 3)
        return [standing["lag_s"] for standing in standings()]


def test_a_robot_that_never_had_news_is_behind_by_all_the_time_that_its_peers_have_worked():
    fleet = working_fleet(2.0)
    fleet.isolated = {3}
    fleet.statuses[3] |= {"peers": [], "peer_ages_s": {}}
    assert lags_on_a_page_that_opens_late(fleet, 3)[3] == pytest.approx(350, abs=2)


def test_a_group_that_is_apart_is_behind_by_the_age_of_its_news_of_the_main_one():
    fleet = working_fleet(14.0)
    for side in range(7), range(7, 12):
        for robot in side:
            near = {peer: 14.0 for peer in side if peer != robot}
            fleet.statuses[robot] |= {"peers": [*near], "peer_ages_s": ages(robot, 180.0) | near}
    assert lags_on_a_page_that_opens_late(fleet, 11) == pytest.approx([14] * 7 + [180] * 5, abs=2)
