"""How this package's hot spots are compiled, and the two loops that most of them need."""

from collections.abc import Callable
from typing import TypeVar, cast

from numba import njit

from driftmap.model.arrays import Floats

F = TypeVar("F", bound=Callable[..., object])

# Sums may be reordered and fused, so that loops vectorise; NaN and infinity keep their meaning.
_OPTIONS = {"cache": True, "nogil": True, "error_model": "numpy", "fastmath": {"reassoc", "contract"}}


def kernel(function: F) -> F:
    return cast(F, njit(**_OPTIONS)(function))


def inlined(function: F) -> F:
    """For a kernel's helper in an inner loop, where a call would copy every array's descriptor."""
    return cast(F, njit(forceinline=True, **_OPTIONS)(function))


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
