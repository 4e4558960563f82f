"""Missed times that need a large machine or the public data sets. Timing decides, so none is strict."""

import subprocess
import sys

import pytest

from driftmap.system.cores import core_count
from tests.fleet.support import ENVIRONMENT, ROOT, verdicts

pytestmark = [pytest.mark.long, pytest.mark.timeout(7200)]


def require_on_time(out, *words):
    subprocess.run([sys.executable, "-m", *words, "--out", out], cwd=ROOT, env=ENVIRONMENT, check=False)
    assert verdicts(out)[4] is True


@pytest.mark.xfail(raises=AssertionError, reason="it has missed the 30 s in some runs")
@pytest.mark.skipif(core_count() < 32, reason="400 robots need 32 cores")
@pytest.mark.parametrize("case", ["halves", "20-fragments"])
def test_400_robots_that_join_at_the_end_settle_in_time(tmp_path, case):
    words = "benchmarks.full_size", "run", case, "--seed", "9203", "--set", "duration_s=150"
    require_on_time(tmp_path / "out", *words)


@pytest.mark.xfail(raises=AssertionError, reason="it has missed the 30 s in some runs")
@pytest.mark.parametrize(("name", "speed"), [("pose3d/cubicle.g2o.gz", "1"), ("multi/MRCLAM_Dataset7", "15")])
def test_the_slowest_public_sets_settle_in_time(tmp_path, public_data, name, speed):
    require_on_time(tmp_path / "out", "driftmap", "run", public_data / name, "--speed", speed)
