"""A whole fleet in one thread and in virtual time: the real robot logic, repeatable from a seed."""

import os

# With more threads, sums would depend on the number of cores. It counts only if NumPy is not loaded yet.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.run import Run, observe, simulate

__all__ = ["Run", "VirtualFleet", "observe", "simulate"]
