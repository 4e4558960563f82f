"""`timeline.csv`: a row for each minute of the shift, added up from what each machine saw of it."""

import contextlib
import csv
import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np

from driftmap.model.arrays import Floats

MINUTE_S = 60.0
_BINS_PER_DOUBLING, _ZERO = 32, -1000  # A figure is kept to 1%.
# Each column that is a percentile, with the spread that it is taken from.
PERCENTILES = {
    "memory_p50_mb": ("memory_mb", 50),
    "memory_most_mb": ("memory_mb", 100),
    "disk_p50_mb": ("disk_mb", 50),
    "sums_p50": ("sums", 50),
    "raw_records_p50": ("raw_records", 50),
    "staleness_p50_s": ("staleness_s", 50),
    "staleness_p99_s": ("staleness_s", 99),
    "backlog_most_s": ("backlog_s", 100),
    "acknowledge_p50_ms": ("acknowledge_ms", 50),
    "acknowledge_p99_ms": ("acknowledge_ms", 99),
    "query_p50_ms": ("query_ms", 50),
    "query_p99_ms": ("query_ms", 99),
    "pose_p50_ms": ("pose_ms", 50),
    "pose_p99_ms": ("pose_ms", 99),
}


class Minute(msgspec.Struct):
    """Of one machine or several. A stop may cut it short. Spreads are histograms, so that they add up."""

    number: int  # From 1.
    robots: dict[int, int] = {}  # By machine: those that were running at its end.
    totals: dict[str, float] = {}
    spreads: dict[str, dict[int, int]] = {}
    groups: list[int] = []  # The sizes of the whole fleet's radio groups, largest first.

    def note(self, name: str, value: float) -> None:
        spread = self.spreads.setdefault(name, {})
        place = round(math.log2(value) * _BINS_PER_DOUBLING) if value > 1e-6 else _ZERO
        spread[place] = spread.get(place, 0) + 1

    def add(self, other: "Minute") -> None:
        self.robots, self.groups = self.robots | other.robots, other.groups
        self.totals = {name: self.totals.get(name, 0.0) + total for name, total in other.totals.items()}
        for name, spread in other.spreads.items():
            self.spreads[name] = Counter(self.spreads.get(name)) + Counter(spread)

    def percentile(self, name: str, percent: float) -> float | None:
        if not (spread := self.spreads.get(name)):
            return None
        places = sorted(spread)
        counts = np.cumsum([spread[place] for place in places])
        place = places[np.searchsorted(counts, counts[-1] * percent / 100)]
        return 0.0 if place == _ZERO else float(f"{2 ** (place / _BINS_PER_DOUBLING):.3g}")

    def row(self) -> dict[str, float | None]:
        """CPU and bytes are for one robot and one second of the shift."""
        totals, robot_s = self.totals, self.totals["robot_s"]
        return {
            "minute": self.number,
            "robots": sum(self.robots.values()),
            "speed": round(robot_s / totals["real_robot_s"], 2),
            "measurements": round(totals["measurements"]),
            "cpu_ms": round(1e3 * totals["cpu_s"] / robot_s, 2),
            "harness_cpu_ms": round(1e3 * totals["harness_cpu_s"] / robot_s, 2),
            "sent_bytes": round(totals["sent_bytes"] / robot_s, 1),
            "radio_groups": len(self.groups),
            "largest_group": max(self.groups, default=0),
        } | {column: self.percentile(*taken) for column, taken in PERCENTILES.items()}


class Timeline:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._minutes: dict[int, Minute] = {}
        self._rows: dict[int, dict[str, float | None]] = {}

    def add(self, parts: Iterable[Minute]) -> None:
        """And replaces the file, unless the disk is full."""
        changed = set[int]()
        for part in parts:
            self._minutes.setdefault(part.number, Minute(part.number)).add(part)
            changed.add(part.number)
        self._rows |= {number: self._minutes[number].row() for number in changed}
        if changed:
            partial = self._path.with_name(f".{self._path.name}.partial")
            with contextlib.suppress(OSError):
                with partial.open("w", newline="") as file:
                    writer = csv.DictWriter(file, self._rows[min(changed)], lineterminator="\n")
                    writer.writeheader()
                    writer.writerows(row for _, row in sorted(self._rows.items()))
                partial.replace(self._path)


def columns_in(path: Path) -> dict[str, Floats]:
    """NaN where nothing was seen; no columns if there is no such table."""
    try:
        with path.open(newline="") as file:
            names, *rows = csv.reader(file)
        return dict(zip(names, np.array([[float(x or "nan") for x in row] for row in rows]).T, strict=True))
    except (OSError, ValueError):
        return {}
