"""Schedules in which a robot believes a false prior or survey that nothing checks."""

import json

import numpy as np
import pytest

from driftmap.robot.queries import JointQuery
from driftmap.virtual.trial import Trial
from tests.virtual.test_search import KNOWN, cases_in

CASES = [*cases_in("unchecked_anchors.json"), *(case for case in KNOWN if case.world.seed == 5335)]


@pytest.mark.parametrize("case", CASES, ids=lambda case: str(case.world.seed))
def test_each_tag_that_it_misplaces_is_said_to_have_no_bound(case):
    trial, levels = Trial(case, "clustered"), []
    trial.fleet.run_shift()
    trial.fleet.settle(30.0)
    truth = trial.fleet.source.truth().landmarks
    for robot in trial.fleet.up:
        tags = trial.fleet.snapshot(robot).landmarks
        tags = tags.where(np.array(tags.frames) == "mine")
        for tag, mean in zip(tags.ids.tolist(), tags.means, strict=True):
            if np.linalg.norm(mean - truth[tag]) > 1.0:
                levels += json.loads(trial.fleet.query(robot, JointQuery((tag,), ())))["protection_m"]
    assert set(levels) == {None}
    assert Trial(case, "clustered").run().violation is None
