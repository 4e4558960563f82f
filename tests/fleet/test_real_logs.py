"""Public logs with a truth, on real processes."""

import subprocess
import sys

import pytest

from driftmap.audit.report import Report
from tests.open_bugs import open_bug

pytestmark = pytest.mark.long


@pytest.mark.parametrize(
    "name",
    [
        pytest.param("ntu_r3_02_d02_n04_n13_proradio", marks=open_bug("promise 4: .*inflates", "not traced")),
        pytest.param("kth_r3_00_d06_d09_d10_wifi", marks=open_bug("promise 4: .*false", "not traced")),
    ],
)
def test_a_real_log_keeps_every_promise(tmp_path, public_data, name):
    log = public_data / f"multi/cosmo/{name}.jrl.gz"
    subprocess.run([sys.executable, "-m", "driftmap", "run", log, "--speed", "15", "--out", tmp_path / "run"])
    for each in Report.from_json((tmp_path / "run/report.json").read_bytes()).promises:
        assert each.held is not False, f"promise {each.promise}: {each.detail}"
