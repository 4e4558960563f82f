"""Known issues that cost true measurements, or width, and yet give no wrong answer.

Each case also has a test that is marked as an open bug, for what it costs.
"""

import numpy as np
import pytest

from tests.verdicts import test_errors_that_cost_true_ones as steady
from tests.verdicts.mines import Camera
from tests.verdicts.test_askew_mounts import drawn_fleet
from tests.verdicts.test_cameras import with_a_noisy_robot
from tests.verdicts.test_frozen_logs import frozen, settled
from tests.verdicts.test_ties_that_go_uncovered import partly_surveyed
from tests.verdicts.test_uneven_poses import replayed_at_two_rates
from tests.verdicts.told import MISSED, Told, played, sigmas_off


def require_at_the_batch(table):
    for finding in table.findings():
        assert finding.compared and not finding.faults
        assert finding.near, finding.distance
        assert finding.smallest_ratio >= 1


def require_right(mine, table):
    """Every robot is right about the evidence that it states, and covers the truth in each of its frames."""
    require_at_the_batch(table)
    group, scored = mine.group, 0
    for robot in table.up:
        path = np.array(mine.poses[robot])
        poses = table.engine(robot).poses(0, len(path), 1)
        for estimates, places in (table.snapshot(robot).landmarks, mine.tags), (poses, path[:, : group.dim]):
            for name, frame, *told in zip(
                estimates.ids, estimates.frames, estimates.means, estimates.covariances, strict=True
            ):
                if np.any(told[1]):  # A frame's origin is exact.
                    scored += 1
                    assert sigmas_off(*told, in_frame(mine, frame, places[name])) < 5, MISSED
        assert Told(mine, table, robot).nearby_sigmas(poses.ids[::50].tolist()).max(initial=0) < 5, MISSED
    assert scored > len(mine.tags)


def in_frame(mine, frame, place):
    if frame == "mine":
        return place
    robot, pose = map(int, frame.split(":")[1:])
    return mine.group.to_local(mine.poses[robot][pose], place)


CASES = {
    "partial surveys and a wrong tag size": lambda: partly_surveyed(0, 0.04, 0, Camera(scale=1.02)),
    "partial surveys and a free roll": lambda: partly_surveyed(300013, 0.01, 8),
    "a wrong tag size in space": lambda: steady.one_wrong_tag_size(0.03),
    "scales that differ": lambda: steady.scales_that_differ(0.03),
    "an inclinometer's offset": lambda: steady.askew_inclinometer(0.015),
    "tilts beside different mounts": lambda: drawn_fleet(1005, 3),
    "closures between different mounts": lambda: drawn_fleet(1017, 3),
    "a replay at two rates": lambda: replayed_at_two_rates(14),
    "another such replay": lambda: replayed_at_two_rates(17),
}


@pytest.mark.parametrize(
    "case", [pytest.param(x, id=name, marks=pytest.mark.long) for name, x in CASES.items()]
)
def test_the_answer_is_right_about_its_evidence_and_covers_the_truth(case):
    require_right(mine := case(), played(mine).table)


def test_so_it_is_beside_a_noisy_robot_that_is_out_of_reach():
    require_right(*with_a_noisy_robot(is_out_of_reach=True))


@pytest.mark.long
def test_unsurveyed_beacons_are_at_the_batch_solution_and_no_tighter():
    require_at_the_batch(settled(frozen("radio_beacons")["logs"]))
