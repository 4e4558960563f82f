"""Time and memory of real robots on a made-up city the size of the largest public set, and ten times that.

Run: python -m benchmarks.large_graph [POSES ...] [--keep DIR]
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.data_sets import figure, print_table, run
from driftmap.geometry import GROUPS

SIGMAS = np.array([0.02, 0.02, 0.002])
VISITS = 4  # To each crossing, on average. That gives most poses a closure, as in city10000.
SETTLE_S, SETTLE_S_PER_POSE = 20.0, 0.004
HEADER = (
    *("poses", "measurements", "settled, s", "floor, s", "from batch, mm", "rejected"),
    *("CPU per robot, s", "memory per robot, MB", "sent, kB", "audit, s"),
)


def write_city(count: int, path: Path) -> None:
    """A walk on a grid of streets, with a closure to the last visit of each crossing."""
    rng, group, side = np.random.default_rng(0), GROUPS[2], int((count / VISITS) ** 0.5)
    crossing, heading, poses, last_visit, pairs = 0j, 1 + 0j, [], dict[complex, int](), []
    for pose in range(count):
        poses.append([crossing.real, crossing.imag, np.angle(heading)])
        pairs += [(pose - 1, pose)] * (pose > 0) + [(last_visit.get(crossing), pose)] * (
            crossing in last_visit
        )
        last_visit[crossing] = pose
        ways = [heading * turn for turn in (1, 1, 1j, -1j)]
        ways = [
            way for way in ways if all(0 <= x < side for x in ((crossing + way).real, (crossing + way).imag))
        ]
        heading = ways[rng.integers(len(ways))]
        crossing += heading
    ends = np.array(poses)[np.array(pairs).T]
    values = group.retract(group.between(*ends), SIGMAS * rng.normal(size=(len(pairs), 3)))
    information = np.diag(SIGMAS**-2)[np.triu_indices(3)]
    with path.open("w") as file:
        for pair, value in zip(pairs, values.round(6), strict=True):
            print("EDGE_SE2", *pair, *value, *information, file=file)


def row(count: int, runs: Path) -> list[str]:
    write_city(count, path := runs / f"city{count}.g2o")
    report = run(path, runs / f"city{count}", "--settle", str(SETTLE_S + SETTLE_S_PER_POSE * count))
    if report is None:
        return [f"{count:,}", *["-"] * (len(HEADER) - 1)]
    cpu_s, memory_bytes = np.max(list(report.resources.by_robot.values()), axis=0)
    return [
        f"{count:,}",
        f"{report.measurements:,}",
        figure(report.settling.settle_s, ".1f"),
        figure(report.settling.floor_s, ".1f"),
        figure(report.accuracy.worst_m, ".2f", 1e3),
        str(report.rejections.good_rejected),
        f"{cpu_s:.0f}",
        f"{memory_bytes / 1e6:,.0f}",
        f"{report.radio.total_bytes / 1e3:,.0f}",
        f"{report.audit_s:.0f}",
    ]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("poses", type=int, nargs="*", default=[10_000, 100_000])
    parser.add_argument("--keep", type=Path, help="leave the graphs and the runs here")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        (folder := arguments.keep or Path(scratch)).mkdir(parents=True, exist_ok=True)
        print_table(HEADER, [row(count, folder) for count in arguments.poses])
