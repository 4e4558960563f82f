"""The values and the noise of many measurements, as arrays."""

from collections.abc import Sequence
from itertools import chain as flattened

import numpy as np

from driftmap.gaussian import regular
from driftmap.model.arrays import Floats
from driftmap.model.measurements import Noisy


def noise_roots(measurements: Sequence[Noisy], size: int) -> Floats:
    """Each measurement's upper-triangular R with Rᵀ R = information."""
    ones = [1.0] * size
    sigmas = [m.sigma or ones for m in measurements]
    if sigmas and sigmas.count(sigmas[0]) == len(sigmas):  # Most sensors state one noise, and lists are slow.
        roots = np.tile(np.eye(size) / sigmas[0], (len(sigmas), 1, 1))
    else:
        roots = np.eye(size) / as_rows(sigmas, size)[:, None, :]
    if full := [i for i, m in enumerate(measurements) if m.sigma is None]:
        information = np.array([measurements[i].information for i in full])
        roots[full] = regular.cholesky((information + information.mT) / 2).mT
    return roots


def as_rows(rows: list[list[float]], size: int) -> Floats:
    return np.fromiter(flattened.from_iterable(rows), np.float64, len(rows) * size).reshape(-1, size)
