"""Belief propagation along the closure ends of one path, given the landmarks.

Given the landmarks, a path is a Markov chain, and so are the poses at which closures end. Each is whitened,
u ~ N(0, I), and follows the one before: uᵢ = Rᵢ uᵢ₋₁ + noise. Its closure sees y = H u, in the tangent of
the pose that it names, and sends it a message N(gap + heard shift, heard root · heard rootᵀ). One pass each
way then gives every end's cavity: its belief without its own closure. No window of the path is needed.
"""

from enum import IntEnum

import numpy as np

from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.system.compiling import compiled

_UNRELATED = 0.05  # A correlation.


class Matrix(IntEnum):
    LINK = 0  # R
    SLOPE = 1  # H
    NOISE = 2  # The root of the measurement's covariance, at the owner's end. It is part of what is heard.
    HEARD = 3  # The root of the message's covariance.
    TOLD = 4  # The root of the cavity's covariance, as the other end has it.


class Vector(IntEnum):
    GAP = 0  # Where the measurement and the other path put y.
    HEARD = 1  # The other end's cavity mean.
    TOLD = 2  # This end's cavity mean, as the other end has it.
    MEASURED = 3  # At the owner's end, the logarithm of the measurement.
    DRAG = 4  # What pins add to y: see `drags`.


_LINK, _SLOPE, _, _HEARD_ROOT, _TOLD_ROOT = map(int, Matrix)
_GAP, _HEARD, _TOLD, _, _DRAG = map(int, Vector)


@compiled
def _product(a: Floats, b: Floats) -> Floats:
    out = np.zeros((a.shape[0], b.shape[1]))
    for i in range(a.shape[0]):
        for k in range(a.shape[1]):
            for j in range(b.shape[1]):
                out[i, j] += a[i, k] * b[k, j]
    return out


@compiled
def _turned(a: Floats) -> Floats:
    out = np.empty((a.shape[1], a.shape[0]))
    for i in range(a.shape[0]):
        for j in range(a.shape[1]):
            out[j, i] = a[i, j]
    return out


@compiled
def _sum(a: Floats, scale: float, b: Floats) -> Floats:
    out = np.empty(a.shape)
    for i in range(a.shape[0]):
        for j in range(a.shape[1]):
            out[i, j] = a[i, j] + scale * b[i, j]
    return out


@compiled
def _put(out: Floats, a: Floats) -> None:
    for i in range(a.shape[0]):
        for j in range(a.shape[1]):
            out[i, j] = a[i, j]


@compiled
def _solved(matrix: Floats, right: Floats) -> Floats:
    a, x, size = matrix.copy(), right.copy(), len(matrix)
    for k in range(size):
        pivot = k
        for i in range(k + 1, size):
            pivot = i if abs(a[i, k]) > abs(a[pivot, k]) else pivot
        for part in (a, x):
            for j in range(part.shape[1]):
                part[k, j], part[pivot, j] = part[pivot, j], part[k, j]
        for i in range(size):
            ratio = a[i, k] / a[k, k] if i != k else 0.0
            for part in (a, x):
                for j in range(part.shape[1]):
                    part[i, j] -= ratio * part[k, j]
    for i in range(size):
        for j in range(x.shape[1]):
            x[i, j] /= a[i, i]
    return x


@compiled
def _root(covariance: Floats) -> Floats:
    """Lower triangular. No pose is known to better than 10 µm, which keeps it regular."""
    root = np.zeros(covariance.shape)
    for i in range(len(root)):
        for j in range(i + 1):
            rest = covariance[i, j]
            for k in range(j):
                rest -= root[i, k] * root[j, k]
            root[i, j] = rest / root[j, j] if j < i else np.sqrt(max(rest, 0.0) + 1e-10)
    return root


@compiled
def _square(root: Floats) -> Floats:
    return _product(root, _turned(root))


@compiled
def _fused(mean: Floats, covariance: Floats, vector: Floats, information: Floats) -> tuple[Floats, Floats]:
    """A Gaussian times a message (η, Λ). Either matrix may be singular."""
    both = _sum(np.eye(len(mean)), 1.0, _product(covariance, information))
    return _solved(both, _sum(mean, 1.0, _product(covariance, vector))), _solved(both, covariance)


@compiled
def cavities(matrices: Floats, vectors: Floats, heard: Bools) -> tuple[Floats, Floats, Floats]:
    """Each end's cavity mean and root, and the force on it. `vectors` are columns; only `heard` ends bear."""
    count, dof = len(heard), matrices.shape[-1]
    unit, etas, lambdas = np.eye(dof), np.zeros((count, dof, 1)), np.zeros((count, dof, dof))
    means, spreads, forces = np.zeros((count, dof, 1)), np.zeros((count, dof, dof)), np.zeros((count, dof, 1))
    mean: Floats = np.zeros((dof, 1))
    covariance: Floats = np.eye(dof)
    for i in range(count):
        link = matrices[i, _LINK]
        mean = _product(link, mean)
        covariance = _sum(unit, 1.0, _product(_product(link, _sum(covariance, -1.0, unit)), _turned(link)))
        _put(means[i], mean)
        _put(spreads[i], covariance)
        if heard[i]:
            rows = _solved(matrices[i, _HEARD_ROOT], matrices[i, _SLOPE])
            aim = _sum(_sum(vectors[i, _GAP], 1.0, vectors[i, _HEARD]), -1.0, vectors[i, _DRAG])
            target = _solved(matrices[i, _HEARD_ROOT], aim)
            _put(etas[i], _product(_turned(rows), target))
            _put(lambdas[i], _product(_turned(rows), rows))
            mean, covariance = _fused(mean, covariance, etas[i], lambdas[i])
    vector: Floats = np.zeros((dof, 1))
    information: Floats = np.zeros((dof, dof))
    for i in range(count - 1, -1, -1):
        link, slope = matrices[i, _LINK], matrices[i, _SLOPE]
        mean, covariance = _fused(means[i], spreads[i], vector, information)
        _put(means[i], _sum(_product(slope, mean), 1.0, vectors[i, _DRAG]))
        _put(spreads[i], _root(_product(_product(slope, covariance), _turned(slope))))
        if heard[i]:
            _put(forces[i], _force(matrices[i], vectors[i], means[i], spreads[i]))
        vector, information = _sum(vector, 1.0, etas[i]), _sum(information, 1.0, lambdas[i])
        loosened = _sum(unit, 1.0, _product(information, _sum(unit, -1.0, _square(link))))
        vector = _product(_turned(link), _solved(loosened, vector))
        information = _product(_product(_turned(link), _solved(loosened, information)), link)
    return means, spreads, forces


@compiled
def _force(matrices: Floats, vectors: Floats, mean: Floats, root: Floats) -> Floats:
    """What the closure's message and that cavity pull each other with."""
    covariance = _sum(_square(matrices[_HEARD_ROOT]), 1.0, _square(root))
    return _solved(covariance, _sum(_sum(vectors[_GAP], 1.0, vectors[_HEARD]), -1.0, mean))


@compiled
def drifts(matrices: Floats, vectors: Floats, heard: Bools, peers: Ints) -> tuple[Floats, Floats, Floats]:
    """Each end's cavity, and about how far the other end's pose is off for not having been told of it.

    The other pose is taken to yield as this one does. Neighbouring closures with one peer err together.
    """
    means, roots, forces = cavities(matrices, vectors, heard)
    count, dof = len(heard), matrices.shape[-1]
    crowds, moves, kept = np.ones(count), np.zeros((count, dof, 1)), np.zeros(count)
    for i in range(count):
        squares, correlation = _square(matrices[i, _LINK]), 1.0
        for k in range(dof):
            kept[i] += squares[k, k] / dof
        for j in range(i - 1, -1, -1):
            correlation *= np.sqrt(kept[j + 1])
            if correlation < _UNRELATED:
                break
            if heard[i] and heard[j] and peers[i] == peers[j]:
                crowds[i], crowds[j] = crowds[i] + correlation, crowds[j] + correlation
    for i in range(count):
        if heard[i]:
            told = _force(matrices[i], vectors[i], vectors[i, _TOLD], matrices[i, _TOLD_ROOT])
            _put(
                moves[i], _sum(moves[i], crowds[i], _product(_square(roots[i]), _sum(forces[i], -1.0, told)))
            )
    return means, roots, moves


@compiled
def linked(links: Floats, spreads: Floats, places: Ints) -> tuple[Floats, Floats]:
    """For ascending places in a window: each pose's root, and its R with the one before."""
    dof = spreads.shape[-1]
    roots, out = np.zeros((len(places), dof, dof)), np.zeros((len(places), dof, dof))
    for i in range(len(places)):
        _put(roots[i], _root(spreads[places[i]]))
        if i:
            carried = roots[i]
            for place in range(places[i] - 1, places[i - 1] - 1, -1):
                carried = _product(links[place], carried)
            _put(out[i], _turned(_solved(roots[i - 1], carried)))
    return roots, out
