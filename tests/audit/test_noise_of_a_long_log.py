"""The audit judges a long log's odometry on stretches of it, since the whole log's factor is too large."""

import numpy as np
import pytest

from driftmap.audit.batch import solve_logs
from driftmap.audit.solving import calibration
from driftmap.audit.streamed.condense import own_problem
from driftmap.audit.tables import read_log
from driftmap.formats import open_source
from driftmap.model.beliefs import Evidence


@pytest.mark.parametrize("understated", [1, 3])
def test_the_stretches_show_the_noise_that_the_whole_log_does(monkeypatch, understated):
    settings = {"duration_s": "80", "noise.understated": str(understated), "rates.closures_per_min": "0"}
    source, none = open_source("demo", robots=1, seed=4, overrides=settings), np.empty((0, 2), np.int64)
    log = read_log(0, source.measurements(0), 10**6)
    evidence = Evidence({0: np.array([[0, len(log) - 1]])}, none)
    solution = solve_logs([log], evidence, ())
    problem = own_problem(log, evidence, solution.centre, none[:, 0])
    whole, scale = calibration._costs(problem, solution.state)

    monkeypatch.setattr(calibration, "_MOST_POSES", 600)
    monkeypatch.setattr(calibration, "_STRETCH", 100)
    first, first_scale = calibration._costs(problem, solution.state)

    assert first[0] < whole[0] / 2 and np.argmin(first) == np.argmin(whole)
    assert (first_scale, scale) == pytest.approx((understated**2,) * 2, rel=0.15)
