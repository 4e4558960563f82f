"""`/v1/pose` and `/v1/robots` beside the batch solution and the truth.

Promise 3 always binds them: a frame is rigid, and error bars are no tighter than the batch's and cover both
the batch's pose and the truth. They may rest on an earlier solve, so nothing else is asked of them until the
robot is settled. Then the poses of the robot and of those in its reach must be the newest, and near the
batch's.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import (
    NEAR_RAD,
    Finding,
    Part,
    TrueValues,
    framed,
    misses,
    note_distances,
    note_ratios,
    note_truth,
    sigma_ratios,
    turns_rad,
)
from driftmap.audit.checks.coverage import beyond, chance_of, chances_of
from driftmap.audit.checks.false_anchors import uncontested
from driftmap.audit.evidence import absent_solo, included_of, lasts_of
from driftmap.audit.observed import Query
from driftmap.audit.solving.problem import UNKNOWN
from driftmap.audit.solving.solution import Solution
from driftmap.audit.tables import ANCHORS, Kind
from driftmap.model.answers import LastPoseJson, PoseJson, RobotsJson, Snapshot
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import Estimates, Evidence
from driftmap.model.ranges import merged, ranges_of

Newest = PoseJson | RobotsJson
NEWEST_CALLS = "pose", "robots"
_MOST_SIGMAS = 6.0  # Between a pose and the batch's, by its own error bars.
_EXACT_RAD = NEAR_RAD / _MOST_SIGMAS  # Even a settled heading may be 1 mrad off.
_SUSPECT = 1e-3  # A chance so low is worth a search for false measurements in use.


def poses_in(reply: Newest) -> list[PoseJson] | list[LastPoseJson]:
    return [reply] if isinstance(reply, PoseJson) else reply.robots


def own_basis(auditor: Auditor, before: Evidence, robot: int, pose: int) -> Evidence | None:
    """A peer's word of a pose is evidence too, and rests on all that it had measured by then.

    This is the evidence with that, if a step of the path up to that pose is still on its way.
    """
    last = lasts_of(before)[robot]
    log = auditor.logs({robot: last})[robot]
    more = absent_solo(before, log, int(log.pose_seqs[log.pose_ids > pose].min(initial=last + 1)) - 1)
    more = more[~np.isin(log.kinds[more], ANCHORS)]
    if Kind.ODOMETRY not in log.kinds[more]:
        return None
    truth = auditor.truths([robot])
    false = np.array([seq for x, seq in (truth.false if truth else ()) if x == robot])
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
    early: list[tuple[int, Part]] = []
    for robot, pose in given.items():
        _note_pose(trial := Finding(robot), pose, batch := solution, robot in bound)
        if robot not in (*bound, snapshot.robot) and (trial.faults or trial.smallest_ratio < 1):
            basis = own_basis(auditor, snapshot.evidence, robot, pose.id)
            batch = (basis and auditor.solution(replace(snapshot, evidence=basis))) or solution
        parts = _note_pose(finding, pose, batch, robot in bound)
        if batch is solution:
            (final if robot in bound else early).extend((robot, part) for part in parts)
    if not (truth := auditor.true_values(solution)):
        return
    if final:
        _note_truth(finding, auditor, final, snapshot.evidence, solution, truth)
    for robot, part in early:
        if _misses_alone(part, solution, truth.of(part, robot, solution), truth):
            finding.faults.append(f"misses robot {robot}'s true pose {part.ids[0]}, which the batch covers")


def _misses_alone(part: Part, solution: Solution, true: Floats, truth: TrueValues) -> bool:
    """Whether the pose is far from the truth, though the evidence does not mislead the batch."""
    where = part.variables, part.origin
    batch = replace(part, means=solution.means(*where), covariances=solution.covariances(*where))
    own, batchs = (misses(x, solution, true, truth.two_placed) ** 0.5 for x in (part, batch))
    return bool(np.any((own > _MOST_SIGMAS) & (batchs < _MOST_SIGMAS / 2)))


def _note_truth(
    finding: Finding,
    auditor: Auditor,
    poses: Sequence[tuple[int, Part]],
    evidence: Evidence,
    solution: Solution,
    truth: TrueValues,
) -> None:
    """An uncontested false anchor excuses its level. Any other false measurement excuses its robots."""
    dim, scored = solution.group.dim, [(x, part, truth.of(part, x, solution)) for x, part in poses]
    for _, part, true in scored:
        note_truth(finding, part, solution.group, true)
    squares = [misses(part, solution, true, truth.two_placed) for _, part, true in scored]
    finding.is_newest, finding.chances = True, chances_of(np.concatenate(squares), dim)
    if chance_of(finding.chances, keeps_false=False) > _SUSPECT:
        return
    suspects, squares = auditor.suspects(evidence, solution), [np.empty(0)]
    false = uncontested(auditor, evidence, suspects, solution, truth.two_placed)
    others = [table for kind, table in suspects.false_kept.items() if kind not in ANCHORS]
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
    parts = list(framed("pose", one, found, (group.size, group.dof), solution, finding.faults))
    for part in parts:
        note_ratios(trial := Finding(robot), part, solution)
        if trial.doubts:
            solution.sharpen([(int(found[0]), part.origin)])
        note_ratios(finding, part, solution)
        if is_bound:
            note_distances(finding, part, solution)
        elif found[0] != part.origin and _sigmas_from_batch(part, solution) > _MOST_SIGMAS:
            finding.faults.append(f"puts robot {robot}'s pose {pose.id} far outside its error bars")
    return parts


def _sigmas_from_batch(part: Part, solution: Solution) -> float:
    """By the pose's own error bars, in position or in attitude."""
    dim, batch = solution.group.dim, solution.means(part.variables, part.origin)
    gap, own = (part.means - batch)[:, :dim, None], part.covariances[:, :dim, :dim]
    [turn_rad] = turns_rad(solution.group, batch, part.means)
    widest_rad = np.abs(np.linalg.eigvalsh(part.covariances[0, dim:, dim:])).max() ** 0.5
    return float(max(sigma_ratios(gap @ gap.mT + own, own).max(), turn_rad / max(widest_rad, _EXACT_RAD)))
