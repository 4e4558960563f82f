"""Bags whose named tags, camera axes or quaternions only the drive itself can explain."""

import re

import numpy as np
import pytest

from driftmap import InputError
from driftmap.formats import open_source
from driftmap.model.measurements import Sighting
from tests.formats.bag_writer import OPTICAL, SPACE, Drive, Message, pose, write_bag
from tests.formats.test_bag_mounts_and_copies import misses_m


def renamed(drive, names, prefix=""):
    return [each.but(child=names.get(each.child, each.child)) for each in drive.messages(prefix)]


def tags_of(source, robot=0):
    return [each.landmark for each in source.measurements(robot) if isinstance(each, Sighting)]


@pytest.mark.parametrize("named", [(3, 4), range(9)], ids=["some", "all"])
def test_tags_with_names_are_read_as_those_with_numbers_are(named, tmp_path):
    drive = Drive(0)
    numbered = open_source(write_bag(tmp_path / "numbered", drive.messages()))
    names = {f"tag36h11:{tag}": f"bay_{'abcdefghi'[tag]}" for tag in named}
    source = open_source(write_bag(tmp_path / "named", renamed(drive, names)))

    numbers = {name: int(x) for name, x in re.findall(r"(bay_\w) as tag (\d+)", " ".join(source.notes))}
    expected = [numbers.get(names.get(f"tag36h11:{tag}"), tag) for tag in tags_of(numbered)]
    assert sorted(tags_of(source)) == sorted(expected) and len(set(expected)) == len(set(tags_of(numbered)))
    assert "bay_d" in numbers


def test_a_name_is_one_tag_in_every_robots_bag(tmp_path):
    def numbers(seed, prefix):
        messages = renamed(Drive(seed), {"tag36h11:3": f"{prefix}dock"}, prefix)
        return {tag for tag in tags_of(open_source(write_bag(tmp_path / str(seed), messages))) if tag > 9}

    assert numbers(0, "loader/") == numbers(1, "truck/") != set()


def test_what_a_camera_tracks_or_carries_is_no_tag(tmp_path):
    drive = Drive(0)
    cameras = {t: SPACE.compose(drive.at(t), drive.camera) for t in drive.times(5)}
    others = [
        Message("/tf", t, "camera", name, pose(*SPACE.to_local(camera, place)))
        for t, camera in cameras.items()
        for name, place in (("person", np.array([9 - t, 1, 1])), ("map", np.array([9.0, 0, 0])))
    ]
    sound = open_source(write_bag(tmp_path / "sound", drive.messages()))
    busy = [*drive.messages(), *others, *drive.steady("camera", "lens", pose(0, 0, 0.1))]
    source = open_source(write_bag(tmp_path / "busy", busy))
    assert tags_of(source) == tags_of(sound)
    assert [note for note in source.notes if "frames person are left out" in note]


def test_tag_frames_may_choose_tags_by_name(tmp_path):
    bag = write_bag(tmp_path / "bag", renamed(Drive(0), {"tag36h11:3": "dock", "tag36h11:4": "pallet"}))
    found, chosen = (
        set(tags_of(open_source(bag, overrides=x))) for x in ({}, {"tag_frames": r"(?:tag36h11:)?(\d+|dock)"})
    )
    assert len(found - chosen) == 1 and max(chosen) > 9


def mounted(drive, stated, noise_m=0.0):
    rng = np.random.default_rng(0)
    return [
        each.but(value=stated)
        if each.topic == "/tf_static"
        else each.but(value=each.value + np.r_[rng.normal(0, noise_m, 3), 0, 0, 0, 0] * ("tag" in each.child))
        for each in drive.messages()
    ]


def about_x(angle_rad):
    return np.array([0, 0, 0, np.sin(angle_rad / 2), 0, 0, np.cos(angle_rad / 2)])


WRONG = {"link": SPACE.inverse(OPTICAL), "upside down": pose(yaw=np.pi), "pitched": about_x(0.45)}


@pytest.mark.parametrize("noise_m", [0.0, 0.03])
@pytest.mark.parametrize("error", WRONG)
def test_a_camera_with_other_axes_than_its_transform_is_refused_with_the_offset_that_fits(
    error, noise_m, tmp_path
):
    drive = Drive(1, seconds=14)
    bag = write_bag(tmp_path / "bag", mounted(drive, SPACE.compose(drive.camera, WRONG[error]), noise_m))
    with pytest.raises(InputError, match=r"sensor camera .* sensor_offset=") as refusal:
        open_source(bag)
    offset = str(refusal.value).rpartition("=")[2]
    assert misses_m(drive, bag, sensor_offset=offset).max() < 0.01 + 8 * noise_m


@pytest.mark.parametrize(("error_rad", "noise_m"), [(0.0, 0.15), (0.05, 0.0), (0.05, 0.05)])
def test_a_noisy_camera_or_one_that_robots_can_calibrate_is_read(error_rad, noise_m, tmp_path):
    drive = Drive(2)
    messages = mounted(drive, SPACE.compose(drive.camera, about_x(error_rad)), noise_m)
    assert len(tags_of(open_source(write_bag(tmp_path / "bag", messages)))) > 40


def with_turns(messages, child, turn_of):
    return [
        x.but(value=np.r_[x.value[:3], turn_of(x.value[3:])]) if x.child == child else x for x in messages
    ]


@pytest.mark.parametrize(
    ("child", "turn_of"),
    [
        ("base_link", lambda turn: [0, 0, turn[2], 0]),
        ("base_link", lambda turn: [0, 0, 2 * np.arctan2(turn[2], turn[3]), 1]),
        ("camera", lambda turn: [-1.57, 0, -1.57, 1]),
    ],
    ids=["no w", "the heading as z", "a mount's angles"],
)
def test_quaternions_that_are_no_rotations_are_refused(child, turn_of, tmp_path):
    with pytest.raises(InputError, match="quaternions that are no rotations"):
        open_source(write_bag(tmp_path / "bag", with_turns(Drive(0).messages(), child, turn_of)))


def test_rounded_quaternions_and_a_bad_one_that_places_no_sensor_are_read(tmp_path):
    drive = Drive(0)
    messages = with_turns(drive.messages(), "base_link", lambda turn: turn.round(2))
    messages.append(Message("/tf_static", 0, "base_link", "beacon", np.array([0, 0, 1, 0, 0, 3.14, 1])))
    assert misses_m(drive, write_bag(tmp_path / "bag", messages)).max() < 0.15
