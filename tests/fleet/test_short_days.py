"""Further shifts that repeat only a few measurements."""

import pytest

from driftmap import InputError
from tests.fleet.days import begin, drive, record, work


def test_a_very_short_recording_is_not_taken_in_twice(tmp_path):
    fleet, logs = tmp_path / "fleet", {0: drive(1, steps=1), 1: drive(2, steps=0)}
    work(fleet, day := record(tmp_path / "first", logs))
    with pytest.raises(InputError, match="would count twice"):
        begin(fleet, day, fleet)
    work(fleet, record(tmp_path / "second", logs | {0: drive(3, steps=1)}), fleet)


@pytest.mark.xfail(strict=True, reason="so few equal values in a row can be chance, if readings are coarse")
def test_a_few_old_measurements_in_the_middle_of_a_new_day_are_refused(tmp_path):
    fleet, old, new = tmp_path / "fleet", drive(1), drive(2)
    work(fleet, record(tmp_path / "first", {0: old}))
    new[61:76] = old[61:76]
    with pytest.raises(InputError, match="would count twice"):
        begin(fleet, record(tmp_path / "second", {0: new}), fleet)
