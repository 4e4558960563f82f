"""Which measurements an answer claims, and which it ought to."""

import hashlib
from collections.abc import Callable, Collection, Mapping
from dataclasses import replace
from types import MappingProxyType
from typing import TypeVar

import numpy as np

from driftmap.audit.tables import TO_PEERS, Kind, Log
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import Evidence
from driftmap.model.ranges import merged, size_of

LOOK_BACK = 256  # How many of a robot's newest measurements are searched for one that is used.
_NO_RANGES = np.empty((0, 2), dtype=np.int64)
_REMEMBERED = 16

T = TypeVar("T")


def remembering(work: Callable[[Evidence], T]) -> Callable[[Evidence], T]:
    """For the last few objects given. A large fleet's answers mostly share one, with an entry a robot."""
    known: dict[int, tuple[Evidence, T]] = {}

    def remembered(evidence: Evidence) -> T:
        known[id(evidence)] = known.pop(id(evidence)) if id(evidence) in known else (evidence, work(evidence))
        if len(known) > _REMEMBERED:
            del known[next(iter(known))]
        return known[id(evidence)][1]

    return remembered


def included_of(evidence: Evidence, robot: int) -> Ints:
    return merged(evidence.included.get(robot, _NO_RANGES))


def rejected_of(evidence: Evidence, robot: int) -> Ints:
    return evidence.rejected[evidence.rejected[:, 0] == robot, 1]


def tracks_of(evidence: Evidence, robot: int, seqs: Ints, tags: Ints) -> Ints:
    """The landmark that each of a robot's sightings is of. An anonymous track has its own, negative, id."""
    landmarks = tags.copy()
    for row in evidence.anonymous[evidence.anonymous[:, 0] == robot]:
        own = slice(np.searchsorted(seqs, row[1]), np.searchsorted(seqs, row[2], side="right"))
        name = int.from_bytes(hashlib.blake2b(row[3:].tobytes(), digest_size=7).digest())
        landmarks[own][tags[own] == row[3]] = -1 - name
    return landmarks


def redirected(log: Log, evidence: Evidence) -> Log:
    """With the new ids that the evidence gives its peers."""
    if not (peers := dict(evidence.redirected[evidence.redirected[:, 0] == log.robot, 1:].tolist())):
        return log
    tables = dict(log.tables)
    for kind in tables.keys() & TO_PEERS:
        ids = map(peers.get, tables[kind].seq.tolist(), tables[kind].peer.tolist())
        tables[kind] = replace(tables[kind], peer=np.fromiter(ids, np.int64))
    return replace(log, tables=tables)


def own_part(evidence: Evidence, robot: int) -> Evidence:
    rejected = evidence.rejected[evidence.rejected[:, 0] == robot]
    anonymous = evidence.anonymous[evidence.anonymous[:, 0] == robot]
    return Evidence({robot: evidence.included.get(robot, _NO_RANGES)}, rejected, anonymous)


def rows_of(evidence: Evidence) -> Ints:
    """The included ranges, as rows of the robot, the first `seq` and the last."""
    robots = np.repeat(
        np.array(list(evidence.included), np.int64), list(map(len, evidence.included.values()))
    )
    return np.column_stack([robots, np.concatenate([_NO_RANGES, *evidence.included.values()])])


def evidence_from(rows: Ints, rejected: Ints, anonymous: Ints, redirected: Ints, rotations: Ints) -> Evidence:
    """The inverse of `rows_of`."""
    starts = np.flatnonzero(np.diff(rows[:, 0], prepend=-1)).tolist()
    spans = map(slice, starts, [*starts[1:], len(rows)])
    ranges = np.ascontiguousarray(rows[:, 1:])
    included = dict(zip(rows[starts, 0].tolist(), map(ranges.__getitem__, spans), strict=True))
    return Evidence(included, rejected, anonymous, redirected=redirected, rotations=rotations)


def with_newest_rejections(evidence: Evidence) -> Evidence:
    """Enough to judge its completeness and its age."""
    lasts, (robots, seqs) = lasts_of(evidence), evidence.rejected.T
    owners, which = np.unique(robots, return_inverse=True)
    oldest = np.array([lasts.get(owner, 0) for owner in owners.tolist()], dtype=np.int64) - LOOK_BACK
    return Evidence(evidence.included, evidence.rejected[seqs >= oldest[which]])


def lasts_of(evidence: Evidence) -> dict[int, int]:
    """The highest included `seq` of each robot that has one."""
    return {robot: int(ranges.max()) for robot, ranges in sorted(evidence.included.items()) if len(ranges)}


def count_of(evidence: Evidence) -> int:
    return size_of(np.concatenate([_NO_RANGES, *evidence.included.values()]))


def digest_of(evidence: Evidence) -> bytes:
    """Equal for evidence that is written the same."""
    digest = hashlib.blake2b(np.ascontiguousarray(evidence.rejected, dtype=np.int64).tobytes())
    for rows in evidence.anonymous, evidence.redirected, evidence.rotations:
        digest.update(b"|" + rows.tobytes())
    for robot, ranges in sorted(evidence.included.items()):
        if len(ranges):
            digest.update(f"|{robot}:{len(ranges)}|".encode() + ranges.tobytes())
    return digest.digest()


def faults_of(evidence: Evidence, logs: Mapping[int, Log], unlogged: Mapping[int, int]) -> list[str]:
    """What no honest evidence says. `unlogged` is as in `Observations`."""
    faults = []
    for robot, last in lasts_of(evidence).items():
        if size_of(evidence.included[robot]) != size_of(included_of(evidence, robot)):
            faults.append(f"counts some measurements of robot {robot} twice")
        if last >= max(len(logs[robot]), unlogged.get(robot, 0)):
            faults.append(f"includes measurement {last} of robot {robot}, which was never made")
    return faults


def false_redirects(evidence: Evidence, logs: Mapping[int, Log], renamed: Mapping[int, int]) -> list[str]:
    """A closure may follow only a drive that was renamed from the id which it names."""
    faults = []
    for robot, seq, new_id in evidence.redirected.tolist():
        tables = (table for kind, table in logs[robot].tables.items() if kind in TO_PEERS)
        if not any(renamed.get(new_id) in table.peer[table.seq == seq].tolist() for table in tables):
            faults.append(f"redirects robot {robot}'s measurement {seq} to {new_id}, with no such rename")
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


# By robot and seq: the peer that a closure means, if that vehicle had another id when it was posted.
Meant = Mapping[tuple[int, int], int]
ALL_AS_NAMED: Meant = MappingProxyType({})


def lacking(
    evidence: Evidence,
    group: Collection[int],
    acknowledged: Mapping[int, int],
    logs: Mapping[int, Log],
    meant: Meant = ALL_AS_NAMED,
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
                if meant.get((robot, seq), peer) in group and _has_made(logs[peer], pose, acknowledged[peer]):
                    return robot, int(seq)
    return None


def _has_made(log: Log, pose: int, last: int) -> bool:
    at = np.searchsorted(log.pose_ids, pose)
    return bool(at < len(log.pose_ids) and log.pose_ids[at] == pose and log.pose_seqs[at] <= last)
