"""What passes between the folded knots and the graph, before and after each verdict."""

from collections import Counter
from collections.abc import Iterable
from itertools import chain
from typing import BinaryIO

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import Claim, Kind, PoseKey
from driftmap.graph.folding.bulk import Arrivals, Codec
from driftmap.graph.folding.gate import rough_poses
from driftmap.graph.folding.index import OPEN
from driftmap.graph.folding.knots import KnotKeeper
from driftmap.graph.folding.places import PLACES, Statement
from driftmap.graph.problem import Folded, Problem
from driftmap.graph.solution import Solution
from driftmap.graph.solver import solve_again
from driftmap.graph.tools.ragged import ints, runs, starts_of
from driftmap.graph.verdict import IN, NOWHERE, Verdict
from driftmap.model.arrays import Bools, Floats, Ints

MOST_SHARPENINGS, SLACK = 6, 1.25
OUTNUMBERED = 16
FEW_KNOTS = 6  # Where more hold a landmark, one piece the less is taken to leave the tunnel whole.
STIFF_SIGMA_M = 1.5  # A floppier map has longer levers for the sums' errors, which grow in proportion.
SETTLED_M = 2e-3  # After a move of less than this, the tension that caused it has hardly changed.


class Folder:
    """The places' anchors are a problem's last poses, and their claims its last, both in order of place."""

    def __init__(self, group: Group, codec: Codec, file: BinaryIO) -> None:
        self._group = group
        self._pins = Counter[PoseKey]()
        self._origins: list[PoseKey] = []
        self._touched: set[PoseKey] = set()  # Pinned or freed, and not yet looked at.
        self._keeper = KnotKeeper(group, codec, file, self._pins)
        self._places, self._atlas, self._loose = self._keeper.places, self._keeper.atlas, self._keeper.loose
        self._parts: list[Claim] = []  # What `take_changes` leaves for `prepare`.

    @property
    def unjudged(self) -> int:
        """How many pieces wait for the judge."""
        return self._loose.unjudged

    def change(self, old: Arrivals | None, new: Arrivals | None) -> None:
        self._keeper.change(old, new)

    def pin(self, keys: Iterable[PoseKey], count: int) -> None:
        """Counts claims that need those poses in the graph, or with -1 that no longer do."""
        for key in keys:
            if 0 <= key[0] < 2**63:  # A real robot's.
                self._pins[key] += count
                if self._pins[key] == max(count, 0):
                    self._touched.add(key)
                if not self._pins[key]:
                    del self._pins[key]

    def hides(self, key: PoseKey) -> bool:
        """Whether that pose may be folded."""
        return bool(len(self._keeper.index.rows_of(np.array([key]))))

    def follow_pins(self) -> None:
        """Opens the knots that have been pinned, and folds those that have been freed."""
        if self._touched:
            self._keeper.revisit_poses(self._touched)
            self._touched.clear()

    def fold_the_rest(self) -> None:
        """The same, and folds the open knots that can be by now."""
        index = self._keeper.index
        self.follow_pins()
        self._keeper.revisit(index.rows_in(np.array([OPEN])))
        if gaps := self._keeper.gaps:
            # The judge takes sums that share a landmark to be rigid with each other. These may be a hinge.
            slots = ints(gaps)
            thin = slots[self._places.holders()[slots] <= FEW_KNOTS]
            self._keeper.open(index.rows_in(self._places.holding(thin)))
            gaps.clear()

    def take_changes(self, sample: int | None) -> tuple[list[tuple[int, ...]], list[Claim]]:
        """The names of the claims to take out of the graph, and the claims to put in.

        With a `sample`, only about so many of the pieces that wait for the judge go in, and no pull.
        """
        withdrawn, loose = self._loose.take_changes(sample)
        gone, sums = self._places.take_changes()
        self._parts = [claim for claim in loose if isinstance(claim, Folded)]
        return [*withdrawn, *gone], [*loose, *sums]

    def prepare(self, old: Problem, problem: Problem, before: Verdict) -> None:
        """Brings the sums' numbers up to date, and marks all that was folded as in, and placed."""
        marks, places = self._atlas.marks, np.flatnonzero(self._places.shown)
        frames = np.full(len(old.keys) + 1, NOWHERE)  # By frame in the atlas. The last is for NOWHERE.
        for origin in np.unique(marks.frames[marks.frames != NOWHERE]).tolist():
            frames[origin] = problem.node.get(old.keys[origin], NOWHERE)
        new = problem.pose_count + np.flatnonzero(before.frames[problem.pose_count :] == NOWHERE)
        slots = self._atlas.slots(problem.landmark_ids[new - problem.pose_count])
        marks = self._atlas.marks
        before.values[new, : self._group.dim] = marks.points[slots]
        before.frames[new] = frames[marks.frames[slots]]
        anchors = slice(problem.pose_count - len(places), problem.pose_count)
        before.values[anchors] = self._places.anchors(places)
        before.frames[anchors] = frames[marks.frames[self._places.hubs(places)]]
        before.standing[problem.claim_of[problem.anchor >= anchors.start]] = IN
        self._place_parts(problem, before)
        if len(places):
            stated = self._places.statement(np.flatnonzero(self._places.changed & self._places.shown))
            problem.retune(self._restated(problem, stated), stated.numbers, self._tension(problem)[0])

    def learn(self, problem: Problem, verdict: Verdict) -> None:
        """Takes the map by which to fold from here on."""
        first, end, places = problem.pose_count, len(problem.keys), np.flatnonzero(self._places.shown)
        held = np.zeros(end, bool)
        paths = problem.of_kind(Kind.PATH) & (verdict.standing == IN)
        held[problem.term_node[paths[problem.claim_of[problem.term_factor]]]] = True
        frames = verdict.frames[first:end]
        # Where only a survey or a lone sighting puts a landmark, it is that which is in question.
        barred = _disputed(problem, verdict)[first:] | (frames != NOWHERE) & ~held[first:]
        self._atlas.reset(problem.landmark_ids, verdict.values[first:end, : self._group.dim], frames, barred)
        self._places.move_anchors(places, verdict.values[first - len(places) : first])
        self._keeper.scale = verdict.noise_scale**2
        out = np.flatnonzero(verdict.standing != IN).tolist()
        self._loose.unsure = {*verdict.unsettled, *(problem.claims[i] for i in out)}
        origins = [problem.pose_key(node) for node in np.unique(verdict.frames[verdict.frames > 0]).tolist()]
        self.pin(origins, 1)
        self.pin(self._origins, -1)
        self._origins = origins

    def open_doubted(self, problem: Problem, verdict: Verdict) -> bool:
        """Unfolds what the verdict calls into question, so that it can be judged claim by claim."""
        questioned = _disputed(problem, verdict, except_for=self._beyond_doubt(verdict))
        doubted = verdict.standing != IN
        doubted[problem.claim_of[problem.term_factor[questioned[problem.term_node]]]] = True
        claims = [problem.claims[i] for i in np.flatnonzero(doubted & problem.folded).tolist()]
        places = [claim.name[1] for claim in claims if claim.name[0] == PLACES]
        places += self._hiding_origins(problem, verdict)
        poses = self._loose.doubt(self._loose.ticket_of(claim) for claim in claims if claim.name[0] != PLACES)
        if poses:
            self._keeper.revisit_poses(poses)
        self._keeper.open(self._keeper.index.rows_in(ints(places)))
        return bool(places or poses)

    def sharpened(self, solution: Solution, drift_rad: float) -> Solution:
        """Sums again the places that have bent by more than that, and solves again, until none has."""
        problem, places, moved_m = solution.problem, np.flatnonzero(self._places.shown), np.inf
        if not len(places):
            return solution
        drift_rad /= max(_largest_sigma_m(solution) / STIFF_SIGMA_M, 1.0) ** 0.5
        for rounds in range(MOST_SHARPENINGS):
            more_pull, bent_rad = self._tension(problem)
            # After the first round there is some slack, or each solve would tip a few more places over.
            if len(drifted := np.flatnonzero(bent_rad > drift_rad * (SLACK if rounds else 1.0))):
                self._keeper.sum_again(drifted)
                more_pull = self._tension(problem)[0]
            elif moved_m < SETTLED_M:
                break
            stated, before = self._places.statement(drifted), solution.values
            solution = solve_again(solution, self._restated(problem, stated), stated.numbers, more_pull)
            moved_m = np.abs(solution.values - before).max()
            first, slots = problem.pose_count, self._atlas.slots(problem.landmark_ids)
            self._atlas.marks.points[slots] = solution.values[first : first + len(slots), : self._group.dim]
            self._places.move_anchors(places, solution.values[first - len(places) : first])
        return solution

    def _tension(self, problem: Problem) -> tuple[Floats, Floats]:
        """What to add to the problem's pulls, and the angle by which each place has bent."""
        more_pull, bent_rad = self._places.strain()
        return np.concatenate([np.zeros(len(problem.pull) - len(more_pull)), more_pull]), bent_rad

    def _restated(self, problem: Problem, stated: Statement) -> Ints:
        """Writes the sums' residual noise into the problem, and returns the factors of those places."""
        places = np.flatnonzero(self._places.shown)
        first = problem.pose_count - len(places)
        counts = np.bincount(problem.anchor[problem.anchor >= first] - first, minlength=len(places))
        starts = len(problem.anchor) - counts.sum() + starts_of(counts)
        chosen = places.searchsorted(stated.places)
        claims = problem.claim_of[starts[chosen]]
        problem.misfit[claims], problem.redundancy[claims] = stated.misfits, stated.redundancies
        return runs(starts, chosen)

    def _place_parts(self, problem: Problem, before: Verdict) -> None:
        """A part of a piece is in, as the rest of it is. Its pose may be new to the graph."""
        claims, dim = ints([problem.position[claim] for claim in self._parts]), self._group.dim
        before.standing[claims] = IN
        factors = problem.factor_start[claims]
        factors = factors[before.frames[problem.anchor[factors]] == NOWHERE]
        # A hold has the last word, and the fewest rows.
        factors = factors[np.argsort(-problem.rows[factors])]
        terms, starts = runs(problem.term_start, factors), starts_of(np.diff(problem.term_start)[factors])
        nodes, poses = problem.term_node[terms], problem.anchor[factors]
        stated = np.ascontiguousarray(problem.term_value[terms, :dim])
        before.values[poses] = rough_poses(self._group, starts, stated, before.values[nodes, :dim].copy())
        before.frames[poses] = before.frames[nodes[starts[:-1]]]

    def _beyond_doubt(self, verdict: Verdict) -> Ints:
        """The clashing landmarks that the sums hold so much more often that no closer look could turn it."""
        losers = ints(chain.from_iterable(verdict.clashes.values()))
        if not len(losers):
            return losers
        ids, counts = np.unique(losers, return_counts=True)
        slots = self._atlas.slots(ids)
        return ids[self._places.holders()[slots] > OUTNUMBERED * (counts + 1)]

    def _hiding_origins(self, problem: Problem, verdict: Verdict) -> list[int]:
        """In each local frame, the place that may hold a smaller pose than the frame's origin."""
        places = np.flatnonzero(self._places.shown)
        frames = verdict.frames[problem.pose_count - len(places) : problem.pose_count]
        places, frames = places[frames > 0], frames[frames > 0]
        order = np.lexsort(self._places.least[places].T[::-1])
        origins, firsts = np.unique(frames[order], return_index=True)
        least = zip(origins.tolist(), places[order[firsts]].tolist(), strict=True)
        return [n for origin, n in least if tuple(self._places.least[n].tolist()) < problem.pose_key(origin)]


def _largest_sigma_m(solution: Solution) -> float:
    spreads = solution.marginals(np.arange(solution.problem.pose_count, len(solution.values)))
    return float(np.sqrt(spreads.max()))


def _disputed(problem: Problem, verdict: Verdict, except_for: Ints | None = None) -> Bools:
    """By node: the landmarks that clash, or that are hinges with a copy in another frame."""
    solved = problem if verdict.solution is None else verdict.solution.problem
    disputed = np.zeros(len(problem.keys), dtype=bool)
    disputed[problem.nodes(ints(chain.from_iterable(verdict.clashes.values())))] = True
    if except_for is not None:
        disputed[problem.nodes(except_for)] = False
    disputed[problem.nodes(solved.keys[len(problem.keys) :])] = True
    return disputed
