"""The batch solve for evidence too large to hold: Gauss-Newton, with each robot's log at its own desk.

It starts from the robots' answers. In each step the desks condense the robots' own measurements, the shared
variables' system is factorised here, and conjugate gradients bring in the closures.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from driftmap.audit.evidence import count_of, own_part, remembering
from driftmap.audit.solving.descent import moved
from driftmap.audit.solving.problem import (
    MINE,
    UNKNOWN,
    Factors,
    Model,
    Problem,
    centre_of,
    pooled,
    rows_by,
    used_of,
)
from driftmap.audit.solving.solution import SOLVED_M, Optimum
from driftmap.audit.solving.start import hinted_values, joined_factors, lay_bodies, relaxed, sure_factors
from driftmap.audit.solving.ties import Ties
from driftmap.audit.solving.tilts import stand_up
from driftmap.audit.streamed.abstract import body_of, frames_in, whole
from driftmap.audit.streamed.condense import Condensed, Sketch
from driftmap.audit.streamed.coupled import Coupled
from driftmap.audit.streamed.desks import Desks, ask
from driftmap.audit.streamed.plan import Plan, Wanted, plan_of
from driftmap.audit.streamed.requests import Condensing, Hinting, Sketching
from driftmap.audit.streamed.solution import StreamedSolution
from driftmap.audit.streamed.spread import Spread
from driftmap.audit.suspects import Suspects
from driftmap.audit.tables import Kind, Log
from driftmap.geometry import Group
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, Estimates, Evidence

_MAX_PASSES = 6
_NO_IDS = np.empty(0, dtype=np.int64)


@dataclass(frozen=True)
class Streamer:
    desks: Desks
    say: Callable[[str], None]
    direct_work: float

    def solve(
        self, outlines: Mapping[int, Log], hints: Sequence[Snapshot], wanted: Wanted
    ) -> StreamedSolution:
        """Solves the last hint's evidence, for its landmarks and at least the `wanted` poses.

        If the hints are far from any minimum it may stop short of one; `last_step_m` then says so.
        """
        own = {robot: own_part(hints[-1].evidence, robot) for robot in outlines}
        plan, suspects = self._plan(outlines, own, wanted)
        state, ties = self._start(own, plan, hints)
        for number in range(1, _MAX_PASSES):
            solution = self._step(f"step {number}", own, plan, ties, state, suspects)
            if solution.last_step_m <= SOLVED_M:
                return solution
            state = solution.kept.state
            del solution  # Two linearisations at once would double the memory.
        return self._step("last step", own, plan, ties, state, suspects)

    def _plan(
        self, outlines: Mapping[int, Log], own: Mapping[int, Evidence], wanted: Wanted
    ) -> tuple[Plan, Suspects]:
        suspects: list[Suspects] = []
        tables = pooled([used_of(log.outline(), own[robot]) for robot, log in outlines.items()])
        centre = centre_of(tables, max([2, *(log.dim for log in outlines.values())]))
        closures = tables.get(Kind.CLOSURE)
        closed = (
            {r: np.unique(closures.target[rows]) for r, rows in rows_by(closures.peer)} if closures else {}
        )

        def sketches_of(to_keep: Callable[[int], Ints]) -> dict[int, Sketch]:
            self.say(f"sketching {len(own)} logs")
            requests = (
                Sketching(r, part, centre, to_keep(r), closed.get(r, _NO_IDS)) for r, part in own.items()
            )
            replies = ask(self.desks, requests)
            suspects.extend(found for _, found in replies)
            return {robot: sketch for robot, (sketch, _) in zip(own, replies, strict=True)}

        return plan_of(tables, centre, wanted, sketches_of, self.direct_work), Suspects.joined(suspects)

    def _start(
        self, own: Mapping[int, Evidence], plan: Plan, hints: Sequence[Snapshot]
    ) -> tuple[Floats, Ties]:
        """A state in which every landmark has a value; a NaN pose is left to its robot's desk."""
        group = plan.direct.group
        state = self._hinted(plan.direct, hints)
        first = plan.skeleton.first_landmark
        ties = Ties(plan.skeleton, group, _known_or_identity(group, state[plan.shared]))
        # An answer gives a hinge in one frame only, so the robots on its other side must find it in theirs.
        state[plan.shared[ties.hinges[ties.hinges >= first]]] = np.nan
        # An answer's local frame has its origin's axes, and tilts are measured against the mine's.
        frames, of_landmarks = ties.origins[plan.bodies], ties.first_origins()[first:]
        stand_up(state, frames, plan.plumbs, of_landmarks)
        is_plain = not (len(ties.hinges) or len(plan.unmade) or frames[plan.plumbs.poses].any())
        if is_plain and not np.isnan(state[plan.shared[first:]]).any():
            return state, ties
        free = plan.top.unknowns() & ~ties.gauge
        parts = self._condense("placing landmarks that the answers leave open", own, plan, state, free)
        for closures in (f for f in plan.direct.factors if f.kind is Kind.CLOSURE):
            some = closures.where(np.isin(closures.b, plan.unmade))
            state[some.b] = group.compose(state[some.a], some.value)
        if len(ties.hinges):
            bodies = plan.shared[ties.origins[plan.bodies]]
            lay_bodies(group, state, bodies, _sights_of(plan, parts, state), plan.plumbs)
        else:
            stand_up(state, frames, plan.plumbs, of_landmarks)
        return state, Ties(plan.skeleton, group, state[plan.shared])

    def _hinted(self, problem: Problem, hints: Sequence[Snapshot]) -> Floats:
        """The answers' values in one choice of frames, later ones winning; NaN where none is given."""
        group, variables, centre = problem.group, problem.variables, problem.centre
        frames, landmarks = _frames_and_map(hints)
        state = np.full((len(variables), group.size), np.nan)
        usable = [hint for hint in {id(h): h for h in hints}.values() if hint.robot in variables.pose_ids]
        usable.sort(key=lambda hint: hint.evidence is hints[-1].evidence)
        requests = (Hinting(h.robot, body_of(h), centre, variables.pose_ids[h.robot], frames) for h in usable)
        for hint, values in zip(usable, ask(self.desks, requests), strict=True):
            np.copyto(
                state[variables.first_pose[hint.robot] :][: len(values)], values, where=~np.isnan(values)
            )
        hinted_values(state, landmarks, variables.landmarks(landmarks.ids), group.dim, frames, centre)
        state[MINE] = group.identity()
        return state

    def _condense(
        self,
        what: str,
        own: Mapping[int, Evidence],
        plan: Plan,
        state: Floats,
        free: Bools,
        loads: bool = False,
    ) -> dict[int, Condensed]:
        """Also fills in the unknown values of `state`. `free` is by shared variable."""

        def request(robot: int) -> Condensing:
            outer, kept = plan.outer[robot], plan.direct.variables.pose_ids[robot]
            shared, moving = plan.is_shared[outer], np.ones((len(outer), free.shape[1]), dtype=bool)
            moving[shared] = free[plan.top_of(outer[shared])]
            return Condensing(
                robot, own[robot], plan.direct.centre, kept, state[outer], moving, shared, loads
            )

        self.say(f"condensing {len(own)} logs: {what}")
        parts = dict(zip(own, ask(self.desks, map(request, own)), strict=True))
        for robot, part in parts.items():
            state[plan.outer[robot]] = part.values
        state[:] = _known_or_identity(plan.direct.group, state)  # What is left is only surveyed, so linear.
        return parts

    def _step(
        self,
        what: str,
        own: Mapping[int, Evidence],
        plan: Plan,
        ties: Ties,
        state: Floats,
        suspects: Suspects,
    ) -> StreamedSolution:
        group, centre, free = plan.top.group, plan.top.centre, plan.top.unknowns() & ~ties.gauge
        parts = self._condense(what, own, plan, state, free)
        self.say(f"solving for {len(state):,} variables, {len(plan.shared):,} of them shared: {what}")
        spread = Spread(self.desks, plan, parts, state, free)
        del parts
        coupled = Coupled(plan, spread, state)
        step, cost = coupled.step()
        after = moved(group, state, step, *_carriers(plan, state))
        unshared = plan.pose_count - (plan.top.variables.first_landmark - 1)
        return StreamedSolution(
            *(group, plan.top.variables, centre, ties, after[plan.shared]),
            cost=max(cost, 0.0),
            redundancy=plan.rows - int(free.sum()) - unshared * group.dof,
            last_step_m=float(np.abs(step).max()),
            triangle=spread.top,
            kept=Optimum(group, plan.direct.variables, centre, ties, after),
            desks=self.desks,
            plan=plan,
            spread=spread,
            coupled=coupled,
            suspects=suspects,
            loaded=lambda: self._condense("the sensors' calibration", own, plan, state, free, loads=True),
        )


def _frames_and_map(hints: Sequence[Snapshot]) -> tuple[list[str], Estimates]:
    """The frames to start in, and the landmarks to start from.

    An early answer may have places in local frames that later ones give in the mine's, with the robots' paths
    through them. A start that mixed the two would be torn apart there, so the later map is used alone.
    """
    last, frames = whole(hints[-1]).landmarks, frames_in(hints[-1])
    tied = [hint for hint in hints if frames_in(hint) == {MINE_FRAME}]
    if tied and frames - {MINE_FRAME}:
        count = remembering(count_of)
        fullest = whole(max(tied, key=lambda hint: count(hint.evidence))).landmarks
        if np.isin(last.ids, fullest.ids).all():
            return [MINE_FRAME], fullest
    return sorted({MINE_FRAME, *frames}), last


def _known_or_identity(group: Group, state: Floats) -> Floats:
    return np.where(np.isnan(state), group.identity(), state)


def _sights_of(plan: Plan, parts: Mapping[int, Condensed], state: Floats) -> Factors:
    """Where each robot has its landmarks, beside the surveys and the peer sightings, all as positions."""
    group = plan.direct.group
    sights = [factors for factors in relaxed(plan.direct).factors if factors.model is Model.POSITION]
    for robot, part in parts.items():
        a, b = plan.sights[robot].T
        places = part.values[np.searchsorted(plan.outer[robot], b), : group.dim]
        sights.append(sure_factors(group, Model.POSITION, a, b, group.to_local(state[a], places)))
    return joined_factors(sights)


def _carriers(plan: Plan, state: Floats) -> tuple[Ints, Ints]:
    """The landmarks that some robot sees, and for each the nearest kept pose of one such robot."""
    first_landmark, dim = plan.direct.variables.first_landmark, plan.direct.group.dim
    carriers = np.full(len(state), UNKNOWN)
    for outer in plan.outer.values():
        poses = outer[outer < first_landmark]
        landmarks = outer[(outer >= first_landmark) & (carriers[outer] < 0)]
        if len(poses) and len(landmarks):
            carriers[landmarks] = poses[KDTree(state[poses, :dim]).query(state[landmarks, :dim])[1]]
    landmarks = np.flatnonzero(carriers >= 0)
    return landmarks, carriers[landmarks]
