"""The order of a piece's fields on a tape, and the loops that read many pieces into flat arrays.

Each of the three passes takes the pieces up at `bounds[0]`, where the one before left them.
"""

import math
from typing import NamedTuple

from driftmap.engines.clustered.wire.roots import Work, code_root
from driftmap.engines.clustered.wire.tape import (
    AT,
    STOP,
    bit_length,
    code_any,
    code_bits,
    code_count,
    code_signed,
    rounded,
    strict,
    strict_helper,
)
from driftmap.model.arrays import Bools, Floats, Ints

# A piece's forms. SPLIT: the landmarks hold the last pose by themselves, so it gets a factor of its own. The
# two ends are then not neighbours in the graph, and a path of any length causes no fill. POSE: one pose.
WHOLE, SPLIT, POSE = range(3)
# A head's fields. The first four say how much room the rest needs.
FORM, RANGES, REJECTED, LANDMARKS, OPENS, TRUSTED, CHECKSUM, TICKS, REDUNDANCY, MISFIT, BITS, ROOT_BITS = (
    range(12)
)
HEAD = 12
# The grid of a stated shape, at no bits. A piece is linearised on the grid, which a floppy map can feel.
POINT_STEP_M, TURN_STEP = 2.0**-3, 2.0**-7
MOST_BITS = 30
USUAL_BITS = 8
_TIME_BITS = 35  # Of the ticks since 1970.


class Fields(NamedTuple):
    """Of one piece, or of many end to end."""

    covered: Ints  # Flat.
    rejected: Ints
    landmarks: Ints
    near: Bools
    points: Floats


@strict
def code_sizes(tape: Ints, head: Ints) -> None:
    head[FORM] = code_count(tape, head[FORM] ^ 1, 0) ^ 1
    head[RANGES] = code_count(tape, head[RANGES], 2)
    head[REJECTED] = code_count(tape, head[REJECTED], 0)
    head[LANDMARKS] = code_count(tape, head[LANDMARKS], 2)
    for field in (RANGES, REJECTED, LANDMARKS):
        if not 0 <= head[field] <= tape[STOP] - tape[AT] or head[FORM] > POSE:
            raise ValueError("a piece's head is malformed")


@strict
def code_label(tape: Ints, head: Ints, fields: Fields, poses: int, end: Floats) -> None:
    """All that lies between the sizes and the root. `poses` is the length of the record's span."""
    dim, landmarks = fields.points.shape[1], fields.landmarks
    head[OPENS], head[TRUSTED] = code_bits(tape, head[OPENS], 1), code_bits(tape, head[TRUSTED], 1)
    head[CHECKSUM] = code_bits(tape, head[CHECKSUM], 16)
    head[TICKS] = code_signed(tape, head[TICKS], 1 << _TIME_BITS - 1)
    sightings = _code_seqs(tape, fields.covered, fields.rejected, poses) - poses
    likely = max(sightings - len(landmarks), 0)
    head[REDUNDANCY] = dim * (likely + code_signed(tape, head[REDUNDANCY] // dim - likely, 0))
    likely = int(4 * math.sqrt(abs(head[REDUNDANCY])))
    head[MISFIT] = likely + code_signed(tape, head[MISFIT] - likely, 3 if likely else 0)
    head[BITS] = USUAL_BITS + code_signed(tape, head[BITS] - USUAL_BITS, 0)
    head[ROOT_BITS] = head[BITS] - 1 + code_signed(tape, head[ROOT_BITS] - head[BITS] + 1, 0)
    if not (0 <= head[BITS] <= MOST_BITS and 0 <= head[ROOT_BITS] <= MOST_BITS):
        raise ValueError("a piece's precision is malformed")
    usual = 0
    for i in range(len(landmarks)):
        gap = code_signed(tape, landmarks[i] - landmarks[i - 1], usual) if i else code_any(tape, landmarks[0])
        landmarks[i], usual = gap + (landmarks[i - 1] if i else 0), (usual + abs(gap) + 1 >> 1) if i else 1
    for i in range(len(landmarks) if head[FORM] == SPLIT else 0):
        fields.near[i] = code_bits(tape, int(fields.near[i]), 1)
    _code_shape(tape, end, fields.points, head[BITS], head[FORM] != POSE)


@strict
def code_target(tape: Ints, target: Floats, bits: int) -> None:
    """Most bare steps and fresh pieces have a small one, so its size comes first."""
    # A first piece's rounded root costs more than its target. A revision's doesn't, as the map has stopped.
    bits += 2 if bits > USUAL_BITS else -1
    steps, total = float(1 << bits), 0.0
    for value in target:
        total += min(abs(value) * steps, 2.0**50)
    likely = bits - 3
    size = (
        likely + code_signed(tape, bit_length(int(total / len(target) + 0.99)) - likely, 1)
        if len(target)
        else 0
    )
    for i in range(len(target) if size > 0 else 0):
        target[i] = code_signed(tape, rounded(target[i] * steps), 1 << size - 1) / steps


@strict_helper
def _code_seqs(tape: Ints, covered: Ints, rejected: Ints, poses: int) -> int:
    """Returns how many are in use."""
    total, usual = 0, min(poses, 1 << 12) * 7 // max(len(covered), 1)
    for i in range(0, len(covered), 2):
        if i:
            covered[i] = covered[i - 1] + 2 + code_count(tape, covered[i] - covered[i - 1] - 2, 0)
        else:
            covered[0] = code_any(tape, covered[0])
        length = code_count(tape, covered[i + 1] - covered[i], bit_length(usual >> 1))
        covered[i + 1], total, usual = covered[i] + length, total + length + 1, (3 * usual + length) >> 2
    usual = bit_length(total // (len(rejected) + 1) >> 1)
    for i in range(len(rejected)):
        before = rejected[i - 1] if i else covered[0] if len(covered) else 0
        rejected[i] = before + code_count(tape, rejected[i] - before, usual)
    return total - len(rejected)


@strict_helper
def _code_shape(tape: Ints, end: Floats, points: Floats, bits: int, has_end: bool) -> None:
    """Landmarks come in the order of the path, so each is told from a guess by those before."""
    (count, dim), per_m, per_rad = points.shape, (1 << bits) / POINT_STEP_M, (1 << bits) / TURN_STEP
    for j in range(len(end) if has_end else 0):
        per_unit, usual = (per_m, 8.0 if j == 0 else 1.0) if j < dim else (per_rad, 0.125)
        end[j] = (
            code_signed(tape, rounded(end[j] * per_unit), int(usual * per_unit * (1 if count else 0.25)))
            / per_unit
        )
    for j in range(dim):
        usual, stride = int(per_m * (4 if j == 0 else 1)), end[j] * 2 / (count + 0.5)
        likely = -end[j] * 0.3
        for i in range(count):
            guess = int(min(max(likely * per_m, -(2.0**60)), 2.0**60))
            gap = code_signed(tape, rounded(points[i, j] * per_m - guess), usual)
            points[i, j] = (guess + gap) / per_m
            likely, usual = (likely + points[i, j]) / 2 + stride, (2 * usual + abs(gap)) // 3


@strict
def read_sizes(tape: Ints, bounds: Ints, heads: Ints, starts: Ints, dim: int) -> int:
    """Where each piece's ranges, rejections, landmarks, root and target start. Returns the most rows."""
    widest = 0
    for i in range(len(heads)):
        head, tape[AT], tape[STOP] = heads[i], bounds[0, i], bounds[1, i]
        code_sizes(tape, head)
        bounds[0, i] = tape[AT]
        width = head[LANDMARKS] * dim + 3 * (dim - 1) * (head[FORM] == WHOLE)
        for row, size in enumerate((head[RANGES], head[REJECTED], head[LANDMARKS], width * width, width)):
            starts[row, i + 1] = starts[row, i] + size
        widest = max(widest, width + 3 * (dim - 1))
    return widest


class Gaussians(NamedTuple):
    """As in `Pieces`, but the last pose's columns and the holds are along the anchor's axes."""

    flat_ends: Floats
    roots: Floats
    targets: Floats
    holds: Floats
    hold_targets: Floats


@strict
def read_labels(
    tape: Ints, bounds: Ints, poses: Ints, heads: Ints, starts: Ints, every: Fields, ends: Floats
) -> None:
    for i in range(len(heads)):
        first, stop, tape[AT], tape[STOP] = starts[2, i], starts[2, i + 1], bounds[0, i], bounds[1, i]
        covered = every.covered[2 * starts[0, i] : 2 * starts[0, i + 1]]
        rejected = every.rejected[starts[1, i] : starts[1, i + 1]]
        marks = every.landmarks[first:stop], every.near[first:stop], every.points[first:stop]
        code_label(tape, heads[i], Fields(covered, rejected, *marks), poses[i], ends[i])
        bounds[0, i] = tape[AT]


@strict
def read_gaussians(
    tape: Ints, bounds: Ints, heads: Ints, starts: Ints, every: Fields, out: Gaussians, work: Work
) -> None:
    dim, dof = every.points.shape[1], out.flat_ends.shape[1]
    for i in range(len(heads)):
        first, stop, tape[AT], tape[STOP] = starts[2, i], starts[2, i + 1], bounds[0, i], bounds[1, i]
        head, points, near = heads[i], every.points[first:stop], every.near[first:stop]
        end = out.flat_ends[i, : dim * (head[FORM] != POSE)]
        code_root(tape, work, points, end, near, head[FORM] == SPLIT, head[ROOT_BITS])
        size, width = (stop - first) * dim, starts[4, i + 1] - starts[4, i]
        target = work.spare[0, : size + dof * (head[FORM] != POSE)]
        for k in range(len(target)):
            target[k] = 0.0
        code_target(tape, target, head[BITS])
        if tape[AT] > tape[STOP]:
            raise ValueError("a piece ends too soon")
        for k in range(width):
            out.targets[starts[4, i] + k], at = target[k], starts[3, i] + k * width
            for j in range(width):
                out.roots[at + j] = work.rows[k, j + size - width if j >= width - size else size + j]
        for r in range(dof if head[FORM] == SPLIT else 0):
            out.hold_targets[i, r] = target[size + r]
            for mark in range(stop - first):
                for j in range(dim):
                    out.holds[first + mark, r, j] = work.rows[size + r, mark * dim + j]


@strict
def turn_to_ends(
    forms: Ints, starts: Ints, turns: Floats, points: Floats, seen: Floats, out: Gaussians
) -> None:
    """Turns what concerns a last pose to that pose's axes, and fills in its landmarks as `seen` from it."""
    dim, dof = points.shape[1], out.flat_ends.shape[1]
    for i in range(len(forms)):
        for mark in range(starts[2, i], starts[2, i + 1]):
            for j in range(dim):
                seen[mark, j] = points[mark, j] - out.flat_ends[i, j]
            _turn(seen[mark], turns[i])
            for r in range(dof):
                _turn(out.holds[mark, r], turns[i])
        width = starts[4, i + 1] - starts[4, i]
        for k in range(width - dof if forms[i] == WHOLE else width, width):
            for j in range(0, dof - 1, dim):
                _turn(out.roots[starts[3, i] + k * width + j :], turns[i])


@strict_helper
def _turn(vector: Floats, rotation: Floats) -> None:
    x, y, z = vector[0], vector[1], vector[2] if len(rotation) == 3 else 0.0
    for j in range(len(rotation)):
        vector[j] = x * rotation[0, j] + y * rotation[1, j] + z * rotation[-1, j]
