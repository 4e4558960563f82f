"""An old day that passes for a new one, since another program has saved it again."""

import contextlib

from driftmap import InputError
from tests.fleet.days import drive, record, stored, work
from tests.open_bugs import open_bug_with_control


@open_bug_with_control("the day counts twice", "a repeat is known by the hashes of its exact values")
def test_a_day_that_was_rounded_again_is_not_taken_for_a_further_shift(tmp_path, trigger):
    work(out := tmp_path / "out", record(tmp_path / "day", {0: drive(1)}))
    with contextlib.suppress(InputError):
        work(out, record(tmp_path / "saved", {0: drive(1, digits=6 if trigger else 12)}), out)
    assert len(stored(out, 0)) == len(drive(1)), "the day counts twice"
