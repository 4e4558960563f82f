"""Trust ends at 100 sigma.

No real sensor's tail is that long, and such a force bends pieces of path further than their expansions hold.
"""

from collections.abc import Iterable, Set
from dataclasses import replace

import numpy as np

from driftmap.gaussian.factor import Claim, Kind
from driftmap.gaussian.solution import Solution
from driftmap.outliers.gating.chi_squared import Tester

MOST_CHI2 = 100.0**2


def beyond_trust(solution: Solution, scale: float) -> set[Claim]:
    """The trusted claims that are to be judged like any others.

    A false sighting in a piece bends the pieces all round its loop, so one that is bent puts all in doubt.
    """
    problem, most = solution.problem, scale * MOST_CHI2
    singles, found = np.flatnonzero(solution.inside & problem.of_kind(Kind.TRUSTED)), set[Claim]()
    if len(singles):
        factors = (problem.claims[at].factor for at in singles.tolist())
        stiffness = np.array([np.linalg.norm(factor.root) for factor in factors if factor])
        is_gross = Tester(solution).while_in(singles, stiffness).chi2 > most
        found = {problem.claims[at] for at in singles[is_gross].tolist()}
    bent = (problem.claims[at] for at in np.flatnonzero(solution.inside & (solution.chi2 > most)).tolist())
    if any(x.trusted and x.factor and x.factor.poses and x.factor.landmarks for x in bent):
        found |= {claim for claim in problem.claims if claim.trusted}
    return found


def doubting(claims: Iterable[Claim], these: Set[Claim]) -> list[Claim]:
    """Under the same names."""
    return [
        replace(x, trusted=False, kind=Kind.DOUBTFUL if x.kind is Kind.TRUSTED else x.kind)
        if x in these
        else x
        for x in claims
    ]
