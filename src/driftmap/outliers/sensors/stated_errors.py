"""Which of the errors that robots state of their own sensors count, and how far.

Where nothing is sighted an error grows without bound, so the share that the evidence bears out counts there.
Among tags it counts once its owner is sure. And the more of all path is surely biased, the likelier it is
that the errors in the rest are real too.
"""

from statistics import median_high
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from driftmap.gaussian import tables
from driftmap.gaussian.calibration import Calibration, likely_errors
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import ints, joined, runs
from driftmap.gaussian.table import FLAW_COLUMNS
from driftmap.model.arrays import Floats

_COMMON = 0.1  # Where that share of the path is surely biased, the errors that the rest shows count in full.


class Admitted(NamedTuple):
    flaws: Floats  # By row of the tables.
    errors: Floats  # By claim.
    eras: dict[int, list[Calibration]]  # By robot: one for each state of its sensors, the newest first.
    is_sure: bool  # Some owner is.
    is_common: bool

    @property
    def lasting(self) -> int:
        """As in the typical owner's `Calibration`."""
        return median_high([max(era.lasting for era in own) for own in self.eras.values()] or [1])


_KNOWN = WeakKeyDictionary[Problem, Admitted]()


def admitted(problem: Problem) -> Admitted:
    if problem not in _KNOWN:
        _KNOWN[problem] = _admitted(problem)
    return _KNOWN[problem]


def _admitted(problem: Problem) -> Admitted:
    flaws, eras, held = _flaws(problem), eras_of(problem), tables.diagonal(problem.tables.upper)
    of_sums = flaws[:, 2].sum() / held.sum() if held.sum() > 0 else 0.0
    of_raw = sum(any(each.is_sure for each in own) for own in eras.values()) / max(len(eras), 1)
    sure = float(max(of_sums, of_raw))
    least = min(sure / _COMMON, 1.0) ** 0.5
    is_sure = (flaws[:, 2] * held > 0) | (held == 0)  # Only a hindsight has a bias and no information.
    flaws[:, 0] *= np.where(is_sure, 1.0, least)
    return Admitted(flaws, _errors(problem, eras, least), eras, sure > 0, sure > _COMMON)


def _flaws(problem: Problem) -> Floats:
    flaws = np.zeros((problem.row_start[-1], FLAW_COLUMNS))
    stated = {n: x.table.flaws for n, x in enumerate(problem.claims) if x.table and x.table.flaws is not None}
    flaws[runs(problem.row_start, ints(stated))] = joined(stated.values()).reshape(-1, FLAW_COLUMNS)
    return flaws


def eras_of(problem: Problem) -> dict[int, list[Calibration]]:
    """Each is the best informed of those on its raw path. The newest of them says where the era began."""
    stated = {
        x.factor.anchor: own
        for x in problem.claims
        if (own := x.calibration) and x.factor and len(own.errors)
    }
    eras: dict[int, list[Calibration]] = {}
    for robot, pose in sorted(stated, reverse=True):
        own, later = stated[robot, pose], eras.setdefault(robot, [])
        if not later or pose < later[-1].since:
            later.append(own)
        elif own.since >= later[-1].since and own.yaw_sigma < later[-1].yaw_sigma:
            later[-1] = own._replace(since=later[-1].since)
    return eras


def _errors(problem: Problem, eras: dict[int, list[Calibration]], least: float) -> Floats:
    """By claim: those of its anchor's era, with at least that share."""
    errors = np.zeros((problem.pose_count, len(likely_errors(problem.group))))
    erring = {robot: own for robot, own in eras.items() if least or any(each.share for each in own)}
    if not erring:
        return errors[problem.anchor]
    robots, poses = np.array([(robot % 2**63, pose) for robot, pose in problem.keys.poses]).T
    shares = np.zeros(problem.pose_count)
    for robot, own in erring.items():
        nodes = np.flatnonzero(robots == robot)
        for era in reversed(own):
            at = nodes[poses[nodes] >= era.since]
            errors[at], shares[at] = era.errors, era.share
    by_claim = shares[problem.anchor]
    sighting = problem.end_claim[problem.end_node >= problem.pose_count]
    by_claim[sighting] = by_claim[sighting] == 1
    return errors[problem.anchor] * by_claim.clip(least)[:, None]
