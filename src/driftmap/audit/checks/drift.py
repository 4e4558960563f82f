"""How much further the paths drift between priors and surveys than their sigmas and calibration allow.

Poor odometry hardly shows in the overall fit, which sightings make up. It shows in how far each anchor is
from where all the other measurements put it.
"""

from collections.abc import Mapping

import numpy as np
from scipy.special import chdtri

from driftmap.audit.checks.residuals import CONTRADICTED, predictions, testable
from driftmap.audit.solving.solution import Solution
from driftmap.audit.tables import Kind, Table
from driftmap.model.arrays import Floats

_SAMPLE = 60
_LEAST_REDUNDANCY = 1e-7  # Along an axis with less, nothing but the anchor holds its variable.


def drift_of(anchors: Mapping[Kind, Table], solution: Solution, errors: Floats | None = None) -> float:
    """In sigma, from those that the solution uses. It is 1 if honest noise and `errors` explain them."""
    squares, freedom = 0.0, 0
    moves = np.zeros((len(solution.state), solution.group.dof, 1)) if errors is None else errors
    for kind, table in anchors.items():
        sample = table.where(np.linspace(0, len(table) - 1, min(_SAMPLE, len(table))).astype(np.int64))
        factors = testable(kind, sample, solution)[0]
        slopes = factors.linearised(solution.group, solution.state)[2]
        explained = slopes @ moves[factors.b, : slopes.shape[2]]
        for (_, stated, predicted), known in zip(predictions(kind, sample, solution), explained, strict=True):
            residual = stated - known[:, 0]
            left, axes = np.linalg.eigh(np.eye(len(residual)) - predicted + known[:, 1:] @ known[:, 1:].T)
            tested = left > _LEAST_REDUNDANCY
            squares += float(((residual @ axes)[tested] ** 2 / left[tested]).sum())
            freedom += int(tested.sum())
    return float(np.sqrt(squares / freedom)) if freedom and squares > chdtri(freedom, CONTRADICTED) else 1.0
