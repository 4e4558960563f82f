"""Whether an answer rejected the right measurements."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np
from scipy.special import chdtri

from driftmap.audit.checks.contests import gaps_m
from driftmap.audit.checks.protection import MOST_RATIO, Protection
from driftmap.audit.checks.residuals import CONTRADICTED, FITS, gate, innovations, residuals
from driftmap.audit.repeats import once
from driftmap.audit.solving.problem import MINE, UNKNOWN, factors_of
from driftmap.audit.solving.solution import Solution
from driftmap.audit.suspects import FALSE, FALSE_REJECTED, GOOD, GOOD_REJECTED, Suspects
from driftmap.audit.tables import ANCHORS, NOUNS, SIGHTINGS, Kind, Table
from driftmap.geometry import Group
from driftmap.geometry.fixes import fix_residual, is_fix
from driftmap.model.arrays import Bools, Ints
from driftmap.model.beliefs import Evidence
from driftmap.model.source import Truth

# A few honest mistakes are no failure; more than this share of one kind's good measurements is wholesale.
# With no truth, a false measurement that happens to fit looks good, so the share is looser.
_FEW = 5
_SHARE_WITH_TRUTH = 0.05
_SHARE_WITHOUT_TRUTH = 0.25
_SHARE_IF_PLAINLY_GOOD = 0.01  # With a truth, where the solution bears out most of those that are rejected.
_SAMPLE = 60
_TRUE = 1e-3  # An anchor whose error from the truth is rarer than this may fairly be taken for false.


@dataclass(frozen=True)
class RejectedSurvey:
    robot: int
    seq: int
    landmark: int
    value: list[float]
    residual_m: float | None  # From the solution's landmark; None if that isn't in the mine's frame.
    false: bool | None  # By the truth, if there is one.


def wholesale(suspects: Suspects, solution: Solution, has_truth: bool, disputed: Ints) -> Iterator[str]:
    """A rejected measurement that contradicts the solution doesn't count as good."""
    total = _total(suspects)
    for kind, table in suspects.good_aside.items():
        good, rejected = total[kind, GOOD], total[kind, GOOD_REJECTED]
        allowed = max(_FEW, (_SHARE_WITH_TRUTH if has_truth else _SHARE_WITHOUT_TRUTH) * good)
        plainly_allowed = max(_FEW, _SHARE_IF_PLAINLY_GOOD * good) if has_truth else allowed
        if rejected <= plainly_allowed:
            continue
        sample = table.where(np.linspace(0, len(table) - 1, min(_SAMPLE, len(table))).astype(np.int64))
        squares = innovations(kind, sample, solution)
        # Where the solution can't tell, go by the truth's labels.
        labelled = has_truth & ~(np.isin(sample.target, disputed) & (kind in SIGHTINGS))
        labelled |= residuals(kind, sample, solution.outermost()) <= gate(table, FITS)
        fitting = np.where(np.isnan(squares), labelled, squares <= gate(table, FITS)).mean() * rejected
        borne = (squares <= gate(table, FITS)).mean()
        if fitting > allowed or (borne > 0.5 and borne * rejected > plainly_allowed):
            yield f"rejects about {fitting:.0f} good {NOUNS[kind]}s of {good}"


def true_anchors(
    suspects: Suspects,
    solution: Solution,
    truth: Truth | None,
    disputed: Ints,
    false: Protection,
    steps: Protection,
) -> Iterator[str]:
    """Rejected surveys and priors that agree with the truth or, where that is unknown, with the solution.

    The map rests on so few that none may go, even if biased odometry disagrees with it. There is no telling
    only where the `false` anchors in use could have moved the map that far, and are no fewer. False `steps`
    that no tag spans count as one such anchor. Error bars must then cover the loser: see `false_anchors`.
    """
    tables = true_losers(suspects, disputed)
    reached = {
        k: np.vstack([reached_by(false, k, x, solution), reached_by(steps, k, x, solution).any(axis=0)])
        for k, x in tables.items()
    }
    losers = sum(each.sum(axis=1) for each in reached.values())  # By false anchor.
    for kind, aside in tables.items():
        winners, lost = reached[kind].sum(axis=0), (reached[kind].T * losers).max(axis=1, initial=0)
        table = aside.where((winners == 0) | (winners < lost))
        errors = _from_truth(kind, table, solution.group, truth)
        true, unknown = errors <= gate(table, _TRUE), np.flatnonzero(np.isnan(errors))[:_SAMPLE]
        true[unknown] = innovations(kind, table.where(unknown), solution) <= gate(table, FITS)
        if kind is Kind.PRIOR:
            for robot, pose in zip(table.robot[true], table.target[true], strict=True):
                yield f"rejects the true prior on pose {pose} of robot {robot}"
            continue
        for each in _surveys(table.where(true), solution, False):
            away = "" if each.residual_m is None else f", and ends {each.residual_m:.3g} m from it"
            yield f"rejects the true survey of tag {each.landmark}{away}"


def one_against_one(suspects: Suspects, used: dict[Kind, Table], solution: Solution) -> Iterator[Table]:
    """Each true survey with a false one, if they are a local frame's only anchors and can't both be right.

    The same logs come from a world in which the other is true, and one point alone would place nothing.
    """
    kinds = suspects.good_aside, suspects.false_aside, used
    if not all(x.get(Kind.SURVEY) for x in kinds[:2]):
        return
    parts = [once(Kind.SURVEY, table) for x in kinds if (table := x.get(Kind.SURVEY))]
    surveys, part = Table.joined(parts), np.arange(len(parts)).repeat([*map(len, parts)])
    found, dim, ties = solution.variables.landmarks(surveys.target), solution.group.dim, solution.ties
    priors = filter(None, (x.get(Kind.PRIOR) for x in kinds))
    poses = (factors_of(Kind.PRIOR, x, solution.variables, solution.centre).b for x in priors)
    held = np.concatenate([[MINE], *(ties.origins[x[x != UNKNOWN]] for x in poses)])
    for origin in np.setdiff1d(ties.first_origins()[found[(found != UNKNOWN) & (part == 0)]], held):
        pair = np.flatnonzero((found != UNKNOWN) & ties.tied(found, origin))
        if part[pair].tolist() != [0, 1] or found[pair[0]] == found[pair[1]]:
            continue
        gap = np.subtract(*solution.means(found[pair], origin)[:, :dim])
        stated, slope = np.subtract(*surveys.value[pair]), np.append(gap, -gap) / np.linalg.norm(gap)
        own = np.linalg.pinv(surveys.root[pair], rtol=0).mT @ stated / np.linalg.norm(stated)
        variance = slope @ solution.joint(found[pair], origin) @ slope + np.square(own).sum()
        if (np.linalg.norm(gap) - np.linalg.norm(stated)) ** 2 > variance * chdtri(1, _TRUE):
            yield surveys.where(pair)


def true_losers(suspects: Suspects, two_placed: Ints) -> dict[Kind, Table]:
    """The good priors and surveys that are set aside, but for surveys of those tags."""
    return {
        kind: once(kind, table.where(~np.isin(table.target, two_placed) | (kind is Kind.PRIOR)))
        for kind in ANCHORS
        if (table := suspects.good_aside.get(kind))
    }


def reached_by(false: Protection, kind: Kind, anchors: Table, solution: Solution) -> Bools:
    """By false anchor, and by one of these: whether the solution misfits it, but within the level."""
    factors = factors_of(kind, anchors, solution.variables, solution.centre)
    misses_m, [levels_m] = gaps_m(factors, solution), false.each_m(false.positions(factors.b.clip(0), MINE))
    reached: Bools = np.isfinite(misses_m) & (misses_m <= MOST_RATIO * levels_m)
    some = np.flatnonzero(reached.any(axis=0))
    reached[:, some] &= innovations(kind, anchors.where(some), solution) > gate(anchors, FITS)
    return reached


def is_contested(suspects: Suspects) -> bool:
    """Whether as many anchors are rejected as used. Error bars must then cover both sides."""
    total = _total(suspects)[list(ANCHORS)].sum(axis=0)
    rejected = total[GOOD_REJECTED] + total[FALSE_REJECTED]
    return bool(0 < total[GOOD] + total[FALSE] - rejected <= rejected)


def rejected_surveys(suspects: Suspects, solution: Solution, has_truth: bool) -> list[RejectedSurvey]:
    labelled = (suspects.good_aside, False if has_truth else None), (suspects.false_aside, True)
    tables = [
        (once(Kind.SURVEY, some[Kind.SURVEY]), false) for some, false in labelled if Kind.SURVEY in some
    ]
    return [each for table, false in tables for each in _surveys(table, solution, false)]


def good_evidence(evidence: Evidence, suspects: Suspects, two_placed: Ints) -> Evidence:
    """Without the false measurements that it keeps, and with the good ones that they may have driven out.

    Those come back only if they outnumber the false ones, and not for a tag that has been in two places.
    """
    false = _names(suspects.false_kept)
    good = _names(
        {
            kind: table.where(~np.isin(table.target, two_placed)) if kind in SIGHTINGS else table
            for kind, table in suspects.good_aside.items()
        }
    )
    rejected = set(map(tuple, evidence.rejected.tolist())) | false
    if len(good) > max(_FEW, len(false)):
        rejected -= good
    pairs = np.array(sorted(rejected), dtype=np.int64).reshape(-1, 2)
    return Evidence(evidence.included, pairs, evidence.anonymous, rotations=evidence.rotations)


def kept_false(suspects: Suspects, solution: Solution, uses_them: bool) -> Iterator[str]:
    """The false measurements in use that `solution` contradicts.

    If it `uses_them` itself, it has given way to them, so that their residuals understate the contradiction.
    """
    for kind, table in suspects.false_kept.items():
        limit = gate(table, CONTRADICTED) * max(solution.fit, 1.0)
        squares = np.nan_to_num(residuals(kind, table, solution.outermost()))
        worst = np.argsort(-squares)[: np.count_nonzero(squares > limit)]
        if not uses_them:
            squares[worst[:_SAMPLE]] = innovations(kind, table.where(worst[:_SAMPLE]), solution)
            squares[worst[_SAMPLE:]] = 0.0
        if count := int(np.count_nonzero(squares > limit)):
            row, least = squares.argmax(), "at least " * (uses_them or len(worst) > _SAMPLE)
            yield (
                f"keeps {least}{count} false {NOUNS[kind]}{'s' * (count > 1)} that the good measurements "
                f"contradict: seq {table.seq[row]} of robot {table.robot[row]} "
                f"by {squares[row] ** 0.5:.0f} sigma"
            )


def _total(suspects: Suspects) -> Ints:
    return sum(suspects.counts.values(), np.zeros((len(Kind), 4), dtype=np.int64))


def _names(tables: Mapping[Kind, Table]) -> set[tuple[int, ...]]:
    return {name for t in tables.values() for name in zip(t.robot.tolist(), t.seq.tolist(), strict=True)}


def _surveys(table: Table, solution: Solution, false: bool | None) -> Iterator[RejectedSurvey]:
    found = solution.variables.landmarks(table.target)
    placed: Bools = (found != UNKNOWN) & solution.ties.tied(found, MINE)
    gaps_m = np.linalg.norm(solution.means(found, MINE)[:, : solution.group.dim] - table.value, axis=1)
    for n, (robot, seq, tag) in enumerate(np.column_stack([table.robot, table.seq, table.target]).tolist()):
        residual_m = float(gaps_m[n]) if placed[n] else None
        yield RejectedSurvey(robot, seq, tag, table.value[n].tolist(), residual_m, false)


def _from_truth(kind: Kind, table: Table, group: Group, truth: Truth | None) -> np.ndarray:
    """Each anchor's χ² at the truth; NaN where that is unknown."""
    squares, truth = np.full(len(table), np.nan), truth or Truth()
    for n, (robot, target) in enumerate(zip(table.robot.tolist(), table.target.tolist(), strict=True)):
        if true := (truth.landmarks if kind is Kind.SURVEY else truth.poses.get(robot, {})).get(target):
            value = table.value[n]
            if kind is Kind.SURVEY:
                error = true - value
            elif is_fix(group, table.root[n]):
                error = fix_residual(group, group.identity(), np.array(true), value)[0]
            else:
                error = group.difference(value, np.array(true))
            squares[n] = np.square(table.root[n] @ error).sum()
    return squares
