"""One belief gives every answer: a planner's query beside the snapshot of the same belief.

The batch solution judges means and covariances. It knows nothing of conflicts and disputes, which the
snapshot covers, nor of what a reply leaves out. Poses are left to the truth: a snapshot covers a conflict at
them by a loose bound, which a planner's answer may rightly beat.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from driftmap.audit.checks.compare import EXACT_VARIANCE, NEAR_M, sigma_ratios
from driftmap.model import answers
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import Estimates

_LEAST_SHARE = 2 / 3  # Of the snapshot's sigma, which may fairly be 1.5 times what is needed.


def _of_list(snapshot: Snapshot, given: Estimates) -> Iterator[str]:
    for tag, frame, covariance in zip(given.ids.tolist(), given.frames, given.covariances, strict=True):
        yield from _of_one(snapshot.landmarks, tag, frame, covariance)
    differ = np.setxor1d(given.disputed, np.intersect1d(snapshot.landmarks.disputed, given.ids))
    yield from (f"differs on whether landmark {tag} is disputed" for tag in differ)


def of_nearby(snapshot: Snapshot, origin: int, within_m: float, given: Estimates) -> Iterator[str]:
    yield from _of_list(snapshot, given)
    poses, tags = snapshot.poses, snapshot.landmarks
    if not len(tags.ids) or not len(rows := np.flatnonzero(poses.ids == origin)):
        return
    away_m = np.linalg.norm(tags.means - poses.means[rows[0], : tags.means.shape[1]], axis=1)
    is_owed = (away_m < within_m - NEAR_M) & (np.array(tags.frames) == poses.frames[rows[0]])
    for row in np.flatnonzero(is_owed & ~np.isin(tags.ids, given.ids)):
        yield f"leaves out landmark {tags.ids[row]}, which is {away_m[row]:.1f} m from pose {origin}"


def of_joint(snapshot: Snapshot, reply: answers.JointJson, dim: int) -> Iterator[str]:
    covariance = np.array(reply.covariance)
    for n, tag in enumerate(reply.landmark_ids):
        rows = slice(n * dim, (n + 1) * dim)
        yield from _of_one(snapshot.landmarks, tag, reply.frame, covariance[rows, rows])
    yield from of_dispute(snapshot, reply.disputed, reply.landmark_ids)


def of_dispute(snapshot: Snapshot, is_said: bool, tags: Sequence[int]) -> Iterator[str]:
    if is_said != bool(np.isin(tags, snapshot.landmarks.disputed).any()):
        yield f"differs on whether any of landmarks {list(tags)} is disputed"


def _of_one(among: Estimates, name: int, frame: str, covariance: Floats) -> Iterator[str]:
    if (row := int(np.searchsorted(among.ids, name))) == len(among.ids) or among.ids[row] != name:
        return
    if among.frames[row] == frame and (wide := among.covariances[row]).shape == covariance.shape:
        floor = EXACT_VARIANCE * np.eye(len(wide))
        if (ratio := sigma_ratios((covariance + floor)[None], (wide + floor)[None]).min()) < _LEAST_SHARE:
            yield f"gives landmark {name} only {ratio:.3f} of its sigma there"
