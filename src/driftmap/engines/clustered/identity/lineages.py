"""Which log of a robot's stands, if its lives have shared two.

A robot that has lost its disk may be given a new drive under its old seqs. Out of range, or among strangers,
it can't know. So each life publishes *marks*, checksums of its log at seqs that any rival would choose too,
and names its parent. It also says where its log's time *breaks*. Two lives whose marks or breaks differ have
two logs. The later is *cast out*, with the lives that descend from it, and no belief uses what they made,
unless it rests on nothing but the log that they inherited. The verdict depends only on the records held.

The earlier is the one that first stored measurements in another robot's company, so a vehicle that has driven
alone displaces nobody. Its own clock says when that was, unless a neighbour saw otherwise: see
`identity/attester.py`. A running robot whose clock is seen to be behind *renounces* its log, and so does one
that is the later and alone can tell.

A rename *moves* lives to a new id. A backup may not know that the fleet has more of them, or has them under
another new id. Those lives then stay, and the copy is cast out instead.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice, pairwise
from math import inf

from driftmap.engines.base import LAST_LIFE_NOTE, Move
from driftmap.engines.clustered.wire import retained_records
from driftmap.engines.clustered.wire.drives import Drives
from driftmap.engines.clustered.wire.lineage import (
    CHAPTERS,
    KEPT_VERSIONS,
    MILESTONE,
    REDIRECT_SPANS,
    UNBROKEN_S,
    Attestation,
    Breaks,
    Chapter,
    author_of,
    is_authored,
    is_name_of,
    name_of,
)
from driftmap.engines.clustered.wire.states import LIFE_SPAN, State, life_of
from driftmap.engines.clustered.wire.topics import ATTESTATION_TOPIC, LINEAGE_TOPIC, STATE_TOPIC
from driftmap.model.messages import Change, Record

SPARED_NOTE = b"spared"
_UNSTATED = 2**62  # The first seq of a move by release 0.5.0, which no term follows.
Marks = dict[int, int]
Agrees = Callable[[int, int], bool | None]  # Whether a log has that mark. None if it is too short to say.


@dataclass(eq=False)
class Life:
    number: int
    chapters: dict[tuple[int, int], Marks] = field(default_factory=dict)  # By topic and span.
    samples: dict[int, Marks] = field(default_factory=dict)  # By span: the marks of release 0.3.
    inherited: int | None = None  # None in earlier releases.
    stored_s: int | None = None  # None too if it has added nothing to the log.
    parent: int | None = None
    renounced: set[int] = field(default_factory=set)
    move: Move | None = None  # Where those have gone.
    first_reading: tuple[int, int] | None = None  # As in a `Chapter`, like the next two.
    is_alone: bool = False
    joined_s: int | None = None
    not_before_s: float = -inf  # As in a `Attestation`, like the next.
    pins: set[int] = field(default_factory=set)
    trail: dict[int, int] = field(default_factory=dict)  # As far as it has been flooded.
    first_breaks: Breaks = field(default_factory=dict)
    state: State = field(default_factory=lambda: State({}))  # Its newest.

    @property
    def breaks(self) -> Breaks:
        return self.first_breaks | dict(self.state.breaks)

    def join(self, at_s: int | None) -> None:
        self.joined_s = min(filter(None, (at_s, self.joined_s)), default=None)

    def hear(self, state: State) -> None:
        self.state = max(state, self.state, key=lambda x: max(x.marks, default=-1))

    def lacks(self, breaks: Breaks) -> list[int]:
        """The seqs of those that what it stored can't have. Another second is allowed for rounding."""
        state, opening = self.state, self.opening
        if opening is None:
            return []
        stated, lacked = max(state.marks, default=-1), []
        for seq in (seq for seq in breaks if opening <= seq <= stated):
            later = [-UNBROKEN_S, UNBROKEN_S, *(by_s for at, by_s in state.breaks if at >= seq)]
            lacked += [seq] * (not min(later) - 1 <= breaks[seq] <= max(later) + 1)
        return lacked

    @property
    def marks(self) -> Marks:
        return {seq: checksum for _, some in sorted(self.chapters.items()) for seq, checksum in some.items()}

    @property
    def firm(self) -> Marks:
        """Those that no later record replaces. In earlier releases there were no others to go by."""
        wanted = (STATE_TOPIC,) if self.inherited is None else (LINEAGE_TOPIC, ATTESTATION_TOPIC)
        return dict(
            mark for (topic, _), some in self.chapters.items() if topic in wanted for mark in some.items()
        )

    @property
    def last(self) -> int:
        return max(self.marks, default=-1)

    @property
    def adds(self) -> bool:
        """To the log. One of an earlier release may have."""
        return self.inherited is None or self.stored_s is not None

    @property
    def opening(self) -> int | None:
        """The first seq that it stored, if it has said so."""
        return None if self.inherited is None or self.stored_s is None else self.inherited + 1


class Lineage:
    """The lives of one robot."""

    def __init__(self) -> None:
        self.lives: dict[int, Life] = {}
        self.staying: dict[int, int] = {}  # By mover that took too much: the seqs before this can't move.
        self.copied: dict[int, int] = {}  # By life: how many of its first measurements another id has.

    def renounced_by(self, life: Life) -> set[int]:
        staying = self.staying.get(life.number, 0)
        stay = (x for x in self.ancestry(life.parent) if x.opening is not None and x.opening < staying)
        youngest = next(stay, None) if staying else None
        return life.renounced.difference(
            x.number for x in self.ancestry(youngest.number if youngest else None)
        )

    def beginning(self, mover: Life) -> tuple[int, Marks]:
        """When the drive that it has moved began, and that drive's first marks, if it has any."""
        moved = mover.move.first if mover.move and mover.move.first != _UNSTATED else 0
        renounced = self.renounced_by(mover)
        for life in reversed(self.ancestry(mover.number)):
            if life.number in renounced and life.opening is not None:
                begun = {x: mark for x, mark in life.firm.items() if moved <= x < life.opening + MILESTONE}
                if begun:
                    return life.stored_s or 0, begun
        return 0, {}

    def reposts(self, mover: Life) -> Iterator[Life]:
        """Later lives that were given its drive again, or a beginning of it that has a reading.

        Two drives may stand at one dock with the same surveys and prior, but equal readings are no chance.
        """
        began_s, begun = self.beginning(mover)
        for life in self.lives.values() if begun else ():
            is_later = life.opening is not None and (life.stored_s or 0) > began_s
            has_reading = mover.first_reading in set(life.firm.items())
            last = life.last if has_reading else max(life.last, _first_step(begun))
            shown = {seq: mark for seq, mark in begun.items() if seq <= last}
            if is_later and (life.opening or 0) <= min(begun) and shown.items() <= life.firm.items():
                yield life

    def in_common(self, own: list[Life], count: int, outcasts: Container[Life]) -> int | None:
        """How many of the first measurements of those lives' log are by one that can't be cast out.

        Such a life went on beyond the `count` that the log has, or has an heir on another disk.
        """
        others = (x for x in self.lives.values() if x.adds and x not in own and x not in outcasts)
        needed = {elder for life in others for elder in self.ancestry(life.parent)}
        for life, held in _shares(own, count):
            if life in needed or (life.last >= held and life not in outcasts):
                return held
        return None

    def unmovable(self, mover: Life, arrivals_s: Mapping[Life, float]) -> int:
        """How many seqs must stay, whatever it says. A life goes with the first mover that has most of it."""
        bids = defaultdict[Life, list[tuple[int, float, int]]](list)
        for each, arrival_s in arrivals_s.items():
            for life, held in _shares(self.ancestry(each.number), 0):
                bids[life] += [(-held, arrival_s, each.number)] * (life.number in each.renounced)
        own = self.ancestry(mover.number)
        outbid = [held for life, held in _shares(own, 0) if bids[life] and min(bids[life])[2] != mover.number]
        count = (mover.inherited or 0) + 1
        return max([self.in_common(own[1:], count, self.outcasts(unheeded=mover)) or 0, *outbid])

    def ancestry(self, number: int | None) -> list[Life]:
        """That life, its parent, and so on."""
        found: list[Life] = []
        while number in self.lives and self.lives[number] not in found:
            found.append(self.lives[number])
            number = found[-1].parent
        return found

    def kin(self, number: int | None) -> set[Life]:
        """Those, and their children that added nothing, and so have no log of their own."""
        elders = self.ancestry(number)
        numbers = {life.number for life in elders}
        return {*elders, *(x for x in self.lives.values() if x.parent in numbers and not x.adds)}

    def claims(self, life: Life) -> Marks:
        """Its marks, and those of its ancestors' that are in what it inherited."""
        claims, limit = Marks(), inf
        for each in self.ancestry(life.number):
            claims = {seq: checksum for seq, checksum in each.firm.items() if seq <= limit} | claims
            limit = min(limit, -1 if each.inherited is None else each.inherited)
        return claims

    def outcasts(
        self, yielding: Container[Life] = (), dismissed: Iterable[int] = (), unheeded: Life | None = None
    ) -> set[Life]:
        """Those that are `yielding` cast out no other."""
        renouncing = (life for life in self.lives.values() if life.renounced and life is not unheeded)
        renounced = {*dismissed, *self.copied}.union(*map(self.renounced_by, renouncing))
        outcasts, standing, elders = set[Life](), Marks(), list[Life]()
        for life in sorted(self.lives.values(), key=self.seniority):
            claims = self.claims(life)
            is_off = any(_differ(life.trail, elder.trail) for elder in elders)
            differs = life not in yielding and (
                _differ(claims, standing) or breaks_with(life, elders) or is_off
            )
            is_out = (
                differs or life.number in renounced or not outcasts.isdisjoint(self.ancestry(life.parent))
            )
            if is_out and life.inherited is not None:
                outcasts.add(life)
            elif life not in yielding:
                standing = claims | standing
                elders.append(life)
        return outcasts

    def inherited(self, outcast: Life, outcasts: Container[Life]) -> int:
        """The last seq up to which its log is that of a life which stands, or −1."""
        for life, parent in pairwise(self.ancestry(outcast.number)):
            if parent not in outcasts:
                moves = (x.move for x in self.lives.values() if x.move and outcast.number in x.renounced)
                last = min([life.inherited or 0, *(move.first - 1 for move in moves)])
                marks = {seq: mark for seq, mark in outcast.marks.items() if seq <= last}
                return -1 if parent.inherited is None or _differ(marks, self.claims(parent)) else last
        return -1

    def unconfirmed(self, outcasts: Container[Life]) -> int:
        """How many lives began within their parent's, and share no mark with it from there on."""
        heirs = ((x, self.lives[x.parent]) for x in self.lives.values() if x.parent in self.lives)
        return sum(
            all(seq < (heir.opening or 0) for seq, _ in heir.marks.items() & parent.marks.items())
            for heir, parent in heirs
            if heir not in outcasts and _overlap(heir, parent)
        )

    def writer(self, agrees: Agrees) -> int | None:
        """The life that last added to a log of an earlier release, as far as marks can show."""
        writers = (x for x in self.lives.values() if x.marks and x.adds)
        whole = [life for life in writers if all(agrees(*mark) for mark in life.marks.items())]
        last = max(whole, key=lambda x: (x.opening or 0, x.stored_s or 0, x.last, x.number), default=None)
        return last.number if last else None

    def strays(self, number: int | None, rivals: list[Life]) -> Iterator[Life]:
        """Of that life and its ancestors, those that stored measurements where the rivals had theirs."""
        first_s = min(life.stored_s or -inf for life in rivals)
        for life in self.ancestry(number):
            differs = any(_differ(life.marks, self.claims(x)) for x in rivals) or breaks_with(life, rivals)
            # A rival's heir began on a copy of its running disk, and so is later by any clock.
            is_heir = not {*rivals}.isdisjoint(self.ancestry(life.parent))
            is_later = is_heir or (life.stored_s or -inf) > first_s
            if life not in rivals and life.stored_s is not None and (differs or is_later):
                yield life

    def seniority(self, life: Life) -> list[tuple[float, float, int]]:
        """A parent comes before its children."""
        elders = reversed(self.ancestry(life.number))
        return [
            (self.since_s(x), -inf if x.inherited is None else x.stored_s or inf, x.number) for x in elders
        ]

    def since_s(self, life: Life) -> float:
        """When the fleet came to have what it stored. A log that no known life began is an old release's."""
        if life.inherited is None or (life.inherited >= 0 and life.parent is None):
            return -inf
        if not life.is_alone:
            return max(life.stored_s or inf, life.not_before_s)
        heirs = (x for x in self.lives.values() if x.joined_s and life in self.ancestry(x.number))
        return min((x.joined_s or inf for x in heirs), default=inf)


class Lineages:
    """Every robot's."""

    def __init__(self, notes: Mapping[bytes, bytes]) -> None:
        self._of: dict[int, Lineage] = {}
        self._outcasts: dict[int, set[Life]] = {}  # By robot.
        self.drives = Drives()  # It is another object after each change.
        self.unconfirmed: dict[int, int] = {}  # By robot.
        self.upgraded: set[int] = set()  # The robots that made terms in an earlier release.
        self.spared = {
            retained_records.from_bytes(notes[key]) for key in notes if key.startswith(SPARED_NOTE)
        }
        self._unnoted: set[Record] = set()
        self._moving: set[int] = set()  # The robots that have been renamed.
        self._loners: list[tuple[int, Life]] = []
        self._beginners: list[tuple[int, Life]] = []
        self._ages: list[tuple[int, Life, int]] = []
        self._superseded: set[int] = set()
        self._is_last_life = LAST_LIFE_NOTE in notes

    def spare(self, change: Change) -> None:
        """Keeps the records that another life than their author has replaced, as that may be cast out."""
        removed = [record for record in change.removed if record.body and is_authored(record.topic)]
        renewed = {(author_of(record), record.topic) for record in change.added} if removed else ()
        new = {record for record in removed if (author_of(record), record.topic) not in renewed} - self.spared
        self.spared |= new
        self._unnoted |= new

    def take_loners(self) -> list[tuple[int, Life]]:
        """The robots and lives that it has since heard to have been alone."""
        loners, self._loners = self._loners, []
        return loners

    def take_beginners(self) -> list[tuple[int, Life]]:
        """The same for those that have begun to store."""
        beginners, self._beginners = self._beginners, []
        return beginners

    def take_ages(self) -> list[tuple[int, Life, int]]:
        """And for those that have said how old they are, with that `age_s`."""
        ages, self._ages = self._ages, []
        return ages

    def has_outcasts(self, robot: int) -> bool:
        return bool(self._outcasts.get(robot))

    def trusted_until(self, robot: int, wall_s: float) -> float:
        """Up to when that robot may trust a rival's start. Beyond its own time, only if most peers agree."""
        others = (lineage.lives.values() for other, lineage in self._of.items() if other != robot)
        starts = [max(some) for lives in others if (some := [x.stored_s for x in lives if x.stored_s])]
        return inf if 2 * sum(start_s <= wall_s for start_s in starts) > len(starts) else wall_s

    def knows(self, robot: int, names: Iterable[int]) -> bool:
        """Whether it has heard of the logs of all that robot's lives among those authors."""
        known = {name_of(robot, number) for number, life in self.of(robot).lives.items() if life.marks}
        return all(name in known or not is_name_of(robot, name) for name in names)

    def take_notes(self) -> dict[bytes, bytes | None]:
        """Spared records are not retained, so the archive must not keep them: a start would use them."""
        new, self._unnoted = self._unnoted, set()
        return {
            SPARED_NOTE + retained_records.span_of(x).to_bytes(7): retained_records.to_bytes(x) for x in new
        }

    def author(self, robot: int, life: int | None, seq: int) -> list[int]:
        """The name of whichever stored that seq in that life's log, if one is known to have."""
        elders = (x for x in self.of(robot).ancestry(life) if x.opening is not None and x.opening <= seq)
        return [name_of(robot, x.number) for x in islice(elders, 1)]

    def of(self, robot: int) -> Lineage:
        return self._of.get(robot) or self._of.setdefault(robot, Lineage())

    def apply(self, change: Change) -> None:
        robots = {robot for robot in map(self._read, change.added) if robot is not None}
        for robot in robots.union(self._judge_moves() if robots else ()):
            lineage = self.of(robot)
            is_old = any(x.inherited is None and x.state.marks for x in lineage.lives.values())
            (self.upgraded.add if is_old else self.upgraded.discard)(robot)
            is_judged = robot in self._outcasts or lineage.copied or len(lineage.lives) > 1
            if not (is_judged or any(life.renounced for life in lineage.lives.values())):
                continue
            outcasts = lineage.outcasts()
            self.unconfirmed[robot] = lineage.unconfirmed(outcasts)
            if outcasts or self._outcasts.get(robot):
                self._outcasts[robot] = outcasts
                self.drives = self.drives if (drives := self._drives()) == self.drives else drives
        if self._superseded - self.drives.judged != self.drives.superseded:
            self.drives = self._drives()

    def _judge_moves(self) -> set[int]:
        """Finds the moves that take too much. Returns the robots that any move concerns."""
        moves = [(r, x, x.move) for r in self._moving for x in self.of(r).lives.values() if x.move]
        robots = self._moving.union(move.new_id for *_, move in moves)
        for lineage in map(self.of, robots):
            lineage.staying, lineage.copied = {}, {}
        for _ in moves:  # A copy may have been moved again.
            is_found = False
            for robot, mover, move in sorted(moves, key=lambda each: (each[0], each[1].number)):
                old = self.of(robot)
                arrivals_s = {x: self._arrival_s(x, each) for r, x, each in moves if r == robot}
                copied = (old.copied.get(life.number, 0) for life in old.ancestry(mover.number))
                staying = max([old.unmovable(mover, arrivals_s), *copied])
                if staying > old.staying.get(mover.number, move.first):
                    old.staying[mover.number], is_found = staying, True
                    self.of(move.new_id).copied[mover.number] = staying - move.shift
            if not is_found:
                break
        for robot, mover, _ in moves:
            old = self.of(robot)
            old.copied |= {life.number: (mover.inherited or 0) + 1 for life in old.reposts(mover)}
        return robots

    def _arrival_s(self, mover: Life, move: Move) -> float:
        new = self.of(move.new_id)
        return new.since_s(new.lives[mover.number]) if mover.number in new.lives else inf

    def _drives(self) -> Drives:
        names, unnamed, moves, moved = set[int](), set[int](), dict[int, tuple[Move, ...]](), {}
        pinners = defaultdict[tuple[int, int], set[int | None]](set)
        judged, firsts, inherited = set[int](), dict[int, int](), dict[int, int]()
        for robot, outcasts in self._outcasts.items():
            movers = self._movers(robot)
            judged.update(name_of(robot, number) for x in outcasts if x.move for number in x.renounced)
            if openings := [life.opening for life in outcasts if life.opening is not None]:
                firsts[robot] = min(openings)
            if movers:
                moves[robot] = tuple(sorted({life.move for life in movers.values() if life.move}))
            for life in outcasts:
                names.add(name := name_of(robot, life.number))
                inherited[name] = -1 if self._is_last_life else self.of(robot).inherited(life, outcasts)
                if life.number in movers and (move := self._whole_move(movers[life.number])):
                    moved[name] = move
                if life.adds and life.number not in movers:
                    unnamed.add(robot)
                gone = (
                    movers[x.number].move for x in self.of(robot).ancestry(life.number) if x.number in movers
                )
                new_id = next((each.new_id for each in gone if each), None)
                for pose in life.pins:
                    pinners[robot, pose].add(new_id)
        renames = frozenset(self._superseded - judged), frozenset(judged), firsts, inherited
        return Drives(frozenset(names), moves, moved, frozenset(unnamed), dict(pinners), *renames)

    def _movers(self, robot: int) -> dict[int, Life]:
        """By life that has gone to a new id: the one that said so."""
        lives = sorted(self._outcasts.get(robot, ()), key=lambda life: life.number)
        return {number: life for life in lives if life.move for number in self.of(robot).renounced_by(life)}

    def _whole_move(self, mover: Life) -> Move | None:
        """With any later renames, unless the drive has no id just now. A mover signs the new id's log."""
        move = mover.move
        if not move or self.of(move.new_id).lives.get(mover.number) not in self._outcasts.get(
            move.new_id, ()
        ):
            return move
        next_mover = self._movers(move.new_id).get(mover.number)
        if not (then := next_mover and self._whole_move(next_mover)):
            return None
        first = max(move.first, then.first + move.shift)
        return Move(then.new_id, max(move.first_pose, then.first_pose), first, move.shift + then.shift)

    def _read(self, record: Record) -> int | None:
        """Returns the robot on which a verdict may have changed."""
        if record.topic == ATTESTATION_TOPIC and record.first < REDIRECT_SPANS:
            said = Attestation.from_bytes(record.body)
            life = self._life(said.robot, said.life)
            if said.mark:
                life.chapters[record.topic, said.mark[0]] = dict([said.mark])
            if said.state:
                life.hear(State.from_bytes(said.state))
            life.join(said.heard_s)
            life.not_before_s = max(life.not_before_s, said.not_before_s or -inf)
            self._ages += [(said.robot, life, said.age_s)] if said.age_s else []
            life.pins.update(said.pins)
            life.trail |= said.trail.digits() if said.trail else {}
            return said.robot
        if record.topic == LINEAGE_TOPIC:
            life, chapter = (
                self._life(record.owner, record.first // CHAPTERS),
                Chapter.from_bytes(record.body),
            )
            if chapter.inherited is not None:
                life.inherited, life.parent = chapter.inherited, chapter.parent
            self._beginners += [(record.owner, life)] * (life.stored_s is None and bool(chapter.stored_s))
            life.stored_s = life.stored_s if chapter.stored_s is None else chapter.stored_s
            life.renounced.update(chapter.renounced)
            old_move = Move(*chapter.old_move[:2], _UNSTATED, 0) if chapter.old_move else None
            life.move = chapter.move or old_move or life.move
            life.first_reading = chapter.first_reading or life.first_reading
            self._moving.update([record.owner] if life.move else [])
            self._superseded.update(chapter.supersedes)
            life.first_breaks |= chapter.breaks
            life.trail |= chapter.trail.digits() if chapter.trail else {}
            life.is_alone |= chapter.is_alone
            life.join(chapter.joined_s)
            self._loners += [(record.owner, life)] * chapter.is_alone
            marks = chapter.marks
        elif record.topic == STATE_TOPIC and record.first != LIFE_SPAN:
            life, state = self._life(record.owner, life_of(record.first)), State.from_bytes(record.body)
            life.samples[record.first], marks = (state.marks, {}) if state.is_sampled else ({}, state.marks)
            life.hear(state)
        else:
            return None
        life.chapters[record.topic, record.first] = marks
        if record.topic == LINEAGE_TOPIC or life.inherited is None or self._outcasts.get(record.owner):
            return record.owner
        return record.owner if self._is_contested(record.owner, life) else None

    def _is_contested(self, robot: int, life: Life) -> bool:
        """Whether another life has stored some of the seqs that it has."""
        return any(_overlap(life, other) for other in self.of(robot).lives.values() if other is not life)

    def _life(self, robot: int, number: int) -> Life:
        lives = self.of(robot).lives
        return lives.get(number) or lives.setdefault(number, Life(number))


def _first_step(begun: Marks) -> int:
    """A seq by which a drive with those first marks has made a step.

    Besides the kept versions it marks its first prior and its first step, which holders can't tell apart.
    """
    kept_versions = {first + kept_version for first in (0, min(begun)) for kept_version in KEPT_VERSIONS}
    firsts = [seq for seq in begun if seq not in kept_versions and seq % MILESTONE]
    return min((seq for seq in begun if firsts and seq > max(firsts)), default=max(begun))


def _shares(lives: Iterable[Life], count: int) -> Iterator[tuple[Life, int]]:
    """A log's lives, youngest first, each with how many measurements there are up to the end of its part."""
    for life in lives:
        if life.inherited is None:
            return
        yield life, count
        count = life.inherited + 1


def _overlap(one: Life, other: Life) -> bool:
    return (
        one.opening is not None
        and other.opening is not None
        and max(one.opening, other.opening) <= min(one.last, other.last)
    )


def breaks_with(life: Life, others: Iterable[Life]) -> bool:
    """Whether one has a break that the other lacks, and no later mark shows that only their times differ."""
    for other in others:
        seqs = [] if other is life else life.lacks(other.breaks) + other.lacks(life.breaks)
        if seqs and all(seq < max(seqs) for seq, _ in life.marks.items() & other.marks.items()):
            return True
    return False


def _differ(one: Marks, other: Marks) -> bool:
    return any(other.get(seq, checksum) != checksum for seq, checksum in one.items())
