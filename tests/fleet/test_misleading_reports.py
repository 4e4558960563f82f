"""A report names and blames the right robots, whoever has left the fleet or lost a folder."""

import re
import shutil

import pytest

from driftmap import Fleet, RobotClient
from tests.fleet.support import KEY, cut_power, driftmap, entries, eventually, finish, read_json
from tests.open_bugs import with_control

pytestmark = pytest.mark.long  # Real fleets, in real time.


@with_control
def test_radios_that_were_taken_down_are_not_reported_as_dead_vehicles(tmp_path, trigger):
    monday = {"duration_s": 4, "stations.spacing_m": 100 if trigger else 400}
    with Fleet("demo", robots=2, speed=4, overrides=monday, out=tmp_path) as fleet:
        fleet.wait_until_settled()
    tuesday = "--set", "duration_s=4", "--set", "stations.spacing_m=400"
    _, output = driftmap("run", "demo", "--robots", 2, *tuesday, "--settle", 4, "--from", tmp_path)
    assert re.search(r"demo: (\d+) robots and \d+ fixed radios, ", output)[1] == "2", "radios count as robots"


@with_control
def test_a_machines_lost_folder_is_not_blamed_on_its_peers_ages(machines, tmp_path, trigger):
    options = "--engine", "clustered", "--settle", 20, "--patience", 60
    processes = [machines(index, *options) for index in range(3)]
    with RobotClient(entries(tmp_path / "2")[5]["url"], fleet_key=KEY) as client:
        eventually(lambda: (client.status().own_age_s or 0) > 6)
    cut_power(processes[2], tmp_path / "2")
    if trigger:
        shutil.rmtree(tmp_path / "2")
    for process in machines(2, *options), *processes[:2]:
        finish(process)
    cut_off = read_json(tmp_path / "0" / "report.json")["promises"][4]
    assert cut_off["held"] is not False, cut_off["detail"]
