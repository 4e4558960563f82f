"""The commands that look at a fleet or prepare its input, and what all commands say to bad input."""

import json
import subprocess
import sys
from contextlib import ExitStack

import numpy as np
import pytest

from driftmap import Fleet, RobotClient
from driftmap.cli import main
from driftmap.cli.query import CALLS
from driftmap.fleet.calls import RELEASE
from driftmap.formats import open_source
from driftmap.robot.api.routes import ROUTES
from tests.fleet.support import corridor, eventually, finish, start


@pytest.fixture
def command(monkeypatch, capsys):
    def run(*words):
        monkeypatch.setattr(sys, "argv", ["driftmap", *map(str, words)])
        with pytest.raises(SystemExit) as end:
            main()
        return end.value.code, "".join(capsys.readouterr())

    return run


@pytest.fixture(scope="module")
def fleet():
    with Fleet(robots=2, engine="loopy") as fleet:
        fleet.robot(0).post(corridor(0.0, 5, seconds=10.0))
        fleet.fault("kill", 1)
        yield fleet


def test_help_loads_nothing_heavy():
    program = "import sys, driftmap.cli; print(*{'numpy', 'aiohttp', 'numba', 'asyncio'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", program], text=True).strip() == ""


def test_query_prints_a_robots_answer(command, fleet):
    code, output = command("query", fleet.folder, "map", "bbox=1.5,-2,3.5,0")
    assert code == 0 and [landmark["id"] for landmark in json.loads(output)["landmarks"]] == [2, 3]
    code, output = command("query", fleet.urls[0], "poses", "stpe=2")
    assert code == 2 and "stpe" in output


def test_status_has_a_row_for_every_robot(command, fleet):
    code, output = command("status", fleet.folder)
    _, first, second = output.splitlines()
    assert code == 0 and " 11 " in first and second.split()[:2] == ["1", "down"]
    assert json.loads(command("status", fleet.urls[0], "--json")[1])[0]["acknowledged"] == 10
    assert command("status", fleet.urls[1])[0] == 1


def test_a_printed_scenario_converts_to_a_recording_of_the_same_shift(command, tmp_path):
    assert "flapping" in command("scenarios")[1]
    (tmp_path / "mine.toml").write_text(command("scenarios", "demo")[1])
    options = "--robots", 2, "--set", "duration_s=2", "--gzip", "--out", tmp_path / "saved"
    assert command("convert", tmp_path / "mine.toml", *options)[0] == 0
    original = open_source("demo", robots=2, overrides={"duration_s": 2})
    assert list(open_source(tmp_path / "saved").measurements(1)) == list(original.measurements(1))


def test_two_robots_started_alone_share_their_evidence(free_address, tmp_path):
    ports = [free_address()[1] for _ in "ab"]
    with ExitStack() as running:
        for robot, (port, peers_port) in enumerate([ports, ports[::-1]]):
            place = "--port", port, "--peer", f"{1 - robot}=127.0.0.1:{peers_port}"
            process = start("robot", robot, "--folder", tmp_path / str(robot), "--engine", "loopy", *place)
            running.callback(finish, process)
            running.callback(process.terminate)
        clients = [running.enter_context(RobotClient(f"http://127.0.0.1:{p}", patience_s=120)) for p in ports]
        for robot, client in enumerate(clients):
            client.post(corridor(float(robot), 3))
        eventually(lambda: sorted(clients[0].snapshot().evidence.included) == [0, 1])


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("run --out OUT --speed 0", "--speed"),
        ("run --out OUT --settle nan", "--settle"),
        ("run --out OUT --set duration_s", "KEY=VALUE"),
        ("run --out OUT --engine lopy", "lopy"),
        ("up --out OUT --robots 0", "--robots"),
        ("up --out OUT --hosts 127.0.0.1,127.0.0.2", "--index"),
        ("up --out OUT --key-file OUT", "can't read"),
        ("fault OUT kill 1", "no fleet"),
        ("fault OUT explode", "explode"),
        ("query OUT mop", "mop"),
        ("robot 0 --folder OUT --peer somewhere", "ID=HOST:PORT"),
        ("convert demo --set duraton_s=2 --out OUT", "duration_s"),
    ],
)
def test_bad_input_gets_one_line_that_names_the_cause_and_leaves_nothing(command, tmp_path, words, cause):
    code, output = command(*(tmp_path / "out" if word == "OUT" else word for word in words.split()))
    assert code == 2 and cause in output.splitlines()[-1]
    assert not (tmp_path / "out").exists()


def test_status_names_the_radio_groups_of_a_split_fleet(command):
    with Fleet(robots=4, engine="loopy") as fleet:
        eventually(lambda: all(len(fleet.robot(robot).status().peers) == 3 for robot in range(4)))
        assert "radio groups" not in command("status", fleet.folder)[1]
        fleet.fault("isolate", 1)
        eventually(lambda: "2 radio groups" in command("status", fleet.folder)[1], patience_s=60)
        assert command("status", fleet.folder)[1].endswith("robots 0, 2, 3; robot 1\n")


def test_query_takes_every_call_that_gives_json(command, fleet):
    assert set(CALLS) == {
        route.path.removeprefix("/v1/") for route in ROUTES if route.answer and not route.body
    }
    assert "belief_version" in json.loads(command("query", fleet.urls[0], "pulse")[1])


def test_version_names_the_release(command):
    assert command("--version") == (0, f"driftmap {RELEASE}\n")


def test_export_reads_one_robots_url_and_its_disk(command, tmp_path):
    with Fleet(robots=2) as fleet:
        fleet.robot(1).post(corridor(0.0, 5, seconds=10.0))
        assert command("export", fleet.urls[1], "--out", tmp_path / "live")[0] == 0
        fleet.fault("kill", 1)
        assert command("export", fleet.folder / "robots" / "1", "--out", tmp_path / "dead")[0] == 0
        assert command("export", fleet.urls[1], "--out", tmp_path / "gone")[0] == 2
    live, dead = (np.loadtxt(tmp_path / name / "1.tum") for name in ("live", "dead"))
    assert len(live) > 4 and dead == pytest.approx(live, abs=1e-4)
