"""A planner keeps asking for the newest pose, while a peer's news shows that the robot's prior is 3 m off."""

import json

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire import singles
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import Progress
from driftmap.model.measurements import Closure, Sighting
from driftmap.model.messages import Change, Record, SumNews
from driftmap.robot.handover import Outcome
from driftmap.robot.queries import PosesQuery
from driftmap.robot.unweighed import LONGEST_S
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_every_route import faults_against
from tests.engines.clustered.fleet.test_pose_reports import prior_at, surveys_at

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


def heard(front, table, record=None):
    """That record, or else an increment to a sum. The engine is not told."""
    front.exchange.take_change = lambda: Change([], [record] if record else [])
    front.exchange.take_sums = lambda: [] if record else [SumNews(1, 1, (b"",))]
    front.poll(table.now_s)
    front.exchange.take_change, front.exchange.take_sums = lambda: Change([], []), list
    return front.reckoner.at(front.acknowledged, front.provenance)


def single(measurement):
    draft = singles.draft(GROUPS[2], [measurement], 0.0)
    return Record(1, topic_of(Subject.SINGLE, 2), draft.first, draft.last, 1, draft.body)


def test_a_pose_that_priors_check_does_without_a_sum_for_some_seconds_and_says_so():
    table, front = with_a_quick_pose()
    assert heard(front, table).unsolved_news
    front.poll(table.now_s + LONGEST_S + 1)
    assert not has_a_quick_pose(front)


def test_one_that_hangs_from_a_lone_prior_does_not():
    table = Table({0: driven(0, PRIORS[:1]), 1: driven(2)}).rest()
    table.pose(0)
    assert has_a_quick_pose(front := table.robot(0).front) and not heard(front, table)


SIGHTING = Sighting(seq=0, t=5, pose=9, landmark=1, value=[3, 0], sigma=[0.05, 0.01])


@pytest.mark.parametrize(
    ("measurement", "waits"),
    [
        (PRIORS[0], True),
        (surveys_at(5, 2, count=99)[-1], True),
        (CLOSURES[0], True),
        (replace(CLOSURES[0], peer=2), False),
        (SIGHTING, True),
        (replace(SIGHTING, landmark=99), False),
    ],
)
def test_a_raw_measurement_takes_a_solve_if_it_names_the_mine_the_robot_or_a_tag_nearby(measurement, waits):
    table, front = with_a_quick_pose()
    assert (heard(front, table, single(measurement)) is None) == waits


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
