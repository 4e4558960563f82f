"""How this package's hot spots are compiled, and the loops that most of them need."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

from numba import njit

from driftmap.model.arrays import Floats

F = TypeVar("F", bound=Callable[..., object])

# Sums may be reordered and fused, so that loops vectorise; NaN and infinity keep their meaning.
_OPTIONS: dict[str, Any] = {
    "cache": True,
    "nogil": True,
    "error_model": "numpy",
    "fastmath": {"reassoc", "contract"},
    "no_cfunc_wrapper": True,
}


def kernel(function: F) -> F:
    return cast(F, njit(**_OPTIONS, _nrt=True)(function))


def bare(function: F) -> F:
    """A kernel that doesn't count references, so a slice costs nothing. It may not make or return an array."""
    return cast(F, njit(**_OPTIONS, _nrt=False)(function))


def helper(function: F) -> F:
    """A bare kernel that only other kernels call."""
    return cast(F, njit(**_OPTIONS, _nrt=False, no_cpython_wrapper=True)(function))


def inlined(function: F) -> F:
    """A helper for an inner loop, where a call would cost more than its work."""
    return cast(F, njit(**_OPTIONS, _nrt=False, forceinline=True, no_cpython_wrapper=True)(function))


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
