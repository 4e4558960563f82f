"""The warm ruling's first try: take what is nearly in place as true, solve once, and check afterwards.

A tie that is taken on hope needs no node of its own. Its strain is the work that closing it took: the force
with which its paths now pull on the landmark, times the gap that there was. Where several loops
closed at once that can be far too much, so a tie that it condemns gets the exact test, by its force alone.
"""

from typing import NamedTuple

import numpy as np

from driftmap.graph.judge.gate import Gate, limit
from driftmap.graph.judge.terms import Terms, batches
from driftmap.graph.solution import Solution
from driftmap.model.arrays import Floats, Ints

LOOP_M = 20.0  # The widest gap that a tie or a survey closes on hope.
STEP_M, STEP_RAD = 0.5, 0.05  # And any other candidate, which is likelier to be false.
GAP_ERROR_M = 0.2


class Hope(NamedTuple):
    terms: Ints  # Of one site.
    joins: int  # A member of another site: a term, or the count of terms plus a node.
    gap: Floats  # From the one site to the other, before they were joined.


def hoped_sites(terms: Terms, seen: Ints, same: Ints, held: Ints, body: Ints, values: Floats) -> list[Hope]:
    """The sites that are near the first site of their landmark and body. The arguments are as for `Sites`."""
    problem, dim = terms.problem, terms.problem.group.dim
    anchors = problem.anchor[problem.term_factor[seen]]
    points = problem.group.from_local(values[anchors], terms.value[seen, :dim])
    points, members = (
        np.concatenate([values[held, :dim], points]),
        np.append(len(problem.term_node) + held, seen),
    )
    keys = np.append(body[held], body[anchors]) * len(body) + np.append(held, problem.term_node[seen])
    _, first, key = np.unique(keys, return_index=True, return_inverse=True)
    hub = first[key]
    apart = np.flatnonzero(same[members] != same[members[hub]])
    hopes = []
    for alike in batches(same[members[apart]]):
        site = apart[alike]
        hopes.append(
            Hope(members[site], int(members[hub[site[0]]]), (points[hub[site]] - points[site]).mean(axis=0))
        )
    return [hope for hope in hopes if np.linalg.norm(hope.gap) < LOOP_M]


def fulfilled(hopes: list[Hope], gate: Gate, scale: float) -> bool:
    most = scale * limit(gate.solution.problem.group.dim)
    doubted = [hope for hope in hopes if not _work(hope, gate) < most]
    fresh = gate.solution.refreshed() if doubted else gate.solution
    return all(_strain(hope, gate, fresh) < most for hope in doubted)


def _lever(hope: Hope, gate: Gate) -> tuple[Ints, Floats, Floats]:
    """The site's claims, their Jacobian for its landmark, and their residual."""
    solution, problem = gate.solution, gate.solution.problem
    claims = problem.claim_of[problem.term_factor[hope.terms]]
    jacobian, residual = gate.linear(claims)
    return claims, jacobian[:, solution.slots(problem.term_node[hope.terms[:1]])].toarray(), residual


def _work(hope: Hope, gate: Gate) -> float:
    _, lever, residual = _lever(hope, gate)
    force = residual @ lever
    return float(abs(force @ hope.gap) + GAP_ERROR_M * np.linalg.norm(force))


def _strain(hope: Hope, gate: Gate, fresh: Solution) -> float:
    """Twice the cost that freeing the site would save. A long loop hardly resists, so L must be fresh."""
    claims, lever, residual = _lever(hope, gate)
    axes = np.linalg.qr(lever)[0]
    spread = axes.T @ fresh.joint_innovation(claims)[1] @ axes
    return float(gate.strains((residual @ axes)[None], spread[None], np.array([np.linalg.norm(lever)]))[0][0])
