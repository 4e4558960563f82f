"""How long the audit of a large fleet takes, and whether it catches spoiled answers at that size.

    python benchmarks/audit_scale.py underfold --duration-s 900 --workers 12

No robots run. The answers are the streamed solution, reached from the truth and shaken by a millimetre.
"""

import argparse
import os
import resource
import time
from dataclasses import replace

import driftmap  # noqa: F401  Limits BLAS threads before NumPy loads.

# isort: split
import numpy as np

from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.observed import Answer, Observations
from driftmap.audit.report import audit
from driftmap.audit.table import table
from driftmap.cores import core_count, in_parallel
from driftmap.formats import open_source
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import MINE_FRAME, Estimates, Evidence
from driftmap.model.source import Source, Truth

STARTED_S = time.perf_counter()


def say(text: str) -> None:
    peak_gb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20
    wall_s, cpu_s = time.perf_counter() - STARTED_S, sum(os.times()[:4])
    print(f"{wall_s:7.1f} s {cpu_s:7.0f} CPU s {peak_gb:5.1f} GiB  {text}", flush=True)


def estimates_of(values: dict[int, list[float]]) -> Estimates:
    ids = sorted(values)
    means = np.array([values[n] for n in ids])
    dof = {2: 2, 3: 3, 7: 6}[means.shape[1]]
    return Estimates(np.array(ids), [MINE_FRAME] * len(ids), means, np.tile(np.eye(dof), (len(ids), 1, 1)))


def good_answers(
    source: Source, truth: Truth, evidence: Evidence, workers: int, limits: Limits
) -> list[Snapshot]:
    landmarks = estimates_of(truth.landmarks)
    hints = [Snapshot(r, 1.0, landmarks, estimates_of(truth.poses[r]), evidence) for r in source.robots]
    solution = Auditor(source.measurements, None, say, workers, limits).solution(hints[0], hints)
    assert solution is not None
    say(f"{len(solution.triangle.pivots):,} columns, {len(solution.triangle.values):,} entries")
    rng, landmarks = np.random.default_rng(0), solution.landmarks()
    say("marginals done")

    def shaken(estimates: Estimates) -> Estimates:
        means = estimates.means.copy()
        means[:, :2] += 1e-3 * rng.normal(size=(len(means), 2))
        return replace(estimates, means=means, covariances=estimates.covariances * 1.002)

    def poses_of(hint: Snapshot) -> Estimates:
        kept = solution.poses(hint.robot)
        return kept.where(np.isin(kept.ids, hint.poses.ids))

    return [replace(hint, landmarks=shaken(landmarks), poses=shaken(poses_of(hint))) for hint in hints]


def spoiled(answers: list[Snapshot]) -> list[Snapshot]:
    """One pose of one robot 2 cm off, and every pose's sigma 5% too small."""
    tight = [replace(s, poses=replace(s.poses, covariances=s.poses.covariances * 0.95**2)) for s in answers]
    means = tight[-1].poses.means.copy()
    means[len(means) // 2, 0] += 0.02
    return [*tight[:-1], replace(tight[-1], poses=replace(tight[-1].poses, means=means))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--robots", type=int)
    parser.add_argument("--duration-s", type=float, default=900)
    parser.add_argument("--workers", type=int, default=core_count())
    parser.add_argument("--only", choices=["good", "spoiled", "solve"])
    parser.add_argument("--direct-work", type=float, default=Limits().direct_work, help="for the solve")
    args = parser.parse_args()
    source = open_source(args.scenario, robots=args.robots, overrides={"duration_s": args.duration_s})
    truth, robots = source.truth(), list(source.robots)
    assert truth is not None
    counts = in_parallel(lambda robot: sum(1 for _ in source.measurements(robot)), robots, args.workers)
    lasts = {robot: count - 1 for robot, count in zip(robots, counts, strict=True)}
    rejected = np.array(sorted(truth.false), dtype=np.int64).reshape(-1, 2)
    evidence = Evidence({robot: np.array([[0, last]]) for robot, last in lasts.items()}, rejected)
    good = good_answers(source, truth, evidence, args.workers, Limits(direct_work=args.direct_work))
    for name, snapshots in (("good", good), ("spoiled", spoiled(good))):
        if args.only not in (None, name):
            continue
        bodies = list(in_parallel(Snapshot.to_json, snapshots, args.workers))
        answers = [Answer(robot, 0.0, 0.0, body) for robot, body in zip(robots, bodies, strict=True)]
        say(f"auditing {name} answers of {len(bodies[0]) / 1e6:.2f} MB")
        run = Observations(f"{args.scenario}, {name}", source.measurements, lasts, answers, truth=truth)
        say(table(audit(run, args.workers, say)))
    worker_gb = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 2**20
    print(f"largest worker: {worker_gb:.1f} GiB, with the pages that it shares")


if __name__ == "__main__":
    main()
