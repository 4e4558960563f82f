"""Frozen schedules after which no disk in reach has what an answer needs: see `journal/limits.md`.

A robot must still be right about its evidence, say `stalled`, and say what it lacks.
"""

import pytest

from driftmap.audit import promises
from driftmap.audit.evidence import absent
from driftmap.model.measurements import Closure
from driftmap.virtual.search import describe
from driftmap.virtual.trial import Trial
from tests.virtual.test_search import cases_in


def played(seed, check):
    """That check is the first to fail, and it comes only once the fleet has had its 30 s."""
    (case,) = (case for case in cases_in("lost_for_good.json") if case.world.seed == seed)
    outcome = (trial := Trial(case, "clustered")).run()
    assert outcome.violation.check == check, describe(outcome)
    findings = [trial.auditor.examine(trial.fleet.snapshot(robot)) for robot in trial.fleet.up]
    assert all(finding.near for finding in findings) and promises.error_bars(findings, findings).held
    return trial.fleet, outcome


def test_a_wiped_robot_whose_peer_and_keeper_are_gone_counts_the_force_that_it_lacks():
    fleet, outcome = played(8500049, "settles")
    assert not outcome.others, describe(outcome)
    assert [robot for robot in fleet.up if not fleet.status(robot).settled] == [0]
    assert (fleet.status(0).state, fleet.status(0).engine["closures_without_force"]) == ("stalled", 1)


@pytest.mark.long
def test_sharp_closures_at_the_ends_of_old_disks_stay_out_and_every_robot_lists_the_same():
    fleet, outcome = played(9920025, "converges")
    assert [other.check for other in outcome.others] in ([], ["shrinks"]), describe(outcome)
    for status in map(fleet.status, fleet.up):
        evidence = fleet.snapshot(status.robot).evidence
        listed = {(owner, seq) for owner, first, last in status.left_out for seq in range(first, last + 1)}
        assert (
            status.state == "stalled" and (0, 538) in listed and status.left_out == fleet.status(0).left_out
        )
        for owner in fleet.up:
            log = list(fleet.source.measurements(owner))
            lacked = absent(evidence, owner, fleet.acknowledged[owner]).tolist()
            assert all(isinstance(log[seq], Closure) for seq in lacked)
