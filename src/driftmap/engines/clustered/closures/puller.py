"""A closure's owner's side: it gathers both ends, judges the closure, and pulls or promotes it."""

from collections import defaultdict
from collections.abc import Callable, Mapping, Set

import msgspec
import numpy as np

from driftmap.engines.clustered.closures import forces, layout
from driftmap.engines.clustered.closures.edge_records import EdgeRecords
from driftmap.engines.clustered.closures.ends import drift
from driftmap.engines.clustered.closures.pulled import NEVER, Pulled, Side, Standing
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.letters import Item, Says
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.graph.belief import Belief
from driftmap.model.arrays import Floats, Ints
from driftmap.model.measurements import Closure

_NOTE = b"c"
GATE = {3: 30.0, 6: 38.0}  # Squared sigmas, by degrees of freedom: one good closure in a million lies beyond.
# A pull leaves out the closure's precision. That must be a small share of what holds the poses, and the map.
_MAX_YIELD, _MAX_MAP_SHARE = 0.08, 0.15
_FORCE_TOLERANCE = 0.04  # In the closure's sigmas.
_DAMPING = 0.7  # The closures of a burst all push the same way at once.
_MAX_ROUNDS = 12
_PATIENT_TRIES = 8


class Puller:
    def __init__(self, group: Group, robot: int, records: EdgeRecords, notes: Mapping[bytes, bytes]) -> None:
        self._group, self._robot, self._records = group, robot, records
        stored = (
            msgspec.msgpack.decode(note, type=Pulled) for key, note in notes.items() if key[:1] == _NOTE
        )
        self._stored = {pulled.seq: pulled for pulled in stored}
        self._by_seq: dict[int, Pulled] = {}
        self._talking: dict[Pulled, None] = {}  # Awaiting an item.
        self._unweighed: dict[Pulled, None] = {}  # With news that its force doesn't reflect.
        self._unmapped: dict[Pulled, None] = {}  # Its landmarks aren't in the belief yet.
        self._unsaved: dict[Pulled, None] = {}
        self._tried: Belief | None = None

    @property
    def needs_map(self) -> bool:
        return bool(self._unmapped) or self._records.needs_map

    def add(self, closure: Closure) -> None:
        pulled = self._stored.pop(closure.seq, None)
        if pulled is None or pulled.closure != closure:
            pulled = Pulled(closure, (Side(self._robot, closure.pose), Side(closure.peer, closure.peer_pose)))
        self._by_seq[closure.seq] = pulled
        for side in pulled.sides:
            side.sent_s, side.tries = NEVER, 0
        if (own := pulled.sides[0]).round:
            own.push(own.force)  # A full disk may have lost the own end's note and kept this one.
        self._records.add_pulled(pulled)
        self._talking[pulled] = None
        if pulled.standing == Standing.OPEN or pulled.rounds:
            self._unweighed[pulled] = None

    def read(self, sender: int, item: Item) -> None:
        if (pulled := self._by_seq.get(item.seq)) is None:
            return
        for side in pulled.sides:
            shift = side.shift
            if side.robot == sender and side.hear(item):
                self._talking[pulled] = self._unsaved[pulled] = None
                if item.says == Says.END or pulled.rounds or side.shift != shift:
                    self._unweighed[pulled] = None

    def peer_restarted(self, peer: int) -> None:
        """It may have lost the forces on its poses."""
        for pulled in self._by_seq.values():
            if (side := pulled.sides[1]).robot == peer:
                side.sent_s, side.tries = NEVER, 0
                if side.round:
                    side.push(side.force)
                    self._talking[pulled] = self._unsaved[pulled] = None

    def requests(
        self, now_s: float, paused: bool, reachable: Set[int]
    ) -> tuple[list[tuple[int, Item]], float]:
        """The items that are due, and when more will be."""
        for pulled in self._records.take_promoted():
            self._let_go(pulled)
        out, wake_s = [], float("inf")
        for pulled in list(self._talking):
            sides = [side for side in pulled.sides if side.awaited and _wanted(pulled, side)]
            if not sides:
                del self._talking[pulled]
            for side in sides:
                if side.robot != self._robot and side.robot not in reachable:
                    side.sent_s, side.tries = NEVER, 0
                else:
                    if now_s >= side.sent_s + _patience_s(side, paused, len(reachable)):
                        side.sent_s, side.tries = now_s, side.tries + 1
                        out.append((side.robot, side.request(pulled.seq)))
                    wake_s = min(wake_s, side.sent_s + _patience_s(side, paused, len(reachable)))
        return out, wake_s

    def counts(self, reachable: Set[int]) -> tuple[int, int, int]:
        """Closures being worked on, those whose peer doesn't answer, and those whose peer is out of reach."""
        away = [p for p in self._talking if p.sides[1].awaited and p.closure.peer not in reachable]
        silent = [
            p for p in self._talking if p.sides[1].tries > _PATIENT_TRIES and p.closure.peer in reachable
        ]
        return len(self._talking) - len(away) - len(silent), len(silent), len(away)

    def take_notes(self) -> dict[bytes, bytes | None]:
        unsaved, self._unsaved = self._unsaved, {}
        return {_NOTE + pulled.seq.to_bytes(8): msgspec.msgpack.encode(pulled) for pulled in unsaved}

    def weigh(self, belief: Belief | None) -> None:
        """Act on the ends and shifts that have come in. The belief need not be the newest."""
        if belief is not self._tried:
            self._tried, self._unweighed, self._unmapped = belief, self._unmapped | self._unweighed, {}
        news, self._unweighed = self._unweighed, {}
        mapped, sketchable = [], defaultdict(list)
        for pulled in news:
            if pulled.standing == Standing.PROMOTED:
                continue
            if any(side.end == b"" for side in pulled.sides):
                self._records.promote(pulled)
            elif not pulled.awaited:
                ends = self._records.ends([pulled])
                frames = layout.frames_of(belief, ends)
                if len(frames) == 1 and None not in frames:
                    mapped.append(pulled)
                elif layout.overlap(*ends):
                    sketchable[self._records.stretch_of(pulled)].append(pulled)
                elif None in frames:
                    self._unmapped[pulled] = None
                else:
                    self._records.promote(pulled)  # It may be what ties two frames together.
        gate = GATE[self._group.dof] * (belief.noise_scale**2 if belief else 1.0)
        if mapped and belief:
            self._weigh(mapped, belief.landmarks, gate, belief)
        for stretch, members in sketchable.items():
            if sketch := self._records.sketched(stretch, members):
                self._weigh(members, sketch.positions, gate, None)
            else:
                self._unmapped.update(dict.fromkeys(members))

    def promote_orphans(self, belief: Belief, has_come: Callable[[int, int], bool]) -> None:
        """Promote closures with an end on a landmark whose sightings were all rejected afterwards.

        `has_come` says whether the belief should by now hold the landmarks around a robot's pose.
        """
        for pulled in [member for run in self._records.runs for member in run.members]:
            if pulled.standing != Standing.OUT and all(side.end for side in pulled.sides):
                ends = zip(pulled.sides, self._records.ends([pulled]), strict=True)
                if any(
                    None in layout.frames_of(belief, [end]) and has_come(s.robot, s.pose) for s, end in ends
                ):
                    self._records.promote(pulled)

    def reconsider(self, belief: Belief) -> dict[Pulled, tuple[Ints, Floats]]:
        """Judge again where the map has changed its mind. Returns each closure's landmarks and gradient."""
        members = [member for run in self._records.runs for member in run.decided]
        frames = [layout.frames_of(belief, self._records.ends([member])) for member in members]
        members = [m for m, held in zip(members, frames, strict=True) if len(held) == 1 and None not in held]
        if not members:
            return {}
        batch = self._records.evaluate(members, belief.landmarks)
        passing = batch.misfits < GATE[self._group.dof] * belief.noise_scale**2
        for pulled, passes in zip(members, passing.tolist(), strict=True):
            if passes != (pulled.standing == Standing.IN):
                self._unweighed[pulled] = None
        return dict(zip(members, zip(batch.landmarks, batch.gradients, strict=True), strict=True))

    def _weigh(
        self, members: list[Pulled], positions: Callable[[Ints], Floats], gate: float, belief: Belief | None
    ) -> None:
        batch = self._records.evaluate(members, positions)
        self._judge(members, batch, gate, belief)
        self._push(members, batch)

    def _judge(self, members: list[Pulled], batch: forces.Forces, gate: float, belief: Belief | None) -> None:
        """With no belief, the ends lean on the same landmarks, and the map's uncertainty cancels."""
        for i, (pulled, misfit, gives) in enumerate(zip(members, batch.misfits, batch.yields, strict=True)):
            if pulled.standing == (Standing.IN if misfit < gate else Standing.OUT):
                continue
            from_map = batch.map_spread(i, belief) if belief else np.zeros_like(batch.spreads[i])
            residual = batch.residuals[i]
            if residual @ np.linalg.solve(batch.spreads[i] + from_map, residual) > gate:
                self._records.decide(pulled, Standing.OUT)
            elif gives > _MAX_YIELD or np.linalg.eigvalsh(from_map)[-1] > _MAX_MAP_SHARE:
                self._records.promote(pulled)
            else:
                self._records.decide(pulled, Standing.IN if misfit < gate else Standing.OUT)
            self._unsaved[pulled] = None

    def _push(self, members: list[Pulled], batch: forces.Forces) -> None:
        """Send each end its force, if that has changed enough to matter."""
        dof, by_peer = self._group.dof, defaultdict(list)
        wanted = batch.forces * np.array([[pulled.standing == Standing.IN] for pulled in members])
        errors = wanted - np.array([pulled.force or [0.0] * dof for pulled in members])
        for i, pulled in enumerate(members):
            if pulled.standing != Standing.PROMOTED:
                by_peer[pulled.closure.peer].append(i)
        for places in by_peer.values():
            moving = drift(errors[places]) > _FORCE_TOLERANCE
            for i in places:
                pulled = members[i]
                repeated = bool(pulled.force) and pulled.standing == Standing.IN
                if not moving or np.abs(errors[i]).max() < _FORCE_TOLERANCE / 20:
                    pulled.rounds, self._unsaved[pulled] = 0, None
                elif pulled.rounds >= _MAX_ROUNDS:
                    self._records.promote(pulled)  # Too many closures lean on the same poses.
                else:
                    force = wanted[i] - (1 - _DAMPING) * errors[i] * repeated
                    pulled.force, pulled.rounds = force.tolist(), pulled.rounds + 1
                    for side, borne in zip(pulled.sides, -times(batch.for_ends[i].mT, force), strict=True):
                        side.push(letters.encode_vector(self._group, borne))
                    self._talking[pulled] = self._unsaved[pulled] = None

    def _let_go(self, pulled: Pulled) -> None:
        """A promoted closure acts through the shared graph, so its ends must not bear it as well."""
        for side in pulled.sides:
            if side.force:
                side.push(b"")
        self._unmapped.pop(pulled, None)
        self._talking[pulled] = self._unsaved[pulled] = None


def _wanted(pulled: Pulled, side: Side) -> bool:
    return pulled.standing != Standing.PROMOTED or not side.confirmed


def _patience_s(side: Side, paused: bool, robots: int) -> float:
    if side.end is None and not paused:
        return 30.0  # A peer that is still driving answers only when it has finished the stretch.
    return 1.5 + robots / 50 if paused and side.tries <= _PATIENT_TRIES else 20.0
