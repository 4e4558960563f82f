from dataclasses import replace

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.gaussian.gate import gate
from driftmap.geometry import GROUPS
from driftmap.outliers.hypotheses.conflicts import Conflict
from tests.gaussian.synthetic import Mine, assert_same_map, measured
from tests.outliers.stories import Graph, Laps, belief_of, survey


def shifted(group, claim, by, tighter=1.0):
    """The prior, closure or step, wrong by that much along its first axis and a fortieth of it in heading."""
    factor, error = claim.factor, np.zeros(group.dof)
    error[[0, -1]] = by, min(by / 40, 2.0)
    values = group.retract(factor.pose_values, error)
    return replace(claim, factor=replace(factor, pose_values=values, root=factor.root * tighter))


def covers(estimates, other):
    gaps = other.means - estimates.means
    return np.einsum("ni,nij,nj->n", gaps, np.linalg.inv(estimates.covariances), gaps).max() < gate(2, 0.05)


def in_any_order(group, claims):
    """The belief from nothing, which those claims also give if they come last, or in reverse."""
    expected = belief_of(group, claims)
    doubtful = [claim for claim in claims if claim.kind is Kind.DOUBTFUL]
    for order in doubtful, doubtful[::-1]:
        graph = Graph(group, [claim for claim in claims if claim not in doubtful])
        for claim in order:
            graph.add(claim)
            belief = graph.belief()
        assert (belief.rejected, belief.conflicts) == (expected.rejected, expected.conflicts)
        if len(expected.map().ids):
            assert_same_map(belief.map(), expected.map())
    return expected


def tunnel(group, robots, length_m=120):
    mine = Mine.straight(group, length_m)
    route = mine.end_to_end()
    return (
        mine,
        [claim for robot in range(robots) for claim in mine.drive(robot, route)],
        [mine.prior(robot, route[0]) for robot in range(robots)],
    )


@pytest.mark.parametrize(
    ("by", "tighter"), [(1.0, 1.0), (30.0, 1e4), (5e6, 1.0)], ids=["near", "tight", "far"]
)
def test_one_wrong_prior_loses_to_two_good_ones(group, by, tighter):
    _, pieces, (first, *good) = tunnel(group, 3)
    wrong = shifted(group, first, by, tighter)
    belief = in_any_order(group, [*pieces, wrong, *good])
    assert belief.rejected == {wrong} and not belief.conflicts
    assert_same_map(belief.map(), belief_of(group, [*pieces, *good]).map())


@pytest.mark.parametrize("by", [3.0, 500.0])
def test_one_wrong_prior_loses_to_surveys(group, by):
    mine, pieces, (prior,) = tunnel(group, 1)
    wrong = shifted(group, prior, by)
    belief = in_any_order(group, [*pieces, wrong, *mine.surveys(24)])
    assert belief.rejected == {wrong} and not belief.conflicts and belief.noise_scale < 1.1


def test_a_wrong_prior_loses_to_lone_sightings_of_enough_tags_but_not_of_one(group):
    laps, tags = (
        Laps(group, robots=3, poses=2),
        {1: (3.0, 2.0, 1.0), 2: (9.0, -3.0, 0.0), 3: (5.0, 8.0, -2.0)},
    )
    tags = {tag: point[: group.dim] for tag, point in list(tags.items())[: group.dim]}
    *seers, lost = laps.paths()
    wrong = shifted(group, laps.prior(2), 30.0)
    base = [*(laps.seeing(path, tags) for path in seers), lost, laps.prior(0), laps.prior(1), wrong]
    sightings = [laps.sighting((2, 0), tag, point) for tag, point in tags.items()]
    assert in_any_order(group, base + sightings).rejected == {wrong}
    sightings = [laps.sighting((2, 0), 1, tags[1]) for _ in range(7)]
    assert belief_of(group, base + sightings).rejected == set(sightings)


def test_of_two_priors_that_disagree_the_first_is_used_and_the_error_bars_cover_both(group):
    _, pieces, (first, second) = tunnel(group, 2)
    second = shifted(group, second, 30.0)
    belief, other = in_any_order(group, [*pieces, first, second]), belief_of(group, [*pieces, second])
    assert belief.rejected == {second} and belief.conflicts == [Conflict((first,), (second,))]
    assert covers(belief.map(), other.map())
    key, axes = (1, 800), np.arange(group.dof)
    [covariance] = belief.widened(belief.poses([key]), belief.marginals([key]), MINE)
    gap = group.difference(belief.poses([key])[0], other.poses([key])[0])
    assert (gap**2 < 4 * covariance[axes, axes]).all()


def test_a_prior_against_one_survey_is_a_conflict_until_another_survey_sides_with_it(group):
    mine, pieces, priors = tunnel(group, 1)
    wrong = survey(group, 5, mine.landmarks[5] + 20.0, serial=1)
    belief = belief_of(group, [*pieces, *priors, wrong])
    assert belief.conflicts == [Conflict(tuple(priors), (wrong,))]
    assert np.sqrt(belief.map().covariances[5].diagonal().min()) > 10
    belief = belief_of(group, [*pieces, *priors, wrong, survey(group, 9, mine.landmarks[9])])
    assert belief.rejected == {wrong} and not belief.conflicts


def test_two_surveys_of_one_unseen_tag_are_a_conflict(group):
    here, there = np.zeros(group.dim), np.full(group.dim, 3.0)
    claims = [survey(group, 7, here), survey(group, 7, there, serial=1)]
    belief = belief_of(group, claims)
    assert belief.conflicts == [Conflict((claims[0],), (claims[1],))] and not belief.disputed
    assert covers(belief.map(), belief_of(group, claims[1:]).map())


def test_a_run_of_closures_does_not_beat_a_prior_but_many_closures_do(group):
    laps = Laps(group, robots=3, poses=30)
    paths, priors = laps.paths(), [laps.prior(robot) for robot in range(3)]
    run = [laps.closure((0, 7 + k), (1, k), laps.ring[9]) for k in range(4)]
    belief = belief_of(group, [*paths, *priors, *run])
    assert belief.rejected == set(run) and not belief.conflicts
    wrong = shifted(group, priors[0], 40.0)
    closures = [laps.closure((robot, 7 + k), (robot + 1, k)) for robot in (0, 1) for k in range(0, 20, 3)]
    belief = in_any_order(group, [*paths, wrong, *priors[1:], *closures])
    assert belief.rejected == {wrong} and not belief.conflicts


def test_a_prior_that_comes_after_a_false_run_still_beats_it(group):
    """Two priors hold the map, so that the late one can't outvote them."""
    laps = Laps(group, robots=3, poses=30)
    run = [laps.closure((0, 7 + k), (1, k), laps.ring[9]) for k in range(4)]
    true = [laps.closure((0, 14 + k), (2, k)) for k in (0, 5, 10)]
    graph = Graph(group, [*laps.paths(), laps.prior(0), laps.prior(2), *true, *run])
    assert not graph.belief().rejected
    graph.add(laps.prior(1))
    assert graph.belief().rejected == set(run)


def test_a_doubtful_step_joins_alone_and_goes_when_the_tags_say_so(group):
    mine, pieces, priors = tunnel(group, 2)
    piece = pieces[3]
    step = measured(group, piece.factor.anchor, piece.factor.poses[0], piece.factor.pose_values[0], 0.01)
    step = shifted(group, Claim((7,), Kind.DOUBTFUL, step, odometry=True), 5.0)
    apart = [
        *pieces[:2],
        replace(
            pieces[2], factor=measured(group, (0, 800), (0, 1200), pieces[2].factor.pose_values[0], 0.01)
        ),
        *pieces[4:6],
    ]
    belief = belief_of(group, [*apart, priors[0], step])
    assert not belief.rejected and belief.frame_of((0, 2400)) == MINE
    belief = belief_of(group, [*apart, *pieces[6:], *priors, step])
    assert belief.rejected == {step} and not belief.anonymous
    assert np.linalg.norm(belief.landmarks([14]) - mine.landmarks[14]) < 3


def test_a_closure_that_both_robots_report_counts_once(group):
    laps = Laps(group, robots=2, poses=30)
    paths, closure, another = laps.paths(), laps.closure((0, 7), (1, 0)), laps.closure((0, 20), (1, 13))
    factor = replace(
        closure.factor, anchor=(1, 0), poses=((0, 7),), pose_values=group.inverse(closure.factor.pose_values)
    )
    echo = replace(closure, name=(9,), factor=factor)
    belief = belief_of(group, [*paths, closure, echo])
    assert belief.rejected == {closure, echo} and belief.frame_of((1, 0)) == (1, 0)
    belief, once = (belief_of(group, [*paths, closure, another, *more]) for more in ([echo], []))
    assert belief.rejected == {echo}
    np.testing.assert_allclose(belief.marginals([(1, 0)]), once.marginals([(1, 0)]))


def test_two_closures_that_each_fit_a_loop_but_not_each_other_are_a_conflict():
    group = GROUPS[2]
    laps = Laps(group, robots=1, poses=64, drift=(0.3, 0.004), noise=0.2)
    slip = group.exp(np.array([0.0, 3.0, 0.0]))
    one, other = laps.closure((0, 0), (0, 60)), laps.closure((0, 0), (0, 60), slip)
    belief = in_any_order(group, [*laps.paths(), one, other])
    [conflict] = belief.conflicts
    assert {*conflict.kept, *conflict.rejected} == {one, other}
    assert belief.widened(belief.poses([(0, 60)]), belief.marginals([(0, 60)]), (0, 0))[0, 1, 1] > 2


@pytest.mark.parametrize("radius_m", [8000, 3000])
def test_true_surveys_are_kept_though_the_odometry_is_biased(radius_m):
    group, along = GROUPS[2], np.array([0.8, 0.6])
    mine = Mine.straight(group, 800)
    route = mine.end_to_end()
    true, wrong = [mine.prior(0, route[0]), *mine.surveys(100)], survey(group, 55, mine.landmarks[55] + 30.0)

    def bend(points):
        """A gyro's bias turns a straight tunnel into an arc."""
        way = np.column_stack([(points @ along)[:, None] * along, points @ along / radius_m])
        return group.compose(group.exp(way), group.exp(-way * [1, 1, 0]))

    mine.landmarks, mine.poses = (
        group.from_local(bend(mine.landmarks), mine.landmarks),
        group.compose(bend(mine.poses[:, :2]), mine.poses),
    )
    belief = belief_of(group, [*mine.drive(0, route), *true, wrong])
    assert belief.rejected == {wrong} and not belief.anonymous
    assert belief.noise_scale > 1.2 or radius_m > 5000


@pytest.mark.parametrize("off_m", [2.0, 10.0])
def test_a_few_wrong_surveys_are_not_taken_for_drift(off_m):
    group = GROUPS[2]
    mine, pieces, priors = tunnel(group, 1, 800)
    wrong = {survey(group, tag, mine.landmarks[tag] + off_m) for tag in (18, 42, 78)}
    belief = belief_of(group, [*pieces, *priors, *mine.surveys(100), *wrong])
    assert belief.rejected == wrong and belief.noise_scale < 1.1


@pytest.mark.parametrize("understated", [10.0, 1000.0])
def test_one_robot_with_wrong_sigmas_is_named_and_harms_no_one(group, understated):
    def overconfident(claim):
        factor = replace(
            claim.factor, root=claim.factor.root * understated, target=claim.factor.target * understated
        )
        return replace(claim, factor=factor, misfit=claim.misfit * understated**2)

    _, pieces, priors = tunnel(group, 3)
    honest, wrong = (
        belief_of(group, [*pieces[:12], *priors[:2]]),
        [*map(overconfident, [*pieces[12:], priors[2]])],
    )
    belief = belief_of(group, [*pieces[:12], *priors[:2], *wrong])
    assert belief.noisy == {2: pytest.approx(understated, rel=0.05)} and not honest.noisy
    assert belief.rejected == set(wrong) and belief.noise_scale < 1.05
    assert_same_map(belief.map(), honest.map())
    assert not belief_of(group, list(map(overconfident, [*pieces, *priors]))).noisy


def test_a_run_is_one_mistake_however_many_poses_lie_between_its_closures():
    laps = Laps(GROUPS[2], robots=2, poses=30)
    laps.ring = laps.group.exp(np.arange(60)[:, None] * np.array([0.2, 0.0, 0.0]))
    run = [laps.closure((0, 7 + k), (1, k), laps.ring[40]) for k in range(0, 20, 5)]
    belief = belief_of(laps.group, [*laps.paths(), laps.prior(0), laps.prior(1), *run])
    assert belief.rejected == set(run) and not belief.conflicts


def test_misread_sightings_put_no_prior_in_question(group):
    laps, dim = Laps(group, robots=2, poses=2), group.dim
    first, second = laps.paths()
    points = np.array([[3.0, 2, 1], [9, -3, 0], [25, 18, -2], [28, 5, 2]])[:, :dim]
    paths = laps.seeing(first, dict(enumerate(points[:2]))), laps.seeing(second, {2: points[2], 3: points[3]})
    misread = [laps.sighting((1, 0), tag, points[2 + tag]) for tag in range(2)]
    belief = belief_of(group, [*paths, laps.prior(0), laps.prior(1), *misread])
    assert belief.rejected == set(misread) and not belief.conflicts
