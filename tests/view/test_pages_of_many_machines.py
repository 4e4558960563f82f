"""Each machine's live page, and a robot's own, in a fleet that has a key and three machines."""

import pytest

from driftmap import RobotClient
from tests.fleet.conftest import machines  # noqa: F401
from tests.fleet.support import KEY, corridor, entries, eventually, read_json
from tests.view.browser import DRAWN, find, until, until_it_says
from tests.view.test_live_page import status_of

pytestmark = pytest.mark.long  # Real fleets, in real time.


def test_any_machines_page_shows_and_strikes_any_robot(machines, tab, tmp_path):  # noqa: F811
    for index in range(3):
        machines(index, "--robots", 6, "--engine", "clustered", verb="up")
    with RobotClient(far := entries(tmp_path / "2")[5]["url"], fleet_key=KEY) as client:
        client.post(corridor(0.0, 5))
    eventually(lambda: entries(tmp_path / "0") and entries(tmp_path / "1"))
    pages = [eventually(lambda n=n: read_json(tmp_path / f"{n}/fleet.json")["page_url"]) for n in range(2)]
    assert status_of(pages[0].rsplit("/", 2)[0] + "/") == 404

    tab.goto(pages[0])
    until_it_says(tab, "#summary", "6 settled")
    find(tab, "robot 5")
    until(tab, "live.picked.landmarks?.count === 5")
    until(tab, f"{DRAWN}?.landmarks")
    tab.click("#faults [value=isolate]")
    until_it_says(tab, "#summary", "2 radio groups")
    tab.goto(pages[1] + "#5")
    until_it_says(tab, "#phase", "not whole: 2 radio groups")
    tab.click("#faults [value=heal]")
    until_it_says(tab, "#summary", "1 radio group")
    tab.click("#faults [value=kill]")
    until_it_says(tab, "#phase", "not whole: 1 down")
    tab.click("#faults [value=restart]")
    until_it_says(tab, "#summary", "6 settled")

    tab.goto(far)
    until_it_says(tab, "#summary", "5 landmarks · 1 vehicle")
