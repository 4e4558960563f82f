"""Square-root elimination of a chain of poses that see landmarks.

Rows are whitened Jacobians followed by their residual, and are rotated into an upper triangle over
[this pose, the next pose, the landmarks, 1]. Unlike normal equations, rotations survive information with a
condition number of 1e12. What a row has left for the landmarks alone is reflected in with many others, which
is several times quicker.
"""

import numpy as np

from driftmap.engines.clustered.chain.loops import add_scaled, clear, dot
from driftmap.gaussian.kernel import helper, inlined, kernel
from driftmap.gaussian.motion import moved
from driftmap.geometry.group import TINY
from driftmap.model.arrays import Bools, Floats, Ints

_FLOOR = 1e-6  # A hold of a thousand kilometres, which keeps the triangle regular whatever was measured.
_BLOCK_ROWS = 64
_MAX_TURN = 0.7  # Radians in one step of a fit, beyond which a linear model says little.


@kernel
def first_points(
    poses: Floats,
    rotations: Floats,
    seen_from: Ints,
    tracks: Ints,
    lengths: Ints,
    values: Floats,
    polar: Bools,
) -> Floats:
    """Each landmark where the middle sighting of its track puts it."""
    dim = values.shape[1]
    points, passed, local = np.zeros((len(lengths), dim)), np.zeros(len(lengths), dtype=np.int64), np.zeros(3)
    for n in range(len(tracks)):
        track = tracks[n]
        passed[track] += 1
        if passed[track] != lengths[track] // 2 + 1:
            continue
        for i in range(dim):
            local[i] = values[n, i]
        if polar[n]:
            flat, local[2] = (
                local[0] * np.cos(local[2] * (dim == 3)),
                local[0] * np.sin(local[2] * (dim == 3)),
            )
            local[0], local[1] = flat * np.cos(local[1]), flat * np.sin(local[1])
        for i in range(dim):
            points[track, i] = poses[seen_from[n], i] + dot(rotations[seen_from[n], i], local)
    return points


@kernel
def sighting_rows(
    poses: Floats,
    rotations: Floats,
    points: Floats,
    seen_from: Ints,
    tracks: Ints,
    values: Floats,
    polar: Bools,
    roots: Floats,
) -> Floats:
    """What `Group.polar_residual` and `point_residual` give, whitened."""
    count, dim = values.shape
    dof, slope, plain = 3 * (dim - 1), np.zeros((3, 3)), np.zeros((dim, 4 * dim - 2))
    rows, local, seen = np.zeros((count, dim, dof + dim + 1)), np.zeros(3), np.zeros(3)
    for n in range(count):
        pose, point = seen_from[n], tracks[n]
        for i in range(dim):
            seen[i] = 0.0
            for j in range(dim):
                seen[i] += rotations[pose, j, i] * (points[point, j] - poses[pose, j])
                slope[i, j] = i == j
            local[i] = seen[i]
        x, y, z = local[0], local[1], local[2]
        if polar[n]:
            _to_polar(seen, slope, dim)
        for r in range(dim):
            a, b, c, gap = slope[r, 0], slope[r, 1], slope[r, 2], seen[r] - values[n, r]
            plain[r, -1] = gap - 2 * np.pi * np.rint(gap / (2 * np.pi)) if r and polar[n] else gap
            plain[r, dof - 1] = a * y - b * x
            if dim == 3:
                plain[r, 3], plain[r, 4] = b * z - c * y, c * x - a * z
            for j in range(dim):
                plain[r, j], plain[r, dof + j] = -slope[r, j], 0.0
                for i in range(dim):
                    plain[r, dof + j] += slope[r, i] * rotations[pose, j, i]
            for i in range(r + 1):
                for j in range(dof + dim + 1):
                    rows[n, i, j] += roots[n, i, r] * plain[r, j]
    return rows


@inlined
def _to_polar(point: Floats, slope: Floats, dim: int) -> None:
    x, y, z = point[0], point[1], point[2] if dim == 3 else 0.0
    flat_square = x * x + y * y + TINY
    flat, square = np.sqrt(flat_square), flat_square + z * z
    point[0], point[1] = np.sqrt(square), np.arctan2(y, x)
    slope[0, 0], slope[0, 1], slope[0, 2] = x / point[0], y / point[0], z / point[0]
    slope[1, 0], slope[1, 1] = -y / flat_square, x / flat_square
    if dim == 3:
        point[2], fall = np.arctan2(z, flat), -z / (square * flat)
        slope[2, 0], slope[2, 1], slope[2, 2] = x * fall, y * fall, flat / square


@inlined
def _rotate_in(triangle: Floats, row: Floats, first: int, stop: int, used: int) -> None:
    """Clear the row's columns `first` to `stop`. Beyond `used`, only the residuals are not zero."""
    for j in range(first, stop):
        if abs(row[j]) > 1e-30:
            pivots = triangle[j]
            scale = 1 / np.sqrt(pivots[j] ** 2 + row[j] ** 2)
            cos, sin = pivots[j] * scale, row[j] * scale
            for k in range(used):
                pivots[k], row[k] = cos * pivots[k] + sin * row[k], cos * row[k] - sin * pivots[k]
            pivots[-1], row[-1] = cos * pivots[-1] + sin * row[-1], cos * row[-1] - sin * pivots[-1]
            row[j] = 0.0


@helper
def _reflect_in(triangle: Floats, block: Floats, first: int) -> None:
    """Take in and clear the rows of `block`, which is stored column by column, and is zero before `first`."""
    for j in range(first, len(block)):
        column, pivot = block[j], triangle[j, j]
        square = dot(column, column)
        if square > 1e-60:
            length = triangle[j, j] = -np.copysign(np.sqrt(pivot * pivot + square), pivot)
            for k in range(j + 1, len(block)):
                along = ((pivot - length) * triangle[j, k] + dot(column, block[k])) / length
                if along:
                    triangle[j, k] += along
                    add_scaled(block[k], along / (pivot - length), column)
        clear(column)


@kernel
def eliminate(
    steps: Floats, sightings: Floats, seen_from: Ints, tracks: Ints, width: int, first_hold: float
) -> tuple[Floats, Floats]:
    """Eliminate every pose but the last.

    `steps` is (n, dof, 2·dof + 1), `sightings` is (m, dim, dof + dim + 1), and the landmarks
    have `width` columns. Returns each eliminated pose's rows of the
    triangle, and the triangle that is left over [the last pose, the landmarks, 1].
    """
    count, dof, dim = len(steps), steps.shape[1], sightings.shape[1]
    size = 2 * dof + width + 1
    triangle, row, tops = np.zeros((size, size)), np.zeros(size), np.zeros((count, dof, size))
    for j in range(size - 1):
        triangle[j, j] = first_hold if j < dof else _FLOOR * (j >= 2 * dof)
    block, seen, waiting, used = np.zeros((size, _BLOCK_ROWS)), 0, 0, 2 * dof
    for pose in range(count + 1):
        while seen < len(seen_from) and seen_from[seen] == pose:
            used = max(used, 2 * dof + dim * tracks[seen] + dim)
            for r in range(dim):
                for j in range(dof):
                    row[j] = sightings[seen, r, j]
                for j in range(dim):
                    row[2 * dof + dim * tracks[seen] + j] = sightings[seen, r, dof + j]
                row[-1] = sightings[seen, r, -1]
                _rotate_in(triangle, row, 0, dof, used)
                for j in range(2 * dof, size):
                    block[j, waiting], row[j] = row[j], 0.0
                waiting = (waiting + 1) % _BLOCK_ROWS
                if not waiting:
                    _reflect_in(triangle, block, 2 * dof)
            seen += 1
        if pose == count:
            break
        for r in range(dof):
            for j in range(2 * dof):
                row[j] = steps[pose, r, j]
            row[-1] = steps[pose, r, -1]
            _rotate_in(triangle, row, 0, 2 * dof, used)
            clear(row)  # The next pose had no rows, so nothing is left.
        for r in range(dof):
            for j in range(size):
                tops[pose, r, j] = triangle[r, j]
                triangle[r, j] = triangle[dof + r, j + dof * (j < dof)] * (j < dof or j >= 2 * dof)
            clear(triangle[dof + r])
    _reflect_in(triangle, block, 2 * dof)
    left = np.zeros((size - dof, size - dof))
    for i in range(size - dof):
        for j in range(size - dof):
            left[i, j] = triangle[i + dof * (i >= dof), j + dof * (j >= dof)]
    return tops, left


@kernel
def solve(triangle: Floats, rows: Floats) -> tuple[Floats, float]:
    """The best step by the triangle and more rows over its last columns, and the χ² that those rows add."""
    size, both = len(triangle), triangle.copy()
    block, first = np.zeros((size, len(rows))), size - rows.shape[1]
    for i in range(len(rows)):
        for j in range(rows.shape[1]):
            block[first + j, i] = rows[i, j]
    both[-1, -1] = 0.0
    _reflect_in(both, block, first)
    step = np.zeros(size - 1)
    for i in range(size - 2, -1, -1):
        step[i] = -(both[i, -1] + dot(step, both[i])) / both[i, i]
    return step, both[-1, -1] ** 2


@kernel
def advance(
    poses: Floats, rotations: Floats, tops: Floats, triangle: Floats, step: Floats, frees_last: bool
) -> tuple[Floats, float, float]:
    """The best poses for a step of [the last pose, the landmarks], whose first part `frees_last` ignores.

    Also returns the share of the step that was taken, and the largest move.
    """
    count, dof = len(tops), tops.shape[1]
    moves, most, turn = np.zeros((count + 1, dof)), 0.0, 1e-30
    for r in range(dof - 1, -1, -1):
        moves[count, r] = step[r]
        if frees_last:
            known = dot(step[dof:], triangle[r, dof:]) + dot(moves[count, r + 1 :], triangle[r, r + 1 :])
            moves[count, r] = -(triangle[r, -1] + known) / triangle[r, r]
    for pose in range(count - 1, -1, -1):
        for r in range(dof - 1, -1, -1):
            total = tops[pose, r, -1]
            for j in range(dof):
                total += tops[pose, r, j] * moves[pose, j] + tops[pose, r, dof + j] * moves[pose + 1, j]
            for j in range(dof, len(step)):
                total += tops[pose, r, dof + j] * step[j]
            moves[pose, r] = -total / tops[pose, r, r]
    for pose in range(count + 1):
        for r in range(dof):
            most = max(most, abs(moves[pose, r]))
            turn = max(turn, abs(moves[pose, r]) * (r >= rotations.shape[1]))
    share = min(1.0, _MAX_TURN / turn)
    return moved(poses, rotations, moves, share), share, most


@kernel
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


@kernel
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


@kernel
def fading(links: Floats, spreads: Floats, place: int, least: float) -> tuple[int, int]:
    """The nearest places on each side whose correlation with that one is under `least`, or past the end."""
    dof, first, last = spreads.shape[1], -1, len(spreads)
    across, next_ = spreads[place].copy(), np.zeros((dof, dof))
    for pose in range(place - 1, -1, -1):
        _multiply(links[pose], across, next_)
        across, next_ = next_, across
        if _has_faded(across, spreads[pose], spreads[place], least):
            first = pose
            break
    carried = np.eye(dof)
    for pose in range(place + 1, len(spreads)):
        _multiply(carried, links[pose - 1], next_)
        carried, next_ = next_, carried
        _multiply(carried, spreads[pose], across)
        if _has_faded(across, spreads[place], spreads[pose], least):
            last = pose
            break
    return first, last


@inlined
def _multiply(a: Floats, b: Floats, out: Floats) -> None:
    for i in range(len(a)):
        for j in range(len(a)):
            out[i, j] = 0.0
            for k in range(len(a)):
                out[i, j] += a[i, k] * b[k, j]


@inlined
def _has_faded(across: Floats, first: Floats, second: Floats, least: float) -> bool:
    for i in range(len(across)):
        for j in range(len(across)):
            if across[i, j] ** 2 > least**2 * first[i, i] * second[j, j]:
                return False
    return True


@kernel
def along(
    steps: Floats, sightings: Floats, seen_from: Ints, tracks: Ints, gains: Floats, point_gains: Floats
) -> Floats:
    """All the rows, over the coordinates that the poses and landmarks follow with those gains."""
    dof, dim = steps.shape[1], sightings.shape[1]
    out = np.zeros((len(steps) * dof + len(sightings) * dim, gains.shape[2] + 1))
    for n in range(len(steps)):
        for r in range(dof):
            row = out[n * dof + r]
            row[-1] = steps[n, r, -1]
            for j in range(2 * dof):
                add_scaled(row[:-1], steps[n, r, j], gains[n + j // dof, j % dof])
    for n in range(len(sightings)):
        for r in range(dim):
            row = out[len(steps) * dof + n * dim + r]
            row[-1] = sightings[n, r, -1]
            for j in range(dof):
                add_scaled(row[:-1], sightings[n, r, j], gains[seen_from[n], j])
            for j in range(dim):
                add_scaled(row[:-1], sightings[n, r, dof + j], point_gains[tracks[n], j])
    return out


@kernel
def shifts(rows: Floats, tracks: Ints, lengths: Ints, shortest: int) -> Floats:
    """For each sighting, about how far the χ² would fall if its landmark were another one from there on."""
    count, dim, width = rows.shape
    sums, out = np.zeros((2, len(lengths), 2, dim)), np.zeros(count)  # Of whole tracks, and so far.
    passed = np.zeros(len(lengths), dtype=np.int64)
    for sweep in range(2):
        for n in range(count):
            track = tracks[n]
            for j in range(dim):
                if sweep and shortest <= passed[track] <= lengths[track] - shortest:
                    weight, rest = sums[1, track, 1, j] + 1e-30, sums[0, track, 1, j] - sums[1, track, 1, j]
                    out[n] += sums[1, track, 0, j] ** 2 * (1 / weight + 1 / max(rest, 1e-9 * weight))
                for r in range(dim):
                    slope = rows[n, r, width - 1 - dim + j]
                    sums[sweep, track, 0, j] += slope * rows[n, r, -1]
                    sums[sweep, track, 1, j] += slope * slope
            passed[track] += sweep
    return out
