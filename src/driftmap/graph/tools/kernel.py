"""How this package's hot spots are compiled, and the loops that most of them need."""

from typing import Any

from driftmap.model.arrays import Floats
from driftmap.system.compiling import F, compiled


def _compiled(function: F, **options: Any) -> F:
    # Sums may be reordered and fused, so that loops vectorise; NaN and infinity keep their meaning.
    return compiled(function, error_model="numpy", fastmath={"reassoc", "contract"}, **options)


def kernel(function: F) -> F:
    return _compiled(function, _nrt=True)


def bare(function: F) -> F:
    """A kernel that counts no references, so a slice costs nothing. It may not make or return an array."""
    return _compiled(function, _nrt=False)


def helper(function: F) -> F:
    """A bare kernel that only other kernels call."""
    return _compiled(function, _nrt=False, no_cpython_wrapper=True)


def inlined(function: F) -> F:
    """A helper for an inner loop, where a call would cost more than its work."""
    return _compiled(function, _nrt=False, no_cpython_wrapper=True, forceinline=True)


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
