"""Calibration plots: the share of true positions inside an ellipse, against its stated probability."""

from collections.abc import Sequence
from itertools import cycle

from driftmap.view.plot import COLOURS, Curve, calibration_plot, svg
from driftmap.virtual.sweep.runs import MOMENTS
from driftmap.virtual.sweep.summary import Summary

NOTE = "Bands are 95% intervals from resampling seeds. Below the diagonal, error bars are too small."


def calibration_svg(summaries: Sequence[Summary]) -> str:
    """One panel for each moment. A curve below the diagonal is overconfident."""
    coloured = list(zip(summaries, cycle(COLOURS)))
    plots = [
        calibration_plot(
            title.capitalize(),
            [_curve(each, moment, colour) for each, colour in coloured if moment in each.calibration],
        )
        for moment, title in MOMENTS.items()
    ]
    return svg(plots, NOTE, paper=True)


def _curve(summary: Summary, moment: str, colour: str) -> Curve:
    curve, label = summary.calibration[moment], f"{summary.case.label} ({summary.runs} seeds)"
    return Curve(100 * curve.levels, 100 * curve.shares, colour, label, (100 * curve.lows, 100 * curve.highs))
