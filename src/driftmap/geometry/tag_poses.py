"""A measurement of a tag's whole pose is used as two: its position, and its rotation.

The map has no rotations of tags. So the rotation in a sighting, together with that in the tag's survey,
measures the rotation of the pose that it was seen from. journal/tag-poses.md has the reasons.
"""

from typing import NamedTuple

import numpy as np

from driftmap.geometry.group import Group
from driftmap.model.arrays import Floats

_LOOSEST_RAD = 0.5  # A rotation with a larger sigma about any axis places nothing.
FREE_M = 900.0  # A prior with this sigma still ties two frames, but the tag's position holds them.


class Rotation(NamedTuple):
    """A tag's pose, and the covariance of its rotation about its own axes."""

    tag: int
    pose: Floats
    covariance: Floats

    @property
    def is_firm(self) -> bool:
        return bool(self.covariance.diagonal().max() <= _LOOSEST_RAD**2)

    def preference(self) -> tuple[float, ...]:
        """Of a tag's surveys, the one with the least counts. Rounding for the radio keeps the order."""
        return float(f"{self.covariance.trace():.2g}"), *self.pose.round(3).tolist()


def split(group: Group, poses: Floats, roots: Floats) -> tuple[Floats, Floats]:
    """The roots of the positions' information in the measuring frame, and the rotations' covariances.

    Where the two are correlated, both are widened by the least that lets them count as independent.
    """
    dim, turns = group.dim, group.dof - group.dim
    (by_position, first), (by_turn, last) = (np.linalg.qr(np.roll(roots, n, -1)) for n in (0, turns))
    widening = 1 + np.linalg.norm(by_position[..., :dim].mT @ by_turn[..., :turns], 2, (-2, -1), True)
    spread = np.linalg.pinv(first[..., dim:, dim:], rtol=0)
    along_axes = last[..., turns:, turns:] @ group.rotation(poses).mT
    return along_axes / np.sqrt(widening), widening * spread @ spread.mT


def prior_of(group: Group, seen: Rotation, surveyed: Rotation, sharing: int) -> tuple[Floats, Floats]:
    """The value and root for the pose that saw it. So many sightings share the survey's weight."""
    turns = slice(group.dim, None)
    variances, axes = np.linalg.eigh(seen.covariance + sharing * surveyed.covariance)
    root = np.eye(group.dof) / FREE_M
    root[turns, turns] = (group.adjoint(seen.pose)[turns, turns] @ axes / np.sqrt(variances.clip(1e-12))).T
    return group.compose(surveyed.pose, group.inverse(seen.pose)), root
