"""Faults on a fleet that is left running."""

import json
import os
import shutil
import signal
import urllib.error
import urllib.request

import pytest

from driftmap import Fleet, FleetError, InputError, RobotClient, RobotError
from tests.fleet.support import corridor, driftmap, entries, eventually, read_json, write_recording

ROBOTS = [3, 70, 5_000_000_000]


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """Three robots with sparse ids, in a folder whose path is too long for a Unix socket."""
    base = tmp_path_factory.mktemp("faults")
    recording = write_recording(base / "recording", ROBOTS, seconds=0.2)
    with Fleet(recording, out=base / ("a long name " * 12), engine="loopy") as fleet:
        eventually(lambda: all(len(fleet.robot(r).snapshot().evidence.included) == 3 for r in ROBOTS))
        yield fleet


def stored(fleet, robot):
    return [each.seq for each in fleet.robot(robot).measurements()]


def test_a_robot_killed_by_its_pid_restarts_at_the_same_url_with_its_log(fleet):
    before = entries(fleet.folder)
    os.kill(before[70]["pid"], signal.SIGKILL)
    eventually(lambda: entries(fleet.folder)[70]["state"] == "down")
    with pytest.raises(RobotError, match="refused"):
        RobotClient(before[70]["url"], patience_s=0).status()

    assert driftmap("fault", fleet.folder, "restart") == (0, "restarted robot 70\n")

    after = entries(fleet.folder)
    assert after[70]["pid"] != before[70]["pid"] and after[70]["url"] == before[70]["url"]
    assert after[3] == before[3]
    assert stored(fleet, 70) == list(range(21))


def test_a_robot_stopped_by_its_pid_can_be_resumed_or_restarted(fleet):
    for remedy in ("resume", "restart"):
        os.kill(entries(fleet.folder)[3]["pid"], signal.SIGSTOP)
        eventually(lambda: entries(fleet.folder)[3]["state"] == "paused")
        fleet.fault(remedy, 3)
        assert fleet.robot(3).status().acknowledged == 20


def test_a_wiped_robot_is_fed_again_from_the_start(fleet):
    with pytest.raises(InputError, match="kill it before"):
        fleet.fault("wipe", 3)
    fleet.fault("kill", 3)
    fleet.fault("wipe", 3)
    assert not os.listdir(entries(fleet.folder)[3]["folder"])

    fleet.fault("restart", 3)

    eventually(lambda: stored(fleet, 3) == list(range(21)))


def test_a_restart_on_a_damaged_disk_says_why_and_a_swapped_folder_mends_it(fleet, tmp_path):
    disk = entries(fleet.folder)[70]["folder"]
    fleet.fault("kill", 70)
    shutil.copytree(disk, tmp_path / "copy")
    for name in os.listdir(disk):
        with open(os.path.join(disk, name), "wb") as file:
            file.write(b"not what was written" * 500)
    with pytest.raises(FleetError, match="robot 70 could not start"):
        fleet.fault("restart", 70)

    shutil.rmtree(disk)
    shutil.move(tmp_path / "copy", disk)
    fleet.fault("restart", 70)

    assert stored(fleet, 70) == list(range(21))


def test_replay_delivers_old_datagrams(fleet):
    code, output = driftmap("fault", fleet.folder, "replay", 3)
    assert code == 0 and int(output.split()[1]) > 0


def test_an_unknown_robot_is_named_and_nothing_is_done(fleet):
    assert driftmap("fault", fleet.folder, "kill", 3, 4) == (2, "driftmap: the fleet has no robot 4\n")
    assert entries(fleet.folder)[3]["state"] == "running"


@pytest.mark.parametrize(
    ("headers", "other_fleet", "status"),
    [
        ({"Origin": "http://pages.example"}, False, 403),
        ({"Host": "pages.example"}, False, 403),
        ({}, True, 422),
    ],
)
def test_a_web_page_or_a_stale_fleet_file_cannot_cause_a_fault(fleet, headers, other_fleet, status):
    described = read_json(fleet.folder / "fleet.json")
    fault = {"fleet_id": "other" if other_fleet else described["fleet_id"], "do": "kill", "robots": [3]}
    request = urllib.request.Request(
        f"{described['control_url']}/v1/faults", json.dumps(fault).encode(), headers
    )
    with pytest.raises(urllib.error.HTTPError) as refusal:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
    assert refusal.value.code == status
    assert entries(fleet.folder)[3]["state"] == "running"


def test_a_second_fleet_cannot_take_the_folder_even_to_overwrite_it(fleet):
    with pytest.raises(InputError, match="another fleet is running"):
        Fleet(robots=1, out=fleet.folder, engine="loopy", overwrite=True)
    assert stored(fleet, 3) == list(range(21))


def test_an_isolated_robot_hears_nothing_until_it_is_healed_and_all_resumes_from_disk(tmp_path):
    with Fleet(robots=2, out=tmp_path, engine="loopy") as fleet:
        fleet.fault("isolate", 1)
        for robot in fleet.robots:
            fleet.robot(robot).post(corridor(float(robot), 5))
        fleet.wait_until_settled()
        assert fleet.robot(1).map().peer_age_s is None

        fleet.fault("heal")
        eventually(lambda: fleet.robot(1).map().peer_age_s is not None)

    with pytest.raises(FleetError, match="not running"):
        fleet.fault("kill", 0)
    with Fleet(robots=2, out=tmp_path, engine="loopy") as again:
        assert stored(again, 1) == list(range(11))
