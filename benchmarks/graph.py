"""What one robot's graph costs at full size: 400 robots in 60 km, each sending a path and a pull every 20 s.

    python -m benchmarks.graph --minutes 15 --check
    python -m benchmarks.graph --minutes 480 --live-minutes 5

The claims are synthetic. The last minutes arrive as they would in a shift, with a belief at intervals; those
before arrive as a backlog, as after a restart. Times are CPU times.
"""

import argparse
import ctypes
import os
import tempfile
import time
from collections import defaultdict
from contextlib import contextmanager

import driftmap.graph  # isort: skip  # Limits BLAS threads before NumPy loads.

import numpy as np
import psutil

from driftmap.geometry import GROUPS
from driftmap.graph.map_graph import MapGraph
from tests.graph.folding_graph import FoldingGraph
from tests.graph.synthetic import Mine, graph_of, map_gap

PIECE_S, BATCH_S, REPLACED = 20, 15, 0.03


class Shift:
    def __init__(self, dim: int, robots: int, minutes: int, survey_m: float, seed: int) -> None:
        side = max(2, round(10 * (robots / 400) ** 0.5))
        self.mine = Mine.grid(GROUPS[dim], side, tunnel_m=476, seed=seed)
        appeal = self.mine.rng.lognormal(sigma=1.2, size=len(self.mine.tunnels))  # A few busy ways.
        pieces = minutes * 60 // PIECE_S
        self.routes = [np.array(self.mine.wander(pieces, appeal), dtype=np.int32) for _ in range(robots)]
        self.start = [self.mine.prior(robot, route[0]) for robot, route in enumerate(self.routes)]
        self.start += self.mine.surveys(survey_m)
        for route in self.routes:  # The generator's own cache fills now, and isn't counted as the graph's.
            for k in range(pieces):
                self.mine.piece(route, k)

    def during(self, start_s: float):
        """Pairs of a claim and whether it replaces an earlier one, for one batch."""
        robots, rng = len(self.routes), self.mine.rng
        for turn in range(start_s * robots // PIECE_S, (start_s + BATCH_S) * robots // PIECE_S):
            k, robot = divmod(turn, robots)
            for make in self.mine.path, self.mine.pull:
                yield make(robot, self.routes[robot], k), False
                if k and rng.random() < REPLACED:
                    yield make(robot, self.routes[robot], int(rng.integers(k))), True


def run(options: argparse.Namespace) -> None:
    driftmap.graph.warm_up()
    shift = Shift(options.dim, options.robots, options.minutes, options.survey_m, options.seed)
    times, kept = defaultdict(list), {claim.name: claim for claim in shift.start}

    @contextmanager
    def timed(name: str, count: int = 1):
        start = time.process_time()
        yield
        times[name].append((time.process_time() - start) * 1e3 / count)

    memory_mb = private_mb()
    with tempfile.TemporaryFile() as shelf:
        graph, backlog_ms = FoldingGraph(shift.mine.group, 0, shelf), 0.0
        feed(graph, [(claim, False) for claim in shift.start])
        live_from_s = max(options.minutes - options.live_minutes, 0) * 60
        for start_s in range(0, options.minutes * 60, BATCH_S):
            claims = list(shift.during(start_s))
            with timed("add", len(claims)):
                feed(graph, claims)
            kept.update((claim.name, claim) for claim, _ in claims if options.check)
            if start_s + BATCH_S <= live_from_s:
                backlog_ms += times["add"].pop() * len(claims)
            if start_s < live_from_s or (start_s + BATCH_S) % options.belief_s:
                continue
            with timed("belief"):
                belief = graph.belief()
            with timed("map"):
                answer = belief.map()
            keys = [(0, 0), *shift.mine.rng.choice(answer.ids, 9).tolist()]
            with timed("covariance of 10 scattered keys"):
                covariance = belief.covariance(keys)
            with timed("shift"):
                belief.shift(keys, covariance[0])
        print(
            f"{len(answer.ids)} landmarks, {len(belief.rejected)} rejected, backlog {backlog_ms / 1e3:.1f} s"
        )
        for name, values in times.items():
            late, mean, most = np.median(values[-5:]), np.mean(values), max(values)
            print(f"{name}: median of the last 5 {late:.4g} ms, mean {mean:.4g}, most {most:.4g}")
        print(f"scratch file {os.fstat(shelf.fileno()).st_size / 1e6:.0f} MB")
    if options.check:
        distance_m, variance = map_gap(answer, unfolded(graph, kept.values()).map())
        print(f"from the unfolded graph: {distance_m * 1e3:.4f} mm, {variance * 100:.4f}% in variance")
    else:
        print(f"private memory {private_mb() - memory_mb:.0f} MB")
        getattr(ctypes.CDLL(None), "malloc_trim", lambda _: None)(0)
        print(f"after returning free heap to the system {private_mb() - memory_mb:.0f} MB")


def private_mb() -> float:
    return psutil.Process().memory_full_info().uss / 1e6


def feed(graph: MapGraph, claims) -> None:
    for claim, replaces in claims:
        if replaces:
            graph.remove(claim)
        graph.add(claim)


def unfolded(graph: MapGraph, claims):
    return graph_of(graph.group, claims).belief()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--minutes", type=int, default=15)
    parser.add_argument("--live-minutes", type=int, default=15)
    parser.add_argument("--belief-s", type=int, default=15, help=f"a multiple of {BATCH_S}")
    parser.add_argument("--robots", type=int, default=400, help="the mine's length is scaled with them")
    parser.add_argument("--dim", type=int, default=2, choices=(2, 3))
    parser.add_argument("--survey-m", type=float, default=500)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--check", action="store_true", help="compare with a graph that folds nothing")
    run(parser.parse_args())
