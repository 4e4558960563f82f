"""The warm ruling's first try: take what is nearly in place as true, solve once, and check afterwards.

A tie that is taken on hope needs no node of its own. Its strain is the work that closing it took: the force
with which its paths now pull on the landmark, times the gap that there was. Where several loops
closed at once that can be far too much, so a tie that it condemns gets the exact test, by its force alone.
"""

from typing import NamedTuple

import numpy as np

from driftmap.geometry.group import times
from driftmap.graph.judge.gate import MOST_STRAIN, Gate, limit
from driftmap.graph.judge.terms import Terms, batches
from driftmap.graph.tools.ragged import ints, runs, starts_of
from driftmap.model.arrays import Bools, Floats, Ints

LOOP_M = 20.0  # The widest gap that a tie or a survey closes on hope.
STEP_M, STEP_RAD = 0.5, 0.05  # And any other candidate, which is likelier to be false.
GAP_ERROR_M = 0.2
SURELY_BORNE = 0.9


class Hope(NamedTuple):
    terms: Ints  # Of one site.
    joins: int  # A member of another site: a term, or the count of terms plus a node.
    gap: Floats  # From the one site to the other, before they were joined.


def hoped_sites(terms: Terms, seen: Ints, same: Ints, held: Ints, body: Ints, values: Floats) -> list[Hope]:
    """The sites that are near the first site of their landmark and body. The arguments are as for `Sites`."""
    problem, dim = terms.problem, terms.problem.group.dim
    anchors = problem.anchor[problem.term_factor[seen]]
    points = problem.group.from_local(values[anchors], terms.value[seen, :dim])
    points = np.concatenate([values[held, :dim], points])
    members = np.append(len(problem.term_node) + held, seen)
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


def fulfilled(hopes: list[Hope], passed: Bools, gate: Gate, scale: float) -> bool:
    """A tie that has `passed` before may strain nearly as much as the cold ruling lets it."""
    problem, terms = gate.solution.problem, np.concatenate([hope.terms for hope in hopes])
    claims = problem.claim_of[problem.term_factor[terms]]
    starts = starts_of(ints(len(h.terms) for h in hopes))
    levers, residual = _levers(gate, claims, problem.term_node[terms])
    row_starts, most = starts_of(problem.claim_rows[claims])[starts], scale * limit(problem.group.dim)
    forces = np.diff(
        np.cumsum(np.pad(levers * residual[:, None], [(1, 0), (0, 0)]), axis=0)[row_starts], axis=0
    )
    work = np.abs(np.einsum("ni,ni->n", forces, np.array([hope.gap for hope in hopes])))
    doubted = np.flatnonzero(~(work + GAP_ERROR_M * np.linalg.norm(forces, axis=1) < most))
    fresh = gate.solution.refreshed() if len(doubted) else gate.solution
    for alike in batches((np.diff(row_starts) * len(terms) + np.diff(starts) - 1)[doubted]):
        chosen, count = doubted[alike], len(alike)
        rows = runs(row_starts, chosen).reshape(count, -1)
        own = claims[runs(starts, chosen)].reshape(count, -1)
        strains = _strains(gate, levers[rows], residual[rows], fresh.joint_innovations(own)[1])
        if not (strains < np.where(passed[chosen], scale * SURELY_BORNE * MOST_STRAIN, most)).all():
            return False
    return True


def _levers(gate: Gate, claims: Ints, landmarks: Ints) -> tuple[Floats, Floats]:
    """The claims' stacked Jacobian, each for its own one of those nodes, and their residual."""
    problem, (jacobian, residual) = gate.solution.problem, gate.linear(claims)
    dim, row = problem.group.dim, np.repeat(np.arange(len(residual)), np.diff(jacobian.indptr))
    axis = jacobian.indices - np.repeat(landmarks, problem.claim_rows[claims])[row] * problem.group.dof
    own = np.flatnonzero((axis >= 0) & (axis < dim))
    levers = np.bincount(row[own] * dim + axis[own], jacobian.data[own], len(residual) * dim)
    return levers.reshape(-1, dim).astype(float), residual


def _strains(gate: Gate, levers: Floats, residuals: Floats, spreads: Floats) -> Floats:
    """Twice the cost that freeing each site would save. A long loop hardly resists, so L must be fresh."""
    axes, stiffness = np.linalg.qr(levers)[0], np.linalg.norm(levers, axis=(1, 2))
    return gate.strains(times(axes.mT, residuals), axes.mT @ spreads @ axes, stiffness)[0]
