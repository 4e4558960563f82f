"""A tiny batch solve, which leaves a small audit's kernels in the cache."""

from driftmap.audit.batch import everything, solve
from driftmap.model.measurements import Measurement, Odometry, PosePrior, Sighting


def warm_up() -> None:
    log: list[Measurement] = [
        PosePrior(seq=0, t=0, pose=0, value=[0.0, 0, 0], sigma=[0.1] * 3),
        Odometry(seq=1, t=0, from_=0, to=1, value=[1.0, 0, 0], sigma=[0.1] * 3),
        Sighting(seq=2, t=0, pose=1, landmark=0, value=[2.0, 1.0], sigma=[0.1] * 2),
    ]
    solution = solve(lambda _: log, everything(lambda _: log, [0]))
    solution.landmarks()
    solution.cross(0)
