"""How the solver's hot spots are compiled."""

from typing import Any

from driftmap.system.compiling import F, compiled

# Sums may be reordered and fused; NaN and infinity keep their meaning.
OPTIONS: dict[str, Any] = {"error_model": "numpy", "fastmath": {"reassoc", "contract"}}


def kernel(function: F) -> F:
    return compiled(function, **OPTIONS)


def stage(function: F) -> F:
    """A part of a kernel that makes arrays. Python can't call it."""
    return compiled(function, no_cpython_wrapper=True, forceinline=True, **OPTIONS)


def helper(function: F) -> F:
    """A part of a kernel that counts no references, so a slice costs nothing, and it may make no array."""
    return compiled(function, _nrt=False, no_cpython_wrapper=True, **OPTIONS)


def inlined(function: F) -> F:
    """A helper for an inner loop, where a call would cost more than its work."""
    return compiled(function, _nrt=False, no_cpython_wrapper=True, forceinline=True, **OPTIONS)
