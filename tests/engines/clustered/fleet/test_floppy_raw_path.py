"""Raw path with a noisy gyro, which later evidence bends far from where it was expanded."""

from tests.engines.clustered.fleet.table import Table, demo

MINE = {"mine.length_m": 1987, "mine.tunnel_m": 40, "mine.loops_per_km": 8, "radio.range_m": 2000}
MINE |= {"control.survey_spacing_m": 1000, "control.priors": 0.5, "tags.spacing_m": 7.1, "tags.reach_m": 7.1}
RATES = {"speed_m_s": 1.8, "poses_per_s": 2, "sightings": 0.5, "closures_per_min": 6.9}
NOISE = {"odometry_m": 0.0092, "odometry_rad": 0.0099, "sighting_m": 0.046, "sighting_rad": 0.0099}


def test_raw_path_with_a_noisy_gyro_ends_within_a_centimetre():
    settings = {f"rates.{k}": v for k, v in RATES.items()} | {f"noise.{k}": v for k, v in NOISE.items()}
    table = Table(demo(3, 613, duration_s=400, **MINE, **settings, **{"noise.closure_m": 0.017})).rest()
    assert max(finding.worst_m for finding in table.findings()) < 0.01
