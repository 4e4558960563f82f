"""A death takes the keeper of robot 4's ends and cuts off its peer. Then robot 4 is wiped.

No robot in reach has the forces of a few closures on its poses: see `journal/limits.md`.
"""

import re
from functools import partial

import numpy as np
import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure
from driftmap.model.source import LinkEvent
from driftmap.virtual.search import describe
from driftmap.virtual.trial import Trial
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior
from tests.virtual.test_search import cases_in


def assert_only_robot_4_is_off_until_it_meets_robot_1(fleet, auditor, lacking):
    for robot in fleet.up:
        finding = auditor.examine(fleet.snapshot(robot))
        assert promises.error_bars([finding], [finding]).held and finding.worst_m < 0.01
        assert robot == 4 or (finding.near and fleet.status(robot).settled)
    assert fleet.status(4).state == "stalled" and "its poses lack the forces" in fleet.status(4).reason
    assert fleet.status(4).engine["closures_without_force"] in lacking
    fleet.set_link(LinkEvent(fleet.now_s, 0, 1, up=True))
    fleet.run_for(30.0)
    assert fleet.status(4).settled and auditor.examine(fleet.snapshot(4)).near


@pytest.mark.parametrize("dim", [2, 3])
def test_the_robot_says_what_it_lacks_and_is_right_once_the_peer_is_in_reach(dim):
    """Robot 3 is the only neighbour of the others, and so the only keeper."""
    logs = {x: renumbered(with_prior(dim, drive(dim, 600, x, spacing_m=6.0))) for x in (1, 4)}
    lossy = partial(LinkEvent, up=True, loss=0.2, reorder=0.3)
    table = Table({0: [], 3: []} | logs, [lossy(0.0, x, 3) for x in (0, 1, 4)]).rest()
    group = GROUPS[dim]
    value, sigma = group.exp(0.1 * np.eye(group.dof)[1]).tolist(), [0.2] * dim + [0.02] * (group.dof - dim)
    for owner, pose in (4, 250), (1, 300), (4, 350):
        ends = {"pose": pose, "peer": 5 - owner, "peer_pose": pose}
        table.give(owner, [Closure(seq=0, t=0.0, **ends, value=value, sigma=sigma)])
    table.run_for(10.0)
    table.rest().destroy(3)
    table.wipe(4)
    table.set_link(lossy(table.now_s, 0, 4))
    table.restart(4)
    table.run_for(30.0)
    assert_only_robot_4_is_off_until_it_meets_robot_1(table, Auditor(table.logs.get), [3])


@pytest.mark.parametrize("loss", [0.2, 0.21])
def test_nothing_else_fails_in_the_schedule_that_showed_it(loss):
    """Whether any force goes missing in seed 9800220 depends on which datagrams are lost."""
    (case,) = cases_in("absent_keepers.json")
    case.world.settings["radio.loss"] = loss
    if (outcome := (trial := Trial(case, "clustered")).run()).violation:
        expected = r"robot 4 is \d\.\d mm \(pose|.* robot 4 is stalled: its poses lack the forces"
        assert re.match(expected, outcome.violation.detail) and not outcome.others, describe(outcome)
        assert_only_robot_4_is_off_until_it_meets_robot_1(trial.fleet, trial.auditor, range(1, 5))
