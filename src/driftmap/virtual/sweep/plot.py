"""Calibration plots: the share of true positions inside an ellipse, against its stated probability."""

from collections.abc import Iterator, Sequence
from html import escape
from itertools import cycle

import numpy as np

from driftmap.model.arrays import Floats
from driftmap.virtual.sweep.runs import MOMENTS
from driftmap.virtual.sweep.summary import Calibration, Summary

SIDE, GAP, TOP, LINE = 240, 64, 34, 18  # In pixels: a panel, the space beside and above it, a legend's line.
# Okabe and Ito's palette, which colour-blind readers can tell apart.
COLOURS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000")


def calibration_svg(summaries: Sequence[Summary]) -> str:
    """One panel for each moment. A curve below the diagonal is overconfident."""
    legend_y = TOP + SIDE + 62
    width, height = len(MOMENTS) * (SIDE + GAP) + GAP // 2, legend_y + LINE * (len(summaries) + 1)
    coloured = list(zip(summaries, cycle(COLOURS)))
    parts = [f'<rect width="{width}" height="{height}" fill="white"/>']
    for n, (moment, title) in enumerate(MOMENTS.items()):
        parts += [f'<g transform="translate({GAP + n * (SIDE + GAP)} {TOP})">', *_axes(title)]
        for summary, colour in coloured:
            parts += _curve(summary.calibration[moment], colour) if moment in summary.calibration else []
        parts.append("</g>")
    for n, (summary, colour) in enumerate(coloured):
        y, label = legend_y + n * LINE, f"{summary.case.label} ({summary.runs} seeds)"
        parts += [
            f'<path d="M{GAP} {y - 4}h20" stroke="{colour}" stroke-width="3"/>',
            _text(GAP + 28, y, label),
        ]
    note = "Bands are 95% intervals from resampling seeds. Below the diagonal, error bars are too small."
    parts.append(_text(GAP, legend_y + len(coloured) * LINE + 4, note))
    frame = f'viewBox="0 0 {width} {height}" width="{width}" font-family="sans-serif" font-size="12"'
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {frame}>', *parts, "</svg>\n"])


def _text(x: float, y: float, words: str, anchor: str = "start", extra: str = "") -> str:
    return f'<text x="{x:g}" y="{y:g}" text-anchor="{anchor}" {extra}>{escape(words)}</text>'


def _axes(title: str) -> Iterator[str]:
    for percent in range(0, 101, 25):
        x = SIDE * percent / 100
        yield f'<path d="M{x:g} 0V{SIDE}M0 {x:g}H{SIDE}" stroke="#ddd"/>'
        yield _text(x, SIDE + 16, f"{percent}", "middle")
        yield _text(-6, SIDE - x + 4, f"{percent}", "end")
    yield f'<path d="M0 {SIDE}L{SIDE} 0" stroke="#666" stroke-dasharray="4 4"/>'
    yield _text(SIDE / 2, -12, title.capitalize(), "middle", 'font-weight="bold"')
    yield _text(SIDE / 2, SIDE + 34, "stated probability (%)", "middle")
    yield _text(-SIDE / 2, -36, "truth inside (%)", "middle", 'transform="rotate(-90)"')


def _points(levels: Floats, shares: Floats) -> str:
    return " ".join(f"{SIDE * x:.1f},{SIDE * (1 - y):.1f}" for x, y in zip(levels, shares, strict=True))


def _curve(curve: Calibration, colour: str) -> Iterator[str]:
    if np.isfinite(curve.lows).all():
        band = _points(np.r_[curve.levels, curve.levels[::-1]], np.r_[curve.lows, curve.highs[::-1]])
        yield f'<polygon points="{band}" fill="{colour}" opacity="0.2"/>'
    line = _points(curve.levels, curve.shares)
    yield f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>'
