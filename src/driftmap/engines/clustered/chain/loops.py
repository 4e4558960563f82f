"""The loops over a vector that the chain's kernels share."""

from driftmap.gaussian.kernel import inlined
from driftmap.model.arrays import Floats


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
