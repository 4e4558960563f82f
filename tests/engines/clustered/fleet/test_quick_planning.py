"""A planner's answers without a solve are held against a full solve's."""

import json
from functools import partial

import numpy as np
import pytest
from scipy.linalg import eigvalsh

from driftmap.model.measurements import Odometry, Sighting
from driftmap.model.messages import Change, SumNews
from driftmap.robot.planning import quick_answer
from driftmap.robot.queries import NearbyQuery, Place, RelativeQuery
from tests.engines.clustered.fleet.mixed_logs import HZ, Log, healthy_log, mixed_logs
from tests.engines.clustered.fleet.test_every_route import turns

NEARBY = partial(NearbyQuery, within_m=40.0)


def quick_and_full(table, asking=NEARBY):
    """The first is None if it took a solve."""
    robot = table.robot(0)
    answer = quick_answer(robot.front, asking)
    quick = answer and json.loads(answer.to_json(table.now_s, table.now_s))
    if not quick or quick["reckoned_s"] >= 1 or quick["unsolved_news"]:
        robot.fix()
    return quick, quick and json.loads(table.query(0, asking(robot.front.newest_pose)))


def compared(quick, full):
    """How many of its sigmas it is off, and the least and the most that those are of the solve's."""
    gap = np.subtract(quick["mean"], full["mean"])
    ratios = eigvalsh(quick["covariance"], full["covariance"]) ** 0.5
    return (gap @ np.linalg.solve(quick["covariance"], gap)) ** 0.5, ratios[0], ratios[-1]


def pairs_in(answers):
    for quick, full in (pair for pair in answers if pair[0]):
        assert quick["origin"] == full["origin"]
        some, every = ({x["id"]: x for x in each["landmarks"]} for each in (quick, full))
        assert quick["unsolved_news"] or [*some] == [*every]
        yield from ((some[tag], every[tag]) for tag in some.keys() & every.keys())


@pytest.mark.parametrize(("dim", "manner"), [(2, {"has_prior": False}), (3, {"late": 10})])
def test_a_healthy_vehicle_gets_nearly_the_solves_answer_without_one(dim, manner):
    answers = [quick_and_full(table) for table in turns({0: healthy_log(dim, dim, 140, **manner)})][30:]
    assert sum(quick is None for quick, _ in answers) <= 3
    assert max(quick["reckoned_s"] for quick, _ in answers if quick) >= 0.8
    sigmas, least, most = np.array([compared(*pair) for pair in pairs_in(answers)]).T
    assert sigmas.max() < 3 and least.min() > 1 / 1.03 and np.median(most) < 1.3


@pytest.mark.parametrize("seed", [6, 8, 9])
def test_no_mistake_leaves_it_far_off_or_too_narrow(seed):
    """A peer's sum may bring a dispute or a conflict, which an answer that lacks that news can't cover."""
    for table in turns(mixed_logs(seed)):
        quick, full = quick_and_full(table)
        for some, every in pairs_in([(quick, full)]):
            sigmas, least, _ = compared(some, every)
            is_excused = quick["unsolved_news"] and (every.get("disputed") or table.status(0).conflicts)
            assert sigmas < 4 and (least > 1 / 1.05 or is_excused)


def test_a_named_tag_has_the_solves_protection_level():
    log = Log(np.random.default_rng(3), 2, 0, 100)
    log.early_prior(0, 0)
    log.surveys(HZ, 0)

    def to_the_first(pose):
        return RelativeQuery(Place(True, pose), Place(False, 0), pose)

    answers = [quick_and_full(table, to_the_first) for table in turns({0: log.finished()})][20:]
    levels_m = np.array([[x["protection_m"] for x in pair] for pair in answers if pair[0]])
    assert len(levels_m) > 25 and levels_m.min() > 0.003
    assert np.allclose(*levels_m.T, rtol=0.05)


def test_a_halt_out_of_sight_of_tags_takes_a_solve():
    log = Log(np.random.default_rng(4), 2, 0, 120)
    log.early_prior(0, 0)
    log.go_blind(60), log.go_blind(90)
    for m in (m for m in log.measurements if isinstance(m, Odometry) and m.to > 60):
        m.value[0] *= max(90 - m.to, 0) / 30
    answers = [quick_and_full(table)[0] for table in turns({0: log.finished()})]
    assert all(answers[32:36]) and not any(x and x["reckoned_s"] > 0.3 for x in answers[50:])


def test_a_misreading_under_an_unknown_id_is_no_new_tag():
    log = Log(np.random.default_rng(5), 2, 0, 80)
    log.early_prior(0, 0)
    next(m for m in log.measurements if isinstance(m, Sighting) and m.pose == 66).landmark = 47
    answers = [quick_and_full(table)[0] for table in turns({0: log.finished()})]
    assert all(answers[-4:]) and 47 not in {x["id"] for each in answers if each for x in each["landmarks"]}


def test_a_long_gap_in_the_log_leaves_the_pose_sharp():
    log = healthy_log(6, 2, 80)
    for m in log:
        m.t += 170.0 * (m.t > 3.3)
    assert max(table.pose(0).covariance[2][2] for table in turns({0: log})) < 0.01**2


def test_a_peers_news_holds_up_a_pose_that_nothing_checks_but_not_the_tags_around_it():
    for table in turns({0: healthy_log(7, 2, 40)}):
        quick_and_full(table)
    (robot := table.robot(0)).fix()
    robot.front.reckoner.hear(Change([], []), [SumNews(1, 1, (b"news",))], ())
    pose, tags = (
        robot.front.reckoner.at(robot.front.acknowledged, robot.front.provenance, x) for x in (True, False)
    )
    assert not pose and tags.unsolved_news and tags.surroundings
