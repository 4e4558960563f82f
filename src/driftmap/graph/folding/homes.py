"""Finds each knot a place.

A place's hub is the fewest landmarks that fix a frame. The first factor of every knot there holds the whole
hub, so a place is one rigid body whichever of its knots remain.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from driftmap.graph.folding import knot
from driftmap.graph.folding.atlas import Marks
from driftmap.graph.folding.bulk import Knots
from driftmap.graph.folding.gate import SPREAD_M
from driftmap.graph.folding.index import OPEN
from driftmap.graph.folding.knot import MOST_MEMBERS, Room, position_of
from driftmap.graph.tools.kernel import add_scaled, bare, dot, inlined
from driftmap.graph.verdict import NOWHERE
from driftmap.model.arrays import Ints

WIDEST = 2.5  # A place may have this many times the landmarks of a knot that joins it.


class Roll(NamedTuple):
    """By place. Members are only ever appended, so each keeps its position in the sums."""

    members: NDArray[np.int32]  # (places, room): slots, the hub's first.
    sizes: Ints
    next_place: Ints  # Whose hub starts with the same landmark, or -1.


@bare
def find_homes(knots: Knots, chosen: Ints, marks: Marks, roll: Roll, used: int, room: Room, out: Ints) -> int:
    """Gives each chosen knot a place, or OPEN. Returns how many of the roll's rows are now used."""
    dim = len(room.position)
    for k in chosen:
        lead, _, count = knot.gather(dim, knots, k, room)
        out[k] = OPEN
        if count == MOST_MEMBERS or not _in_one_frame(marks, room.slots[:count]):
            continue
        place = _least_widened(dim, marks, roll, room.slots, lead, count)
        if place < 0:
            if not _choose_hub(dim, room, lead, roll.members[used]):
                continue
            place, used, head = used, used + 1, roll.members[used, 0]
            roll.sizes[place], roll.next_place[place] = dim, marks.first_place[head]
            marks.first_place[head] = place
        for slot in room.slots[:count]:
            if position_of(roll.members[place], roll.sizes[place], slot) == roll.sizes[place]:
                roll.members[place, roll.sizes[place]] = slot
                roll.sizes[place] += 1
        out[k] = place
    return used


@inlined
def _in_one_frame(marks: Marks, slots: Ints) -> bool:
    for slot in slots:
        if marks.barred[slot] or marks.frames[slot] != marks.frames[slots[0]]:
            return False
    return bool(marks.frames[slots[0]] != NOWHERE)


@inlined
def _least_widened(dim: int, marks: Marks, roll: Roll, slots: Ints, lead: int, count: int) -> int:
    best, fewest, widest = -1, count, min(WIDEST * count, roll.members.shape[1])
    for head in slots[:lead]:
        place = marks.first_place[head]
        while place >= 0:
            members, size, extra = roll.members[place], roll.sizes[place], 0
            for i in range(1, dim):
                extra += count * (position_of(slots, lead, members[i]) == lead)
            for slot in slots[:count]:
                extra += position_of(members, size, slot) == size
            if extra < fewest and (not extra or size + extra <= widest):
                best, fewest = place, extra
            place = roll.next_place[place]
    return best


@inlined
def _choose_hub(dim: int, room: Room, lead: int, hub: NDArray[np.int32]) -> bool:
    """The most central of the first factor's landmarks that are well spread."""
    offsets, remoteness, axis = room.points, room.line, room.small[0, :dim]
    for member in range(lead):
        remoteness[member] = 0.0
        for i in range(dim):
            offsets[member, i] = room.stated[member, i]
            for other in range(lead):
                remoteness[member] += (room.stated[member, i] - room.stated[other, i]) ** 2
    for corner in range(dim):
        best = -1
        for member in range(lead):
            apart = not corner or dot(offsets[member], offsets[member]) >= SPREAD_M**2
            if apart and (best < 0 or remoteness[member] < remoteness[best]):
                best = member
        if best < 0:
            return False
        hub[corner] = room.slots[best]
        for i in range(dim):
            axis[i] = offsets[best, i]
        for member in range(lead):
            add_scaled(
                offsets[member], -dot(axis, offsets[member]) / dot(axis, axis) if corner else -1.0, axis
            )
    return True
