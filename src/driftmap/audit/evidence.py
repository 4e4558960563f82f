"""Which measurements an answer claims, and which it ought to."""

import hashlib
from collections.abc import Collection, Mapping

import numpy as np

from driftmap.audit.tables import TO_PEERS, Kind, Log
from driftmap.model.arrays import Bools, Ints
from driftmap.model.beliefs import Evidence
from driftmap.model.ranges import merged, size_of

_NO_RANGES = np.empty((0, 2), dtype=np.int64)


def included_of(evidence: Evidence, robot: int) -> Ints:
    return merged(evidence.included.get(robot, _NO_RANGES))


def rejected_of(evidence: Evidence, robot: int) -> Ints:
    return evidence.rejected[evidence.rejected[:, 0] == robot, 1]


def within(ranges: Ints, seqs: Ints) -> Bools:
    """Which of `seqs` lie in the merged `ranges`."""
    return np.searchsorted(ranges[:, 0], seqs, side="right") > np.searchsorted(ranges[:, 1], seqs)


def lasts_of(evidence: Evidence) -> dict[int, int]:
    """The highest included `seq` of each robot that has one."""
    return {robot: int(ranges.max()) for robot, ranges in sorted(evidence.included.items()) if len(ranges)}


def count_of(evidence: Evidence) -> int:
    return sum(size_of(ranges) for ranges in evidence.included.values())


def digest_of(evidence: Evidence) -> bytes:
    """Equal for evidence that is written the same."""
    digest = hashlib.blake2b(np.ascontiguousarray(evidence.rejected, dtype=np.int64).tobytes())
    for robot, ranges in sorted(evidence.included.items()):
        if len(ranges):
            digest.update(f"|{robot}:{len(ranges)}|".encode() + ranges.tobytes())
    return digest.digest()


def faults_of(evidence: Evidence, logs: Mapping[int, Log]) -> list[str]:
    """What no honest evidence says."""
    faults = []
    for robot, last in lasts_of(evidence).items():
        if size_of(evidence.included[robot]) != size_of(included_of(evidence, robot)):
            faults.append(f"counts some measurements of robot {robot} twice")
        if last >= len(logs[robot]):
            faults.append(f"includes measurement {last} of robot {robot}, which was never made")
    return faults


def absent(evidence: Evidence, robot: int, last: int) -> Ints:
    """The `seq`s up to `last` that the evidence doesn't include."""
    ranges = included_of(evidence, robot)
    starts = np.r_[0, ranges[:, 1] + 1]
    lengths = np.maximum(np.minimum(np.r_[ranges[:, 0], last + 1], last + 1) - starts, 0)
    return np.repeat(starts - (np.cumsum(lengths) - lengths), lengths) + np.arange(lengths.sum())


def absent_solo(evidence: Evidence, log: Log, last: int) -> Ints:
    """Like `absent`, but only measurements that need no other robot."""
    seqs = absent(evidence, log.robot, min(last, len(log) - 1))
    return seqs[~np.isin(log.kinds[seqs], (Kind.START, *TO_PEERS))]


def lacking(
    evidence: Evidence, group: Collection[int], acknowledged: Mapping[int, int], logs: Mapping[int, Log]
) -> tuple[int, int] | None:
    """A `(robot, seq)` of the group that the evidence should hold and doesn't, if there is one.

    A closure or peer sighting is excused if its peer is outside the group, or has yet to make that pose.
    """
    for robot in group:
        log = logs[robot]
        seqs = absent(evidence, robot, min(acknowledged[robot], len(log) - 1))
        if not len(seqs):
            continue
        solo = absent_solo(evidence, log, acknowledged[robot])
        if len(solo):
            return robot, int(solo[0])
        for table in (log.tables[kind] for kind in TO_PEERS if kind in log.tables):
            waiting = table.where(np.isin(table.seq, seqs) & np.isin(table.peer, list(group)))
            for seq, peer, pose in zip(waiting.seq, waiting.peer.tolist(), waiting.target, strict=True):
                if _has_made(logs[peer], pose, acknowledged[peer]):
                    return robot, int(seq)
    return None


def _has_made(log: Log, pose: int, last: int) -> bool:
    at = np.searchsorted(log.pose_ids, pose)
    return bool(at < len(log.pose_ids) and log.pose_ids[at] == pose and log.pose_seqs[at] <= last)
