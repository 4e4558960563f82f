"""How the solver's hot spots are compiled.

Numba's cache notices a change only in a kernel's own file. After editing a helper, delete the `.nbi` files.
"""

from typing import Any

from driftmap.system.compiling import F, compiled

# Sums may be reordered and fused; NaN and infinity keep their meaning.
OPTIONS: dict[str, Any] = {"error_model": "numpy", "fastmath": {"reassoc", "contract"}}


def kernel(function: F) -> F:
    return compiled(function, **OPTIONS)


def inlined(function: F) -> F:
    """A helper for an inner loop, which only kernels call."""
    return compiled(function, no_cpython_wrapper=True, forceinline=True, **OPTIONS)
