"""Where priors and surveys contradict each other, and no majority says which are right."""

import math
from dataclasses import replace
from itertools import product
from typing import NamedTuple

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import turns_rad
from driftmap.audit.repeats import once, originals
from driftmap.audit.solving.problem import MINE, UNKNOWN, Factors, factors_of
from driftmap.audit.solving.ranges import is_partial
from driftmap.audit.solving.solution import Optimum, Solution
from driftmap.audit.suspects import Suspects
from driftmap.audit.tables import ANCHORS, Kind, Table
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import Evidence

_MOST_RIVALS, _MOST_SOLVES = 60, 16
_TIE = 16.0  # In χ²: odds of 3,000 to 1.
_LEAST_REDUNDANCY = 1e-9
_NARROW_SHARE = 0.25


class _Linear(NamedTuple):
    """Anchors, whitened, and padded with zeros to the size of a pose."""

    variables: Ints
    residuals: Floats
    slopes: Floats


def gaps_m(anchors: Factors, optimum: Optimum) -> Floats:
    """From where the solution has their variables; infinite if that is not in the mine's frame."""
    is_placed, dim = (anchors.b != UNKNOWN) & optimum.ties.tied(anchors.b, MINE), optimum.group.dim
    gaps = np.linalg.norm(optimum.state[anchors.b, :dim] - anchors.value[:, :dim], axis=1)
    return np.where(is_placed, gaps, math.inf)


def contested(used: dict[Kind, Table], suspects: Suspects, solution: Solution) -> tuple[Bools, float]:
    """The variables on which as many anchors that are set aside would pull as ones that are `used`, or one
    that would do about as well in place of one of those.

    Error bars there must cover both sides. Also returns the most that the other side could move anything.
    """

    def factors(*parts: dict[Kind, Table]) -> list[Factors]:
        tables = [(kind, part[kind]) for part in parts for kind in ANCHORS if part.get(kind)]
        return [factors_of(k, once(k, table), solution.variables, solution.centre) for k, table in tables]

    aside = factors(suspects.good_aside, suspects.false_aside)
    kept, rivals, out = (
        _linear(factors(used), solution),
        _linear(aside, solution),
        np.zeros(len(solution.state), bool),
    )
    most_m, sway_m = max((_reach_m(each, solution) for each in aside), default=0.0), 0.0
    for n in range(0, len(rivals.variables), 1 + len(rivals.variables) // _MOST_RIVALS):
        if sway_m < most_m or not out[rivals.variables[n]]:
            is_pulled = np.count_nonzero(solution.cross(int(rivals.variables[n])), axis=(1, 2)) > 0
            is_even = 0 < is_pulled[kept.variables].sum() <= is_pulled[rivals.variables].sum()
            moved_m = most_m if is_even else min(_tie_m(kept, rivals, n, solution), most_m)
            out, sway_m = out | (is_pulled & (moved_m > 0)), max(sway_m, moved_m)
    return out, sway_m


def sway_by_a_placing_m(
    auditor: Auditor, evidence: Evidence, suspects: Suspects, solution: Solution
) -> float:
    """The same as `_tie_m`, where a few surveys of plan or height alone are all that holds the map.

    A rival may then tip or roll the map further than a linear test can see. So each exchange is solved.
    """
    used, most_m = auditor.anchors(evidence), 0.0
    if Kind.PRIOR in used or not (kept := used.get(Kind.SURVEY)) or not is_partial(kept.root).any():
        return 0.0
    aside = filter(None, (x.get(Kind.SURVEY) for x in (suspects.good_aside, suspects.false_aside)))
    rivals = [name for table in aside for name in zip(table.robot, table.seq, strict=True)]
    if len(kept) * len(rivals) > _MOST_SOLVES:
        return 0.0
    surveys = Table.joined([x for log in auditor.whole_logs(evidence) if (x := log.tables.get(Kind.SURVEY))])
    names, copies = np.column_stack([surveys.robot, surveys.seq]), originals(Kind.SURVEY, surveys)
    for rival, loser in product(rivals, zip(kept.robot, kept.seq, strict=True)):
        losers = names[copies == copies[(names == loser).all(axis=1)]]
        rejected = np.vstack([evidence.rejected[(evidence.rejected != rival).any(axis=1)], losers])
        other = auditor.solved_plainly(replace(evidence, rejected=np.unique(rejected, axis=0)))
        if other and 2 * (other.cost - solution.cost) < _TIE * max(solution.fit, 1.0):
            tags = np.intersect1d(solution.variables.tag_ids, other.variables.tag_ids)
            moves = np.subtract(*(x.means(x.variables.landmarks(tags), MINE) for x in (solution, other)))
            most_m = max(most_m, float(np.linalg.norm(moves[:, : other.group.dim], axis=1).max()))
    return most_m


def sway_by_a_vote_m(auditor: Auditor, evidence: Evidence, solution: Solution) -> float:
    """The most that the rejected rotations of a tag could move anything, if they are over a quarter.

    Only a tag counts that is the one surveyed tag of the frame in which positions alone leave its viewers.
    """
    if evidence.rotations[:, 2].all():
        return 0.0
    logs = auditor.whole_logs(replace(evidence, rotations=evidence.rotations | [0, 0, 1]))
    tables = list(filter(None, (log.tables.get(Kind.ROTATION) for log in logs)))
    if not (tables and (bare := auditor.solved_plainly(replace(evidence, rotations=evidence.rotations[:0])))):
        return 0.0
    looks, most_m = Table.joined(tables), 0.0
    row_of = {(robot, seq): row for row, (robot, seq, _) in enumerate(evidence.rotations.tolist())}
    rows = [row_of[name] for name in zip(looks.robot.tolist(), looks.seq.tolist(), strict=True)]
    tags, is_flipped = auditor.tags_of_rotations(evidence)[rows], evidence.rotations[rows, 2] == 0
    frames = bare.ties.clusters[bare.variables.poses_of_many(looks.peer, looks.target)]
    for is_in in frames == np.unique(frames)[:, None]:
        if len(np.unique(tags[is_in])) == 1 and is_flipped[is_in].mean() > _NARROW_SHARE:
            rivals = looks.where(is_in & is_flipped)
            factors = factors_of(Kind.ROTATION, rivals, solution.variables, solution.centre)
            most_m = max(most_m, _reach_m(factors, solution))
    return most_m


def _reach_m(rivals: Factors, solution: Solution) -> float:
    """The most that they could move anything. Surveys may leave the map free to swing right round."""
    group = solution.group
    across_m = float(np.linalg.norm(np.ptp(solution.state[1:, : group.dim], axis=0)))
    turns = 2.0 if rivals.kind is Kind.SURVEY else turns_rad(group, solution.state[rivals.b], rivals.value)
    return float(np.max(gaps_m(rivals, solution) + np.minimum(turns, 2.0) * across_m))


def _linear(anchors: list[Factors], solution: Solution) -> _Linear:
    """Those whose variables the solution has."""
    dof, anchors = solution.group.dof, [each.where(each.b != UNKNOWN) for each in anchors]
    count, first = sum(map(len, anchors)), 0
    out = _Linear(np.zeros(count, np.int64), np.zeros((count, dof)), np.zeros((count, dof, dof)))
    for each in filter(len, anchors):
        residuals, _, slopes = each.linearised(solution.group, solution.state)
        rows, first, size = slice(first, first + len(each)), first + len(each), residuals.shape[1]
        out.variables[rows], out.residuals[rows, :size], out.slopes[rows, :size, :size] = (
            each.b,
            residuals,
            slopes,
        )
    return out


def _tie_m(kept: _Linear, rivals: _Linear, n: int, solution: Solution) -> float:
    """The longest move that the rival would make in place of any anchor that adds about as much χ². Or 0."""
    variable, residual, slope = rivals.variables[n], rivals.residuals[n], rivals.slopes[n]
    if not solution.ties.tied(np.array([variable]), MINE)[0]:
        return 0.0
    one, marginals = np.eye(solution.group.dof), solution.marginals
    taken, axes = np.linalg.eigh(kept.slopes @ marginals[kept.variables] @ kept.slopes.mT)
    freed = axes / np.sqrt(np.maximum(1 - taken, _LEAST_REDUNDANCY))[:, None]
    own = times(freed.mT, kept.residuals)
    by_rival = solution.cross(int(variable)) @ slope.T
    gains = by_rival[kept.variables].mT @ kept.slopes.mT @ freed
    misses, spreads = (
        residual + times(gains, own),
        one + slope @ marginals[variable] @ slope.T + gains @ gains.mT,
    )
    pulls, most_m = np.linalg.solve(spreads, misses[..., None])[..., 0], 0.0
    excesses = (misses * pulls).sum(axis=1) - np.square(own).sum(axis=1)
    for k in np.flatnonzero(excesses < _TIE * max(solution.fit, 1.0))[:_MOST_RIVALS].tolist():
        by_kept = solution.cross(int(kept.variables[k])) @ kept.slopes[k].T @ freed[k]
        moves = by_kept @ (own[k] - gains[k].T @ pulls[k]) - by_rival @ pulls[k]
        most_m = max(most_m, float(np.linalg.norm(moves[:, : solution.group.dim], axis=1).max()))
    return most_m
