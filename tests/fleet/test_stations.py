"""Fixed radios as real processes."""

from contextlib import ExitStack

import pytest

from driftmap.client import RobotClient, RobotError
from tests.fleet.support import corridor, driftmap, entries, eventually, finish, read_json, start

SHIFT = "demo", "--speed", 5, "--settle", 15, "--set", "duration_s=10", "--set", "mine.length_m=400"


def test_the_control_room_holds_both_shifts_though_the_radios_and_the_fleet_change(tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    code, output = driftmap("run", *SHIFT, "--robots", 2, "--set", "stations.spacing_m=80", "--out", first)
    assert code == 0, output
    roles = [entry["role"] for entry in entries(first).values()]
    assert roles[:4] == ["vehicle", "vehicle", "control_room", "relay"]
    assert read_json(first / "report.json")["resources"]["cpu_s"]["count"] == 2

    fewer = "--set", "stations.spacing_m=1000"
    code, output = driftmap("run", *SHIFT, "--robots", 3, *fewer, "--from", first, "--out", second)
    assert code == 0, output
    assert list(entries(second)) == [0, 1, 2, 10_000]
    room, vehicle = (read_json(second / "answers" / f"{robot}.json") for robot in (10_000, 0))
    assert room["evidence"] == vehicle["evidence"] and not room["poses"]


def test_a_relay_with_no_simulator_joins_two_robots_that_name_only_it(free_address, tmp_path):
    with ExitStack() as stack:
        ports = [free_address()[1] for _ in range(3)]
        for robot, port in enumerate(ports):
            how = ["--peer", f"0=127.0.0.1:{ports[0]}"] if robot else ["--relay"]
            process = start("robot", robot, "--folder", tmp_path / str(robot), "--port", port, *how)
            stack.callback(lambda process: print(finish(process)), process)
            stack.callback(process.kill)
        relay, one, other = (stack.enter_context(RobotClient(f"http://127.0.0.1:{port}")) for port in ports)
        one.post(corridor(0.0, 10))
        eventually(lambda: len(other.map().ids) == 10)
        eventually(lambda: relay.status().settled)
        assert list(relay.robots()) == [1]
        with pytest.raises(RobotError, match="is a relay"):
            relay.post(corridor(1.0, 1))
