"""Figures pooled over seeds.

Within one run the errors are strongly correlated: if the map has drifted, every landmark is out together. So
the unit of sampling is the seed, and intervals come from resampling whole seeds (a cluster bootstrap).
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from driftmap.audit.figures import Coverage
from driftmap.model.arrays import Floats
from driftmap.virtual.sweep.runs import MOMENTS, Case, Sample

RESAMPLES = 4000
PROMISED = 0.95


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
    runs: int
    held: int  # Runs in which no promise was broken.
    settled: int  # Runs that came within 1 cm of the batch, with complete evidence.
    median_settle_s: float  # Of those.
    longest_settle_s: float
    worst_m: float  # From the batch, in any run.
    smallest_ratio: float  # Of sigma to the batch's.
    median_ratio: float
    median_bytes: float  # On all links of a run.
    calibration: dict[str, Calibration]  # By moment, for those with a known truth.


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


def _summary(samples: Sequence[Sample]) -> Summary:
    reports = [sample.report for sample in samples]
    settle_s = [report.settling.settle_s for report in reports]
    curves = {m: calibration_of([s.coverage[m] for s in samples if m in s.coverage]) for m in MOMENTS}
    return Summary(
        samples[0].case,
        runs=len(samples),
        held=sum(report.held for report in reports),
        settled=len(settle_s) - settle_s.count(None),
        median_settle_s=_percentile(settle_s, 50),
        longest_settle_s=_percentile(settle_s, 100),
        worst_m=_percentile([report.accuracy.worst_m for report in reports], 100),
        smallest_ratio=_percentile([report.error_bars.smallest_ratio for report in reports], 0),
        median_ratio=_percentile([report.error_bars.median_ratio for report in reports], 50),
        median_bytes=_percentile([report.radio.total_bytes for report in reports], 50),
        calibration={moment: curve for moment, curve in curves.items() if curve},
    )


def _percentile(values: Sequence[float | None], percent: float) -> float:
    known = [value for value in values if value is not None]
    return float(np.percentile(known, percent)) if known else np.nan
