"""Rigid motions in the plane and in space, on whole arrays."""

from driftmap.geometry.group import Group
from driftmap.geometry.se2 import SE2
from driftmap.geometry.se3 import SE3

GROUPS: dict[int, Group] = {2: SE2(), 3: SE3()}

__all__ = ["GROUPS", "Group"]
