"""Finds where a surveyed tag may be now, if its sightings lean away from its survey and yet all pass.

A sum may have looks from before and after a move, and no test can part those. So the move shows far more
faintly than it would to a central solver, while the survey holds the tag to millimetres. No verdict rests on
so little, but the tag's error bars cover the other place. journal/moves-since-a-survey.md has the reasons.
"""

from itertools import compress

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Floats
from driftmap.outliers.gating.chi_squared import Tester
from driftmap.outliers.gating.score_test import likeliest_moves
from driftmap.outliers.gating.strain import freed_of

_FALSE_ALARM = 1e-4  # It costs one tag a few centimetres of sigma.


def places_since_surveys(solution: Solution, scale: float) -> list[tuple[int, Floats, float]]:
    """As `Selection.elsewhere`: by all of a tag's sightings, and by its sums against its other claims."""
    problem, dim = solution.problem, solution.problem.group.dim
    claim, node = problem.end_claim, problem.end_node
    is_in = solution.inside[claim] & ~problem.borrowed & (node >= problem.pose_count)
    is_survey = is_in & (problem.of_kind(Kind.DOUBTFUL) & (problem.anchor == 0))[claim]
    is_look = is_in & ~is_survey & np.isin(node, node[is_survey])
    if not len(surveys := np.flatnonzero(is_survey & np.isin(node, node[is_look]))):
        return []
    (_, gives), chi2 = freed_of(solution, claim[surveys])
    most, found = scale * gate(dim, _FALSE_ALARM), list[tuple[int, Floats, float]]()
    for end, give, own in compress(zip(surveys.tolist(), gives, chi2, strict=True), chi2 > most):
        jacobian = solution.whitened(claim[[end]])[0]
        moves = solution.sigma.times(jacobian.T @ give[: jacobian.shape[0]])
        found.append((int(node[end]), moves[solution.marginals.slots(node[[end]])], own))
    is_summed = is_look & problem.of_kind(Kind.SUM)[claim]
    if len(ends := np.flatnonzero(is_summed & np.isin(node, node[is_look & ~problem.is_table[claim]]))):
        nodes, track = np.unique(node[ends], return_inverse=True)
        chi2, moves = likeliest_moves(Tester(solution), ends, track)
        found += compress(zip(nodes.tolist(), moves, chi2, strict=True), chi2 > most)
    # A move that shows by so many sigmas is known to within one of them, along each axis.
    return [(at, solution.values[at, :dim] + x, float(x @ x * dim / own) ** 0.5) for at, x, own in found]
