"""Square-root elimination of a chain of poses that see landmarks.

Rows are whitened Jacobians followed by their residual, and are rotated into an upper triangle over
[this pose, the next pose, the landmarks, 1]. Unlike normal equations, rotations survive information with a
condition number of 1e12.
"""

import numpy as np
from numba import njit

from driftmap.model.arrays import Floats, Ints

_FLOOR = 1e-6  # A hold of a thousand kilometres, which keeps the triangle regular whatever was measured.


@njit(cache=True, nogil=True, fastmath=True)
def _rotate_in(triangle: Floats, row: Floats) -> None:
    for j in range(len(row)):
        if abs(row[j]) > 1e-30:
            length = np.sqrt(triangle[j, j] ** 2 + row[j] ** 2)
            cos, sin = triangle[j, j] / length, row[j] / length
            for k in range(j, len(row)):
                triangle[j, k], row[k] = (
                    cos * triangle[j, k] + sin * row[k],
                    cos * row[k] - sin * triangle[j, k],
                )


@njit(cache=True, nogil=True)
def eliminate(
    steps: Floats, sightings: Floats, seen_from: Ints, columns: Ints, width: int, first_hold: float
) -> tuple[Floats, Floats]:
    """Eliminate every pose but the last.

    `steps` is (n, dof, 2·dof + 1), `sightings` is (m, dim, dof + dim + 1), and `columns` places each
    sighting's landmark among the `width` landmark columns. Returns each eliminated pose's rows of the
    triangle, and the triangle that is left over [the last pose, the landmarks, 1].
    """
    count, dof, dim = len(steps), steps.shape[1], sightings.shape[1]
    size = 2 * dof + width + 1
    triangle, row, tops = np.zeros((size, size)), np.zeros(size), np.zeros((count, dof, size))
    for j in range(size - 1):
        triangle[j, j] = first_hold if j < dof else _FLOOR * (j >= 2 * dof)
    seen = 0
    for pose in range(count + 1):
        while seen < len(seen_from) and seen_from[seen] == pose:
            for r in range(dim):
                row[:] = 0.0
                for j in range(dof):
                    row[j] = sightings[seen, r, j]
                for j in range(dim):
                    row[2 * dof + columns[seen] + j] = sightings[seen, r, dof + j]
                row[-1] = sightings[seen, r, -1]
                _rotate_in(triangle, row)
            seen += 1
        if pose == count:
            break
        for r in range(dof):
            row[:] = 0.0
            for j in range(2 * dof):
                row[j] = steps[pose, r, j]
            row[-1] = steps[pose, r, -1]
            _rotate_in(triangle, row)
        for r in range(dof):
            for j in range(size):
                tops[pose, r, j] = triangle[r, j]
                triangle[r, j] = triangle[dof + r, j + dof * (j < dof)] * (j < dof or j >= 2 * dof)
            triangle[dof + r] = 0.0
    left = np.zeros((size - dof, size - dof))
    for i in range(size - dof):
        for j in range(size - dof):
            left[i, j] = triangle[i + dof * (i >= dof), j + dof * (j >= dof)]
    return tops, left


@njit(cache=True, nogil=True, fastmath=True)
def substitute(tops: Floats, last_gain: Floats, last_spread: Floats) -> tuple[Floats, Floats, Floats]:
    """Each pose as δ = gain · [the last pose's δ, the landmarks' δ, 1] + noise(spread), from the last's.

    Also returns the links: how much each pose follows the next.
    """
    count, dof, size = tops.shape
    gains, spreads = np.zeros((count + 1, dof, size - dof)), np.zeros((count + 1, dof, dof))
    links, solved, carried = np.zeros((count, dof, dof)), np.zeros((dof, size)), np.zeros((dof, dof))
    for r in range(dof):  # Assigning whole arrays compiles numba's error message too, which takes seconds.
        for j in range(size - dof):
            gains[count, r, j] = last_gain[r, j]
        for j in range(dof):
            spreads[count, r, j] = last_spread[r, j]
    for pose in range(count - 1, -1, -1):
        for r in range(dof - 1, -1, -1):  # solved = R⁻¹ · [I, −the rest of the rows]
            for j in range(size):
                total = (1.0 if j == r else 0.0) if j < dof else -tops[pose, r, j]
                for k in range(r + 1, dof):
                    total -= tops[pose, r, k] * solved[k, j]
                solved[r, j] = total / tops[pose, r, r]
        carried[:] = 0.0
        for r in range(dof):
            for j in range(dof, size - dof):
                gains[pose, r, j] = solved[r, dof + j]
            for k in range(dof):
                link = links[pose, r, k] = solved[r, dof + k]
                for j in range(size - dof):
                    gains[pose, r, j] += link * gains[pose + 1, k, j]
                for j in range(dof):
                    carried[r, j] += link * spreads[pose + 1, k, j]
        for r in range(dof):
            for j in range(dof):
                for k in range(dof):
                    spreads[pose, r, j] += solved[r, k] * solved[j, k] + carried[r, k] * links[pose, j, k]
    return gains, spreads, links


@njit(cache=True, nogil=True, fastmath=True)
def respond(links: Floats, spreads: Floats, forces: Floats) -> Floats:
    """The poses' joint covariance times `forces`, from Cov(i, j) = links[i] ··· links[j − 1] · spreads[j]."""
    count, dof = forces.shape
    moves, behind = np.zeros((count, dof)), np.zeros((count, dof))
    for pose in range(count - 1, -1, -1):
        for r in range(dof):
            for k in range(dof):
                moves[pose, r] += spreads[pose, r, k] * forces[pose, k]
                if pose + 1 < count:
                    moves[pose, r] += links[pose, r, k] * moves[pose + 1, k]
    for pose in range(1, count):
        for r in range(dof):
            for k in range(dof):
                behind[pose, r] += links[pose - 1, k, r] * (behind[pose - 1, k] + forces[pose - 1, k])
        for r in range(dof):
            for k in range(dof):
                moves[pose, r] += spreads[pose, r, k] * behind[pose, k]
    return moves
