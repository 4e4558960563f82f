"""Says which log this life has, and tells whether that is the one which the robot's other lives have shared.

See `identity/lineages.py`. A life marks the start of its log and of what it adds, where a rival would have
marks too, and the end of each term. The log itself says which lives wrote it, so no lost cache hides one.
"""

from collections.abc import Iterator, Sequence
from math import inf
from typing import NamedTuple

from driftmap.engines.base import Move, Setup
from driftmap.engines.clustered.identity.breaks import OF_PATH, BreakFinder, longest
from driftmap.engines.clustered.identity.checksums import Checksums, digit_of
from driftmap.engines.clustered.identity.lineages import Life, Lineage
from driftmap.engines.clustered.wire.drives import Drives
from driftmap.engines.clustered.wire.lineage import (
    CHAPTERS,
    KEPT_VERSIONS,
    MILESTONE,
    Breaks,
    Chapter,
    Trail,
    name_of,
)
from driftmap.engines.clustered.wire.states import State
from driftmap.engines.clustered.wire.topics import STATE_TOPIC
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Measurement, Odometry, PeerSighting, Sighting

RENAMER_NOTE = b"renamer"  # The life that has written this log under a new id, and met nobody.
_MILESTONES = 2  # In a state at most, and in the chapters. A witness may have missed one.
_MOST_DIGITS = 3600
Mark = tuple[int, int, bool]  # A seq, its checksum, and whether that is of a sample.


class Parting(NamedTuple):
    """Where a log leaves the one that stands."""

    first: int  # The first seq that the standing log doesn't have.
    lives: tuple[int, ...]  # Those that may have shared any from there on.
    latest: int | None = None  # If `first` is a guess: the last that it may be.


class Ahead(NamedTuple):
    """What other lives have said of seqs beyond the log."""

    marks: list[Mark]
    lives: list[Life]


class Marks:
    def __init__(self, setup: Setup, lineage: Lineage) -> None:
        self._life, self._lineage, self._read_log = setup.life, lineage, setup.read_log
        self._robot = setup.robot
        self._writers, self._renamer = setup.writers, int(setup.notes.get(RENAMER_NOTE, b"-1"))
        self.checksums = Checksums(setup.read_log, setup.notes)
        self.newest = State({})  # This life's newest mark, and its longest breaks by then.
        self._finder, self._longest, self._first_breaks = BreakFinder(setup.read_log, 0), Breaks(), Breaks()
        self._inherited = self._logged = -1
        self._digits = bytearray()  # Of the log's end, which no neighbour has been given.
        self._parent: int | None = None
        self._due, self._kinds = set[int](), {*OF_PATH}  # The first of each is marked too.
        self._stored_s: int | None = None
        self._chapters, self._renounced = 0, tuple[int, ...]()
        self.has_renounced = self._has_agreed = False
        self.trusted_until_s = (
            inf  # It yields to a rival that began after then, since its own clock is wrong.
        )
        self._move: Move | None = None
        self.supersedes: tuple[int, ...] = ()  # As in a `Chapter`.
        self._is_alone = False  # For the next chapter, like this:
        self._joined_s: int | None = None
        self._ahead: list[Mark] = []  # The standing marks that have yet to be checked, in order.
        self._checked: set[Mark] = set()
        self._is_current = False
        self._others: list[Life] = []  # That stand.
        self._cast_out_at: int | None = None
        self.addressed: dict[int, int] = {}  # By other life: it has addressed terms up to that seq, at least.

    def begin(self, inherited: int) -> None:
        """At the first step, with the last seq that was on the disk."""
        self._inherited = self._logged = inherited
        self._parent = self._writers[-1].life if self._writers else self._lineage.writer(self._agrees)
        self._due = {
            max(inherited, 0),
            *KEPT_VERSIONS,
            *(inherited + 1 + kept_version for kept_version in KEPT_VERSIONS),
        }
        self._due.update(
            _milestones(inherited, inherited + _MILESTONES * MILESTONE) if inherited >= 0 else ()
        )
        self._finder = BreakFinder(self._read_log, inherited + 1)

    def lost_chapters(self) -> Iterator[tuple[int, bytes]]:
        """After that: spans and bodies for the log's writers whose own word it doesn't hold."""
        for n, (first, number, stored_s) in enumerate(self._writers):
            last = min([self._logged, *(later.first - 1 for later in self._writers[n + 1 : n + 2])])
            seqs, life = (
                [first + x for x in KEPT_VERSIONS if first + x <= last],
                self._lineage.lives.get(number),
            )
            if life and life.opening is not None and life.last >= max(seqs, default=-1):
                continue
            begun = self._read_log(first, min(last, first + KEPT_VERSIONS[-1]))
            firsts = {type(m): m.seq for m in reversed(begun) if isinstance(m, OF_PATH)}.values()
            marks = {x: self.checksums.at(x) for x in sorted({*seqs, *firsts, last}) if x >= first}
            chapter = Chapter(marks, first - 1, int(stored_s), life.parent if life else None)
            chapter.parent = self._writers[n - 1].life if n else chapter.parent
            breaks = BreakFinder(self._read_log, first).among(begun)
            chapter.breaks = {seq: breaks[seq] for seq in firsts if seq in breaks}
            chapter.is_alone = number == self._renamer
            yield number * CHAPTERS, chapter.to_bytes()

    def measured(self, batch: Sequence[Measurement], taken_s: float) -> None:
        """After that."""
        self._logged = batch[-1].seq
        self._digits += self.checksums.digits_of(batch)
        self._stored_s = int(taken_s) if batch[0].seq == self._inherited + 1 else self._stored_s
        for m in batch if self._kinds else ():
            if type(m) in self._kinds:
                self._kinds.remove(type(m))
                self._due.add(m.seq)
        if breaks := self._finder.among(batch):
            self._first_breaks |= {seq: breaks[seq] for seq in self._due.intersection(breaks)}
            self._longest = longest(self._longest | breaks)
            self._is_current &= not any(life.lacks(breaks) for life in self._others)

    def note_solitude(self) -> None:
        """It has listened, and has never met another robot. That matters only to a log's first life."""
        this = self._lineage.lives.get(self._life)
        self._is_alone = self._inherited < 0 <= self._logged and not (this and this.is_alone)

    def note_company(self, wall_s: float) -> None:
        """It has caught up with other robots, and its log stands."""
        if any(life.is_alone and self._lineage.since_s(life) == inf for life in self._own()):
            self._joined_s = int(wall_s)

    @property
    def must_speak(self) -> bool:
        """Even if it has added nothing and shared nothing."""
        return bool(self.has_renounced or self._joined_s)

    def defend(self) -> Iterator[tuple[int, tuple[int, int]]]:
        """Against later rivals that holders can't tell from its log: lives, each with a mark to publish."""
        lineage = self._lineage
        if not (self._ahead and self._ahead[0][0] <= self._logged):
            return
        for rival in self._others:
            wrong = min((mark for mark in rival.marks.items() if self._agrees(*mark) is False), default=None)
            own = wrong and self._writer_of(wrong[0])
            if wrong and own and lineage.seniority(own) < lineage.seniority(rival):
                yield rival.number, wrong
                yield own.number, (wrong[0], self.checksums.at(wrong[0]))

    def _writer_of(self, seq: int) -> Life | None:
        writers = [x.life for x in self._writers if x.first <= seq] + [self._life] * (seq > self._inherited)
        life = self._lineage.lives.get(writers[-1]) if writers else None
        return life if life and life.opening is not None else None

    def kept(self, drives: Drives) -> int:
        """The last seq of a log that is cast out which still stands."""
        names = (name_of(self._robot, life.number) for life in self._own())
        return next((drives.inherited[name] for name in names if name in drives.inherited), -1)

    def descends_from(self, number: int) -> bool:
        return any(life.number == number for life in self._own())

    def rivals_start_s(self) -> int | None:
        """If holders have cast out its log for another: when that began, by its own robot's clock."""
        if self._lineage.outcasts().isdisjoint(self._own()):
            return None
        return min((x.stored_s for x in self._rivals(self._others) if x.stored_s), default=None)

    def is_known_to_differ(self, by: int | None) -> bool:
        """Whether every holder can tell which of its lives to cast out."""
        parting, outcasts = self.parting(by=by), {life.number for life in self._lineage.outcasts()}
        return bool(parting and parting.lives and outcasts.issuperset(parting.lives))

    def expire(self) -> None:
        """Another life's records have changed."""
        self._is_current = False

    def take_chapter(self) -> tuple[int, bytes] | None:
        """The span and body of what this life has yet to say."""
        self._mark_reposts()
        seqs = sorted(seq for seq in self._due if seq <= self._logged)
        if not (seqs or self._renounced or self._is_alone or self._joined_s):
            return None
        self._due.difference_update(seqs)
        chapter = Chapter(
            {seq: self.checksums.at(seq) for seq in seqs}, None, self._stored_s, move=self._move
        )
        if not self._chapters:
            chapter.inherited, chapter.parent = self._inherited, self._parent
            chapter.supersedes = self.supersedes
        chapter.first_reading = self._first_reading(self._move.first) if self._move else None
        chapter.renounced, chapter.breaks, self._first_breaks = self._renounced, self._first_breaks, {}
        if (
            0 <= self._inherited < max(seqs, default=-1)
            and min(seqs) <= self._inherited + 1 + KEPT_VERSIONS[2]
        ):
            begun = self._read_log(
                self._inherited + 1, min(self._logged, self._inherited + 1 + KEPT_VERSIONS[2])
            )
            chapter.trail = Trail.of(self._inherited + 1, [*map(digit_of, begun)])
        chapter.is_alone, chapter.joined_s = self._is_alone, self._joined_s
        self._is_alone, self._joined_s, self._is_current = False, None, False
        self._stored_s, self._renounced, self._chapters = None, (), self._chapters + 1
        return self._life * CHAPTERS + self._chapters, chapter.to_bytes()

    def _mark_reposts(self) -> None:
        """If it has been given a drive that has gone to another id, it marks the seqs that that one did."""
        lineage = self._lineage
        this = lineage.lives.get(self._life)
        for mover in (life for life in lineage.lives.values() if life.move):
            begun = lineage.beginning(mover)[1] | dict(filter(None, [mover.first_reading]))
            if all(seq > self._inherited and self._agrees(seq, x) is not False for seq, x in begun.items()):
                self._due |= begun.keys() - (this.firm if this else ())

    def _first_reading(self, first: int) -> tuple[int, int] | None:
        """From that seq on: the mark at the first step that moves, or the first sight of anything."""
        for m in self._read_log(first, min(first + KEPT_VERSIONS[-1], self._logged)):
            if isinstance(m, Sighting | PeerSighting | Closure) or (
                isinstance(m, Odometry) and any(m.value[:2])
            ):
                return m.seq, self.checksums.at(m.seq)
        return None

    def renew(self, last: int) -> bool:
        """This life has addressed terms up to that seq. Returns whether that is new."""
        if is_new := last > (before := max(self.newest.marks, default=-1)):
            seqs = *_milestones(max(before, self._inherited), last)[-_MILESTONES:], last
            self.newest = State(
                {seq: self.checksums.at(seq) for seq in seqs}, breaks=(*self._longest.items(),)
            )
        return is_new

    def take_trail(self) -> Trail:
        """Of its newest, as many as fit a letter."""
        digits, self._digits = self._digits[-_MOST_DIGITS:], bytearray()
        return Trail.of(self._logged + 1 - len(digits), digits)

    def _off_trail(self, life: Life) -> list[int]:
        """The step or start with which the log has left that life's trail."""
        seqs = (seq for seq in sorted(life.trail) if seq <= self._logged)
        for seq in (x for x in seqs if digit_of(self._read_log(x, x)[0]) != life.trail[x]):
            before = reversed(self._read_log(max(seq - 16, min(life.trail)), seq))
            return [next((m.seq for m in before if isinstance(m, OF_PATH)), seq)]
        return []

    def differs_by(self) -> int | None:
        """A seq by which the log is known to differ from the one that stands."""
        if not self._is_current:
            others = self._others = [x for x in self._standing() if x.number != self._life]
            self._ahead = sorted({mark for life in others for mark in _marks_of(life)} - self._checked)
            self.addressed = {x.number: seq for x in others if (seq := _addressed_by(x)) >= 0}
            self._is_current = True
            found = [*(life.opening or 0 for life in self._own_outcasts()), *self._wrong_breaks(others)]
            self._cast_out_at = min(found, default=None)
        while self._ahead and self._ahead[0][0] <= self._logged:
            if not self.checksums.has(*self._ahead[0]):
                return self._ahead[0][0]
            self._checked.add(mark := self._ahead.pop(0))
            if 0 <= self._inherited < mark[0] and not (self._ahead or self._has_agreed):
                self._due, self._has_agreed = self._due | {mark[0]}, True  # So that holders see that too.
        return self._cast_out_at

    @property
    def ahead(self) -> Ahead | None:
        """As of `differs_by`."""
        return Ahead(self._ahead.copy(), self._others) if self._ahead else None

    @property
    def unconfirmed(self) -> int:
        """How many of its last measurements another life has stored too, with no mark to compare them."""
        if not self._ahead:
            return 0
        rivals = {life for x in self._rivals(self._others) for life in self._lineage.ancestry(x.number)}
        openings = [x.opening for x in self._own() if x not in rivals and x.opening is not None]
        agreed = [seq + 1 for life in rivals for seq in life.marks if seq <= self._logged]
        return self._logged + 1 - max([min([*openings, self._logged + 1]), *agreed])

    def first_wrong(self, ahead: Ahead, more: Sequence[Measurement]) -> int | None:
        """A seq by which the log would differ, with these added. It may be called from any thread."""
        due = [mark for mark in ahead.marks if more[0].seq <= mark[0] <= more[-1].seq]
        longer, breaks = self.checksums.extended(more), BreakFinder(self._read_log, more[0].seq).among(more)
        lacked = (seq for life in ahead.lives for seq in life.lacks(breaks) if not due or seq > due[-1][0])
        return next((mark[0] for mark in due if not longer.has(*mark)), min(lacked, default=None))

    def renounce(self, parting: Parting | None, move: Move | None = None) -> None:
        """The next chapter tells every robot to cast out what this log has shared."""
        gone = (x for x in self._lineage.lives.values() if parting and x.renounced & {*parting.lives})
        for earlier in (x.move.new_id for x in gone if move and x.move and x.move.new_id != move.new_id):
            raise InputError(f"this drive has the id {earlier} already, and would count twice under another")
        self.has_renounced, self._move = True, move
        self._renounced = tuple(sorted({self._life, *(parting.lives if parting else ())}))

    def parting(self, first: int | None = None, by: int | None = None) -> Parting | None:
        """Of a log that has left, so that even a life whose marks lie beyond its end is a rival.

        None if nothing shows where. The shared evidence may show that it has left `by` some seq.
        """
        own, latest = self._own(), None
        if copied := self.copied:
            oldest = max(n for n, life in enumerate(own) if self._lineage.copied.get(life.number))
            return Parting(min(copied, self._logged + 1), tuple(life.number for life in own[: oldest + 1]))
        if first is not None and first < (common := self._in_common(by is None)):
            raise InputError(
                f"the seqs before {common} must stay with the old id, since the fleet has more that rests on"
                f" them. Give --from {common} or later"
            )
        rivals = self._rivals(self._standing())
        if not (rivals or self._own_outcasts()) and first is None and by is None:
            outcasts = self._lineage.outcasts()  # It may make room for one of those.
            rivals = [x for x in outcasts if any(self._agrees(*mark) is False for mark in _marks_of(x))]
        # Another disk has taken these to a new id, and this one is a copy of it.
        gone = {number for life in self._lineage.lives.values() if life.move for number in life.renounced}
        rivals += self._rivals([life for life in own[1:] if life.number in gone])
        strays = {*self._lineage.strays(own[0].number, rivals)} if own and rivals else set()
        strays |= self._own_outcasts().difference(rivals)
        wrong = [mark[0] for life in rivals for mark in _marks_of(life) if self._agrees(*mark) is False]
        wrong += (broken := self._wrong_breaks(rivals))
        wrong += (off := {seq: life for life in rivals for seq in self._off_trail(life)})
        if by is not None:
            strays |= {x for x in own if x not in rivals and x.opening is not None and x.last >= by}
            wrong.append(by)
            first = by if first is None and not strays and by == min(wrong) else first
        if first is not None and first > min(wrong, default=first):
            raise InputError(
                f"the new drive had begun by seq {min(wrong)}, and what came before seq {first} would count"
                " under neither id. Give a lower --from, or none"
            )
        if first is None:
            if not (rivals or strays):
                return None
            claims = (mark for life in rivals for mark in (self._lineage.claims(life) | life.marks).items())
            agreed = max((seq for seq, checksum in claims if self._agrees(seq, checksum)), default=-1)
            kept = [life.last for life in own if life not in strays]
            first = min((x.opening for x in strays if x.opening is not None), default=max([-1, *kept]) + 1)
            # Equal steps are no chance: so far, it was the old log that was posted again.
            if any(
                isinstance(m, Odometry) for m in self._read_log(first, min(agreed, first + KEPT_VERSIONS[-1]))
            ):
                first = min(wrong) if min(wrong, default=None) in broken else agreed + 1
            is_traced = any(life.trail.keys() >= {*range(first, seq)} for seq, life in off.items())
            first = min(wrong) if is_traced else min([first, *wrong])
            opening = (m for m in self._read_log(first, first + KEPT_VERSIONS[2]) if isinstance(m, OF_PATH))
            if 0 < first < min(wrong, default=0) and isinstance(next(opening, None), Odometry):
                latest = min(wrong)
        shared = (x for x in own if x not in rivals and x.opening is not None and x.last >= first)
        return Parting(first, tuple(life.number for life in shared), latest)

    @property
    def copied(self) -> int:
        """How many measurements at the log's start the fleet has under another id."""
        return max((self._lineage.copied.get(life.number, 0) for life in self._own()), default=0)

    def _in_common(self, fits: bool) -> int:
        """How many measurements at the log's start are by lives that can't be cast out without a loss.

        Nor is anything of an earlier release cast out, which matters if the log `fits` the evidence.
        """
        lineage, own = self._lineage, self._own()
        if (count := lineage.in_common(own, self._logged + 1, lineage.outcasts())) is not None:
            return count
        count = min([self._logged, *(life.inherited for life in own if life.inherited is not None)]) + 1
        old = (mark for life in lineage.lives.values() if life.inherited is None for mark in _marks_of(life))
        return count if fits and all(self._agrees(*mark) for mark in old if mark[0] < count) else 0

    def _own(self) -> list[Life]:
        """This life and its ancestors."""
        return self._lineage.ancestry(self._youngest)

    @property
    def _youngest(self) -> int | None:
        return self._life if self._chapters else self._parent

    def _own_outcasts(self) -> set[Life]:
        return self._lineage.outcasts(self._lineage.kin(self._youngest)).intersection(self._own())

    def _standing(self) -> list[Life]:
        """The lives with which its log has to agree."""
        lineage = self._lineage
        dismissed = [x.number for x in lineage.outcasts() if (x.stored_s or -inf) <= self.trusted_until_s]
        outcasts = lineage.outcasts(lineage.kin(self._youngest), dismissed)
        return [life for life in lineage.lives.values() if life not in outcasts]

    def _rivals(self, lives: list[Life]) -> list[Life]:
        return [life for life in lives if not all(self._agrees(*mark) for mark in _marks_of(life))]

    def _wrong_breaks(self, others: list[Life]) -> list[int]:
        """The log's that those lack. Where a later mark agrees, it marks that seq too, for the holders."""
        breaks, wrong = self._first_breaks | self._longest, []
        for life in self._own():
            breaks |= life.breaks
        for life, seq in ((x, seq) for x in others for seq in x.lacks(breaks)):
            if agreed := [at for at, mark in life.marks.items() if at >= seq and self._agrees(at, mark)]:
                self._due |= {max(agreed)}.difference(*(own.marks for own in self._own() if own is not life))
            else:
                wrong.append(seq)
        return wrong

    def _agrees(self, seq: int, checksum: int, is_sampled: bool = False) -> bool | None:
        return self.checksums.has(seq, checksum, is_sampled) if seq <= self._logged else None


def _milestones(after: int, last: int) -> range:
    return range((max(after, 0) // MILESTONE + 1) * MILESTONE, last + 1, MILESTONE)


def _marks_of(life: Life) -> list[Mark]:
    samples = [(*mark, True) for some in life.samples.values() for mark in some.items()]
    return [*((*mark, False) for mark in life.marks.items()), *samples]


def _addressed_by(life: Life) -> int:
    stated = [some for (topic, _), some in life.chapters.items() if topic == STATE_TOPIC]
    return max((seq for some in (*stated, *life.samples.values()) for seq in some), default=-1)
