"""A tag that is close to another, or to where it was surveyed."""

import numpy as np
import pytest

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Sighting, Survey
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior


def sightings(log, tag):
    return [m for m in log if isinstance(m, Sighting) and m.landmark == tag]


def move(seen, by):
    for m in seen:
        m.value = GROUPS[2].polar(GROUPS[2].cartesian(np.array(m.value)) + by)[0].tolist()


def test_a_tag_that_is_seldom_read_beside_another_is_in_the_map():
    log = with_prior(2, drive(2, 400, step_m=0.1))
    move(seldom := sightings(log, 2)[::16], [0.2, 0.0])
    for m in seldom:
        m.landmark = 50
    table = Table({0: log}).rest()
    snapshot = table.snapshot(0)
    assert len(snapshot.evidence.rejected) <= len(seldom) // 4
    beside, pillar = (snapshot.landmarks.means[snapshot.landmarks.ids == tag][0] for tag in (50, 2))
    assert np.abs(beside - pillar - [0.2, 0.0]).max() < 0.06
    table.assert_exact()


@pytest.mark.parametrize(("surveyed", "conflicts"), [((0, 4), 1), ((0, 4, 7), 0)])
def test_error_bars_hold_the_truth_whichever_place_a_moved_tags_survey_meant(surveyed, conflicts):
    log, line = drive(2, 600, step_m=0.1), tag_at(2, 4) - tag_at(2, 0)
    seen = sightings(log, 4)
    move(seen[len(seen) // 3 :], np.array([-line[1], line[0]]) / np.linalg.norm(line))
    surveys = [
        Survey(seq=0, t=0.0, landmark=x, value=tag_at(2, x).tolist(), sigma=[0.005] * 2) for x in surveyed
    ]
    table = Table({0: renumbered([*surveys, *log])}).rest()
    tags = table.snapshot(0).landmarks
    gaps = tags.means - [tag_at(2, tag) for tag in tags.ids]
    assert tags.disputed.tolist() == [4] and set(tags.frames) == {"mine"}
    assert np.einsum("ni,nij,nj->n", gaps, np.linalg.inv(tags.covariances), gaps).max() < 4**2
    assert len(table.status(0).conflicts) == conflicts
