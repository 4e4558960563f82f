"""The places, as arrays, and the claims that stand for them in the graph."""

from collections.abc import Sequence
from functools import cache
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from driftmap.geometry import Group
from driftmap.graph.factor import Factor, Kind
from driftmap.graph.folding import homes, knot, sums
from driftmap.graph.folding.atlas import Atlas
from driftmap.graph.folding.bulk import Knots
from driftmap.graph.folding.homes import Roll
from driftmap.graph.folding.sums import Sums
from driftmap.graph.linearising.factor_arrays import Numbers
from driftmap.graph.linearising.linear import turns
from driftmap.graph.problem import Folded
from driftmap.graph.tools.ragged import runs, starts_of, widest
from driftmap.model.arrays import Floats, Ints

PLACES = 2**64  # The made-up robot whose poses anchor the places. It sorts last, so none is a frame's origin.
_NO_POSE = np.iinfo(np.int64).max
_UNUSED, _HELD, _PULLED = range(3)


class Statement(NamedTuple):
    """Some places as factors: each one's sum, then a bare pull on any landmarks that only pulls name."""

    places: Ints
    numbers: Numbers
    misfits: Floats
    redundancies: Ints


class Places:
    """A place is never forgotten. While it has no knots it has no claim, and waits at its hub for more."""

    def __init__(self, group: Group, atlas: Atlas) -> None:
        self._group, self._atlas, dim = group, atlas, group.dim
        none, start, points = np.empty(0, np.int64), np.zeros(1, np.int64), np.empty((0, dim))
        self._roll = Roll(np.empty((0, 0), np.int32), none, none)
        self._sums = Sums(
            *(start, start, np.empty((0, dim, dim)), points, none, none),
            *(points, points, np.empty((0, 2), np.int32), np.empty(0), np.empty(0, np.float32)),
        )
        self.least = np.empty((0, 2), np.int64)  # No pose that is folded there has a smaller key.
        self.shown = self.changed = np.empty(0, bool)  # It has claims in the graph. They are out of date.
        self._shown_as = np.empty(0, np.int8)  # By member.
        self._in_graph: Ints = none  # The members as the graph names them, until the next knots come.

    def __len__(self) -> int:
        return len(self.shown)

    def add(self, knots: Knots, keys: Ints, chosen: Ints, scales: Floats, out: Ints) -> None:
        """Adds those chosen knots that can be added, and writes their places."""
        if not len(chosen):
            return
        marks, room = self._atlas.marks, knot.room_for(self._group)
        terms = widest(knots.paths.landmark_starts) + widest(knots.pulls.landmark_starts)
        self._grow(self._find_homes(knots, chosen, int(homes.WIDEST * terms), room, out))
        homed = np.unique(out[out >= 0])
        fresh = homed[(self._sums.knots[homed] == 0) & ~self.shown[homed]]
        self._sums.rotations[fresh] = np.eye(self._group.dim)
        self._sums.positions[fresh] = marks.points[self.hubs(fresh)]
        self.least[homed[self._sums.knots[homed] == 0]] = _NO_POSE
        self.sum(knots, out, 1, scales)
        order = np.lexsort(keys.T[::-1])
        order = order[out[order] >= 0]
        places, firsts = np.unique(out[order], return_index=True)
        new, old = keys[order[firsts]], self.least[places]
        less = (new[:, 0] < old[:, 0]) | (new[:, 0] == old[:, 0]) & (new[:, 1] < old[:, 1])
        self.least[places[less]] = new[less]

    def sum(self, knots: Knots, places: Ints, sign: int, scales: Floats | None = None) -> None:
        """Adds knots to their places, or takes them out."""
        scales = np.full(len(places), np.inf) if scales is None else scales
        room = knot.room_for(self._group)
        sums.add_knots(knots, places, sign, scales, self._atlas.marks, self._roll, self._sums, room)
        self.changed[places[places >= 0]] = True

    def clear(self, places: Ints) -> None:
        """Drops their sums and charts."""
        total, chosen = self._sums, np.zeros(len(self), bool)
        chosen[places] = True
        members, entries = (np.repeat(chosen, np.diff(x)) for x in (total.member_starts, total.entry_starts))
        total.knots[places] = total.spare[places] = total.uses[members] = 0
        total.pull[members] = total.entries[entries] = total.tension[entries] = 0.0

    def hubs(self, places: Ints) -> Ints:
        """The slot of a landmark that each holds."""
        return self._roll.members[places, :1].ravel().astype(np.int64)

    def holders(self) -> Floats:
        """By slot: how many knots hold that landmark."""
        return np.bincount(self._slots(), self._sums.uses[:, 1], len(self._atlas.ids)).astype(float)

    def holding(self, slots: Ints) -> Ints:
        """The places that hold any of those landmarks."""
        held = np.isin(self._slots(), slots) & (self._sums.uses[:, 1] > 0)
        return np.repeat(np.arange(len(self)), self._roll.sizes)[held]

    def anchors(self, places: Ints) -> Floats:
        return self._group.pose_of(self._sums.rotations[places], self._sums.positions[places])

    def move_anchors(self, places: Ints, poses: Floats) -> None:
        self._sums.rotations[places] = self._group.rotation(poses)
        self._sums.positions[places] = poses[:, : self._group.dim]

    def strain(self) -> tuple[Floats, Floats]:
        """What tension adds to the pulls of all the places' factors, and the angle by which each has bent."""
        more_pull, bent_rad = np.zeros_like(self._sums.pull), np.empty(len(self))
        d = np.empty(self._roll.members.shape[1] * self._group.dim)
        sums.strain(self._sums, self._roll, self._atlas.marks, d, more_pull.ravel(), bent_rad)
        return more_pull.take(self._in_graph, axis=0).ravel(), bent_rad

    def take_changes(self) -> tuple[Sequence[tuple[int, ...]], list[Folded]]:
        """The claims to take out and to put in. Those have blank numbers, for a `statement` to replace."""
        uses, starts = self._sums.uses, self._sums.member_starts
        now = np.where(uses[:, 1] > 0, _HELD, np.where(uses[:, 0] > 0, _PULLED, _UNUSED)).astype(np.int8)
        reshaped = np.zeros(len(self), bool)
        reshaped[np.searchsorted(starts, np.flatnonzero(now != self._shown_as), side="right") - 1] = True
        gone = [(PLACES, n, part) for n in np.flatnonzero(reshaped & self.shown).tolist() for part in (0, 1)]
        self._shown_as, self.shown = now, self._sums.knots > 0
        self._in_graph = self._in_order(np.flatnonzero(self.shown))[1]
        return gone, self._claims(np.flatnonzero(reshaped & self.shown))

    def statement(self, places: Ints) -> Statement:
        total, dim = self._sums, self._group.dim
        starts, members = self._in_order(places)
        held = runs(starts, np.arange(0, 2 * len(places), 2))
        sizes = np.diff(starts)[::2] * dim
        roots, targets, misfits = np.empty(sizes @ sizes), np.empty(sizes.sum()), np.empty(len(places))
        work = np.empty((sizes.max(initial=0) + 1,) * 2)
        out = roots, targets, misfits
        sums.take_roots(total, places, starts_of(sizes // dim), members[held], turns(self._group), work, out)
        self.changed[places] = False
        numbers = Numbers(
            np.empty(0), total.chart[members].ravel(), roots, targets, total.pull[members].ravel()
        )
        return Statement(places, numbers, misfits, total.spare[places] + self._group.dof - sizes)

    def _slots(self) -> NDArray[np.int32]:
        """By member."""
        return self._roll.members[np.arange(self._roll.members.shape[1]) < self._roll.sizes[:, None]]

    def _in_order(self, places: Ints) -> tuple[Ints, Ints]:
        """Their members as their factors name them, and where each factor's start."""
        members = runs(self._sums.member_starts, places)
        parts = 2 * np.repeat(np.arange(len(places)), self._roll.sizes[places])
        used = self._shown_as[members] != _UNUSED
        members, parts = members[used], (parts + (self._shown_as[members] == _PULLED))[used]
        starts = starts_of(np.bincount(parts, minlength=2 * len(places)))
        return starts, members[np.argsort(parts, kind="stable")]

    def _claims(self, places: Ints) -> list[Folded]:
        group, (starts, members), claims = self._group, self._in_order(places), []
        ids = self._atlas.ids[self._slots()[members]].tolist()
        bounds = starts.tolist()
        no_poses = _zeros(0, group.size)
        for n, (start, end) in enumerate(pairwise(bounds)):
            if end > start:
                anchor, width = (PLACES, int(places[n // 2])), (end - start) * group.dim
                kind, rows = (Kind.PULL, 0) if n % 2 else (Kind.PATH, width)
                blanks = _zeros(end - start, group.dim), _zeros(rows, width), _zeros(rows)
                factor = Factor(anchor, (), no_poses, tuple(ids[start:end]), *blanks)
                claims.append(Folded((*anchor, n % 2), kind, (factor,)))
        return claims

    def _find_homes(self, knots: Knots, chosen: Ints, width: int, room: knot.Room, out: Ints) -> Roll:
        old, count = self._roll, len(self) + len(chosen)
        members = np.empty((count, max(old.members.shape[1], min(width, 2 * knot.MOST_MEMBERS))), np.int32)
        members[: len(self), : old.members.shape[1]] = old.members
        roll = Roll(members, _longer(old.sizes, count), _longer(old.next_place, count))
        used = homes.find_homes(knots, chosen, self._atlas.marks, roll, len(self), room, out)
        return Roll(members[:used, : roll.sizes.max()].copy(), roll.sizes[:used], roll.next_place[:used])

    def _grow(self, roll: Roll) -> None:
        """Makes room in the sums for the roll's new places and members."""
        old, count, self._roll = self._sums, len(roll.sizes), roll
        if roll.sizes.sum() == len(old.chart):
            return
        sides = roll.sizes * self._group.dim + 1
        member_starts, entry_starts = starts_of(roll.sizes), starts_of(sides * (sides + 1) // 2)
        kept = np.diff(old.member_starts)
        moved = np.arange(len(old.chart)) + np.repeat(
            member_starts[: len(kept)] - old.member_starts[:-1], kept
        )

        def by_member(column: NDArray[Any]) -> NDArray[Any]:
            new = np.zeros((member_starts[-1], *column.shape[1:]), column.dtype)
            new[moved] = column
            return new

        for column in old.entries, old.tension:
            column.resize(entry_starts[-1], refcheck=False)  # In place: no view outlives a call.
            sums.spread_runs(old.entry_starts, entry_starts, column)
        by_place = (_longer(x, count) for x in (old.rotations, old.positions, old.knots, old.spare))
        members = map(by_member, (old.chart, old.pull, old.uses))
        self._sums = Sums._make([member_starts, entry_starts, *by_place, *members, old.entries, old.tension])
        self._shown_as, self.least = by_member(self._shown_as), _longer(self.least, count)
        self.shown, self.changed = _longer(self.shown, count), _longer(self.changed, count)


@cache
def _zeros(*shape: int) -> Floats:
    return np.zeros(shape)


def _longer(column: NDArray[Any], count: int) -> NDArray[Any]:
    return np.concatenate([column, np.zeros((count - len(column), *column.shape[1:]), column.dtype)])
