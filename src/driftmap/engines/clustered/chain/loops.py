"""Parts of kernels. They count no references, so a slice costs nothing, and they may not make an array."""

from driftmap.gaussian.kernel import OPTIONS
from driftmap.model.arrays import Floats
from driftmap.system.compiling import F, compiled


def helper(function: F) -> F:
    return compiled(function, _nrt=False, no_cpython_wrapper=True, **OPTIONS)


def inlined(function: F) -> F:
    """A helper for an inner loop, where a call would cost more than its work."""
    return compiled(function, _nrt=False, no_cpython_wrapper=True, forceinline=True, **OPTIONS)


@inlined
def clear(vector: Floats) -> None:
    for i in range(len(vector)):
        vector[i] = 0.0


@inlined
def add_scaled(total: Floats, scale: float, vector: Floats) -> None:
    for i in range(len(total)):
        total[i] += scale * vector[i]


@inlined
def dot(a: Floats, b: Floats) -> float:
    total = 0.0
    for i in range(len(a)):
        total += a[i] * b[i]
    return total
