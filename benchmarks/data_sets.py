"""Runs every public set with real robot processes over 100 kbps links, and prints Markdown tables.

Run: python benchmarks/data_sets.py DATA_FOLDER [PART_OF_A_NAME ...] [--jobs 4] [--limit 300] [--keep DIR]
Every set gets the same command, `driftmap run PATH`. A log with times is replayed faster than life.
"""

import argparse
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from scipy.special import chdtri

from driftmap.audit import batch
from driftmap.audit.report import Report
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.results import results_in
from driftmap.formats import open_source
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import Estimates

SPEED = 15  # For logs with times. The links are no faster, so this only makes settling harder.


@dataclass(frozen=True)
class PublicSet:
    path: str
    best_cost: float  # The lowest found with GTSAM 4.3, without the closures known or judged to be false.
    timed: bool = False

    @property
    def name(self) -> str:
        return Path(self.path).name.split(".")[0]


SETS = [
    PublicSet("pose2d/intel.g2o", 22.50212),
    PublicSet("pose2d/CSAIL.g2o", 20.20178),  # With its one repeated edge counted once.
    PublicSet("pose2d/MIT.g2o", 20.60347),
    PublicSet("pose2d/kitti_05.g2o", 78.55192),
    PublicSet("pose2d/input_INTEL_g2o.g2o", 107.9191),
    PublicSet("pose2d/manhattanOlson3500.g2o", 73.03943),
    PublicSet("pose2d/city10000.g2o.gz", 255.9937),
    PublicSet("pose3d/smallGrid3D.g2o", 517.9253),
    PublicSet("pose3d/sphere2500.g2o.gz", 675.7010),
    PublicSet("pose3d/parking-garage.g2o.gz", 0.6341924),
    PublicSet("pose3d/cubicle.g2o.gz", 1454.656),
    PublicSet("pose3d/unordered.g2o", 0.05798592),
    PublicSet("landmarks/dlr.g2o.gz", 28428.79),
    PublicSet("landmarks/victoriaPark.txt", 3092.061),
    PublicSet("multi/dgs_4robots", 2.776614),
    PublicSet("multi/dgs_49robots", 30.28747),
    PublicSet("multi/pcm_spoiled_8robots", 160.3633),
    PublicSet("multi/mit_tunnels", 2205.879),
    PublicSet("multi/cosmo/kth_r3_00_d06_d09_d10_wifi.jrl.gz", 1615.019, timed=True),
    PublicSet("multi/cosmo/kth_r3_00_d06_d09_d10_proradio.jrl.gz", 2602.058, timed=True),
    PublicSet("multi/cosmo/kth_r3_01_n01_n04_n05_wifi.jrl.gz", 1280.781, timed=True),
    PublicSet("multi/cosmo/ntu_r3_02_d02_n04_n13_wifi.jrl.gz", 2187.704, timed=True),
    PublicSet("multi/cosmo/ntu_r3_02_d02_n04_n13_proradio.jrl.gz", 2637.529, timed=True),
    PublicSet("multi/MRCLAM_Dataset7", 13868.46, timed=True),
]
SETTLING = (
    *("set", "robots", "promises", "settled, s", "floor, s", "from batch, mm", "mrad", "cost", "best known"),
    *("rejected", "sigma ratio: least", "median", "noise scale", "sent, kB"),
)
TRUTH = (
    *("set", "error, m", "told the outliers, m", "ratio", "coverage", "told, at stated noise"),
    *("false", "precision", "recall"),
)


def run(path: Path, out: Path, *options: str, limit_s: float | None = None) -> Report | None:
    """None if the run left no report within the limit. What it printed is kept beside its folder."""
    command = [sys.executable, "-m", "driftmap", "run", str(path), "--out", str(out), "--overwrite", *options]
    with out.with_suffix(".log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as fleet:
        try:
            fleet.wait(limit_s)
        except subprocess.TimeoutExpired:
            print(f"{out.name} was stopped after {limit_s:g} s", flush=True)
            fleet.terminate()
    return report_in(out)


def report_in(out: Path) -> Report | None:
    file = RunFolder(out).report
    return Report.from_json(file.read_bytes()) if file.exists() else None


def figure(value: float | None, style: str, scale: float = 1.0) -> str:
    return "-" if value is None else format(value * scale, style)


def verdict_of(report: Report) -> str:
    broken = [str(verdict.promise) for verdict in report.promises if verdict.held is False]
    unchecked = [str(verdict.promise) for verdict in report.promises if verdict.held is None]
    if report.held:
        return f"{', '.join(unchecked)} not checked" if unchecked else "held"
    return f"**{', '.join(broken)} broken**" if broken else "**failed**"


def settling_row(public: PublicSet, report: Report | None) -> list[str]:
    if report is None:
        return [public.name, "-", "**no report**", *["-"] * (len(SETTLING) - 3)]
    bars, rejections = report.error_bars, report.rejections
    return [
        public.name,
        str(report.robots),
        verdict_of(report),
        figure(report.settling.settle_s, ".1f"),
        figure(report.settling.floor_s, ".1f"),
        figure(report.accuracy.worst_m, ".2f", 1e3),
        figure(report.accuracy.worst_rad, ".2f", 1e3),
        figure(max((solve.cost for solve in report.batches), default=None), ".6g"),
        f"{public.best_cost:.6g}",
        f"{rejections.good_rejected + rejections.false_rejected} of {rejections.good + rejections.false}",
        figure(bars.smallest_ratio, ".3f"),
        figure(bars.median_ratio, ".2f"),
        figure(bars.noise_scale, ".2f"),
        f"{report.radio.total_bytes / 1e3:,.0f}",
    ]


def scores(paths: dict[int, Estimates], truth: dict[int, dict[int, list[float]]]) -> tuple[float, float]:
    """RMS position error without alignment, and the share of true positions inside their 95% ellipsoid."""
    errors: list[Floats] = []
    covariances: list[Floats] = []
    for robot, poses in paths.items():
        dim = 2 if poses.means.shape[1] == 3 else 3
        known = np.isin(poses.ids, list(truth[robot]))
        true = np.array([truth[robot][pose] for pose in poses.ids[known].tolist()])
        errors.append(poses.means[known, :dim] - true[:, :dim])
        covariances.append(poses.covariances[known, :dim, :dim])
    error = np.concatenate(errors)
    squares = (error * np.linalg.solve(np.concatenate(covariances), error[..., None])[..., 0]).sum(axis=1)
    return float(np.sqrt((error**2).sum(axis=1).mean())), float(np.mean(squares <= chdtri(dim, 0.05)))


def truth_row(public: PublicSet, report: Report, path: Path, out: Path) -> list[str]:
    """The fleet beside a central solve that is told which measurements are false, over the same poses."""
    source = open_source(path)
    truth = source.truth()
    assert truth is not None
    paths = {robot: own.poses for robot, own in results_in(out, None, "")[1].items()}
    told = batch.solve(source.measurements, batch.everything(source.measurements, source.robots, truth.false))
    answered = {
        r: {k: truth.poses[r][k] for k in p.ids.tolist() if k in truth.poses[r]} for r, p in paths.items()
    }
    error_m, coverage = scores(paths, answered)
    told_m, told_coverage = scores({robot: told.poses(robot) for robot in paths}, answered)
    tally = report.rejections
    rejected = tally.good_rejected + tally.false_rejected
    return [
        public.name,
        f"{error_m:.3f}",
        f"{told_m:.3f}",
        f"{error_m / told_m:.3f}",
        f"{coverage:.0%}",
        f"{told_coverage:.0%}",
        str(tally.false or "-"),
        figure(tally.false_rejected / rejected if tally.false and rejected else None, ".0%"),
        figure(tally.false_rejected / tally.false if tally.false else None, ".0%"),
    ]


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(row), "|", flush=True)
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("names", nargs="*", help="run only the sets whose paths hold one of these")
    parser.add_argument("--jobs", type=int, default=1, help="fleets to run at once")
    parser.add_argument("--limit", type=float, help="seconds after which a run is stopped, with no report")
    parser.add_argument("--keep", type=Path, help="leave the runs here, and reuse those that are there")
    arguments = parser.parse_args()
    chosen = [s for s in SETS if any(name in s.path for name in arguments.names or [""])]
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(arguments.jobs) as pool:
        runs = arguments.keep or Path(scratch)
        runs.mkdir(parents=True, exist_ok=True)

        def report_of(public: PublicSet) -> Report | None:
            path, out = arguments.data / public.path, runs / public.name
            speed = str(SPEED if public.timed else 1)
            return report_in(out) or run(path, out, "--speed", speed, limit_s=arguments.limit)

        done = list(zip(chosen, pool.map(report_of, chosen), strict=True))
        print_table(SETTLING, (settling_row(public, report) for public, report in done))
        scored = [(public, report) for public, report in done if report and report.has_truth]
        print_table(TRUTH, (truth_row(s, r, arguments.data / s.path, runs / s.name) for s, r in scored))


if __name__ == "__main__":
    main()
