"""The width that the audit allows for a wrong scale is that of the true error, and no more."""

import numpy as np
import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.virtual.questions import ask_all
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_calibration import converged
from tests.engines.clustered.fleet.test_calibration_learnt_later import after_a_tunnel
from tests.engines.clustered.fleet.test_pose_reports import moved
from tests.engines.clustered.fleet.test_shared_scale import met_late, scaled
from tests.engines.clustered.fleet.test_tag_sizes import logs_with

# The fleet, the robot whose scale is wrong, a pose of that robot, and how far along it truly is.
WRONG_SCALES = {
    "one of three robots": (lambda: Table(logs_with(scaled, 1.02)).rest(), 2, 299, 29.9),
    "tags in two places": (lambda: met_late(1.06), 2, 299, 29.9),
    "a lone robot": (lambda: after_a_tunnel(80, 0.98, 0), 0, 2399, 119.95),
}


@pytest.mark.parametrize("case", WRONG_SCALES)
def test_it_finds_the_true_error_and_fails_what_is_much_wider(case):
    made, robot, pose, true_m = WRONG_SCALES[case]
    auditor = Auditor((table := made()).logs.get)
    assert promises.converged(auditor, ask_all(table), table.acknowledged, table.live_links()).held
    solution = auditor.solution(table.snapshot(0))
    [at] = solution.variables.poses(robot, np.array([pose]))
    off_m = abs(solution.state[at, 0] - true_m)
    assert np.linalg.norm(solution.errors[at, 0]) == pytest.approx(off_m, rel=0.1)
    assert "inflates" in converged(table, 2.5).detail


def with_tags_moved(moves_m):
    """Sound robots, of which the last sees those tags so much further along."""

    def flaw(log, _):
        for tag, by_m in moves_m.items():
            log = moved(log, tag, 0, by_m)
        return log

    return Table(logs_with(flaw, 1.0)).rest()


def test_tags_that_have_truly_moved_alike_excuse_no_width():
    table = with_tags_moved(dict.fromkeys(range(5, 10), 0.5))
    assert len(table.snapshot(0).landmarks.disputed) >= 3 and converged(table).held
    assert "inflates" in converged(table, 1.3).detail
