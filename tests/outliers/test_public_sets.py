import pytest

from driftmap.formats import open_source
from driftmap.gaussian.problem import Problem
from driftmap.outliers.inliers import IN
from driftmap.outliers.selection import select
from tests.outliers.pose_graphs import pose_graph_of, spoiled


def ruled(graph):
    """The names of the claims that are out, and the cost of the rest."""
    selection = select(Problem(graph.group, graph.claims))
    out = {claim.name for claim, standing in selection.inliers.standing.items() if standing != IN}
    return out, selection.solution.point.cost


@pytest.mark.parametrize(
    ("path", "cost"),
    [
        ("pose2d/MIT.g2o", 20.60347),
        ("pose2d/intel.g2o", 22.50212),
        ("pose2d/kitti_05.g2o", 78.55192),
        ("pose2d/input_INTEL_g2o.g2o", 107.9191),
        ("pose3d/smallGrid3D.g2o", 517.9253),
        ("multi/dgs_49robots", 30.28747),
    ],
)
def test_a_clean_set_loses_nothing_and_reaches_the_best_known_cost(public_data, path, cost):
    assert ruled(pose_graph_of(open_source(public_data / path))) == (set(), pytest.approx(cost, rel=1e-5))


def test_a_set_that_is_half_false_gives_its_clean_optimum(public_data):
    graph = spoiled(pose_graph_of(open_source(public_data / "pose2d/kitti_05.g2o")), share=0.5, seed=0)
    assert ruled(graph) == (graph.false, pytest.approx(78.55192, rel=1e-5))


def test_the_labelled_outliers_of_a_real_run_are_found(public_data):
    graph = pose_graph_of(open_source(public_data / "multi/cosmo/ntu_r3_02_d02_n04_n13_wifi.jrl.gz"))
    assert ruled(graph) == (graph.false, pytest.approx(2187.704, rel=1e-5))
