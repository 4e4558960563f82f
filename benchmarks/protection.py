"""What protection levels cost, on a made-up mine of sums with 900 priors and surveys.

    python -m benchmarks.protection

Times are CPU milliseconds: the median of several tries. A belief's first level also finds every redundancy.
"""

import time
from collections.abc import Callable
from functools import partial

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

import numpy as np

from benchmarks.belief import claims_of
from driftmap.gaussian.factor import MINE
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import position_weights
from driftmap.outliers import warm_up
from driftmap.outliers.belief import Belief
from driftmap.outliers.map_graph import MapGraph
from tests.gaussian.synthetic import Mine

TRIES = 5


def spent_ms(job: Callable[[], object]) -> float:
    start = time.process_time()
    job()
    return 1e3 * (time.process_time() - start)


def levels_m(belief: Belief, tags: list[int]) -> np.ndarray:
    return belief.protection(tags, MINE, np.eye(2 * len(tags)))(position_weights(2, len(tags), 0))


def main() -> None:
    warm_up()
    mine = Mine.grid(GROUPS[2], 11, 400)
    claims = {claim.name: claim for claim in claims_of(mine, 0)}
    near = (
        np.linalg.norm(mine.landmarks - mine.landmarks[len(mine.landmarks) // 2], axis=1).argsort().tolist()
    )
    counts, rows = {"first": 1, "1 tag": 1, "24 tags": 24, "200 tags": 200}, []
    for _ in range(TRIES):
        graph = MapGraph(mine.group)
        solve_ms = spent_ms(lambda graph=graph: graph.belief(claims).map())
        jobs = (partial(levels_m, graph.belief(claims), near[:count]) for count in counts.values())
        rows.append([solve_ms, *map(spent_ms, jobs)])
    print(f"{len(mine.landmarks)} landmarks")
    for name, median_ms in zip(["the belief", *counts], np.median(rows, axis=0), strict=True):
        print(f"{name:10} {median_ms:6.1f}")


if __name__ == "__main__":
    main()
