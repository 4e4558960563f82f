"""What a belief and its whole map cost, on a made-up mine of sums the size of `underfold`.

    python -m benchmarks.belief [--false N] [--side N]

Times are CPU milliseconds: the median and the least of several tries.
"""

import argparse
import time
import tracemalloc
from dataclasses import replace

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

import numpy as np

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from driftmap.outliers import warm_up
from driftmap.outliers.map_graph import MapGraph
from driftmap.robot.heap import tune_memory
from tests.gaussian.synthetic import Mine, sighted


def claims_of(mine: Mine, false: int) -> list[Claim]:
    """Every tunnel once, and half of them again; 400 robots with a prior each; 30 raw pieces."""
    sums = [claim for i, tunnel in enumerate(mine.tunnels) for claim in mine.sums(tunnel, 18, i)]
    sums += [mine.sums(mine.wander(18), 18, 1000 + i)[0] for i in range(len(sums) // 2)]
    claims = [*sums, *(mine.amendment((6, i), claim) for i, claim in enumerate(sums)), *mine.surveys(500)]
    for robot in range(400):
        route = mine.wander(2)
        claims += [mine.conditional((robot, 0), route[0]), mine.prior(robot, route[0])]
        claims += [mine.conditional((robot, 400), route[5])] if robot < 200 else []
        claims += [mine.path(robot, route, 1)] if robot < 30 else []
        if robot < false:
            tag = int(mine.rng.integers(len(mine.landmarks)))
            misread = sighted(mine.group, (robot, 0), (tag,), np.ones((1, 2)), np.eye(2) * 20)
            claims.append(Claim((7, robot), Kind.DOUBTFUL, misread))
    for tag in mine.rng.choice(len(mine.landmarks), false // 4).tolist():
        survey = sighted(mine.group, MINE, (tag,), mine.landmarks[[tag]] + 5, np.eye(2) * 200)
        claims.append(Claim((8, tag), Kind.DOUBTFUL, survey))
    return claims


def renewed(claim: Claim, rng: np.random.Generator) -> Claim:
    """With other noise: about a third of a sigma in each row."""
    if claim.factor is not None:
        return replace(
            claim,
            factor=replace(
                claim.factor, target=claim.factor.target + rng.normal(size=len(claim.factor.target)) / 3
            ),
        )
    table = claim.table
    assert table is not None
    scale = np.sqrt(table.information[table.pairs[:, 0] == table.pairs[:, 1]])
    return replace(
        claim, table=replace(table, vector=table.vector + scale * rng.normal(size=len(scale)) / 10)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--false", type=int, default=0, help="misread sightings, with a wrong survey for every four"
    )
    parser.add_argument("--tries", type=int, default=9)
    parser.add_argument("--side", type=int, default=11, help="junctions; 11 make 60 km, and 24 make 294")
    options = parser.parse_args()
    tune_memory()  # As a robot does.
    warm_up()
    mine = Mine.grid(GROUPS[2], options.side, 400)
    claims = {claim.name: claim for claim in claims_of(mine, options.false)}
    sums = [name for name, claim in claims.items() if claim.kind is Kind.SUM]
    graph, changes = (
        MapGraph(mine.group),
        {"cold": [], "all sums": sums, "a tenth": sums[::10], "own piece": [(2, 0, 1)]},
    )
    print(f"{len(mine.landmarks)} landmarks, {len(sums)} sums, {len(claims)} claims")
    for case, names in changes.items():
        spent = []
        for _ in range(options.tries):
            graph = graph if names else MapGraph(mine.group)
            changed = claims | {name: renewed(claims[name], mine.rng) for name in names}
            start = time.process_time()
            belief = graph.belief(changed)
            belief.map()
            spent.append(1e3 * (time.process_time() - start))
        print(
            f"{case:10} {np.median(spent):6.1f} {min(spent):6.1f}",
            len(belief.rejected),
            "rejected",
            belief.cold,
        )
    tracemalloc.start()
    graph = MapGraph(mine.group)
    graph.belief(claims).map()
    print("kept {:.1f} MB, peak {:.1f} MB".format(*np.divide(tracemalloc.get_traced_memory(), 1e6)))


if __name__ == "__main__":
    main()
