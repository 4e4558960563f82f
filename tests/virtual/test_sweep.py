"""`driftmap sweep`, with the example of an engine from outside the package."""

import csv
from xml.etree import ElementTree

import numpy as np
import pytest
from typer.testing import CliRunner

from driftmap.audit.figures import Coverage
from driftmap.cli import app
from driftmap.model.errors import InputError
from driftmap.virtual.sweep import cases_of, summarise, sweep
from driftmap.virtual.sweep.summary import calibration_of

EXAMPLE = "examples.best_sighting:BestSighting"
TINY = {"robots": 2, "duration_s": 8, "rates.poses_per_s": 3, "mine.length_m": 60}


def run_command(*words):
    settings = [word for key, value in TINY.items() for word in ("--set", f"{key}={value}")]
    return CliRunner().invoke(app, ["sweep", "demo", "--workers", "2", *settings, *map(str, words)])


def test_the_example_engine_is_calibrated_and_the_audit_sees_that_it_wastes_evidence():
    samples = list(sweep("demo", cases_of([EXAMPLE], {}), range(30), settings=TINY, settle_s=8, workers=2))
    for sample in samples:
        assert [verdict.held for verdict in sample.report.promises] == [True, True, True, False, True]
    (summary,) = summarise(samples)
    assert summary.median_ratio == pytest.approx(1.0)
    assert list(summary.calibration) == ["settled", "mid_shift", "cut_off"]
    for curve in summary.calibration.values():
        assert curve.at(0.95)[0] == pytest.approx(0.95, abs=0.06)


def test_a_grid_gives_a_table_csv_files_and_a_plot_and_never_overwrites_them(tmp_path):
    words = "--engine", f"loopy,{EXAMPLE}", "--grid", "radio.loss=0,0.5", "--seeds", 2, "--settle", 3
    result = run_command(*words, "--out", tmp_path)
    assert result.exit_code == 0, result.output
    assert "loopy radio.loss=0.5" in result.stdout
    runs = list(csv.DictReader((tmp_path / "runs.csv").read_text().splitlines()))
    assert len({(run["engine"], run["radio.loss"], run["seed"]) for run in runs}) == len(runs) == 8
    assert len((tmp_path / "summary.csv").read_text().splitlines()) == 1 + 4
    assert len(ElementTree.parse(tmp_path / "calibration.svg").findall(".//{*}polyline")) == 3 * 4
    assert "earlier sweep" in str(run_command(*words, "--out", tmp_path).exception)


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["--grid", "radio.los=0,1"], "did you mean radio.loss"),
        (["--grid", "radio.loss=0,7"], "radio.loss"),
        (["--grid", "radio.loss"], "KEY=A,B"),
        (["--grid", "robots=2,many"], "whole number"),
        (["--engine", "loopy,lopy"], "unknown engine 'lopy'"),
        (["--engine", "no_such_module:Engine"], "PYTHONPATH"),
        (["--engine", "examples.best_sighting:Worst"], "no class or function 'Worst'"),
    ],
)
def test_a_mistake_is_named_before_any_run(words, cause):
    error = run_command("--engine", "loopy", *words).exception
    assert isinstance(error, InputError)
    assert cause in str(error)


def test_an_interval_counts_seeds_and_not_the_points_that_miss_together():
    # In 5 of 100 runs the whole map is out. Taken as independent, 100,000 points would give ±0.14%.
    runs = [Coverage(1000 * hit, 1000, [(0.95, float(hit))]) for hit in [True] * 95 + [False] * 5]
    share, low, high = calibration_of(runs).at(0.95)
    assert share == pytest.approx(0.95)
    assert (low, high) == pytest.approx((0.905, 0.99), abs=0.01)
    assert np.isnan(calibration_of(runs[:1]).at(0.95)[1])
