"""A tag's pose as a position and a rotation, against sampled noise."""

import numpy as np
import pytest
from scipy.linalg import block_diag

from driftmap.geometry import GROUPS
from driftmap.geometry.tag_poses import Rotation, prior_of, split


@pytest.mark.parametrize("dim", [2, 3])
def test_the_two_parts_together_are_never_surer_than_the_whole(dim):
    group, rng = GROUPS[dim], np.random.default_rng(dim)
    pose, root = group.exp(rng.normal(size=group.dof)), rng.normal(size=(group.dof, group.dof))
    of_point, of_turn = split(group, pose, root)
    in_tag = of_point @ group.rotation(pose)
    ratios = np.linalg.eigvals(block_diag(np.linalg.inv(in_tag.T @ in_tag), of_turn) @ root.T @ root).real
    assert ratios.min() == pytest.approx(1)


@pytest.mark.parametrize("dim", [2, 3])
def test_they_have_the_spread_of_samples(dim):
    group, rng = GROUPS[dim], np.random.default_rng(dim)
    sigmas = rng.uniform(0.001, 0.02, (2, group.dof))
    vehicle, seen = group.exp(rng.normal(size=(2, group.dof)))
    stated = seen, group.compose(vehicle, seen)
    roots, turns = split(group, np.array(stated), np.eye(group.dof) / sigmas[:, None])
    looks, surveys = (
        group.retract(x, rng.normal(0, s, (20_000, group.dof))) for x, s in zip(stated, sigmas, strict=True)
    )
    root = prior_of(group, Rotation(0, stated[0], turns[0]), Rotation(0, stated[1], turns[1]), 1)[1]
    errors = group.difference(group.compose(surveys, group.inverse(looks)), vehicle) @ root.T
    for whitened in (looks - seen)[:, :dim] @ roots[0].T, errors[:, dim:]:
        assert whitened.T @ whitened / len(whitened) == pytest.approx(np.eye(whitened.shape[1]), abs=0.04)
