"""A planner keeps asking for the newest pose, while a peer's news shows that the robot's prior is 3 m off."""

import json

import msgspec
import numpy as np
import pytest

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.model.beliefs import Progress
from driftmap.model.measurements import Closure, Sighting
from driftmap.model.messages import Change
from driftmap.robot.handover import Outcome
from driftmap.robot.queries import PosesQuery
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_every_route import faults_against
from tests.engines.clustered.fleet.test_whereabouts import prior_at, surveys_at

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


@pytest.mark.parametrize("case", NEWS)
def test_its_error_bars_cover_that_news(case):
    before, news = NEWS[case]()
    own = driven(0, [prior_at(0, 2, 3.0)], has_tags=case != "closures")
    table = Table({0: own, 1: before}).rest()
    table.give(1, news)
    for _ in range(120):
        pose = table.pose(0)
        [full] = json.loads(table.query(0, PosesQuery(pose.id)))["poses"]
        assert faults_against(full, msgspec.to_builtins(pose)) == []
        if is_refuted := [0, 0] in table.engine(0).evidence().rejected.tolist():
            assert abs(pose.mean[1]) < 6 * np.sqrt(pose.covariance[1][1]), "the truth is missed"
        table.run_for(0.1)
    assert is_refuted and abs(pose.mean[1]) < 0.2 and not pose.unsolved_news


def with_a_quick_pose():
    table = Table({0: driven(0, PRIORS), 1: driven(2, PRIORS)}).rest()
    front = table.robot(0).front
    table.pose(0)
    assert has_a_quick_pose(front)
    return table, front


def has_a_quick_pose(front):
    return front.reckoner.at(front.acknowledged, front.provenance) is not None


def test_a_record_that_is_only_removed_takes_a_solve():
    table, front = with_a_quick_pose()
    prior = next(x for x in table.records if (x.owner, x.topic) == (1, topic_of(Subject.SINGLE, 2)))
    front.exchange.take_change = lambda: Change([prior], [])
    front.poll(table.now_s)
    assert not has_a_quick_pose(front)


def test_and_so_does_a_drive_that_is_cast_out():
    _, front = with_a_quick_pose()
    front.apply(Outcome([], [], np.inf, Progress("catching_up", counts={"outcasts": 1}), front.provenance))
    assert not has_a_quick_pose(front)
