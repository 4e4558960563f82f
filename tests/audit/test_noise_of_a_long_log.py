"""The audit judges a long log's odometry on stretches of it, since the whole log's factor is too large."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit.batch import solve_logs
from driftmap.audit.solving import calibration
from driftmap.audit.streamed.condense import own_problem
from driftmap.audit.tables import read_log
from driftmap.formats import open_source
from driftmap.model.beliefs import Evidence
from driftmap.model.measurements import Odometry


def costs_of(monkeypatch, understated=1, changed=lambda measurement: measurement):
    """By the whole log, and by stretches of it."""
    settings = {"duration_s": "80", "noise.understated": str(understated), "rates.closures_per_min": "0"}
    source, none = open_source("demo", robots=1, seed=4, overrides=settings), np.empty((0, 2), np.int64)
    log = read_log(0, map(changed, source.measurements(0)), 10**6)
    evidence = Evidence({0: np.array([[0, len(log) - 1]])}, none)
    solution = solve_logs([log], evidence, ())
    problem = own_problem(log, evidence, solution.centre, none[:, 0])
    whole = calibration._costs(problem, solution.state)
    monkeypatch.setattr(calibration, "_MOST_POSES", 600)
    monkeypatch.setattr(calibration, "_STRETCH", 100)
    return whole, calibration._costs(problem, solution.state)


@pytest.mark.parametrize("understated", [1, 3])
def test_the_stretches_show_the_noise_that_the_whole_log_does(monkeypatch, understated):
    (whole, scale), (first, first_scale) = costs_of(monkeypatch, understated)
    assert first[0] < whole[0] / 2 and np.argmin(first) == np.argmin(whole)
    assert (first_scale, scale) == pytest.approx((understated**2,) * 2, rel=0.15)


def test_wheels_that_are_rough_only_at_first_count_no_more_than_in_the_whole_log(monkeypatch):
    def rough_at_first(m):
        is_rough = isinstance(m, Odometry) and m.to <= 500
        return replace(m, sigma=[sigma / 5 for sigma in m.sigma]) if is_rough else m

    (whole, _), (stretches, _) = costs_of(monkeypatch, changed=rough_at_first)
    assert 0 < np.argmin(stretches) <= np.argmin(whole)
