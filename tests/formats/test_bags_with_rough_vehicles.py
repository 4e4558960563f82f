"""An uneven latency or long wheels must not hide what is wrong with a bag."""

from contextlib import nullcontext, suppress

import numpy as np

from driftmap import InputError
from driftmap.formats import open_source
from driftmap.model.measurements import Odometry
from tests.formats.bag_writer import SPACE, Drive, Message, pose, write_bag
from tests.formats.test_bag_mounts_and_copies import misses_m
from tests.open_bugs import with_control


@with_control
def test_a_fast_clock_shows_behind_an_uneven_latency(trigger, tmp_path):
    drive = Drive(3)
    messages = [
        each.but(stamp_off_s=3.05 * (trigger and each.t < 5), late_s=0.23 + 0.18 * np.sin(2 * each.t))
        if each.child.startswith("tag")
        else each
        for each in drive.messages()
    ]
    with suppress(InputError) if trigger else nullcontext():
        assert misses_m(drive, write_bag(tmp_path / "bag", messages)).max() < 0.05, "sightings are misplaced"


@with_control
def test_two_recorders_on_one_vehicle_with_long_wheels(trigger, tmp_path):
    drive, bags = Drive(4, seconds=20), []
    scale = np.where(np.arange(7) < 2, 1 + 0.05 * trigger, 1)
    odometry = [each.but(value=each.value * scale) for each in drive.messages() if each.topic == "/odom"]
    for number, name in enumerate(["front", "rear"]):
        mount = SPACE.compose(pose(yaw=np.pi * number), drive.camera)
        seen = drive.detections(name, lambda _, mount=mount: mount, name + "_tag_{}")
        bolted = Message("/tf_static", 0.0, "base_link", name, mount)
        bags.append(write_bag(tmp_path / name, [*odometry, bolted, *seen]))
    with suppress(InputError):
        source = open_source(*bags)
        logs = map(source.measurements, source.robots)
        steps = [(m.t, *m.value) for log in logs for m in log if isinstance(m, Odometry)]
        assert len(set(steps)) == len(steps), "steps count twice"
