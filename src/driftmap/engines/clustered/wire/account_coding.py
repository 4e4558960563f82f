"""Codes what an account has gained. Each list is rows of robot, first and last, in order.

A piece of path leaves a gap in its owner's ranges at each closure, which that closure's term fills later. So
a new range is placed by the gaps between the recent ones, and costs about two bits if it fills the next one.
"""

import numpy as np

from driftmap.engines.clustered.wire.coder import (
    Coder,
    Context,
    detail,
    extended,
    fill,
    flag,
    length_of,
    number,
    stage,
    writes,
)
from driftmap.model.arrays import Ints

RECENT_SEQS = 2**15  # Before a robot's last in a sum: longer than a visit. Readers keep no older ranges.
RANGES, REJECTED, NEEDS, COPIES, TICKS, FIT = range(6)
_LAST_SEQ = 2**63 - 1
_ROBOT, _GAP, _START, _FILLS, _REPEATS, _SPAN, _BESIDE, _OFFSET, _TICK, _FIT = (
    Context[name]
    for name in ("ROBOT", "GAP", "START", "FILLS", "REPEATS", "SPAN", "BESIDE", "OFFSET", "TICK", "FIT")
)


@stage
def united(old: Ints, more: Ints, by_robot: bool) -> Ints:
    """Ranges that touch are joined. Or else each robot keeps its highest row."""
    if not len(more) or not len(old):
        return more if len(more) else old
    out, count, k, n = np.empty((len(old) + len(more), 3), np.int64), 0, 0, 0
    while k < len(old) or n < len(more):
        if n == len(more) or (k < len(old) and (old[k, 0], old[k, 1]) <= (more[n, 0], more[n, 1])):
            robot, first, last, k = old[k, 0], old[k, 1], old[k, 2], k + 1
        else:
            robot, first, last, n = more[n, 0], more[n, 1], more[n, 2], n + 1
        if count and out[count - 1, 0] == robot and (by_robot or first - 1 <= out[count - 1, 2]):
            count -= 1
            first, last = first if by_robot else out[count, 1], max(last, out[count, 2])
        out[count, 0], out[count, 1], out[count, 2], count = robot, first, last, count + 1
    return out[:count]


@stage
def recent_of(ranges: Ints) -> Ints:
    out, at, horizon = np.empty((len(ranges), 3), np.int64), len(ranges), 0
    for n in range(len(ranges) - 1, -1, -1):
        if n + 1 == len(ranges) or ranges[n, 0] != ranges[n + 1, 0]:
            horizon = ranges[n, 2] - RECENT_SEQS
        if ranges[n, 2] >= horizon:
            at -= 1
            out[at, 0], out[at, 1], out[at, 2] = ranges[n, 0], max(ranges[n, 1], horizon), ranges[n, 2]
    return out[at:]


@stage
def parted(recent: Ints, ranges: Ints) -> tuple[Ints, Ints]:
    """Those that reach into the recent ones once they have been added, and the older ones."""
    if not len(ranges):
        return ranges, ranges
    after, out, counts = (
        recent_of(united(recent, ranges, False)),
        np.empty((2, len(ranges), 3), np.int64),
        [0, 0],
    )
    for n in range(len(ranges)):
        is_old = int(ranges[n, 2] < after[_place(after, ranges[n, 0], -1), 1])
        fill(out[is_old, counts[is_old]], ranges[n])
        counts[is_old] += 1
    return out[0, : counts[0]], out[1, : counts[1]]


@detail
def _place(rows: Ints, robot: int, seq: int) -> int:
    """How many rows start before that."""
    low, high = 0, len(rows)
    while low < high:
        middle = (low + high) // 2
        if (rows[middle, 0], rows[middle, 1]) < (robot, seq):
            low = middle + 1
        else:
            high = middle
    return low


@stage
def code_ranges(coder: Coder, old: Ints, more: Ints, are_old: bool) -> Ints:
    """Returns `more`, which lie among the `old`. A row past the end of them is of no robot."""
    if are_old and not flag(coder, _ROBOT + 2, len(more) > 0):
        return more
    out = extended(more, len(old) // 8 + 1)
    n, robot, step, span, first = 0, -1, 128, 0, 0
    while True:
        wanted = out[n, 0] - robot if out[n, 0] >= 0 else 0
        step = number(coder, _ROBOT + (3 if are_old else n > 0), length_of(step), wanted)
        if not step:
            return out[:n]
        robot, begun = robot + step, n
        low, high = _place(old, robot, -1), _place(old, robot, _LAST_SEQ)
        gap, moved = high, 1  # The old range that comes next.
        if low < high:
            gap = high - number(coder, _GAP, 2, high - _place(old, robot, out[n, 1]))
        while moved >= 0:
            if not moved:
                variant, expected, after = 4 * are_old, 1 + 14 * are_old, out[n - 1, 2] + 2
            elif gap > low:
                variant, expected, after = 1 + (gap == high), 1, old[gap - 1, 2] + 1
            else:
                variant, expected, after = 3, length_of(first) if first else 15, 0
            first = after + number(coder, _START + variant, expected, out[n, 1] - after)
            if gap < high and flag(coder, _FILLS + (first == after), out[n, 2] + 1 == old[gap, 1]):
                last = old[gap, 1] - 1
            else:
                span = _code_span(coder, span, n == begun, out[n, 2] - first)
                last = first + span
            out[n, 0], out[n, 1], out[n, 2], n = robot, first, last, n + 1
            if n == len(out):
                out = extended(out, len(out))
            wanted = _place(old, robot, out[n, 1]) - gap + 1 if out[n, 0] == robot else 0
            moved = number(coder, _GAP + 1 + (gap == high), 1, wanted) - 1
            gap += moved


@detail
def _code_span(coder: Coder, last: int, is_first: bool, span: int) -> int:
    if flag(coder, _REPEATS + (last > 0), span == last):
        return last
    return number(coder, _SPAN + (0 if is_first else 1 + (last > 0)), length_of(last) if last else 8, span)


@detail
def _nearest(beside: Ints, robot: int, seq: int) -> int:
    """Which of that robot's ranges starts nearest, or -1."""
    low, at, high = _place(beside, robot, -1), _place(beside, robot, seq), _place(beside, robot, _LAST_SEQ)
    if low < at < high and beside[at, 1] - seq < seq - beside[at - 1, 1]:
        return at
    return max(at - 1, low) if low < high else -1


@stage
def code_beside(coder: Coder, sort: int, rows: Ints, beside: Ints) -> Ints:
    """Each by the nearest start of a range `beside`, if its robot has any."""
    if not flag(coder, _BESIDE + 2 * sort, len(rows) > 0):
        return rows
    out = extended(rows, sort + 1)
    n, robot, at, apart, size = 0, -1, 0, 6, 45 if sort == COPIES else 15
    while True:
        nearest = _nearest(beside, out[n, 0], out[n, 1]) if writes(coder) else -1
        wanted = 0 if out[n, 0] < 0 else 1 if nearest < 0 else 2 + nearest - at
        step = number(coder, _BESIDE + 2 * sort + 1, 2, wanted)
        if not step:
            return out[:n]
        if step > 1:
            at += step - 2
            robot, first = beside[at, 0], beside[at, 1]
            offset = number(coder, _OFFSET + 3 * sort, apart, out[n, 1] - first)
            apart = (apart + length_of(offset) + 1) // 2
        else:
            step = number(coder, _ROBOT + 4 + (n > 0), 4, out[n, 0] - robot)
            robot, first = robot + step, out[n - 1, 2] if n and not step else 0
            offset = number(coder, _OFFSET + 3 * sort + 1, size, out[n, 1] - first)
            size = length_of(offset)
        first += offset
        span = number(coder, _OFFSET + 3 * sort + 2, 1, out[n, 2] - first)
        out[n, 0], out[n, 1], out[n, 2], n = robot, first, first + span, n + 1
        if n == len(out):
            out = extended(out, len(out))


@stage
def code_ticks(coder: Coder, ticks: Ints, ranges: Ints, newest: int) -> Ints:
    """Only a robot with `ranges` has one."""
    out, count, age = np.empty((len(ranges), 3), np.int64), 0, 0
    for n in range(len(ranges)):
        robot = ranges[n, 0]
        if n and robot == ranges[n - 1, 0]:
            continue
        if flag(coder, _TICK + 1, count < len(ticks) and ticks[count, 0] == robot):
            wanted, expected = newest - ticks[count, 1] if writes(coder) else 0, length_of(age) if age else 8
            age = number(
                coder, _TICK + 2 + (robot != ranges[0, 0] or robot != ranges[-1, 0]), expected, wanted
            )
            out[count, 0], out[count, 1], out[count, 2], count = robot, newest - age, newest - age, count + 1
    return out[:count]


@stage
def code_newest(coder: Coder, old: int, inner: Ints, boundary: Ints) -> int:
    """Of all the ticks that the sum has had."""
    newest = old
    for ticks in inner, boundary:
        for n in range(len(ticks)):
            newest = max(newest, ticks[n, 1])
    return old + number(coder, _TICK, 7 if old else 24, newest - old)


@stage
def code_fit(coder: Coder, fit: Ints, ranges: Ints) -> Ints:
    """A row of misfit and redundancy, which are both about as many as the measurements."""
    size, out = 0.0, np.empty((1, 2), np.int64)
    for n in range(len(ranges)):
        size += ranges[n, 2] - ranges[n, 1] + 1.0
    out[0, 1] = redundancy = number(coder, _FIT + (size > 2 * len(ranges)), length_of(size), fit[0, 1])
    out[0, 0] = redundancy + number(coder, _FIT + 2, length_of(redundancy) // 2, fit[0, 0] - redundancy)
    return out
