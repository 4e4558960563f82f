"""Twin tags in flooded terms that only their joints hold together."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.wire.terms import CHANNEL
from driftmap.model.measurements import Sighting
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_planners import with_prior


def past_twins(poses, seed, first, second):
    log = drive(2, poses, seed, step_m=0.1, spacing_m=6.0, reach_m=5.0)
    named = (
        replace(m, landmark=first) if isinstance(m, Sighting) and m.landmark == second else m for m in log
    )
    return with_prior(2, [replace(m, t=0.0) for m in named])


@pytest.mark.parametrize(("first", "second"), [(5, 10), (5, 13)])
def test_they_do_not_fold_the_path(first, second):
    table = Table({0: past_twins(300, 0, first, second), 1: []}).rest()
    table.loses = lambda letter: letter.channel == CHANNEL
    table.give(1, past_twins(1000, 1, first, second))
    for robot in table.rest().up:
        tags = table.snapshot(robot).landmarks
        assert tags.disputed.tolist() == [first]
        others = zip(tags.ids[tags.ids != first], tags.means[tags.ids != first], strict=True)
        assert max(np.linalg.norm(mean - tag_at(2, tag, 6.0)) for tag, mean in others) < 1.0
    table.assert_exact()
