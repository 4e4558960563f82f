"""The bridge as a process, between DDS on loopback and a real robot."""

import signal
import sqlite3
import time
from contextlib import closing

import numpy as np
import pytest

from driftmap.model.measurements import Odometry, Start
from tests.bridge.conftest import until
from tests.bridge.test_window import assert_same
from tests.formats.bag_writer import EPOCH_S, SPACE, Drive, pose, write_bag
from tests.formats.test_bag_forms import detected_twice_and_in_bundles, is_tag, read

TOPICS = "/odom", "/tf", "/tf_static"
ODOM_IN_MINE = pose(412_000.0, 6_500_000.0, 0.0, yaw=0.7)


def surveyed(folder, drive):
    rows = [f"{tag},{','.join(map(str, SPACE.from_local(ODOM_IN_MINE, x)))}" for tag, x in drive.tags.items()]
    (folder / "tags.csv").write_text("\n".join(["id,x,y,z", *rows]))
    return folder / "tags.csv"


def between(messages, from_s, until_s):
    return [each for each in messages if from_s <= each.t + each.late_s < until_s]


def spooled(vehicle):
    with closing(sqlite3.connect(next(vehicle.folder.glob("state/driftmap/*/bridge.sqlite")))) as spool:
        return spool.execute("SELECT coalesce(max(place), -1) + 1 FROM messages").fetchone()[0]


def numbers_of(position, turn):
    return np.array([position.x, position.y, position.z, turn.x, turn.y, turn.z, turn.w])


def assert_placed(vehicle, drive):
    until(lambda: vehicle.listen().poses and vehicle.poses[-1].header.stamp.sec == EPOCH_S + drive.seconds)
    vehicle.transforms.clear()
    last = until(lambda: vehicle.listen().transforms[2:], vehicle.said)[-1]
    assert (last.header.frame_id, last.child_frame_id) == ("map", "odom")
    correction = numbers_of(last.transform.translation, last.transform.rotation)
    assert SPACE.difference(ODOM_IN_MINE, correction) == pytest.approx(np.zeros(6), abs=2e-3)
    said, answer = vehicle.poses[-1].pose, vehicle.client.pose()
    true = SPACE.compose(ODOM_IN_MINE, drive.at(drive.seconds))
    error = SPACE.difference(true, numbers_of(said.pose.position, said.pose.orientation))
    assert error == pytest.approx(np.zeros(6), abs=2e-3)
    assert said.covariance.reshape(6, 6)[:2, :2] == pytest.approx(answer.covariance[:2, :2], rel=0.2)


@pytest.mark.parametrize("dimension", [2, 3])
def test_a_bag_gives_its_measurements_though_the_bridge_and_the_robot_are_killed(vehicle, dimension):
    messages = (drive := Drive(7, 9.0)).messages()
    settings = {"odometry": "/odom", "tags": "/tf", "dimension": dimension}
    settings["surveys"] = str(surveyed(vehicle.folder, drive))
    words = [f"--set={name}={value}" for name, value in settings.items()]
    wanted = read(write_bag(vehicle.folder / "bag", messages), **settings)
    vehicle.advertise(messages)
    vehicle.start_bridge(*words)
    vehicle.start_robot()
    vehicle.wait_for_bridge(*TOPICS)
    vehicle.play(between(messages, 0, 3.03))
    vehicle.robot.kill()
    vehicle.play(between(messages, 3.03, 6.03))
    until(lambda: spooled(vehicle) == len(between(messages, 0, 6.03)), vehicle.said)
    vehicle.bridge.kill()
    vehicle.bridge.wait()
    vehicle.start_bridge(*words)
    vehicle.wait_for_bridge(*TOPICS)
    vehicle.play(between(messages, 6.03, 10))
    vehicle.start_robot()
    until(lambda: vehicle.client.status().acknowledged >= len(wanted) - 1, vehicle.said)
    assert_placed(vehicle, drive)
    assert_same(list(vehicle.client.measurements()), wanted)

    vehicle.robot.send_signal(signal.SIGSTOP)  # The transform goes on while no answer comes.
    vehicle.listen().transforms.clear()
    until(lambda: len(vehicle.listen().transforms) > 80)
    vehicle.bridge.terminate()
    assert vehicle.bridge.wait() == 0 and "Traceback" not in vehicle.said()


def test_one_step_spans_the_bridges_absence_and_others_may_post_and_a_new_disk_gets_a_break(vehicle):
    drive = Drive(8, 12.0)
    messages = [x for x in detected_twice_and_in_bundles(drive, None)[0] if len(x.ids or ()) < 2]
    messages, words = [x for x in messages if x.ids or not is_tag(x)], ["--set", "tags=/found"]
    vehicle.advertise(messages)
    vehicle.start_robot()
    for from_s, until_s in (0, 3), (6, 9):
        vehicle.start_bridge(*words)
        vehicle.wait_for_bridge(*TOPICS, "/found")
        vehicle.play(between(messages, from_s, until_s))
        until(lambda s=until_s: vehicle.client.status().newest_pose and vehicle.client.pose().t > s - 0.1)
        vehicle.bridge.kill()
        vehicle.bridge.wait()
        survey = {"kind": "survey", "landmark": 90 + from_s, "value": [0, 0], "sigma": [1, 1], "t": until_s}
        vehicle.client.post([survey | {"seq": vehicle.client.post([]) + 1}])
    log = list(vehicle.client.measurements())
    steps = [each for each in log if isinstance(each, Odometry)]
    assert sum(isinstance(each, Start) for each in log) == 1 and len(log) > len(steps) + 20
    assert (long := max(steps, key=lambda each: each.value[0])).sigma[1] > 0.02 * 3.05**0.5 * 1.2, long

    vehicle.robot.kill()
    vehicle.robot.wait()
    vehicle.start_robot("another")
    vehicle.start_bridge(*words)
    vehicle.wait_for_bridge(*TOPICS, "/found")
    vehicle.play(between(messages, 9, 13))
    until(lambda: vehicle.client.status().newest_pose == 30, vehicle.said)
    assert "the path has a break" in vehicle.said()
    until(lambda: vehicle.listen().transforms and "local frame" in vehicle.said(), vehicle.said)


@pytest.mark.parametrize(
    "setting, listed",
    [("odometry=/wheels", "/odom"), ("tags=/tags", "/tf_static"), ("base_frame=x", "camera")],
)
def test_a_wrong_topic_or_frame_gets_a_list_of_those_there_are(vehicle, setting, listed):
    messages = Drive(0, 3.0).messages()
    vehicle.advertise(messages)
    vehicle.start_robot()
    vehicle.start_bridge("--set", setting, "--wait", "2")
    while vehicle.bridge.poll() is None:
        vehicle.play(messages[:1] + between(messages, 0, 0.4))
        time.sleep(0.2)
    assert vehicle.bridge.returncode == 2 and listed in vehicle.said().splitlines()[-1], vehicle.said()
    assert vehicle.client.status().acknowledged == -1
