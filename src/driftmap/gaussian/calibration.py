"""What a robot's own path shows of its sensors: the errors that they repeat, and the odometry's true noise.

Means are always those of the measurements as stated. These only say how far off that leaves them.
"""

from typing import NamedTuple

import numpy as np

from driftmap.geometry import Group
from driftmap.model.arrays import Floats

# The places of the errors. Every step is too long by a share, and turns too far about each axis by so many of
# its sigmas. Every sighting is from so many poses earlier than it says.
WHEELS, GYRO, YAW, LAG = 0, slice(1, -1), -2, -1


def likely_errors(group: Group) -> Floats:
    """The sigmas of a sensor that is not calibrated. At 20 poses a second, 0.1°/s is 0.18 of 0.5 mrad."""
    return np.array([0.02, *[0.4] * (group.dof - group.dim), 1.0])


class Calibration(NamedTuple):
    errors: Floats
    yaw_sigma: float  # How well that error is known, over how well it is with no evidence.
    variance: float = 1.0  # Of the steps, over the stated.
    is_sure: bool = False  # Otherwise the errors may well be noise, and count only if other robots have some.

    @property
    def is_sound(self) -> bool:
        return self.variance == 1 and not self.is_sure
