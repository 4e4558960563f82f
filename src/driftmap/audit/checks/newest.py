"""`/v1/pose` and `/v1/robots` beside the batch solution.

They may rest on an earlier solve, so until the robot is settled their error bars need only be wide enough,
and cover the batch's pose. Then the poses of the robot and of those in its reach must be the newest, and
near the batch's.
"""

from itertools import pairwise

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import Finding, framed, note_distances, note_ratios, sigma_ratios
from driftmap.audit.observed import Query
from driftmap.audit.solving.problem import UNKNOWN
from driftmap.audit.solving.solution import Solution
from driftmap.audit.tables import Kind
from driftmap.model.answers import LastPoseJson, PoseJson, RobotsJson, Snapshot
from driftmap.model.beliefs import Estimates

Newest = PoseJson | RobotsJson
_MOST_SIGMAS = 6.0  # Between a pose and the batch's, by its own error bars.


def poses_in(reply: Newest) -> list[PoseJson] | list[LastPoseJson]:
    return [reply] if isinstance(reply, PoseJson) else reply.robots


def on_other_evidence(auditor: Auditor, snapshot: Snapshot) -> set[int]:
    """The robots whose last pose may rest on more than this evidence uses, so that its batch is no bound.

    A peer's word may come before one of its steps. An earlier solve may have used a prior or survey.
    """
    included, found = snapshot.evidence.included, set()
    logs = auditor.logs({robot: int(ranges.max()) for robot, ranges in included.items()})
    for robot, ranges in included.items():
        gaps = (logs[robot].kinds[last + 1 : first] for (_, last), (first, _) in pairwise(ranges.tolist()))
        if robot != snapshot.robot and any(Kind.ODOMETRY in kinds for kinds in gaps):
            found.add(robot)
    if any(logs[x].kinds[seq] in (Kind.PRIOR, Kind.SURVEY) for x, seq in snapshot.evidence.rejected.tolist()):
        found.add(snapshot.robot)
    return found


def note(finding: Finding, query: Query, reply: Newest, solution: Solution, unjudged: set[int]) -> None:
    group, variables, given = solution.group, solution.variables, {x.robot: x for x in poses_in(reply)}
    bound = (
        [] if query.snapshot.settled_s is None else [x for x in query.peers if variables.pose_count(x) > 1]
    )
    for robot in bound:
        if robot not in given or given[robot].id < variables.pose_ids[robot][-1]:
            finding.faults.append(f"is settled, and its {query.call} query lacks robot {robot}'s newest pose")
    for robot, pose in given.items():
        one = Estimates(np.array([pose.id]), [pose.frame], np.array([pose.mean]), np.array([pose.covariance]))
        if (found := variables.poses(robot, one.ids))[0] == UNKNOWN or robot in unjudged.difference(bound):
            continue  # Word of a pose may come before its measurements.
        faults = finding.faults if robot in bound else []  # A later solve may have untied its frame.
        for part in framed("pose", one, found, (group.size, group.dof), solution, faults):
            note_ratios(trial := Finding(robot), part, solution)
            if trial.doubts:
                solution.sharpen([(int(found[0]), part.origin)])
            note_ratios(finding, part, solution)
            if robot in bound:
                note_distances(finding, part, solution)
            elif found[0] != part.origin:
                gap = (part.means - solution.means(found, part.origin))[:, : group.dim, None]
                if (
                    sigma_ratios(
                        gap @ gap.mT + (own := part.covariances[:, : group.dim, : group.dim]), own
                    ).max()
                    > _MOST_SIGMAS
                ):
                    finding.faults.append(f"puts robot {robot}'s pose {pose.id} far outside its error bars")
