"""An export of a fleet that runs on several machines."""

import pytest

from driftmap import RobotClient, RunningFleet
from driftmap.fleet.results import results_in
from tests.fleet.support import KEY, corridor, entries, eventually, read_json


@pytest.mark.long
def test_a_robot_that_is_paused_on_another_machine_is_not_waited_for(machines, tmp_path):
    for index in range(3):
        machines(index, "--robots", 3, verb="up")
    with RobotClient(entries(tmp_path / "1")[1]["url"], fleet_key=KEY) as client:
        client.post(corridor(0.0, 5))
    eventually(lambda: entries(tmp_path / "0") and len(read_json(tmp_path / "0/fleet.json")["machines"]) == 2)
    with RunningFleet(tmp_path / "0", fleet_key=KEY) as fleet:
        fleet.fault("pause", 2)
        found = results_in(tmp_path / "0", None, KEY)
        fleet.fault("resume", 2)
    assert len(found.trajectories[1].times_s) == 6
    assert "robot 2: missing, as it has no answer and no disk here" in found.notes
