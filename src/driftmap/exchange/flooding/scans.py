"""Passes over the tables of streams. Every record is offered on every link: too many for Python.

A table has a place for each stream, by this robot's number for it. The signatures make the kernels load on
import, and so before a fleet forks.
"""

from array import array
from typing import TypeAlias

import numba
import numpy as np
from numba import types

from driftmap.system.compiling import compiled_for

LANES = 2
RECORD_LANE, ROUTE_LANE = range(LANES)
# What goes first on a link: lists of links, streams that lag by about one flush, and the rest.
RANKS = 3
LISTS, FRESH, BACKLOG = range(RANKS)
FRESH_CELLS = 40  # About one flush of an owner's records.
RECENT_CELLS = 128  # A larger growth is not sent unasked, as the neighbour may have several links to use.
NO_FEEDER = -1

Ints: TypeAlias = "array[int]"
Times: TypeAlias = "array[float]"

_INTS, _TIMES = types.PyArray(types.int64, 1, "C"), types.PyArray(types.float64, 1, "C")
_IN, _OUT = types.Bytes(types.uint8, 1, "C"), types.ByteArray(types.uint8, 1, "C")
_INT, _TIME = types.int64, types.float64


@compiled_for(types.UniTuple(_INT, 2)(_INTS, _OUT, _OUT, _INT, _INTS, _INTS, _INTS, _INT, _INT, _OUT, _INT))
def write_offers(
    have: Ints,
    bulky: bytearray,
    unfed: bytearray,
    is_all: int,
    told: Ints,
    theirs: Ints,
    feeders: Ints,
    peer: int,
    start: int,
    out: bytearray,
    room_bytes: int,
) -> tuple[int, int]:
    """Varints, for each stream from `start` on that has grown: the step in its number, and twice its cells,
    plus one if it is bulky. Only a feeder is told of what it holds itself, so that it won't send that.
    Unless `is_all`, only the streams that are `unfed` count.

    Returns the bytes written, and where to go on: 0 if it reached the end.
    """
    size = before = 0
    for number in range(start, len(have)):
        is_news = have[number] > told[number] and (is_all or unfed[number])
        if is_news and (have[number] > theirs[number] or feeders[number // LANES] == peer):
            if size + 10 > room_bytes:
                return size, max(number, 1)
            for value in (number - before, 2 * have[number] + bulky[number]):
                while value > 127:
                    out[size] = value & 127 | 128
                    size, value = size + 1, value >> 7
                out[size] = value
                size += 1
            told[number], before = have[number], number
    return size, 0


@numba.njit(inline="always")
def _is_fed_by_another(number: int, bulky: bytearray, feeders: Ints, peer: int) -> bool:
    feeder = feeders[number // LANES]
    return feeder != NO_FEEDER and feeder != peer and (not bulky[number] or number % LANES != RECORD_LANE)


@numba.njit(inline="always")
def _rank(number: int, lag: int, bulky: bytearray) -> int:
    if number % LANES == ROUTE_LANE:
        return LISTS
    return FRESH if lag <= FRESH_CELLS and not bulky[number] else BACKLOG


@compiled_for(_TIME(_IN, _INTS, _INTS, _INTS, _INTS, _OUT, _TIMES, _INTS, _INT, _TIME, _TIME))
def read_offers(
    offers: bytes,
    sources: Ints,
    theirs: Ints,
    have: Ints,
    best: Ints,
    bulky: bytearray,
    ask_s: Times,
    feeders: Ints,
    peer: int,
    now_s: float,
    grace_s: float,
) -> float:
    """Notes a neighbour's offers, and returns when it should first be asked: NaN if a source is unnamed."""
    first_s, their_number, value, shift, is_step = np.inf, 0, 0, 0, True
    for place in range(len(offers)):
        if shift < 49:
            value |= (offers[place] & 127) << shift
        shift += 7
        if offers[place] > 127:
            continue
        if is_step:
            their_number += value
        elif their_number // LANES >= len(sources) or sources[their_number // LANES] < 0:
            return np.nan
        else:
            number = sources[their_number // LANES] * LANES + their_number % LANES
            is_bulky, value = value & 1, value >> 1
            theirs[number] = max(theirs[number], value)
            if value > have[number]:
                if value > best[number]:
                    bulky[number] = is_bulky or value - have[number] > RECENT_CELLS
                is_fed = _is_fed_by_another(number, bulky, feeders, peer)
                due_s = now_s + grace_s * is_fed
                ask_s[number] = min(due_s, ask_s[number]) if best[number] > have[number] else due_s
                best[number] = max(best[number], value)
                first_s = min(first_s, ask_s[number])
        value, shift, is_step = 0, 0, not is_step
    return first_s


@compiled_for(
    types.Tuple((_INT, _TIME))(_INTS, _INTS, _INTS, _OUT, _TIMES, _INTS, _INT, _TIME, _TIME, _INT, _INTS)
)
def find_wanted(
    theirs: Ints,
    have: Ints,
    asked: Ints,
    bulky: bytearray,
    ask_s: Times,
    feeders: Ints,
    peer: int,
    now_s: float,
    queue_s: float,
    start: int,
    out: Ints,
) -> tuple[int, float]:
    """The streams to ask a neighbour for, each as `number * RANKS + rank`: by rank, then from `start` round.

    Returns how many fitted in `out`, and when the first of those that are left to their feeders falls due.
    """
    count, most, later_s = len(have), len(out), np.inf
    found, counts = np.empty((RANKS, most), np.int64), np.zeros(RANKS, np.int64)
    for turn in range(start, start + count):
        number = turn - count if turn >= count else turn
        if theirs[number] <= asked[number]:
            continue
        due_s = ask_s[number] + queue_s * _is_fed_by_another(number, bulky, feeders, peer)
        if due_s > now_s:
            later_s = min(later_s, due_s)
            continue
        rank = _rank(number, theirs[number] - have[number], bulky)
        if counts[rank] < most:
            found[rank, counts[rank]] = number * RANKS + rank
            counts[rank] += 1
    size = 0
    for rank in range(RANKS):
        for place in range(min(counts[rank], most - size)):
            out[size] = found[rank, place]
            size += 1
    return size, later_s
