"""Runs every kernel once, so that robots forked afterwards share the compiled code."""

from io import BytesIO

from msgspec.structs import replace

from driftmap import graph
from driftmap.engines.base import Setup
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.ledger import Ledger
from driftmap.engines.clustered.wire.contents import Subject, subject_of
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Measurement, Odometry, Sighting
from driftmap.model.messages import Change

_FOLDED_POSES = 100  # Enough for the landmarks to hold the last.


def warm_up() -> None:
    warm_up_small()
    _fold_a_path()


def warm_up_small() -> None:
    """Folding's kernels take as long to compile as all the rest, and a small run never reaches them."""
    graph.warm_up()
    engine = _robot_after(3)
    engine.joint([0], [1, 2], None)
    engine.landmarks()


def _fold_a_path() -> None:
    engine, ledger = _robot_after(_FOLDED_POSES), Ledger(GROUPS[2], 0, BytesIO(), fold_from=0)
    records = engine.step(0.0, set()).records + engine.step(60.0, set()).records
    for owner in 1, 2:  # The first gives the map by which the second is folded.
        pieces = [replace(r, owner=owner) for r in records if subject_of(r.topic) == Subject.PIECES]
        ledger.absorb(Change([], pieces))
        ledger.belief()


def _robot_after(poses: int) -> ClusteredEngine:
    log: list[Measurement] = []
    for pose in range(poses):
        log.append(Odometry(seq=len(log), t=0, from_=pose, to=pose + 1, value=[0.1, 0, 0], sigma=[0.003] * 3))
        for tag in range(2):
            value, sigma = [2.0 - pose / 10, 4.0 * tag - 2], [0.02, 0.02]
            seen = Sighting(seq=len(log), t=0, pose=pose + 1, landmark=tag, value=value, sigma=sigma)
            log.append(replace(seen, model="position"))
    engine = ClusteredEngine(Setup(0, 0, {}, lambda first, last: log[first : last + 1]))
    engine.measure(log, 0.0)
    return engine
