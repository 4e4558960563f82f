"""What ROS nodes commonly publish is read rightly, or is refused."""

from contextlib import suppress

import numpy as np
import pytest

from driftmap.model.errors import InputError
from driftmap.model.measurements import Odometry, Sighting, Start
from tests.formats.bag_writer import SPACE, Drive, Message, pose, write_bag
from tests.formats.test_bag_drives import count, worst_miss_m
from tests.formats.test_bag_forms import is_tag, read
from tests.open_bugs import with_control

DRIVE = Drive(0)
USUAL = DRIVE.messages()
TAGS = list(filter(is_tag, USUAL))


def may_be_refused(trigger):
    return suppress(*[InputError] * trigger)


@with_control
def test_a_static_mount_that_changes_moves_no_earlier_sighting(trigger, tmp_path):
    def mount(t):
        return SPACE.compose(pose(yaw=0.3 * (t >= 5)), DRIVE.camera)

    topic, times = ("/tf_static", [0, 5]) if trigger else ("/tf", DRIVE.times(20))
    messages = [each for each in USUAL if each.child == "base_link"] + [*DRIVE.detections("camera", mount)]
    messages += [Message(topic, t, "base_link", "camera", mount(t)) for t in times]
    with may_be_refused(trigger):
        assert worst_miss_m(read(write_bag(tmp_path / "bag", messages)), DRIVE) < 0.01, "sightings are off"


def as_listed(each):
    return each.but(topic="/markers", ids=(int(each.child.split(":")[1]),))


def in_the_base(each):
    return each.but(parent="base_link", value=SPACE.compose(DRIVE.camera, each.value))


def logged_later(trigger):
    copies = [as_listed(in_the_base(each)).but(late_s=0.033) for each in TAGS]
    return copies, {"tags": "/tf,/markers", "clock": "log" if trigger else "stamp"}


def on_one_topic(trigger):
    topic = "/tf" if trigger else "/markers"
    copies = [in_the_base(each).but(topic=topic, child=f"base_{each.child}") for each in TAGS]
    return copies, {"tags": f"/tf,{topic}"}


def stamped_later(trigger):
    return [as_listed(each).but(stamp_off_s=0.02 * trigger) for each in TAGS], {"tags": "/tf,/markers"}


@with_control
@pytest.mark.parametrize("form", [logged_later, on_one_topic, stamped_later])
def test_a_restated_detection_counts_once(form, trigger, tmp_path):
    copies, settings = form(trigger)
    log = read(write_bag(tmp_path / "bag", USUAL + copies), **settings)
    assert count(log, Sighting) == len(TAGS), "they count twice"


@with_control
@pytest.mark.parametrize(("height_m", "silent_s"), [(1.2, 0), (0, 0.9)])
def test_a_reset_at_a_height_or_after_a_pause_is_a_break(height_m, silent_s, trigger, tmp_path):
    def reset(each):
        value = SPACE.between(DRIVE.at(4), each.value) if each.t >= 4 else each.value
        return each.but(value=SPACE.compose(pose(z=height_m * trigger), value))

    moves = [reset(each) for each in USUAL if each.variances and not 0 <= each.t - 4 < silent_s * trigger]
    assert count(read(write_bag(tmp_path / "bag", moves)), Start) == 2, "the reset is bridged"


@with_control
def test_two_publishers_of_one_odometry_are_not_mixed(trigger, tmp_path):
    drift = pose(0.6, 0.8, yaw=0.1)
    moves = [Message("/tf", t, "odom", "base_link", DRIVE.at(t)) for t in DRIVE.times(19.94)]
    for t in DRIVE.times(33, 0.012) * trigger:
        moves.append(Message("/tf", t, "odom", "base_link", SPACE.compose(drift, DRIVE.at(t))))
    with may_be_refused(trigger):
        steps = [m.value[:2] for m in read(write_bag(tmp_path / "bag", moves)) if isinstance(m, Odometry)]
        assert np.linalg.norm(steps, axis=1).max() < 0.5, "the path zigzags"


@with_control
def test_a_camera_with_the_name_of_another_robots_gives_only_its_own(trigger, tmp_path):
    def renamed(frame):
        return frame.replace("truck/camera", "camera") if trigger else frame

    heard = [
        each.but(t=each.t - 0.01, parent=renamed(each.parent), child=renamed(each.child))
        for each in Drive(5, y=1).messages("truck/")
        if not each.variances
    ]
    with may_be_refused(trigger):
        log = read(write_bag(tmp_path / "bag", USUAL + heard))
        assert count(log, Sighting) <= len(TAGS), "another's sightings are in"
