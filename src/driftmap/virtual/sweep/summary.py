"""Figures pooled over seeds.

Within one run the errors are strongly correlated: if the map has drifted, every landmark is out together. So
the unit of sampling is the seed, and intervals come from resampling whole seeds (a cluster bootstrap).
"""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from statistics import median

import numpy as np

from driftmap.audit.figures import Coverage
from driftmap.model.arrays import Floats
from driftmap.virtual.sweep.figures import Figures, mean, rms
from driftmap.virtual.sweep.runs import LOOKS, MOMENTS, Case, Sample

RESAMPLES = 4000
PROMISED = 0.95

Rule = tuple[str, Callable[[list[float]], float]]  # A figure of each run, and how it is pooled.
_OF_ANSWERS: dict[str, Rule] = {
    **{f"{x}_{y}_m": (f"{x}_{y}_m", rms) for x in ("trajectory", "landmark") for y in ("rms", "sigma")},
    "largest_error_m": ("largest_error_m", max),
    **{name: (name, mean) for name in ("map_share", "evidence_share", "rejected_share", "disputed")},
}
_IN_TIME: dict[str, Rule] = {
    **{name: (name, mean) for name in ("t", "bytes", "fleet_cost", "batch_cost")},
    **{name: (name, rms) for name in ("fleet_batch_rms_m", "fleet_truth_rms_m")},
    **_OF_ANSWERS,
}
POOLED: dict[str, Rule] = {
    "median_settle_s": ("settle_s", median),
    "longest_settle_s": ("settle_s", max),
    "groups": ("groups", mean),
    "largest_group_share": ("largest_group_share", mean),
    "connected_share": ("connected_share", mean),
    "stations": ("stations", mean),
    "portal_share": ("portal_share", mean),
    "least_portal_share": ("least_portal_share", min),
    "final_groups": ("final_groups", mean),
    "staleness_s": ("staleness_s", median),
    "longest_staleness_s": ("longest_staleness_s", max),
    "news_age_s": ("news_age_s", median),
    "longest_news_age_s": ("longest_news_age_s", max),
    "cpu_s": ("cpu_s", median),
    "median_bytes": ("bytes", median),
    **_OF_ANSWERS,
    "least_map_share": ("least_map_share", min),
    "full_batch_m": ("full_batch_m", max),
    "worst_m": ("worst_m", max),
    "smallest_ratio": ("smallest_ratio", min),
    "median_ratio": ("median_ratio", median),
}


@dataclass(frozen=True)
class Calibration:
    """For each stated probability, the share of true positions inside that ellipse, with its 95% interval."""

    levels: Floats
    shares: Floats
    lows: Floats  # NaN from a single seed.
    highs: Floats
    points: int

    def at(self, level: float = PROMISED) -> tuple[float, float, float]:
        """The share, and the ends of its interval."""
        n = int(np.abs(self.levels - level).argmin())
        return float(self.shares[n]), float(self.lows[n]), float(self.highs[n])


@dataclass(frozen=True)
class Summary:
    case: Case
    samples: list[Sample]
    runs: int
    held: int  # Runs in which no promise was broken.
    failed: int  # Runs that raised an exception. They are in no figure.
    settled: int  # Runs that came within 1 cm of the batch, with complete evidence.
    figures: Figures  # Those of `POOLED`.
    calibration: dict[str, Calibration]  # By moment, for those with a known truth.
    timeline: list[Figures]


def calibration_of(by_seed: Sequence[Coverage]) -> Calibration | None:
    scored = [coverage for coverage in by_seed if coverage.total]
    if not scored:
        return None
    totals = np.array([coverage.total for coverage in scored])
    levels, shares = np.array([coverage.calibration for coverage in scored]).transpose(2, 0, 1)
    inside = shares * totals[:, None]
    draws = np.random.default_rng(0).multinomial(
        len(scored), np.full(len(scored), 1 / len(scored)), RESAMPLES
    )
    ends = np.percentile(draws @ inside / (draws @ totals)[:, None], [2.5, 97.5], axis=0)
    lows, highs = ends if len(scored) > 1 else np.full_like(ends, np.nan)
    return Calibration(levels[0], inside.sum(axis=0) / totals.sum(), lows, highs, int(totals.sum()))


def summarise(samples: Iterable[Sample]) -> list[Summary]:
    """One summary for each case, in order of first appearance."""
    by_case: dict[str, list[Sample]] = {}
    for sample in samples:
        by_case.setdefault(sample.case.label, []).append(sample)
    return [_summary(runs) for runs in by_case.values()]


def _summary(samples: list[Sample]) -> Summary:
    curves = {m: calibration_of([s.coverage[m] for s in samples if m in s.coverage]) for m in MOMENTS}
    runs = [sample.figures | {"cpu_s": sample.cpu_s} for sample in samples]
    looks = ([s.timeline[n] for s in samples if n in s.timeline] for n in range(1, 2 * LOOKS + 1))
    return Summary(
        samples[0].case,
        samples,
        runs=len(samples),
        held=sum(not sample.broken for sample in samples),
        failed=sum(sample.report is None for sample in samples),
        settled=len(_known(runs, "settle_s")),
        figures=_pooled(runs, POOLED),
        calibration={moment: curve for moment, curve in curves.items() if curve},
        timeline=[_pooled(look, _IN_TIME) for look in looks if look],
    )


def _known(runs: Sequence[Figures], name: str) -> list[float]:
    return [value for run in runs if not math.isnan(value := run.get(name, math.nan))]


def _pooled(runs: Sequence[Figures], rules: Mapping[str, Rule]) -> Figures:
    return {
        name: float(pool(values)) if (values := _known(runs, source)) else math.nan
        for name, (source, pool) in rules.items()
    }
