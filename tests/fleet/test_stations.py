"""Fixed radios as real processes, over two shifts."""

from tests.fleet.support import driftmap, entries, read_json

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
