"""A pose's owner's side of pulled closures: it describes the pose, and bears the closure's force.

The robot that measured a closure talks to its own end through the same items as to its peer's.
"""

from collections import defaultdict
from collections.abc import Mapping

import msgspec
import numpy as np

from driftmap.engines.clustered.closures.reactions import Reactions
from driftmap.engines.clustered.closures.window import Window, Windows
from driftmap.engines.clustered.path.store import Path, Stretch
from driftmap.engines.clustered.pins import Pins
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.letters import Item, Says
from driftmap.geometry.group import times
from driftmap.graph.belief import Belief
from driftmap.model.arrays import Bools, Floats, Ints

_NOTE = b"f"
_MAX_WAITING_ASKS = 20_000
# How far the shifts told to one owner may be out of date, singly or summed, in the poses' own sigmas.
_SHIFT_TOLERANCE = 0.3
_MAX_STRAIN = 0.05  # In the sigmas of a shared pose's measurements.
_LIKELY_SHIFT = 0.1  # How far a closure usually moves its end, in that pose's own sigmas.
_REACH_POSES = 40


class _Load(msgspec.Struct, array_like=True, gc=False):
    """The newest force of one closure."""

    owner: int
    seq: int
    pose: int
    round: int
    force: bytes
    answers: int = 0
    shift: bytes = b""  # As last told.
    owed: bool = True


class Ends:
    def __init__(
        self, path: Path, windows: Windows, pins: Pins, reactions: Reactions, notes: Mapping[bytes, bytes]
    ) -> None:
        self.notes: dict[bytes, bytes | None] = {}
        self._path, self._windows, self._group = path, windows, path.group
        self._pins, self._pins_seen, self._reactions = pins, 0, reactions
        self._pinned: set[Stretch] = set()
        self._asks: dict[tuple[int, int], int] = {}
        stored = [msgspec.msgpack.decode(note, type=_Load) for key, note in notes.items() if key[:1] == _NOTE]
        self._loads = {(load.owner, load.seq): load for load in stored}
        self._unplaced = stored  # On poses that the path doesn't have, until a lost disk is fed again.
        self._borne: defaultdict[Stretch, list[_Load]] = defaultdict(list)
        self._repeats: dict[tuple[int, int], _Load] = {}
        self._disturbed: set[Stretch] = set()
        self._sample_moves: dict[Stretch, tuple[object, Ints, Floats]] = {}

    @property
    def busy(self) -> bool:
        return bool(self._disturbed) or any(map(self._path.stretch_of, self._asks.values()))

    def read(self, sender: int, item: Item) -> None:
        key = sender, item.seq
        if item.says == Says.ASK:
            if len(self._asks) < _MAX_WAITING_ASKS:
                self._asks[key] = item.number
            return
        load = self._loads.get(key)
        if load is None:
            load = self._loads[key] = _Load(sender, item.seq, item.number, item.round, item.data)
            self._unplaced.append(load)
        elif not load.owed and (item.round <= load.round or item.data == load.force):
            load.round = max(load.round, item.round)
            self._repeats[key] = load  # Nothing has changed, so neither may the answer.
            return
        elif item.round > load.round:
            load.round, load.force = item.round, item.data
        load.owed = True
        if stretch := self._path.stretch_of(load.pose):
            self._disturb(stretch)

    def replies(self, paused: bool) -> list[tuple[int, Item]]:
        """An end is described once the path has gone far enough past it, or has stopped."""
        self._place()
        near = {other for stretch in self._disturbed for other in self._windows.neighbours(stretch)}
        self._disturbed |= near & self._pinned
        out = [self._answer(load, load.shift) for load in self._repeats.values() if not load.owed]
        self._repeats.clear()
        asked = [(self._path.stretch_of(pose), key, pose) for key, pose in self._asks.items()]
        for stretch, (owner, seq), pose in sorted(asked, key=lambda ask: ask[2]):
            if stretch and (paused or self._windows.is_complete(stretch)):
                del self._asks[owner, seq]
                out.append((owner, Item(Says.END, seq, data=self._describe(stretch, pose))))
        for stretch in sorted(self._disturbed, key=lambda stretch: stretch.number):
            out += self._shifts(stretch)
        self._disturbed.clear()
        return out

    def reconsider(self, belief: Belief, robot: int) -> None:
        """A prior moves the poses near it, and so shifts the ends of the closures that are pulled there."""
        for stretch in self._path.stretches:
            if (
                stretch.opens
                and self._reactions.is_published(stretch)
                and (window := self._windows.around(stretch))
            ):
                borne = window.moves(*self._forces(self._windows.neighbours(stretch)))[0]
                if self._reactions.find_hold(stretch, window, belief, robot, borne):
                    self._disturb(stretch)

    def moves(self, stretch: Stretch, poses: Ints) -> Floats:
        """How far all the pulled closures move some poses of a stretch, for a given map."""
        self._place()
        near = self._windows.neighbours(stretch)
        state, ids, moves = self._sample_moves.get(stretch, (None, poses, np.empty(0)))
        if state != self._windows.state(stretch) or not np.array_equal(ids, poses):
            moves = np.zeros((len(poses), self._group.dof))
            if any(self._borne.get(other) for other in near) and (window := self._windows.around(stretch)):
                borne = self._forces(near)
                moves = window.moves(*borne) - self._reactions.carried(stretch, window, *borne)
                moves = moves[np.searchsorted(window.poses, poses)]
            if len(poses) < 50:
                self._sample_moves[stretch] = self._windows.state(stretch), poses, moves
        return moves

    def _place(self) -> None:
        for pinned in set(filter(None, map(self._path.stretch_of, self._pins.history[self._pins_seen :]))):
            self._pinned.add(pinned)
            self._disturb(pinned)
        self._pins_seen = len(self._pins.history)
        waiting, self._unplaced = self._unplaced, []
        for load in waiting:
            if stretch := self._path.stretch_of(load.pose):
                self._borne[stretch].append(load)
                if load.owed:
                    self._disturb(stretch)
            else:
                self._unplaced.append(load)

    def _disturb(self, stretch: Stretch) -> None:
        self._disturbed.add(stretch)
        for other in self._windows.neighbours(stretch):
            self._sample_moves.pop(other, None)

    def _describe(self, stretch: Stretch, pose: int) -> bytes:
        window = self._windows.around(stretch)
        end = window.end(pose) if window else None
        if window is None or end is None:
            return b""
        likely = np.diag(_LIKELY_SHIFT / np.sqrt(end.spread.diagonal()))  # Forces, one along each axis.
        for pin in self._stiff_pins(window):
            strains = window.strains(pin, self._pins.stiffness[pin], np.full(len(likely), pose), likely)
            if np.abs(strains).max() > _MAX_STRAIN:
                return b""
        data = letters.encode_end(self._group, end)
        return data if len(data) <= letters.MAX_END_BYTES else b""

    def _forces(self, stretches: list[Stretch]) -> tuple[Ints, Floats]:
        loads = [load for stretch in stretches for load in self._borne.get(stretch, ())]
        # An owner that lost power may have promoted a closure without knowing that it had sent a force.
        borne = [b"" if (load.owner, load.seq) in self._pins.promoted else load.force for load in loads]
        forces = np.array([letters.decode_vector(self._group, force) for force in borne])
        return np.array([load.pose for load in loads], dtype=np.int64), forces.reshape(-1, self._group.dof)

    def _shifts(self, stretch: Stretch) -> list[tuple[int, Item]]:
        """Tell each closure what the others do to its end, if it is owed that or has it wrong."""
        near = self._windows.neighbours(stretch)
        loads = [load for other in near for load in self._borne.get(other, ())]
        window = self._windows.around(stretch) if loads else None
        if window is None:
            return [self._refusal(load) for load in self._borne.get(stretch, ()) if load.force or load.owed]
        poses, forces = self._forces(near)
        places = np.searchsorted(window.poses, poses).clip(max=len(window.poses) - 1)
        first, last = np.searchsorted(window.poses, [stretch.anchor, stretch.last])
        # The margins' outer parts lack the forces beyond them.
        reached = (first - _REACH_POSES <= places) & (places <= last + _REACH_POSES)
        reached &= window.poses[places] == poses
        spreads = window.given.spreads[places]
        moves = window.moves(poses, forces) + self._reactions.hold(stretch, window)
        shifts = moves[places] - times(spreads, forces)
        told = np.array([letters.decode_vector(self._group, load.shift) for load in loads])
        errors = (shifts - told) / np.sqrt(np.einsum("nii->ni", spreads)) * reached[:, None]
        owners = np.array([load.owner for load in loads])
        stale = {owner for owner in set(owners.tolist()) if drift(errors[owners == owner]) > _SHIFT_TOLERANCE}
        if self._reactions.can_relieve(stretch, window):
            self._reactions.update(stretch, window, poses, forces)
        straining = self._straining(stretch, window, poses, forces)
        out = [self._refusal(loads[i]) for i in np.flatnonzero(straining)]
        for i in np.flatnonzero(reached & ~straining):
            load = loads[i]
            if load.owed or (load.owner in stale and np.abs(errors[i]).max() > _SHIFT_TOLERANCE / 20):
                out.append(self._answer(load, letters.encode_vector(self._group, shifts[i])))
        return out

    def _straining(self, stretch: Stretch, window: Window, poses: Ints, forces: Floats) -> Bools:
        """The forces that bear on a shared pose. A pull goes straight to the landmarks and would miss it."""
        straining = np.zeros(len(poses), dtype=np.bool_)
        for pin in self._stiff_pins(window):
            if self._path.stretch_of(pin) is stretch:
                strains = window.strains(pin, self._pins.stiffness[pin], poses, forces)
                if np.linalg.norm(strains.sum(axis=0)) > _MAX_STRAIN:
                    sizes = np.linalg.norm(strains, axis=1)
                    straining |= sizes > sizes.max() / 2
        return straining

    def _stiff_pins(self, window: Window) -> set[int]:
        pins, first = self._pins.stiffness.keys() & window.poses.tolist(), int(window.poses[0])
        stretch = self._path.stretch_of(first)
        if stretch and stretch.anchor == first and self._reactions.can_relieve(stretch, window):
            pins.discard(first)
        return pins

    def _save(self, load: _Load) -> None:
        self.notes[_NOTE + msgspec.msgpack.encode((load.owner, load.seq))] = msgspec.msgpack.encode(load)

    def _answer(self, load: _Load, shift: bytes) -> tuple[int, Item]:
        load.answers, load.owed, load.shift = load.answers + 1, False, shift
        self._save(load)
        return load.owner, Item(Says.SHIFT, load.seq, load.answers, shift, load.round)

    def _refusal(self, load: _Load) -> tuple[int, Item]:
        """Ask for a closure to be promoted after all. Once it has let go, it is only answered."""
        self._save(load)  # Its owner may be out of reach, and the force is borne until it does let go.
        return (load.owner, Item(Says.END, load.seq)) if load.force else self._answer(load, b"")


def drift(errors: Floats) -> float:
    """The size of some closures' errors. In a burst they all lean one way, so their sum counts too."""
    return float(max(np.abs(errors).max(initial=0.0), np.abs(errors.sum(axis=0)).max()))
