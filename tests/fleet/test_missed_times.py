"""Runs of real processes that miss the 30 s. Each takes minutes, and means something only on idle cores."""

import subprocess
import sys
from pathlib import Path

import pytest

from driftmap.audit.report import Report
from driftmap.system.cores import core_count

pytestmark = [pytest.mark.long, pytest.mark.timeout(1200)]


class LateError(Exception):
    pass


def late(reason, on_any_machine=False):
    """It is strict only if the links alone take too long, since other times depend on the machine."""
    return pytest.mark.xfail(reason=reason, raises=LateError, strict=on_any_machine)


def require_in_time(out, cores, *arguments):
    if core_count() < cores:
        pytest.skip(f"it needs {cores} cores")
    command = [sys.executable, "-m", *map(str, arguments), "--out", str(out)]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=False)
    held = {x.promise: x for x in Report.from_json((out / "report.json").read_bytes()).promises}
    assert all(held[promise].held is not False for promise in (1, 2, 3, 5))
    if not held[4].held:
        raise LateError(held[4].detail)


@late("the tightest cut can need 25 s, and then 400 robots solve on 32 cores")
def test_the_main_job_settles_in_time(tmp_path):
    arguments = "benchmarks.full_size", "run", "underfold", "--seed", 39418, "--set", "duration_s=600"
    require_in_time(tmp_path / "run", 32, *arguments)


@pytest.mark.parametrize(
    ("case", "seed"),
    [
        pytest.param("halves", 9203, marks=late("the tightest cut needs 24 s for what crosses it")),
        pytest.param(
            "20-fragments", 9109, marks=late("the tightest cut needs over 30 s", on_any_machine=True)
        ),
    ],
)
def test_400_robots_settle_in_time_after_a_split(tmp_path, case, seed):
    arguments = "benchmarks.full_size", "run", case, "--seed", seed, "--set", "duration_s=150"
    require_in_time(tmp_path / "run", 32, *arguments)


@late("each solve judges thousands of raw records from nothing")
@pytest.mark.parametrize(
    ("path", "options"), [("pose3d/cubicle.g2o.gz", ()), ("multi/MRCLAM_Dataset7", ("--speed", 15))]
)
def test_the_largest_public_sets_settle_in_time(tmp_path, public_data, path, options):
    require_in_time(tmp_path / "run", 4, "driftmap", "run", public_data / path, *options)
