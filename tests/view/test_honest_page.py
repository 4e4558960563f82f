"""What the live page says of a fleet in trouble, and how its map is read."""

import itertools
import re
from pathlib import Path

import pytest

from driftmap.formats import open_source
from driftmap.model.measurements import Sighting
from tests.fleet.support import eventually
from tests.view.browser import DRAWN, find, until, until_it_says
from tests.view.mock_fleet import MockFleet, small_mine

AGED = "live.map.scene.landmarks?.sighted.length"
ONE_GROUP = {"radio.range_m": 1000, "radio.flapping": 0}


def pixel_of(tab, landmark):
    script = """(id) => {
      const marks = live.map.scene.landmarks, box = live.map.canvas.getBoundingClientRect();
      const [x, y] = live.map.camera.project(marks.position(marks.ids.indexOf(id)));
      return [box.x + x, box.y + y];
    }"""
    return tab.evaluate(script, landmark)


def enabled(tab):
    return tab.locator("#faults button:enabled").all_text_contents()


def test_a_landmark_is_as_old_as_the_newest_sighting_that_the_map_holds(tab):
    source = open_source("demo", robots=3, overrides={"duration_s": 200, "rates.sightings": 0.7})
    fleet, newest = MockFleet(source, 200.0), {}
    fleet.included = {0: [[0, 3000]], 1: [[0, 500], [4000, 7777]]}
    for robot, ranges in fleet.included.items():
        for m in source.measurements(robot):
            if isinstance(m, Sighting) and any(first <= m.seq <= last for first, last in ranges):
                newest[str(m.landmark)] = max(m.t, newest.get(str(m.landmark), 0))
    with fleet.page() as url:
        tab.goto(url)
        until(tab, AGED)
        ids, times = tab.evaluate("[live.map.scene.landmarks.ids, [...live.map.scene.landmarks.sighted]]")
        assert {tag: t for tag, t in zip(ids, times, strict=True) if t >= 0} == pytest.approx(newest, abs=1)

        tag = max(newest, key=newest.get)
        tab.select_option("[name=colour]", "uncertainty")
        fleet.stopped_s[0], fleet.now_s = 200.0, newest[tag] + 300
        tab.mouse.move(*pixel_of(tab, tag))
        until_it_says(tab, ".tip", "newest sighting in this map: 5 min ago")
        fleet.now_s += 120  # The mouse rests, and the robot is dead.
        until_it_says(tab, ".tip", "7 min ago")


def test_the_robots_that_are_behind_are_listed_with_their_reasons(tab):
    fleet = MockFleet(open_source("demo", overrides=ONE_GROUP | {"duration_s": 200}), 150.0)
    fleet.links = [k for k in fleet.links if 2 not in (k.a, k.b) and (k.a in (5, 6)) == (k.b in (5, 6))]
    fleet.isolated, fleet.stopped_s, fleet.paused = {4}, {7: 100.0, 8: 100.0}, {8}
    for robot, age_s in ((2, 86.0), (9, 45.0)):
        fleet.statuses[robot] = {"peer_ages_s": {peer: age_s for peer in range(12) if peer != robot}}
    fleet.statuses[10], fleet.statuses[11] = {"backlog_s": 60.0}, {"state": "stalled", "reason": "<b>full"}
    with fleet.page() as url:
        tab.goto(url)
        until_it_says(tab, "#behind", "86 s behind")
        until_it_says(tab, "#behind", "45 s behind")
        rows = {
            tuple(row.locator("button").all_text_contents()): row.locator("span").text_content()
            for row in tab.locator("#behind li").all()
        }
        assert rows == {
            ("7",): "down",
            ("8",): "paused",
            ("11",): "stalled: <b>full",
            ("2",): "86 s behind: no radio link to any robot that is up",
            ("10",): "60 s behind: its engine is behind its own measurements",
            ("9",): "45 s behind: linked, and still taking in its peers' news",
            ("4",): "cut off by a fault",
            ("5", "6"): "in a radio group of 2, apart from the main one of 6",
        }
        assert tab.locator("#robots .alone").all_text_contents() == ["2", "4"]
        place = tab.evaluate("[...live.map.scene.robots[7].position].slice(0, 2)")
        assert place == pytest.approx(fleet.source.positions(100.0)[7])


def test_only_a_whole_fleet_is_called_settled(tab):
    fleet = small_mine(**ONE_GROUP)
    fleet.quiet_for_s = 9.0
    fleet.statuses.update({robot: {"state": "settled"} for robot in range(12)})
    with fleet.page() as url:
        tab.goto(url + "#4")
        tab.wait_for_selector("#phase.held")
        fleet.isolated = {4}
        until_it_says(tab, "#phase.warn", "2 radio groups")
        assert "11 settled" in tab.text_content("#summary") and tab.text_content("#state") == "behind"
        fleet.isolated, fleet.stopped_s = set(), dict.fromkeys(range(1, 12), 20.0)
        until_it_says(tab, "#phase.warn", "11 down")
        last_point = "#plots svg:first-child polyline >> nth=-1"
        eventually(lambda: float(tab.get_attribute(last_point, "points").split(",")[-1]) > 90)  # Near 0%.


def test_a_robot_that_is_down_is_given_no_false_figures(tab):
    fleet = small_mine()
    fleet.stopped_s[5] = 10.0
    with fleet.page() as url:
        tab.goto(url + "#5")
        until_it_says(tab, "#facts", "Storedunknown")
        assert enabled(tab) == ["Cut off", "Restart"]
        fleet.isolated = {5}
        tab.click("text=Heal")
        until_it_says(tab, "#outcome", "still down")
        tab.click("#robots [value='1']")
        until_it_says(tab, "#facts", "11 in reach")
        fleet.stopped_s[1] = 20.0
        until_it_says(tab, "#facts", "1,201 measurements, as of")
        assert "in reach" not in tab.text_content("#facts")


def test_the_buttons_act_only_on_the_robot_that_is_named_beside_them(tab):
    fleet, questions = small_mine(), []
    with fleet.page() as url:
        tab.goto(url + "#3")
        until_it_says(tab, "#facts", "landmarks")
        tab.evaluate("location.hash = '8'")
        until_it_says(tab, "#title", "Robot 8")
        tab.once("dialog", lambda dialog: (questions.append(dialog.message), dialog.dismiss()))
        tab.click("text=Restart")
        assert "Robot 8 is not down" in questions[0] and not fleet.faults
        tab.evaluate(
            "const kill = document.querySelector('[value=kill]'); kill.click(); kill.click(); live.pick('1')"
        )
        eventually(lambda: fleet.faults)
        until_it_says(tab, "#facts", "landmarks")
        assert fleet.faults == [("kill", 8)] and tab.text_content("#outcome") == ""


@pytest.mark.parametrize(("answered", "phase"), [(True, "the run has ended"), (False, "has stopped")])
def test_a_stopped_fleet_does_not_look_healthy(tab, answered, phase):
    fleet = small_mine()
    fleet.report, fleet.answered = Path("/runs/report.html"), answered
    with fleet.page() as url:
        tab.goto(url + "#2")
        until(tab, f"{DRAWN}?.landmarks")
    until_it_says(tab, "#phase", phase)
    assert "/runs/report.html" in tab.text_content("#summary") and " up" not in tab.text_content("#summary")
    assert not enabled(tab) and tab.locator("#robots .silent").count() == 12
    tab.click("#robots [value='8']")
    until(tab, f"{DRAWN}.landmarks === 0")


def test_a_landmark_is_found_by_id_and_by_keyboard_and_a_disputed_one_is_marked(tab):
    fleet = small_mine(disputed=[18, 40])
    with fleet.page() as url:
        tab.goto(url)
        until_it_says(tab, ".disputed", "2 disputed tags")
        assert {"18", "40"} <= {label["text"] for label in tab.evaluate("live.map.painter.labels")}
        find(tab, "tag 27")
        until_it_says(tab, ".tip", "landmark 27")
        place = re.search(r"x (\S+) m, y (\S+) m", tab.text_content(".tip")).groups()
        assert list(map(float, place)) == pytest.approx(fleet.source.truth([]).landmarks[27], abs=0.1)
        assert "disputed" not in tab.text_content(".tip")
        tab.press("canvas", "n")
        until_it_says(tab, ".tip", "landmark 28")
        x, _ = pixel_of(tab, "28")
        tab.press("canvas", "ArrowLeft")
        assert pixel_of(tab, "28")[0] > x
        tab.click(".disputed >> text=40")
        until_it_says(tab, ".tip", "landmark 40disputed")
        find(tab, "9000")
        until_it_says(tab, ".controls", "no landmark 9000")
        find(tab, "robot 6")
        until_it_says(tab, "#title", "Robot 6")


def test_a_tooltip_goes_with_its_landmark_when_the_level_changes(tab):
    with MockFleet(open_source("levels", overrides={"duration_s": 20}), 10.0).page() as url:
        tab.goto(url)
        until(tab, f"{DRAWN}?.landmarks")
        find(tab, "5")
        until_it_says(tab, ".tip", "landmark 5")
        tab.select_option("[name=level]", index=3)
        tab.wait_for_selector(".tip", state="hidden")


def test_seventy_robots_are_numbered_and_no_two_labels_touch(tab):
    with MockFleet(open_source("shift", robots=70, overrides={"duration_s": 20}), 10.0).page() as url:
        tab.goto(url)
        until(tab, f"{DRAWN}?.landmarks")
        assert tab.locator("#robots button").all_text_contents() == list(map(str, range(70)))
        boxes = [label["box"] for label in tab.evaluate("live.map.painter.labels")]
        assert len(boxes) > 55
        for a, b in itertools.combinations(boxes, 2):
            assert a[0] > b[2] + 6 or b[0] > a[2] + 6 or a[1] >= b[3] or b[1] >= a[3]


def test_on_a_phone_a_tap_shows_a_landmark_and_the_legend_clears_the_scale_bar(browser):
    phone = {"viewport": {"width": 390, "height": 800}, "has_touch": True}
    with small_mine(robots=2).page() as url, browser.new_context(**phone) as context:
        tab = context.new_page()
        tab.goto(url)
        until(tab, f"{AGED} && !live.map.stale")
        tab.touchscreen.tap(*pixel_of(tab, "33"))
        until_it_says(tab, ".tip", "landmark 33")
        legend, canvas, tip = (tab.locator(each).bounding_box() for each in (".legend", "canvas", ".tip"))
        assert legend["y"] + legend["height"] < canvas["y"] + canvas["height"] - 42
        assert tip["x"] >= 0 and tip["x"] + tip["width"] <= 390


def test_robots_that_do_not_answer_are_not_taken_for_healthy(tab):
    fleet = small_mine(**ONE_GROUP)
    fleet.isolated = {4}
    fleet.statuses.update({robot: {"state": None} for robot in range(3, 12)})
    with fleet.page() as url:
        tab.goto(url)
        until_it_says(tab, "#summary", "1 behind · 8 not heard from")
        assert "cut off by a fault" in tab.text_content("#behind")
