"""The example planner, on real robots and over seeds in virtual time."""

import numpy as np

from benchmarks.planner import passes_of
from examples import planner


def test_the_example_drives_its_route_on_real_robots_with_margins_of_centimetres(capsys):
    planner.main()
    *passes, last = capsys.readouterr().out.splitlines()
    assert len(passes) == planner.PILLARS - 2
    assert all(0.05 < float(line.split()[3]) < 0.2 for line in passes)
    assert float(last.split()[-2]) > 1


def test_over_seeds_the_margins_hold_and_are_no_wider_than_they_need_be():
    passes = [each for seed in range(12) for each in passes_of("clustered", seed)]
    assert np.mean([each.broken for each in passes]) <= 0.05
    planned_m = np.array([planner.CLEARANCE_M + each.margin_m for each in passes])
    sigmas_m = (planned_m - planner.CLEARANCE_M) / np.sqrt(planner.CHI_SQUARE_95)
    errors = (np.array([each.clearance_m for each in passes]) - planned_m) / sigmas_m
    assert 0.75 < np.sqrt(np.mean(errors**2)) < 1.2
