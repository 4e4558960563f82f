"""From a problem to its verdict.

The verdict is defined by the cold ruling, which reads nothing but the set of claims. A warm ruling runs the
same steps from the last verdict, and gives way to the cold one wherever the history could show.
"""

from dataclasses import dataclass, field

import numpy as np

from driftmap.graph.factor import Claim, Kind
from driftmap.graph.judge import noise, rivals
from driftmap.graph.judge.clashes import Settlement, strained_terms
from driftmap.graph.judge.growth import MANY_CLOSURES, ContestedError, Growth
from driftmap.graph.judge.hope import Hope, fulfilled
from driftmap.graph.judge.sites import landmark_at
from driftmap.graph.judge.skeleton import Skeleton, build
from driftmap.graph.judge.state import pulls_within
from driftmap.graph.problem import Problem
from driftmap.graph.solver import solve
from driftmap.graph.verdict import IN, NEW, NOWHERE, REJECTED, WAITING, Verdict
from driftmap.model.arrays import Bools, Floats, Ints

MAX_PASSES = 8


@dataclass(frozen=True)
class Memo:
    """What a warm ruling needs besides the last verdict."""

    scale: float = 1.0  # Of the gate.
    probation: dict[Claim, Claim] = field(default_factory=dict)  # Each with the first claim of its run.
    # Landmarks whose tie passed only a wide gate, and is tested again; with the gap that it closed, if known.
    shaky: dict[int, Floats] = field(default_factory=dict)
    loosely_tied: frozenset[Claim] = frozenset()  # The paths on the lesser side of those ties.
    strained: frozenset[Claim] = frozenset()  # Paths that fit badly, but passed their ties.
    cold: str = ""  # Why the ruling was cold, if it was.
    doubt: str = ""  # Why the next has to be, if it does.


def decide(problem: Problem, before: Verdict) -> Verdict:
    if not problem.claims:
        return Verdict.blank(problem)
    reason = "nothing is known"
    if isinstance(before.memo, Memo) and not (reason := before.memo.doubt or _swamped(problem, before)):
        for hopeful in (True, False):
            ruling = _Ruling(problem, before, before.memo, "", hopeful)
            try:
                return ruling.verdict()
            except ContestedError as contest:
                reason = str(contest)
                if not ruling.hoped:
                    break
    return _Ruling(problem, _only_folded(problem, before), Memo(), reason, hopeful=False).verdict()


def _swamped(problem: Problem, before: Verdict) -> str:
    """A warm ruling on a flood of new closures is no quicker than a cold one, and mostly ends in one."""
    standing = before.standing[problem.of_kind(Kind.DOUBTFUL)]
    swamped = (standing == NEW).sum() >= max(MANY_CLOSURES, len(standing) / 4) and not problem.folded.any()
    return "many closures are new" if swamped else ""


def _only_folded(problem: Problem, before: Verdict) -> Verdict:
    """Forgets all but what has been folded, which is settled, and in no form to be laid out again."""
    blank, kept = Verdict.blank(problem), problem.folded & (before.standing == IN)
    factors = kept[problem.claim_of]
    nodes = np.concatenate([problem.anchor[factors], problem.term_node[factors[problem.term_factor]]])
    blank.values[nodes], blank.frames[nodes] = before.values[nodes], before.frames[nodes]
    blank.standing[kept] = IN
    return blank


class _Ruling:
    def __init__(self, problem: Problem, before: Verdict, memo: Memo, cold: str, hopeful: bool) -> None:
        self.problem, self.memo, self.cold, self.hopeful, self.hoped = problem, memo, cold, hopeful, False
        standing = np.where(self._mask(memo.loosely_tied), NEW, before.standing)
        # What was refused for lying between two frames has never had a test.
        across = before.frames[problem.anchor[problem.term_factor]] != before.frames[problem.term_node]
        untested = problem.claim_of[problem.term_factor[across]]
        standing[untested[standing[untested] == REJECTED]] = NEW
        self.before = Verdict(before.values, before.frames, standing)
        self.barred = np.zeros(len(problem.claims), dtype=bool)
        self.clashes: dict[Claim, tuple[int, ...]] = {}
        self.suspects = np.empty(0, dtype=np.int64)  # Terms.

    def _mask(self, claims: frozenset[Claim]) -> Bools:
        mask = np.zeros(len(self.problem.claims), dtype=bool)
        mask[[self.problem.position[claim] for claim in claims if claim in self.problem.position]] = True
        return mask

    def _claims_of(self, terms: Ints | Bools) -> frozenset[Claim]:
        problem = self.problem
        return frozenset(problem.claims[i] for i in problem.claim_of[problem.term_factor[terms]].tolist())

    def verdict(self) -> Verdict:
        """Grows the graph, and again without the losers of each clash, until there are none."""
        shaky = self.problem.nodes(landmark for landmark in self.memo.shaky if landmark in self.problem.node)
        for passes_left in reversed(range(MAX_PASSES)):
            growth = self._grown(
                build(self.problem, self.before, self.barred, self.suspects, shaky, self.hopeful)
            )
            settlement = Settlement(growth)
            if not passes_left or not (self._bar(settlement.losers) or self._suspect(growth)):
                break
        if doubt := rivals.doubt(growth, self.before.standing):
            growth.contest(doubt)
        return self._written(settlement, self._memo(growth, doubt))

    def _grown(self, skeleton: Skeleton) -> Growth:
        before, candidates = self.before, skeleton.candidates
        standing = np.append(before.standing, NEW)[np.minimum(candidates.claim, len(before.standing))]
        frames = np.append(before.frames, NOWHERE)
        near = frames[np.minimum(candidates.near, len(before.frames))]
        on = (standing == IN) & (near != NOWHERE) & (near == frames[skeleton.body[candidates.far]])
        new = (standing == NEW) & (candidates.term >= 0)
        if self.hopeful:
            hoped = np.flatnonzero(new)[skeleton.nearly_in_place(np.flatnonzero(new))]
            on[hoped], self.hoped = True, bool(self.hoped or len(hoped) or skeleton.hopes)
        # A closure that is far out of place is likely to fail, which leaves the first solve as the last.
        news = (new & ~on & ~(candidates.rigid & self.hopeful)).any()
        growth = Growth(skeleton, on, self.memo.scale, not self.cold, bool(news))
        if self.cold:
            growth.settle()
            rivals.reconsider(growth)
            growth.relent()
            growth.settle()
            rivals.try_swaps(growth)
        else:
            growth.probation[growth.state.on] = self._earlier_runs(len(on))[candidates.claim[growth.state.on]]
            if len(growth.state.solution.loose):
                growth.contest("a frame has come apart")
        growth.finish()
        if self.hopeful and skeleton.hopes:
            hopes = self._hopes(skeleton)
            passed = np.array([self._landmark_of(hope) in self.memo.shaky for hope in hopes])
            if not fulfilled(hopes, passed, growth.state.gate, growth.scale):
                growth.contest("a tie strains")
        return growth

    def _hopes(self, skeleton: Skeleton) -> list[Hope]:
        """Each with the gap that it had when it was first seen."""
        return [
            hope._replace(gap=self.memo.shaky.get(self._landmark_of(hope), hope.gap))
            for hope in skeleton.hopes
        ]

    def _landmark_of(self, hope: Hope) -> int:
        return landmark_at(self.problem, self.problem.term_node[hope.terms[0]])

    def _earlier_runs(self, first_label: int) -> Ints:
        """By claim: a label for the run that it is on probation with, or -1."""
        runs, labels = np.full(len(self.problem.claims), -1), dict[Claim, int]()
        for claim, first in self.memo.probation.items():
            if claim in self.problem.position:
                runs[self.problem.position[claim]] = labels.setdefault(first, first_label + len(labels))
        return runs

    def _bar(self, losers: dict[int, set[int]]) -> bool:
        for loser, nodes in losers.items():
            claim, self.barred[loser] = self.problem.claims[loser], True
            if claim.kind is Kind.PATH:
                self.clashes[claim] = tuple(sorted(landmark_at(self.problem, node) for node in nodes))
        return bool(losers)

    def _suspect(self, growth: Growth) -> bool:
        exempt = self.barred | self._mask(self.memo.strained) | growth.skeleton.terms.trusted
        strained = strained_terms(
            growth.state.solution, self.problem.of_kind(Kind.PATH) & ~exempt, growth.scale
        )
        if np.isin(strained, self.suspects).all():
            return False
        growth.contest("a path fits badly")
        self.suspects = np.union1d(self.suspects, strained)
        return True

    def _memo(self, growth: Growth, doubt: str) -> Memo:
        problem, candidates = self.problem, growth.candidates
        on_probation = growth.state.on & (growth.probation >= 0)
        probation, firsts = dict[Claim, Claim](), dict[int, Claim]()
        for single in np.flatnonzero(on_probation & (candidates.term >= 0)):
            claim = problem.claims[candidates.claim[single]]
            probation[claim] = firsts.setdefault(growth.probation[single], claim)
        sites = candidates.near[on_probation & (candidates.term < 0)]
        tied = self._claims_of(np.isin(growth.problem.term_node[: len(problem.term_node)], sites))
        shaky = {landmark_at(growth.problem, site): np.full(problem.group.dim, np.nan) for site in sites}
        for hope in self._hopes(growth.skeleton):
            if self.hopeful or self._landmark_of(hope) in shaky:
                shaky[self._landmark_of(hope)], tied = hope.gap, tied | self._claims_of(hope.terms)
        strained = frozenset(c for c in self.memo.strained if c in problem.position) | self._claims_of(
            self.suspects
        )
        return Memo(growth.scale, probation, shaky, tied, strained, self.cold, doubt)

    def _written(self, settlement: Settlement, memo: Memo) -> Verdict:
        problem, state = self.problem, settlement.growth.state
        values, frames, solution = settlement.values, settlement.frames, state.solution
        standing = np.where(settlement.used, IN, np.where(self.barred, REJECTED, WAITING))
        standing[state.skeleton.judged & ~settlement.used] = REJECTED
        standing[settlement.hinges] = IN
        if settlement.copies:
            problem = problem.rewired(settlement.term_node, np.array([node for node, _ in settlement.copies]))
            extra = problem.blank_values()[len(values) :]
            extra[:, : problem.group.dim] = [place.point for _, place in settlement.copies]
            values = np.concatenate([values, extra])
            frames = np.append(frames, [place.frame for _, place in settlement.copies])
        if problem is not solution.problem or settlement.hinges:
            pulls = problem.of_kind(Kind.PULL)
            standing[pulls] = np.where(pulls_within(problem, frames)[pulls], IN, WAITING)
            solution = solve(
                problem, values, standing == IN, np.flatnonzero(frames == np.arange(len(frames)))
            )
        scale, quietness = noise.overall_scale(solution)
        unsettled = memo.loosely_tied | memo.strained
        return Verdict(
            solution.values, frames, standing, self.clashes, scale**0.5, solution, memo, unsettled, quietness
        )
