"""`report.html`, opened from its file."""

import json
import math
import shutil

import pytest

from driftmap.audit.report import Report
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import kept_source
from driftmap.formats import open_source
from driftmap.view.report import write_report_page
from tests.fleet.support import driftmap, eventually, read_json
from tests.view.browser import until_it_says

NAME = "</script><b>&"


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("run")
    settings = "--set", "duration_s=6", "--set", f"name={NAME}"
    driftmap("run", "demo", "--robots", 3, *settings, "--speed", 2, "--settle", 5, "--out", folder)
    return folder


def opened_alone(tab, folder, elsewhere):
    """What the page asked for, once it has painted."""
    asked = []
    tab.on("request", lambda request: asked.append(request.url))
    tab.goto(shutil.copy(folder / "report.html", elsewhere / "copy.html").as_uri())
    eventually(lambda: tab.evaluate("Boolean(map.painter)"))
    return asked


def test_the_report_shows_the_promises_the_map_and_the_plots_from_one_file(tab, run, tmp_path):
    assert len(opened_alone(tab, run, tmp_path)) == 1
    assert tab.text_content("h1") == NAME
    details = [each["detail"] for each in read_json(run / "report.json")["promises"]]
    assert tab.locator("#promises td:last-child").all_text_contents()[:5] == details
    landmarks = max(len(read_json(answer)["landmarks"]) for answer in (run / "answers").iterdir())
    tally = tab.evaluate("map.painter.tally")
    assert tally["landmarks"] == landmarks and tally["ellipses"] > 0
    assert all(
        title in tab.text_content(".plots") for title in ("Error against time", "Calibration", "Traffic")
    )
    assert tab.text_content("pre") == read_json(run / "run.json")["repeat"]


def test_a_pose_graph_without_landmarks_or_truth_shows_every_path(tab, tmp_path):
    edges = "".join(f"EDGE_SE2 {i} {i + 1} 1 0 0.2 100 0 0 100 0 1000\n" for i in range(19))
    (tmp_path / "arc.g2o").write_text(edges)
    driftmap(
        "run", tmp_path / "arc.g2o", "--robots", 2, "--speed", 5, "--settle", 3, "--out", tmp_path / "out"
    )
    opened_alone(tab, tmp_path / "out", tmp_path)
    assert tab.evaluate("map.painter.targets.map((target) => target.shown.length)") == [10, 10]
    assert tab.is_hidden("[name=truth]")
    assert "Calibration" not in tab.text_content(".plots")


def test_the_report_of_a_split_fleet_has_every_group_its_worst_place_and_the_dead_robot(tab, tmp_path):
    (tmp_path / "split.toml").write_text(
        'extends = "demo"\nrobots = 5\nduration_s = 8\n[radio]\nrange_m = 1000\nflapping = 0\n'
        '[[partitions]]\nuntil_s = "never"\nrobots = [1]\n[[faults.script]]\nt = 4\nrobot = 3\ndo = "kill"\n'
    )
    out, source = tmp_path / "out", open_source(tmp_path / "split.toml")
    driftmap("run", tmp_path / "split.toml", "--speed", 4, "--settle", 3, "--out", out)
    opened_alone(tab, out, tmp_path)
    assert "robot 3: down" in tab.text_content("#absent")
    truth = source.truth([]).landmarks
    errors = {
        robot: {mark["id"]: math.dist(mark["mean"], truth[mark["id"]]) for mark in answer["landmarks"]}
        for robot in (0, 1, 2, 4)
        for answer in [read_json(out / "answers" / f"{robot}.json")]
    }
    assert tab.evaluate("map.painter.tally.landmarks") == len(set().union(*errors.values())) > len(errors[0])
    rows = tab.locator("#groups tbody tr").all()
    for row, members in zip(rows, ([0, 2, 4], [1]), strict=True):
        metres, worst = max((metres, tag) for robot in members for tag, metres in errors[robot].items())
        assert ", ".join(map(str, members)) in row.text_content()
        assert f"{metres:.3f} m: landmark {worst} at" in row.text_content()
        row.locator("button").first.click()
        until_it_says(tab, ".tip", f"landmark {worst}")
        shown = errors[int(tab.input_value("#whose"))]
        assert tab.evaluate("map.scene.landmarks.count") == len(shown)
        assert shown[worst] == pytest.approx(metres, abs=1e-6)
        assert f"largest error: tag {worst}," in tab.evaluate("map.worst.text")
    assert tab.locator("#whose option").count() == 1 + 4

    tab.set_viewport_size({"width": 390, "height": 800})
    assert tab.locator("#promises td:last-child").first.bounding_box()["width"] > 300
    assert tab.evaluate("document.documentElement.scrollWidth") <= 390


def test_the_report_goes_by_every_answer_of_a_group_that_has_not_settled(tab, run, tmp_path):
    folder = RunFolder(shutil.copytree(run, tmp_path / "run"))
    tags = read_json(folder.answer(0))["landmarks"]
    astray = tags[0] | {"mean": [tags[0]["mean"][0] + 7, tags[0]["mean"][1]]}
    for robot, own in enumerate([tags[1:], [astray], tags[1:2]]):
        folder.answer(robot).write_text(json.dumps(read_json(folder.answer(robot)) | {"landmarks": own}))
    report = Report.from_json(folder.report.read_bytes())
    write_report_page(folder, report, kept_source(folder))

    opened_alone(tab, folder.path, tmp_path)

    assert tab.evaluate("map.painter.tally.landmarks") == len(tags)
    assert f"largest error: tag {astray['id']}," in tab.evaluate("map.worst.text")
    assert f"landmark {astray['id']} at" in tab.text_content("#groups")
