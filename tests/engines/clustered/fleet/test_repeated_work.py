"""What a settling robot has worked out once, it doesn't work out again."""

from io import BytesIO
from types import SimpleNamespace

import numpy as np

from driftmap.engines.clustered.answers import placing
from driftmap.engines.clustered.belief.believing import Believer
from driftmap.engines.clustered.closures.forces import EndForces, SolvedBlocks
from driftmap.engines.clustered.evidence import evidence
from driftmap.engines.clustered.path import samples
from driftmap.engines.clustered.sensors import calibrating
from driftmap.engines.clustered.sums.held import HeldSum
from driftmap.model.messages import Reach
from driftmap.outliers.sensors.miscalibration import Miscalibration
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_closures import crowded
from tests.engines.clustered.fleet.test_pose_reports import prior_at


def calls_of(monkeypatch, owner, name):
    calls, inner = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *given: calls.append(given) or inner(*given))
    return calls


def settled(shift_m=0.0):
    logs = {n: renumbered([prior_at(0, 2, n * shift_m), *drive(2, 100, n, reach_m=20)]) for n in range(2)}
    return Table(logs).rest()


def test_a_quiet_step_at_rest_leaves_the_answers_standing(monkeypatch):
    table = settled()
    table.snapshot(0)
    outlooks = calls_of(monkeypatch, Believer, "outlook")
    table.engine(0).step(table.now_s, Reach({0: 0, 1: 1}, in_sync=True))
    table.snapshot(0)
    assert not outlooks


def test_a_solve_takes_the_choice_that_its_step_has_made(monkeypatch):
    solving = settled().engine(0)._mapper.solving
    solving.coverage()
    choices = calls_of(monkeypatch, evidence, "fullest")
    solving.expire()
    solving.outlook()
    assert not choices


def test_the_calibration_of_an_early_stretch_is_not_fitted_again(monkeypatch):
    monkeypatch.setattr(calibrating, "_REACH", 1)
    monkeypatch.setattr(calibrating, "_SPANS", 1)
    path = Table({0: renumbered([prior_at(0, 2), *drive(2, 1600)])}).rest().engine(0)._mapper._path

    def along_the_path():
        return [calibrating.pool_at(path.store, path._issued, pose).shown for pose in range(0, 1600, 400)]

    first, fits = along_the_path(), calls_of(monkeypatch, calibrating, "_shown_between")
    np.testing.assert_equal(along_the_path(), first)
    assert len(path.store.calibrations) < len(first) and not fits


def test_nor_after_a_restart_for_poses_that_the_map_has_bent(monkeypatch):
    monkeypatch.setattr(calibrating, "_REACH", 1)
    monkeypatch.setattr(calibrating, "_SPANS", 1)
    monkeypatch.setattr(placing, "_MOST_MOVE_M", 0.0)
    table = Table({0: renumbered([prior_at(0, 2), *drive(2, 2400)])}).rest()
    before = table.snapshot(0).poses
    table.reboot(0)
    fits = calls_of(monkeypatch, calibrating, "_shown_between")
    np.testing.assert_allclose(table.rest().snapshot(0).poses.covariances, before.covariances, atol=1e-12)
    assert all(first >= 1600 for _, first, *_ in fits)


def test_a_closure_that_leaves_costs_only_the_forces_that_it_bore_on():
    solved = SolvedBlocks(BytesIO)
    solved.rely_on(np.array([7, 8]), SimpleNamespace(setbacks=lambda _: 0))
    for block, bearing in enumerate([[[7, 1], [8, 2]], [[7, 2]], np.empty((0, 2), int), [[8, 1], [7, 2]]]):
        solved.keep(block, *np.empty((3, 0)), np.array(bearing))
        solved.blocks[block] = None
    solved.check(SimpleNamespace(setbacks=lambda _: 1, includes=lambda x, seqs: (x != 7) | (seqs != 2)))
    assert [*solved.blocks] == [0, 2]


def test_a_belief_takes_the_forces_that_steps_have_solved(monkeypatch):
    mapper = Table(crowded()).rest().engine(1)._mapper
    mapper._closures._solved.blocks.clear()
    in_steps = mapper._closures.forces(mapper._standing()).on(0, 900)
    solved = calls_of(monkeypatch, EndForces, "_solve")
    mapper.solving.expire()
    np.testing.assert_equal(mapper.solving.outlook().answers._forces.on(0, 900), in_steps)
    assert len(in_steps[0]) and not solved


def test_a_robot_that_waits_for_others_prepares_a_long_path_for_a_snapshot(monkeypatch):
    table = Table({n: renumbered([prior_at(0, 2), *drive(2, 1200 + 200 * n, n)]) for n in range(2)})
    sweep = samples.Samples.sweep
    monkeypatch.setattr(samples, "_SWEPT_BLOCKS", 1)
    monkeypatch.setattr(samples, "_NEW_BLOCKS", 0)
    monkeypatch.setattr(samples.Samples, "sweep", lambda *x: table.engine(0)._mapper.is_paused and sweep(*x))
    table.rest()
    made = calls_of(monkeypatch, samples.Samples, "_make")
    table.snapshot(0)
    assert all(block >= len(segments.store.blocks) - 1 for _, segments, _, block in made)


def test_and_lays_out_the_sums_that_its_solve_will_take(monkeypatch):
    table = settled()
    table.reboot(0)
    solving = table.engine(0)._mapper.solving
    solving.lay_out_sums()
    shares = calls_of(monkeypatch, HeldSum, "share")
    assert len(solving.outlook().landmarks().ids) and solving._holdings.sums and not shares


def test_a_conflict_does_not_have_one_solutions_calibration_estimated_twice(monkeypatch):
    made = calls_of(monkeypatch, Miscalibration, "__init__")
    assert settled(shift_m=3.0).status(0).conflicts
    solutions = [solution for _, solution, *_ in made]
    assert len(solutions) == len(set(solutions)) > 0
