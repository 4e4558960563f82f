"""A robot that is given its mine's drawing: the page's tunnels and places, and clearance over HTTP."""

import json
import urllib.error
import urllib.request
from contextlib import contextmanager

import pytest

from driftmap import RobotClient, Walls
from driftmap.robot.process import reserve_port
from tests.fleet.support import eventually, finish, start
from tests.view.browser import until, until_it_says
from tests.view.test_robot_page import ROWS

LINES = {
    "<b>upper</b>, east": [[0, 0, 0], [60, 0, 0]],
    "ramp": [[60, 0, 0], [60, 210, -30]],
    "lower": [[60, 210, -30], [0, 210, -30]],
}
LEVEL = [0.0, 0.0, 0.0, 1.0]


def drawing(folder, **properties):
    features = [
        {"type": "Feature", "properties": {"Name": name, **properties}, "geometry": geometry}
        for name, points in LINES.items()
        for geometry in [{"type": "LineString", "coordinates": points}]
    ]
    (folder / "mine.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return folder / "mine.geojson"


@contextmanager
def robot_with(folder, *words):
    tags = [{"kind": "survey", "landmark": n, "value": [8.0 * n, 2.0 * (-1) ** n, 2.0]} for n in range(7)]
    prior = {"kind": "pose_prior", "pose": 0, "value": [40.0, 0.5, 0.5, *LEVEL], "sigma": [0.01] * 6}
    with reserve_port() as reserved:
        url = f"http://127.0.0.1:{(port := reserved.getsockname()[1])}"
        process = start("robot", 4, "--folder", folder / "disk", "--port", port, *words)
        try:
            with RobotClient(url, patience_s=120) as client:
                client.post({"sigma": [0.01] * 3, "seq": n, "t": 0} | x for n, x in enumerate([*tags, prior]))
                yield client
        finally:
            process.kill()
            process.wait()


def post(client, body):
    request = urllib.request.Request(f"{client.url}/v1/clearance", json.dumps(body).encode())
    try:
        with urllib.request.urlopen(request) as reply:
            return 200, json.load(reply)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)["error"]


def test_clearance_over_http_is_the_clients_and_the_page_names_places(tab, tmp_path):
    file, route = drawing(tmp_path, width_m=4), [[5, 0, 0], [45, 0.5, 0]]
    with robot_with(tmp_path, "--tunnels", file) as client:
        wanted = client.clearance(route, Walls.read(file), 0.99, 0.7)
        status, found = post(client, {"route": route, "confidence": 0.99, "radius_m": 0.7})
        assert status == 200 and 0.5 < found["least_m"] == wanted.least_m < 0.8
        assert (found["clearances_m"], found["tags"]) == (wanted.clearances_m.tolist(), wanted.tags.tolist())
        in_rock = post(client, {"route": [[500, 500], [510, 500]]})[1]
        assert (in_rock["least_m"], in_rock["is_clear"], found["is_clear"]) == (None, False, True)
        for body, cause in ({"route": [[1]]}, "list of points"), ({"route": route, "radius": 1}, "radius"):
            assert (refusal := post(client, body))[0] == 422 and cause in refusal[1]

        tab.goto(client.url)
        eventually(lambda: [row[4] for row in tab.evaluate(ROWS)] == ["<b>upper</b>, east, 40 m in"])
        until_it_says(tab, "#map", "<b>upper</b>, at 0 m")
        until_it_says(tab, "#map", "lower, at -30 m")
        assert tab.evaluate("live.map.ground.tunnels.length") == 3
        tab.fill("#speed", "10")
        until(tab, "Math.abs(live.map.scene.robots[0].reach_m / live.map.scene.robots[0].age_s - 10) < 1e-6")


def test_without_a_drawing_or_its_widths_clearance_names_the_option(tmp_path):
    for words, option in ((), "--tunnels"), (("--tunnels", drawing(tmp_path)), "--tunnel-width"):
        with robot_with(tmp_path, *words) as client:
            assert (refusal := post(client, {"route": [[5, 0], [45, 0]]}))[0] == 422 and option in refusal[1]
            assert len(json.loads(client.get("/v1/tunnels"))["tunnels"]) == 3 * bool(words)


@pytest.mark.parametrize(
    "words, cause", [(["--tunnels", "none.geojson"], "none.geojson"), (["--tunnel-width", "4"], "--tunnels")]
)
def test_a_drawing_that_is_missing_is_refused_at_the_start(tmp_path, words, cause):
    code, said = finish(start("robot", 4, "--folder", tmp_path / "disk", *words))
    assert code == 2 and cause in said
