import numpy as np
import pytest

from driftmap.gaussian.factor import MINE
from tests.outliers.stories import Graph, Laps, belief_of, names


def false_closures(laps, count):
    """Half alone, half in runs of four."""
    lone = [claim for _ in range(count // 2) for claim in laps.false_run(1)]
    return lone + [claim for _ in range(count // 8) for claim in laps.false_run(4)]


@pytest.mark.parametrize("false_count", [16, 150], ids=["10%", "50%"])
@pytest.mark.parametrize("priors", [0, 4], ids=["lost", "placed"])
def test_false_closures_alone_and_in_runs_are_all_that_is_rejected(group, false_count, priors):
    laps = Laps(group, robots=4, poses=100)
    false = false_closures(laps, false_count)
    belief = belief_of(
        group, [*laps.paths(), *map(laps.prior, range(priors)), *laps.true_closures(150), *false]
    )
    assert names(belief.rejected) == names(false)
    assert not belief.waiting


def test_a_true_closure_after_long_drift_is_kept(group):
    laps = Laps(group, robots=1, poses=401, places=400, drift=(0.05, 0.02))
    paths, closure = laps.paths(), laps.closure((0, 400), (0, 0))
    assert np.linalg.norm(belief_of(group, paths).poses([(0, 400)])[0, : group.dim]) > 30
    belief = belief_of(group, [*paths, closure])
    assert not belief.rejected
    assert np.linalg.norm(belief.poses([(0, 400)])[0, : group.dim]) < 0.2


def test_a_false_run_that_drift_could_explain_is_thrown_out_when_true_closures_come(group):
    laps = Laps(group, robots=1, poses=100, drift=(0.1, 0.01))
    slip = group.exp(np.eye(group.dof)[1] * 3.0)
    run = [laps.closure((0, k), (0, 60 + k), slip) for k in range(4)]
    graph = Graph(group, [*laps.paths(), laps.prior(0), *run])
    assert not graph.belief().rejected
    for k in range(5, 20, 2):
        graph.add(laps.closure((0, k), (0, 60 + k)))
        graph.belief()
    assert names(graph.belief().rejected) == names(run)


@pytest.mark.parametrize("noise", [1.6, 4.0])
def test_data_noisier_than_stated_widen_the_gate(group, noise):
    laps = Laps(group, robots=4, poses=100, noise=noise)
    false = [claim for _ in range(10) for claim in laps.false_run(1, size_m=15.0)]
    belief = belief_of(group, [*laps.paths(), laps.prior(0), *laps.true_closures(300), *false])
    assert names(belief.rejected) == names(false)
    assert belief.frame_of((3, 0)) == MINE
    assert belief.noise_scale == pytest.approx(noise, rel=0.15)


def test_any_order_and_any_moments_of_asking_give_the_belief_from_nothing(group):
    laps = Laps(group, robots=4, poses=70)
    claims = [*laps.paths(), laps.prior(2), *laps.true_closures(60), *false_closures(laps, 24)]
    keys = [(robot, k) for robot in range(4) for k in range(70)]
    expected = belief_of(group, claims)
    for seed in range(3):
        rng, graph = np.random.default_rng(seed), Graph(group, [])
        for i in rng.permutation(len(claims)):
            graph.add(claims[i])
            if rng.random() < 0.06:
                graph.belief()
        belief = graph.belief()
        assert (belief.rejected, belief.waiting) == (expected.rejected, expected.waiting)
        assert np.abs(group.difference(belief.poses(keys), expected.poses(keys))).max() < 1e-5
