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
    doubted = np.flatnonzero(~(_works(hopes, gate) < most)).tolist()
    fresh = gate.solution.refreshed() if doubted else gate.solution
    return all(_strain(hopes[i], gate, fresh) < most for i in doubted)


def _works(hopes: list[Hope], gate: Gate) -> Floats:
    problem, sizes = gate.solution.problem, [len(hope.terms) for hope in hopes]
    terms, (dim, dof) = np.concatenate([hope.terms for hope in hopes]), (problem.group.dim, problem.group.dof)
    claims = problem.claim_of[problem.term_factor[terms]]
    jacobian, residual = gate.linear(claims)
    row = np.repeat(np.arange(len(residual)), np.diff(jacobian.indptr))  # By entry, like the next.
    term = np.repeat(np.arange(len(terms)), problem.claim_rows[claims])[row]
    axis = jacobian.indices - problem.term_node[terms][term] * dof
    own = np.flatnonzero((axis >= 0) & (axis < dim))
    where = np.repeat(np.arange(len(hopes)), sizes)[term[own]] * dim + axis[own]
    forces = np.bincount(where, jacobian.data[own] * residual[row[own]], len(hopes) * dim).reshape(-1, dim)
    work = np.einsum("ni,ni->n", forces, np.array([hope.gap for hope in hopes]))
    return np.abs(work) + GAP_ERROR_M * np.linalg.norm(forces, axis=1)


def _strain(hope: Hope, gate: Gate, fresh: Solution) -> float:
    """Twice the cost that freeing the site would save. A long loop hardly resists, so L must be fresh."""
    claims = fresh.problem.claim_of[fresh.problem.term_factor[hope.terms]]
    jacobian, residual = gate.linear(claims)
    lever = jacobian[:, fresh.slots(fresh.problem.term_node[hope.terms[:1]])].toarray()
    axes = np.linalg.qr(lever)[0]
    spread = axes.T @ fresh.joint_innovation(claims)[1] @ axes
    return float(gate.strains((residual @ axes)[None], spread[None], np.array([np.linalg.norm(lever)]))[0][0])
