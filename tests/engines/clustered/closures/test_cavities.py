"""Belief propagation along a path's ends, against the dense Gaussian."""

import numpy as np
import pytest

from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.closures.cavities import Matrix, Vector, cavities
from driftmap.engines.clustered.closures.ends import Ends, numbers_of
from tests.engines.clustered.drives import chain_of, drive


@pytest.mark.parametrize("dim", [2, 3])
def test_cavities_and_forces_are_those_of_the_joint_gaussian(dim):
    window, rng = Window.of(chain_of(dim, drive(dim, 300))), np.random.default_rng(0)
    ends, dof = Ends(window.group, {}), window.group.dof
    run, sigmas = ends.around(0, 119), np.repeat([0.01, 0.002], [dim, dof - dim])
    for poses in [60, 20, 100], [40, 60, 61, 50]:
        rows = ends.blank(len(poses))
        rows["pose"], rows["matrices"][:, Matrix.SLOPE] = poses, np.eye(dof)
        rows["matrices"][:, Matrix.HEARD] = np.diag(sigmas)
        rows["vectors"][:, Vector.GAP] = rng.normal(size=(len(poses), dof)) * sigmas
        run.insert(rows, window)
    run.remove(np.flatnonzero(run.rows["pose"] == 50))
    poses, gaps = run.rows["pose"].tolist(), run.rows["vectors"][:, Vector.GAP].ravel()

    means, roots, forces = cavities(*numbers_of(run.rows), np.ones(len(poses), bool))

    prior = np.block([[window.covariances_with(b)[a] for b in poses] for a in poses])
    total = prior + np.diag(np.tile(sigmas**2, len(poses)))
    assert np.allclose(forces.ravel(), np.linalg.solve(total, gaps), atol=0.05)
    for i in range(len(poses)):
        own = np.arange(len(gaps)) // dof == i
        gain = prior[own][:, ~own] @ np.linalg.inv(total[~own][:, ~own])
        assert np.allclose(means[i, :, 0], gain @ gaps[~own], atol=2e-6)
        cavity = prior[own][:, own] - gain @ prior[~own][:, own]
        assert np.allclose(roots[i] @ roots[i].T, cavity, atol=1e-8)
