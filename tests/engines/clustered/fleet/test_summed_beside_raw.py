"""Summed and raw path by turns, as where a rough gyro leads between tags that are far apart."""

from driftmap.engines.clustered.sensors.screening.screening import in_one_place
from driftmap.formats import open_source
from driftmap.virtual.twists import Twists
from driftmap.virtual.worlds import World
from tests.engines.clustered.drives import chain_of
from tests.engines.clustered.fleet.table import Table, logs_in

MINE = {
    "duration_s": 200,
    "mine.length_m": 468,
    "mine.tunnel_m": 40,
    "mine.loops_per_km": 0,
    "control.survey_spacing_m": 1000,
    "control.priors": 0.5,
    "tags.spacing_m": 14.0,
    "tags.reach_m": 11.9,
    "rates.speed_m_s": 1.5,
    "rates.poses_per_s": 5,
    "rates.sightings": 1,
    "rates.closures_per_min": 5.1,
    "radio.range_m": 2000,
    "noise.odometry_m": 0.0012,
    "noise.odometry_rad": 0.0042,
    "noise.sighting_rad": 0.0018,
    "noise.closure_m": 0.17,
}


def logs():
    return logs_in(World("plain", 13, 3, MINE, Twists(())).source())


def test_a_dead_end_is_not_turned_where_the_one_meets_the_other():
    Table(logs()).rest().assert_exact(within_m=0.002)


def test_a_tag_that_drift_puts_elsewhere_is_not_taken_for_a_twin():
    for log in logs().values():
        chain = chain_of(2, log).part(53, 504)
        assert len(in_one_place(chain, 400).sightings) == len(chain.sightings)


def test_nor_are_those_that_a_biased_gyro_has_turned_during_a_long_stand():
    source = open_source("deep", robots=4, seed=94005, overrides={"duration_s": 300})
    chain = chain_of(3, list(source.measurements(3))).part(3600, 5544)
    assert len(in_one_place(chain, 300).sightings) == len(chain.sightings)
