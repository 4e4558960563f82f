"""The three failures that bite at scale, for `clustered` and for textbook belief propagation, as one figure.

Each is a sweep of a built-in scenario, made small enough for many seeds. It prints their tables too.
"""

import argparse
from pathlib import Path

import numpy as np

from driftmap.view.plot import COLOURS, Axis, Curve, Plot, svg
from driftmap.virtual.sweep import Case, Summary, Sweep, summarise, table

ENGINES = {"clustered": "driftmap (clustered)", "loopy": "textbook belief propagation (loopy)"}
SLOW = {"rates.poses_per_s": 5}
FAILURES = {
    "Links flap 30 times a minute": Sweep(
        "flapping", {"robots": 6, "mine.length_m": 450, **SLOW}, cut_off=False
    ),
    "10,000 closures a minute": Sweep(
        "dense-closures",
        {"duration_s": 12, "mine.length_m": 40, "rates.closures_per_min": 950},
        cut_off=False,
    ),
    "A robot is back after 5 minutes": Sweep("rejoin", {"robots": 4, **SLOW}, cut_off=False),
}
SIZE = {"width": 330, "height": 220}


def row_of(title: str, summaries: list[Summary]) -> list[Plot]:
    coverage, errors, traffic = [Curve([0, 100], [0, 100], label="honest error bars")], [], []
    for summary, colour in zip(summaries, COLOURS, strict=False):
        curve, label = summary.calibration["settled"], ENGINES[summary.case.engine]
        band = 100 * curve.lows, 100 * curve.highs
        coverage.append(Curve(100 * curve.levels, 100 * curve.shares, colour, label, band))
        names = "t", "fleet_batch_rms_m", "bytes"
        times_s, gaps_m, sent = np.array([[look[name] for name in names] for look in summary.timeline]).T
        errors.append(Curve(times_s, 1e3 * gaps_m, colour, label))
        traffic.append(Curve(times_s, sent / 1e6, colour, label))
    seconds, percent = Axis("seconds", from_zero=True), (0, 100)
    return [
        Plot(
            title, Axis("stated probability, %", percent), Axis("truth inside, %", percent), coverage, **SIZE
        ),
        Plot("Paths from the central solution", seconds, Axis("mm RMS", (0.01, 1000), True), errors, **SIZE),
        Plot("Radio traffic", seconds, Axis("MB so far", from_zero=True), traffic, **SIZE),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--out", type=Path, default=Path("three-failures.svg"))
    given, plots = parser.parse_args(), []
    for title, sweep in FAILURES.items():
        summaries = summarise(sweep.samples([*map(Case, ENGINES)], range(given.seeds)))
        print(f"\n{title}\n\n{table(summaries)}", flush=True)
        plots += row_of(title, summaries)
    note = f"{given.seeds} seeds; bands are 95% intervals. Measurements stop 30 s before each curve ends."
    given.out.write_text(svg(plots, note, paper=True, columns=3), encoding="utf-8")


if __name__ == "__main__":
    main()
