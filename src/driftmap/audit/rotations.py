"""The rotations of tags that some evidence lists, as measurements of the poses that saw them."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import replace
from itertools import islice

import numpy as np

from driftmap.audit.observed import Logs
from driftmap.audit.solving.problem import pooled, used_of
from driftmap.audit.tables import MINE_POSE, Kind, Log, Table, split_poses
from driftmap.geometry import GROUPS
from driftmap.geometry.tag_poses import Rotation, prior_of
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import MINE_FRAME, Evidence
from driftmap.model.measurements import OfTag, Sighting, Survey


def with_rotations(logs: Mapping[int, Log], evidence: Evidence, read: Logs) -> dict[int, Log]:
    """Each with a table of those in use. One that is no rotation, or has no survey, ties nothing."""
    found = dict(logs)
    if not (seen := _rotations(read, evidence.rotations[:, :2], Sighting)):
        return found
    surveyed, sharing = _surveyed(logs, evidence, read), Counter(x.tag for _, x in seen.values())
    for robot, seq, is_used in evidence.rotations.tolist():
        m, rotation = seen.get((robot, seq), (None, None))
        if is_used and robot in logs and m and rotation and m.landmark in surveyed:
            log, ids = found[robot], np.array([[robot, seq, MINE_POSE, robot, m.pose, 0]]).T
            value, root = prior_of(GROUPS[log.dim], rotation, surveyed[m.landmark], sharing[m.landmark])
            row = Table(
                ids[0], ids[1], ids[2], ids[3], ids[4], value[None], root[None], ids[5], np.array([m.t])
            )
            table = Table.joined([*filter(None, [log.tables.get(Kind.ROTATION)]), row])
            found[robot] = replace(log, tables=log.tables | {Kind.ROTATION: table})
    return found


def tags_of(evidence: Evidence, read: Logs) -> Ints:
    """For each of its rotations; or −1, if that is none."""
    tags = {
        name: m.landmark for name, (m, _) in _rotations(read, evidence.rotations[:, :2], Sighting).items()
    }
    return np.array([tags.get((robot, seq), -1) for robot, seq, _ in evidence.rotations.tolist()], np.int64)


def overlooked(snapshot: Snapshot, logs: Mapping[int, Log], read: Logs) -> list[str]:
    """A fault, if the answer leaves its robot in a local frame that the robot's own sightings would place."""
    robot, evidence, poses = snapshot.robot, snapshot.evidence, snapshot.poses
    local = poses.ids[np.array(poses.frames) != MINE_FRAME] if len(poses.ids) else poses.ids
    if not len(local) or robot not in logs or robot in evidence.rotations[:, 0]:
        return []
    if not (seen := used_of(logs[robot], evidence).get(Kind.POSITION_SIGHTING)):
        return []
    placing = _surveyed(logs, evidence, read).keys() - {
        *snapshot.landmarks.disputed,
        *evidence.anonymous[:, 3],
    }
    seen = seen.where(np.isin(seen.pose, local) & np.isin(seen.target, [*placing]))
    found = _rotations(read, np.column_stack([seen.robot, seen.seq]), Sighting).values()
    return [
        f"leaves pose {m.pose} in a local frame, though tag {x.tag} places it" for m, x in found if x.is_firm
    ][:1]


def rotations_of(surveys: Table, read: Logs) -> list[Rotation]:
    """Those that are firm."""
    stated = _rotations(read, np.column_stack([surveys.robot, surveys.seq]), Survey)
    return [rotation for _, rotation in stated.values() if rotation.is_firm]


def _surveyed(logs: Mapping[int, Log], evidence: Evidence, read: Logs) -> dict[int, Rotation]:
    """By tag."""
    surveys = pooled([used_of(log.outline(), evidence) for log in logs.values()]).get(Kind.SURVEY)
    firm = rotations_of(surveys, read) if surveys else []
    return {each.tag: each for each in sorted(firm, key=Rotation.preference, reverse=True)}


def _rotations(read: Logs, names: Ints, kind: type[OfTag]) -> dict[tuple[int, int], tuple[OfTag, Rotation]]:
    """By robot and seq, of those measurements that are of that kind and give a tag's pose."""
    found = {}
    for robot in np.unique(names[:, 0]).tolist():
        seqs = set(names[names[:, 0] == robot, 1].tolist())
        for m in islice(read(robot), max(seqs) + 1):
            if m.seq in seqs and isinstance(m, kind) and m.model == "pose":
                poses, _, covariances = split_poses([m])
                found[robot, m.seq] = m, Rotation(m.landmark, poses[0], covariances[0])
    return found
