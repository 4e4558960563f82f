"""Runs every kernel once, so that robots forked afterwards share the compiled code."""

from io import BytesIO

from msgspec.structs import replace

from driftmap import graph
from driftmap.engines.base import Setup
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.wire.contents import Subject, subject_of
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, Measurement, Odometry, PosePrior, Sighting
from driftmap.model.messages import Change
from driftmap.system.compiling import load_kernels

_POSES, _STEP_M = 100, 0.03  # Enough for the landmarks to hold the last pose.
_TAGS = ((0.0, 2.0), (1.0, -2.0), (3.0, 2.0))


def warm_up() -> None:
    load_kernels([graph.warm_up, _run_two_robots, _fold_a_path])


def warm_up_small() -> None:
    """Folding's kernels take as long to compile as all the rest, and a small run never reaches them."""
    load_kernels([graph.warm_up, _run_two_robots])


def _fold_a_path() -> None:
    engine, ledger = _fed(1), Ledger(GROUPS[2], 0, BytesIO(), fold_from=0)
    records = engine.step(0.0, set()).records + engine.step(60.0, set()).records
    for owner in 1, 2:  # The first gives the map by which the second is folded.
        pieces = [replace(r, owner=owner) for r in records if subject_of(r.topic) == Subject.PIECES]
        ledger.absorb(Change([], pieces))
        ledger.belief()


def _run_two_robots() -> None:
    """They drive the same way, pull a closure, and answer each kind of query."""
    engines = [_fed(robot) for robot in range(2)]
    for now_s in range(8):
        for engine in engines:
            out = engine.step(float(now_s), {0, 1})
            for other in engines:
                other.absorb(Change([], out.records))
            for letter in out.letters:
                engines[letter.recipient].read(letter)
    engines[0].joint([0], [1, 2, 3], None)
    engines[0].poses(0, _POSES, 1)
    engines[0].landmarks()


def _fed(robot: int) -> ClusteredEngine:
    log: list[Measurement] = [PosePrior(seq=0, t=0, pose=0, value=[0.0, 0, 0], sigma=[0.1] * 3)]
    for pose in range(1, _POSES):
        log.append(
            Odometry(seq=len(log), t=0, from_=pose - 1, to=pose, value=[_STEP_M, 0, 0], sigma=[0.01] * 3)
        )
        for tag, (x, y) in enumerate(_TAGS):
            value, sigma = [x - pose * _STEP_M, y], [0.01, 0.01]
            log.append(
                Sighting(
                    seq=len(log), t=0, pose=pose, landmark=tag, value=value, sigma=sigma, model="position"
                )
            )
    if not robot:
        log.append(
            Closure(seq=len(log), t=0, pose=60, peer=1, peer_pose=60, value=[0.01, 0, 0], sigma=[0.5] * 3)
        )
    engine = ClusteredEngine(Setup(robot, 0, {}, lambda first, last: log[first : last + 1]))
    engine.measure(log, 0.0)
    return engine
