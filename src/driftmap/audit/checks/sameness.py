"""Whether two answers are the same belief, and whether two logs are the same."""

from collections.abc import Iterable

import numpy as np

from driftmap.audit.checks.compare import sigma_ratios, turns_rad
from driftmap.audit.evidence import included_of
from driftmap.audit.observed import ReadBack
from driftmap.geometry import GROUPS
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import Estimates, Evidence
from driftmap.model.measurements import Measurement

_SAME_M = 1e-4
_SAME_RAD = 1e-4
_SAME_VARIANCE = 1e-3
_ORIGIN_VARIANCE = 1e-14  # Added to both sides, so that a frame's exact origin compares equal to itself.


def same_belief(a: Snapshot, b: Snapshot) -> str | None:
    """None if so, or else the first difference. Poses count only if the two are one robot's answers."""
    return (
        _evidence_difference(a.evidence, b.evidence)
        or _difference("landmark", a.landmarks, b.landmarks)
        or (_difference("pose", a.poses, b.poses) if a.robot == b.robot else None)
    )


def _evidence_difference(a: Evidence, b: Evidence) -> str | None:
    for robot in sorted(a.included.keys() | b.included.keys()):
        if not np.array_equal(included_of(a, robot), included_of(b, robot)):
            return f"other measurements of robot {robot} are included"
    return verdict_difference(a, b)


def verdict_difference(a: Evidence, b: Evidence) -> str | None:
    """Between two evidences that include the same measurements."""
    if differing := {*map(tuple, a.rejected.tolist())} ^ {*map(tuple, b.rejected.tolist())}:
        robot, seq = min(differing)
        return f"other measurements are rejected, such as seq {seq} of robot {robot}"
    if not np.array_equal(np.unique(a.anonymous, axis=0), np.unique(b.anonymous, axis=0)):
        return "other tracks are anonymous"
    return None


def _difference(noun: str, a: Estimates, b: Estimates) -> str | None:
    if not np.array_equal(a.ids, b.ids):
        return f"the {noun}s are not the same ones"
    if len(changed := np.setxor1d(a.disputed, b.disputed)):
        return f"{noun} {changed[0]} is disputed in only one of the answers"
    if not len(a.ids):
        return None
    if a.frames != b.frames or a.means.shape != b.means.shape:
        return f"some {noun}s are in another frame"
    size = a.covariances.shape[1]
    group = GROUPS[size if noun == "landmark" else {3: 2, 6: 3}[size]]
    gaps_m = np.linalg.norm((a.means - b.means)[:, : group.dim], axis=1)
    if not gaps_m.max() <= _SAME_M:
        return f"{noun} {a.ids[gaps_m.argmax()]} moved by {gaps_m.max() * 1e3:.3g} mm"
    if noun == "pose" and not (turns := turns_rad(group, a.means, b.means)).max() <= _SAME_RAD:
        return f"pose {a.ids[turns.argmax()]} turned by {turns.max() * 1e3:.3g} mrad"
    floor = _ORIGIN_VARIANCE * np.eye(size)
    changes = np.abs(sigma_ratios(b.covariances + floor, a.covariances + floor) ** 2 - 1).max(axis=1)
    if not changes.max() <= _SAME_VARIANCE:
        return f"a variance of {noun} {a.ids[changes.argmax()]} changed by {changes.max():.2%}"
    return None


def read_back(
    robot: int, sent: Iterable[Measurement], stored: Iterable[Measurement], acknowledged: int
) -> ReadBack:
    """Compares what was sent, up to the last acknowledged `seq`, with what is stored. Both are in order."""
    count = missing = changed = 0
    stream = iter(stored)
    kept = next(stream, None)
    for measurement in sent:
        if measurement.seq > acknowledged:
            break
        while kept is not None and kept.seq < measurement.seq:
            kept = next(stream, None)
        count += 1
        if kept is None or kept.seq != measurement.seq:
            missing += 1
        elif kept != measurement:
            changed += 1
    return ReadBack(robot, count, missing, changed)
