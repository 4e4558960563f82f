"""Where odometry that no tag spans is contradicted, and any of its steps may be the false one."""

from collections.abc import Collection, Iterator

import numpy as np
from scipy.ndimage import median_filter

from driftmap.audit.checks.protection import Protection
from driftmap.audit.checks.residuals import gate, predictions, testable
from driftmap.audit.solving.problem import MINE, Factors, pooled
from driftmap.audit.solving.solution import Solution
from driftmap.audit.suspects import Suspects
from driftmap.audit.tables import ANCHORS, SIGHTINGS, Kind, Log, Table
from driftmap.model.arrays import Bools, Floats, Ints

_SAMPLE = 60
_ONE_PASS = 60  # Poses with sightings, between two sightings of a tag.
_STRAINED = 25.0  # In χ²: five sigmas, of the drift that the priors and surveys show.
_LEAST_REDUNDANCY = 1e-9
_UNCHECKED, _UNLUCKY = 1e-6, 1e-5  # A redundancy; and how often a true slip fits worse.
_LEAP_M, _AROUND = 0.25, 11  # From the median of so many steps, which follows a stop or a start.
_DRIFT_M = 1.0  # Of a survey's distance from a step. Those that are sampled are further apart besides.
_MOST_SLIP = 2.0  # In lengths of the path that no tag spans, of the robots that could have slipped.


def sway_by_steps_m(logs: Collection[Log], suspects: Suspects, solution: Solution, drift: float) -> float:
    """The most that anything could move if another such step were the false one, or one more were.

    The error is that of a step which is set aside, or the opening of a loop whose steps are all in use. With
    a truth that shows false ones in use, it is also that of the good measurements which they drive out.
    Or it is that of a prior or survey which is set aside, and would fit if unchecked wheels had slipped.
    """
    steps = [log.tables[Kind.ODOMETRY].where(_unspanned(log)) for log in logs if Kind.ODOMETRY in log.tables]
    if not steps or not len(blind := Table.joined(steps)):
        return 0.0
    is_aside = _among(blind, suspects.good_aside) | _among(blind, suspects.false_aside)
    aside, blind = [(Kind.ODOMETRY, blind.where(is_aside))], blind.where(~is_aside)
    if false_steps(logs, suspects):
        aside += [(kind, x) for kind, x in suspects.good_aside.items() if kind in (*ANCHORS, Kind.CLOSURE)]
    errors = [error for kind, table in aside for error in _errors(kind, table, solution)]
    used = blind.where(np.linspace(0, len(blind) - 1, min(_SAMPLE, len(blind))).astype(np.int64))
    # Where all the noise is understated, a strain must stand out from the rest, or be half of it all.
    least = max(_STRAINED * drift**2, min(_STRAINED * solution.fit, solution.cost))
    least = max(least, solution.explained / 2)  # Biased sensors strain every step, and no one step shows why.
    is_unchecked = np.zeros(len(used), dtype=np.bool_)
    for row, residual, predicted in predictions(Kind.ODOMETRY, used, solution):
        left, axes = np.linalg.eigh(np.eye(len(residual)) - predicted)
        freed = axes @ (residual @ axes * (left > _LEAST_REDUNDANCY) / np.maximum(left, _LEAST_REDUNDANCY))
        errors += [np.linalg.solve(used.root[row], freed)] * bool(residual @ freed > least)
        is_unchecked[row] = left.min() < _UNCHECKED
    errors += _slips(used.where(is_unchecked), blind, suspects, solution) if is_unchecked.any() else ()
    dim = solution.group.dim
    across_m = float(np.linalg.norm(np.ptp(solution.state[1:, :dim], axis=0)))
    sways_m = (np.linalg.norm(x[:dim]) + min(float(np.linalg.norm(x[dim:])), 2.0) * across_m for x in errors)
    return float(max(sways_m, default=0.0))


def _slips(steps: Table, blind: Table, suspects: Suspects, solution: Solution) -> Iterator[Floats]:
    """The errors of the anchors that are set aside, if a shift or a turn of one of those steps would do."""
    levels, dim = Protection(solution, {Kind.ODOMETRY: steps}), solution.group.dim
    places = solution.state[testable(Kind.ODOMETRY, steps, solution)[0].b, :dim]
    for kind, table in (*suspects.good_aside.items(), *suspects.false_aside.items()):
        for row, residual, predicted in predictions(kind, table, solution) if kind in ANCHORS else ():
            spread = np.linalg.inv(table.root[row])
            error, covariance = spread @ residual, spread @ (np.eye(len(residual)) + predicted) @ spread.T
            anchor = testable(kind, table.where(np.array([row])), solution)[0]
            moves_it = np.isinf(levels.each_m(levels.positions(anchor.b, MINE))).ravel()
            theirs = blind.value[np.isin(blind.robot, steps.robot[moves_it]), :dim]
            length_m = np.linalg.norm(theirs, axis=1).sum()
            turned = error[dim:] @ np.linalg.solve(covariance[dim:, dim:], error[dim:])
            is_shift = turned < gate(table, _UNLUCKY) * max(solution.fit, 1.0)
            is_shift &= np.linalg.norm(error[:dim]) < _MOST_SLIP * length_m
            most_m = length_m if kind is Kind.PRIOR else _DRIFT_M + length_m / max(moves_it.sum(), 1)
            if is_shift or (_left_by_turns_m(anchor, places[moves_it], solution) < most_m).any():
                yield error


def _left_by_turns_m(anchor: Factors, centres: Floats, solution: Solution) -> Floats:
    """How far the anchor is still off, once its variable has turned about each centre to suit it."""
    group, stated, believed = solution.group, anchor.value[0], solution.state[anchor.b[0]]
    if anchor.kind is Kind.PRIOR:
        return np.linalg.norm(group.to_local(stated, centres) - group.to_local(believed, centres), axis=1)
    stated_m, believed_m = (np.linalg.norm(centres - x[: group.dim], axis=1) for x in (stated, believed))
    is_narrow = np.linalg.norm(stated - believed[: group.dim]) < believed_m  # Some wide turn fits any survey.
    return np.where(is_narrow, np.abs(stated_m - believed_m), np.inf)


def sway_at_the_ends_m(log: Log, suspects: Suspects, solution: Solution, poses: Ints) -> Floats:
    """By pose: how far a slip before the robot's first sighting, or after its last, may have moved it.

    Only a prior there that is set aside shows the one, and only a step that leaps shows the other.
    """
    seen = np.concatenate([poses[:0], *(log.tables[kind].pose for kind in SIGHTINGS if kind in log.tables)])
    sways_m, dim = np.zeros(len(poses)), solution.group.dim
    if not len(seen) or not (steps := log.tables.get(Kind.ODOMETRY)):
        return sways_m
    for priors in filter(None, (x.get(Kind.PRIOR) for x in (suspects.good_aside, suspects.false_aside))):
        errors = _errors(
            Kind.PRIOR, priors.where((priors.robot == log.robot) & (priors.target < seen.min())), solution
        )
        sways_m[poses < seen.min()] += max((np.linalg.norm(x[:dim]) for x in errors), default=0.0)
    moves = steps.value[:, :dim]
    leaps_m = np.linalg.norm(moves - median_filter(moves, (_AROUND, 1), mode="mirror"), axis=1)
    for at in np.flatnonzero((leaps_m > _LEAP_M) & (steps.pose >= seen.max())).tolist():
        sways_m = np.maximum(sways_m, leaps_m[at] * (poses > steps.pose[at]))
    return sways_m


def false_steps(logs: Collection[Log], suspects: Suspects) -> dict[Kind, Table]:
    """Those in use, by the truth, that no tag spans."""
    return _unspanned_among(logs, suspects.false_kept)


def true_steps_aside(logs: Collection[Log], suspects: Suspects) -> Table | None:
    """Those that are set aside, though they are true, and that no tag spans."""
    return _unspanned_among(logs, suspects.good_aside).get(Kind.ODOMETRY)


def _unspanned_among(logs: Collection[Log], some: dict[Kind, Table]) -> dict[Kind, Table]:
    owners = [log for log in logs if Kind.ODOMETRY in some and Kind.ODOMETRY in log.tables]
    steps = (log.tables[Kind.ODOMETRY].where(_unspanned(log)) for log in owners)
    return pooled([{Kind.ODOMETRY: found} for x in steps if (found := x.where(_among(x, some)))])


def _unspanned(log: Log) -> Bools:
    """By step: whether no tag is seen in the same pass both before it and after."""
    steps, tables = log.tables[Kind.ODOMETRY], [log.tables[kind] for kind in SIGHTINGS if kind in log.tables]
    if not tables:
        return np.ones(len(steps), dtype=np.bool_)
    seen = Table.joined(tables)
    seen = seen.where(np.lexsort((seen.pose, seen.target)))
    places = np.searchsorted(np.unique(seen.pose), seen.pose)
    is_pass = (np.diff(seen.target) == 0) & (np.diff(places) <= _ONE_PASS)
    begun, ended = (
        np.sort(x[is_pass]).searchsorted(steps.pose, "right") for x in (seen.pose[:-1], seen.pose[1:])
    )
    return begun == ended


def _among(steps: Table, some: dict[Kind, Table]) -> Bools:
    if not (others := some.get(Kind.ODOMETRY)):
        return np.zeros(len(steps), dtype=np.bool_)
    names = set(zip(others.robot.tolist(), others.seq.tolist(), strict=True))
    return np.array(
        [x in names for x in zip(steps.robot.tolist(), steps.seq.tolist(), strict=True)], np.bool_
    )


def _errors(kind: Kind, table: Table, solution: Solution) -> list[Floats]:
    """Of the rows that the solution can test, in metres and radians."""
    factors, known = testable(kind, table, solution)
    if not len(factors):
        return []
    residuals = factors.linearised(solution.group, solution.state)[0]
    return [*(np.linalg.pinv(table.root[known]) @ residuals[..., None])[..., 0]]
