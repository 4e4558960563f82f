"""The planners' queries beside the batch solution: relative and joint covariances are under promise 3 too."""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks import agreement, newest
from driftmap.audit.checks.compare import (
    EXACT_VARIANCE,
    NEAR_M,
    NEAR_RAD,
    Finding,
    framed,
    note_distances,
    note_ratios,
    sigma_ratios,
    turns_rad,
)
from driftmap.audit.observed import Query
from driftmap.audit.solving.problem import UNKNOWN, pose_named
from driftmap.audit.solving.solution import SOLVED_M, Function, Solution
from driftmap.audit.streamed.abstract import frames_in, whole
from driftmap.model import answers
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import local_frame_name

Reply = answers.NearbyJson | answers.PosesJson | answers.JointJson | answers.RelativeJson
_REPLIES: dict[str, type[Reply | newest.Newest]] = {
    "pose": answers.PoseJson,
    "robots": answers.RobotsJson,
    "nearby": answers.NearbyJson,
    "poses": answers.PosesJson,
    "joint": answers.JointJson,
    "relative": answers.RelativeJson,
}


def announce(auditor: Auditor, queries: Sequence[Query]) -> None:
    """Call it before anything is solved, and a streamed solve won't have to be repeated for the queries."""
    auditor.keep(pose for query in queries for pose in _poses_in(query, _reply_of(query)))


def examine_queries(
    auditor: Auditor, queries: Sequence[Query], hints: Sequence[Snapshot] = ()
) -> list[Finding]:
    """One finding each, to be given to `promises.error_bars`."""
    announce(auditor, queries)
    findings, parsed = [], auditor.parsed([query.snapshot for query in queries])
    for query in queries:
        snapshot = None if query.snapshot.body is None else next(parsed)[1]
        finding = _examined(auditor, query, snapshot, hints)
        if snapshot and finding.compared and not finding.near and not auditor.streams(snapshot.evidence):
            auditor.examine(snapshot)  # It may be in a better minimum than the audit has found.
            finding = _examined(auditor, query, snapshot, hints)
        findings.append(finding)
    return findings


def _examined(
    auditor: Auditor, query: Query, snapshot: Snapshot | None, hints: Sequence[Snapshot]
) -> Finding:
    reply, solution = _reply_of(query), None if snapshot is None else auditor.solution(snapshot, hints)
    finding = Finding(reply.robot, reply.noise_scale, compared=False)
    if snapshot is not None and solution is not None and solution.last_step_m <= SOLVED_M:
        finding.compared = True
        if isinstance(reply, newest.Newest):
            newest.note(finding, auditor, query, reply, whole(snapshot), solution)
            return finding
        finding.leeway_m = _leeway_m(reply, snapshot, solution.group.dim)
        _note(finding, query, reply, solution)
        if not finding.faults and finding.near:
            finding.misstated += _misstated(auditor, query, reply, snapshot, solution)
        finding.faults += [
            f"answers a {query.call} query that, beside its snapshot, {difference}"
            for difference in _differences(query, reply, whole(snapshot), solution.group.dim)
        ]
    return finding


def _misstated(
    auditor: Auditor, query: Query, reply: Reply, snapshot: Snapshot, solution: Solution
) -> Iterator[str]:
    """Its protection levels, if it has any. They can't be told from upper bounds on the covariances."""
    if isinstance(reply, answers.PosesJson) or not solution.is_exact:
        return
    if isinstance(reply, answers.NearbyJson):
        places = [f"landmark:{item.id}" for item in reply.landmarks]
        frame, levels = local_frame_name(reply.robot, reply.origin), [x.protection_m for x in reply.landmarks]
    elif isinstance(reply, answers.JointJson):
        places = [*(f"landmark:{n}" for n in reply.landmark_ids), *(f"pose:{n}" for n in reply.pose_ids)]
        frame, levels = reply.frame, [*(reply.protection_m or ())]
    else:
        places, frame, levels = [query.start, query.end], reply.frame, [reply.protection_m]
    if not (stated := [level for level in levels if level is not msgspec.UNSET]):
        return
    protection = auditor.protection(whole(snapshot).evidence, solution)
    rows = protection.positions(
        _variables(places, reply.robot, solution), solution.variables.origin_of(frame)
    )
    if isinstance(reply, answers.RelativeJson):
        places, rows = [" to ".join(places)], rows[solution.group.dim :] - rows[: solution.group.dim]
    if len(stated) != len(places):
        yield f"answers a {query.call} query with {len(stated)} protection levels for {len(places)} items"
        return
    for n, what in protection.misstated(rows, stated, reply.noise_scale):
        yield f"gives {places[n]}, in a {query.call} query in {frame!r}, {what}"


def _variables(places: Sequence[str], robot: int, solution: Solution) -> Ints:
    ids, known = np.array([int(place.partition(":")[2]) for place in places]), solution.variables
    return np.where([x.startswith("pose") for x in places], known.poses(robot, ids), known.landmarks(ids))


def _differences(query: Query, reply: Reply, snapshot: Snapshot, dim: int) -> Iterator[str]:
    if isinstance(reply, answers.JointJson):
        return agreement.of_joint(snapshot, reply, dim)
    if isinstance(reply, answers.RelativeJson):
        places = (place.partition(":") for place in (query.start, query.end))
        return agreement.of_dispute(snapshot, reply.disputed, [int(n) for k, _, n in places if k != "pose"])
    if isinstance(reply, answers.NearbyJson):
        given = answers.estimates_from_json(reply.landmarks)
        return agreement.of_nearby(snapshot, reply.origin, query.within_m, given)
    return iter(())


def _leeway_m(reply: Reply, snapshot: Snapshot, dim: int) -> float:
    """What promise 4 leaves to a difference: 1 cm at its other end, and 1 mrad in the axes of an origin."""
    if isinstance(reply, answers.PosesJson):
        return 0.0
    if isinstance(reply, answers.NearbyJson):
        means = [each.mean for each in reply.landmarks]
    elif reply.frame in frames_in(snapshot):
        return NEAR_M * isinstance(reply, answers.RelativeJson)
    else:
        means = [reply.mean] if isinstance(reply, answers.RelativeJson) else _means_in(reply)
    return NEAR_M + NEAR_RAD * max((float(np.linalg.norm(mean[:dim])) for mean in means), default=0.0)


def _means_in(reply: answers.JointJson) -> list[list[float]]:
    return reply.landmark_means + reply.pose_means


def _reply_of(query: Query) -> Reply | newest.Newest:
    return msgspec.json.decode(query.body, type=_REPLIES[query.call])


def _poses_in(query: Query, reply: Reply | newest.Newest) -> list[tuple[int, int]]:
    if isinstance(reply, newest.Newest):
        named = (((pose.robot, pose.id), pose_named(pose.frame)) for pose in newest.poses_in(reply))
        return [pose for pair in named for pose in pair if pose]
    if isinstance(reply, answers.NearbyJson | answers.PosesJson):
        items = reply.poses if isinstance(reply, answers.PosesJson) else reply.landmarks
        ids = [item.id for item in items] if isinstance(reply, answers.PosesJson) else []
        frames = {item.frame for item in items}
    else:
        places = [place.partition(":") for place in (query.start, query.end)]
        ids = (
            reply.pose_ids
            if isinstance(reply, answers.JointJson)
            else [int(n) for k, _, n in places if k == "pose"]
        )
        frames = {reply.frame}
    return [*((reply.robot, pose) for pose in ids), *filter(None, map(pose_named, frames))]


def _note(finding: Finding, query: Query, reply: Reply, solution: Solution) -> None:
    if isinstance(reply, answers.JointJson):
        _note_joint(finding, reply, solution)
    elif isinstance(reply, answers.RelativeJson):
        _note_relative(finding, query, reply, solution)
    else:
        _note_list(finding, reply, solution)


def _note_list(finding: Finding, reply: answers.NearbyJson | answers.PosesJson, solution: Solution) -> None:
    group, variables = solution.group, solution.variables
    if isinstance(reply, answers.NearbyJson):
        estimates = answers.estimates_from_json(reply.landmarks)
        noun, found, sizes = "nearby landmark", variables.landmarks(estimates.ids), (group.dim, group.dim)
    else:
        estimates = answers.estimates_from_json(reply.poses)
        noun, found, sizes = "pose", variables.poses(reply.robot, estimates.ids), (group.size, group.dof)
    for part in framed(noun, estimates, found, sizes, solution, finding.faults):
        trial = Finding(reply.robot)
        note_ratios(trial, part, solution)
        for _, doubts in trial.doubts:
            solution.sharpen([(int(variable), int(origin)) for _, variable, origin in doubts.tolist()])
        note_distances(finding, part, solution)
        note_ratios(finding, part, solution)


def _note_joint(finding: Finding, reply: answers.JointJson, solution: Solution) -> None:
    landmarks = solution.variables.landmarks(np.array(reply.landmark_ids, dtype=np.int64))
    found = np.r_[landmarks, solution.variables.poses(reply.robot, np.array(reply.pose_ids, dtype=np.int64))]
    origin, dim = _origin(finding, "joint", found, reply.frame, solution), solution.group.dim
    if origin == UNKNOWN or not len(found):
        return
    positions = np.array([mean[:dim] for mean in _means_in(reply)])
    means = solution.means(found, origin)
    gaps = positions - means[:, :dim]
    if reply.pose_ids:
        turns = turns_rad(solution.group, means[len(landmarks) :], np.array(reply.pose_means))
        # Seen from an origin, a heading is a difference of two.
        finding.worst_rad = float(turns.max()) / (2 if finding.leeway_m else 1)
    _note_gaussian(
        finding, "joint", gaps, np.array(reply.covariance), solution.coordinates(found, origin), solution
    )


def _note_relative(finding: Finding, query: Query, reply: answers.RelativeJson, solution: Solution) -> None:
    found = _variables([query.start, query.end], reply.robot, solution)
    origin, dim = _origin(finding, "relative", found, reply.frame, solution), solution.group.dim
    if origin == UNKNOWN:
        return
    start, end = found.tolist()
    own, for_origin = solution.slopes(found, origin)
    functions = [
        ((end, own[1, i]), (start, -own[0, i]), (origin, for_origin[1, i] - for_origin[0, i]))
        for i in range(dim)
    ]
    gap = np.array([reply.mean]) - np.diff(solution.means(found, origin)[:, :dim], axis=0)
    _note_gaussian(finding, "relative", gap, np.array(reply.covariance), functions, solution)


def _origin(finding: Finding, call: str, found: Ints, frame: str, solution: Solution) -> int:
    """The frame's origin; UNKNOWN, and a fault, unless the evidence ties every variable to it."""
    origin = solution.variables.origin_of(frame)
    if origin != UNKNOWN and UNKNOWN not in found and solution.ties.tied(found, origin).all():
        return origin
    finding.faults.append(
        f"answers a {call} query in {frame!r} about things that its evidence doesn't tie to it"
    )
    return UNKNOWN


def _note_gaussian(
    finding: Finding,
    call: str,
    gaps: Floats,
    claimed: Floats,
    functions: Sequence[Function],
    solution: Solution,
) -> None:
    finding.worst_m, finding.worst_at = float(np.linalg.norm(gaps, axis=1).max()), f"{call} mean"
    if claimed.shape != (len(functions),) * 2:
        finding.faults.append(f"answers a {call} query with a covariance of the wrong size")
        return
    ratios = _ratios(claimed, solution.bound_of(functions))
    if len(ratios) and ratios[0] < 1:
        ratios = _ratios(claimed, solution.covariance_of(functions))
    if len(ratios):
        finding.smallest_ratio, finding.smallest_at = float(ratios[0]), f"{call} covariance"
        finding.ratios[call], finding.covariances = np.array([np.prod(ratios ** (1 / len(ratios)))]), 1


def _ratios(claimed: Floats, reference: Floats) -> Floats:
    # The origin, or a variable asked for twice, leaves directions with no variance to fall short of.
    variances, axes = np.linalg.eigh(reference)
    axes = axes[:, variances > max(1e-13 * variances.max(), EXACT_VARIANCE)]
    if not axes.size:
        return np.empty(0)
    return sigma_ratios((axes.T @ claimed @ axes)[None], (axes.T @ reference @ axes)[None])[0]
