"""A vehicle's odometry from keyframes gets to its robot as steps, each measurement once."""

import msgspec
import pytest
from msgspec.structs import replace

from driftmap.client import RobotClient, RobotError
from driftmap.keyframes.folding import Folder
from driftmap.model.errors import InputError
from driftmap.model.measurements import Sighting
from tests.keyframes.drives import shift


def with_a_late_camera(log):
    late = sorted(log, key=lambda m: m.t + 0.42 * (isinstance(m, Sighting) and m.landmark % 2))
    return [replace(m, seq=seq) for seq, m in enumerate(late)]


def test_restarts_of_the_vehicle_and_of_the_robot_change_nothing(robot):
    log = with_a_late_camera(shift(robots=1, duration_s=100).measurements(0))
    poster, at = robot.client.keyframes(), 0
    for stop in 3, 901, 4777, 5500:
        assert stop - 40 < poster.post(log[at:stop]) < stop
        poster = robot.client.keyframes()
        at = poster.resume_seq
    with RobotClient(robot.url, patience_s=0) as client:
        poster = client.keyframes()
        robot.kill()
        with pytest.raises(RobotError):
            poster.post(log[at:6000])
        robot.start()
        robot.client.status()
        assert poster.post(map(msgspec.to_builtins, log[5900:]), pause=True) == log[-1].seq
    assert robot.client.keyframes().post(log, pause=True) == log[-1].seq
    expected = Folder(0).take(log, is_paused=True)
    for seq, (stored, m) in enumerate(zip(robot.client.measurements(), expected, strict=True)):
        renumbered = {"seq": seq, "given_seq": m.seq} if seq != m.seq else {}
        assert msgspec.to_builtins(stored) == msgspec.to_builtins(m) | renumbered
    with pytest.raises(InputError, match="stored long ago"):
        robot.client.keyframes().post(log[:10])


def test_a_pose_that_a_pause_has_posted_stays_one_after_a_restart(robot):
    log = with_a_late_camera(shift(robots=1, duration_s=5).measurements(0))
    robot.client.keyframes().post(log[:110], pause=True)
    newest = robot.client.status().newest_pose
    robot.client.keyframes().post(log, pause=True)
    looks = [[m for m in x if isinstance(m, Sighting)] for x in (log, robot.client.measurements())]
    kept = [(a.value, b.value) for a, b in zip(*looks, strict=True) if a.pose == newest]
    assert kept and all(a == b for a, b in kept)


def test_a_bad_batch_is_refused_whole(robot):
    log, poster = list(shift(robots=1, duration_s=5).measurements(0)), robot.client.keyframes()
    poster.post(log[:100])
    for batch, cause in [
        (log[101:], "seq 100 comes next"),
        ([*log[100:150], replace(log[150], sigma=None)], "seq 150: give exactly one"),
        ([replace(log[50], t=9.0)], "another measurement has it"),
        ([{"seq": 100}], "no measurement"),
    ]:
        with pytest.raises(InputError, match=cause):
            poster.post(batch)
    assert poster.post(log[100:], pause=True) == log[-1].seq
