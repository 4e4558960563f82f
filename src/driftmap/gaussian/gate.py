"""The one χ² gate."""

from typing import overload

import numpy as np
from scipy.special import chdtri

from driftmap.model.arrays import Floats, Ints

FALSE_ALARM = 1e-6  # The share of true measurements that fail. A clean graph should lose none.


@overload
def gate(dof: int, false_alarm: float = ...) -> float: ...
@overload
def gate(dof: Ints, false_alarm: float = ...) -> Floats: ...
def gate(dof: int | Ints, false_alarm: float = FALSE_ALARM) -> float | Floats:
    """The largest χ² that passes, for data as noisy as stated. No degrees of freedom count as one."""
    if np.ndim(dof) == 0:
        return float(chdtri(max(int(dof), 1), false_alarm))
    distinct, which = np.unique(np.maximum(dof, 1), return_inverse=True)
    return chdtri(distinct, false_alarm)[which].reshape(np.shape(dof))
