"""How near the batch the final answers are on hard mines, when two robots end apart and one stays dead.

    python benchmarks/accuracy.py [--seeds A..B] [--mines NAME,...] [--engine NAME] [--set KEY=VALUE ...]

Each shift is 8 robots for 4 minutes in virtual time. A mine is one of `MINES` or any scenario. It prints a
line a shift and then a line a mine, and exits with 1 if any figure misses its limit.
"""

import argparse
import random
import sys
import time
import traceback
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

import numpy as np

from driftmap.audit import figures, promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.review import review
from driftmap.engines.registry import warm_up
from driftmap.formats import open_source
from driftmap.model.source import Source
from driftmap.virtual.cores import on_cores
from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.questions import ask, ask_all

FLEET = {"robots": 8, "duration_s": 240, "faults.dead_batteries": 1}
MINES: dict[str, tuple[str, dict[str, object]]] = {
    "sparse-tags": (
        "portal-only",
        {
            "mine.length_m": 1000,
            "mine.tunnel_m": 100,
            "mine.loops_per_km": 2,
            "tags.spacing_m": 25,
            "rates.poses_per_s": 5,
            "rates.closures_per_min": 2,
            "noise.odometry_m": 0.004,
            "noise.odometry_rad": 0.001,
            "noise.sighting_rad": 0.015,
        },
    ),
    "portal-only": ("portal-only", {}),
    "untagged": ("untagged", {}),
    "levels": ("levels", {}),
}
MOST_MEDIAN_RATIO, LEAST_COVERAGE = 1.1, 0.95
POST_S = 1.0  # Between a robot's batches of measurements.


@dataclass(frozen=True)
class Outcome:
    mine: str
    seed: int
    faults: list[str]
    worst_m: float = np.nan
    worst_rad: float = np.nan
    least_ratio: float = np.nan
    median_ratio: float = np.nan
    inside: int = 0
    scored: int = 0
    sent_kb: float = np.nan
    cpu_s: float = np.nan

    def __str__(self) -> str:
        return (
            f"{self.mine:12} seed {self.seed:<5} "
            f"{self.worst_m * 1e3:6.2f} mm {self.worst_rad * 1e3:6.3f} mrad  "
            f"sigma ratio least {self.least_ratio:.4f} median {self.median_ratio:.3f}  "
            f"inside {self.inside}/{self.scored}  sent {self.sent_kb:.0f} kB  cpu {self.cpu_s:.0f} s  "
            + ("FAILED: " + "; ".join(self.faults) if self.faults else "ok")
        )


def source_of(mine: str, seed: int, settings: dict[str, object]) -> Source:
    """Two of the robots that live are cut off for good, at a time in the middle half of the shift."""
    scenario, own = MINES.get(mine, (mine, {}))
    settings, draw = FLEET | own | settings, random.Random(seed)
    plain = open_source(scenario, seed=seed, overrides=settings)
    living = sorted(set(plain.robots) - {fault.robot for fault in plain.faults()})
    from_s = plain.duration_s * draw.uniform(0.25, 0.75)
    apart = {"robots": draw.sample(living, 2), "from_s": from_s, "until_s": "never"}
    return open_source(scenario, seed=seed, overrides={"partitions": [apart]} | settings)


def outcome_of(engine: str, settings: dict[str, object], job: tuple[str, int]) -> Outcome:
    try:
        return audited(engine, settings, *job)
    except Exception as error:
        traceback.print_exc()
        return Outcome(*job, [f"raised {error!r}"])


def audited(engine: str, settings: dict[str, object], mine: str, seed: int) -> Outcome:
    """All the final answers, and for its error bars one from mid-shift."""
    started_s, source = time.process_time(), source_of(mine, seed, settings)
    fleet = VirtualFleet(source, engine, seed, feed_s=POST_S)
    fleet.run_until(source.duration_s / 4)
    early = ask(fleet, fleet.up[seed % len(fleet.up)]).snapshot()
    fleet.run_shift()
    fleet.run_for(promises.SETTLE_LIMIT_S)
    auditor = Auditor(source.measurements, source.truth())
    result = review(auditor, ask_all(fleet), fleet.acknowledged, fleet.live_links())
    final, earlier = list(result.findings.values()), [auditor.examine(early)] if early else []
    verdicts = promises.error_bars(final + earlier, final), promises.converged_in(result)
    accuracy, bars = figures.Accuracy.of(final), figures.ErrorBars.of(final, earlier)
    numbers = accuracy.worst_m, accuracy.worst_rad, bars.smallest_ratio, bars.median_ratio
    return Outcome(
        mine,
        seed,
        [verdict.detail for verdict in verdicts if not verdict.held],
        *(np.nan if number is None else number for number in numbers),
        sum(finding.inside for finding in final),
        sum(finding.scored for finding in final),
        sum(link.bytes for link in fleet.links.traffic().values()) / 1e3,
        time.process_time() - started_s,
    )


def summary_of(outcomes: Sequence[Outcome]) -> tuple[str, bool]:
    """And whether every limit is kept. A shift's errors are correlated, so coverage is resampled by seed."""
    failed = [outcome.seed for outcome in outcomes if outcome.faults]
    metres, radians, least, medians, inside, scored = np.array(
        [(o.worst_m, o.worst_rad, o.least_ratio, o.median_ratio, o.inside, o.scored) for o in outcomes]
    ).T
    draws = np.random.default_rng(0).integers(len(outcomes), size=(2000, len(outcomes)))
    low, high = np.percentile(inside[draws].sum(1) / np.maximum(scored[draws].sum(1), 1), [2.5, 97.5])
    median, coverage = np.nanmedian(medians), inside.sum() / max(scored.sum(), 1)
    line = (
        f"{outcomes[0].mine}: {len(outcomes)} seeds, {len(failed)} failed {failed or ''}\n"
        f"  worst {np.nanmax(metres) * 1e3:.2f} mm and {np.nanmax(radians) * 1e3:.3f} mrad "
        f"(median seed {np.nanmedian(metres) * 1e3:.2f} and {np.nanmedian(radians) * 1e3:.3f})\n"
        f"  sigma ratio least {np.nanmin(least):.4f}, median {median:.3f} "
        f"(widest seed {np.nanmax(medians):.3f})\n"
        f"  coverage {coverage:.1%} of {scored.sum():,.0f} (95% interval {low:.1%} to {high:.1%})"
    )
    return line, not failed and median <= MOST_MEDIAN_RATIO and coverage >= LEAST_COVERAGE


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", default="0..2", metavar="A..B", help="inclusive")
    parser.add_argument("--mines", default=",".join(MINES))
    parser.add_argument("--engine", default="clustered")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--workers", type=int, help="by default, one for each core")
    args = parser.parse_args()
    ends, mines = [int(end) for end in args.seeds.split("..")], args.mines.split(",")
    jobs = [(mine, seed) for seed in range(ends[0], ends[-1] + 1) for mine in mines]
    warm_up(args.engine)
    work, outcomes = partial(outcome_of, args.engine, dict(pair.split("=", 1) for pair in args.set)), []
    for outcome in on_cores(work, jobs, args.workers):
        print(outcome, flush=True)
        outcomes.append(outcome)
    summaries = [summary_of([outcome for outcome in outcomes if outcome.mine == mine]) for mine in mines]
    print("", *(line for line, _ in summaries), sep="\n")
    return int(not all(kept for _, kept in summaries))


if __name__ == "__main__":
    sys.exit(main())
