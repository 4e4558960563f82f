"""An old day that passes for a new one, since another program has saved it again."""

import contextlib

import pytest

from driftmap import InputError
from driftmap.model.measurements import Odometry
from tests.fleet.days import begin, drive, record, stored, work


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("steps", "digits"), [(60, 12), (60, 6), (300, 4), (3000, 3)])
def test_a_day_that_was_rounded_again_is_not_taken_for_a_further_shift(tmp_path, seed, steps, digits):
    work(out := tmp_path / "out", record(tmp_path / "day", {0: drive(seed, steps)}))
    with contextlib.suppress(InputError):
        work(out, record(tmp_path / "saved", {0: drive(seed, steps, digits=digits)}), out)
    assert len(stored(out, 0)) == len(drive(seed, steps)), "the day counts twice"


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("steps", "digits"), [(10, 6), (12, 4), (10, 3)])
def test_nor_are_a_few_of_its_steps_in_a_new_day(tmp_path, seed, steps, digits):
    work(out := tmp_path / "out", record(tmp_path / "day", {0: drive(seed)}))
    honest, old = drive(100 + seed, digits=digits), drive(seed, digits=digits)
    mixed = [*honest[:61], *old[61 : 61 + 3 * steps], *honest[61 + 3 * steps :]]
    with pytest.raises(InputError, match="would count twice"):
        begin(out, record(tmp_path / "mixed", {0: mixed}), out)
    work(out, record(tmp_path / "honest", {0: honest}), out)


def test_pose_ids_that_are_stamps_in_nanoseconds_never_run_out(tmp_path):
    out = tmp_path / "out"
    for day in range(8):
        stamp = 1_700_000_000_000_000_000 + 86_400_000_000_000 * day
        log = [x | {key: stamp + x[key] for key in x.keys() & {"pose", "from", "to"}} for x in drive(day, 9)]
        work(out, record(tmp_path / str(day), {0: log}), out if day else None)
    ends = [each.to for each in stored(out, 0) if isinstance(each, Odometry)]
    assert len(ends) == 8 * 9 and ends == sorted(set(ends))
