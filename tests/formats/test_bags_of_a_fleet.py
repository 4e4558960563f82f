"""Bags from vehicles with several computers, two odometries, or a dock."""

import numpy as np
import pytest

from driftmap import InputError
from driftmap.formats import open_source
from driftmap.formats.bags.source import Bags
from driftmap.model.measurements import Start
from driftmap.world import Radio
from tests.formats.bag_writer import SPACE, Drive, Message, pose, write_bag
from tests.formats.test_bag_forms import is_tag
from tests.formats.test_bag_mounts_and_copies import misses_m
from tests.formats.test_bag_noise_and_detectors import listed, read


def test_an_offset_for_one_bag_leaves_anothers_own_mount_alone(tmp_path):
    bare = write_bag(tmp_path / "a", [x for x in Drive(0).messages() if x.topic != "/tf_static"])
    whole = write_bag(tmp_path / "b", Drive(1).messages())
    both = Bags([bare, whole], {"sensor_offset": Drive(0).camera.tolist()}, Radio())
    assert list(both.measurements(1)) == list(open_source(whole).measurements(0))


@pytest.mark.parametrize("yaw", [-3.0, -0.3, 1.5])
@pytest.mark.parametrize("is_reset", [True, False])
def test_a_reset_of_the_heading_alone_is_a_break_and_a_turn_to_zero_is_not(yaw, is_reset, tmp_path):
    def at(t):
        return pose(0.05 * (t < 4), yaw=yaw * (t < 4 if is_reset else np.clip((4 - t) / 2, 0, 1)))

    moves = [Message("/tf", t, "odom", "base_link", at(t)) for t in Drive(0).times(20)]
    assert len(read(tmp_path / "bag", moves, Start)) == 1 + is_reset


def test_nor_is_a_spin_through_zero_of_which_some_messages_are_lost(tmp_path):
    times = (t for t in Drive(0).times(20) if not 3.6 < t < 3.99)
    moves = [Message("/tf", t, "odom", "base_link", pose(yaw=0.8 * (t - 4))) for t in times]
    assert len(read(tmp_path / "bag", moves, Start)) == 1


def test_a_list_in_the_fixed_frame_goes_by_the_odometry_on_tf(tmp_path):
    drive, apart = Drive(0), pose(1.2, -0.8, yaw=0.1)

    def filtered(each):
        if is_tag(each):
            sensor = SPACE.compose(SPACE.compose(apart, drive.at(each.t)), drive.camera)
            return listed(each, "/list", parent="odom", value=SPACE.compose(sensor, each.value))
        is_filters = each.topic == "/tf"
        return each.but(value=SPACE.compose(apart, each.value)) if is_filters else each

    bag = write_bag(tmp_path / "bag", list(map(filtered, drive.messages())))
    assert misses_m(drive, bag, tags="/list").max() < 0.01


@pytest.mark.parametrize("off_s", [-3, 1.5, 3])
@pytest.mark.parametrize("span_s", [(0, 5), (3, 6), (4, 9)])
def test_a_detectors_clock_that_is_wrong_for_a_while_is_refused(off_s, span_s, tmp_path):
    drive = Drive(0)
    messages = [
        x.but(stamp_off_s=off_s * (is_tag(x) and span_s[0] < x.t < span_s[1])) for x in drive.messages()
    ]
    with pytest.raises(InputError, match="clock=log"):
        misses_m(drive, write_bag(tmp_path / "bag", messages))


@pytest.mark.parametrize(
    "late_s",
    [lambda t: max(5 - t, 0.03), lambda t: 0.03 + t / 3, lambda t: 0.9 + t / 40, lambda t: min(t / 2, 1.5)],
)
def test_but_a_detector_that_stalls_or_falls_behind_is_read(late_s, tmp_path):
    drive = Drive(0)
    messages = [x.but(late_s=late_s(x.t)) if is_tag(x) else x for x in drive.messages()]
    assert misses_m(drive, write_bag(tmp_path / "bag", messages)).max() < 0.01


def test_two_bags_with_one_vehicles_odometry_are_refused(tmp_path):
    halves = [[x for x in Drive(0).messages() if not is_tag(x) or int(3 * x.t) % 2 == n] for n in (0, 1)]
    with pytest.raises(InputError, match="the same odometry"):
        Bags([write_bag(tmp_path / f"{n}", half) for n, half in enumerate(halves)], {}, Radio())
