"""`/v1/pose` and `/v1/robots` beside the batch solution.

They may rest on an earlier solve, so until the robot is settled their error bars need only be wide enough,
and cover the batch's pose. Then the poses of the robot and of those in its reach must be the newest, and
near the batch's.
"""

from dataclasses import replace

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import Finding, framed, note_distances, note_ratios, sigma_ratios
from driftmap.audit.evidence import absent_solo, included_of, lasts_of
from driftmap.audit.observed import Query
from driftmap.audit.solving.problem import UNKNOWN
from driftmap.audit.solving.solution import Solution
from driftmap.audit.tables import Kind
from driftmap.model.answers import LastPoseJson, PoseJson, RobotsJson, Snapshot
from driftmap.model.beliefs import Estimates, Evidence
from driftmap.model.ranges import merged, ranges_of

Newest = PoseJson | RobotsJson
_MOST_SIGMAS = 6.0  # Between a pose and the batch's, by its own error bars.


def poses_in(reply: Newest) -> list[PoseJson] | list[LastPoseJson]:
    return [reply] if isinstance(reply, PoseJson) else reply.robots


def own_basis(auditor: Auditor, before: Evidence, robot: int) -> Evidence | None:
    """A peer's word rests on its whole path. This is the evidence with that, if a part is on its way."""
    truth, last = auditor.truths([robot]), lasts_of(before)[robot]
    false = np.array([seq for x, seq in (truth.false if truth else ()) if x == robot])
    log = auditor.logs({robot: last})[robot]
    more = absent_solo(before, log, last)
    more = more[~np.isin(log.kinds[more], [Kind.PRIOR, Kind.SURVEY])]
    if Kind.ODOMETRY not in log.kinds[more]:
        return None
    rejected = np.insert(more[np.isin(more, false), None], 0, robot, axis=1)
    included = before.included | {robot: merged(np.vstack([included_of(before, robot), ranges_of(more)]))}
    rejected = np.unique(np.vstack([before.rejected, rejected]), axis=0)
    return replace(before, included=included, rejected=rejected)


def note(
    finding: Finding, auditor: Auditor, query: Query, reply: Newest, snapshot: Snapshot, solution: Solution
) -> None:
    variables, given = solution.variables, {x.robot: x for x in poses_in(reply)}
    bound = (
        [] if query.snapshot.settled_s is None else [x for x in query.peers if variables.pose_count(x) > 1]
    )
    for robot in bound:
        if robot not in given or given[robot].id < variables.pose_ids[robot][-1]:
            finding.faults.append(f"is settled, and its {query.call} query lacks robot {robot}'s newest pose")
    for robot, pose in given.items():
        _note_pose(trial := Finding(robot), pose, batch := solution, robot in bound)
        is_open = robot not in bound and (trial.faults or trial.smallest_ratio < 1)
        if is_open and robot != snapshot.robot and (basis := own_basis(auditor, snapshot.evidence, robot)):
            batch = auditor.solution(replace(snapshot, evidence=basis)) or solution
        _note_pose(finding, pose, batch, robot in bound)


def _note_pose(finding: Finding, pose: PoseJson | LastPoseJson, solution: Solution, is_bound: bool) -> None:
    group, robot = solution.group, pose.robot
    one = Estimates(np.array([pose.id]), [pose.frame], np.array([pose.mean]), np.array([pose.covariance]))
    if (found := solution.variables.poses(robot, one.ids))[0] == UNKNOWN:
        return  # Word of a pose may come before its measurements.
    faults = finding.faults if is_bound else []  # A later solve may have untied its frame.
    for part in framed("pose", one, found, (group.size, group.dof), solution, faults):
        note_ratios(trial := Finding(robot), part, solution)
        if trial.doubts:
            solution.sharpen([(int(found[0]), part.origin)])
        note_ratios(finding, part, solution)
        if is_bound:
            note_distances(finding, part, solution)
        elif found[0] != part.origin:
            gap = (part.means - solution.means(found, part.origin))[:, : group.dim, None]
            own = part.covariances[:, : group.dim, : group.dim]
            if sigma_ratios(gap @ gap.mT + own, own).max() > _MOST_SIGMAS:
                finding.faults.append(f"puts robot {robot}'s pose {pose.id} far outside its error bars")
