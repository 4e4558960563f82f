import numpy as np
import pytest
from scipy.linalg import null_space

from driftmap.gaussian.factor import MINE, Kind
from tests.gaussian.synthetic import Mine
from tests.outliers.stories import Graph, Laps, belief_of, names, survey

TAGS = {1: (3.0, 2.0, 1.0), 2: (9.0, -3.0, 0.0), 3: (5.0, 8.0, -2.0)}


def tags(group, count):
    return {tag: point[: group.dim] for tag, point in list(TAGS.items())[:count]}


def two_paths_sharing(group, count):
    laps = Laps(group, robots=2, poses=2)
    return laps, [laps.seeing(path, tags(group, count)) for path in laps.paths()]


def test_a_path_alone_is_in_the_frame_of_its_first_pose(group):
    belief = belief_of(group, Laps(group, robots=1, poses=5).paths())
    assert belief.frame_of((0, 4)) == (0, 0)
    assert np.array_equal(belief.poses([(0, 0)])[0], group.identity())


def test_a_prior_puts_a_path_in_the_mine(group):
    laps = Laps(group, robots=2, poses=5)
    belief = belief_of(group, [*laps.paths(), laps.prior(1)])
    assert (belief.frame_of((0, 4)), belief.frame_of((1, 4))) == ((0, 0), MINE)
    assert np.abs(group.difference(laps.truth((1, 4)), belief.poses([(1, 4)])[0])).max() < 0.3


def test_a_gap_in_a_path_starts_a_new_frame_until_it_is_filled(group):
    paths = Laps(group, robots=1, poses=6).paths()
    graph = Graph(group, paths[:2] + paths[3:])
    assert graph.belief().frame_of((0, 5)) == (0, 3)
    graph.add(paths[2])
    assert graph.belief().frame_of((0, 5)) == (0, 0)
    graph.remove(paths[0])
    graph.remove(paths[3])
    assert [graph.belief().frame_of((0, k)) for k in (0, 3, 5)] == [None, (0, 1), (0, 4)]


def test_a_closure_waits_for_its_poses(group):
    laps = Laps(group, robots=2, poses=10)
    closure = laps.closure((0, 7), (1, 0), kind=Kind.TRUSTED)
    belief = belief_of(group, [*laps.paths()[:9], closure])
    assert names(belief.waiting) == {closure.name}
    assert belief.frame_of((1, 0)) is None


def test_a_trusted_closure_joins_frames_at_once(group):
    laps = Laps(group, robots=2, poses=10)
    belief = belief_of(group, [*laps.paths(), laps.closure((0, 7), (1, 0), kind=Kind.TRUSTED)])
    assert belief.frame_of((1, 9)) == (0, 0)


def test_a_doubtful_closure_joins_frames_only_when_a_second_agrees(group):
    laps = Laps(group, robots=2, poses=30)
    first, false = laps.closure((0, 7), (1, 0)), laps.closure((0, 12), (1, 5), error=laps.ring[9])
    graph = Graph(group, [*laps.paths(), first])
    assert graph.belief().frame_of((1, 9)) == (1, 0)
    graph.add(false)
    assert names(graph.belief().rejected) == names([first, false])
    graph.add(laps.closure((1, 10), (0, 17)))
    assert graph.belief().frame_of((1, 9)) == (0, 0)
    assert (names(graph.belief().rejected), graph.belief().waiting) == ({false.name}, set())
    graph.remove(first)
    assert graph.belief().frame_of((1, 9)) == (1, 0)


def test_three_lone_closures_round_a_cycle_confirm_each_other(group):
    laps = Laps(group, robots=3, poses=20)
    cycle = [laps.closure((0, 7), (1, 0)), laps.closure((1, 9), (2, 2)), laps.closure((2, 4), (0, 18))]
    belief = belief_of(group, laps.paths() + cycle)
    assert belief.frame_of((2, 0)) == (0, 0)
    assert not belief.rejected


def test_enough_shared_landmarks_join_frames(group):
    _, paths = two_paths_sharing(group, group.dim)
    assert belief_of(group, paths).frame_of((1, 1)) == (0, 0)


def test_too_few_shared_landmarks_are_a_hinge_that_tightens_only_the_distance_between_them(group):
    laps, paths = two_paths_sharing(group, group.dim - 1)
    prior = laps.prior(1)
    belief, alone = belief_of(group, [*paths, prior]), belief_of(group, [paths[1], prior])
    assert belief.frame_of((0, 1)) == (0, 0)
    assert belief.map().frames == ["mine"] * (group.dim - 1)
    found, own = belief.map(), alone.map()
    across = np.eye(group.dim) if group.dim == 2 else null_space(np.diff(own.means, axis=0))
    # In space, the other path has measured their distance as well as this one, which halves its variance.
    gaps = [np.linalg.norm(np.diff(x.means, axis=0)) for x in (found, own, belief_of(group, paths[:1]).map())]
    assert gaps[0] == pytest.approx((gaps[1] + gaps[2]) / 2, abs=2e-5)
    assert np.allclose(found.means.mean(axis=0), own.means.mean(axis=0))
    assert np.allclose(found.means @ across, own.means @ across)
    assert np.allclose(across.T @ found.covariances @ across, across.T @ own.covariances @ across, atol=1e-6)


@pytest.mark.parametrize("third", range(3))
def test_frames_are_joined_by_a_landmark_that_a_third_has_too(group, third):
    laps = Laps(group, robots=3, poses=4)
    pieces = laps.paths()
    for robot in range(3):
        for i, (tag, point) in enumerate(tags(group, 1 if robot == third else group.dim).items()):
            pieces[3 * robot + i] = laps.seeing(pieces[3 * robot + i], {tag: point})
    belief = belief_of(group, pieces)
    assert len({belief.frame_of((robot, 1)) for robot in range(3) if robot != third}) == 1
    assert belief.frame_of((third, 1)) == (third, 0)


def test_landmarks_too_close_together_or_in_a_line_are_a_hinge(group):
    laps = Laps(group, robots=2, poses=2)
    huddle = {2: {1: (3, 2), 2: (3.02, 2)}, 3: {1: (0, 2, 1), 2: (4, 2, 1), 3: (8, 2, 1)}}[group.dim]
    belief = belief_of(group, [laps.seeing(path, huddle) for path in laps.paths()])
    assert belief.frame_of((1, 1)) == (1, 0)
    assert not belief.rejected


def test_landmarks_shared_one_at_a_time_along_two_paths_join_them(group):
    laps = Laps(group, robots=2, poses=4)
    points = list(tags(group, group.dim).items())
    paths = laps.paths()
    for i in range(group.dim):
        paths[i], paths[3 + i] = (laps.seeing(paths[at + i], dict([points[i]])) for at in (0, 3))
    assert belief_of(group, paths).frame_of((1, 3)) == (0, 0)


def test_surveys_bring_a_frame_into_the_mine_once_they_hold_its_rotation(group):
    _, (path, _) = two_paths_sharing(group, 3)
    surveys = [survey(group, tag, point) for tag, point in tags(group, group.dim).items()]
    graph = Graph(group, [path, *surveys[:-1]])
    belief = graph.belief()
    assert (belief.frame_of((0, 1)), belief.frame_of(1), belief.frame_of(3)) == ((0, 0), MINE, (0, 0))
    assert not belief.rejected | belief.waiting
    graph.add(surveys[-1])
    assert graph.belief().frame_of((0, 1)) == graph.belief().frame_of(3) == MINE


def test_a_lone_sighting_or_survey_of_an_unheld_landmark_is_in(group):
    laps = Laps(group, robots=1, poses=3)
    point = TAGS[1][: group.dim]
    belief = belief_of(group, [*laps.paths(), laps.sighting((0, 0), 1, point), survey(group, 2, point)])
    assert belief.map().frames == ["robot:0:0", "mine"]
    assert np.allclose(belief.map().means, [point, point])


def test_one_peer_sighting_is_no_rigid_link_but_several_are(group):
    laps = Laps(group, robots=2, poses=12)
    sightings = [laps.peer_sighting((0, k), (1, k)) for k in (0, 5, 11, 8)]
    graph = Graph(group, [*laps.paths(), sightings[0]])
    assert names(graph.belief().rejected) == {sightings[0].name}
    for sighting in sightings[1:]:
        graph.add(sighting)
    assert graph.belief().frame_of((1, 0)) == (0, 0)
    assert not graph.belief().rejected | graph.belief().waiting


def test_a_mine_millions_of_metres_from_the_origin_is_found_from_nothing(group):
    mine = Mine.grid(group, 4, 200, offset=5e6)
    claims = mine.surveys(every_m=300)
    for robot in range(30):
        claims += mine.drive(robot, mine.wander(20))
    belief = belief_of(group, claims)
    landmarks = belief.map()
    assert set(landmarks.frames) == {"mine"}
    assert belief.converged and not belief.rejected
    errors = landmarks.means - mine.landmarks[landmarks.ids]
    assert np.einsum("ni,nij,nj->n", errors, np.linalg.inv(landmarks.covariances), errors).max() < 30


def test_a_closure_from_a_pose_to_itself_is_rejected(group):
    laps = Laps(group, robots=1, poses=40)
    closure = laps.closure((0, 3), (0, 3))
    assert belief_of(group, [*laps.paths(), closure]).rejected == {closure}
