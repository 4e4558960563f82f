"""Square roots of covariances, whose own conditioning may be more than a float can hold."""

import numpy as np

from driftmap.model.arrays import Floats


def root_of_sum(*roots: Floats) -> Floats:
    """The lower-triangular L with L Lᵀ = Σ R Rᵀ. Leading axes are a batch."""
    upper = np.asarray(np.linalg.qr(np.concatenate(np.broadcast_arrays(*roots), axis=-1).mT, mode="r"))
    return upper.mT * np.where(upper.diagonal(axis1=-2, axis2=-1) < 0, -1.0, 1.0)[..., None, :]
