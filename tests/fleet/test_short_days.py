"""Further shifts that repeat only a few measurements, or have one at the edge of the limits."""

import msgspec
import pytest

from driftmap import InputError
from tests.fleet.days import begin, drive, record, stored, work


def test_a_very_short_recording_is_not_taken_in_twice(tmp_path):
    fleet, logs = tmp_path / "fleet", {0: drive(1, steps=1), 1: drive(2, steps=0)}
    work(fleet, day := record(tmp_path / "first", logs))
    with pytest.raises(InputError, match="would count twice"):
        begin(fleet, day, fleet)
    work(fleet, record(tmp_path / "second", logs | {0: drive(3, steps=1)}), fleet)


@pytest.mark.parametrize(("steps", "count", "robot"), [(60, 4, 0), (60, 4, 1), (20_000, 3, 0)])
def test_a_very_few_old_measurements_are_found_however_long_the_log_is(tmp_path, steps, count, robot):
    fleet, old, new = tmp_path / "fleet", drive(1, steps), drive(2, steps)
    work(fleet, record(tmp_path / "first", {0: old}))
    new[steps : steps + count] = old[steps : steps + count]
    with pytest.raises(InputError, match="would count twice"):
        begin(fleet, record(tmp_path / "second", {robot: new}), fleet)


@pytest.mark.parametrize("digits", [2, 3])
def test_coarse_readings_of_one_tunnel_are_no_repeat(tmp_path, digits):
    def day(seed):
        logs = {robot: drive(10 * seed + robot, 30, digits=digits) for robot in range(4)}
        for step in (each for log in logs.values() for each in log if each["kind"] == "odometry"):
            step["value"] = [0.1, 0.0, 0.0]
        return record(tmp_path / str(seed), logs)

    work(fleet := tmp_path / "fleet", day(0))
    for seed in range(1, 6):
        work(fleet, day(seed), fleet)


def test_a_few_old_measurements_in_the_middle_of_a_new_day_are_refused(tmp_path):
    fleet, old, new = tmp_path / "fleet", drive(1), drive(2)
    work(fleet, record(tmp_path / "first", {0: old}))
    new[61:76] = old[61:76]
    with pytest.raises(InputError, match="would count twice"):
        begin(fleet, record(tmp_path / "second", {0: new}), fleet)


def test_a_closure_to_the_highest_id_stays_within_the_limits(tmp_path):
    named = {"pose": 60, "peer": 1, "peer_pose": 2**63 - 1, "value": [0.0] * 3, "sigma": [0.1] * 3}
    logs = {0: [*drive(3), {"t": 3.0, "kind": "closure", **named}], 1: drive(4)}
    work(fleet := tmp_path / "fleet", record(tmp_path / "first", {0: drive(1), 1: drive(2)}))
    work(fleet, record(tmp_path / "second", logs), fleet)
    assert stored(fleet, 0)[-1].peer_pose == 2**63 - 1


def test_a_line_that_outgrows_the_limit_when_it_is_counted_on_is_refused_at_once(tmp_path):
    work(fleet := tmp_path / "fleet", record(tmp_path / "first", {0: drive(1)}))
    (log := drive(2))[1]["note"] = ""
    log[1]["note"] = "x" * (2**14 - len(msgspec.json.encode(log[1] | {"seq": 1})))
    with pytest.raises(InputError, match="once it is counted on"):
        begin(fleet, record(tmp_path / "second", {0: log}), fleet)
