"""A sweep's table and files."""

import csv
import math
from collections.abc import Sequence
from dataclasses import fields
from pathlib import Path

from driftmap.virtual.sweep.plot import calibration_svg
from driftmap.virtual.sweep.runs import MOMENTS, Case, Sample
from driftmap.virtual.sweep.summary import Summary, summarise

FILES = ("runs.csv", "summary.csv", "calibration.svg")


def table(summaries: Sequence[Summary]) -> str:
    """The fleet's figures and then, if the truth is known, the coverage."""
    heads = [
        "",
        "held",
        "settled",
        "settle s: median",
        "most",
        "worst mm",
        "sigma ratio: least",
        "median",
        "kB",
    ]
    rows = [
        [
            s.case.label,
            f"{s.held}/{s.runs}",
            f"{s.settled}/{s.runs}",
            *(_number(value, ".1f") for value in (s.median_settle_s, s.longest_settle_s, s.worst_m * 1e3)),
            *(_number(value, ".3f") for value in (s.smallest_ratio, s.median_ratio)),
            _number(s.median_bytes / 1e3, ",.0f"),
        ]
        for s in summaries
    ]
    if not any(summary.calibration for summary in summaries):
        return _aligned([heads, *rows])
    coverage = [[s.case.label, *(_coverage(s, moment) for moment in MOMENTS)] for s in summaries]
    title = "Truth inside 95% ellipses, in %, with a 95% interval from resampling seeds"
    return "\n".join([_aligned([heads, *rows]), "", title, _aligned([["", *MOMENTS.values()], *coverage])])


def save(samples: Sequence[Sample], folder: Path) -> None:
    """Writes `FILES`."""
    summaries = summarise(samples)
    folder.mkdir(parents=True, exist_ok=True)
    runs, summary, plot = (folder / name for name in FILES)
    _write_csv(runs, [_run_row(sample) for sample in samples])
    _write_csv(summary, [_summary_row(one) for one in summaries])
    plot.write_text(calibration_svg(summaries), encoding="utf-8")


def _number(value: float, style: str) -> str:
    return "-" if math.isnan(value) else format(value, style)


def _coverage(summary: Summary, moment: str) -> str:
    if moment not in summary.calibration:
        return "-"
    share, low, high = (100 * value for value in summary.calibration[moment].at())
    return f"{share:.1f}" if math.isnan(low) else f"{share:.1f} ({low:.1f} to {high:.1f})"


def _aligned(rows: Sequence[Sequence[str]]) -> str:
    first, *rest = (max(map(len, column)) for column in zip(*rows, strict=True))
    return "\n".join("  ".join([row[0].ljust(first), *map(str.rjust, row[1:], rest)]) for row in rows)


def _case_cells(case: Case) -> dict[str, object]:
    return {"engine": case.engine, **dict(case.settings)}


def _run_row(sample: Sample) -> dict[str, object]:
    report = sample.report
    row = _case_cells(sample.case) | {"seed": sample.seed}
    row |= {f"promise_{verdict.promise}": verdict.held for verdict in report.promises}
    row |= {
        "settle_s": report.settling.settle_s,
        "floor_s": report.settling.floor_s,
        "worst_m": report.accuracy.worst_m,
        "worst_rad": report.accuracy.worst_rad,
        "trajectory_rms_m": report.accuracy.trajectory_rms_m,
        "smallest_ratio": report.error_bars.smallest_ratio,
        "median_ratio": report.error_bars.median_ratio,
        "bytes": report.radio.total_bytes,
    }
    row |= {
        name: getattr(report.rejections, name)
        for name in ("good", "good_rejected", "false", "false_rejected")
    }
    for moment in MOMENTS:
        coverage = sample.coverage.get(moment)
        row |= {f"{moment}_{count}": getattr(coverage, count, None) for count in ("inside", "total")}
    row["broken"] = "; ".join(verdict.detail for verdict in report.promises if verdict.held is False)
    return row


def _summary_row(summary: Summary) -> dict[str, object]:
    names = [field.name for field in fields(summary) if field.name not in ("case", "calibration")]
    row = _case_cells(summary.case) | {name: getattr(summary, name) for name in names}
    for moment in MOMENTS:
        figures = summary.calibration[moment].at() if moment in summary.calibration else (math.nan,) * 3
        row |= {f"{moment}_{name}": x for name, x in zip(("coverage", "low", "high"), figures, strict=True)}
    return {name: None if isinstance(x, float) and math.isnan(x) else x for name, x in row.items()}


def _write_csv(path: Path, rows: Sequence[dict[str, object]]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.DictWriter(file, list({name: None for row in rows for name in row}))
        writer.writeheader()
        writer.writerows(rows)
