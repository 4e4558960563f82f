"""`driftmap plan`, against the batch solution of every measurement and against real runs."""

import csv
import itertools
from xml.etree import ElementTree

import numpy as np
import pytest
from typer.testing import CliRunner

from driftmap.audit import batch
from driftmap.cli import app
from driftmap.formats import open_source
from driftmap.model.errors import InputError
from driftmap.planning.news import Contacts
from driftmap.planning.outlook import outlooks
from driftmap.virtual import simulate

SLOW = {"rates.poses_per_s": 4}
RADIOS = {"robots": 3, "duration_s": 60, "mine.length_m": 500, "radio.range_m": 70, "stations.spacing_m": 100}


def figures_of(name, **settings):
    return next(outlooks(name, [settings], 1)).figures


def rms_sigma_m(estimates, dim):
    return np.sqrt(np.mean([np.trace(c[:dim, :dim]) for each in estimates for c in each.covariances]))


@pytest.mark.parametrize(
    ("name", "settings"),
    [
        ("demo", {"robots": 5}),
        ("demo", {"robots": 3, "tags.model": "pose"}),
        ("untagged", {"robots": 3, "duration_s": 600, "mine.length_m": 400, "tags.untagged": 0.5}),
        ("demo", {"robots": 2, "duration_s": 400, "tags.field_of_view_rad": 1.5, "rates.sightings": 0.5}),
        ("deep", {"robots": 3, "duration_s": 200, "noise.heading_bias_spread": 0}),
    ],
)
def test_its_sigmas_are_those_of_the_batch_over_every_measurement(name, settings):
    shift, figures = open_source(name, overrides=settings | SLOW), figures_of(name, **settings, **SLOW)
    evidence = batch.everything(shift.measurements, shift.robots, shift.truth().false)
    solution, dim = batch.solve(shift.measurements, evidence), shift.scenario.dimension
    tags, paths = solution.landmarks(), [solution.poses(robot) for robot in range(settings["robots"])]
    assert figures["placed_tags"] == pytest.approx(len(tags.ids), abs=1)
    assert figures["landmark_sigma_m"] == pytest.approx(rms_sigma_m([tags], dim), rel=0.07)
    assert figures["trajectory_sigma_m"] == pytest.approx(rms_sigma_m(paths, dim), rel=0.07)


def test_what_nothing_ties_to_the_mine_has_no_sigma():
    loose = next(outlooks("demo", [{"control.priors": 0, "control.survey": "none"}], 1))
    assert loose.figures["placed_tags"] == 0 < loose.figures["sighted_tags"]
    assert np.isnan(loose.figures["landmark_sigma_m"]) and "no prior or survey" in loose.notes[-1]
    bare = figures_of("demo", robots=1, duration_s=0.01, **{"tags.untagged": 1})
    assert bare["tags"] == 0 and bare["trajectory_sigma_m"] == pytest.approx(0.02 * 2**0.5)


def test_its_contacts_are_the_links_that_a_run_has():
    settings = {"duration_s": 40, "radio.flapping": 0.5, "radio.flaps_per_min": 7, "radio.outage_s": 9}
    settings["partitions"] = "[{from_s=5.5, until_s=20.3, fragments=3}]"
    shift = open_source("deep", robots=8, overrides=settings | {"radio.outages": 0.3})
    contacts, events = Contacts.of(shift), list(shift.links())
    for spell, (start_s, end_s) in enumerate(itertools.pairwise([0, *contacts.ends_s])):
        at_first = {(e.a, e.b): e.up for e in events if e.t <= start_s}
        up = {pair for pair in at_first if at_first[pair]}
        up |= {(e.a, e.b) for e in events if e.up and start_s < e.t < end_s}
        pairs = contacts.pairs[contacts.firsts[spell] : contacts.firsts[spell + 1]]
        assert up and {(shift.robots[a], shift.robots[b]) for a, b in pairs} == up


def test_news_is_carried_by_whoever_hears_it():
    # Vehicle 0 meets vehicle 1, which later passes radio 3. That is wired to the control room, 2.
    spells = [[(2, 3)], [(0, 1), (2, 3)], [(2, 3)], [(1, 3), (2, 3)], [(2, 3)], [(0, 2)]]
    firsts, pairs = np.cumsum([0, *map(len, spells)]), np.concatenate(spells).astype(np.uint16)
    contacts = Contacts(2, 4, 2.0 * np.arange(1, 7), firsts, pairs)
    assert contacts.ages_s().tolist() == [[2, 4, 6, 4, 6, 0], [2, 4, 6, 0, 2, 4]]
    assert contacts.ages_s(3).tolist() == [[2, 4, 6, 8, 10, 0], [2, 4, 6, 8, 10, 8]]


def test_a_vehicle_that_is_down_sends_no_news():
    script = '[{t=10, robot=1, do="kill"}, {t=40, robot=1, do="restart"}]'
    settings = RADIOS | {"radio.range_m": 1000, "faults.script": script}
    assert [
        each["longest_age_s"]
        for each in next(outlooks("shift", [settings | {"partitions": "[]"}], 1)).vehicles
    ] == [0, 30, 0]


def test_no_age_in_a_real_run_is_under_its_least():
    shift = open_source(
        "demo", overrides=RADIOS | SLOW | {"partitions": "[{from_s=9, until_s=50, robots=[1]}]"}
    )
    run, contacts = simulate(shift, settle_s=1), Contacts.of(shift)
    asked_s = [
        a.asked_s for a in run.observations.timed if a.robot == 10_000 and a.asked_s < shift.duration_s
    ]
    least_s = contacts.ages_s()[:, np.searchsorted(contacts.ends_s, asked_s, side="right") - 1]
    real = run.report.staleness.news_age_by_vehicle_s
    assert len(asked_s) > 10 and least_s[1].max() > 35 and "in the control room" in str(run)
    for vehicle, own_s in enumerate(least_s):
        assert real[vehicle].most >= own_s.max() - 0.5 and real[vehicle].p50 >= np.median(own_s) - 0.5
    assert real[1].most < least_s[1].max() + 20


def test_the_command_gives_a_table_files_and_a_plot_and_keeps_them(tmp_path):
    fixed = [word for key, value in RADIOS.items() for word in ("--set", f"{key}={value}")]
    words = ["plan", "demo", *fixed, "--vary", "stations.spacing_m=0,60", "--vary", "tags.spacing_m=4"]
    result = CliRunner().invoke(app, [*words, "--workers", "1", "--out", str(tmp_path)])
    assert result.exit_code == 0 and "stations.spacing_m=60" in result.stdout, result.output
    plan, vehicles, radios = (
        list(csv.DictReader((tmp_path / f"{name}.csv").read_text().splitlines()))
        for name in ("plan", "vehicles", "radios")
    )
    usual, none, dense, tagged = ({k: float(x) for k, x in row.items() if x} for row in plan)
    assert none["radios"] == 1 < usual["radios"] < dense["radios"] and "worst_radio" not in none
    assert dense["mean_age_s"] < usual["mean_age_s"] < none["mean_age_s"]
    assert tagged["tags"] > 1.9 * usual["tags"] and tagged["mean_age_s"] == usual["mean_age_s"]
    assert dense["landmark_sigma_m"] == usual["landmark_sigma_m"] != tagged["landmark_sigma_m"]
    losses = {float(x["radio"]): float(x["mean_age_s"]) for x in radios if x["stations.spacing_m"] == "60"}
    assert losses[dense["worst_radio"]] == max(losses.values()) == dense["mean_age_s_without_it"]
    assert len(vehicles) == 4 * 3 and len(ElementTree.parse(tmp_path / "plan.svg").findall("{*}g")) == 12
    assert "--overwrite" in str(CliRunner().invoke(app, [*words, "--out", str(tmp_path)]).exception)


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("intel.g2o", "needs a scenario"),
        ("demo --vary tags.spacng_m=3", "did you mean tags.spacing_m"),
        ("demo --robots 5000 --set duration_s=1e6", "at most 50,000 hours"),
    ],
)
def test_a_mistake_is_named_before_any_work(words, cause, tmp_path):
    error = CliRunner().invoke(app, ["plan", *words.split(), "--out", str(tmp_path / "new")]).exception
    assert isinstance(error, InputError) and cause in str(error)
