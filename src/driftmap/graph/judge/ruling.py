"""From a problem to its verdict.

The verdict is defined by the cold ruling, which reads nothing but the set of claims. A warm ruling runs the
same steps from the last verdict, and gives way to the cold one wherever the history could show.
"""

from dataclasses import dataclass, field

import numpy as np

from driftmap.graph.factor import Claim, Kind
from driftmap.graph.judge import noise, rivals
from driftmap.graph.judge.clashes import Settlement, strained_terms
from driftmap.graph.judge.growth import ContestedError, Growth
from driftmap.graph.judge.skeleton import Skeleton, build
from driftmap.graph.judge.state import pulls_within
from driftmap.graph.problem import Problem
from driftmap.graph.solver import solve
from driftmap.graph.verdict import IN, NEW, NOWHERE, REJECTED, WAITING, Verdict
from driftmap.model.arrays import Bools

MAX_PASSES = 8


@dataclass(frozen=True)
class Memo:
    """What a warm ruling needs besides the last verdict."""

    scale: float = 1.0  # Of the gate.
    probation: dict[Claim, Claim] = field(default_factory=dict)  # Each with the first claim of its run.
    loosely_tied: frozenset[Claim] = frozenset()  # Paths whose ties have to be tested again.
    strained: frozenset[Claim] = frozenset()  # Paths that fit badly, but passed their ties.
    cold: str = ""  # Why the ruling was cold, if it was.
    doubt: str = ""  # Why the next has to be, if it does.


def decide(problem: Problem, before: Verdict) -> Verdict:
    if not problem.claims:
        return Verdict.blank(problem)
    reason = "nothing is known"
    if isinstance(before.memo, Memo) and not (reason := before.memo.doubt):
        try:
            return _rule(problem, before, before.memo, "")
        except ContestedError as contest:
            reason = str(contest)
    return _rule(problem, _only_folded(problem, before), Memo(), reason)


def _only_folded(problem: Problem, before: Verdict) -> Verdict:
    """Forgets all but what has been folded, which is settled, and no longer in a form that can be laid out."""
    blank, kept = Verdict.blank(problem), problem.folded & (before.standing == IN)
    factors = kept[problem.claim_of]
    nodes = np.concatenate([problem.anchor[factors], problem.term_node[factors[problem.term_factor]]])
    blank.values[nodes], blank.frames[nodes], blank.standing[kept] = (
        before.values[nodes],
        before.frames[nodes],
        IN,
    )
    return blank


def _rule(problem: Problem, before: Verdict, memo: Memo, cold: str) -> Verdict:
    """Grows the graph, and again without the losers of each clash, until there are none."""
    standing = before.standing.copy()
    standing[_mask(problem, memo.loosely_tied)] = NEW
    before = Verdict(before.values, before.frames, standing)
    barred, suspects = np.zeros(len(problem.claims), dtype=bool), np.empty(0, dtype=np.int64)
    clashes: dict[Claim, tuple[int, ...]] = {}
    paths = problem.of_kind(Kind.PATH)
    unchecked = paths & ~_mask(problem, memo.strained)
    for attempt in range(MAX_PASSES):
        growth = _grown(build(problem, before, barred, suspects), before, memo, warm=not cold)
        settlement = Settlement(growth)
        if attempt == MAX_PASSES - 1:
            break
        for claim, nodes in settlement.losers.items():
            barred[claim] = True
            if paths[claim]:
                clashes[problem.claims[claim]] = tuple(sorted(problem.keys[node] for node in nodes))  # type: ignore[type-var, arg-type]
        if settlement.losers:
            continue
        checked = unchecked & ~barred & ~growth.skeleton.terms.trusted
        strained = strained_terms(growth.state.solution, checked, growth.scale)
        if not len(np.setdiff1d(strained, suspects)):
            break
        growth.contest("a path fits badly")
        suspects = np.union1d(suspects, strained)
    if doubt := rivals.doubt(growth, before.standing):
        growth.contest(doubt)
    strained_claims = {problem.claims[claim] for claim in problem.claim_of[problem.term_factor[suspects]]}
    return _verdict(settlement, barred, clashes, _memo(growth, memo.strained | strained_claims, cold, doubt))


def _mask(problem: Problem, claims: frozenset[Claim]) -> Bools:
    mask = np.zeros(len(problem.claims), dtype=bool)
    mask[[problem.position[claim] for claim in claims if claim in problem.position]] = True
    return mask


def _grown(skeleton: Skeleton, before: Verdict, memo: Memo, warm: bool) -> Growth:
    given, candidates = skeleton.given, skeleton.candidates
    singles = np.flatnonzero(candidates.term >= 0)
    frame = before.frames[candidates.near[singles]]
    on = np.zeros(len(candidates.claim), dtype=bool)
    on[singles] = (before.standing[candidates.claim[singles]] == IN) & (frame != NOWHERE)
    on[singles] &= frame == before.frames[skeleton.body[candidates.far[singles]]]
    growth = Growth(skeleton, on, memo.scale, warm)
    if warm:
        state, run_of, runs = growth.state, np.full(len(skeleton.problem.claims), -1), {}
        for claim, first in memo.probation.items():
            if claim in given.position:
                run_of[given.position[claim]] = runs.setdefault(first, len(on) + len(runs))
        growth.probation[state.on] = run_of[candidates.claim[state.on]]
        if len(state.solution.loose):
            growth.contest("a frame has come apart")
    else:
        growth.settle()
        rivals.reconsider(growth)
        growth.relent()
        growth.settle()
        rivals.try_swaps(growth)
    growth.finish()
    return growth


def _memo(growth: Growth, strained: frozenset[Claim], cold: str, doubt: str) -> Memo:
    given, candidates = growth.skeleton.given, growth.candidates
    on_probation = growth.state.on & (growth.probation >= 0)
    singles, firsts = np.flatnonzero(on_probation & (candidates.term >= 0)), {}
    probation = {}
    for run, claim in zip(
        growth.probation[singles].tolist(), candidates.claim[singles].tolist(), strict=True
    ):
        probation[given.claims[claim]] = firsts.setdefault(run, given.claims[claim])
    sites = candidates.near[on_probation & (candidates.term < 0)]
    terms = np.flatnonzero(np.isin(growth.problem.term_node[: len(given.term_node)], sites))
    tied = frozenset(given.claims[claim] for claim in given.claim_of[given.term_factor[terms]].tolist())
    return Memo(
        growth.scale, probation, tied, frozenset(c for c in strained if c in given.position), cold, doubt
    )


def _verdict(
    settlement: Settlement, barred: Bools, clashes: dict[Claim, tuple[int, ...]], memo: Memo
) -> Verdict:
    growth, problem = settlement.growth, settlement.given
    values, frames, solution = settlement.values, settlement.frames, growth.state.solution
    standing = np.where(settlement.used, IN, np.where(barred, REJECTED, WAITING))
    failed = ~growth.state.on & ~growth.state.across & (growth.candidates.term >= 0)
    standing[growth.candidates.claim[failed]] = standing[settlement.refused] = REJECTED
    standing[settlement.hinges] = IN
    if settlement.copies:
        problem = problem.rewired(settlement.term_node, np.array([node for node, _ in settlement.copies]))
        extra = problem.blank_values()[len(values) :]
        extra[:, : problem.group.dim] = [place.point for _, place in settlement.copies]
        values = np.concatenate([values, extra])
        frames = np.append(frames, [place.frame for _, place in settlement.copies])
    if problem is not growth.problem or settlement.hinges:
        pulls = problem.of_kind(Kind.PULL)
        standing[pulls] = np.where(pulls_within(problem, frames)[pulls], IN, WAITING)
        solution = solve(problem, values, standing == IN, np.flatnonzero(frames == np.arange(len(frames))))
    noise_scale = float(np.sqrt(noise.overall_scale(solution)))
    return Verdict(
        solution.values,
        frames,
        standing,
        clashes,
        noise_scale,
        solution,
        memo,
        memo.loosely_tied | memo.strained,
    )
