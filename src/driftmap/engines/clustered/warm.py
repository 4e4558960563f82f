"""Runs every kernel once, so that robots forked afterwards share the compiled code."""

from msgspec.structs import replace

from driftmap import outliers
from driftmap.engines.base import Setup
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.sums import warm as sums
from driftmap.model.measurements import Closure, Measurement, Odometry, PosePrior, Sighting
from driftmap.model.messages import Change, Reach, SumNews
from driftmap.system.compiling import load_kernels

_POSES, _STEP_M = 100, 0.03  # Enough for the landmarks to hold the poses.
_TAGS = ((0.0, 2.0), (1.0, -2.0), (3.0, 2.0))


def warm_up() -> None:
    load_kernels(
        [
            outliers.warm_up,
            sums.run_account_coding,
            sums.run_table_coding,
            sums.run_tables,
            sums.run_layout,
            _run_path,
            _run_two_robots,
        ]
    )


def _run_path() -> None:
    """With no prior the path stays raw."""
    engine = _fed(0, [replace(m, seq=m.seq - 1) for m in _log(1)[1:]])
    for now_s in 0.0, 10.0, 20.0:
        engine.step(now_s, Reach({0: 0}, in_sync=True))
    engine.poses(0, _POSES, 1)


def _run_two_robots() -> None:
    """They drive the same way, agree a closure, and answer each kind of query."""
    engines = [_fed(robot, _log(robot)) for robot in range(2)]
    for now_s in range(10):
        for engine in engines:
            out = engine.step(float(now_s), Reach({0: 1, 1: 1}, in_sync=True))
            for other in engines:
                other.absorb(Change([], out.records))
                other.add_sums([SumNews(new.sum, new.version, (new.body,)) for new in out.increments])
            for letter in out.letters:
                engines[letter.recipient].read(letter)
    engines[0].poses(0, _POSES, 1)
    engines[0].joint([0], [50], 60)
    engines[0].landmarks()
    engines[0].evidence()
    engines[0].robots()


def _fed(robot: int, log: list[Measurement]) -> ClusteredEngine:
    engine = ClusteredEngine(Setup(robot, 0, {}, lambda first, last: log[first : last + 1]))
    engine.measure(log, 0.0)
    return engine


def _log(robot: int) -> list[Measurement]:
    log: list[Measurement] = [PosePrior(seq=0, t=0, pose=0, value=[0.0, 0, 0], sigma=[0.02] * 3)]
    for pose in range(1, _POSES):
        step, noise = [_STEP_M, 0, 0], [0.002, 0.002, 0.0005]
        log.append(Odometry(seq=len(log), t=0, from_=pose - 1, to=pose, value=step, sigma=noise))
        for tag, (x, y) in enumerate(_TAGS):
            seen = Sighting(seq=len(log), t=0, pose=pose, landmark=tag, value=[x - pose * _STEP_M, y])
            log.append(replace(seen, sigma=[0.02, 0.02], model="position"))
    closure = Closure(seq=len(log), t=0, pose=60, peer=1, peer_pose=60, value=[0.01, 0, 0], sigma=[0.1] * 3)
    return log if robot else [*log, closure]
