"""Shifts in a row in one mine, in virtual time, each going on from the last one's disks as `--from` does.

    python benchmarks/shifts.py [--seeds A..B] [--robots N,N,N] [--engine NAME] [--set KEY=VALUE ...]

The fleet grows and then shrinks, so robots are added and retired. Each shift's answers are audited against
the batch solution over all the shifts so far. It prints a line a shift and then a table pooled over seeds,
and exits with 1 if a shift fails, the error bars don't shrink, or the coverage is under 95%.
"""

import argparse
import sys
import tempfile
import traceback
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

import numpy as np
from msgspec.structs import replace

from driftmap.audit import figures, promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.review import review
from driftmap.engines.registry import DEFAULT_ENGINE, warm_up
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.shifts import FurtherShift
from driftmap.fleet.folders.succession import Succession
from driftmap.formats import open_source
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import MINE_FRAME
from driftmap.model.ranges import size_of, without
from driftmap.model.source import Source
from driftmap.robot.disk import MemoryDisk
from driftmap.robot.sqlite_disk import SqliteDisk
from driftmap.virtual.cores import on_cores
from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.questions import ask_all
from driftmap.virtual.sweep.summary import PROMISED, calibration_of

SETTINGS = {"duration_s": 120, "partitions": [{"from_s": 40, "until_s": 80, "fragments": 2}]}
POST_S = 1.0  # Between a robot's batches of measurements.
DAY_S = 86_400.0
COLUMNS = (
    *("shift", "robots", "seeds", "failed", "worst from batch, mm", "mrad", "least sigma ratio"),
    *("median sigma of the first shift's tags, mm", "largest growth of a tag's sigma", "coverage, %"),
)


@dataclass(frozen=True)
class Outcome:
    seed: int
    shift: int
    faults: list[str]
    accuracy: figures.Accuracy
    least_ratio: float
    coverage: figures.Coverage
    sigma_m: float  # The median over the first shift's tags, on robot 0.
    growth: float  # The largest of a tag's sigma over its sigma a shift earlier.

    def __str__(self) -> str:
        return (
            f"seed {self.seed:<5} shift {self.shift}  {self.accuracy.worst_m * 1e3:6.2f} mm "
            f"{self.accuracy.worst_rad * 1e3:6.3f} mrad  least sigma ratio {self.least_ratio:.4f}  "
            f"sigma {self.sigma_m * 1e3:.1f} mm, growth {self.growth:.3f}  "
            f"inside {self.coverage.inside}/{self.coverage.total}  "
            + ("FAILED: " + "; ".join(self.faults) if self.faults else "ok")
        )


def worked(days: Sequence[Source], engine: str, seed: int, scratch: Path) -> Iterator[VirtualFleet]:
    """The fleet at the end of each shift's settling time."""
    disks: dict[int, MemoryDisk] = {}
    source = days[0]
    for day, today in enumerate(days):
        if day:
            before, folder = RunFolder(scratch / f"logs-{day}"), RunFolder(scratch / f"shift-{day}")
            save_logs(disks, before)
            succession = Succession(
                before, source.earlier if isinstance(source, FurtherShift) else None, source, {}
            )
            earlier = replace(succession.earlier, end_t=0.0)  # A virtual fleet's clock starts at 0.
            source = FurtherShift(today, earlier, folder, seed_given=True)
            succession.keep_logs(folder)
        fleet = VirtualFleet(source, engine, seed * len(days) + day, feed_s=POST_S)
        for robot in source.robots:
            fleet.jump_clock(robot, day * DAY_S)
            if robot in disks:
                fleet.restore(robot, disks[robot])
                fleet.restart(robot)
        fleet.run_shift()
        fleet.run_for(promises.SETTLE_LIMIT_S)
        disks |= {robot: fleet.backup(robot) for robot in source.robots}
        yield fleet


def save_logs(disks: Mapping[int, MemoryDisk], folder: RunFolder) -> None:
    for robot, disk in disks.items():
        with closing(SqliteDisk(folder.disk(robot), robot)) as saved:
            for entry in disk.log:
                saved.append(entry)
            saved.sync()


def sigmas_in(snapshot: Snapshot) -> dict[int, float]:
    tags = snapshot.landmarks
    in_mine = (np.array(tags.frames) == MINE_FRAME) & ~np.isin(tags.ids, tags.disputed)
    sigmas = np.sqrt(np.einsum("nii->n", tags.covariances[in_mine]))
    return dict(zip(tags.ids[in_mine].tolist(), sigmas.tolist(), strict=True))


def forgotten(old: Snapshot, new: Snapshot) -> Iterator[str]:
    """The audit asks only for the evidence of robots in reach, and so not for that of the retired."""
    for owner, ranges in old.evidence.included.items():
        if lost := size_of(without(ranges, new.evidence.included.get(owner, ranges[:0]))):
            yield f"robot {new.robot} no longer has {lost} measurements of robot {owner}"


def audited(fleets: Iterator[VirtualFleet], seed: int) -> Iterator[Outcome]:
    acknowledged: dict[int, int] = {}
    last: dict[int, Snapshot] = {}
    sigmas: list[dict[int, float]] = []
    for shift, fleet in enumerate(fleets, 1):
        acknowledged |= fleet.acknowledged
        auditor = Auditor(fleet.source.measurements, fleet.source.truth())
        result = review(auditor, ask_all(fleet), acknowledged, fleet.live_links())
        final, answers = list(result.findings.values()), result.snapshots
        verdicts = promises.error_bars(final, final), promises.converged_in(result)
        faults = [verdict.detail for verdict in verdicts if not verdict.held]
        faults += [fault for r in last.keys() & answers.keys() for fault in forgotten(last[r], answers[r])]
        last |= answers
        sigmas.append(now := sigmas_in(answers[0]))
        growths = [now[tag] / sigma for old in sigmas[-2:-1] for tag, sigma in old.items() if tag in now]
        yield Outcome(
            seed,
            shift,
            faults,
            figures.Accuracy.of(final),
            figures.ErrorBars.of(final, []).smallest_ratio or np.nan,
            figures.Coverage.of(final, answers[0].landmarks.means.shape[1]),
            float(np.median([now.get(tag, np.inf) for tag in sigmas[0]])),
            max(growths, default=np.nan),
        )


def outcomes_of(options: argparse.Namespace, seed: int) -> list[Outcome]:
    """Fewer than the shifts if one raised an exception."""
    settings, outcomes = SETTINGS | dict(pair.split("=", 1) for pair in options.set), []
    days = [
        open_source(
            options.scenario, robots=robots, seed=seed * len(options.robots) + day, overrides=settings
        )
        for day, robots in enumerate(options.robots)
    ]
    with tempfile.TemporaryDirectory() as scratch:
        try:
            for outcome in audited(worked(days, options.engine, seed, Path(scratch)), seed):
                outcomes.append(outcome)
        except Exception:
            print(f"seed {seed} shift {len(outcomes) + 1} FAILED:", traceback.format_exc(), flush=True)
    return outcomes


def pooled(outcomes: Sequence[Outcome], seeds: int) -> tuple[list[str], float, bool]:
    """One shift's figures, its sigma, and whether it keeps its limits."""
    failed = seeds - sum(not outcome.faults for outcome in outcomes)
    if not (calibration := calibration_of([outcome.coverage for outcome in outcomes])):
        return [str(failed), *["-"] * (len(COLUMNS) - 4)], np.nan, False
    (coverage, low, high), sigma_m = calibration.at(), float(np.median([o.sigma_m for o in outcomes]))
    cells = [
        str(failed),
        f"{max(o.accuracy.worst_m for o in outcomes) * 1e3:.2f}",
        f"{max(o.accuracy.worst_rad for o in outcomes) * 1e3:.3f}",
        f"{min(o.least_ratio for o in outcomes):.3f}",
        f"{sigma_m * 1e3:.1f}",
        f"{max(o.growth for o in outcomes):.3f}".replace("nan", "-"),
        f"{coverage * 100:.1f} ({low * 100:.1f} to {high * 100:.1f})",
    ]
    return cells, sigma_m, not failed and coverage >= PROMISED


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", default="0..2", metavar="A..B", help="inclusive")
    parser.add_argument("--scenario", default="shift")
    parser.add_argument("--robots", default="6,8,5", type=lambda text: [int(n) for n in text.split(",")])
    parser.add_argument("--engine", default=DEFAULT_ENGINE)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--workers", type=int, help="by default, one for each core")
    options = parser.parse_args()
    ends = [int(end) for end in options.seeds.split("..")]
    seeds, outcomes = range(ends[0], ends[-1] + 1), []
    warm_up(options.engine)
    for some in on_cores(partial(outcomes_of, options), seeds, options.workers):
        print(*some, sep="\n", flush=True)
        outcomes += some
    rows, kept, last_sigma_m = [COLUMNS, ["---"] * len(COLUMNS)], True, np.inf
    for shift, robots in enumerate(options.robots, 1):
        cells, sigma_m, is_kept = pooled([each for each in outcomes if each.shift == shift], len(seeds))
        rows.append([str(shift), str(robots), str(len(seeds)), *cells])
        kept, last_sigma_m = kept and is_kept and sigma_m < last_sigma_m, sigma_m
    print("", *(f"| {' | '.join(row)} |" for row in rows), sep="\n")
    return int(not kept)


if __name__ == "__main__":
    sys.exit(main())
