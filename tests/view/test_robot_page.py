"""A robot's own page, in a real browser: it shows what that robot has heard by radio, and no more."""

import numpy as np
import pytest
from scipy.special import chdtri

from driftmap import Fleet, RobotClient
from driftmap.robot.process import reserve_port
from driftmap.system.tokens import token_of
from tests.fleet.support import KEY, corridor, eventually, start
from tests.view.browser import DRAWN, until, until_it_says

ROWS = (
    "[...document.querySelectorAll('#vehicles tbody tr')].map(row => [...row.cells].map(x => x.textContent))"
)


def test_it_shows_each_vehicle_where_it_was_last_heard_of_and_asks_no_other_robot(tab):
    asked = set()
    tab.on("request", lambda request: asked.add(request.url.partition("/v1/")[0].rstrip("/")))
    with Fleet(robots=4) as fleet:
        drives = {robot: corridor(float(robot), 30) for robot in (1, 2, 3)}
        fleet.fault("isolate", 3)
        for robot, drive in drives.items():
            fleet.robot(robot).post(drive[: 21 if robot < 3 else None])
        fleet.wait_until_settled()
        fleet.fault("isolate", 2)
        fleet.robot(2).post(drives[2][21:])
        tab.goto(fleet.urls[0])
        until_it_says(tab, "#summary", "10 landmarks · 2 vehicles · 1 out of reach")
        fleet.robot(1).post(drives[1][21:31])
        until_it_says(tab, "#summary", "15 landmarks")
        places = "live.map.scene.robots.flatMap(robot => [...robot.position].map(Math.round))"
        eventually(lambda: tab.evaluate(places) == [15, 1, 0, 10, 2, 0])
        assert [(row[0], row[3]) for row in tab.evaluate(ROWS)] == [("1", "in reach"), ("2", "out of reach")]

        fleet.wait_until_settled()
        heard = tab.request.get(f"{fleet.urls[0]}/v1/robots").json()["robots"][1]
        radius_m = np.sqrt(chdtri(2, 0.05) * np.linalg.eigvalsh(np.array(heard["covariance"])[:2, :2])[-1])
        eventually(lambda: tab.evaluate(ROWS)[1][2] == f"{radius_m:.3f} m")
        eventually(lambda: float(tab.evaluate(ROWS)[1][1].removesuffix(" s")) >= heard["age_s"])
        until(tab, f"{DRAWN}.ellipses > 2 && live.map.painter.labels.some(x => x.text.startsWith('2 · '))")
        assert asked == {fleet.urls[0]}
    until_it_says(tab, "#phase", "no answer")
    assert [row[3] for row in tab.evaluate(ROWS)] == ["unknown", "unknown"]


def test_the_control_room_of_a_deep_mine_draws_its_levels_and_every_vehicle(tab):
    with Fleet("deep", robots=4, speed=5, overrides={"duration_s": 10}) as fleet:
        tab.goto(fleet.urls[10_000])
        until_it_says(tab, "#phase", "settled")
        until_it_says(tab, "#summary", "4 vehicles")
        until(tab, f"{DRAWN}.landmarks > 0 && live.map.choices.view === 'tilted'")
        fleet.wait_until_settled()
        newest = pytest.approx(fleet.robot(3).poses().means[-1][:3].tolist(), abs=0.02)
        eventually(lambda: tab.evaluate("[...live.map.scene.robots[3].position]") == newest)
        tab.click("#vehicles [aria-label='robot 3']")
        assert tab.evaluate("live.map.camera.centre") == newest


def test_off_loopback_it_shows_nothing_until_it_has_the_token(tab, tmp_path):
    huge = 2**62 + 1
    with reserve_port() as reserved:
        url = f"http://127.0.0.1:{(port := reserved.getsockname()[1])}"
        # It listens on loopback, but under a name that its guard doesn't know as such.
        robot = start(
            "robot", huge, "--folder", tmp_path / "disk", "--host", "127.1", "--port", port, key=KEY
        )
        try:
            with RobotClient(url, fleet_key=KEY) as client:
                client.post(corridor(0.0, 5))
            assert tab.goto(url).status == 401
            until_it_says(tab, "#phase", "locked")
            assert tab.evaluate(ROWS) == []
            tab.fill("#token", token_of(KEY))
            tab.press("#token", "Enter")
            until_it_says(tab, "#summary", "5 landmarks · 1 vehicle")
            assert (tab.evaluate(ROWS)[0][0], tab.text_content("#phase")) == (str(huge), "no radio link")
        finally:
            robot.kill()
            robot.communicate()
