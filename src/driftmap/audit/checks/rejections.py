"""Whether an answer rejected the right measurements."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from scipy.special import chdtri

from driftmap.audit.evidence import included_of, rejected_of
from driftmap.audit.solving.problem import UNKNOWN, factors_of
from driftmap.audit.solving.solution import Solution
from driftmap.audit.tables import Kind, Log, Table
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import Evidence
from driftmap.model.ranges import within

# A few honest mistakes are no failure; more than this share of one kind's good measurements is wholesale.
# With no truth, a false measurement that happens to fit looks good, so the share is looser.
_FEW = 5
_SHARE_WITH_TRUTH = 0.05
_SHARE_WITHOUT_TRUTH = 0.25
_SAMPLE = 60
_FITS_PROBABILITY = 0.99

GOOD, GOOD_REJECTED, FALSE, FALSE_REJECTED = range(4)


@dataclass(frozen=True)
class Rejected:
    counts: dict[int, Ints]  # By robot: for each kind, the four counts named above, among those included.
    wholesale: list[str]


def rejected_in(
    evidence: Evidence, logs: Mapping[int, Log], false: Mapping[int, Ints] | None, solution: Solution | None
) -> Rejected:
    """`false` is the truth's `seq`s by robot. A solution excuses rejections of what contradicts it."""
    none = np.empty(0, dtype=np.int64)
    labels = {robot: (false or {}).get(robot, none) for robot in logs}
    counts = {robot: _counts(evidence, log, labels[robot]) for robot, log in logs.items()}
    total = sum(counts.values(), np.zeros((len(Kind), 4), dtype=np.int64))
    share = _SHARE_WITHOUT_TRUTH if false is None else _SHARE_WITH_TRUTH
    wholesale = []
    for kind in Kind:
        good, suspects = total[kind, GOOD], total[kind, GOOD_REJECTED]
        allowed = max(_FEW, share * good)
        if suspects <= allowed or kind is Kind.START:
            continue
        fitting = float(false is not None)  # Where the solution can't tell, go by the truth's labels.
        if solution is not None and (table := _suspects(kind, evidence, logs, labels)):
            fitting = _share_that_fits(kind, table, solution, fitting)
        if fitting * suspects > allowed:
            noun = kind.name.lower().replace("_", " ")
            wholesale.append(f"rejects about {fitting * suspects:.0f} good {noun}s of {good}")
    return Rejected(counts, wholesale)


def _counts(evidence: Evidence, log: Log, false: Ints) -> Ints:
    ranges = included_of(evidence, log.robot)

    def by_kind(seqs: Ints) -> Ints:
        return np.bincount(log.kinds[seqs[within(ranges, seqs) & (seqs < len(log))]], minlength=len(Kind))

    rejected = np.unique(rejected_of(evidence, log.robot))
    all_false, false_rejected = by_kind(false), by_kind(np.intersect1d(rejected, false))
    kinds = np.concatenate([log.kinds[:0], *(log.kinds[first : last + 1] for first, last in ranges)])
    good = np.bincount(kinds, minlength=len(Kind)) - all_false
    return np.column_stack([good, by_kind(rejected) - false_rejected, all_false, false_rejected])


def _suspects(
    kind: Kind, evidence: Evidence, logs: Mapping[int, Log], false: Mapping[int, Ints]
) -> Table | None:
    """An even sample of the rejected measurements that aren't known to be false."""
    tables = [
        table.where(np.isin(table.seq, np.setdiff1d(rejected_of(evidence, robot), false[robot])))
        for robot, log in logs.items()
        if (table := log.tables.get(kind))
    ]
    if not any(tables):
        return None
    joined = Table.joined(tables)
    return joined.where(np.linspace(0, len(joined) - 1, min(_SAMPLE, len(joined))).astype(np.int64))


def _share_that_fits(kind: Kind, table: Table, solution: Solution, untestable: float) -> float:
    """By each measurement's innovation against the solution, which doesn't use it."""
    factors, fits = factors_of(kind, table, solution.variables, solution.centre), []
    for n, (a, b) in enumerate(zip(factors.a.tolist(), factors.b.tolist(), strict=True)):
        if UNKNOWN in (a, b) or not solution.ties.tied(np.array([b]), a)[0]:
            fits.append(untestable)
            continue
        residual, for_a, for_b = (
            x[0] for x in factors.where(slice(n, n + 1)).linearised(solution.group, solution.state)
        )
        predicted = solution.covariance_of([((a, ja), (b, jb)) for ja, jb in zip(for_a, for_b, strict=True)])
        square = residual @ np.linalg.solve(np.eye(len(residual)) + predicted, residual)
        fits.append(float(square <= chdtri(len(residual), 1 - _FITS_PROBABILITY)))
    return float(np.mean(fits))
