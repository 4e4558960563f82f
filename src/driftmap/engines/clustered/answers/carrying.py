"""Kernels that carry a segment's poses along with its variables: see `placing`.

Fields of records are read where they lie, since a shift's are megabytes.
"""

import numpy as np

from driftmap.gaussian.kernel import OPTIONS, inlined, kernel
from driftmap.model.arrays import Floats, Ints
from driftmap.system.compiling import compiled_for

_GAINS, _SPREADS = (f"Array({kind}, 3, 'A', readonly=True, aligned=False)" for kind in ("f4", "f8"))
_RIDGE = 1e-12  # Landmarks in a line don't hold a turn about it.


@inlined
def _put_generators(lever: Floats, out: Floats, top: int) -> None:
    """Into zeroed rows: how a point moves with a rigid motion about the other end of its lever."""
    for i in range(len(lever)):
        out[top + i, i] = 1.0
        if len(lever) == 2:
            out[top + i, 2] = lever[0] if i else -lever[1]
        else:
            j, k = (i + 1) % 3, (i + 2) % 3
            out[top + i, 3 + j], out[top + i, 3 + k] = lever[k], -lever[j]


@inlined
def _clear(matrix: Floats) -> None:
    for i in range(matrix.shape[0]):
        for j in range(matrix.shape[1]):
            matrix[i, j] = 0.0


@inlined
def _fit(motions: Floats, normal: Floats, out: Floats) -> None:
    """The first rows of `out` become the pseudo-inverse of the motions, by Gauss-Jordan elimination."""
    size, dof = motions.shape
    for i in range(dof):
        for j in range(dof):
            normal[i, j] = _RIDGE * (i == j)
            for n in range(size):
                normal[i, j] += motions[n, i] * motions[n, j]
        for n in range(size):
            out[i, n] = motions[n, i]
    for k in range(dof):
        for i in range(dof):
            share = normal[i, k] / normal[k, k]
            for j in range(k + 1, dof if i != k else 0):
                normal[i, j] -= share * normal[k, j]
            for n in range(size if i != k else 0):
                out[i, n] -= share * out[k, n]
    for k in range(dof):
        for n in range(size):
            out[k, n] /= normal[k, k]


@kernel
def partings(of_pins: Floats, by_first: Floats, levers: Floats, turns: Floats) -> Floats:
    """`Placed.parting`, given how the pins move with the rigid motion, and how that follows the first."""
    (count, posed, dof), dim = of_pins.shape, levers.shape[2]
    size, second = posed + levers.shape[1] * dim, max(posed - dof, 0)
    out = np.zeros((count, dof + second + size - posed, size))
    motions, normal, rest = np.empty((size, dof)), np.empty((dof, dof)), np.empty((size, size))
    for n in range(count):
        _clear(motions)
        for point in range(levers.shape[1]):
            _put_generators(levers[n, point], motions, posed + dim * point)
        for i in range(posed):
            for j in range(dof):
                motions[i, j], out[n, i % dof, j] = of_pins[n, i, j], by_first[n, i % dof, j]
        if not posed:
            _fit(motions, normal, out[n])
        for i in range(size):
            for j in range(size):
                left = 1.0 * (i == j)
                for k in range(dof):
                    left -= motions[i, k] * out[n, k, j]
                rest[i, j] = left
        for i in range(second):
            for j in range(size):
                out[n, dof + i, j] = rest[dof + i, j]
        for top in range(0, size - posed, dim):
            for i in range(dim):
                for k in range(dim):
                    for j in range(size):
                        out[n, dof + second + top + i, j] += turns[n, k, i] * rest[posed + top + k, j]
    return out


@inlined
def _put_slopes(lever: Floats, turn: Floats, gains: Floats, out: Floats) -> None:
    (dof, width), dim = gains.shape, len(lever)
    _clear(out)
    _put_generators(lever, out, 0)
    for i in range(dim):
        for k in range(dim):
            for j in range(width):
                out[i, dof + j] += turn[i, k] * gains[k, j]
    for i in range(dim, dof):
        for j in range(dim, dof):
            out[i, j] = turn[j - dim, i - dim] if dim == 3 else 1.0
        for j in range(width):
            out[i, dof + j] = gains[i, j]


@inlined
def _add_sandwich(slopes: Floats, covariance: Floats, half: Floats, out: Floats) -> None:
    """slopes · covariance · slopesᵀ, exactly symmetric."""
    height, width = slopes.shape
    for r in range(height):
        for k in range(width):
            total = 0.0
            for m in range(width):
                total += slopes[r, m] * covariance[k, m]
            half[k] = total
        for j in range(r + 1):
            total = out[r, j]
            for k in range(width):
                total += half[k] * slopes[j, k]
            out[r, j] = out[j, r] = total


@compiled_for(f"f8[:, ::1]({_GAINS}, f8[:, ::1], i8[::1])", nogil=True, **OPTIONS)
def moves(gains: Floats, offsets: Floats, owners: Ints) -> Floats:
    """Each pose's gains times its segment's offsets."""
    out = np.zeros(gains.shape[:2])
    for n in range(len(out)):
        for i in range(gains.shape[1]):
            for j in range(gains.shape[2]):
                out[n, i] += gains[n, i, j] * offsets[owners[n], j]
    return out


@compiled_for(f"f8[:, :, ::1](f8[:, ::1], f8[:, :, ::1], {_GAINS})", nogil=True, **OPTIONS)
def slopes(levers: Floats, turns: Floats, gains: Floats) -> Floats:
    """Each pose's on a rigid motion about a point that far behind it, and then its gains.

    A pose's position is taken along its frame's axes, and its turn about its own.
    """
    count, dof, width = gains.shape
    out = np.empty((count, dof, dof + width))
    for n in range(count):
        _put_slopes(levers[n], turns[n], gains[n], out[n])
    return out


@compiled_for(
    f"f8[:, :, ::1](f8[:, ::1], f8[:, :, ::1], {_GAINS}, {_SPREADS}, i8[::1], f8[:, :, ::1])",
    nogil=True,
    **OPTIONS,
)
def covariances(
    levers: Floats, turns: Floats, gains: Floats, spreads: Floats, owners: Ints, parted: Floats
) -> Floats:
    """Each pose's, from its own noise and from the covariance of its segment's `parted` variables."""
    (count, dof, width), dim = gains.shape, levers.shape[1]
    out, axes = np.zeros((count, dof, dof)), np.eye(dof)
    own, half = np.empty((dof, dof + width)), np.empty(dof + width)
    for n in range(count):
        for i in range(dim):
            for j in range(dim):
                axes[i, j] = turns[n, i, j]
        _add_sandwich(axes, spreads[n], half, out[n])
        _put_slopes(levers[n], turns[n], gains[n], own)
        _add_sandwich(own, parted[owners[n]], half, out[n])
    return out
