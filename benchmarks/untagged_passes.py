"""What one belief costs as passes through one untagged tunnel add up, in space.

    python benchmarks/untagged_passes.py [PASSES ...]

A pass is 180 m at 3 m/s with the noise of `deep`, and has 25 closures to earlier passes. Priors stand in for
the tags at both mouths.
"""

import sys
import time
from collections.abc import Iterator
from itertools import pairwise

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

import numpy as np

from driftmap.engines.registry import warm_up
from driftmap.gaussian.factor import MINE, Claim, Factor, Kind, PoseKey
from driftmap.geometry import GROUPS
from driftmap.outliers.map_graph import MapGraph

GROUP, STEPS, STEP_M, CLOSURES = GROUPS[3], 1200, 0.15, 25


def claims_of(passes: int) -> Iterator[Claim]:
    rng, pins = np.random.default_rng(0), [{0, STEPS} for _ in range(passes)]

    def claim(kind: Kind, a: PoseKey, b: PoseKey, sigma_m: float, sigma_rad: float) -> Claim:
        sigmas = np.repeat([sigma_m, sigma_rad], 3)
        value = GROUP.retract(GROUP.exp(np.eye(1, 6) * STEP_M * (b[1] - a[1])), rng.normal(0, sigmas))
        factor = Factor(a, (b,), value, (), np.empty((0, 3)), np.diag(1 / sigmas), np.zeros(6))
        return Claim((*b, *a), kind, factor)

    for own in range(1, passes):
        for pose in rng.choice(STEPS, CLOSURES, replace=False).tolist():
            peer = int(rng.integers(own))
            pins[own].add(pose)
            pins[peer].add(pose)
            yield claim(Kind.DOUBTFUL, (own, pose), (peer, pose), 0.05, 0.01)
    for own, poses in enumerate(pins):
        yield from (claim(Kind.DOUBTFUL, MINE, (own, end), 0.02, 0.002) for end in (0, STEPS))
        for a, b in pairwise(sorted(poses)):
            yield claim(Kind.PIECE, (own, a), (own, b), 0.0035 * (b - a) ** 0.5, 0.0005 * (b - a) ** 0.5)


if __name__ == "__main__":
    warm_up("clustered")
    for count in map(int, sys.argv[1:] or ["10", "20", "40", "80"]):
        claims, started_s = {x.name: x for x in claims_of(count)}, time.process_time()
        MapGraph(GROUP).belief(claims)
        print(f"{count} passes: {len(claims)} records, {time.process_time() - started_s:.2f} s", flush=True)
