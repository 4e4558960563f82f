"""A sweep's plots: calibration, the figures against each axis of the grid, and against time and bytes."""

import math
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from driftmap.view.plot import Axis, Curve, Plot, calibration_plot, colours, svg
from driftmap.virtual.sweep.runs import MOMENTS, Case
from driftmap.virtual.sweep.summary import Summary

NOTE = "Bands are 95% intervals from resampling seeds. Below the diagonal, error bars are too small."
# By figure: a title, its axis, and the factor to that axis's unit.
_PANELS = {
    "trajectory_rms_m": ("Path error", Axis("m RMS", from_zero=True), 1.0),
    "landmark_rms_m": ("Landmark error", Axis("m RMS", from_zero=True), 1.0),
    "landmark_sigma_m": ("Landmarks' stated sigma", Axis("m RMS", from_zero=True), 1.0),
    "coverage": ("Truth inside 95% ellipses", Axis("%", (0, 100)), 100.0),
    "full_batch_m": ("Worst from the full batch", Axis("mm", from_zero=True), 1e3),
    "map_share": ("Share of the map held", Axis("%", (0, 100)), 100.0),
    "evidence_share": ("Share of the evidence held", Axis("%", (0, 100)), 100.0),
    "groups": ("Radio groups", Axis("mean over the shift", from_zero=True), 1.0),
    "median_settle_s": ("Settle time", Axis("s, median", from_zero=True), 1.0),
    "staleness_s": ("Staleness in mid-shift", Axis("s, median", from_zero=True), 1.0),
    "longest_news_age_s": ("Age of news", Axis("s, most", from_zero=True), 1.0),
    "median_bytes": ("Radio traffic", Axis("kB, median", from_zero=True), 1e-3),
    "cpu_s": ("CPU for a robot", Axis("s, median", from_zero=True), 1.0),
}
_IN_TIME = {
    "fleet_cost": ("The fleet's cost", Axis("on the whole input", log=True), 1.0),
    "fleet_batch_rms_m": ("The fleet from the batch", Axis("m RMS", from_zero=True), 1.0),
    "fleet_truth_rms_m": ("The fleet's path error", Axis("m RMS", from_zero=True), 1.0),
    **{name: _PANELS[name] for name in ("trajectory_rms_m", "landmark_rms_m", "evidence_share")},
}
_LOG_SPAN = 30  # Values that span more than this factor get a logarithmic axis.


def calibration_svg(summaries: Sequence[Summary]) -> str:
    """One panel for each moment. A curve below the diagonal is overconfident."""
    coloured = list(zip(summaries, colours(len(summaries)), strict=True))
    plots = [
        calibration_plot(
            title.capitalize(),
            [_calibration(each, moment, colour) for each, colour in coloured if moment in each.calibration],
        )
        for moment, title in MOMENTS.items()
    ]
    return svg(plots, NOTE, paper=True)


def axis_svg(summaries: Sequence[Summary], key: str) -> str:
    """The figures against one setting, with a curve for each combination of the engine and the others."""
    lines: dict[str, dict[str, Summary]] = defaultdict(dict)
    for summary in summaries:
        others = dict(summary.case.settings)
        if key in others:
            value = str(others.pop(key))
            lines[Case(summary.case.engine, tuple(others.items())).label][value] = summary
    across, place = axis_of(key, list({value: None for line in lines.values() for value in line}))
    plots = []
    for name, (title, up, scale) in _PANELS.items():
        curves = []
        for (label, line), colour in zip(lines.items(), colours(len(lines)), strict=True):
            values = sorted(line, key=place.__getitem__)
            heights = [scale * _figure(line[value], name) for value in values]
            curves.append(Curve([place[value] for value in values], heights, colour, label, dots=True))
        plots.append(Plot(title, across, up, curves))
    return _sheet(plots)


def timeline_svg(summaries: Sequence[Summary]) -> str:
    """The fleet's paths and one robot's answers, through the shift and the settling, pooled over seeds."""
    plots, coloured = [], list(zip(summaries, colours(len(summaries)), strict=True))
    for along, label, factor in (("t", "seconds", 1.0), ("bytes", "kB sent by the fleet", 1e-3)):
        for name, (title, up, scale) in _IN_TIME.items():
            points = [np.reshape([(x[along], x[name]) for x in s.timeline], (-1, 2)).T for s in summaries]
            curves = [
                Curve(factor * xs, scale * ys, colour, summary.case.label)
                for (xs, ys), (summary, colour) in zip(points, coloured, strict=True)
            ]
            plots.append(Plot(title, Axis(label, from_zero=True), up, curves))
    return _sheet(plots)


def _sheet(plots: Sequence[Plot]) -> str:
    filled = [plot for plot in plots if any(np.isfinite(curve.ys).any() for curve in plot.curves)]
    return svg(filled or plots[:1], paper=True, columns=3)


def axis_of(key: str, values: Sequence[str]) -> tuple[Axis, dict[str, float]]:
    """And where each value is on it. Values that are not all numbers are evenly spaced."""
    try:
        place = {value: float(value) for value in values}
    except ValueError:
        return Axis(key, names=values), {value: float(n) for n, value in enumerate(values)}
    return Axis(key, log=0 < _LOG_SPAN * min(place.values()) < max(place.values())), place


def _figure(summary: Summary, name: str) -> float:
    if name != "coverage":
        return summary.figures[name]
    return summary.calibration["settled"].at()[0] if "settled" in summary.calibration else math.nan


def _calibration(summary: Summary, moment: str, colour: str) -> Curve:
    curve, label = (
        summary.calibration[moment],
        f"{summary.case.label} ({summary.runs - summary.failed} seeds)",
    )
    return Curve(100 * curve.levels, 100 * curve.shares, colour, label, (100 * curve.lows, 100 * curve.highs))
