"""Where wheels spin or stick among tags, every answer covers the truth, at any rate of the sensors."""

from dataclasses import replace

import pytest

from driftmap.model.measurements import Sighting
from tests.engines.clustered.fleet.table import Table
from tests.verdicts.drawn.trial import Trial
from tests.verdicts.mines import Camera, Mine, go, stop
from tests.verdicts.slipping import Slip, misses
from tests.verdicts.told import MISSED, TOO_WIDE, played

QUICK = 6, 25, 27, 32, 54, 60, 65, 92


@pytest.mark.parametrize(
    "seed", [*QUICK, *(pytest.param(x, marks=pytest.mark.long) for x in range(100, 170))]
)
def test_every_answer_covers_a_slip(seed):
    found, _ = misses(Slip.drawn(seed))
    assert max(found.values()) < 6, f"{MISSED}: {found}"


@pytest.mark.parametrize("seed", [6, 54])
def test_a_false_range_between_true_ones_is_no_slip(seed):
    logs = replace(Slip.drawn(seed), fault="none").mine().logs()
    track = [m for m in logs[0] if isinstance(m, Sighting) and m.landmark == 2]
    track[len(track) // 2].value[0] += 1.0
    table = Table(logs).rest()
    assert len(table.snapshot(0).evidence.rejected) == 1
    assert table.engine(0).poses(0, 10**6, 1).covariances[:, 0, 0].max() < 0.06**2


@pytest.mark.parametrize("seed", range(3))
def test_an_id_that_is_read_at_another_tags_spot_is_no_slip(seed):
    mine = Mine(seed, 50, bend=0).hang_tags(20, first_m=5, wall_m=1)
    mine.drive(0, [go(12, 1.5), stop(3), go(30, 1.5)], Camera(reach_m=8), hz=5)
    [each for each in mine.of_kind("sighting") if each["landmark"] == 1][-5].update(landmark=0, false=True)
    told = played(mine)
    assert len(told.snapshot.evidence.rejected) == 1
    assert told.finding().ratios["pose"].max() < 1.5, TOO_WIDE


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(2103, id="a leap that a rough camera spans"),
        pytest.param(1044, id="a stand that ranges refute"),
        pytest.param(2143, id="a slip in several steps from one keyframe"),
        pytest.param(3283, id="a slip in all the steps from one keyframe"),
        pytest.param(100705, id="a spin across a keyframe, among ranges"),
        pytest.param(100864, id="a stand across keyframes", marks=pytest.mark.long),
        pytest.param(3265, id="a spin at one pose a second", marks=pytest.mark.long),
        pytest.param(9200043, id="a leap that only the whole map shows", marks=pytest.mark.long),
        pytest.param(1025, id="a spin that no one sighting refutes", marks=pytest.mark.long),
        pytest.param(2084, id="a stand that is within its noise", marks=pytest.mark.long),
    ],
)
def test_a_slip_that_its_owner_cannot_test_is_covered(seed):
    outcome = Trial(seed).run()
    assert not outcome.is_hidden
    assert not outcome.failures, outcome.failures[0]


def test_a_stand_that_ranges_refute_costs_no_true_survey():
    """Error bars alone would cover it, with three tags 12 m off."""
    told = played(Trial(1044).mine())
    told.require_kept("survey")
    told.require_kept("sighting")
