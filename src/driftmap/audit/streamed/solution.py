"""A streamed solve's result, part of which stays at the desks."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import takewhile
from math import inf
from typing import ClassVar

import numpy as np

from driftmap.audit.checks.compare import LEAST_RATIO, POSE_STEP, Finding
from driftmap.audit.solving.problem import UNKNOWN
from driftmap.audit.solving.solution import Function, Optimum, Sharp, Solution
from driftmap.audit.solving.ties import Rigid
from driftmap.audit.streamed.abstract import body_of, frames_in
from driftmap.audit.streamed.condense import Condensed
from driftmap.audit.streamed.coupled import VARIANCE_SHARE, Coupled
from driftmap.audit.streamed.desks import Desks, ask
from driftmap.audit.streamed.plan import Plan
from driftmap.audit.streamed.requests import EVERY_ROBOT, Comparing, Overview, Poses
from driftmap.audit.streamed.spread import Spread
from driftmap.audit.suspects import Suspects
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Bools, Floats, Ints

_SAMPLED_ROWS = (
    8_000_000  # Covariances solved for, times the closures' rows, each of which crosses to a desk.
)
_FEWEST_SAMPLES = 4
_ROUND = 16  # Samples' worth of doubts that count as few.
_ROUGH = 0.01  # A few steps of the solve give a bound this near, which clears most doubts.
# Ever nearer bounds: with the closures at so many ends on each side of a pose, or with all, to that slack.
_NEAREST = 16
_RUNGS = (_NEAREST, inf), (8 * _NEAREST, inf), (0, _ROUGH), (0, VARIANCE_SHARE)
_DEAR_ROWS = 300_000  # With fewer closures' rows, a solve with all is as quick as the second rung.
_MOST_AT_ONCE = 40_000  # Doubts that climb the rungs together.


@dataclass
class StreamedSolution(Solution):
    """Its variables are the shared ones, and its triangle lacks the iterated closures.

    That makes its covariances upper bounds, except where they have been solved for. It can compare answers
    and solve for covariances only until the desks start on another solve.
    """

    method: ClassVar[str] = "streamed"
    pose_step: ClassVar[int] = POSE_STEP

    kept: Optimum  # Over all the kept poses too, as numbered in doubts. Its ties are not to be used.
    desks: Desks
    plan: Plan
    spread: Spread
    coupled: Coupled
    suspects: Suspects  # Among the odometry and the sightings, which stay at the desks.
    loaded: Callable[[], dict[int, Condensed]]  # Condenses the logs again, as they are, with their loads.

    @property
    def is_exact(self) -> bool:
        return not self.plan.iterated

    def outermost(self) -> Optimum:
        ties, bodies, count = self.ties, self.plan.bodies, len(self.kept.state)
        held = ties.held // ties.count * count + self.plan.shared[ties.held % ties.count]
        return replace(self.kept, ties=Rigid(ties.clusters[bodies], ties.origins[bodies], held, count))

    @cached_property
    def sharp(self) -> Sharp:
        return Sharp(bool(self.plan.iterated), {})

    def exact(self, variables: Ints, origin: int) -> Bools:
        return self.sharp.covers(self.plan.shared[variables], self.plan.shared[origin])

    def covariances(self, variables: Ints, origin: int) -> Floats:
        bounds = super().covariances(variables, origin)
        return self.sharp.applied(bounds, self.plan.shared[variables], self.plan.shared[origin])

    def covariance_of(self, functions: Sequence[Function]) -> Floats:
        renumbered = [[(int(self.plan.shared[v]), weights) for v, weights in f] for f in functions]
        return next(self.coupled.covariances([renumbered]))[1]

    def sharpen(self, wanted: Sequence[tuple[int, int]]) -> None:
        self.sharpen_kept([(int(self.plan.shared[v]), int(self.plan.shared[origin])) for v, origin in wanted])

    def sharpen_kept(
        self,
        wanted: Sequence[tuple[int, int]],
        nearest: int = 0,
        slack: float = VARIANCE_SHARE,
        deadline_s: float = inf,
    ) -> None:
        """Like `sharpen`, for variables as `kept` numbers them. It begins no solve after the deadline.

        `nearest` is as in `Coupled.beside`. Without it, `slack` is as in `Coupled.covariances`.
        """
        groups = [self.kept.coordinates(np.array([variable]), origin) for variable, origin in wanted]
        if nearest:
            found = self.coupled.beside([pose for pose, _ in wanted], groups, nearest)
        else:
            found = self.coupled.covariances(groups, slack)
        for pair in takewhile(lambda _: time.monotonic() < deadline_s, wanted):
            self.sharp.add(*pair, *next(found), is_exact=not nearest and slack <= VARIANCE_SHARE)

    def examine(
        self,
        snapshots: Sequence[Snapshot],
        samples: int,
        proving_s: float,
        final: bool,
        say: Callable[[str], None],
    ) -> list[Finding]:
        """Compares each at its robot's desk, and solves for the covariances that the bounds leave in doubt.

        Each gets ever nearer bounds, until one clears it or is exact. That ends when none is left, when one
        is too tight, or after `proving_s`. If the bounds leave no doubt, a sample shows their slack.
        """
        findings = self._compare(snapshots, final)
        if final and self.errors is None and any(finding.is_wide for finding in findings):
            self.errors, self.explained = self.spread.errors(self.loaded(), self.fit)
            findings = self._compare(snapshots, final)
        deadline_s = time.monotonic() + proving_s
        rows = sum(f.root.shape[0] * f.root.shape[1] for f in self.plan.iterated)
        samples = min(samples, max(_SAMPLED_ROWS // max(rows, 1), _FEWEST_SAMPLES))
        if rows and final and not any(f.unproven for f in findings):
            say(f"solving for {samples // 2} exact covariances")
            self.sharpen_kept(self._spread_out(samples // 2), deadline_s=deadline_s)
        # Where doubts are many, a small sample is likely to show that the error bars are too tight.
        count = samples if len(_sample_of(findings, 8 * _ROUND * samples)) > _ROUND * samples else 0
        while not _are_tight(findings) and (wanted := _sample_of(findings, count or _MOST_AT_ONCE)):
            until_s = inf if count else deadline_s
            for nearest, slack in _RUNGS:
                if time.monotonic() >= until_s:
                    return findings
                if not nearest:
                    wanted = wanted[: 4 * _ROUND * samples]
                some = [x for x in wanted if not nearest or x[0] < self.kept.variables.first_landmark]
                if some and (nearest <= _NEAREST or rows > _DEAR_ROWS):
                    how = "with the closures beside them" if nearest else f"to {slack:.3%}"
                    say(f"solving for {len(some)} covariances {how}")
                    self.sharpen_kept(some, nearest, slack, until_s)
                    findings = self._compared_again(snapshots, findings, set(some), final)
                    wanted = _still_in_doubt(wanted, findings)
            count = 0
        return findings

    def _compared_again(
        self,
        snapshots: Sequence[Snapshot],
        findings: list[Finding],
        solved: set[tuple[int, int]],
        final: bool,
    ) -> list[Finding]:
        """Only the answers that may have doubts among the `solved`."""
        due = [n for n, f in enumerate(findings) if _lists_only_some(f) or solved & _doubts_of(f)]
        anew = dict(zip(due, self._compare([snapshots[n] for n in due], final), strict=True))
        return [anew.get(n, finding) for n, finding in enumerate(findings)]

    def _spread_out(self, count: int) -> list[tuple[int, int]]:
        """Poses and landmarks, each with the origin of its frame."""
        origins, first = self.ties.first_origins(), self.variables.first_landmark
        movable = np.flatnonzero(origins != np.arange(len(origins)))
        chosen = np.r_[
            _evenly(movable[movable < first], count // 2), _evenly(movable[movable >= first], count // 2)
        ]
        return list(
            zip(self.plan.shared[chosen].tolist(), self.plan.shared[origins[chosen]].tolist(), strict=True)
        )

    def _compare(self, snapshots: Sequence[Snapshot], final: bool) -> list[Finding]:
        plan, first = self.plan, self.variables.first_landmark
        common = np.r_[plan.top_of(plan.posts), np.arange(first, len(self.variables))]
        overview = Overview(
            *(EVERY_ROBOT, self.centre, self.cost, self.redundancy, self.last_step_m, self.sharp.bounds_only),
            poses=self._poses(plan.posts),
            landmark_ids=self.variables.landmark_ids,
            first_landmark=self.kept.variables.first_landmark,
            landmark_state=self.state[first:],
            held=self.ties.landmarks_held(),
            marginals=self.marginals[common],
            sharp=[(*pair, *found) for pair, found in self.sharp.solved.items()],
            errors=None if self.errors is None else self.errors[common],
        )
        ask(self.desks, [overview])
        return ask(self.desks, (self._comparing(snapshot, common, final) for snapshot in snapshots))

    def _comparing(self, snapshot: Snapshot, common: Ints, final: bool) -> Comparing:
        robot, variables, crosses = snapshot.robot, self.kept.variables, {}
        for origin in map(self.variables.origin_of, frames_in(snapshot)):
            if origin != UNKNOWN and self.marginals[origin].any():
                cross = self.cross(origin)
                crosses[int(self.plan.shared[origin])] = (
                    cross[common],
                    self.spread.on_columns_of(robot, cross),
                )
        own = variables.first_pose.get(robot, 0) + np.arange(len(variables.pose_ids.get(robot, ())))
        count, inverse = variables.pose_count(robot), self.spread.inverse_for(robot)
        errors = None if self.errors is None else self.spread.on_columns_of(robot, self.errors)
        return Comparing(robot, body_of(snapshot), final, count, self._poses(own), inverse, crosses, errors)

    def _poses(self, variables: Ints) -> Poses:
        bodies, ties = self.plan.bodies[variables], self.ties
        names = self.kept.variables.names_of(variables)
        return Poses(
            *names, variables, self.kept.state[variables], ties.clusters[bodies], ties.origins[bodies]
        )


def _are_tight(findings: Sequence[Finding]) -> bool:
    return any(finding.smallest_ratio < LEAST_RATIO for finding in findings)


def _doubts_of(finding: Finding) -> set[tuple[int, int]]:
    return {(int(v), int(origin)) for _, rows in finding.doubts for _, v, origin in rows.tolist()}


def _lists_only_some(finding: Finding) -> bool:
    return finding.unproven != sum(len(rows) for _, rows in finding.doubts)


def _still_in_doubt(wanted: list[tuple[int, int]], findings: Sequence[Finding]) -> list[tuple[int, int]]:
    if any(map(_lists_only_some, findings)):
        return wanted
    listed = set().union(*map(_doubts_of, findings))
    return [pair for pair in wanted if pair in listed]


def _evenly(items: np.ndarray, count: int) -> np.ndarray:
    count = min(count, len(items))
    return items[(2 * np.arange(count) + 1) * len(items) // max(2 * count, 1)]


def _sample_of(findings: Sequence[Finding], count: int) -> list[tuple[int, int]]:
    """Variables and origins to solve for. For landmarks and for poses, half are those furthest below the
    upper bound, and half are spread evenly over the rest."""
    sample = []
    for noun in ("landmark", "pose"):
        doubts = np.concatenate([np.empty((0, 3)), *(d for f in findings for n, d in f.doubts if n == noun)])
        ordered = doubts[np.argsort(doubts[:, 0], kind="stable"), 1:].astype(np.int64)
        keys = ordered[:, 0] * 2**31 + ordered[:, 1]
        distinct = ordered[np.sort(np.unique(keys, return_index=True)[1])]
        chosen = np.r_[distinct[: count // 4], _evenly(distinct[count // 4 :], count // 4)]
        sample += [(variable, origin) for variable, origin in chosen.tolist()]
    return sample
