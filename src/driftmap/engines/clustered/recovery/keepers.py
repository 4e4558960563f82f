"""A third copy of each closure's end, so that a robot which loses its notes needs no particular peer.

What an end has heard is in its robot's notes, and the other end can say it again. That robot may be dead or
out of reach by then. So a neighbour, the *keeper*, gets the same restatement, and stores it unread.

Each life numbers its copies, and its notes have the last number of every life that they include. A keeper
that hears of a new life offers what it has, and returns the copies that those notes lack.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, MutableMapping
from heapq import nsmallest
from math import inf
from struct import Struct
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.engines.clustered.closures.cavities import Matrix, Vector
from driftmap.engines.clustered.closures.ends import Ends, Key, Rows, keys_of, matrices_of, vectors_of
from driftmap.engines.clustered.closures.forces import standing
from driftmap.engines.clustered.closures.post import Post, Topic
from driftmap.engines.clustered.contract import Believed
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.letters import Copy, Reply, Restated, Says
from driftmap.gaussian import regular
from driftmap.geometry import Group
from driftmap.system.history import HISTORY, Appender, History

_NUMBERS_NOTE, _LIFE_NOTE, _KEPT_NOTE = b"cn", b"cj", HISTORY + b"ends/"
KEEPERS_NOTES = _LIFE_NOTE, _KEPT_NOTE
_LIFE = Struct(">qq")  # With its robot.
_GAP_S = 5.0  # Between a robot's letters of restated ends to its keepers, while it drives.
_LEAST_VARIANCE = 1e-10
_NO_LIMIT = 2**30


class _Sent(NamedTuple):
    keeper: int
    page: int
    end: Key
    version: int


class Depositor:
    """Leaves copies of the robot's own ends with its neighbours."""

    def __init__(
        self, group: Group, robot: int, notes: Mapping[bytes, bytes], ends: Ends, post: Post
    ) -> None:
        self._group, self._robot, self._ends, self._post = group, robot, ends, post
        noted = notes.get(_NUMBERS_NOTE)
        self._numbers = msgspec.msgpack.decode(noted, type=dict[int, int]) if noted else {}  # By life.
        self._has_news, self._sent_s = False, -inf
        self._unkept: set[int] = set()  # The pages that may have ends with no copy.
        self._only_with: defaultdict[int, set[int]] = defaultdict(set)  # The same, by the one robot in reach.
        self._sent: dict[int, _Sent] = {}  # By number, until the keeper has it.
        self._confirmed: list[_Sent] = []

    def read(self, keeper: int, item: Copy | Reply, life: int | None) -> None:
        """`life` is the robot's own."""
        if isinstance(item, Copy):
            self._post.reply(keeper, Reply(Says.RETURNED, item.seq, item.life))
        elif item.says == Says.OFFER:
            self._post.reply(keeper, Reply(Says.NOTED, item.seq, self._numbers.get(item.seq, 0)))
        elif item.number == life and (sent := self._sent.get(item.seq)) and sent.keeper == keeper:
            self._post.settle(keeper, (Says.KEEP, item.seq))
            self._confirmed.append(self._sent.pop(item.seq))

    def step(self, now_s: float, hops: Mapping[int, int], believed: Believed, flush: bool) -> None:
        """Copies go behind the closures that are being agreed. A first one waits for nothing else.

        Its term may be in every map within a second, and a wipe would then leave the force to the peer alone.
        """
        confirmed, self._confirmed = self._confirmed, []
        for page in sorted({sent.page for sent in confirmed}):
            self._ends.mark_kept(page, {x.end: x.version for x in confirmed if x.page == page})
        for number in [number for number, sent in self._sent.items() if sent.keeper not in hops]:
            self._post.settle((sent := self._sent.pop(number)).keeper, (Says.KEEP, number))
            self._unkept.add(sent.page)
        is_due = flush or self._ends.has_first_words or now_s >= self._sent_s + _GAP_S
        if not (is_due and len(hops) > 1 and self._robot in believed.lives) or self._post.expects_any():
            return
        pages, self._unkept = self._unkept | self._ends.take_unkept(), set()
        for peer in [peer for peer in self._only_with if hops.keys() != {self._robot, peer}]:
            pages |= self._only_with.pop(peer)
        if not pages:
            return
        nearest = nsmallest(2, hops.keys() - {self._robot}, key=lambda x: (hops[x], x < self._robot, x))
        flying = {(sent.end, sent.version) for sent in self._sent.values()}
        for page in sorted(pages):
            rows = self._ends.rows([page])
            pulls, bears = standing(self._robot, rows, believed)
            rows = rows[rows["heard"] & ~rows["kept"] & (bears | ~pulls)]
            for key, end in zip(keys_of(rows), as_heard(self._group, rows), strict=True):
                if (keeper := next((x for x in nearest if x != key.peer), None)) is None:
                    self._only_with[key.peer].add(page)
                elif (key, end.version) not in flying:
                    self._send(_Sent(keeper, page, key, end.version), end, believed.lives[self._robot])
                    self._sent_s = now_s

    def _send(self, sent: _Sent, end: Restated, life: int) -> None:
        number = self._numbers[life] = self._numbers.get(life, 0) + 1
        self._sent[number], self._has_news = sent, True
        self._post.ask(sent.keeper, (Says.KEEP, number), Copy(Says.KEEP, number, life, sent.end.peer, end))

    def take_notes(self) -> dict[bytes, bytes | None]:
        has_news, self._has_news = self._has_news, False
        return {_NUMBERS_NOTE: msgspec.msgpack.encode(self._numbers)} if has_news else {}


def as_heard(group: Group, rows: Rows) -> Iterator[Restated]:
    """What the other ends would restate. An owner adds the measurement's noise to what it hears."""
    heard, noise = matrices_of(rows, Matrix.HEARD), matrices_of(rows, Matrix.NOISE)
    variances, axes = np.linalg.eigh(heard @ heard.mT - noise @ noise.mT)
    spreads = axes * np.maximum(variances, _LEAST_VARIANCE)[:, None] @ axes.mT
    roots = letters.rounded_root(group, regular.cholesky(spreads))
    parts = rows, vectors_of(rows, Vector.HEARD), roots, vectors_of(rows, Vector.GAP)
    for row, shift, root, gap in zip(*parts, strict=True):
        said = int(row["seq"]), int(row["heard_version"]), shift, root
        if row["owned"]:
            yield Restated(Says.PEER_RESTATES, *said, -gap)
        else:
            yield Restated(Says.OWNER_RESTATES, *said, gap, int(row["pose"]), int(row["mark"]))


class Keeper:
    """Keeps other robots' copies. Each batch is in the history, by robot, life and highest number."""

    def __init__(
        self, group: Group, notes: MutableMapping[bytes, bytes], post: Post, history: History
    ) -> None:
        """Takes its own out of the notes."""
        self._group, self._post, self._batches = group, post, Appender(history)
        self._lives = defaultdict[int, set[int]](set)  # By robot: those that it has copies of.
        self._fresh: defaultdict[tuple[int, int], list[Copy]] = defaultdict(list)
        self._offered: dict[int, int] = {}  # By robot: to which of its lives.
        for key in [key for key in notes if key.startswith(_LIFE_NOTE)]:
            robot, life = _LIFE.unpack(notes.pop(key))
            self._lives[robot].add(life)

    def read(self, robot: int, item: Copy | Reply) -> None:
        if isinstance(item, Copy):
            self._fresh[robot, item.life].append(item)
            self._post.reply(robot, Reply(Says.KEPT, item.seq, item.life))
        elif item.says == Says.RETURNED:
            self._post.settle(robot, _returning(item.number, item.seq))
        elif self._post.unanswered(robot, (Says.OFFER, item.seq)):
            self._post.settle(robot, (Says.OFFER, item.seq))
            keys = self._batches.note_keys(prefix := _KEPT_NOTE + _LIFE.pack(robot, item.seq))
            later = (key for key in keys if int.from_bytes(key[len(prefix) :]) > item.number)
            for copy in (copy for key in later for copy in self._copies(key) if copy.seq > item.number):
                self._post.ask(robot, _returning(copy.life, copy.seq), copy._replace(says=Says.RETURN))

    def step(self, lives: Mapping[int, int]) -> dict[bytes, bytes | None]:
        """Returns the notes of the copies that have come."""
        notes: dict[bytes, bytes | None] = {}
        for (robot, life), copies in self._fresh.items():
            name = _LIFE.pack(robot, life)
            key = _KEPT_NOTE + name + max(copy.seq for copy in copies).to_bytes(8)
            if earlier := self._copies(key):
                copies = list({copy.seq: copy for copy in (*earlier, *copies)}.values())
            self._batches.put(key, b"".join(x for _, x in letters.encode(self._group, copies, _NO_LIMIT)))
            if life not in self._lives[robot]:
                self._lives[robot].add(life)
                notes[_LIFE_NOTE + name] = name
            if life != lives.get(robot):  # They may have been on their way while it restarted.
                self._offered.pop(robot, None)
        self._fresh.clear()
        for robot, known in self._lives.items():
            if robot in lives and self._offered.get(robot) != lives[robot]:
                self._offered[robot] = lives[robot]
                for life in known - {lives[robot]}:
                    self._post.ask(robot, (Says.OFFER, life), Reply(Says.OFFER, life, 0))
        return notes | self._batches.take_notes()

    def _copies(self, key: bytes) -> list[Copy]:
        items = letters.decode(self._group, note) if (note := self._batches.note(key)) else ()
        return [item for item in items if isinstance(item, Copy)]


def _returning(life: int, number: int) -> Topic:
    return Says.RETURN, life << 64 | number
