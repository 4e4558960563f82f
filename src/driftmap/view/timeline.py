"""The plots of `timeline.csv`, for the live page and the report."""

from pathlib import Path

import numpy as np

from driftmap.fleet.timeline import columns_in
from driftmap.view.plot import COLOURS, Axis, Curve, Plot

# A title, a unit, and the columns with their labels.
_PLOTS = (
    ("Speed", "times real time", {"speed": ""}),
    ("CPU for a robot-second", "ms", {"cpu_ms": "robots", "harness_cpu_ms": "simulator"}),
    ("A robot's memory", "MB", {"memory_p50_mb": "median", "memory_most_mb": "most"}),
    ("Staleness", "s", {"staleness_p50_s": "median", "staleness_p99_s": "p99"}),
    ("Sent in a robot-second", "bytes", {"sent_bytes": ""}),
    ("What a robot holds", "count", {"sums_p50": "sums", "raw_records_p50": "raw records"}),
    ("Radio groups", "count", {"radio_groups": "groups", "largest_group": "robots in the largest"}),
    (
        "Slowest 1% of calls",
        "ms",
        {"acknowledge_p99_ms": "post", "query_p99_ms": "solve", "pose_p99_ms": "pose"},
    ),
)


def timeline_plots(path: Path) -> list[Plot]:
    """None until there are two minutes."""
    columns = columns_in(path)
    if len(minutes := columns.get("minute", np.empty(0))) < 2:
        return []
    return [
        Plot(
            title,
            Axis("minute of the shift", from_zero=True),
            Axis(unit, from_zero=True),
            [
                Curve(minutes, columns[name], colour, labels[name])
                for name, colour in zip(labels, COLOURS, strict=False)
            ],
        )
        for title, unit, labels in _PLOTS
        if labels.keys() <= columns.keys()
    ]
