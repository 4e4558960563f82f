"""The cases of a sweep, and its runs."""

import itertools
import math
import shlex
import time
import traceback
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from driftmap.audit.auditor import Auditor
from driftmap.audit.figures import Coverage
from driftmap.audit.report import Report, audit_with
from driftmap.comparing.judge import Paths, paths_of
from driftmap.engines.registry import warm_up, with_parameters
from driftmap.formats import open_source
from driftmap.model.answers import Snapshot
from driftmap.model.errors import InputError
from driftmap.model.source import Source, vehicles_of
from driftmap.robot.admission import MAX_ID
from driftmap.virtual.cores import on_cores
from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.run import observe
from driftmap.virtual.sweep.figures import Figures, Scorer, of_fleet, of_radio, of_report

MOMENTS = {"settled": "settled", "mid_shift": "in mid-shift", "cut_off": "on a cut-off robot"}
# As shares of the shift: one robot is cut off from the first to the second, when it and another are asked.
CUT_FROM, ASKED_AT = 0.4, 0.7
LOOKS = 10  # Through the shift, and as many again while the fleet settles.
DEFAULT_SETTLE_S = 30.0

Axes = Mapping[str, Sequence[object]]


@dataclass(frozen=True)
class Case:
    """One engine at one point of the grid."""

    engine: str
    settings: tuple[tuple[str, object], ...] = ()

    @property
    def label(self) -> str:
        return " ".join([self.engine, *(f"{key}={value}" for key, value in self.settings)])


@dataclass(frozen=True)
class Sample:
    """One case under one seed. A run that raised an exception has only its `trace`."""

    case: Case
    seed: int
    report: Report | None = None
    figures: Figures = field(default_factory=dict)
    coverage: dict[str, Coverage] = field(default_factory=dict)  # By moment, where a robot answered.
    timeline: dict[int, Figures] = field(default_factory=dict)  # By look, where the robot answered.
    error: str = ""
    trace: str = ""
    cpu_s: float = math.nan  # For one robot. It is the one figure that a seed doesn't repeat.

    @property
    def broken(self) -> list[str]:
        """What went wrong, if anything did."""
        if self.report is None:
            return [self.error]
        verdicts = [
            f"promise {each.promise}: {each.detail}" for each in self.report.promises if each.held is False
        ]
        return verdicts + self.report.failures


def cases_of(engines: Sequence[str], grid: Axes, alone: Axes | None = None) -> list[Case]:
    """Every engine with every combination of the grid's values: as it is, then with each value of `alone`."""
    if both := grid.keys() & (alone or {}).keys():
        raise InputError(f"{min(both)} is in both --grid and --vary")
    points = [tuple(zip(grid, point, strict=True)) for point in itertools.product(*grid.values())]
    changes = [(), *(((key, value),) for key, values in (alone or {}).items() for value in values)]
    cases = [Case(engine, point + change) for engine in engines for point in points for change in changes]
    return list({case.label: case for case in cases}.values())


@dataclass(frozen=True)
class Sweep:
    """What all the runs share. A seed gives every case the same mine, as far as the settings allow."""

    source: str
    settings: Mapping[str, object] = field(default_factory=dict)
    settle_s: float = DEFAULT_SETTLE_S
    cut_off: bool = True

    def samples(
        self, cases: Sequence[Case], seeds: Sequence[int], workers: int | None = None
    ) -> Iterator[Sample]:
        """Runs each case under each seed."""
        for case in cases:  # A mistake in the last case should not wait for the runs of all the others.
            warm_up(self._opened(case, seeds[0])[0])
        return on_cores(self._sample, [(case, seed) for seed in seeds for case in cases], workers)

    def run(self, case: Case, seed: int) -> tuple[VirtualFleet, Sample]:
        """One run, and its fleet as it ended. It lets an exception through."""
        engine, source = self._opened(case, seed)
        fleet = VirtualFleet(source, engine, seed)
        asked, looks = _plan_questions(fleet, seed, self.cut_off), _plan_looks(fleet, seed, self.settle_s)
        began_s, run = time.process_time(), observe(fleet, self.settle_s)
        cpu_s = time.process_time() - began_s - sum(look.cpu_s for look in looks.values())
        scorer, auditor = Scorer(source, run), Auditor(run.logs, run.truth, paths=run.paths)
        answers = [snapshot for answer in run.answers if (snapshot := answer.snapshot())]
        figures, report = scorer.of_answers(answers), audit_with(run, auditor)
        figures |= of_report(report) | of_radio(source)
        figures |= {"full_batch_m": scorer.from_full_batch_m(answers, report.settling.groups, auditor)}
        dim = max((fleet.status(robot).dimension or 2 for robot in fleet.up), default=2)
        coverage = {
            moment: Coverage.of([auditor.examine(snapshot)], dim) for moment, snapshot in asked.items()
        }
        scores = of_fleet(source, auditor, [look.paths for look in looks.values()])
        timeline = {
            number: look.so_far | scorer.of_answers([look.snapshot]) | score
            for (number, look), score in zip(looks.items(), scores, strict=True)
        }
        coverage = {"settled": report.coverage} | coverage
        return fleet, Sample(
            case, seed, report, figures, coverage, timeline, cpu_s=cpu_s / len(source.robots)
        )

    def command(self, case: Case, seed: int) -> str:
        """The command that repeats one run, and prints its report or its traceback."""
        words = ["driftmap", "sweep", self.source, "--engine", case.engine, "--seed", str(seed)]
        for key, value in {**self.settings, **dict(case.settings)}.items():
            words += ["--set", f"{key}={value}"]
        words += ["--settle", f"{self.settle_s:g}"] * (self.settle_s != DEFAULT_SETTLE_S)
        return shlex.join(words + ["--no-cut-off"] * (not self.cut_off))

    def _opened(self, case: Case, seed: int) -> tuple[str, Source]:
        engine, overrides = with_parameters(case.engine, {**self.settings, **dict(case.settings)})
        robots = overrides.pop("robots", None)  # It also splits a data set, where it is no setting.
        if robots is not None and not str(robots).isdecimal():
            raise InputError(f"robots: expected a whole number, not {robots!r}")
        count = None if robots is None else int(str(robots))
        return engine, open_source(self.source, robots=count, seed=seed, overrides=overrides)

    def _sample(self, job: tuple[Case, int]) -> Sample:
        try:
            return self.run(*job)[1]
        except (Exception, SystemExit) as error:  # The engine may be anyone's.
            return Sample(*job, error=f"{type(error).__name__}: {error}", trace=traceback.format_exc())


def _plan_questions(fleet: VirtualFleet, seed: int, cut_off: bool) -> dict[str, Snapshot]:
    """The dictionary fills up as the shift runs. The seed says which robots are asked."""
    robots, duration_s = vehicles_of(fleet.source), fleet.source.duration_s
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


class _Look(NamedTuple):
    so_far: Figures  # The time, and the fleet's bytes.
    snapshot: Snapshot  # Of the robot that is not cut off.
    paths: Paths
    cpu_s: float  # That the look itself took.


def _plan_looks(fleet: VirtualFleet, seed: int, settle_s: float) -> dict[int, _Look]:
    """Likewise."""
    vehicles = vehicles_of(fleet.source)
    robot, looks = vehicles[seed % len(vehicles)], {}

    def look(number: int) -> None:
        if robot in fleet.up:
            began_s, snapshot = time.process_time(), fleet.snapshot(robot)
            sent = sum(traffic.bytes for traffic in fleet.links.traffic().values())
            paths = paths_of({r: fleet.engine(r).poses(0, MAX_ID, 1) for r in vehicles if r in fleet.up})
            so_far = {"t": fleet.now_s, "bytes": sent}
            looks[number] = _Look(so_far, snapshot, paths, time.process_time() - began_s)

    end_s = fleet.source.duration_s
    for number in range(1, LOOKS + 1):
        fleet.at(end_s * number / LOOKS, partial(look, number))
        fleet.at(end_s + settle_s * number / LOOKS, partial(look, LOOKS + number))
    return looks
