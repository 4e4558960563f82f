"""A robot's closures as a whole: what happens at each event and at each step."""

from collections import defaultdict
from collections.abc import Set

from driftmap.engines.base import Outbox, Setup
from driftmap.engines.clustered.closures.book import Book
from driftmap.engines.clustered.closures.edge_records import EdgeRecords
from driftmap.engines.clustered.closures.ends import OPEN_PAGES, Ends
from driftmap.engines.clustered.closures.post import Post
from driftmap.engines.clustered.closures.puller import Puller
from driftmap.engines.clustered.closures.recheck import Recheck
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.pacing import FRESH_S
from driftmap.engines.clustered.path.tiler import Tiler
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.letters import Item, Says
from driftmap.graph.belief import Belief
from driftmap.model.measurements import Closure, Noisy
from driftmap.model.messages import Letter

# How long a run's record waits for the last of its closures, once measurements have stopped and until then.
_PAUSED_PATIENCE_S, _PATIENCE_S = 1.5, FRESH_S + 5


class Closures:
    def __init__(self, setup: Setup, ledger: Ledger, own: OwnRecords, tiler: Tiler) -> None:
        self._robot, self._path = setup.robot, tiler.path
        self._book = book = Book(setup.notes, setup.open_scratch())
        self.post = post = Post(book, setup.notes)
        self.ends = ends = Ends(tiler, ledger, book, post)
        self.records = EdgeRecords(setup.robot, tiler.path, own, setup.read_log, (book, post, ends))
        self.recheck = Recheck(ledger, book, ends, self.records)
        self._puller = Puller(ledger.group, setup.robot, book, post, ends, self.records)
        self._inherited = book.numbers
        self._inbox: list[tuple[int, Item]] = []

    @property
    def needs_map(self) -> bool:
        return bool(self._puller.unmapped or self.records.unmapped)

    def counts(self) -> tuple[int, int, int]:
        """Work under way, own closures whose peer doesn't answer, and those whose peer is out of reach."""
        talking, silent, away = self.post.counts()
        return talking + len(self._inbox) + self.ends.busy + self.records.busy, silent, away

    def add(self, edge: Noisy) -> None:
        """A measurement that is not on the path."""
        if isinstance(edge, Closure) and self._may_pull(edge):
            self.records.add_pulled(edge)
        else:
            self.records.add_single(edge)

    def read(self, sender: int, item: Item) -> None:
        self._inbox.append((sender, item))

    def step(
        self, now_s: float, pause_s: float, reachable: Set[int], belief: Belief | None, out: Outbox
    ) -> float:
        """Go as far as is possible without a peer or a new belief. Returns when there will be more."""
        paused = now_s >= pause_s
        self._read_inbox()
        if paused:
            self.recheck.promote_stranded(reachable)
        while True:
            more = self.ends.describe(paused)
            self.ends.balance()
            self._puller.weigh(belief)
            if not self.ends.is_disturbed:
                break
        patience_s = _PAUSED_PATIENCE_S if paused else _PATIENCE_S
        publish_s = self.records.publish_due(now_s, patience_s, reachable, belief)
        items, send_s = self.post.send(now_s, pause_s, reachable)
        by_peer = defaultdict(list)
        for peer, item in items:
            by_peer[peer].append(item)
        for peer, some in by_peer.items():
            out.letters += [
                Letter(self._robot, peer, body) for body in letters.pack(self._path.group.dim, some)
            ]
        return now_s if more else min(publish_s, send_s)

    def take_notes(self) -> dict[bytes, bytes | None]:
        lives, self.post.notes = self.post.notes, {}
        return self._book.take_notes() | lives

    def inherit(self) -> None:
        """Take up what an earlier life noted, once the log has been replayed. What that lacks is dropped."""
        inherited, self._inherited = self._inherited, []
        for number in inherited:
            self._book.close(OPEN_PAGES)
            page = self._book[number]
            page.closures = [pulled for pulled in page.closures if self.records.holds(pulled.seq, number)]
            if number >= len(self._path.stretches):
                page.guests = []
                continue
            for guest in page.guests:
                self.ends.enrol(page, guest)
            self.ends.take_up(page)
            self.ends.disturb(number)
            if not page.reviewed:
                self.records.unreviewed.add(number)

    def _may_pull(self, closure: Closure) -> bool:
        return not closure.trusted and closure.peer != self._robot and self._path.sees_landmarks

    def _read_inbox(self) -> None:
        inbox, self._inbox = self._inbox, []
        for sender, item in inbox:
            self._book.close(OPEN_PAGES)
            if item.says == Says.FORCE:
                self.ends.read(sender, item)
            elif item.says == Says.END:
                self._puller.read(sender, item)
            else:
                self.post.read_check(sender, item)
