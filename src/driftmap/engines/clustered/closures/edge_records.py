"""Keeps every measurement off the path in a record: its own, or that of a run of pulled closures."""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Sequence, Set
from itertools import groupby
from math import inf

import numpy as np

from driftmap.engines.clustered.closures.book import Book, Line, Load, Page, Pulled, Standing
from driftmap.engines.clustered.closures.ends import OPEN_PAGES, Ends
from driftmap.engines.clustered.closures.forces import Forces
from driftmap.engines.clustered.closures.layout import Layout
from driftmap.engines.clustered.closures.post import Post
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.path.chain import noise_roots
from driftmap.engines.clustered.path.store import Path
from driftmap.engines.clustered.wire import edges
from driftmap.engines.clustered.wire.contents import Subject, name_of
from driftmap.engines.clustered.wire.letters import Says
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Kind
from driftmap.model.arrays import Ints
from driftmap.model.measurements import Closure, Measurement, Noisy
from driftmap.model.messages import Record

_MAX_RUN = 32

# Closures of one stretch with no other edge between them, so no record lies within theirs.
Run = list[Pulled]


def runs_of(page: Page) -> Iterator[Run]:
    for (_, promoted), run in groupby(page.closures, lambda p: (p.run, p.standing == Standing.PROMOTED)):
        if not promoted:
            yield list(run)


def decided(run: Run) -> Run:
    return [member for member in run if member.standing != Standing.OPEN]


def accepted(run: Run) -> Run:
    return [member for member in run if member.standing == Standing.IN]


class EdgeRecords:
    def __init__(
        self,
        robot: int,
        path: Path,
        own: OwnRecords,
        read_log: Callable[[int, int], Sequence[Measurement]],
        parts: tuple[Book, Post, Ends],
    ) -> None:
        self.unreviewed: set[int] = set()  # Pages whose pulls no belief has checked as they now are.
        self.unmapped: set[int] = set()  # Pages with a run that is waiting for a newer belief.
        self.doubted = False  # A pull has changed enough to be worth a review, though no record has.
        self.pulled = 0
        self._robot, self._path, self._own, self._read_log = robot, path, own, read_log
        self._group, (self._book, self._post, self._ends) = path.group, parts
        self._singles: set[int] = set()
        self._seqs, self._pages = array("q"), array("i")  # Of every closure in the book.
        self._run_seq = self._run_length = 0
        self._changed: set[int] = set()
        self._stuck: set[tuple[int, ...]] = set()
        self._held_since_s: dict[int, float] = {}  # Pages with a run that waits for its last closures.

    @property
    def busy(self) -> bool:
        return bool(self._changed or self._held_since_s)

    def add_single(self, edge: Noisy) -> None:
        self._run_length = 0
        self._publish_single(edge)

    def add_pulled(self, closure: Closure) -> None:
        stretch = self._path.stretch_of(closure.pose)
        assert stretch
        self._book.close(OPEN_PAGES)
        if self._run_length in (0, _MAX_RUN) or self._pages[-1] != stretch.number:
            self._run_seq, self._run_length = closure.seq, 0
        self._run_length, self.pulled = self._run_length + 1, self.pulled + 1
        self._seqs.append(closure.seq)
        self._pages.append(stretch.number)
        pulled = self._entered(page := self._book[stretch.number], closure)
        if pulled.standing == Standing.PROMOTED or self._is_single(closure.seq):
            self.promote(page, pulled, closure)
            return
        self._post.enrol(Says.FORCE, page, pulled.line)
        self._ends.roll.add(self._robot, closure.seq, page.number)
        if pulled.near.end is None:
            self._ends.take_up(page)
        elif pulled.unweighed or pulled.rounds > 1:
            pulled.unweighed = True
            self._ends.news.add(page.number)
        if pulled.standing != Standing.OPEN:
            self._changed.add(page.number)

    def find(self, seq: int) -> tuple[Page | None, Pulled | None]:
        at = bisect_left(self._seqs, seq)
        if at == len(self._seqs) or self._seqs[at] != seq:
            return None, None
        page = self._book[self._pages[at]]
        return page, page.closure(seq)

    def holds(self, seq: int, number: int) -> bool:
        """Whether the log has a pulled closure of that seq on that stretch."""
        at = bisect_left(self._seqs, seq)
        return at < len(self._seqs) and (self._seqs[at], self._pages[at]) == (seq, number)

    def has_seen(self, seq: int) -> bool:
        return seq <= self._path.last_seq

    def pages_between(self, first: int, last: int) -> set[int]:
        return set(self._pages[bisect_left(self._seqs, first) : bisect_right(self._seqs, last)])

    def decide(self, page: Page, pulled: Pulled, standing: Standing) -> None:
        """Note that a closure has been weighed."""
        if standing != pulled.standing or pulled.stale or page.number in self._held_since_s:
            self._changed.add(page.number)
        pulled.standing = standing

    def doubt(self, page: Page) -> None:
        if any(map(self.current, runs_of(page))):
            self.doubted, page.reviewed = True, False
            self.unreviewed.add(page.number)

    def note_stuck(self, names: set[tuple[int, ...]]) -> None:
        """These own pulls wait for something that the map lacks, so a record of fewer closures is better."""
        for name in names - self._stuck:
            self._changed |= self.pages_between(*name[2:4])
        self._stuck = names

    def promote(self, page: Page, pulled: Pulled, closure: Closure | None = None) -> None:
        """Publish a closure as it was measured. Both owners then make its ends shared variables."""
        self._ends.disturb(page.number, pulled.near)
        self._post.drop(Says.FORCE, page, pulled.line)
        pulled.standing, pulled.near, self.pulled = Standing.PROMOTED, Load(pulled.near.pose), self.pulled - 1
        self._changed.add(page.number)
        self._publish_single(closure or self._logged(pulled.seq))

    def reconcile(self, news: Record) -> None:
        """Mend what a record from an earlier life has displaced."""
        for seq in [seq for seq in self._singles if news.first <= seq <= news.last]:
            if not self._is_single(seq):
                self._publish_single(self._logged(seq))
        for page in (self._book[number] for number in self.pages_between(news.first, news.last)):
            self._changed.add(page.number)
            self.unreviewed.add(page.number)
            for pulled in [member for run in runs_of(page) for member in run if self._is_single(member.seq)]:
                self.promote(page, pulled)

    def anchor(self, page: Page) -> tuple[int, int]:
        return self._robot, self._path.stretches[page.number].anchor

    def body(self, run: Run, parts: Sequence[edges.Part]) -> bytes:
        members, used = decided(run), accepted(run)
        rejected = np.array([member.standing == Standing.OUT for member in members])
        taken_s = self._path.taken_s(used[-1].seq) if used else 0.0
        return edges.encode_pull(np.array([member.seq for member in members]), rejected, parts, taken_s)

    def current(self, run: Run) -> Record | None:
        """The live record that says what the run has decided, if there is one."""
        members = decided(run)
        records = self._own.overlapping(Subject.EDGES, members[0].seq, members[-1].seq) if members else []
        if len(records) != 1 or any(member.stale for member in members):
            return None
        content = self._own.content(records[0])
        same = _seqs(content.covered) == [member.seq for member in members]
        out = [member.seq for member in members if member.standing == Standing.OUT]
        return records[0] if same and content.rejected.tolist() == out else None

    def publish_due(self, now_s: float, wait_s: float, reachable: Set[int], belief: Belief | None) -> float:
        """Publish runs that are complete or have waited long enough. Returns when to look again."""
        overdue = {number for number, since_s in self._held_since_s.items() if now_s >= since_s + wait_s}
        numbers, self._changed, self.unmapped = self._changed | self.unmapped | overdue, set(), set()
        for number in sorted(numbers):
            self._book.close(OPEN_PAGES)
            page, since_s = self._book[number], self._held_since_s.pop(number, now_s)
            for run in runs_of(page):
                if not decided(run) or self.current(run) or not self._adds_evidence(run):
                    continue
                talking = (m for m in run if m.standing == Standing.OPEN or m.rounds > 1)
                if number not in overdue and any(member.line.peer in reachable for member in talking):
                    self._held_since_s[number] = since_s
                else:
                    self._publish_run(page, run, belief)
        return min(self._held_since_s.values(), default=inf) + wait_s

    def publish(self, run: Run, body: bytes) -> None:
        members = decided(run)
        for member in members:
            member.stale = False
        if [r.body for r in self._own.overlapping(Subject.EDGES, members[0].seq, members[-1].seq)] != [body]:
            self._own.publish(Subject.EDGES, members[0].seq, members[-1].seq, body)

    def _publish_run(self, page: Page, run: Run, belief: Belief | None) -> None:
        group, members, anchor = self._group, accepted(run), self.anchor(page)
        parts = [edges.Part(anchor, np.empty(0, dtype=np.int64), np.empty((0, group.dim)))]
        if members:
            layout = Layout(group, self._robot, members)
            if layout.prefer(belief):
                self.unmapped.add(page.number)
                return
            turns = np.frombuffer(b"".join(member.turn for member in members), dtype=np.float32)
            turns = turns.reshape(-1, group.dim, group.dim)
            parts = Forces(group, members, layout).pulls(list(range(len(members))), anchor, turns)
        self.publish(run, self.body(run, parts))
        page.reviewed = False
        self.unreviewed.add(page.number)

    def _entered(self, page: Page, closure: Closure) -> Pulled:
        """The closure's entry, which an earlier life may have left."""
        noise = closure.sigma or noise_roots([closure], self._group.dof).ravel().tolist()
        measured = array("d", closure.value + noise).tobytes()
        named = measured, closure.pose, closure.peer, closure.peer_pose
        pulled = page.closure(closure.seq)
        if pulled is None or (pulled.measured, pulled.near.pose, pulled.line.peer, pulled.far.pose) != named:
            line = Line(closure.peer, closure.seq, Load(closure.peer_pose), version=1, confirmed=False)
            others = [other for other in page.closures if other is not pulled]
            pulled = Pulled(measured, Load(closure.pose), line, self._run_seq)
            page.closures = sorted([*others, pulled], key=lambda member: member.line.seq)
        pulled.run = self._run_seq
        return pulled

    def _logged(self, seq: int) -> Noisy:
        edge = self._read_log(seq, seq)[0]
        assert isinstance(edge, Noisy)
        return edge

    def _adds_evidence(self, run: Run) -> bool:
        """False while a record from before a lost disk covers more than the run has caught up with."""
        seqs = {member.seq for member in decided(run)}
        records = self._own.overlapping(Subject.EDGES, min(seqs), max(seqs))
        records = [record for record in records if name_of(record) not in self._stuck]
        return not seqs < {seq for record in records for seq in _seqs(self._own.content(record).covered)}

    def _is_single(self, seq: int) -> bool:
        records = [r for r in self._own.overlapping(Subject.EDGES, seq, seq) if r.first == r.last]
        return any((claim := self._own.content(r).claim) and claim.kind != Kind.PULL for r in records)

    def _publish_single(self, edge: Noisy) -> None:
        self._singles.add(edge.seq)
        taken_s, held = self._path.taken_s(edge.seq), self._own.overlapping(Subject.EDGES, edge.seq, edge.seq)
        if self._is_single(edge.seq):
            stated_s = self._own.content(held[0]).taken_s
            if held[0].body == edges.encode_single(self._group, self._robot, edge, stated_s):
                return
        body = edges.encode_single(self._group, self._robot, edge, taken_s)
        self._own.publish(Subject.EDGES, edge.seq, edge.seq, body)


def _seqs(covered: Ints) -> list[int]:
    return [seq for first, last in covered.tolist() for seq in range(first, last + 1)]
