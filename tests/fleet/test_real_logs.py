"""Public logs with a truth."""

import subprocess
import sys

import pytest
from msgspec.structs import replace

from driftmap.audit.auditor import Auditor
from driftmap.audit.report import Report
from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table
from tests.open_bugs import open_bug

pytestmark = pytest.mark.long


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(
            "ntu_r3_02_d02_n04_n13_proradio", marks=open_bug("promise 4: .*inflates", "a conflict is covered")
        ),
        "kth_r3_00_d06_d09_d10_wifi",
    ],
)
def test_a_real_log_keeps_every_promise(tmp_path, public_data, name):
    log = public_data / f"multi/cosmo/{name}.jrl.gz"
    subprocess.run([sys.executable, "-m", "driftmap", "run", log, "--speed", "15", "--out", tmp_path / "run"])
    for each in Report.from_json((tmp_path / "run/report.json").read_bytes()).promises:
        assert each.held is not False, f"promise {each.promise}: {each.detail}"


@pytest.mark.parametrize(
    ("name", "share"),
    [
        ("kth_r3_00_d06_d09_d10_proradio", 0.95),
        ("kth_r3_00_d06_d09_d10_wifi", 0.66),  # On the noise as it is stated, that oracle holds under half.
        ("kth_r3_01_n01_n04_n05_wifi", 0.9),
        ("ntu_r3_02_d02_n04_n13_proradio", 0.74),
        ("ntu_r3_02_d02_n04_n13_wifi", 0.86),
    ],
)
def test_a_real_log_is_covered_as_far_as_it_shows_its_errors(public_data, name, share):
    """Its errors come and go, so 95% can't be promised. The `share` is about what an oracle reaches."""
    source = open_source(public_data / f"multi/cosmo/{name}.jrl.gz")
    at_once = {x: [replace(m, t=m.t / 2000) for m in source.measurements(x)] for x in source.robots}
    table, auditor = Table(at_once).rest(), Auditor(source.measurements, source.truth())
    findings = [auditor.examine(table.snapshot(robot)) for robot in table.up]
    assert all(each.near and each.smallest_ratio >= 1 for each in findings)
    assert (worst := max(each.mahalanobis.max() for each in findings) ** 0.5) < 5, f"{worst:.0f} sigma"
    inside = sum(each.inside for each in findings) / sum(each.scored for each in findings)
    assert inside >= share, f"ellipses hold {inside:.0%}"
