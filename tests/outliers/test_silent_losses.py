"""Where the evidence shows a fault, error bars cover the truth, or else `protection_m` does."""

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Kind
from driftmap.geometry import GROUPS
from tests.outliers import worlds
from tests.outliers.stories import Graph, Laps, belief_of, survey
from tests.outliers.test_stands import edge


@pytest.mark.parametrize(
    ("dim", "seed", "mistakes"),
    [
        (2, 1003, ["prior"]),
        (3, 3, ["prior"]),
        (3, 15, ["prior"]),
        (2, 28, ["step"]),
        (2, 38, ["survey", "survey"]),
        (3, 5003, ["step"]),
        (3, 5092, ["survey"]),
        (3, 5196, ["survey"]),
        (3, 5149, ["prior"]),
        (3, 5164, ["prior"]),
        (2, 7041, ["prior"]),
        (2, 7146, ["survey"]),
        (2, 7257, ["prior"]),
        (3, 11159, ["survey"]),
        (3, 12237, ["prior"]),
        (2, 50046, ["survey"]),
        (2, 50286, ["survey"]),
        (2, 50422, ["survey"]),
    ],
)
def test_error_bars_cover_the_truth_where_a_true_claim_is_rejected(dim, seed, mistakes):
    claims, false, tags = worlds.world(GROUPS[dim], seed, mistakes)
    belief = Graph(GROUPS[dim], claims).belief()
    assert belief.rejected <= false or worlds.worst_sigmas(belief, tags) < 6


def test_they_do_where_a_false_survey_has_its_tag_disputed():
    claims, _, tags = worlds.world(GROUPS[3], 7157, ["survey"])
    assert worlds.worst_sigmas(belief_of(GROUPS[3], claims), tags) < 6


def levels_m(belief, tags):
    one = np.eye(belief.map().means.shape[1])
    return np.array([belief.protection([tag], MINE, one)(one[None])[0] for tag in tags])


@pytest.mark.parametrize("seed", range(5000, 5060, 3))
def test_with_two_false_surveys_every_tag_is_within_its_protection_level(group, seed):
    assert_protected(group, seed, ["survey", "survey"])


@pytest.mark.parametrize(("dim", "seed"), [(2, 7024), (2, 7026), (3, 7114), (3, 7179)])
def test_so_it_is_where_a_false_survey_beats_a_short_run_or_a_track(dim, seed):
    assert_protected(GROUPS[dim], seed, ["survey"])


@pytest.mark.parametrize(("dim", "seed"), [(2, 7024), (3, 7114), (3, 7179)])
def test_error_bars_cover_a_false_survey_that_beats_a_short_run(dim, seed):
    claims, _, tags = worlds.world(GROUPS[dim], seed, ["survey"])
    assert worlds.worst_sigmas(belief_of(GROUPS[dim], claims), tags) < 6


@pytest.mark.parametrize(("seed", "mistake"), [(12019, "prior"), (7026, "survey")])
def test_error_bars_cover_a_rival_that_swings_a_path_far_round(seed, mistake):
    claims, _, tags = worlds.world(GROUPS[2], seed, [mistake])
    assert worlds.worst_sigmas(belief_of(GROUPS[2], claims), tags) < 6, "the truth is missed"


@pytest.mark.parametrize(("seed", "mistake"), [(50124, "survey"), (50174, "prior")])
def test_error_bars_cover_a_false_anchor_that_only_strains_a_doubtful_step(seed, mistake):
    claims, _, tags = worlds.world(GROUPS[3], seed, [mistake])
    assert worlds.worst_sigmas(belief_of(GROUPS[3], claims), tags) < 6


def assert_protected(group, seed, mistakes):
    claims, _, tags = worlds.world(group, seed, mistakes)
    found = (belief := belief_of(group, claims)).map()
    for tag, frame, mean, covariance in zip(
        found.ids, found.frames, found.means, found.covariances, strict=True
    ):
        if frame == "mine":
            most_m = levels_m(belief, [int(tag)])[0] + 6 * np.linalg.norm(covariance, 2) ** 0.5
            assert np.linalg.norm(mean - tags[tag]) < most_m


@pytest.mark.parametrize(("witness", "off_m"), [("a lone sighting", 40.0), ("a track", 2.0)])
def test_a_prior_whose_one_witness_may_be_an_everyday_mistake_is_said_to_be_unchecked(group, witness, off_m):
    """Two mines give the same claims. In one the id is junk or the tag has moved. In one the prior is off."""
    laps, shift = Laps(group, robots=1, poses=4), off_m * np.eye(group.dim)[1]
    tags = {n: laps.ring[n, : group.dim] + 2.0 for n in range(4)}
    *paths, last = (laps.seeing(path, {n: tags[n]}) for n, path in enumerate(laps.paths()))
    if witness == "a lone sighting":
        last = laps.sighting((0, 2), 2, tags[2])
    claims = [*paths, last, laps.prior(0), survey(group, 2, tags[2] + shift)]
    peer = Laps(group, robots=2, poses=2)
    peer.ring = np.roll(laps.ring, 5, axis=0)
    peer.ring[:, : group.dim] += shift
    claims += [peer.seeing(peer.paths()[1], {2: tags[2] + shift, 3: tags[3] + shift}), peer.prior(1)]
    belief = belief_of(group, claims)
    assert belief.rejected == {last} or belief.disputed == {2}
    first, second = ({n: tags[n] + moved for n in (0, 1)} for moved in (0.0, shift))
    assert worlds.worst_sigmas(belief, first) < 4 and worlds.worst_sigmas(belief, second) > 20
    assert np.isinf(levels_m(belief, [0, 1])).all()


def test_error_bars_cover_wheels_that_are_a_hundredth_too_big_on_one_of_two_robots_without_tags():
    claims = [edge((robot, 1), Kind.DOUBTFUL, MINE, (robot, 0), 0.0) for robot in (0, 1)]
    for n in range(20):
        claims.append(edge((0, 2, n), Kind.DOUBTFUL, (0, n + 1), (1, n + 1), 0.0))
        for robot, said_m in enumerate([10.1, 10.0]):
            claims.append(edge((robot, 0, n), Kind.PIECE, (robot, n), (robot, n + 1), said_m, sigma_m=0.03))
    belief = Graph(GROUPS[2], claims).belief()
    sigma_m = (belief.inflation * belief.covariance([(1, 20)])[0, 0]) ** 0.5
    assert belief.conflicts or abs(belief.poses([(1, 20)])[0, 0] - 200) < 6 * sigma_m
