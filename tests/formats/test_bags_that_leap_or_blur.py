"""Odometry that is set to another pose, and cameras whose noise grows with range."""

import numpy as np
import pytest

from driftmap.model.measurements import Odometry, Sighting, Start
from tests.formats.bag_writer import SPACE, Drive, Message, pose
from tests.formats.test_bag_noise_and_detectors import read


def odometry(times_s, at):
    return [Message("/tf", t, "odom", "base_link", at(t)) for t in times_s]


@pytest.mark.parametrize("seed", range(24))
def test_odometry_that_is_set_to_any_pose_has_one_break_there(seed, tmp_path):
    rng, drive = np.random.default_rng(seed), Drive(seed)
    set_s, size, angle = rng.uniform(1, 7), 10 ** rng.uniform(-0.3, 2), rng.uniform(-np.pi, np.pi)
    shift = pose(size * np.cos(angle), size * np.sin(angle))
    leap = [shift, pose(yaw=min(size, 3)), pose(z=size), SPACE.compose(shift, pose(yaw=angle))][seed % 4]
    offset = SPACE.compose(SPACE.compose(drive.at(set_s), leap), SPACE.inverse(drive.at(set_s)))
    times_s = drive.times(rng.choice([10, 20, 100]))
    moves = odometry(times_s, lambda t: SPACE.compose(offset, drive.at(t)) if t > set_s else drive.at(t))
    starts_s = [each.t for each in read(tmp_path / "bag", moves, Start)]
    assert starts_s == pytest.approx([0, set_s], abs=0.11)


def test_one_wild_message_is_left_out(tmp_path):
    drive = Drive(0)
    moves = odometry(drive.times(20), lambda t: pose(90, 40) if 4 <= t < 4.05 else drive.at(t))
    log = read(tmp_path / "bag", moves, Start | Odometry)
    assert sum(isinstance(x, Start) or abs(x.value[0]) > 1 for x in log) == 1


@pytest.mark.parametrize("m_s", [0.5, 7.0])
@pytest.mark.parametrize("habit", ["stale", "bunched", "hiccup", "crash", "slow"])
def test_an_untidy_driver_or_a_hard_stop_is_no_leap(habit, m_s, tmp_path):
    taken_s = np.arange(0, 12, 1.0 if habit == "slow" else 0.05)
    stamps_s, along_m = taken_s.copy(), 50 + m_s * taken_s
    if habit == "stale":
        along_m = 50 + m_s * np.floor(taken_s)
    elif habit == "bunched":
        stamps_s = np.ceil(taken_s * 4) / 4 + taken_s / 1000
    elif habit == "hiccup":
        stamps_s = np.where((taken_s > 5) & (taken_s < 5.5), 5.49 + taken_s / 1000, taken_s)
    else:
        along_m = along_m.clip(max=50 + m_s * 6)
    moves = [
        Message("/tf", t, "odom", "base_link", pose(x, 3))
        for t, x in zip(stamps_s.tolist(), along_m.tolist(), strict=True)
    ]
    assert len(read(tmp_path / "bag", moves, Start)) == 1


@pytest.mark.parametrize("idle_s", [0, 40])
@pytest.mark.parametrize("power", [0, 1, 2])
def test_each_sighting_has_the_noise_that_the_bag_shows_at_its_range(power, idle_s, tmp_path):
    """The vehicle idles by two near tags, and drives off. A range of 10 m has 20 cm of noise."""

    def at(t):
        return pose(2 * max(t - idle_s, 0))

    def noise_m(range_m):
        return 0.2 * (range_m / 10) ** power

    rng, drive = np.random.default_rng(power), Drive(0, idle_s + 40)
    tags = np.array([[x, 2 * (-1) ** n, 0] for n, x in enumerate([2.5, 3, *range(13, 90, 6)])])
    messages = odometry(drive.times(20), at)
    for t in drive.times(10, 0.013):
        for tag, seen in enumerate(SPACE.to_local(at(t), tags)):
            if seen[0] > 0 and (range_m := np.linalg.norm(seen)) < 12:
                place = seen * (1 + rng.normal(0, noise_m(range_m)) / range_m) + rng.normal(0, 0.002, 3)
                messages.append(Message("/tf", t, "base_link", f"tag_{tag}", pose(*place)))
    sightings = read(tmp_path / "bag", messages, Sighting)
    assert len(sightings) > 0.99 * sum(x.child.startswith("tag") for x in messages)
    ratios = [x.sigma[0] / max(noise_m(np.hypot(*x.value)), 0.02) for x in sightings]
    assert np.quantile(ratios, 0.01) > 0.75 and np.quantile(ratios, 0.99) < 1.5


@pytest.mark.parametrize("pause_s", [0, 600, 1e8])
@pytest.mark.parametrize("hiccup", ["lost", "stale", "late"])
def test_rare_hiccups_are_no_leaps_however_long_the_bag_falls_silent(hiccup, pause_s, tmp_path):
    def at(t):
        return pose(25 * np.sin(t / 10), 25 * (1 - np.cos(t / 10)), yaw=t / 10)

    moves = []
    for number, t in enumerate(np.arange(0, 40, 0.05).tolist()):
        turn, stamp_s = number % 200 - 100, t + pause_s * (t > 2)
        if hiccup == "stale":
            t -= 0.05 * turn * (0 < turn < 3)
        elif 0 < turn < 4:
            continue
        stamp_s += 0.19 * (hiccup == "late" and turn == 0)
        moves.append(Message("/tf", stamp_s, "odom", "base_link", at(t)))
    assert len(read(tmp_path / "bag", moves, Start)) == 1 + bool(pause_s)


@pytest.mark.parametrize("count", [1, 20])
@pytest.mark.parametrize("false_m", [0.4, 25.0])
def test_false_looks_widen_no_others(false_m, count, tmp_path):
    rng, drive = np.random.default_rng(0), Drive(0, 60)
    messages = odometry(drive.times(20), lambda t: pose(t))
    for number, t in enumerate(drive.times(10, 0.013)):
        place = np.array([8 - t % 6, 2, 0]) + rng.normal(0, 0.02, 3)
        place *= false_m / np.linalg.norm(place) if number % 25 == 9 and number < 25 * count else 1
        messages.append(Message("/tf", t, "base_link", f"tag_{int(t // 6)}", pose(*place)))
    assert np.quantile([x.sigma[0] for x in read(tmp_path / "bag", messages, Sighting)], 0.9) < 0.03


@pytest.mark.parametrize("part", ["position", "heading"])
def test_nor_is_a_part_of_the_pose_that_is_stale_while_it_brakes_in_a_bend(part, tmp_path):
    def at(t):
        stale_s = 5 if 5 < t < 5.52 else t
        angles = [(3 * x - np.clip(x - 4, 0, None) ** 2 / 2) / 6 for x in (t, stale_s)]
        along, yaw = angles[::-1] if part == "position" else angles
        return pose(6 * np.sin(along), 6 * (1 - np.cos(along)), yaw=yaw)

    assert len(read(tmp_path / "bag", odometry(Drive(0, 7).times(20), at), Start)) == 1


def test_a_few_looks_get_one_sigma(tmp_path):
    rng, messages = np.random.default_rng(0), odometry(Drive(0, 10).times(20), pose)
    for t in np.arange(0.5, 9, 0.5).tolist():
        place = np.array([10 - t, 1, 0]) + rng.normal(0, 0.1, 3)
        messages.append(Message("/tf", t, "base_link", "tag_1", pose(*place)))
    assert len({x.sigma[0] for x in read(tmp_path / "bag", messages, Sighting)}) == 1
