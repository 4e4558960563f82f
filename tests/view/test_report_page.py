"""`report.html`, opened from its file."""

import shutil

import pytest

from tests.fleet.support import driftmap, eventually, read_json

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
