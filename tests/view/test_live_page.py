"""The live page in a real browser."""

import json
import urllib.error
import urllib.request

import pytest

from driftmap import Fleet
from driftmap.formats import open_source
from tests.fleet.support import corridor, entries, eventually, read_json
from tests.view.browser import DRAWN, find, until, until_it_says
from tests.view.mock_fleet import MockFleet, small_mine

MARKUP = "</script><img src=x onerror=alert(1)> & <b>"


def page_of(fleet):
    return read_json(fleet.folder / "fleet.json")["page_url"]


def status_of(url, body=None, **headers):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, headers)) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


def test_a_supervisor_cuts_off_heals_kills_and_restarts_a_robot_and_sees_its_own_map(tab):
    with Fleet(robots=3) as fleet:
        fleet.robot(0).post(corridor(0.0, 5))
        tab.goto(page_of(fleet))
        tab.click("#robots [value='2']")
        until_it_says(tab, "#facts", "5 landmarks")

        tab.click("text=Cut off")
        until_it_says(tab, "#summary", "2 radio groups")
        fleet.robot(1).post(corridor(1.0, 9))
        tab.click("#robots [value='0']")
        until_it_says(tab, "#facts", "9 landmarks")
        tab.click("#robots [value='2']")
        until_it_says(tab, "#facts", "5 landmarks")

        tab.click("text=Heal")
        until(tab, f"{DRAWN}.landmarks === 9")
        until(tab, "live.map.scene.landmarks.sighted.filter((t) => t >= 0).length === 9")  # From the logs.

        tab.click("text=Kill")
        until_it_says(tab, "#reason", "this is its last map")
        assert entries(fleet.folder)[2]["state"] == "down"
        until_it_says(tab, "#phase", "not whole: 1 down")
        tab.click("text=Restart")
        until_it_says(tab, "#summary", "3 of 3 robots up · 1 radio group · 3 settled")
        until(tab, "live.map.scene.paths.filter((path) => path.marks.count).length === 2")
    until_it_says(tab, "#phase", "has stopped")


def test_frames_that_nothing_ties_together_are_never_drawn_together(tab):
    lost = [{**each, "seq": each["seq"] - 1} for each in corridor(0.0, 3)[1:]]
    lost = [{**each, "landmark": each["landmark"] + 100} if "landmark" in each else each for each in lost]
    with Fleet(robots=2) as fleet:
        fleet.robot(0).post(corridor(0.0, 5))
        fleet.robot(1).post(lost)
        tab.goto(page_of(fleet) + "#1")
        until_it_says(tab, "#facts", "8 landmarks")
        until_it_says(tab, ".legend", "robot:1:0 is not tied to the mine")
        until(tab, f"{DRAWN}.landmarks === 3")
        tab.select_option("[name=space]", "mine")
        until(tab, f"{DRAWN}.landmarks === 5")
        find(tab, "101")
        until_it_says(tab, ".tip", "in the frame robot:1:0")
        assert tab.is_hidden("[name=truth]")


def test_four_hundred_robots_are_shown_and_only_the_picked_one_is_asked_for_its_map(tab):
    fleet = MockFleet(open_source("underfold", overrides={"duration_s": 10}), 5.0)
    with fleet.page() as url:
        tab.goto(url + "#123")
        until(tab, f"{DRAWN}?.landmarks > 7400")
        assert tab.evaluate("live.map.painter.placedRobots.length") == 400
        tab.locator("[name=magnify]").press("End")
        until_it_says(tab, ".legend", "zoom in for all")
        assert 500 < tab.evaluate(f"{DRAWN}.ellipses") < 2000
        eventually(lambda: fleet.calls[399, "status"])
        assert {robot for robot, call in fleet.calls.copy() if call != "status"} == {123}
        assert fleet.calls[123, "snapshot"] == 1  # Its belief has not changed.
        fleet.version += 1
        eventually(lambda: fleet.calls[123, "snapshot"] == 2)


def test_a_click_on_the_map_picks_a_robot(tab):
    with small_mine().page() as url:
        tab.goto(url)
        until(tab, f"{DRAWN}?.landmarks")
        x, y = tab.evaluate("live.map.painter.placedRobots.find(([robot]) => robot.id === '10')[1]")
        tab.click("canvas", position={"x": x, "y": y})
        until_it_says(tab, "#title", "Robot 10")


def test_levels_have_their_heights_with_or_without_a_generated_mine(tab):
    source = open_source("levels", overrides={"duration_s": 20})
    on_second = sum(abs(z + 30) < 6 for *_, z in source.truth([]).landmarks.values())
    with MockFleet(source, 10.0).page() as url:
        tab.goto(url)
        everywhere = until(tab, f"{DRAWN}?.landmarks")
        names = tab.locator("[name=level] option").all_text_contents()
        assert names == ["All", "1, at 0 m", "2, at -30 m", "3, at -60 m"]
        tab.select_option("[name=level]", index=2)
        until(tab, f"{DRAWN}.landmarks < {everywhere}")
        assert tab.evaluate(f"{DRAWN}.landmarks") == pytest.approx(on_second, rel=0.2)
        found = tab.evaluate("levelsIn(live.map.scene.landmarks.positions.filter((_, i) => i % 3 === 2))")
        assert [level["middle"] for level in found] == pytest.approx([1.25, -28.75, -58.75], abs=2)


def test_a_name_stays_text_and_the_page_loads_nothing_from_elsewhere(tab):
    asked = []
    tab.on("request", lambda request: asked.append(request.url))
    with small_mine(name=MARKUP).page() as url:
        tab.goto(url)
        until(tab, f"{DRAWN}?.landmarks")
        assert tab.text_content("h1") == MARKUP and tab.title().startswith(MARKUP)
        assert tab.locator("img").count() == 0
        assert all(each.startswith(url) for each in asked)


def test_robots_are_asked_nothing_until_a_browser_asks():
    fleet = small_mine()
    with fleet.page() as url:
        assert status_of(url) == 200
        assert not fleet.calls
        assert status_of(url + "fleet") == 200
        eventually(lambda: len(fleet.calls) == 12)


def test_another_web_page_cannot_post_a_fault():
    fleet, kill = small_mine(), json.dumps({"do": "kill"}).encode()
    with fleet.page() as url:
        faults = url + "robots/3/faults"
        assert status_of(faults, kill, Origin="http://example.test") == 403
        assert status_of(faults, kill, Origin="null") == 403
        assert status_of(faults, kill, Origin="http://example.test", Host="example.test") == 403
        assert status_of(faults) == 405
        assert status_of(faults, b'{"do": "explode"}') == 422
        assert status_of(url + "robots/12/faults", kill) == 404
        assert not fleet.faults
        assert status_of(faults, kill, Origin=url.rstrip("/")) == 200
        assert fleet.faults == [("kill", 3)]


def test_a_fleet_that_needs_a_key_has_its_page_at_a_secret_address(tab):
    with small_mine().page(secret=True) as url:
        server = url.rsplit("/", 2)[0]
        assert status_of(f"{server}/") == status_of(f"{server}/robots/3/faults", b'{"do": "kill"}') == 404
        tab.goto(url)
        until(tab, f"{DRAWN}?.landmarks")
