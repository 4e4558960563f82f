"""The closures' part in a review: each run's record as the belief would have it, and second thoughts."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Set
from functools import partial

import numpy as np

from driftmap.engines.clustered.closures.book import Book, Page, Pulled, Standing
from driftmap.engines.clustered.closures.edge_records import EdgeRecords, Run, accepted, decided, runs_of
from driftmap.engines.clustered.closures.ends import Ends
from driftmap.engines.clustered.closures.forces import Forces
from driftmap.engines.clustered.closures.layout import Layout
from driftmap.engines.clustered.closures.puller import gate
from driftmap.engines.clustered.closures.reach import MARGIN_POSES
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.wire.contents import name_of
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Kind, PoseKey
from driftmap.model.arrays import Floats
from driftmap.model.messages import Record

_PAGES_AT_ONCE = 16
_PAGES_IN_TURN = 1  # Looked at again in each review for no reason, in case the map has changed its mind.
_KEEN_PAGES = 4
_MAX_PIN_YIELD = 0.5
_MAX_REVISIONS = 6  # On the same evidence. Pulls that overshoot for that long are too many for their place.

Draft = tuple[Record, bytes, Callable[[], None]]  # A live record, its new body, and how to publish that.


class Recheck:
    def __init__(self, ledger: Ledger, book: Book, ends: Ends, records: EdgeRecords) -> None:
        self._ledger, self._group, self._book = ledger, ledger.group, book
        self._ends, self._records = ends, records
        self._turn, self._noise_scale, self._measurements = 0, 1.0, 0
        self._revisions: Counter[tuple[int, ...]] = Counter()
        self._lacking: dict[int, int] = {}  # By seq: the peer, of whose end the belief lacks something.
        self._keen: dict[int, None] = {}  # Pages with pulls that follow more than their own stretch's shape.

    def drafts(self, belief: Belief, moved: Set[int], paused: bool) -> Iterator[Draft]:
        """For the pages that have changed, and those of the stretches whose shape has `moved`."""
        if self._measurements != self._ledger.measurements:
            self._measurements, self._revisions = self._ledger.measurements, Counter()
        waiting = {c.name for c in belief.waiting if c.kind == Kind.PULL and c.name[0] == self._ledger.robot}
        self._records.note_stuck(waiting if paused else set())
        doubted = moved | {number for name in waiting for number in self._records.pages_between(*name[2:4])}
        numbers, self._lacking = sorted(self._chosen(belief, doubted)), {}
        for start in range(0, len(numbers), _PAGES_AT_ONCE):
            self._book.close()
            pages = [self._book[number] for number in numbers[start : start + _PAGES_AT_ONCE]]
            yield from self._drafts(pages, belief, 0 if paused else MARGIN_POSES)

    def promote_all(self, number: int) -> None:
        page = self._book[number]
        for pulled in accepted(page.closures):
            self._records.promote(page, pulled)

    def pulling(self) -> list[int]:
        """The stretches that have closures pulled."""
        return [page.number for page in self._book.read_all() if accepted(page.closures)]

    def promote_stranded(self, reachable: Set[int]) -> None:
        """A pull would wait for what a peer that has gone never sent, and its whole run with it."""
        for seq in [seq for seq, peer in self._lacking.items() if peer not in reachable]:
            del self._lacking[seq]
            page, pulled = self._records.find(seq)
            if page and pulled and pulled.standing == Standing.IN:
                self._records.promote(page, pulled)

    def _chosen(self, belief: Belief, doubted: Set[int]) -> set[int]:
        records, every = self._records, self._book.numbers
        keen = list(self._keen)[:_KEEN_PAGES]
        chosen, records.unreviewed = records.unreviewed | doubted | set(keen), set()
        for number in keen:
            del self._keen[number]
        if belief.noise_scale > 1.1 * self._noise_scale:  # The gate has widened.
            self._noise_scale, chosen = belief.noise_scale, set(every)
        self._turn += _PAGES_IN_TURN
        chosen.update(every[(self._turn + i) % len(every)] for i in range(_PAGES_IN_TURN) if every)
        return {number for number in chosen if number in self._book}

    def _drafts(self, pages: list[Page], belief: Belief, ahead: int) -> Iterator[Draft]:
        for page in pages:
            page.reviewed = True
        entries = [
            (page, m) for page in pages for run in runs_of(page) for m in run if m.near.end and m.far.end
        ]
        if not entries:
            return
        layout, places = Layout(self._group, self._ledger.robot, [m for _, m in entries]), {}
        for i, (page, pulled) in enumerate(entries):
            frames = layout.frames(i, belief)
            if len(frames) == 1 and None not in frames:
                places[pulled] = i
            elif pulled.standing == Standing.IN and len(frames - {None}) > 1:
                self._records.promote(page, pulled)  # It leans on a hinge, so its pull would wait for ever.
            elif pulled.standing != Standing.OUT:
                self._wait_or_promote(page, pulled, i, layout, belief, ahead)
        if not places:
            return
        layout.believe(list(places.values()), belief)
        forces = Forces(self._group, [m for _, m in entries], layout)
        for pulled, i in places.items():
            self._judge_again(*entries[i], forces.misfits[i] / gate(self._group, belief), layout.overlap[i])
            if pulled.standing == Standing.IN and layout.needs_belief(i):
                self._keen[entries[i][0].number] = None
                self._weigh_again(*entries[i])
        self._thin_crowds(entries, layout, forces.pin_yields)
        for page, run in [(each, run) for each in pages for run in runs_of(each)]:
            chosen, anchor = [places.get(member, -1) for member in accepted(run)], self._records.anchor(page)
            if min(chosen, default=-1) < 0 or not (old := self._records.current(run)):
                continue
            if {belief.frame_of(layout.keys(i)[0]) for i in chosen} == {belief.frame_of(anchor)}:
                axes = self._group.rotation(belief.poses([anchor])[0])
                turns = axes.T @ self._group.rotation(forces.poses[0::2][chosen])
                body = self._records.body(run, forces.pulls(chosen, anchor, turns))
                yield old, body, partial(self._revise, page.number, old, body)

    def _thin_crowds(self, entries: list[tuple[Page, Pulled]], layout: Layout, pin_yields: Floats) -> None:
        """Each revision of the pulls on a pin overshoots by the sum of their yields there."""
        crowds: defaultdict[PoseKey, list[int]] = defaultdict(list)
        for i in np.flatnonzero(pin_yields > _MAX_PIN_YIELD / 100).tolist():
            for pin in layout.pin_keys(i) if entries[i][1].standing == Standing.IN else ():
                crowds[pin].append(i)
        for i in sorted(
            {i for crowd in crowds.values() if pin_yields[crowd].sum() > _MAX_PIN_YIELD for i in crowd}
        ):
            self._records.promote(*entries[i])

    def _wait_or_promote(
        self, page: Page, pulled: Pulled, i: int, layout: Layout, belief: Belief, ahead: int
    ) -> None:
        """Promote it if an end leans on a landmark whose sightings were all rejected afterwards."""
        for row, load in enumerate((pulled.near, pulled.far), 2 * i):
            lost = None in map(belief.frame_of, layout.ends[row].landmarks.tolist())
            if lost and self._ledger.reaches(layout.robots[row], load.pose + ahead):
                self._records.promote(page, pulled)
                return
        self._lacking[pulled.seq], page.reviewed = pulled.line.peer, False
        self._records.unreviewed.add(page.number)

    def _judge_again(self, page: Page, pulled: Pulled, gates: float, overlap: bool) -> None:
        """Where the map is firmly at odds with the two ends themselves, the judge decides."""
        if pulled.standing == Standing.OPEN or (gates < 1) == (pulled.standing == Standing.IN):
            return
        if overlap and pulled.standing == Standing.IN and gates > 2:
            self._records.promote(page, pulled)
        else:
            self._weigh_again(page, pulled)

    def _weigh_again(self, page: Page, pulled: Pulled) -> None:
        pulled.unweighed = True
        self._ends.news.add(page.number)

    def _revise(self, number: int, old: Record, body: bytes) -> None:
        page = self._book[number]
        run: Run | None = next((run for run in runs_of(page) if self._records.current(run) == old), None)
        self._revisions[name_of(old)] += 1
        if self._revisions[name_of(old)] > _MAX_REVISIONS:
            self.promote_all(number)
        elif run and decided(run):
            self._records.publish(run, body)
            self._records.unreviewed.add(number)
