"""A mount that is published again, and detections that are stated twice."""

import numpy as np
import pytest

from driftmap import InputError
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting
from tests.formats.bag_writer import SPACE, Drive, Message, pose, write_bag

PLANE = GROUPS[2]


def misses_m(drive, bag, **settings):
    """How far each sighting puts its tag from the true place."""
    at, found = PLANE.identity(), []
    for each in open_source(bag, overrides=settings).measurements(0):
        if isinstance(each, Odometry):
            at = PLANE.compose(at, np.array(each.value))
        elif isinstance(each, Sighting):
            found.append(PLANE.from_local(at, np.array(each.value)) - drive.tags[each.landmark][:2])
    return np.linalg.norm(found, axis=1)


def remounted(drive, has_moved):
    """After 5 s the camera is turned, or else its stated mount is put right."""
    later = SPACE.compose(pose(yaw=0.3), drive.camera)
    mounts = [Message("/tf_static", t, "base_link", "camera", x) for t, x in ((0, drive.camera), (5, later))]
    seen = drive.detections("camera", lambda t: drive.camera if has_moved and t < 5 else later)
    odometry = [each for each in drive.messages() if each.child == "base_link"]
    return [*odometry, *mounts, *(each for each in seen if abs(each.t - 5) > 0.1)]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("has_moved", [True, False])
def test_the_tags_show_whether_a_new_mount_holds_for_earlier_detections(seed, has_moved, tmp_path):
    drive = Drive(seed)
    assert misses_m(drive, write_bag(tmp_path / "bag", remounted(drive, has_moved))).max() < 0.05


def test_if_no_tag_shows_that_the_bag_is_refused(tmp_path):
    messages = [
        each.but(child=each.child + "0") if each.child.startswith("tag") and each.t > 5 else each
        for each in remounted(Drive(0), has_moved=True)
    ]
    with pytest.raises(InputError, match="gives camera another pose"):
        open_source(write_bag(tmp_path / "bag", messages))


@pytest.mark.parametrize("clock", ["stamp", "log"])
@pytest.mark.parametrize("stamp_off_s", [0, 0.02])
@pytest.mark.parametrize(
    ("topic", "frame"), [("/list", "camera"), ("/list", "base_link"), ("/tf", "base_link")]
)
def test_a_detection_counts_once_whatever_the_frame_and_time_of_its_copy(
    clock, stamp_off_s, topic, frame, tmp_path
):
    drive = Drive(1)
    messages, copies = drive.messages(), []
    for each in (each for each in messages if each.child.startswith("tag") and 1 < each.t < 8):
        tag = int(each.child.partition(":")[2])
        value = each.value if frame == "camera" else SPACE.compose(drive.camera, each.value)
        named = {"child": f"base_tag_{tag}"} if topic == "/tf" else {"ids": (tag,)}
        copies.append(each.but(topic=topic, parent=frame, value=value, late_s=0.033, **named))
    copies = [each.but(stamp_off_s=stamp_off_s) for each in copies]
    once = misses_m(drive, write_bag(tmp_path / "once", messages), clock=clock)
    twice = misses_m(
        drive, write_bag(tmp_path / "twice", messages + copies), clock=clock, tags=f"/tf,{topic}"
    )
    assert len(twice) == len(once)
