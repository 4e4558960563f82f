"""Queues, timers and jitter that last for only a part of a bag, or touch the heading."""

from contextlib import nullcontext, suppress

import numpy as np
import pytest

from driftmap import InputError
from driftmap.formats import open_source
from driftmap.model.measurements import Odometry, Start
from tests.formats.bag_writer import SPACE, Drive, Message, pose, write_bag
from tests.formats.test_bag_forms import is_tag
from tests.formats.test_bag_mounts_and_copies import misses_m
from tests.formats.test_bag_noise_and_detectors import read
from tests.open_bugs import with_control


def require_readable(*bags):
    try:
        open_source(*bags)
    except InputError as error:
        pytest.fail(f"it is refused: {error}")


def worst_sigmas(folder, jitter_at):
    """Of the steps, if each pose has an error of its own with those sigmas."""
    rng, exact = np.random.default_rng(0), Drive(0, 20).messages()
    rough = [
        x.but(value=SPACE.compose(x.value, pose(*rng.normal(0, jitter_at(x.t))))) if x.variances else x
        for x in exact
    ]
    pairs = zip(read(folder / "a", exact, Odometry), read(folder / "b", rough, Odometry), strict=True)
    return np.abs([np.subtract(step.value, true.value) / step.sigma for true, step in pairs]).max()


@with_control
def test_a_detector_whose_queue_fills_is_read(trigger, tmp_path):
    drive, most_s = Drive(0, 16), 1.5 if trigger else 0.8
    messages = [
        x.but(late_s=np.clip(0.6 * (x.t - 4), 0.03, most_s)) if is_tag(x) else x for x in drive.messages()
    ]
    require_readable(bag := write_bag(tmp_path / "bag", messages))
    assert misses_m(drive, bag).max() < 0.01


@with_control
def test_jitter_in_a_part_of_the_bag_is_covered(trigger, tmp_path):
    with suppress(InputError) if trigger else nullcontext():
        worst = worst_sigmas(tmp_path, lambda t: np.array([0.1, 0.1, 0, 0]) * (t <= 7 or not trigger))
        assert worst < 5, "steps are too sure"


@with_control
def test_jitter_of_the_heading_is_covered(trigger, tmp_path):
    with suppress(InputError) if trigger else nullcontext():
        assert worst_sigmas(tmp_path, lambda _: [0.05, 0.05, 0, 0.02 * trigger]) < 5, "steps are too sure"


@with_control
def test_a_timer_that_ran_before_the_recorder_misplaces_no_tag(trigger, tmp_path):
    drive, again = Drive(0, 16), []
    messages = drive.messages()
    known = [Message("/tf", -30, "camera", "tag36h11:7", pose(-2.3, -0.5, 1.2))] * trigger + messages
    for t in drive.times(10, 0.05):
        again += {x.child: x.but(t=t) for x in known if is_tag(x) and x.t < t}.values()
    found_m = misses_m(drive, write_bag(tmp_path / "bag", messages + again))
    assert found_m.max() < 0.05, "sightings are misplaced"


@with_control
def test_simulated_twins_may_drive_two_tunnels(trigger, tmp_path):
    one, other = Drive(0), Drive(0)
    other.tags = {tag + 20 * trigger: place + np.array([0.7, 0, 0]) for tag, place in one.tags.items()}
    require_readable(write_bag(tmp_path / "a", one.messages()), write_bag(tmp_path / "b", other.messages()))


@with_control
def test_messages_that_drop_in_a_spin_are_no_reset(trigger, tmp_path):
    times = [t for t in Drive(0, 12).times(50) if not (trigger and 7.5 < t < 7.85)]
    moves = [Message("/tf", t, "odom", "base_link", pose(yaw=0.8 * t)) for t in times]
    assert len(read(tmp_path / "bag", moves, Start)) == 1, "the path is broken"
