"""What a bag says of a drive is taken strictly: its breaks, its sensors, its axes and its noise."""

import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import Odometry, Sighting, Start
from tests.formats.bag_writer import EPOCH_S, OPTICAL, SPACE, Drive, Message, pose, write_bag
from tests.formats.test_bag_forms import is_tag, read

PLANE = GROUPS[2]


def count(log, kind):
    return sum(isinstance(m, kind) for m in log)


def worst_miss_m(log, drive):
    """Of any sighting from its tag, when each stretch is laid on the tags by a rigid motion."""
    stretches = []
    for m in log:
        if isinstance(m, Start):
            at = PLANE.identity()
            stretches.append([])
        elif isinstance(m, Odometry):
            at = PLANE.compose(at, np.array(m.value))
        else:
            stretches[-1].append([PLANE.from_local(at, np.array(m.value)), drive.tags[m.landmark][:2]])
    misses_m = []
    for pairs in filter(None, stretches):
        got, true = ((pairs - np.mean(pairs, axis=0)) @ [1, 1j]).T
        misses_m.append(np.abs(got * np.exp(1j * np.angle(np.vdot(got, true))) - true).max())
    return max(misses_m)


def resumed(each, drive, at_s, for_s):
    """As by odometry that goes on from its last pose."""
    if each.child != "base_link" or each.t < at_s:
        return each
    back = SPACE.compose(drive.at(at_s), SPACE.inverse(drive.at(at_s + for_s)))
    return each.but(value=SPACE.compose(back, each.value))


def falls_silent(each, drive, at_s, for_s):
    return None if each.variances and 0 <= each.t - at_s < for_s else resumed(each, drive, at_s, for_s)


def gives_null_poses(each, drive, at_s, for_s):
    return falls_silent(each, drive, at_s, for_s / 4) or each.but(value=np.zeros(7))


def gives_huge_variances(each, drive, at_s, for_s):
    return falls_silent(each, drive, at_s, for_s) or each.but(value=drive.at(at_s), variances=(9999.0,) * 6)


def steps_back(each, drive, at_s, for_s):
    return each.but(stamp_off_s=-for_s, log_off_s=-for_s) if each.t > at_s else each


def steps_back_in_a_simulator(each, drive, at_s, for_s):
    return each.but(stamp_off_s=-for_s / 4) if each.t > at_s else each


def is_set_from_1970(each, drive, at_s, for_s):
    return each.but(stamp_off_s=40 - EPOCH_S, log_off_s=40 - EPOCH_S) if each.t < at_s else each


@pytest.mark.parametrize(("seed", "storage"), list(enumerate(["ros1", "mcap", "sqlite3"])))
@pytest.mark.parametrize(
    "mishap",
    [
        falls_silent,
        gives_null_poses,
        gives_huge_variances,
        steps_back,
        steps_back_in_a_simulator,
        is_set_from_1970,
    ],
)
def test_lost_odometry_a_gap_or_a_step_of_the_clock_is_a_break(tmp_path, mishap, seed, storage):
    drive, when = Drive(seed, seconds=12), np.random.default_rng(seed).uniform([3, 1.5], [7, 3])
    messages = filter(None, (mishap(each, drive, *when) for each in drive.messages()))
    source = open_source(write_bag(tmp_path / "a.bag", messages, storage))
    log = list(source.measurements(0))
    assert count(log, Start) == 2 and "a break" in str(source.notes)
    assert worst_miss_m(log, drive) < 0.005
    assert count(log, Sighting) > 0.7 * sum(map(is_tag, drive.messages()))
    assert [m.t for m in log] == sorted(m.t for m in log)
    assert [log[0].t, log[-1].t, source.duration_s] == pytest.approx([0, 12, 12], abs=0.1)


@pytest.mark.parametrize("flaw", [{"stamp_off_s": -EPOCH_S}, {"stamp_off_s": 1e6}, {"late_s": 0.4}])
@pytest.mark.parametrize("place", [1, 60])
def test_one_message_with_a_wild_stamp_or_out_of_order_is_no_break(tmp_path, flaw, place):
    messages = (drive := Drive(0)).messages()
    messages[place] = messages[place].but(**flaw)
    log = read(write_bag(tmp_path / "a", messages))
    assert count(log, Start) == 1 and log[-1].t == pytest.approx(8, abs=0.1)
    assert worst_miss_m(log, drive) < 0.01


def test_a_gap_that_the_user_bridges_places_no_sighting(tmp_path):
    drive = Drive(0)
    bag = write_bag(tmp_path / "a", [x for x in drive.messages() if is_tag(x) or not 2 < x.t < 6])
    log = read(bag, longest_gap_s="5")
    assert count(log, Start) == 1 and worst_miss_m(log, drive) < 0.005


def test_nor_does_a_gap_in_the_transforms_of_a_camera_that_pans(tmp_path):
    drive = Drive(0)

    def mount_at(t):
        return SPACE.compose(pose(yaw=0.5 * np.sin(t)), drive.camera)

    pans = [Message("/tf", t, "base_link", "camera", mount_at(t)) for t in drive.times(20) if not 2 < t < 5]
    messages = [*(x for x in drive.messages() if x.variances), *pans, *drive.detections("camera", mount_at)]
    assert worst_miss_m(read(write_bag(tmp_path / "a", messages)), drive) < 0.005


def test_each_step_has_the_noise_that_its_own_messages_state(tmp_path):
    messages = [x.but(variances=(1e-9 if x.t < 6 else 1e-3,) * 6) for x in Drive(0).messages() if x.variances]
    sigmas = {m.t: m.sigma[0] for m in read(write_bag(tmp_path / "a", messages))[1:]}
    assert [sigmas[5.0], sigmas[6.0], sigmas[7.0]] == pytest.approx([1e-11**0.5, 1e-5**0.5, 1e-5**0.5], 1e-3)


def test_every_assumed_drift_is_in_a_note(tmp_path):
    messages = [
        x.but(variances=(1e-3, 1e-3, 1e6, 1e6, 1e6, 1e-3)) for x in Drive(0).messages() if x.variances
    ]
    notes = open_source(write_bag(tmp_path / "a", messages), overrides={"dimension": 3}).notes
    assert "0.01 m in y, 0.02 m in z (assumed), 0.01 rad in roll (assumed)" in str(notes)


def with_a_rear_camera(drive, name):
    rear = SPACE.compose(pose(-0.5, yaw=np.pi), OPTICAL)
    mount = Message("/tf_static", 0.0, "base_link", "rear", rear)
    return [*drive.messages(), mount, *drive.detections("rear", lambda _: rear, name)]


def test_two_cameras_may_each_have_a_name_for_a_tag(tmp_path):
    messages = with_a_rear_camera(drive := Drive(0), "rear_tag36h11:{}")
    log = read(bag := write_bag(tmp_path / "a", messages))
    assert count(log, Sighting) == sum("tag" in each.child for each in messages)
    assert worst_miss_m(log, drive) < 0.005
    with pytest.raises(InputError, match="sensor_offset is one sensor's"):
        read(bag, sensor_offset=drive.camera.tolist())


def test_tags_of_two_families_are_not_taken_for_one(tmp_path):
    with pytest.raises(InputError, match="choose with tag_frames"):
        read(write_bag(tmp_path / "a", with_a_rear_camera(Drive(0), "tag16h5:{}")))


def test_a_sensor_is_never_placed_through_the_world(tmp_path):
    drive = Drive(0)
    bag = write_bag(tmp_path / "a", [x.but(child="chassis") if x.variances else x for x in drive.messages()])
    with pytest.raises(InputError, match="set base_frame"):
        read(bag)
    for cure in {"base_frame": "base_link"}, {"sensor_offset": drive.camera.tolist()}:
        assert worst_miss_m(read(bag, **cure), drive) < 0.005


def in_other_axes(drive, fixed, body, axes):
    for each in drive.messages():
        if each.child == "base_link":
            yield each.but(
                parent=fixed, child=body, value=SPACE.between(axes, SPACE.compose(each.value, axes))
            )
        else:
            yield each if is_tag(each) else each.but(parent=body, value=SPACE.between(axes, each.value))


@pytest.mark.parametrize(
    ("fixed", "body"), [("odom_ned", "base_link_frd"), ("odom", "base_frd"), ("odom_optical", "eye_optical")]
)
def test_a_flat_map_is_seen_from_above_whichever_way_z_points(tmp_path, fixed, body):
    drive, axes = Drive(0), OPTICAL if "optical" in body else np.eye(7)[3]
    bag = write_bag(tmp_path / "a", in_other_axes(drive, fixed, body, axes))
    assert worst_miss_m(read(bag, dimension=2), drive) < 0.005


def test_a_drive_along_z_is_not_flattened(tmp_path):
    with pytest.raises(InputError, match="set dimension=3"):
        read(write_bag(tmp_path / "a", in_other_axes(Drive(0), "odom", "eye", OPTICAL)), dimension=2)


def test_bags_that_overlap_keep_their_timing_beside_one_that_does_not(tmp_path):
    bags = [
        write_bag(tmp_path / str(seed), [each.but(t=each.t + late_s) for each in Drive(seed).messages()])
        for seed, late_s in enumerate([0, 3, 500])
    ]
    assert [read(*bags, robot=robot)[0].t for robot in range(3)] == [0, 3, 0]


def test_one_late_detection_is_no_other_clock(tmp_path):
    late = Message("/tf", 4.0, "camera", "tag36h11:90", pose(1.0, 0.0, 5.0), late_s=1.5)
    log = read(write_bag(tmp_path / "a", [*Drive(0).messages(), late]))
    assert [m.t for m in log if isinstance(m, Sighting) and m.landmark == 90] == [4.0]


def test_odometry_that_is_reset_to_zero_is_a_break(tmp_path):
    drive = Drive(0)
    messages = [
        x.but(value=SPACE.between(drive.at(3.98), x.value)) if x.child == "base_link" and x.t > 3.98 else x
        for x in drive.messages()
    ]
    log = read(write_bag(tmp_path / "a", messages))
    assert count(log, Start) == 2 and worst_miss_m(log, drive) < 0.005


@pytest.mark.parametrize("tags", ["/found", "/tf,/found"])
@pytest.mark.parametrize("frame", ["base_link", "odom"])
def test_a_detector_may_list_its_tags_in_another_frame_and_each_counts_once(tmp_path, frame, tags):
    def listed(each):
        sensor = drive.camera if frame == "base_link" else SPACE.compose(drive.at(each.t), drive.camera)
        value = SPACE.compose(sensor, each.value) + 1e-9 * each.t  # No two pictures agree to the last digit.
        return each.but(topic="/found", parent=frame, ids=(int(each.child[-1]),), value=value)

    own = (drive := Drive(0)).messages()
    log = read(write_bag(tmp_path / "a", [*own, *map(listed, filter(is_tag, own))]), tags=tags)
    assert count(log, Sighting) == sum(map(is_tag, own)) and worst_miss_m(log, drive) < 0.005
