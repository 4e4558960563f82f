"""What the pages show where a robot is away, down or slow to solve, or has a short name."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from driftmap import Fleet
from driftmap.formats import open_source
from driftmap.view import beliefs
from tests.fleet.support import corridor, eventually
from tests.open_bugs import with_control
from tests.view.browser import DRAWN, find, until, until_it_says
from tests.view.mock_fleet import MockFleet, small_mine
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


def test_the_control_room_finds_no_level_that_the_live_page_lacks(tab, deep):
    tab.goto(page_of(deep))
    true_m = [level["middle"] for level in tab.evaluate("DATA.ground.levels")]
    tab.goto(deep.urls[10_000])
    until(tab, f"{DRAWN}?.landmarks")
    names = tab.locator("[name=level] option").all_text_contents()[1:]
    assert len(names) == len(true_m)
    for name in names:
        height_m = float(name.split()[-2])
        assert min(abs(height_m - each) for each in true_m) < 5, f"a ramp is taken for a level: {name}"


def test_nor_does_a_robot_that_must_guess_the_levels_from_its_tags(tab, deep):
    tab.goto(deep.urls[10_000])
    until(tab, f"{DRAWN}?.landmarks")
    true_m = [middle for middle, *_ in deep.robot(10_000).status().datum.levels]
    guessed = tab.evaluate("live.map.levelsOf(live.map.scene.landmarks.positions, 'a frame of its own')")
    assert [level["middle"] for level in guessed] == pytest.approx(true_m, abs=5)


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


def test_a_robot_that_is_picked_again_does_not_show_its_old_map(tab, monkeypatch):
    fleet, is_solving = small_mine(), False
    answer = fleet._answer

    async def slow_answer(request):
        while is_solving and request.match_info["call"] == "snapshot":
            await asyncio.sleep(0.01)
        return await answer(request)

    fleet._answer = slow_answer
    with fleet.page() as url:
        tab.goto(url + "#3")
        until(tab, "Boolean(live.picked.landmarks)")
        find(tab, "robot 4")
        until(tab, "Boolean(live.picked.landmarks)")
        monkeypatch.setattr(beliefs, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + 300), False)
        fleet.version, is_solving = 1, True
        find(tab, "robot 3")
        until(tab, "Boolean(live.picked.belief)")
        has_a_map, is_solving = tab.evaluate("Boolean(live.picked.landmarks)"), False
        assert not has_a_map
        until(tab, "Boolean(live.picked.landmarks)")


def test_an_added_vehicle_is_drawn_while_another_is_picked(tab):
    with Fleet("demo", robots=2, overrides={"duration_s": 2}) as fleet:
        fleet.robot(added := fleet.add()).post(corridor(0.0, 5)[:1])
        tab.goto(page_of(fleet) + "#0")
        until(tab, f"Boolean(live.map.scene?.robots.find(robot => robot.id === '{added}')?.position)")


def test_a_robots_page_gives_ages_in_the_seconds_of_a_fast_shift(tab):
    with Fleet("demo", robots=2, speed=8, overrides={"duration_s": 900, "rates.poses_per_s": 2}) as fleet:
        eventually(lambda: fleet.robot(0).robots())
        fleet.fault("isolate", 1)
        tab.goto(fleet.urls[0])
        until_it_says(tab, "#summary", "1 out of reach")
        before_s = fleet.robot(0).robots()[1].age_s
        eventually(lambda: fleet.robot(0).robots()[1].age_s > before_s + 24)
        before_s = fleet.robot(0).robots()[1].age_s
        shown_s = tab.evaluate(
            "live.fetchBelief().then(() => (Date.now() - live.vehicles.at(-1).taken) / 1000)"
        )
        assert before_s <= shown_s <= fleet.robot(0).robots()[1].age_s
