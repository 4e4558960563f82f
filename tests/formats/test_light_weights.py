"""Weights that have no units are no dummies, and closures may have a file of their own."""

from itertools import pairwise

import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Odometry, PosePrior
from tests.formats.test_dummies import diagonal, edges_of, words


def with_weights(step, other):
    steps = [words("EDGE_SE2", i, i + 1, 1, 0, 0.25, diagonal(*[step] * 3)) for i in range(30)]
    closure = words("EDGE_SE2", 0, 25, 0.1, 0.2, 0.3, diagonal(*[other] * 3))
    return "\n".join([*steps, closure, words("EDGE_PRIOR_SE2", 4, 3, 2, 0.7, diagonal(*[other] * 3))])


@pytest.mark.parametrize(("step", "other"), [(1, 0.1), (0.1, 0.1), (1, 0.01), (0.001, 0.001)])
def test_a_light_edge_keeps_its_rotation(write, streams, step, other):
    (log,) = streams(write("loop.g2o", with_weights(step, other)), robots=1).values()
    stated = [m.value for m in log if isinstance(m, Closure) or (isinstance(m, PosePrior) and m.pose == 4)]
    assert np.array(stated) == pytest.approx(np.array([[3, 2, 0.7], [0.1, 0.2, 0.3]]))


def test_a_dummy_rotation_is_one_on_a_long_path_of_light_steps_too(write, streams):
    steps = [words("EDGE_SE2", i, i + 1, 1, 0, 0.05, diagonal(1, 1, 1)) for i in range(60)]
    closure = words("EDGE_SE2", 0, 40, 18, 28, 0, diagonal(100, 100, 1 / 9999))
    fix = words("EDGE_PRIOR_SE2", 30, 20, 18, 0, diagonal(4, 4, 0.025))
    (log,) = streams(write("long.g2o", "\n".join([*steps, closure, fix])), robots=1).values()
    assert [m.value[2] for m in log if isinstance(m, Closure)] == pytest.approx([2.0], abs=0.1)
    assert not any(isinstance(m, PosePrior) and m.pose == 30 for m in log)


def test_a_robot_that_keeps_every_fifth_frame_is_no_file_of_closures(write):
    write("set/a.g2o", edges_of(pairwise(range(101))))
    other = write(
        "set/b.g2o",
        "\n".join(words("EDGE_SE2", i, i + 5, 4, 0, 0.1, diagonal(1, 1, 1)) for i in range(0, 50, 5)),
    )
    with pytest.raises(InputError, match="ids of their own"):
        open_source(other.parent)


def test_an_unused_axis_is_read_alike_with_a_huge_variance_and_with_no_weight(write, streams):
    def log_with(weight):
        matrix = diagonal(2500, 2500, weight, weight, weight, 40_000)
        steps = [words("EDGE_SE3:QUAT", i, i + 1, 1.5, 0.1, 0, 0, 0, 0.08, 0.9968, matrix) for i in range(9)]
        return [
            m for m in streams(write("wheels.g2o", "\n".join(steps)), robots=1)[0] if isinstance(m, Odometry)
        ]

    def numbers_of(log):
        return np.array([[*m.value, *(m.sigma or np.diag(m.information) ** -0.5)] for m in log])

    assert numbers_of(log_with(1e-10)) == pytest.approx(numbers_of(log_with(0)))


def test_closures_that_follow_each_other_may_have_a_file_of_their_own(write, streams):
    write("set/a.g2o", edges_of(pairwise(range(101))))
    loops = write("set/b.g2o", edges_of([(0, 40), (40, 80)]))
    (log,) = streams(loops.parent, robots=1).values()
    assert [(m.pose, m.peer_pose) for m in log if isinstance(m, Closure)] == [(0, 40), (40, 80)]


def test_a_second_robot_is_still_noticed_if_it_has_no_id_of_its_own_but_sees_tags(write):
    write("set/a.g2o", edges_of(pairwise(range(101))))
    other = write("set/b.g2o", edges_of([(0, 40), (40, 80)]) + "\nEDGE_SE2_XY 40 500 1 1 1 0 1")
    with pytest.raises(InputError, match="ids of their own"):
        open_source(other.parent)


def test_a_first_id_that_may_be_shared_is_noted_and_a_closure_from_it_is_not(write):
    write("set/0.g2o", edges_of(pairwise([0, 4, 7, 13, 18])))
    other = write("set/1.g2o", edges_of(pairwise([0, 5, 9, 16, 19])))
    assert any("both robots are taken to start there" in note for note in open_source(other.parent).notes)
    write("set/1.g2o", edges_of(pairwise([0, *range(100, 105)])))
    assert not any("to start there" in note for note in open_source(other.parent).notes)


def test_two_robots_files_may_not_share_their_first_id_either(write):
    write("set/0.g2o", edges_of(pairwise(range(0, 30, 5))))
    other = write("set/1.g2o", edges_of(pairwise(range(0, 30, 7))))
    with pytest.raises(InputError, match="ids of their own"):
        open_source(other.parent)
