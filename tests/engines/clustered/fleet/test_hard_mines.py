"""Generated mines with one kind of bad measurement, each of which once ended wrong and settled."""

import numpy as np
import pytest

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from driftmap.virtual.fleet import VirtualFleet

SMALL = {"mine.length_m": 200, "duration_s": 45, "rates.poses_per_s": 10, "rates.speed_m_s": 2}
SPARSE = SMALL | {"mine.length_m": 600, "radio.range_m": 1000, "rates.poses_per_s": 5, "tags.spacing_m": 25}
TWINS = SMALL | {"outliers.twin_tags": 2}


def findings(robots, seed, settings, is_asked_early):
    source = open_source("demo", robots=robots, seed=seed, overrides=settings)
    fleet = VirtualFleet(source, "clustered", seed, feed_s=1.0)
    fleet.run_until(0.6 * source.duration_s)
    if is_asked_early:  # A belief on the way is where the next one starts.
        fleet.snapshot(seed % robots)
    fleet.run_shift()
    assert fleet.settle(30.0) is not None
    auditor = Auditor(source.measurements, source.truth())
    return [auditor.examine(fleet.snapshot(robot)) for robot in fleet.up]


@pytest.mark.parametrize(
    ("robots", "seed", "settings"),
    [
        pytest.param(5, 5060, TWINS, id="hundreds of lone sightings against a twin in a sum"),
        pytest.param(5, 6042, SMALL | {"tags.moved": 1}, id="a moved tag that is seen first on the way back"),
        pytest.param(5, 5076, TWINS, id="summed path that passes both twins"),
        pytest.param(
            4,
            5001,
            SPARSE | {"duration_s": 150, "noise.heading_bias": 0.003},
            id="a biased gyro",
        ),
    ],
)
@pytest.mark.parametrize("is_asked_early", [False, True])
def test_every_answer_is_near_the_batch_and_the_truth(robots, seed, settings, is_asked_early):
    for finding in findings(robots, seed, settings, is_asked_early):
        assert finding.compared and not finding.faults
        assert finding.worst_m < 0.003 and finding.smallest_ratio >= 1
        assert np.max(finding.mahalanobis) < 5**2
