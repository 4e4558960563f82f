"""`/v1/pose` and `/v1/robots` beside the batch solution and the truth.

They may rest on an earlier solve, so until the robot is settled their error bars need only be wide enough,
and cover the batch's pose. Then the poses of the robot and of those in its reach must be the newest, and
near the batch's. Their ellipses must then hold the truth, as a final snapshot's must.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import (
    Finding,
    Part,
    TrueValues,
    framed,
    misses,
    note_distances,
    note_ratios,
    note_truth,
    sigma_ratios,
)
from driftmap.audit.checks.coverage import beyond, chance_of, chances_of
from driftmap.audit.checks.protection import Protection
from driftmap.audit.evidence import absent_solo, included_of, lasts_of
from driftmap.audit.observed import Query
from driftmap.audit.solving.problem import UNKNOWN, pooled
from driftmap.audit.solving.solution import Solution
from driftmap.audit.tables import ANCHORS, Kind
from driftmap.model.answers import LastPoseJson, PoseJson, RobotsJson, Snapshot
from driftmap.model.beliefs import Estimates, Evidence
from driftmap.model.ranges import merged, ranges_of

Newest = PoseJson | RobotsJson
_MOST_SIGMAS = 6.0  # Between a pose and the batch's, by its own error bars.
_SUSPECT = 1e-3  # A chance so low is worth a search for false measurements in use.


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
    final: list[tuple[int, Part]] = []
    for robot, pose in given.items():
        _note_pose(trial := Finding(robot), pose, batch := solution, robot in bound)
        is_open = robot not in bound and (trial.faults or trial.smallest_ratio < 1)
        if is_open and robot != snapshot.robot and (basis := own_basis(auditor, snapshot.evidence, robot)):
            batch = auditor.solution(replace(snapshot, evidence=basis)) or solution
        parts = _note_pose(finding, pose, batch, robot in bound)
        final += [(robot, part) for part in parts if robot in bound]
    if final and (truth := auditor.true_values(solution)):
        _note_truth(finding, auditor, final, snapshot.evidence, solution, truth)


def _note_truth(
    finding: Finding,
    auditor: Auditor,
    poses: Sequence[tuple[int, Part]],
    evidence: Evidence,
    solution: Solution,
    truth: TrueValues,
) -> None:
    """A false anchor in use excuses its protection level. Any other excuses the robots that it names."""
    dim, scored = solution.group.dim, [(x, part, truth.of(part, x, solution)) for x, part in poses]
    for _, part, true in scored:
        note_truth(finding, part, solution.group, true)
    squares = [misses(part, solution, true, truth.two_placed) for _, part, true in scored]
    finding.is_newest, finding.chances = True, chances_of(np.concatenate(squares), dim)
    if chance_of(finding.chances, keeps_false=False) > _SUSPECT:
        return
    kept, squares = auditor.suspects(evidence, solution).false_kept, [np.empty(0)]
    false = Protection(solution, pooled([{kind: x for kind, x in kept.items() if kind in ANCHORS}]))
    others = [table for kind, table in kept.items() if kind not in ANCHORS]
    for robot, part, true in scored:
        if not any(robot in table.robot or robot in table.peer for table in others):
            miss = beyond(part.means[:, :dim] - true, false.at(part.variables, part.origin))
            squares.append(misses(part, solution, part.means[:, :dim] - miss, truth.two_placed))
    finding.chances = chances_of(np.concatenate(squares), dim)
    finding.keeps_false = bool(others) or not false.has_all


def _note_pose(
    finding: Finding, pose: PoseJson | LastPoseJson, solution: Solution, is_bound: bool
) -> list[Part]:
    group, robot = solution.group, pose.robot
    one = Estimates(np.array([pose.id]), [pose.frame], np.array([pose.mean]), np.array([pose.covariance]))
    if (found := solution.variables.poses(robot, one.ids))[0] == UNKNOWN:
        return []  # Word of a pose may come before its measurements.
    faults = finding.faults if is_bound else []  # A later solve may have untied its frame.
    parts = list(framed("pose", one, found, (group.size, group.dof), solution, faults))
    for part in parts:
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
    return parts
