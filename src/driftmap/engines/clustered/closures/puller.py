"""A closure's owner's side: it gathers both ends, judges the closure, and pulls or promotes it."""

from collections import defaultdict

import numpy as np

from driftmap.engines.clustered.closures.book import Book, Load, Page, Pulled, Standing
from driftmap.engines.clustered.closures.edge_records import EdgeRecords
from driftmap.engines.clustered.closures.ends import PIN_KEENNESS, Ends
from driftmap.engines.clustered.closures.forces import Forces, drift
from driftmap.engines.clustered.closures.layout import Layout
from driftmap.engines.clustered.closures.post import Post
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.letters import Item, Says
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.graph.belief import Belief
from driftmap.model.arrays import Floats

# Squared sigmas, by degrees of freedom: one good closure in a million lies beyond.
_GATE = {3: 30.0, 6: 38.0}
# A pull leaves out the closure's precision. That must be a small share of what holds the poses, and the map.
_MAX_YIELD, _MAX_MAP_SHARE = 0.6, 0.15
# How far out of date the forces on one robot's poses may be, singly or summed, in those poses' own sigmas.
_FORCE_TOLERANCE = 0.04
_PULL_TOLERANCE = 0.06  # Likewise, in the closures' sigmas, before their record is worth a review.
_BURST = 4  # This many closures with one peer are likely to shift each other, so their record waits to hear.
_MAX_ROUNDS, _HOPELESS = 20, 0.1  # Forces that are still further out of date then won't come to rest.


def gate(group: Group, belief: Belief | None) -> float:
    return _GATE[group.dof] * (belief.noise_scale**2 if belief else 1.0)


class Puller:
    def __init__(self, group: Group, robot: int, book: Book, post: Post, ends: Ends, records: EdgeRecords):
        self.unmapped: set[int] = set()  # Pages with closures whose landmarks aren't in the belief yet.
        self._group, self._robot, self._book, self._post = group, robot, book, post
        self._ends, self._records = ends, records
        self._tried: Belief | None = None

    def read(self, sender: int, item: Item) -> None:
        page, pulled = self._records.find(item.number)
        if not page or not pulled or (pulled.line.peer, pulled.far.pose) != (sender, item.pose):
            if item.asks and self._records.has_seen(item.number):  # It is no longer a closure that we pull.
                echo = Load(item.pose, item.end, shift=item.vector).end_echo
                self._post.tell(
                    sender, Item(Says.FORCE, item.number, False, item.pose, item.seen + 1, item.version, echo)
                )
            return
        far, end = pulled.far, pulled.far.end if item.end is None else item.end
        if self._post.hear(Says.FORCE, page, pulled.line, item):
            pulled.stale |= end != far.end and pulled.standing == Standing.IN
            pulled.unweighed |= (end, item.vector) != (far.end, far.shift)
            far.end, far.shift = end, item.vector
            if end is None or not pulled.unweighed or pulled.standing == Standing.PROMOTED:
                self._post.answer(Says.FORCE, page, pulled.line)
        if pulled.standing != Standing.PROMOTED and (pulled.unweighed or pulled.rounds > 1):
            pulled.unweighed = True
            self._ends.news.add(page.number)

    def weigh(self, belief: Belief | None) -> None:
        """Act on the ends and shifts that have come in. The belief need not be the newest."""
        if belief is not self._tried:
            self._tried, self._ends.news, self.unmapped = belief, self._ends.news | self.unmapped, set()
        news, self._ends.news, ready = self._ends.news, set(), []
        for page in (self._book[number] for number in sorted(news)):
            for pulled in page.closures:
                if pulled.standing == Standing.PROMOTED or not pulled.unweighed:
                    continue
                if b"" in (pulled.near.end, pulled.far.end):
                    self._records.promote(page, pulled)
                elif pulled.near.end and pulled.far.end:
                    ready.append((page, pulled))
        if ready:
            self._weigh(ready, belief)

    def _weigh(self, ready: list[tuple[Page, Pulled]], belief: Belief | None) -> None:
        members = [pulled for _, pulled in ready]
        layout = Layout(self._group, self._robot, members)
        unplaced = layout.prefer(belief)
        forces, by_peer = Forces(self._group, members, layout), defaultdict(list)
        for i, (page, pulled) in enumerate(ready):
            self._post.answer(Says.FORCE, page, pulled.line)
            # After a restart, a sketch would undo what the last belief made of a pin.
            early = belief is None and pulled.standing == Standing.IN and layout.is_pinned(i)
            if early or None in unplaced.get(i, ()):
                self.unmapped.add(page.number)
                continue
            pulled.unweighed = False
            # One whose ends lie in two frames may be what ties them together.
            standing = Standing.PROMOTED if i in unplaced else self._judge(pulled, i, layout, forces, belief)
            if standing == Standing.PROMOTED or (standing == Standing.IN and forces.yields[i] > _MAX_YIELD):
                self._records.promote(page, pulled)
            else:
                self._records.decide(page, pulled, standing)
                by_peer[page.number, pulled.line.peer].append(i)
        for group in by_peer.values():
            keenness = np.array([[PIN_KEENNESS if layout.is_pinned(i) else 1.0] for i in group])
            self._push(ready[group[0]][0], [members[i] for i in group], forces, group, keenness)

    def _judge(
        self, pulled: Pulled, i: int, layout: Layout, forces: Forces, belief: Belief | None
    ) -> Standing:
        """Where the ends lean on the same landmarks, the map's uncertainty cancels."""
        limit = gate(self._group, belief)
        standing = Standing.IN if forces.misfits[i] < limit else Standing.OUT
        if (
            standing == Standing.IN
            and belief
            and any(belief.frame_of(pin) == pin for pin in layout.pin_keys(i))
        ):
            # A whole frame turns with its origin, so the pull would be far off wherever a partition kept
            # its revisions away.
            return Standing.PROMOTED if pulled.standing == Standing.OPEN else standing
        if standing == pulled.standing or layout.overlap[i]:
            return standing
        assert belief
        from_map, residual = forces.map_spread(i, belief), forces.residuals[i]
        if residual @ np.linalg.solve(forces.spreads[i] + from_map, residual) > limit:
            return Standing.OUT
        return Standing.PROMOTED if np.linalg.eigvalsh(from_map)[-1] > _MAX_MAP_SHARE else standing

    def _push(
        self, page: Page, members: list[Pulled], forces: Forces, rows: list[int], keenness: Floats
    ) -> None:
        """Send the ends of some closures with one peer their forces, if those have changed enough."""
        wanted = forces.forces[rows] * np.array([[pulled.standing == Standing.IN] for pulled in members])
        errors = wanted - _forces(self._group, [pulled.force for pulled in members])
        if drift((wanted - _forces(self._group, [m.recorded for m in members])) * keenness) > _PULL_TOLERANCE:
            self._records.doubt(page)
            for pulled, force in zip(members, wanted.astype(np.float32), strict=True):
                pulled.recorded = force.tobytes()
        moves = errors * keenness * np.sqrt(forces.yields[rows] / 2)[:, None]
        moving = drift(moves) > _FORCE_TOLERANCE
        for i, pulled in enumerate(members):
            switched = bool(pulled.force) != (pulled.standing == Standing.IN)
            if not switched and (not moving or np.abs(moves[i]).max() < _FORCE_TOLERANCE / 20):
                pulled.rounds = 0 if pulled.line.confirmed else pulled.rounds
            elif pulled.rounds >= _MAX_ROUNDS and not switched:
                if drift(moves / keenness) > _HOPELESS:
                    self._records.promote(page, pulled)  # Too many closures lean on the same poses.
            else:
                # The closures of a crowd all push the same way at once, and overshoot.
                force = wanted[i] - errors[i] * (0 if switched else min(pulled.rounds / 10, 0.7))
                pulled.force = force.astype(np.float32).tobytes() if pulled.standing == Standing.IN else b""
                borne = -times(forces.for_ends[rows[i]].mT, force)
                pulled.near.force, pulled.far.force = map(letters.encode_vector, borne)
                pulled.rounds = max(pulled.rounds + 1, 2 * (len(members) >= _BURST))
                self._ends.disturb(page.number, pulled.near)
                self._post.change(Says.FORCE, page, pulled.line, insist=pulled.rounds > 1)


def _forces(group: Group, kept: list[bytes]) -> Floats:
    nothing = bytes(4 * group.dof)
    return np.frombuffer(b"".join([force or nothing for force in kept]), np.float32).reshape(-1, group.dof)
