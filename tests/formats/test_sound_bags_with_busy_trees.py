"""Sound bags in which a frame has two parents, or a mount is put right."""

import numpy as np
import pytest

from driftmap import InputError
from driftmap.formats import open_source
from driftmap.model.measurements import Odometry, Sighting
from tests.formats.bag_writer import SPACE, Drive, Message, pose, write_bag
from tests.formats.test_bag_mounts_and_copies import misses_m
from tests.open_bugs import with_control


@with_control
def test_a_dock_with_two_parents_costs_no_tags(trigger, tmp_path):
    drive = Drive(0)
    messages = [
        *drive.messages(),
        *drive.steady("map", "odom", pose()),
        *drive.steady("camera", "dock", pose(0, 0, 3)),
        Message("/tf_static", 0, "map", "workshop", pose(8)),
        Message("/tf_static", 0, "workshop", "dock" if trigger else "charger", pose(2, 1)),
    ]
    try:
        assert misses_m(drive, write_bag(tmp_path / "bag", messages)).max() < 0.05
    except InputError as error:
        pytest.fail(f"a sound bag is refused: {error}")


@with_control
def test_a_corrected_mount_is_no_move_though_odometry_drifts(trigger, tmp_path):
    def arc(t, rate=0.1):
        return pose(np.sin(rate * t) / rate, (1 - np.cos(rate * t)) / rate, yaw=rate * t)

    drive, rate = Drive(0, seconds=80), 0.1 - np.radians(0.1) * trigger
    drive.at, askew = arc, SPACE.compose(pose(yaw=0.1), drive.camera)
    drive.tags = {k: SPACE.from_local(arc(7 + 2 * k), np.array([0, 2 * (-1) ** k, 1.0])) for k in range(3)}
    messages = [
        *(Message("/tf", t, "odom", "base_link", arc(t, rate)) for t in drive.times(10)),
        *(Message("/tf_static", t, "base_link", "camera", x) for t, x in ((0, askew), (30, drive.camera))),
        *(x for x in drive.detections("camera", lambda _: drive.camera) if np.linalg.norm(x.value[:3]) < 7),
    ]
    try:
        log = list(open_source(write_bag(tmp_path / "bag", messages)).measurements(0))
    except InputError:
        return  # A refusal misplaces no tag.
    at = {0: arc(0)} | {x.to: arc(x.t) for x in log if isinstance(x, Odometry)}
    seen = [x for x in log if isinstance(x, Sighting)]
    gaps = [SPACE.to_local(at[x.pose], drive.tags[x.landmark])[:2] - x.value for x in seen]
    assert np.abs(gaps).max() < 0.1, "the wrong mount is used"
