"""Position fixes: priors that give no weight to rotation.

The logarithm of a whole pose stretches a gap in position by up to π/2 where the rotations are half a turn
apart, and a fix's rotation may be anything. So its position is compared by the plain difference.
"""

import numpy as np

from driftmap.geometry.group import Group
from driftmap.model.arrays import Bools, Floats

# No rotation is more than half a turn off. A sigma that is posted as 3.14, or rounded for the radio, counts.
_NO_WEIGHT_RAD = 0.99 * np.pi


def is_fix(group: Group, roots: Floats) -> Bools:
    """Which priors, by the roots of their information, have a sigma of half a turn or more on every axis."""
    weights = np.square(roots[..., group.dim :]).sum(axis=-2)
    return np.asarray(weights.max(axis=-1) < _NO_WEIGHT_RAD**-2)


def fix_residual(group: Group, a: Floats, b: Floats, measured: Floats) -> tuple[Floats, Floats, Floats]:
    """As `pose_residual`, but with the difference of the positions, along the measured axes.

    The rotation's part stays, so that the stated rotation decides wherever nothing else does.
    """
    a_from_b, dim = group.between(a, b), group.dim
    gap = group.between(measured, a_from_b)
    residual = group.log(gap)
    for_b = group.log_jacobian(residual)
    residual[..., :dim], for_b[..., :dim, :] = gap[..., :dim], group.along_frame_axes(gap)[..., :dim, :]
    return residual, -for_b @ group.adjoint(group.inverse(a_from_b)), for_b
