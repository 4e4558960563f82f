"""Everything that the audit finds out about a fleet's final answers."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import Finding
from driftmap.audit.evidence import count_of, digest_of, lacking, remembering
from driftmap.audit.network import Network
from driftmap.audit.observed import Answer
from driftmap.audit.solving.solution import Optimum, Solution
from driftmap.audit.streamed.solution import StreamedSolution
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Ints
from driftmap.model.source import LinkEvent


@dataclass(frozen=True)
class Batch:
    """The summary of one solve."""

    robots: list[int]  # Whose answers it judged.
    measurements: int
    method: str
    cost: float
    fit: float
    last_step_m: float
    # Where covariances were compared with upper bounds: how many were also solved for exactly, and the most
    # that such a bound's sigma was over the exact one.
    sampled: int | None = None
    slack: float | None = None


@dataclass
class Review:
    """By robot. One that gave no answer is in `silent` and in `group_of` only."""

    network: Network
    group_of: dict[int, tuple[int, ...]]
    silent: list[int]
    snapshots: dict[int, Snapshot]
    findings: dict[int, Finding] = field(default_factory=dict)
    optima: dict[int, Optimum] = field(default_factory=dict)
    lacks: dict[int, tuple[int, int]] = field(default_factory=dict)  # A measurement that it should hold.
    wholesale: dict[int, str] = field(default_factory=dict)
    rejection_counts: dict[int, Ints] = field(default_factory=dict)  # Of its own measurements.
    batches: list[Batch] = field(default_factory=list)


def review(
    auditor: Auditor,
    answers: Sequence[Answer],
    acknowledged: Mapping[int, int],
    links: Sequence[LinkEvent] | None,
) -> Review:
    logs = auditor.logs(acknowledged)
    snapshots = {answer.robot: snapshot for answer, snapshot in auditor.parsed(answers)}
    network = Network((answer.robot for answer in answers), links)
    group_of = {robot: group for group in map(tuple, network.groups()) for robot in group}
    result = Review(network, group_of, sorted(group_of.keys() - snapshots.keys()), snapshots)
    work = 0
    for robots in _alike(snapshots):
        evidence = snapshots[robots[0]].evidence
        for group in {group_of[robot] for robot in robots}:
            if lack := lacking(evidence, group, acknowledged, logs):
                result.lacks.update({robot: lack for robot in robots if group_of[robot] == group})
        affordable = not work or work + auditor.work_of(evidence) <= auditor.limits.final_work
        work += auditor.work_of(evidence) * affordable
        solution = _examine(auditor, result, robots) if affordable else None
        rejected = auditor.rejections(evidence, solution, evidence.included if affordable else robots)
        del solution  # The next one needs the memory.
        if rejected.wholesale and affordable:
            result.wholesale.update(dict.fromkeys(robots, rejected.wholesale[0]))
        for owner, counts in rejected.counts.items():
            if owner in robots or owner not in result.rejection_counts:
                result.rejection_counts[owner] = counts
    for robot in snapshots:
        result.findings.setdefault(robot, Finding(robot, compared=False))
    return result


def _alike(snapshots: Mapping[int, Snapshot]) -> list[list[int]]:
    """The robots by their evidence, the most common first."""
    digest, alike = remembering(digest_of), defaultdict(list)
    for robot, snapshot in snapshots.items():
        alike[digest(snapshot.evidence)].append(robot)
    return sorted(alike.values(), key=len, reverse=True)


def _examine(auditor: Auditor, result: Review, robots: list[int]) -> Solution | None:
    snapshots = [result.snapshots[robot] for robot in robots]
    evidence = snapshots[0].evidence
    findings = auditor.examine_alike(snapshots, list(result.snapshots.values()), final=True)
    result.findings.update(zip(robots, findings, strict=True))
    solution = auditor.solution(snapshots[0])
    if solution is not None:
        result.optima.update(dict.fromkeys(robots, solution.optimum()))
        figures = (solution.cost, solution.fit, solution.last_step_m)
        batch = Batch(robots, count_of(evidence), solution.method, *figures)
        if isinstance(solution, StreamedSolution) and solution.sharp.bounds_only:
            batch = replace(batch, sampled=len(solution.sharp.solved), slack=solution.sharp.slack)
        result.batches.append(batch)
    return solution
