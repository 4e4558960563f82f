"""Finds the claim that leaves a problem with no least cost.

Rounding can leave a table indefinite, and an amendment may be so by right. That does no harm while other
claims hold the same rows. Where none does, the cost falls without end along some direction, and the claim at
fault is the one that curves down most along it.
"""

import numpy as np
from scipy.sparse import csr_array, diags_array

from driftmap.gaussian.cholesky import NEGATIVE_PIVOT, Sparse
from driftmap.gaussian.covariance import Covariance
from driftmap.gaussian.factor import Claim
from driftmap.gaussian.linearisation import Lineariser
from driftmap.gaussian.ragged import owners
from driftmap.model.arrays import Floats, Ints

MOST_TRIED = 16  # Of the slots that have no pivot. The first is nearly always enough.


class UnsoundClaimError(ArithmeticError):
    def __init__(self, claim: Claim) -> None:
        super().__init__(f"with claim {claim.name} the cost has no least value")
        self.claim = claim


def require_definite(lineariser: Lineariser, jacobian: Floats, sigma: Covariance, lost: Ints) -> None:
    """`sigma` is from Jᵀ Λ J for that J, in which the `lost` slots had no pivot."""
    if not len(lost):
        return
    problem, used = lineariser.problem, np.flatnonzero(lineariser.used)
    slopes, information = lineariser.sparse(jacobian, used), _symmetric(lineariser.information)[used][:, used]
    hessian, by_table = slopes.T @ information @ slopes, _symmetric(problem.tables.upper)
    for slot in lost[:MOST_TRIED].tolist():
        column = hessian[:, [slot]].toarray().ravel()
        way = -sigma.times(column)  # The rest follows the slot as best it can.
        way[slot] = 1.0
        d = np.zeros(len(lineariser.used) + 1)
        d[used] = slopes @ way
        d = d[np.where(lineariser.row_of >= 0, problem.first_row + lineariser.row_of, -1)]
        curvature = np.bincount(owners(problem.row_start), d * (by_table @ d), len(problem.claims))
        if max(way @ (hessian @ way), curvature.min()) < -NEGATIVE_PIVOT * max(abs(column[slot]), 1.0):
            raise UnsoundClaimError(problem.claims[int(curvature.argmin())])


def _symmetric(upper: Sparse) -> csr_array:
    half = csr_array((upper.entries, upper.columns, upper.starts), shape=(len(upper.starts) - 1,) * 2)
    return csr_array(half + half.T - diags_array(half.diagonal()))
