"""Compares a shift's counts with their lines in `lines.toml`, which says how a line is read."""

from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from benchmarks.budget.census import Count

GROWTH, NOISE = 0.3, 0.25  # A flat count may rise by this share of itself, or of its line if that is more.


class Limits(msgspec.Struct, forbid_unknown_fields=True):
    items: float | None = None
    bytes: float | None = None


class Line(Limits):
    grows: str = ""  # Why it may.
    rare: bool = False  # So a rise says nothing.
    open: str = ""  # Why the code can't meet it yet.
    today: Limits | None = None  # The ceiling that holds meanwhile.


class Figure(NamedTuple):
    early: float
    late: float


LINES = {
    (section, kind): line
    for section, lines in msgspec.toml.decode(
        Path(__file__).with_name("lines.toml").read_bytes(), type=dict[str, dict[str, Line]]
    ).items()
    for kind, line in lines.items()
}


def figures_of(rounds: Sequence[Counter[Count]]) -> dict[Count, Figure]:
    """The first round, in which the mine is mapped, is left out. Of the rest, each end has two fifths."""
    span = max(round(0.4 * (len(rounds) - 1)), 1)
    ends = rounds[1 : 1 + span], rounds[-span:]
    counts = sorted({count for some in ends for each in some for count in each})
    return {x: Figure(*(sum(each[x] for each in some) / span for some in ends)) for x in counts}


def limit_of(count: Count, limits: Limits | None) -> float | None:
    return getattr(limits, count.unit) if limits else None


def miss_of(count: Count, figure: Figure) -> str:
    """How a count fails its true line, if it does."""
    line, (early, late) = LINES.get(count[:2]), figure
    if not line or (limit := limit_of(count, line)) is None:
        return "has no line"
    if max(figure) > limit:
        return f"is over its line of {limit:,g}"
    if not (line.grows or line.rare) and late - early > max(GROWTH * early, NOISE * limit):
        return "grows"
    return ""


def fault_of(count: Count, figure: Figure) -> str:
    """The same, but the line of an open bug has only its ceiling."""
    if not ((line := LINES.get(count[:2])) and line.open and (ceiling := limit_of(count, line.today))):
        return miss_of(count, figure)
    return f"is over today's ceiling of {ceiling:,g}" if max(figure) > ceiling else ""


def told(faults: Iterable[tuple[Count, Figure, str]]) -> list[str]:
    return [
        f"[{count.section}] {count.kind}, in {count.unit}, {fault}: {early:,.1f} early and {late:,.1f} late"
        for count, (early, late), fault in faults
        if fault
    ]
