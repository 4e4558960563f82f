"""What the pages show where a robot is away, down or slow to solve, or has a short name."""

import asyncio

import pytest

from driftmap import Fleet
from driftmap.formats import open_source
from tests.fleet.support import corridor, eventually
from tests.open_bugs import open_bug, with_control
from tests.view.browser import DRAWN, find, until, until_it_says
from tests.view.mock_fleet import MockFleet
from tests.view.test_live_page import page_of
from tests.view.test_robot_page import ROWS
from tests.view.test_who_is_behind import ages, working_fleet

pytestmark = pytest.mark.long  # Pages ask in real time.


@pytest.fixture(scope="module")
def deep():
    with Fleet("deep", robots=4, speed=10, overrides={"duration_s": 240}) as fleet:
        fleet.wait_until_settled()
        yield fleet


@with_control
def test_a_robot_whose_news_is_minutes_old_is_not_said_to_keep_up_while_it_solves(tab, trigger):
    fleet, solved = working_fleet(2.0), asyncio.Event()
    fleet.statuses[3]["peer_ages_s"], answer = ages(3, 300.0), fleet._answer

    async def slow_answer(request):
        if fleet.calls[3, "status"] > 8:
            solved.set()
        if trigger and request.match_info["call"] == "map":
            await solved.wait()
        return await answer(request)

    fleet._answer = slow_answer
    with fleet.page() as url:
        tab.goto(url + "#3")
        eventually(lambda: fleet.calls[3, "status"] > 5)
        state = tab.text_content("#state")
        eventually(solved.is_set)
    assert state != "keeping up", "it is said to keep up"


@with_control
def test_a_control_room_warns_when_every_vehicle_is_out_of_reach(tab, trigger):
    with Fleet(robots=3 if trigger else 2) as fleet:
        fleet.robot(1).post(corridor(0.0, 5))
        fleet.wait_until_settled()
        fleet.fault("isolate", 1)
        tab.goto(fleet.urls[0])
        until_it_says(tab, "#summary", "1 vehicle · 1 out of reach")
        until(tab, "live.status.settled")
        assert tab.locator("#phase.warn").count(), "its header is green"


def test_a_control_room_says_that_it_lists_only_those_it_has_heard_of(tab):
    with Fleet(robots=3) as fleet:
        fleet.fault("isolate", 2)
        for robot in 1, 2:
            fleet.robot(robot).post(corridor(float(robot), 5))
        tab.goto(fleet.urls[0])
        until_it_says(tab, "#summary", "1 vehicle")
        assert "heard" in tab.text_content("#summary"), "the list passes for whole"


@with_control
def test_find_takes_a_relays_label(tab, deep, trigger):
    tab.goto(page_of(deep))
    until(tab, "live.map.scene.robots.some(robot => robot.label === 'R1')")
    find(tab, "R1" if trigger else "robot 10001")
    assert tab.evaluate("live.picked.robot") == "10001", "another robot is picked"


@open_bug("a ramp is taken for a level", "a robot's page guesses levels from the heights of its tags")
def test_the_control_room_finds_no_level_that_the_live_page_lacks(tab, deep):
    tab.goto(page_of(deep))
    true_m = [level["middle"] for level in tab.evaluate("DATA.ground.levels")]
    tab.goto(deep.urls[10_000])
    until(tab, f"{DRAWN}?.landmarks")
    for name in tab.locator("[name=level] option").all_text_contents()[1:]:
        height_m = float(name.split()[-2])
        assert min(abs(height_m - each) for each in true_m) < 5, f"a ramp is taken for a level: {name}"


@with_control
def test_a_survey_does_not_make_a_robots_own_pose_look_fresh(tab, trigger):
    with Fleet(robots=1) as fleet:
        fleet.robot(0).post(log := corridor(0.0, 5))
        eventually(lambda: fleet.robot(0).status().own_age_s > 20)
        if trigger:
            survey = {"kind": "survey", "landmark": 99, "value": [0, 0], "sigma": [0.01, 0.01]}
            fleet.robot(0).post([survey | {"seq": len(log), "t": 20.0}])
        tab.goto(fleet.urls[0])
        [(_, age, *_)] = until(tab, ROWS)
        assert float(age.removesuffix(" s")) >= 20, "the pose is called fresh"


@with_control
def test_picking_a_robot_that_is_down_keeps_the_levels_and_the_view(tab, trigger):
    fleet = MockFleet(open_source("levels", overrides={"duration_s": 20}), 10.0)
    fleet.stopped_s = {1: 5.0} if trigger else {}
    with fleet.page() as url:
        tab.goto(url)
        until(tab, f"{DRAWN}?.landmarks && live.map.choices.view === 'tilted'")
        find(tab, "robot 1")
        until(tab, f"live.picked.{'belief' if trigger else 'landmarks'} && !live.map.stale")
        assert tab.evaluate("live.map.choices.view") == "tilted", "the view is lost"


@with_control
def test_a_fleet_of_one_that_is_cut_off_is_not_called_settled(tab, trigger):
    with Fleet(robots=1 if trigger else 2) as fleet:
        fleet.robot(0).post(corridor(0.0, 5))
        fleet.fault("isolate", 0)
        fleet.wait_until_settled()
        tab.goto(page_of(fleet))
        until(tab, "live.fleet?.standings.every(({state}) => ['settled', 'behind'].includes(state))")
        assert tab.text_content("#phase") != "settled", "it is called settled"
