"""Sound odometry of which some messages are lost, so that a step may span two intervals or more."""

import numpy as np

from tests.open_bugs import with_control
from tests.verdicts.mines import Camera, Mine, Wheels, cruise
from tests.verdicts.told import played


@with_control
def test_a_step_that_took_longer_is_in_no_doubt(trigger):
    mine = Mine(0, 100).hang_tags(10)
    mine.drive(0, [cruise(100, 1)], Camera(every=2, field_rad=2.4), hz=5)
    kept = [x for x in range(len(mine.poses[0])) if not (trigger and x and mine.rng.random() < 0.15)]
    seen = [x | {"pose": kept.index(x["pose"])} for x in mine.of_kind("sighting") if x["pose"] in kept]
    mine.poses[0], mine.times[0] = ([own[0][x] for x in kept] for own in (mine.poses, mine.times))
    mine.measurements[0] = mine.of_kind("pose_prior")
    for pose, span_s in enumerate(np.diff(mine.times[0]).tolist(), 1):
        mine._step(0, pose, Wheels(0.009 * span_s**0.5, 0.002 * span_s**0.5), 1 / span_s)
    mine.measurements[0] += seen
    assert not played(mine).status.conflicts, "a sound drive has conflicts"
