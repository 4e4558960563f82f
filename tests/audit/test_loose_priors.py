"""Evidence that holds a path in the mine only to a kilometre."""

import numpy as np

from driftmap.audit.batch import solve
from driftmap.audit.solving.solution import SOLVED_M
from driftmap.formats import open_source
from driftmap.model.beliefs import Evidence
from tests.formats.test_dummies import SE3, diagonal, height, words


def ramp(seed):
    """Nearly straight, with a height at every fourth pose."""
    rng, sigmas = np.random.default_rng(seed), np.repeat([0.02, 0.005], 3)
    steps = SE3.exp(np.tile([2, 0, -0.2, 0, 0, 0.002], (39, 1)))
    path = SE3.accumulate(np.vstack([[8000, 6000, -300, 0, 0, 0, 1], steps]))
    noisy = SE3.retract(steps, rng.normal(size=(39, 6)) * sigmas)
    edges = [words("EDGE_SE3:QUAT", i, i + 1, step, diagonal(*sigmas**-2)) for i, step in enumerate(noisy)]
    heights = [height(i, path[i] + rng.normal(0, 0.05), True) for i in range(4, 40, 4)]
    fixed = ["PARAMS_SE3OFFSET 0 0 0 0 0 0 0 1", words("VERTEX_SE3:QUAT", 0, path[0]), "FIX 0"]
    return "\n".join([*fixed, *edges, *heights])


def test_the_audit_solves_a_robot_that_has_only_heights_so_far(tmp_path):
    for seed in range(4):
        (file := tmp_path / f"{seed}.g2o").write_text(ramp(seed))
        source = open_source(file, robots=2)
        last = len(list(source.measurements(1))) - 1
        evidence = Evidence({1: np.array([[0, last]])}, np.empty((0, 2), np.int64))
        assert solve(source.measurements, evidence).last_step_m <= SOLVED_M, seed
