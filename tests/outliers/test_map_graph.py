import subprocess
import sys
from dataclasses import replace
from textwrap import dedent

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import UnanswerableError
from tests.gaussian.dense import optimum_near
from tests.gaussian.synthetic import Mine, assert_same_map, sighted
from tests.outliers.stories import Graph

both_groups = pytest.mark.parametrize("group", GROUPS.values(), ids=["2D", "3D"])


def two_robots(group):
    mine = Mine.straight(group, 80)
    route = mine.end_to_end()
    return mine, mine.prior(0, route[0]), mine.drive(0, route) + mine.drive(1, route[::-1])


@both_groups
@pytest.mark.parametrize("tied", [True, False], ids=["in the mine", "in a local frame"])
def test_the_belief_is_the_dense_optimum(group, tied):
    _, prior, claims = two_robots(group)
    claims, frame = ([prior, *claims], MINE) if tied else (claims, (0, 0))
    belief = Graph(group, claims).belief()
    poses, tags = [(robot, 400 * k) for robot in (0, 1) for k in range(5)], list(range(10))
    values = dict(zip(poses + tags, [*belief.poses(poses), *belief.landmarks(tags)], strict=True))
    step, covariance = optimum_near(group, claims, values, fixed=[frame])
    assert step < 1e-5 and not belief.rejected and not belief.waiting and belief.noise_scale == 1
    assert {belief.frame_of(key) for key in values} == {frame}
    assert tied or np.array_equal(values[frame], group.identity())
    free = [key for key in values if key != frame]
    np.testing.assert_allclose(belief.covariance(free), covariance, rtol=1e-3, atol=1e-8)


@both_groups
def test_the_order_of_adds_removes_and_beliefs_changes_nothing(group):
    mine, prior, claims = two_robots(group)
    claims, extra = [prior, *claims], mine.drive(2, mine.end_to_end())
    graph = Graph(group, [])
    for i in mine.rng.permutation(len(claims + extra)):
        graph.add((claims + extra)[i])
        graph.belief()
    for claim in extra:
        graph.remove(replace(claim))
    assert_same_map(graph.belief().map(), Graph(group, claims).belief().map())


def test_a_belief_is_kept_until_a_change_and_is_not_disturbed_by_one():
    _, prior, claims = two_robots(GROUPS[2])
    graph = Graph(GROUPS[2], claims)
    local = graph.belief()
    assert graph.belief() is local
    graph.add(prior)
    graph.remove(claims[-1])
    assert set(local.map().frames) == {"robot:0:0"}
    assert set(graph.belief().map().frames) == {"mine"}


def test_an_empty_graph_has_an_empty_map_and_says_what_it_lacks():
    graph = Graph(GROUPS[3], [])
    assert graph.belief().map().covariances.shape == (0, 3, 3)
    assert graph.belief().frame_of(7) is None and graph.belief().frame_of((1, 0)) is None
    with pytest.raises(UnanswerableError, match="7"):
        graph.belief().landmarks([7])


def test_a_path_of_one_pose_is_the_origin_of_its_own_frame():
    group = GROUPS[2]
    lone = Claim((0,), Kind.PIECE, sighted(group, (4, 9), (), np.empty((0, 2)), np.empty((0, 0))))
    belief = Graph(group, [lone]).belief()
    assert belief.frame_of((4, 9)) == (4, 9)
    assert not belief.poses([(4, 9)]).any() and not belief.covariance([(4, 9)]).any()


def test_warming_up_leaves_no_kernel_to_compile():
    script = """
        import sys, driftmap.engines.registry
        driftmap.engines.registry.warm_up("clustered")
        packages = "driftmap.gaussian", "driftmap.outliers"
        ours = [module for name, module in sys.modules.items() if name.startswith(packages)]
        kernels = {each for module in ours for each in vars(module).values() if hasattr(each, "signatures")}
        assert len(kernels) > 20
        called = (k for k in kernels if "no_cpython_wrapper" not in k.targetoptions)
        print([k.__name__ for k in called if not k.signatures])
    """
    assert subprocess.check_output([sys.executable, "-c", dedent(script)], text=True).strip() == "[]"
