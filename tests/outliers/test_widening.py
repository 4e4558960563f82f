import numpy as np
import pytest

from driftmap.gaussian.factor import MINE
from driftmap.geometry import GROUPS
from tests.gaussian.synthetic import Mine
from tests.outliers.stories import Graph

CHI2_95 = {2: 5.991, 3: 7.815, 6: 12.592}


def inside(errors, covariances):
    squares = np.einsum("ni,ni->n", errors, np.linalg.solve(covariances, errors[..., None])[..., 0])
    return squares <= CHI2_95[errors.shape[1]]


def trial(mine, tied=True, survey_m=None):
    """The shares of the truth held by first-order, landmark and pose ellipses, and the sigma ratios."""
    group, route = mine.group, mine.end_to_end()
    claims = mine.drive(0, route) + ([mine.prior(0, route[0])] if tied else [])
    belief = Graph(group, claims + (mine.surveys(survey_m) if survey_m else [])).belief()
    origin, frame = (group.identity(), MINE) if tied else (mine.poses[route[0]], (0, 0))

    answer = belief.map()
    ids, widened = answer.ids[::10], answer.covariances[::10]
    errors = answer.means[::10] - group.to_local(origin, mine.landmarks[ids])
    plain = np.array([belief.covariance([tag]) for tag in ids])
    ratios = np.sqrt(np.linalg.eigvals(np.linalg.solve(plain, widened)).real)

    pieces = np.arange(1, len(route) // 5, 8)
    keys, truth = [(0, 400 * k) for k in pieces], group.between(origin, mine.poses[route[::5]][pieces])
    poses = belief.poses(keys)
    axes, pose_errors = group.along_frame_axes(poses), group.difference(poses, truth)
    pose_errors[:, : group.dim] = (truth - poses)[:, : group.dim]
    marginals = axes @ np.array([belief.covariance([key]) for key in keys]) @ axes.transpose(0, 2, 1)
    held = inside(pose_errors, belief.widened(poses[:, : group.dim], marginals, frame))
    return inside(errors, plain).mean(), inside(errors, widened).mean(), held.mean(), ratios


@pytest.mark.parametrize(
    ("shape", "tied"), [(Mine.straight, True), (Mine.straight, False), (Mine.ring, True)], ids=str
)
def test_ellipses_hold_the_truth_2400_m_from_anything_known(shape, tied):
    mine = shape(GROUPS[2], 2400)
    plain, landmarks, poses, ratios = zip(*(trial(mine, tied) for _ in range(120)), strict=True)
    assert np.mean(landmarks) >= 0.95 and np.mean(poses) >= 0.95
    assert shape == Mine.ring or np.mean(plain) < 0.92
    assert np.min(ratios) >= 1.049


@pytest.mark.parametrize("group", GROUPS.values(), ids=["2D", "3D"])
def test_surveys_every_500_m_keep_the_ellipses_within_a_tenth_of_first_order(group):
    *_, ratios = trial(Mine.straight(group, 2400), survey_m=500)
    assert np.median(ratios.max(axis=1)) <= 1.1 and ratios.min() >= 1.049
