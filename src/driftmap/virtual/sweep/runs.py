"""The runs of a sweep, and what is measured in each."""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

from driftmap.audit.auditor import Auditor
from driftmap.audit.figures import Coverage
from driftmap.audit.report import Report, audit
from driftmap.engines.registry import warm_up
from driftmap.formats import open_source
from driftmap.model.answers import Snapshot
from driftmap.model.errors import InputError
from driftmap.model.source import Source
from driftmap.virtual.cores import on_cores
from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.run import observe

MOMENTS = {"settled": "settled", "mid_shift": "in mid-shift", "cut_off": "on a cut-off robot"}
# As shares of the shift: one robot is cut off from the first to the second, when it and another are asked.
CUT_FROM, ASKED_AT = 0.4, 0.7


@dataclass(frozen=True)
class Case:
    """One point of the grid."""

    engine: str
    settings: tuple[tuple[str, object], ...] = ()

    @property
    def label(self) -> str:
        return " ".join([self.engine, *(f"{key}={value}" for key, value in self.settings)])


@dataclass(frozen=True)
class Sample:
    """One case under one seed."""

    case: Case
    seed: int
    report: Report
    coverage: dict[str, Coverage]  # By moment, for those at which a robot answered.


def cases_of(engines: Sequence[str], grid: Mapping[str, Sequence[object]]) -> list[Case]:
    """Every engine with every combination of the grid's values."""
    points = list(itertools.product(*grid.values()))
    cases = [Case(engine, tuple(zip(grid, point, strict=True))) for engine in engines for point in points]
    return list({case.label: case for case in cases}.values())


def sweep(
    source: str,
    cases: Sequence[Case],
    seeds: Sequence[int],
    *,
    settings: Mapping[str, object] | None = None,
    settle_s: float = 30.0,
    cut_off: bool = True,
    workers: int | None = None,
) -> Iterator[Sample]:
    """Runs each case under each seed. A seed gives every case the same mine, as far as the settings allow."""
    for case in cases:  # A mistake in the last case should not wait for the runs of all the others.
        warm_up(case.engine)
        _open(source, settings or {}, case, seeds[0])
    run = partial(_sample, source=source, settings=settings or {}, settle_s=settle_s, cut_off=cut_off)
    return on_cores(run, [(case, seed) for seed in seeds for case in cases], workers)


def _open(source: str, settings: Mapping[str, object], case: Case, seed: int) -> Source:
    overrides = {**settings, **dict(case.settings)}
    robots = overrides.pop("robots", None)  # It also splits a data set, which has no other settings.
    if robots is not None and not str(robots).isdecimal():
        raise InputError(f"robots: expected a whole number, not {robots!r}")
    return open_source(
        source, robots=None if robots is None else int(str(robots)), seed=seed, overrides=overrides
    )


def _sample(
    job: tuple[Case, int], source: str, settings: Mapping[str, object], settle_s: float, cut_off: bool
) -> Sample:
    case, seed = job
    try:
        fleet = VirtualFleet(_open(source, settings, case, seed), case.engine, seed)
        snapshots = _plan_questions(fleet, seed, cut_off)
        observations = observe(fleet, settle_s)
    except Exception as error:
        error.add_note(f"in the run of {case.label} with seed {seed}")
        raise
    report, auditor = audit(observations, workers=1), Auditor(observations.logs, observations.truth)
    coverage = {"settled": report.coverage}
    for moment, snapshot in snapshots.items():
        dim = max((fleet.status(robot).dimension or 2 for robot in fleet.up), default=2)
        coverage[moment] = Coverage.of([auditor.examine(snapshot)], dim)
    return Sample(case, seed, report, coverage)


def _plan_questions(fleet: VirtualFleet, seed: int, cut_off: bool) -> dict[str, Snapshot]:
    """The dictionary fills up as the shift runs. The seed says which robots are asked."""
    robots, duration_s = fleet.source.robots, fleet.source.duration_s
    snapshots: dict[str, Snapshot] = {}

    def ask(moment: str, robot: int) -> None:
        if robot in fleet.up:
            snapshots[moment] = fleet.snapshot(robot)

    fleet.at(ASKED_AT * duration_s, partial(ask, "mid_shift", robots[seed % len(robots)]))
    if cut_off:
        lone = robots[(seed + 1) % len(robots)]
        fleet.at(CUT_FROM * duration_s, partial(fleet.isolate, lone))
        fleet.at(ASKED_AT * duration_s, partial(ask, "cut_off", lone))
        fleet.at(ASKED_AT * duration_s, partial(fleet.heal, lone))
    return snapshots
