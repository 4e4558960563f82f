"""Runs every kernel once, so that robots forked afterwards share the compiled code."""

from msgspec.structs import replace

from driftmap import graph
from driftmap.engines.base import Setup
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.model.measurements import Measurement, Odometry, Sighting


def warm_up() -> None:
    graph.warm_up(folding=True)
    _run_a_robot()


def warm_up_small() -> None:
    graph.warm_up(folding=False)
    _run_a_robot()


def _run_a_robot() -> None:
    log: list[Measurement] = []
    for pose in range(3):
        log.append(Odometry(seq=len(log), t=0, from_=pose, to=pose + 1, value=[1.0, 0, 0], sigma=[0.1] * 3))
        for tag in range(2):
            value, sigma = [2.0 - pose, 4.0 * tag - 2], [0.1, 0.1]
            seen = Sighting(seq=len(log), t=0, pose=pose + 1, landmark=tag, value=value, sigma=sigma)
            log.append(replace(seen, model="position"))
    engine = ClusteredEngine(Setup(0, 0, {}, lambda first, last: log[first : last + 1]))
    engine.measure(log, 0.0)
    engine.joint([0], [1, 2], None)
    engine.landmarks()
