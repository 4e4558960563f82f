"""Seed 9800220: a death takes one keeper of robot 4's ends and cuts off the other. Then robot 4 is wiped."""

import pytest

from driftmap.model.source import LinkEvent
from driftmap.virtual.search import describe
from driftmap.virtual.trial import Trial
from tests.open_bugs import open_violation
from tests.virtual.test_search import cases_in


@pytest.fixture(scope="module", params=[0.2, 0.21])
def played(request):
    """Which forces go missing depends on which datagrams are lost. The seed draws the first loss."""
    (case,) = cases_in("absent_keepers.json")
    case.world.settings["radio.loss"] = request.param
    trial = Trial(case, "clustered")
    return trial, trial.run()


@open_violation(
    "(?:converges|settles)",  # The missing forces may turn a pose by over 1 mrad, or by less.
    r"robot 4 is \d\.\d mm \(pose|.* robot 4 is stalled: its poses lack the forces",
    "no robot in reach has the forces of a few closures on robot 4's poses",
)
def test_every_pose_ends_at_the_batch_solution(played):
    assert played[1].violation is None, describe(played[1])


def test_the_robot_says_what_it_lacks_and_is_right_once_the_peer_is_in_reach(played):
    fleet, auditor = played[0].fleet, played[0].auditor
    assert fleet.status(4).state == "stalled"
    assert 1 <= fleet.status(4).engine["closures_without_force"] <= 4
    fleet.set_link(LinkEvent(fleet.now_s, 0, 1, up=True))
    fleet.run_for(30.0)
    assert fleet.status(4).settled and auditor.examine(fleet.snapshot(4)).near
