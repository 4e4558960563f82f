"""A planner keeps asking for the newest pose, while a peer's news shows that the robot's prior is 3 m off."""

import numpy as np
import pytest

from driftmap.model.measurements import Closure, Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_whereabouts import prior_at, surveys_at
from tests.open_bugs import open_bug

PRIORS = [prior_at(t, 2) for t in (1, 2, 3)]
CLOSURES = [
    Closure(seq=0, t=5, pose=n, peer=0, peer_pose=n, value=[0, 0, 0], sigma=[0.02, 0.02, 0.005])
    for n in range(5, 100, 10)
]


def driven(seed, priors=(), reach_m=20, has_tags=True):
    log = [m for m in drive(2, 100, seed, reach_m=reach_m) if has_tags or not isinstance(m, Sighting)]
    return renumbered(sorted([*priors, *log], key=lambda m: m.t))


NEWS = {  # The peer's log before, and what it then adds.
    "priors": lambda: (driven(2), PRIORS),
    "closures": lambda: (driven(2, PRIORS, has_tags=False), CLOSURES),
    "surveys of new tags": lambda: ([], driven(2, reach_m=70) + surveys_at(5, 2, count=9)[5:]),
}


@pytest.fixture(scope="module", params=NEWS)
def poses(request):
    """From when the robot first says that it has news."""
    before, news = NEWS[request.param]()
    own = driven(0, [prior_at(0, 2, 3.0)], has_tags=request.param != "closures")
    table, found = Table({0: own, 1: before}).rest(), []
    table.give(1, news)
    for _ in range(120):
        table.run_for(0.1)
        if (pose := table.pose(0)).unsolved_news or found:
            found.append(pose)
    return found


def is_covered(pose):
    return abs(pose.mean[1]) < 6 * np.sqrt(pose.covariance[1][1])


def test_it_says_that_news_is_unsolved_until_it_is_right(poses):
    assert all(is_covered(pose) or pose.unsolved_news for pose in poses)
    assert abs(poses[-1].mean[1]) < 0.2 and not poses[-1].unsolved_news


@open_bug("the truth is missed", "it is about 100 sigma off for 1 to 6 s")
def test_its_error_bars_cover_that_news(poses):
    assert all(map(is_covered, poses)), "the truth is missed"
