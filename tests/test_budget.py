"""Over a long, split shift, what a robot sends, holds and does keeps to `benchmarks/budget/lines.toml`."""

import fcntl
import os
import pickle
from collections import Counter

import pytest

from benchmarks.budget.census import Count, on_disk
from benchmarks.budget.lines import LINES, Figure, Limits, Line, fault_of, figures_of, miss_of, told
from benchmarks.budget.shift import LongShift, Plan
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.tag_poses import Bay
from tests.open_bugs import open_bug

pytestmark = pytest.mark.timeout(1200)
MISSED = "the line is missed"


@pytest.fixture(scope="module")
def figures(tmp_path_factory):
    """The shift is played once, however many workers share these tests."""
    own = tmp_path_factory.getbasetemp()
    with ((own.parent if "PYTEST_XDIST_WORKER" in os.environ else own) / "budget").open("a+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        if not file.seek(0, os.SEEK_END):
            pickle.dump(figures_of([each.counts for each in LongShift(Plan()).rounds()]), file)
        file.seek(0)
        return pickle.load(file)


def test_every_count_has_a_line_and_keeps_to_it(figures):
    faults = told((*pair, fault_of(*pair)) for pair in figures.items())
    assert not faults, "\n".join(["`python -m benchmarks.budget --by-round --details` says more", *faults])


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(x, marks=open_bug(MISSED, line.open), id="-".join(x))
        for x, line in LINES.items()
        if line.open
    ],
)
def test_an_open_line_is_met(figures, name):
    """Once it is, take `open` and `today` out of the line."""
    misses = told((*pair, miss_of(*pair)) for pair in figures.items() if pair[0][:2] == name)
    assert not misses, "\n".join([MISSED, *misses])


def test_the_shift_has_what_it_is_meant_to_count(figures):
    """Otherwise a count could keep to its line because nothing counts it."""
    counted = {count[:2] for count, figure in figures.items() if min(figure) > 0}
    assert {name for name in LINES if name[0] == "calls"} <= counted
    assert {section for section, _ in LINES} == {section for section, _ in counted}
    assert {("sent", "joined sum"), ("sent", "closure letter"), ("sums", "rejected")} <= counted


@pytest.mark.parametrize("unit", ["items", "bytes"])
def test_the_rotations_of_a_vehicle_that_is_parked_at_one_tag_keep_to_their_lines(unit):
    bay, held, counts = Bay(2, 7), Count("records", "rotation", unit), []
    table = Table({0: renumbered([bay.survey(), *bay.log(180.0)])})
    for minute in 1, 2, 3:
        table.run_until(60.0 * minute)
        counts.append(on_disk(table.hosts[0].disk)[held])
    first, second, third = counts
    assert 0 < first < second
    assert not fault_of(held, Figure(first, third))
    assert not fault_of(held._replace(section="sent"), Figure(second - first, third - second))


@pytest.mark.parametrize(
    ("line", "figure", "fault"),
    [
        (None, Figure(0, 1), "has no line"),
        (Line(bytes=10), Figure(0, 1), "has no line"),
        (Line(items=10), Figure(8, 9), ""),
        (Line(items=10), Figure(11, 9), "is over its line of 10"),
        (Line(items=10), Figure(3, 9), "grows"),
        (Line(items=10, rare=True), Figure(0, 9), ""),
        (Line(items=10, grows="history"), Figure(3, 9), ""),
        (Line(items=10, grows="history"), Figure(3, 11), "is over its line of 10"),
        (Line(items=10, open="a bug", today=Limits(items=50)), Figure(3, 40), ""),
        (
            Line(items=10, open="a bug", today=Limits(items=50)),
            Figure(3, 60),
            "is over today's ceiling of 50",
        ),
    ],
)
def test_how_a_line_is_read(monkeypatch, line, figure, fault):
    monkeypatch.setitem(LINES, ("sent", "news"), line)
    assert fault_of(Count("sent", "news", "items"), figure) == fault


def test_a_count_that_follows_the_hours_shows_as_growth():
    count = Count("sent", "news", "items")
    early, late = figures_of([Counter({count: n + 0.5}) for n in range(Plan().rounds)])[count]
    assert late > 2 * early
