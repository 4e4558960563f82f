"""A sweep's CSV files and plots. Every plot's numbers are in one of the CSV files."""

import csv
import math
import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from driftmap.virtual.sweep.plot import axis_svg, calibration_svg, timeline_svg
from driftmap.virtual.sweep.runs import MOMENTS, Case, Sample, Sweep
from driftmap.virtual.sweep.summary import Summary

Row = dict[str, object]
_FILES = ("runs.csv", "summary.csv", "calibration.csv", "timeline.csv", "calibration.svg", "timeline.svg")


def saved_in(folder: Path) -> list[Path]:
    """The files there that a sweep writes."""
    return [path for name in (*_FILES, "against-*.svg") for path in sorted(folder.glob(name))]


def save(sweep: Sweep, summaries: Sequence[Summary], folder: Path) -> None:
    """Replaces all that an earlier sweep saved there."""
    folder.mkdir(parents=True, exist_ok=True)
    for path in saved_in(folder):
        path.unlink()
    runs, summary, curves, timeline, calibration_plot, timeline_plot = (folder / name for name in _FILES)
    axes = list({key: None for each in summaries for key, _ in each.case.settings})

    def write(path: Path, rows: Iterator[tuple[Case, Row]]) -> None:
        cells = [{"engine": c.engine} | dict.fromkeys(axes) | dict(c.settings) | row for c, row in rows]
        write_csv(path, cells, "engine")

    write(runs, ((s.case, _run_row(sweep, sample)) for s in summaries for sample in s.samples))
    write(summary, ((s.case, _summary_row(s)) for s in summaries))
    write(curves, ((s.case, row) for s in summaries for row in _calibration_rows(s)))
    write(timeline, ((s.case, {**look}) for s in summaries for look in s.timeline))
    calibration_plot.write_text(calibration_svg(summaries), encoding="utf-8")
    timeline_plot.write_text(timeline_svg(summaries), encoding="utf-8")
    for key in axes:
        name = re.sub(r"[^\w.-]", "_", key)
        (folder / f"against-{name}.svg").write_text(axis_svg(summaries, key), encoding="utf-8")


def write_csv(path: Path, rows: Sequence[Mapping[str, object]], lone_head: str) -> None:
    """With every name that a row has, or that head if there is no row. NaN is an empty cell."""
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.DictWriter(file, list({name: None for row in rows for name in row}) or [lone_head])
        writer.writeheader()
        writer.writerows(
            {k: None if isinstance(x, float) and math.isnan(x) else x for k, x in row.items()} for row in rows
        )


def _run_row(sweep: Sweep, sample: Sample) -> Row:
    row: Row = {"seed": sample.seed, "failed": sample.report is None}
    if sample.report:
        row |= {f"promise_{verdict.promise}": verdict.held for verdict in sample.report.promises}
    row |= sample.figures
    for moment in MOMENTS:
        coverage = sample.coverage.get(moment)
        row |= {f"{moment}_{count}": getattr(coverage, count, None) for count in ("inside", "total")}
    return row | {"broken": "; ".join(sample.broken), "repeat": sweep.command(sample.case, sample.seed)}


def _summary_row(summary: Summary) -> Row:
    row: Row = {name: getattr(summary, name) for name in ("runs", "held", "failed", "settled")}
    row |= summary.figures
    for moment in MOMENTS:
        figures = summary.calibration[moment].at() if moment in summary.calibration else (math.nan,) * 3
        row |= {f"{moment}_{name}": x for name, x in zip(("coverage", "low", "high"), figures, strict=True)}
    return row


def _calibration_rows(summary: Summary) -> Iterator[Row]:
    for moment, curve in summary.calibration.items():
        for level in curve.levels.tolist():
            share, low, high = curve.at(level)
            yield {"moment": moment, "probability": level, "coverage": share, "low": low, "high": high}
