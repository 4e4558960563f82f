"""The judge beside GTSAM's central GNC, on pose graphs with false closures.

    python -m benchmarks.outliers                       # 24 robots in an untagged mine, 10 to 90% false
    python -m benchmarks.outliers DATA/pose2d/intel.g2o --shares 0 0.1 0.5
    python -m benchmarks.outliers DATA/multi/cosmo/*.gz --shares 0

A scenario makes its own false closures. A data set gets them added between random poses, half in runs of 4.
GNC uses a truncated loss at probability 0.99, trusts the odometry, and starts from it. The gap is the RMS
distance from the solution that is told which closures are false; the error is that from the truth, if known.
Times are CPU times, from nothing: set OPENBLAS_NUM_THREADS=1.
"""

import argparse
import time
from dataclasses import replace
from pathlib import Path

import gtsam
import numpy as np

from driftmap.formats import open_source
from driftmap.gaussian.factor import MINE, Claim, Kind, PoseKey
from driftmap.geometry import Group
from driftmap.model.arrays import Floats
from driftmap.outliers import warm_up
from driftmap.outliers.map_graph import MapGraph
from tests.outliers.pose_graphs import PoseGraph, pose_graph_of, spoiled


def graph_with(name: str, share: float, options: argparse.Namespace) -> PoseGraph:
    if Path(name).exists():
        graph = pose_graph_of(open_source(name))
        return spoiled(graph, share, options.seed) if share else graph
    settings = {"duration_s": options.seconds, "outliers.closures": share, "rates.sightings": 0.01}
    source = open_source(name, robots=options.robots, seed=options.seed, overrides=settings)
    return pose_graph_of(source, every_pose=False)


def judged(group: Group, claims: list[Claim], keys: list[PoseKey]) -> tuple[Floats, set[Claim]]:
    """Those poses, and the claims that are out."""
    belief = MapGraph(group).belief({claim.name: claim for claim in claims})
    return belief.poses(keys), belief.rejected | belief.waiting


def by_gnc(group: Group, claims: list[Claim], keys: list[PoseKey]) -> tuple[Floats, set[Claim]]:
    certain = [i for i, c in enumerate(claims) if c.kind is not Kind.DOUBTFUL or c.factor.anchor == MINE]
    flat, node = group.dim == 2, {key: number for number, key in enumerate(keys)}
    order = np.arange(3) if flat else np.roll(np.arange(6), 3)  # GTSAM puts the rotation first in 3D.

    def pose(value: Floats) -> gtsam.Pose2 | gtsam.Pose3:
        return gtsam.Pose2(*value) if flat else gtsam.Pose3(gtsam.Rot3(group.rotation(value)), value[:3])

    graph, values = gtsam.NonlinearFactorGraph(), gtsam.Values()
    for number, value in enumerate(judged(group, [claims[i] for i in certain], keys)[0]):
        values.insert(number, pose(value))
    for factor in (claim.factor for claim in claims):
        root, measured, b = factor.root[:, order], pose(factor.pose_values[0]), node[factor.poses[0]]
        noise = gtsam.noiseModel.Gaussian.Information(root.T @ root, False)
        if factor.anchor == MINE:
            graph.add((gtsam.PriorFactorPose2 if flat else gtsam.PriorFactorPose3)(b, measured, noise))
        else:
            between = gtsam.BetweenFactorPose2 if flat else gtsam.BetweenFactorPose3
            graph.add(between(node[factor.anchor], b, measured, noise))
    settings = gtsam.GncLMParams()
    settings.setKnownInliers(certain)
    optimiser = gtsam.GncLMOptimizer(graph, values, settings)
    result = optimiser.optimize()
    found = [(result.atPose2 if flat else result.atPose3)(number).translation() for number in node.values()]
    return np.array(found), {
        c for c, weight in zip(claims, optimiser.getWeights(), strict=True) if weight < 0.5
    }


def compare(name: str, share: float, options: argparse.Namespace) -> None:
    graph = graph_with(name, share, options)
    group, claims, dim = graph.group, graph.claims, graph.group.dim
    keys = sorted({key for claim in claims for key in (claim.factor.anchor, *claim.factor.poses)} - {MINE})
    false = {claim for claim in claims if claim.name in graph.false}
    good = set(graph.closures) - false
    trusted = [replace(c, kind=Kind.TRUSTED) if c in good else c for c in claims if c not in false]
    told = judged(group, trusted, keys)[0][:, :dim]
    known = [at for at, key in enumerate(keys) if key in graph.truth]
    truth = np.array([graph.truth[keys[at]][:dim] for at in known]).reshape(-1, dim)

    def error(values: Floats) -> str:
        return f"{_rms(values[known, :dim] - truth):.3f} m" if known else "unknown"

    print(f"{Path(name).name}: {len(good)} good and {len(false)} false closures; error if told {error(told)}")
    for label, method in {"judge": judged, "GNC": by_gnc}.items():
        if label == "GNC" and options.no_gnc:
            continue
        started_s = time.process_time()
        values, out = method(group, claims, keys)
        print(
            f"  {label:5}  false kept {len(false - out):4}  good lost {len(good & out):4}"
            f"  gap {_rms(values[:, :dim] - told):7.3f} m  error {error(values)}"
            f"  {time.process_time() - started_s:.1f} s",
            flush=True,
        )


def _rms(vectors: Floats) -> float:
    return float(np.sqrt((vectors**2).sum(axis=1).mean()))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("inputs", nargs="*", default=["outliers"], help="scenarios or data sets")
    parser.add_argument("--shares", type=float, nargs="+", default=[0.1, 0.3, 0.5, 0.9])
    parser.add_argument("--robots", type=int, default=24)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-gnc", action="store_true")
    arguments = parser.parse_args()
    warm_up()
    for input_name in arguments.inputs:
        for false_share in arguments.shares:
            compare(input_name, false_share, arguments)
