"""The generator of the manual's results page."""

import sys

import pytest

from benchmarks import results
from benchmarks.about import About
from driftmap.formats import open_source
from driftmap.virtual import simulate


def rows_of(page):
    return [[cell.strip() for cell in line.split("|")[1:-1]] for line in page.splitlines() if line[:1] == "|"]


def test_a_recorded_command_gives_its_tables_and_says_how_they_were_made(tmp_path):
    folder, program = tmp_path / "2-hard-mines", r"print('noise\n| a |\n| --- |\n| 7 |'); exit(1)"
    assert results.record(folder, [sys.executable, "-c", program, "--out", "/some where"]) == 1
    page = results.page_of([folder], "abc1234")
    assert "## Hard mines\n\n| a |\n| --- |\n| 7 |\n\nAt " in page
    assert " cores of " in page and "--out ...\n" in page and "some where" not in page


def test_a_sweep_has_a_row_for_each_case(tmp_path):
    words = "sweep demo --robots 2 --seeds 2 --workers 1 --set duration_s=4 --vary noise.understated=3 --out"
    assert results.record(tmp_path, [sys.executable, "-m", "driftmap", *words.split(), str(tmp_path)]) == 0
    heading, _, plain, noisy = rows_of(results.page_of([tmp_path], "abc1234"))
    error = heading.index("tag error, m")
    assert plain[:2] == ["unchanged", "2 of 2"] and noisy[0] == "`noise.understated=3`"
    assert float(noisy[error]) == pytest.approx(3 * float(plain[error]), rel=0.2)


def test_a_fleet_on_two_machines_with_no_history_needs_its_commit(tmp_path):
    report = simulate(open_source("demo", robots=2, overrides={"duration_s": 4}), settle_s=6).report
    report.settings = {"robots": 2, "duration_s": 4, "overhead_cpu_s": {}}
    for machine in "ab":
        About("the command", None, "8 cores").save(tmp_path / "halves" / machine)
    (tmp_path / "halves" / "a" / "report.json").write_bytes(report.to_json())
    with pytest.raises(SystemExit, match="--commit"):
        results.page_of([tmp_path], None)
    page = results.page_of([tmp_path], "abc1234")
    assert "At abc1234, on 2 machines, each 8 cores:" in page
    assert rows_of(page)[2][::2][:2] == ["halves", f"{report.settling.settle_s:.1f}"]
