"""The fault search: a quick set of schedules, and cases that once broke a promise."""

from pathlib import Path

import msgspec
import pytest
from typer.testing import CliRunner

from driftmap.cli import app
from driftmap.virtual.aims import AIMS
from driftmap.virtual.schedule import KINDS, schedule_for
from driftmap.virtual.search import describe
from driftmap.virtual.trial import Case, Trial, case_for

HERE = Path(__file__).parent


def cases_in(*names):
    return [c for name in names for c in msgspec.json.decode((HERE / name).read_bytes(), type=list[Case])]


SLOW = {43, 70066, 70134, 110781, 111495, 111988, 7300273, 7300387, 7300716, 7300931, 7301135}  # Minutes.


def marked(case):
    marks = [pytest.mark.long] * (case.world.seed in SLOW)
    return pytest.param(case, marks=marks, id=f"{case.world.kind}-{case.world.seed}")


KNOWN = cases_in("known_cases.json", "false_measurements.json", "named_seeds.json", "found_cases.json")


def require_no_violation(case):
    outcome = Trial(case, "clustered").run()
    assert outcome.violation is None, describe(outcome)
    assert outcome.examined > 0


@pytest.mark.parametrize("seed", range(9))
def test_no_quick_schedule_breaks_a_promise(seed):
    require_no_violation(case_for(seed))


@pytest.mark.parametrize("aim", ["second-lives", "glimpses", "dead-odometry", "check-surveys"])
def test_no_quick_aimed_schedule_breaks_a_promise(aim):
    require_no_violation(AIMS[aim](0))


@pytest.mark.parametrize("case", [*map(marked, KNOWN)])
def test_a_case_that_once_broke_a_promise_keeps_them_all(case):
    require_no_violation(case)


def test_every_kind_of_fault_is_drawn_and_is_over_in_time():
    episodes = [episode for seed in range(100) for episode in schedule_for(seed, [0, 1, 2], 30.0)]
    assert {episode.kind for episode in episodes} == set(KINDS)
    assert all(0 <= e.start_s <= e.end_s <= e.end_s + e.alone_s <= 30.0 for e in episodes)


def test_the_command_fails_on_textbook_propagation_and_names_the_seed():
    result = CliRunner().invoke(app, ["search", "--engine", "loopy", "--seed", "0", "--no-shrink"])
    assert result.exit_code == 1
    assert "of the batch's sigma" in result.output
    assert "driftmap search --engine loopy --seed 0" in result.stdout


def test_closures_to_an_absent_robot_are_promoted_once_their_lost_path_is_issued_raw():
    require_no_violation(AIMS["tilts"](9511160))
