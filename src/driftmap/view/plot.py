"""Line plots as SVG, for the live page, the report and sweeps. Text and axes take the surrounding colour."""

import colorsys
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from html import escape

import numpy as np
from numpy.typing import ArrayLike

from driftmap.model.arrays import Floats

# After Okabe and Ito's palette, which colour-blind readers can tell apart, on light and on dark.
COLOURS = ("#3d9bd9", "#e8833a", "#1fb088", "#cc79a7", "#d9b310", "#8f7fe8", "#8a94a3")
LEFT, TOP, RIGHT, BOTTOM, LINE = 52, 28, 14, 40, 18  # In pixels: a plot's margins, and a legend's line.
_LETTER = 6.6  # Wide enough for an average letter.


@dataclass(frozen=True)
class Curve:
    """Points that are not finite are left out. A curve with no `colour` is a dashed guide."""

    xs: ArrayLike
    ys: ArrayLike
    colour: str | None = None
    label: str = ""
    band: tuple[ArrayLike, ArrayLike] | None = None
    dots: bool = False


@dataclass(frozen=True)
class Axis:
    """Without `limits` it fits the curves. A `log` axis shows anything lower at its lower limit."""

    label: str = ""
    limits: tuple[float, float] | None = None
    log: bool = False
    from_zero: bool = False
    names: Sequence[str] = ()  # Of the values 0, 1..., if they stand for things that are not numbers.


@dataclass(frozen=True)
class Plot:
    title: str
    x: Axis
    y: Axis
    curves: Sequence[Curve]
    width: int = 320
    height: int = 200


class _Scale:
    """From an axis's values to pixels between `start` and `end`."""

    def __init__(self, axis: Axis, values: Sequence[ArrayLike], start: float, end: float) -> None:
        self._log, self._start, self._end = axis.log, start, end
        known = self._linear(np.concatenate([np.empty(0), *map(np.ravel, values)]))
        known = np.r_[known[np.isfinite(known)], [0.0] * axis.from_zero]
        low, high = (known.min(), known.max()) if len(known) else (0.0, 1.0)
        if axis.limits:
            low, high = self._linear(axis.limits)
        if axis.names:
            low, high = -0.5, len(axis.names) - 0.5
        high = high if high > low else low + 1.0
        step = _round_step((high - low) / max(2.0, abs(end - start) / 45))
        step = 1 if axis.names else math.ceil(step) if axis.log else step
        if not (axis.limits or axis.names):
            low, high = math.floor(low / step) * step, math.ceil(high / step) * step
        self._low, self._high = low, high
        marks = np.arange(math.ceil(low / step - 1e-9), math.floor(high / step + 1e-9) + 1) * step
        self.ticks: Floats = 10.0**marks if axis.log else marks
        self.labels = axis.names or list(map(_tick, self.ticks))

    def pixels(self, values: ArrayLike) -> Floats:
        shares = np.clip((self._linear(values) - self._low) / (self._high - self._low), 0.0, 1.0)
        return self._start + shares * (self._end - self._start)

    def _linear(self, values: ArrayLike) -> Floats:
        with np.errstate(divide="ignore"):
            return np.log10(np.asarray(values, dtype=float)) if self._log else np.asarray(values, dtype=float)


def colours(count: int) -> list[str]:
    """No two alike. More than the palette has go round the hues, by turns dark and light."""
    if count <= len(COLOURS):
        return list(COLOURS[:count])
    shades = (colorsys.hls_to_rgb(n / count, (0.33, 0.6)[n % 2], 0.75) for n in range(count))
    return ["#" + "".join(f"{round(255 * part):02x}" for part in shade) for shade in shades]


def svg(plots: Sequence[Plot], note: str = "", paper: bool = False, columns: int | None = None) -> str:
    """Plots of one size, in rows, over one legend. `paper` gives a file of its own a white background."""
    parts, columns = [], min(columns or len(plots), len(plots))
    for number, plot in enumerate(plots):
        row, column = divmod(number, columns)
        parts += [
            f'<g transform="translate({column * plot.width} {row * plot.height})">',
            *_panel(plot),
            "</g>",
        ]
    width, height = columns * plots[0].width, math.ceil(len(plots) / columns) * plots[0].height
    entries = {(c.label, c.colour): None for plot in plots for c in plot.curves if c.label}
    x = width
    for label, colour in entries:
        if x + 24 + _LETTER * len(label) > width:
            x, height = LEFT, height + LINE
        parts += [f'<path d="M{x} {height - 10}h16" {_stroke(colour)}/>', _text(x + 21, height - 6, label)]
        x += 30 + round(_LETTER * len(label))
    if note:
        height += LINE
        parts.append(_text(LEFT, height - 6, note))
    frame = f'viewBox="0 0 {width} {height}" width="{width}" font-size="11.5" fill="currentColor" role="img"'
    if paper:
        frame += ' font-family="sans-serif" color="#222"'
        parts.insert(0, f'<rect width="{width}" height="{height}" fill="white"/>')
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {frame}>', *parts, "</svg>\n"])


def calibration_plot(title: str, curves: Sequence[Curve]) -> Plot:
    """The share of true positions inside an ellipse against its stated probability, both in percent."""
    axes = Axis("stated probability (%)", (0, 100)), Axis("truth inside (%)", (0, 100))
    return Plot(title, *axes, [Curve([0, 100], [0, 100]), *curves], width=306, height=308)


def _panel(plot: Plot) -> Iterator[str]:
    right, bottom = plot.width - RIGHT, plot.height - (BOTTOM if plot.x.label else BOTTOM // 2)
    across = _Scale(plot.x, [curve.xs for curve in plot.curves], LEFT, right)
    up = _Scale(plot.y, [curve.ys for curve in plot.curves], bottom, TOP)
    grid = ""
    for tick, x in zip(across.labels, across.pixels(across.ticks), strict=True):
        grid += f"M{x:.1f} {TOP}V{bottom}"
        yield _text(x, bottom + 15, tick, 'text-anchor="middle" opacity="0.7"')
    for tick, y in zip(up.labels, up.pixels(up.ticks), strict=True):
        grid += f"M{LEFT} {y:.1f}H{right}"
        yield _text(LEFT - 6, y + 4, tick, 'text-anchor="end" opacity="0.7"')
    yield f'<path d="{grid}" stroke="currentColor" opacity="0.13"/>'
    yield _text(LEFT, 16, plot.title, 'font-weight="600" font-size="12.5"')
    yield _text((LEFT + right) / 2, bottom + 32, plot.x.label, 'text-anchor="middle" opacity="0.7"')
    upright = 'text-anchor="middle" opacity="0.7" transform="rotate(-90)"'
    yield _text(-(TOP + bottom) / 2, 11, plot.y.label, upright)
    for curve in plot.curves:
        yield from _curve(curve, across, up)


def _curve(curve: Curve, across: _Scale, up: _Scale) -> Iterator[str]:
    xs = across.pixels(curve.xs)
    if curve.band:
        lows, highs = map(up.pixels, curve.band)
        outline = _points(np.r_[xs, xs[::-1]], np.r_[lows, highs[::-1]])
        yield f'<polygon points="{outline}" fill="{curve.colour}" opacity="0.2"/>'
    points = _points(xs, up.pixels(curve.ys))
    if curve.colour is None:
        yield f'<path d="M{points}" fill="none" {_stroke(None)}/>' if points else ""
    else:
        dot = "" if " " in points else f" {points}"  # A round cap makes a dot of a line that has no length.
        yield f'<polyline points="{points}{dot}" fill="none" {_stroke(curve.colour)}/>'
    for x, y in (point.split(",") for point in points.split() if curve.dots):
        yield f'<circle cx="{x}" cy="{y}" r="3" fill="{curve.colour}"/>'


def _points(xs: Floats, ys: Floats) -> str:
    return " ".join(f"{x:.1f},{y:.1f}" for x, y in zip(xs, ys, strict=True) if math.isfinite(x + y))


def _stroke(colour: str | None) -> str:
    if colour is None:
        return 'stroke="currentColor" stroke-dasharray="4 4" opacity="0.6"'
    return f'stroke="{colour}" stroke-width="2" stroke-linejoin="round" stroke-linecap="round"'


def _text(x: float, y: float, words: str, style: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" {style}>{escape(words)}</text>' if words else ""


def _tick(value: float) -> str:
    for unit, size in (("M", 1e6), ("k", 1e3)):
        if abs(value) >= 10 * size:
            return f"{value / size:g}{unit}"
    return f"{value:g}"


def _round_step(least: float) -> float:
    power = 10.0 ** math.floor(math.log10(least))
    return next(power * factor for factor in (1, 2, 2.5, 5, 10) if power * factor >= least * (1 - 1e-9))
