"""A vehicle that is added to a running fleet gets the map, adds to it, and stays."""

import pytest

from driftmap import Fleet
from driftmap.model.errors import InputError
from tests.fleet.support import corridor, driftmap, entries


def owners(fleet, robot):
    fleet.wait_until_settled()
    return set(fleet.robot(robot).snapshot().evidence.included)


def test_an_added_vehicle_outlasts_a_kill_a_resumption_and_its_own_retirement(tmp_path):
    with Fleet(robots=2, out=(out := tmp_path / "fleet")) as fleet:
        fleet.robot(0).post(corridor(0.0, 10))
        assert fleet.add() == 2
        assert owners(fleet, 2) == {0}
        fleet.robot(2).post(corridor(2.0, 14))
        fleet.fault("restart", 2)
        assert owners(fleet, 1) == {0, 2}
        with pytest.raises(InputError, match="the fleet has a robot 1"):
            fleet.add(1)
        assert driftmap("add", out, 40) == (0, f"robot 40 answers at {entries(out)[40]['url']}\n")
    with Fleet(robots=2, out=out) as fleet:
        assert fleet.robots == [0, 1, 2, 40] and owners(fleet, 40) == {0, 2}
        assert fleet.robot(2).status().acknowledged == 28
    (day := tmp_path / "day" / "robots").mkdir(parents=True)
    (day / "0.jsonl").touch()
    code, output = driftmap("run", day.parent, "--from", out, "--settle", 5)
    assert code == 0 and "robots retired: 1, 2, 40" in output and "50 measurements" in output, output


def test_in_a_scenario_it_is_linked_to_the_control_room_or_to_those_named():
    settings = {"duration_s": 3, "stations.spacing_m": 1000, "radio.range_m": 1000}
    with Fleet("demo", robots=2, overrides=settings) as fleet:
        assert (fleet.add(), fleet.add(near=[1, 2])) == (2, 3)
        assert owners(fleet, 3) == {0, 1}
        links = (fleet.robot(robot).status().links["neighbours"] for robot in (2, 3))
        assert [[each["robot"] for each in some] for some in links] == [[3, 10_000], [1, 2]]
        with pytest.raises(InputError, match="the fleet has no robot 9"):
            fleet.add(near=[9])
