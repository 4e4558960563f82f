"""Sensors that give a range and no bearing."""

from tests.verdicts.mines import UNMEASURED, Camera, Mine, go
from tests.verdicts.told import MISSED, played


def pass_each_other(mine, robots, reach_m):
    camera = Camera(0.1, UNMEASURED, reach_m=reach_m, every=10)
    for robot in robots:
        mine.drive(robot, [go(60, 1.2)], camera, start_m=60 * robot, left_m=0.4 * robot)


def test_two_robots_with_ranges_alone_cover_the_mirror_image():
    mine = Mine(0, 60, bend=0).hang_tags(10, wall_m=2.5)
    pass_each_other(mine, [0, 1], reach_m=15)
    (told := played(mine)).require_covered()
    worst = told.nearby_sigmas([500], within_m=100).max()
    assert worst < 6, f"{MISSED} by {worst:.1f} sigma"


def test_ranges_that_are_too_long_dispute_no_surveyed_beacon():
    mine = Mine(1, 60, bend=0.06).hang_tags(10, wall_m=2.5)
    for tag in range(len(mine.tags)):
        mine.survey(tag, 0.01)
    pass_each_other(mine, [0, 1], reach_m=20)
    for sighting in mine.of_kind("sighting"):
        if mine.rng.random() < 0.05:
            sighting["value"][0] += mine.rng.uniform(1, 5)
            sighting["false"] = True
    told = played(mine)
    told.require_undisputed()
    told.require_kept("sighting", but=5)
    assert told.snapshot.landmarks.covariances.max() < 0.05**2


def test_a_mirror_image_ties_at_the_noise_that_the_ranges_show():
    for seed in 40, 48, 52, 53:
        mine = Mine(seed, 40).hang_tags()
        mine.drive(0, [go(40, 2)], Camera(sigma_rad=UNMEASURED, every=3, roughness=4), hz=5)
        played(mine).require_covered(6)
