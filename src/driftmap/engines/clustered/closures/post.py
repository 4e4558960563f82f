"""Keeps the two sides of each closure's conversation alike, over letters that get lost, and across restarts.

An item is its sender's whole state. A side that changes its state sends it until the other echoes it. But the
first answer to such an item needs no echo, since the asker won't rest until it has one. So a lone closure
takes three letters: the ask, the end and the force.
"""

from array import array
from collections import defaultdict
from collections.abc import Iterator, Mapping, Set
from dataclasses import dataclass
from math import inf

from driftmap.engines.clustered.closures.book import Book, Line, Page, Standing
from driftmap.engines.clustered.wire.letters import Item, Says

_LIFE_NOTE = b"l"
_PATIENT_TRIES = 8
# While measurements flow. An end's answer waits until the closure's owner has finished its own stretch.
_ASK_AGAIN_S, _END_AGAIN_S, _SILENT_AGAIN_S = 12.0, 40.0, 30.0

Topic = tuple[Says, int, int, int]  # What this robot says, to which peer, about which seq, on which page.


@dataclass(slots=True)
class _Wait:
    sent_s: float = -inf
    tries: int = 0


class Post:
    def __init__(self, book: Book, notes: Mapping[bytes, bytes]) -> None:
        self.notes: dict[bytes, bytes | None] = {}
        self._book = book
        self._lives = {int.from_bytes(key[1:]): notes[key] for key in notes if key[:1] == _LIFE_NOTE}
        self._pages: defaultdict[int, array[int]] = defaultdict(lambda: array("i"))  # By peer.
        self._due: dict[Topic, None] = {}
        self._fresh: set[Topic] = set()  # Asked, and not yet answered.
        self._waiting: dict[Topic, _Wait] = {}
        self._parked: defaultdict[int, set[Topic]] = defaultdict(set)  # By peer, which is out of reach.
        self._strays: list[tuple[int, Item]] = []

    def enrol(self, says: Says, page: Page, line: Line) -> None:
        """Take up a line that is new, or that an earlier life left."""
        if page.number not in (pages := self._pages[line.peer])[-4:]:
            pages.append(page.number)
        if not line.confirmed:
            self._due[_topic(says, page, line)] = None

    def change(self, says: Says, page: Page, line: Line, insist: bool = False) -> None:
        """This side's state is new. With `insist`, the other is to answer it in any case."""
        line.version, line.confirmed = line.version + 1, False
        self._due[topic := _topic(says, page, line)] = None
        if insist:
            self._fresh.discard(topic)

    def drop(self, says: Says, page: Page, line: Line) -> None:
        """The other side need not hear this side's state after all."""
        line.confirmed = True
        self._end_wait(_topic(says, page, line))
        self.answer(says, page, line)

    def is_due(self, says: Says, page: Page, line: Line) -> bool:
        return _topic(says, page, line) in self._due

    def hear(self, says: Says, page: Page, line: Line, item: Item) -> bool:
        """Whether the item is news. If so, and it asks, the answer waits for `answer` or `change`."""
        topic, load = _topic(says, page, line), line.load
        if (item.seen, item.echo) == (line.version, load.force_echo if says == Says.FORCE else load.end_echo):
            line.confirmed = True
            self._end_wait(topic)
        elif item.seen >= line.version:  # It holds a state from before our notes were lost.
            line.version = item.seen
            self.change(says, page, line)
        news, line.seen = item.version > line.seen, max(item.version, line.seen)
        if item.asks and news:
            self._fresh.add(topic)
        elif item.asks:
            self._due[topic] = None
        return news

    def answer(self, says: Says, page: Page, line: Line) -> None:
        if (topic := _topic(says, page, line)) in self._fresh:
            self._due[topic] = None

    def tell(self, peer: int, item: Item) -> None:
        self._strays.append((peer, item))

    def greet(self, peer: int, life: bytes) -> None:
        """A peer in a new life may have lost some of what was agreed, so compare digests with it."""
        if self._lives.get(peer) != life:
            self._lives[peer] = life
            if peer in self._pages:
                self._due[Says.CHECK, peer, 0, 0] = None
            else:
                self._note_life(peer)

    def read_check(self, peer: int, item: Item) -> None:
        topic = Says.CHECK, peer, 0, 0
        if item.says == Says.CHECK:
            self.tell(peer, Item(Says.CHECKED, self._digest(peer), vector=item.vector))
        elif item.vector == self._lives.get(peer) and self._end_wait(topic):
            self._note_life(peer)
            if item.number != self._digest(peer):
                for says, page, line in self._lines(peer):
                    line.confirmed, self._due[_topic(says, page, line)] = False, None

    def send(self, now_s: float, pause_s: float, reachable: Set[int]) -> tuple[list[tuple[int, Item]], float]:
        """The items that are due, and when more will be."""
        for peer in [peer for peer in self._parked if peer in reachable]:
            self._due.update(dict.fromkeys(sorted(self._parked.pop(peer))))
        for topic, wait in list(self._waiting.items()):
            if topic[1] not in reachable:
                del self._waiting[topic]
                self._parked[topic[1]].add(topic)
            elif now_s >= _again_s(topic, wait, now_s, pause_s, len(reachable)):
                self._due[topic] = None
        due, out, self._due, self._strays = self._due, self._strays, {}, []
        for topic in due:
            if topic[1] not in reachable:
                self._parked[topic[1]].add(topic)
            elif item := self._item(topic):
                out.append((topic[1], item))
                if item.asks:
                    wait = self._waiting.setdefault(topic, _Wait())
                    wait.sent_s, wait.tries = now_s, wait.tries + 1
            else:
                self._waiting.pop(topic, None)
        again_s = (_again_s(*pair, now_s, pause_s, len(reachable)) for pair in self._waiting.items())
        return out, min(again_s, default=inf)

    def counts(self) -> tuple[int, int, int]:
        """Conversations under way, own closures whose peer doesn't answer, and those out of its reach."""
        silent = [topic[0] for topic, wait in self._waiting.items() if wait.tries > _PATIENT_TRIES]
        away = sum(topic[0] == Says.FORCE for topics in self._parked.values() for topic in topics)
        return len(self._due) + len(self._waiting) - len(silent), silent.count(Says.FORCE), away

    def _item(self, topic: Topic) -> Item | None:
        says, peer, seq, number = topic
        if says == Says.CHECK:
            return Item(says, 0, True, vector=self._lives[peer])
        page = self._book[number]
        pulled = page.closure(seq) if says == Says.FORCE else None
        line = pulled.line if pulled else page.guest(peer, seq)
        if line is None or (says == Says.END and line.load.end is None):
            self._fresh.discard(topic)
            return None
        if topic in self._fresh:
            self._fresh.discard(topic)
            line.confirmed = True
        if line.confirmed:
            self._end_wait(topic)
        load, asks = line.load, not line.confirmed
        if says == Says.FORCE:
            return Item(says, seq, asks, load.pose, line.version, line.seen, load.end_echo, load.force)
        end = None if line.end_known else load.end
        return Item(says, seq, asks, load.pose, line.version, line.seen, load.force_echo, load.shift, end)

    def _end_wait(self, topic: Topic) -> bool:
        if topic in self._parked.get(topic[1], ()):
            self._parked[topic[1]].discard(topic)
            return True
        return self._waiting.pop(topic, None) is not None

    def _lines(self, peer: int) -> Iterator[tuple[Says, Page, Line]]:
        for page in (self._book[number] for number in sorted(set(self._pages.get(peer, ())))):
            own = [p.line for p in page.closures if p.line.peer == peer and p.standing != Standing.PROMOTED]
            yield from ((Says.FORCE, page, line) for line in own)
            yield from ((Says.END, page, line) for line in page.guests if line.peer == peer)

    def _digest(self, peer: int) -> int:
        lines = [line for _, _, line in self._lines(peer) if line.load.end]
        return sum(hash((line.seq, line.load.force_echo, line.load.end_echo)) for line in lines) % 2**32

    def _note_life(self, peer: int) -> None:
        self.notes[_LIFE_NOTE + peer.to_bytes(8)] = self._lives[peer]


def _topic(says: Says, page: Page, line: Line) -> Topic:
    return says, line.peer, line.seq, page.number


def _again_s(topic: Topic, wait: _Wait, now_s: float, pause_s: float, robots: int) -> float:
    if wait.tries > _PATIENT_TRIES:
        return wait.sent_s + _SILENT_AGAIN_S
    if now_s < pause_s:
        return wait.sent_s + (_END_AGAIN_S if topic[0] == Says.END else _ASK_AGAIN_S)
    # At a pause every end that is waiting is about to be answered. One that was lost is asked for again.
    since_s = max(wait.sent_s, pause_s) if topic[0] == Says.END else wait.sent_s
    return since_s + 1.5 + robots / 150
