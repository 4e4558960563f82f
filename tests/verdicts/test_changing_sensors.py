"""A sensor's error that differs between two shifts, or is found only after its path was summed."""

import json

import numpy as np

from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.open_bugs import with_control
from tests.verdicts.mines import (
    Mine,
    Wheels,
    go,
)
from tests.verdicts.told import (
    MISSED,
    played,
    require_bound,
    worst_sigmas,
)

POOLED = "the last 3,200 steps are pooled across the break between two shifts"
HZ = 5


def two_shifts(monday, tuesday):
    mine = Mine(0, 300, bend=0).hang_tags(8)
    for start_s, wheels in (0, monday), (150, tuesday):
        mine.drive(0, [go(300, 3)], Wheels(0.007, 0.001, **wheels), hz=HZ, start_s=start_s)
    return mine


@with_control
def test_a_new_days_gyro_bias_does_not_hide_behind_the_last(trigger):
    bias_deg_s = 0.2 if trigger else 0
    told = played(two_shifts({}, {"bias_deg_s": bias_deg_s}))
    require_bound(told.status, "gyro_yaw_rad", np.radians(bias_deg_s) / HZ)
    told.require_covered()


@with_control
def test_new_tyres_get_a_calibration_of_their_own_and_cost_nothing_true(trigger):
    mine = two_shifts({"scale": 0.99 if trigger else 1.01}, {"scale": 1.01})
    for tag in 1, 13, 25, 37:
        mine.survey(tag)
    told = played(mine)
    require_bound(told.status, "wheel_scale", 0.01)
    told.require_undisputed()
    for kind in "odometry", "survey", "pose_prior":
        told.require_kept(kind)


def test_what_is_learnt_later_is_not_taken_for_a_stretch():
    mine = Mine(5, 300, bend=0).hang_tags(8)
    for start_s, bias_deg_s in (0, 0), (150, 0.2):
        mine.drive(0, [go(300, 3)], Wheels(bias_deg_s=bias_deg_s), hz=HZ, start_s=start_s)
    played(mine).require_covered()


def straight_shift(folder, seed, settings):
    """One generated vehicle drives for 200 s in a drawn tunnel of 330 m."""
    line = {"type": "LineString", "coordinates": [[0, 0], [330, 0]]}
    drawing = {
        "type": "FeatureCollection",
        "features": [{"type": "Feature", "properties": {}, "geometry": line}],
    }
    (folder / "tunnels.geojson").write_text(json.dumps(drawing))
    (folder / "mine.toml").write_text('duration_s = 200\n[mine]\ncentre_lines = "tunnels.geojson"\n')
    rates = {"rates.speed_m_s": 3, "rates.poses_per_s": HZ, "rates.closures_per_min": 0}
    return open_source(folder / "mine.toml", robots=1, seed=seed, overrides=rates | settings)


@with_control
def test_a_gyros_bias_that_is_found_late_is_covered_in_earlier_sums(tmp_path, trigger):
    settings = {"control.survey": "portal", "noise.heading_bias": 0.00175 if trigger else 0}
    source = straight_shift(tmp_path, 4, settings)
    tags = Table(logs_in(source)).rest().snapshot(0).landmarks
    assert worst_sigmas(tags, source.truth([]).landmarks) < 4.8, MISSED


@with_control
def test_long_wheels_are_not_blamed_on_a_sound_camera(tmp_path, trigger):
    settings = {"tags.untagged": 0.3, "control.survey_spacing_m": 100}
    source = straight_shift(tmp_path, 0, settings | {"noise.odometry_scale": 1.01 if trigger else 1})
    assert not Table(logs_in(source)).rest().status(0).tag_sizes, "the camera is blamed"
