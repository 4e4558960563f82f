"""Seed 9800220: a death takes one keeper of robot 4's ends and cuts off the other. Then robot 4 is wiped."""

import re

import pytest

from driftmap.audit import promises
from driftmap.model.source import LinkEvent
from driftmap.virtual.search import describe
from driftmap.virtual.trial import Trial
from tests.virtual.test_search import cases_in


@pytest.fixture(scope="module", params=[0.2, 0.21])
def played(request):
    """Which forces go missing depends on which datagrams are lost. The seed draws the first loss."""
    (case,) = cases_in("absent_keepers.json")
    case.world.settings["radio.loss"] = request.param
    trial = Trial(case, "clustered")
    return trial, trial.run()


def test_only_the_wiped_robot_is_off_and_its_error_bars_cover_that(played):
    """No robot in reach has the forces of a few closures on its poses: see `journal/limits.md`."""
    (trial, outcome), fleet = played, played[0].fleet
    expected = r"robot 4 is \d\.\d mm \(pose|.* robot 4 is stalled: its poses lack the forces"
    assert re.match(expected, outcome.violation.detail) and not outcome.others, describe(outcome)
    for robot in fleet.up:
        finding = trial.auditor.examine(fleet.snapshot(robot))
        assert promises.error_bars([finding], [finding]).held and finding.worst_m < 0.01
        assert robot == 4 or (finding.near and fleet.status(robot).settled)


def test_the_robot_says_what_it_lacks_and_is_right_once_the_peer_is_in_reach(played):
    fleet, auditor = played[0].fleet, played[0].auditor
    assert fleet.status(4).state == "stalled"
    assert 1 <= fleet.status(4).engine["closures_without_force"] <= 4
    fleet.set_link(LinkEvent(fleet.now_s, 0, 1, up=True))
    fleet.run_for(30.0)
    assert fleet.status(4).settled and auditor.examine(fleet.snapshot(4)).near
