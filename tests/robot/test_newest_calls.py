"""The calls for a planner's loop and a control room, and the times of poses."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import driftmap
from driftmap.client import RobotClient, RobotError
from driftmap.robot.disk import MemoryDisk
from driftmap.robot.inline import InlineRobot
from driftmap.robot.log import Log
from driftmap.robot.pose_times import PAGE_POSES, TIMES_NOTE, PoseTimes
from tests.robot.toy import ToyEngine, body, drive, odometry, prior


def test_the_newest_pose_comes_while_the_engine_is_held_up(robot):
    with pytest.raises(RobotError, match="no pose yet") as refusal:
        robot.client.pose()
    assert refusal.value.status == 404
    robot.client.post(drive(5))
    robot.status_when(lambda status: status.settled)
    robot.client.pose()
    robot.hold.touch()
    robot.client.post(drive(600))
    pose = robot.client.pose()
    assert (pose.id, pose.t, pose.frame, pose.mean.tolist()) == (599, 599 / 20, "mine", [599, 0, 0])


def test_after_a_restart_it_is_in_the_same_frame(robot):
    robot.client.post(drive(5))
    robot.kill()
    robot.start()
    pose = robot.client.pose()
    assert (pose.id, pose.t, pose.frame, pose.reckoned_s) == (4, 0.2, "mine", 0)


def test_a_pulse_waits_for_a_change_or_for_its_time(robot):
    version = robot.status_when(lambda status: status.settled).belief_version
    began_s = time.monotonic()
    assert robot.client.pulse(version, 0.3).belief_version == version
    assert time.monotonic() - began_s >= 0.3
    with ThreadPoolExecutor() as pool, RobotClient(robot.url) as waiter:
        waiting = pool.submit(waiter.pulse, version, 3600)
        time.sleep(0.2)
        robot.client.post(drive(2))
        assert waiting.result(60).belief_version != version
    assert robot.client.pulse("another", 3600).newest_pose == 1


def test_a_pulse_waits_until_the_robot_has_settled(robot):
    robot.hold.touch()
    robot.client.post([prior()], pause=True)
    assert not robot.client.pulse(wait_s=0.3, settled=True).settled
    with RobotClient(robot.url) as waiter, ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(waiter.pulse, wait_s=3600, settled=True)
        robot.hold.unlink()
        assert waiting.result(timeout=60).settled


@pytest.mark.parametrize("asked", ["pulse?wait=-1", "pulse?wait=nan", "poses?from=-1", "poses?to=then"])
def test_bad_parameters_are_refused(robot, asked):
    with pytest.raises(RobotError) as refusal:
        robot.client.get(f"/v1/{asked}")
    assert refusal.value.status == 422


def test_a_peer_is_found_by_radio_and_from_what_was_flooded():
    with driftmap.Fleet(robots=2) as fleet:
        fleet.robot(0).post(drive(30))
        fleet.wait_until_settled()
        fetched, heard = fleet.robot(1).poses("now", robot=0), fleet.robot(1).robots()[0]
        assert (fetched.ids.tolist(), fetched.times.tolist()) == ([heard.id], [heard.t]) == ([29], [1.45])
        assert heard.mean == pytest.approx(fetched.means[0], abs=1e-3) and 0 < heard.age_s < 120
        assert fleet.robot(0).robots() == {}
        assert fleet.robot(0).poses(28, "now").times.tolist() == [1.4, 1.45]
        assert fleet.robot(0).snapshot().poses.times.tolist() == [0, 1]


@pytest.mark.parametrize("has_notes", [True, False])
def test_times_are_exact_after_a_start_which_reads_only_what_the_notes_lack(has_notes, monkeypatch):
    count, disk = 2 * PAGE_POSES + 50, MemoryDisk()
    times = np.random.default_rng(1).normal(size=count).cumsum().tolist()
    steps = [odometry(i, 3 * i - 3, 3 * i, t=times[i]) for i in range(1, count)]
    (robot := InlineRobot(0, 1, disk, ToyEngine)).post(body(prior(t=times[0]), *steps), 0.0)
    robot.poll(1.0)
    notes = {key: note for key, note in disk.notes().items() if key.startswith(TIMES_NOTE) and has_notes}
    firsts, entries = [], disk.entries
    monkeypatch.setattr(disk, "entries", lambda first: firsts.append(first) or entries(first))
    again = PoseTimes(0, Log(disk), notes)
    again.logged = count - 1
    assert again.of(3 * np.arange(count)).tolist() == times
    assert firsts == [2 * PAGE_POSES * has_notes]
