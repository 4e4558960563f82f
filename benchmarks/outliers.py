"""The judge beside GTSAM's central GNC, on pose graphs with false closures.

    python -m benchmarks.outliers                       # 24 robots in an untagged mine, 10 to 90% false
    python -m benchmarks.outliers DATA/pose2d/intel.g2o --shares 0 0.1 0.5
    python -m benchmarks.outliers DATA/multi/cosmo/*.gz --shares 0

A scenario makes its own false closures. A data set gets them added between random poses, half in runs of 4.
GNC uses a truncated loss at probability 0.99, trusts the odometry, and starts from it. The gap is the RMS
distance from the solution that is told which closures are false; the error is that from the truth, if known.
Times are CPU times, from nothing.
"""

import argparse
import time
from pathlib import Path

import driftmap.graph  # isort: skip  # Limits BLAS threads before NumPy loads.

import gtsam
import numpy as np

from benchmarks.pose_graphs import PoseGraph, pose_graph_of, spoiled
from driftmap.formats import open_source
from driftmap.graph.factor import Kind
from driftmap.graph.judge import decide
from driftmap.graph.problem import Problem
from driftmap.graph.solver import solve
from driftmap.graph.verdict import IN, Verdict
from driftmap.model.arrays import Bools, Floats


def graph_with(name: str, share: float, options: argparse.Namespace) -> PoseGraph:
    if Path(name).exists():
        graph = pose_graph_of(open_source(name))
        return spoiled(graph, share, options.seed) if share else graph
    settings = {"duration_s": options.seconds, "outliers.closures": share, "rates.sightings": 0.01}
    source = open_source(name, robots=options.robots, seed=options.seed, overrides=settings)
    return pose_graph_of(source, every_pose=False)


def judged(problem: Problem) -> tuple[Floats, Bools]:
    verdict = decide(problem, Verdict.blank(problem))
    return verdict.values, verdict.standing == IN


def by_gnc(problem: Problem) -> tuple[Floats, Bools]:
    group, certain = problem.group, ~problem.of_kind(Kind.DOUBTFUL)
    start = Problem(group, [claim for claim, keep in zip(problem.claims, certain, strict=True) if keep])
    flat = group.dim == 2
    order = np.arange(3) if flat else np.roll(np.arange(6), 3)  # GTSAM puts the rotation first in 3D.

    def pose(value: Floats) -> gtsam.Pose2 | gtsam.Pose3:
        return gtsam.Pose2(*value) if flat else gtsam.Pose3(gtsam.Rot3(group.rotation(value)), value[:3])

    graph, values = gtsam.NonlinearFactorGraph(), gtsam.Values()
    for node, value in enumerate(judged(start)[0][1:], 1):
        values.insert(node, pose(value))
    for claim in problem.claims:
        (factor,) = claim.factors
        root, measured = factor.root[:, order], pose(factor.pose_values[0])
        a, b = problem.node[factor.anchor], problem.node[factor.poses[0]]
        noise = gtsam.noiseModel.Gaussian.Information(root.T @ root, False)
        if a == 0:
            graph.add((gtsam.PriorFactorPose2 if flat else gtsam.PriorFactorPose3)(b, measured, noise))
        else:
            graph.add((gtsam.BetweenFactorPose2 if flat else gtsam.BetweenFactorPose3)(a, b, measured, noise))
    settings = gtsam.GncLMParams()
    settings.setKnownInliers(np.flatnonzero(certain).tolist())
    optimiser = gtsam.GncLMOptimizer(graph, values, settings)
    result, found = optimiser.optimize(), problem.blank_values()
    for node in range(1, len(found)):
        found[node, : group.dim] = (result.atPose2 if flat else result.atPose3)(node).translation()
    return found, optimiser.getWeights() > 0.5


def compare(name: str, share: float, options: argparse.Namespace) -> None:
    graph = graph_with(name, share, options)
    problem, dim = Problem(graph.group, graph.claims), graph.group.dim
    false = np.array([claim.name in graph.false for claim in problem.claims])
    good = problem.of_kind(Kind.DOUBTFUL) & ~false
    clean = Problem(graph.group, [claim for claim in graph.claims if claim.name not in graph.false])
    told = solve(problem, judged(clean)[0], ~false).values
    known = [key for key in graph.truth if key in problem.node]
    truth = np.array([graph.truth[key][:dim] for key in known]).reshape(-1, dim)

    def error(values: Floats) -> str:
        return f"{_rms(values[problem.nodes(known), :dim] - truth):.3f} m" if known else "unknown"

    print(
        f"{Path(name).name}: {good.sum()} good and {false.sum()} false closures; error if told {error(told)}"
    )
    for label, method in {"judge": judged, "GNC": by_gnc}.items():
        if label == "GNC" and options.no_gnc:
            continue
        started_s = time.process_time()
        values, kept = method(problem)
        print(
            f"  {label:5}  false kept {(false & kept).sum():4}  good lost {(good & ~kept).sum():4}"
            f"  gap {_rms((values - told)[1:, :dim]):7.3f} m  error {error(values)}"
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
    driftmap.graph.warm_up()
    for input_name in arguments.inputs:
        for false_share in arguments.shares:
            compare(input_name, false_share, arguments)
