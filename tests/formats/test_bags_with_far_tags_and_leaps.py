"""Bags from a camera whose noise grows with range, and from odometry that is set to a pose."""

from collections import Counter

import numpy as np

from driftmap.formats import open_source
from driftmap.model.measurements import Odometry, Sighting
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.formats.bag_writer import SPACE, Drive, Message, pose, write_bag
from tests.formats.test_bag_forms import is_tag
from tests.open_bugs import with_control


@with_control
def test_a_far_tags_scatter_costs_no_true_step(trigger, tmp_path):
    drive, rng, idle_s = Drive(0, seconds=35.0), np.random.default_rng(0), 20
    drive.at = lambda t: pose(max(t - idle_s, 0) ** 2 / 2 if t < idle_s + 2 else 2 * (t - idle_s - 1))
    messages = [each for each in drive.messages() if not is_tag(each)]
    for t in drive.times(10, 0.113):
        for tag, along_m in enumerate([2.5, 3, 13, 19, 25, 31, 37]):
            place = np.array([along_m, 2.3 * (-1) ** tag, 1.2])
            seen = SPACE.to_local(SPACE.compose(drive.at(t), drive.camera), place)
            if seen[2] > 1 and (range_m := np.linalg.norm(seen)) < 12:
                sigma_m = 0.002 * range_m**2 if trigger else 0.02
                seen += seen / range_m * rng.normal(0, sigma_m) + rng.normal(0, 0.005, 3)
                messages.append(Message("/tf", t, "camera", f"tag36h11:{tag}", pose(*seen), late_s=0.03))
    logs = logs_in(open_source(write_bag(tmp_path / "bag", messages)))
    lost = Counter(type(logs[0][seq]) for _, seq in Table(logs).rest().snapshot(0).evidence.rejected)
    assert not lost[Odometry], f"true steps are rejected: {lost}"


@with_control
def test_no_picture_is_carried_across_a_leap_of_the_odometry(trigger, tmp_path):
    drive, set_s = Drive(0), 4.125  # Between a picture and the next odometry.
    leap = SPACE.compose(pose(80, 50, yaw=1) if trigger else pose(), SPACE.inverse(drive.at(set_s)))
    messages = [
        each.but(value=SPACE.compose(leap, each.value)) if each.parent == "odom" and each.t > set_s else each
        for each in drive.messages()
    ]
    log = open_source(write_bag(tmp_path / "bag", messages)).measurements(0)
    furthest_m = max(np.linalg.norm(each.value) for each in log if isinstance(each, Sighting))
    assert furthest_m < 10, f"a sighting is made up, at {furthest_m:.0f} m"
