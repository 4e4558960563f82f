"""The audit's three ways to solve one scenario: their CPU time, and how well they agree.

    python benchmarks/audit_methods.py shift untagged tight-closures portal-only levels

The streamed solves start from the plain solution with every position shaken by 3 mm. Times include reading
the measurements and computing the marginals.
"""

import argparse
import time
from dataclasses import replace

import driftmap  # noqa: F401  Limits BLAS threads before NumPy loads.

# isort: split
import numpy as np

from driftmap.audit import batch
from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.streamed.solution import StreamedSolution
from driftmap.formats import open_source
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP, Estimates

RNG = np.random.default_rng(0)
STREAMED = {
    "streamed, closures factorised": Limits(plain_measurements=0, direct_work=2**62),
    "streamed, closures iterated": Limits(plain_measurements=0, direct_work=0),
}


def shaken(estimates: Estimates) -> Estimates:
    means = estimates.means.copy()
    means[:, :2] += 3e-3 * RNG.normal(size=(len(means), 2))
    return replace(estimates, means=means)


def compare(name: str, robots: int | None, duration_s: float | None) -> None:
    source = open_source(name, robots=robots, overrides={"duration_s": duration_s} if duration_s else {})
    logs, truth = source.measurements, source.truth()
    evidence = batch.everything(logs, source.robots, truth.false if truth else ())
    started_s = time.process_time()
    plain = batch.solve(logs, evidence)
    landmarks = plain.landmarks()
    print(
        f"{name}: {len(plain.state):,} variables; plain {time.process_time() - started_s:.1f} s", flush=True
    )
    exact = [Snapshot(r, 1.0, landmarks, plain.poses(r, SNAPSHOT_POSE_STEP), evidence) for r in source.robots]
    hints = [replace(s, landmarks=shaken(s.landmarks), poses=shaken(s.poses)) for s in exact]
    for method, limits in STREAMED.items():
        auditor, started_s = Auditor(logs, limits=limits), time.process_time()
        solution = auditor.solution(hints[0], hints)
        assert isinstance(solution, StreamedSolution)
        solution.landmarks()
        solved_s = time.process_time()
        findings = auditor.examine_alike(exact)
        bounded = np.concatenate([ratios for f in findings for ratios in f.ratios.values()])
        print(
            f"  {method}: {solved_s - started_s:.1f} s + {time.process_time() - solved_s:.1f} s to compare;"
            f" worst {max(f.worst_m for f in findings) * 1e3:.5f} mm;"
            f" plain sigma over streamed: least beyond doubt {min(f.smallest_ratio for f in findings):.5f},"
            f" median {np.median(bounded):.4f}, most {bounded.max():.5f};"
            f" sampled bounds up to {solution.sharp.slack:.4f} of the exact sigma",
            flush=True,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--robots", type=int)
    parser.add_argument("--duration-s", type=float)
    args = parser.parse_args()
    for scenario in args.scenarios:
        compare(scenario, args.robots, args.duration_s)
