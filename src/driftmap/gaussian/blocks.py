"""3 × 3 blocks for kernels: stored as rows of nine numbers, and worked on as tuples, in registers."""

from driftmap.gaussian.kernel import inlined
from driftmap.model.arrays import Floats, Ints

Vector = tuple[float, float, float]
Block = tuple[float, float, float, float, float, float, float, float, float]
ZERO: Block = (0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0)
IDENTITY: Block = (1.0, 0.0, 0.0, 0.0, 1.0, 0.0, 0.0, 0.0, 1.0)


@inlined
def load(x: Floats, n: int) -> Block:
    return x[n, 0], x[n, 1], x[n, 2], x[n, 3], x[n, 4], x[n, 5], x[n, 6], x[n, 7], x[n, 8]


@inlined
def store(x: Floats, n: int, a: Block) -> None:
    x[n, 0], x[n, 1], x[n, 2], x[n, 3], x[n, 4], x[n, 5], x[n, 6], x[n, 7], x[n, 8] = a


@inlined
def transposed(a: Block) -> Block:
    return a[0], a[3], a[6], a[1], a[4], a[7], a[2], a[5], a[8]


@inlined
def negated(a: Block) -> Block:
    return -a[0], -a[1], -a[2], -a[3], -a[4], -a[5], -a[6], -a[7], -a[8]


@inlined
def plus(a: Block, b: Block) -> Block:
    return (
        *(a[0] + b[0], a[1] + b[1], a[2] + b[2]),
        *(a[3] + b[3], a[4] + b[4], a[5] + b[5]),
        *(a[6] + b[6], a[7] + b[7], a[8] + b[8]),
    )


@inlined
def plus_outer(c: Block, u: Vector, v: Vector) -> Block:
    """c + u vᵀ."""
    return (
        *(c[0] + u[0] * v[0], c[1] + u[0] * v[1], c[2] + u[0] * v[2]),
        *(c[3] + u[1] * v[0], c[4] + u[1] * v[1], c[5] + u[1] * v[2]),
        *(c[6] + u[2] * v[0], c[7] + u[2] * v[1], c[8] + u[2] * v[2]),
    )


@inlined
def dot(u: Vector, v: Vector) -> float:
    return u[0] * v[0] + u[1] * v[1] + u[2] * v[2]


@inlined
def cross(u: Vector, v: Vector) -> Vector:
    return u[1] * v[2] - u[2] * v[1], u[2] * v[0] - u[0] * v[2], u[0] * v[1] - u[1] * v[0]


@inlined
def scaled(scale: float, u: Vector) -> Vector:
    return scale * u[0], scale * u[1], scale * u[2]


@inlined
def applied(a: Block, v: Vector) -> Vector:
    return (
        a[0] * v[0] + a[1] * v[1] + a[2] * v[2],
        a[3] * v[0] + a[4] * v[1] + a[5] * v[2],
        a[6] * v[0] + a[7] * v[1] + a[8] * v[2],
    )


@inlined
def crossing(v: Vector) -> Block:
    """The block that takes u to v × u."""
    return 0.0, -v[2], v[1], v[2], 0.0, -v[0], -v[1], v[0], 0.0


@inlined
def plus_product(c: Block, a: Block, b: Block) -> Block:
    """c + a b."""
    return (
        c[0] + a[0] * b[0] + a[1] * b[3] + a[2] * b[6],
        c[1] + a[0] * b[1] + a[1] * b[4] + a[2] * b[7],
        c[2] + a[0] * b[2] + a[1] * b[5] + a[2] * b[8],
        c[3] + a[3] * b[0] + a[4] * b[3] + a[5] * b[6],
        c[4] + a[3] * b[1] + a[4] * b[4] + a[5] * b[7],
        c[5] + a[3] * b[2] + a[4] * b[5] + a[5] * b[8],
        c[6] + a[6] * b[0] + a[7] * b[3] + a[8] * b[6],
        c[7] + a[6] * b[1] + a[7] * b[4] + a[8] * b[7],
        c[8] + a[6] * b[2] + a[7] * b[5] + a[8] * b[8],
    )


@inlined
def add_applied(x: Floats, to: int, a: Block, of: int, keep: float) -> None:
    """With x's rows in threes: x[to] ← keep · x[to] + a · x[of]."""
    i, j = 3 * to, 3 * of
    for n in range(x.shape[1]):
        u, v, w = x[j, n], x[j + 1, n], x[j + 2, n]
        x[i, n] = keep * x[i, n] + a[0] * u + a[1] * v + a[2] * w
        x[i + 1, n] = keep * x[i + 1, n] + a[3] * u + a[4] * v + a[5] * w
        x[i + 2, n] = keep * x[i + 2, n] + a[6] * u + a[7] * v + a[8] * w


@inlined
def entry_at(starts: Ints, rows: Ints, row: int, column: int) -> int:
    """Where a matrix that is stored by columns keeps that block, or -1."""
    low, high = starts[column], starts[column + 1]
    while high - low > 1:
        middle = (low + high) >> 1
        low, high = (middle, high) if rows[middle] <= row else (low, middle)
    return low if rows[low] == row else -1
