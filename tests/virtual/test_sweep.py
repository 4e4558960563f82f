"""`driftmap sweep`, with the example of an engine from outside the package."""

import csv
import shlex
from dataclasses import replace
from types import SimpleNamespace
from xml.etree import ElementTree

import numpy as np
import pytest
from typer.testing import CliRunner

from driftmap.audit.figures import Coverage
from driftmap.cli import app
from driftmap.engines.registry import engine_named
from driftmap.model.errors import InputError
from driftmap.model.source import LinkEvent
from driftmap.view.plot import colours
from driftmap.virtual.sweep import Case, Sweep, summarise
from driftmap.virtual.sweep.figures import of_radio
from driftmap.virtual.sweep.summary import calibration_of
from examples.best_sighting import BestSighting

EXAMPLE = "examples.best_sighting:BestSighting"
TINY = {"robots": 2, "duration_s": 8, "rates.poses_per_s": 3, "mine.length_m": 60}


class Faulty(BestSighting):
    def __init__(self, setup, fault: str = "", odds: float = 1.0):
        super().__init__(setup)
        self.fault = fault if setup.life < odds * 2**32 else ""

    def landmarks(self):
        if self.fault == "raise":
            raise ZeroDivisionError("a rare one")
        found = super().landmarks()
        if self.fault == "dispute":
            return replace(
                found, means=found.means + (found.ids == 0)[:, None] * 50.0, disputed=np.array([0])
            )
        return replace(found, means=found.means * np.nan) if self.fault == "nan" else found


def rows_of(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def run_command(*words):
    settings = [word for key, value in TINY.items() for word in ("--set", f"{key}={value}")]
    return CliRunner().invoke(app, ["sweep", "demo", "--workers", "2", *settings, *map(str, words)])


def test_the_example_engine_is_calibrated_and_the_audit_sees_that_it_wastes_evidence():
    samples = list(Sweep("demo", TINY, settle_s=8).samples([Case(EXAMPLE)], range(30), workers=2))
    for sample in samples:
        assert [verdict.held for verdict in sample.report.promises] == [True, True, True, False, True]
    (summary,) = summarise(samples)
    assert summary.figures["median_ratio"] == pytest.approx(1.0)
    for noun in ("trajectory", "landmark"):
        assert summary.figures[f"{noun}_rms_m"] == pytest.approx(summary.figures[f"{noun}_sigma_m"], rel=0.2)
    assert list(summary.calibration) == ["settled", "mid_shift", "cut_off"]
    for curve in summary.calibration.values():
        assert curve.at(0.95)[0] == pytest.approx(0.95, abs=0.06)


def test_a_grid_gives_a_table_csv_files_and_a_plot_and_never_overwrites_them(tmp_path):
    words = "--engine", f"loopy,{EXAMPLE}", "--grid", "radio.loss=0,0.5", "--seeds", 2, "--settle", 3
    result = run_command(*words, "--out", tmp_path)
    assert result.exit_code == 0, result.output
    assert "loopy radio.loss=0.5" in result.stdout
    runs = rows_of(tmp_path / "runs.csv")
    assert len({(run["engine"], run["radio.loss"], run["seed"]) for run in runs}) == len(runs) == 8
    assert len((tmp_path / "summary.csv").read_text().splitlines()) == 1 + 4
    assert len(ElementTree.parse(tmp_path / "calibration.svg").findall(".//{*}polyline")) == 3 * 4
    assert len(rows_of(tmp_path / "calibration.csv")) == 3 * 4 * 12
    assert [float(row["t"]) for row in rows_of(tmp_path / "timeline.csv")[:10]] == pytest.approx(
        0.8 * np.arange(1, 11), abs=0.02
    )
    first_panel = ElementTree.parse(tmp_path / "against-radio.loss.svg").find("{*}g")
    assert (len(first_panel.findall("{*}polyline")), len(first_panel.findall("{*}circle"))) == (2, 4)
    assert "earlier sweep" in str(run_command(*words, "--out", tmp_path).exception)


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["--grid", "radio.los=0,1"], "did you mean radio.loss"),
        (["--grid", "radio.loss=0,7"], "radio.loss"),
        (["--grid", "radio.loss"], "KEY=A,B"),
        (["--grid", "robots=2,many"], "whole number"),
        (["--grid", "engine.dampng=0,0.5"], "no parameter dampng; it has damping, round_s"),
        (["--vary", "engine.damping=0,2"], "damping: Expected `float` < 1"),
        (["--engine", "loopy(0.5)"], "KEY=VALUE"),
        (["--grid", "radio.loss=0", "--vary", "radio.loss=1"], "in both"),
        (["--set", "seed=3"], "--seed"),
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


def test_the_table_shows_what_a_dead_radio_and_a_wasteful_engine_lose():
    sweep = Sweep(
        "demo", TINY | {"robots": 3, "mine.length_m": 120, "rates.poses_per_s": 10}, 8, cut_off=False
    )
    cases = [Case("clustered"), Case("clustered", (("radio.range_m", 0),)), Case(EXAMPLE)]
    whole, deaf, wasteful = (each.figures for each in summarise(sweep.samples(cases, range(3), workers=2)))
    assert (whole["groups"], whole["largest_group_share"], whole["map_share"]) == (1, 1, 1)
    assert (deaf["groups"], deaf["median_bytes"]) == (3, 0) and deaf["map_share"] < 0.6
    assert deaf["evidence_share"] < 0.34 and whole["staleness_s"] > 0
    assert whole["full_batch_m"] < 0.01 and wasteful["worst_m"] < 0.001 and wasteful["full_batch_m"] > 0.05
    assert wasteful["landmark_rms_m"] > 1.5 * whole["landmark_rms_m"]
    assert (
        whole["rejected_share"] == 0 and wasteful["evidence_share"] * (1 - wasteful["rejected_share"]) < 0.5
    )


def test_errors_from_the_truth_agree_with_the_audits_in_a_local_frame_too():
    sweep = Sweep("demo", TINY | {"control.priors": 0, "control.survey": "none", "rates.poses_per_s": 20}, 5)
    fleet, sample = sweep.run(Case("clustered"), 1)
    assert "mine" not in fleet.snapshot(0).poses.frames
    # The audit leaves out each frame's origin, one pose in nine at most, whose error is zero.
    assert sample.figures["trajectory_rms_m"] == pytest.approx(
        sample.report.accuracy.trajectory_rms_m, rel=0.07
    )


def test_a_run_that_raises_is_a_failed_row_with_the_command_that_repeats_it(tmp_path):
    faulty = f"{__name__}:Faulty"
    engines = f"{faulty}(fault=raise,odds=0.3),{faulty}(fault=nan),{faulty}"
    result = run_command("--engine", engines, "--seeds", 6, "--settle", 2, "--no-cut-off", "--out", tmp_path)
    assert result.exit_code == 1
    rare, nan, sound = rows_of(tmp_path / "summary.csv")
    assert 0 < int(rare["failed"]) < 6 and float(rare["landmark_rms_m"]) > 0
    assert (nan["failed"], nan["worst_m"], nan["settled_coverage"], sound["failed"]) == ("6", "", "", "0")
    failed = next(run for run in rows_of(tmp_path / "runs.csv") if run["failed"] == "True")
    assert failed["broken"] == "ZeroDivisionError: a rare one"
    assert f"repeat with: {failed['repeat']}\n" in result.stdout
    again = CliRunner().invoke(app, shlex.split(failed["repeat"])[1:])
    assert again.exit_code == 1 and 'raise ZeroDivisionError("a rare one")' in again.stdout


def test_a_runs_command_repeats_it_to_the_last_digit_and_prints_its_report(tmp_path):
    words = "--engine", EXAMPLE, "--grid", "engine.period=1,5", "--vary", "mine.origin=[5, 6]", "--seeds", 2
    run_command(*words, "--set", "duration_s=24", "--settle", 6, "--out", tmp_path / "all")
    runs = rows_of(tmp_path / "all" / "runs.csv")
    assert [(run["engine.period"], run["mine.origin"]) for run in runs[::2]] == [
        ("1", ""),
        ("1", "[5, 6]"),
        ("5", ""),
        ("5", "[5, 6]"),
    ]
    assert all(int(runs[at]["bytes"]) > int(runs[at + 4]["bytes"]) for at in range(4))
    result = CliRunner().invoke(app, [*shlex.split(runs[3]["repeat"])[1:], "--out", str(tmp_path / "one")])
    assert "BROKEN" in result.stdout and "Settle time" in result.stdout
    (again,) = rows_of(tmp_path / "one" / "runs.csv")
    assert again.items() <= runs[3].items()


def test_a_parameter_takes_the_type_of_its_annotation():
    assert engine_named(f"{__name__}:Faulty(fault=7, odds=1)").keywords == {"fault": "7", "odds": 1.0}


def test_no_two_cases_share_a_colour():
    assert all(len(set(colours(count))) == count for count in range(1, 60))


def test_a_disputed_tag_is_counted_and_does_not_hide_the_rest_of_the_map():
    _, sample = Sweep("demo", TINY, 2).run(Case(f"{__name__}:Faulty(fault=dispute)"), 0)
    assert sample.figures["disputed"] == 1 and sample.figures["largest_error_m"] < 1


def test_radio_figures_are_of_the_whole_shift_and_not_of_its_last_moment():
    links = [LinkEvent(10.0, 0, 1, True), LinkEvent(75.0, 1, 2, True)]
    source = SimpleNamespace(robots=[0, 1, 2], duration_s=99.0, links=lambda: iter(links))
    assert of_radio(source) == pytest.approx(
        {"connected_share": 0.25, "groups": 1.85, "largest_group_share": (0.1 + 2 * 0.65 + 3 * 0.25) / 3}
    )
    source.links = lambda: None
    assert of_radio(source) == {"connected_share": 1, "groups": 1, "largest_group_share": 1}


def test_a_partition_shows_in_the_age_of_news_and_cpu_is_counted():
    cut = {"duration_s": 60, "partitions": "[{from_s=2, until_s=58, robots=[1]}]"}
    (summary,) = summarise(Sweep("demo", TINY | cut, 1, cut_off=False).samples([Case("loopy")], [0], 1))
    assert 46 <= summary.figures["longest_news_age_s"] <= 48.1 and summary.figures["cpu_s"] > 0


def test_the_timeline_of_a_set_with_no_truth_has_the_fleets_cost_and_its_distance_from_the_batch(tmp_path):
    step = "EDGE_SE2 {} {} {} 0 0.157 100 0 0 100 0 1000\n"
    ring = "".join(step.format(i, (i + 1) % 40, 1 + i % 7 / 50) for i in range(40))
    (tmp_path / "ring.g2o").write_text(ring)
    sweep = Sweep(str(tmp_path / "ring.g2o"), {"robots": 2, "duration_s": 10}, 10)
    first, *between, last = sweep.run(Case("clustered"), 0)[1].timeline.values()
    assert first["fleet_cost"] > 1.01 * first["batch_cost"] and "fleet_truth_rms_m" not in first
    assert (
        last["fleet_cost"] == pytest.approx(last["batch_cost"], rel=1e-3) and last["bytes"] > first["bytes"]
    )
    assert last["fleet_batch_rms_m"] < 1e-3 < max(look["fleet_batch_rms_m"] for look in between)
