"""A whole fleet in one thread and in virtual time: the real robot logic, repeatable from a seed."""

from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.run import Run, observe, simulate

__all__ = ["Run", "VirtualFleet", "observe", "simulate"]
