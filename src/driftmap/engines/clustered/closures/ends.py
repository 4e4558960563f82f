"""A pose's owner's side of pulled closures: it describes the pose, and bears the closure's force."""

from collections import defaultdict
from collections.abc import Container

import numpy as np

from driftmap.engines.clustered.closures.book import Book, Line, Load, Page, Pulled, Standing
from driftmap.engines.clustered.closures.forces import drift
from driftmap.engines.clustered.closures.post import Post
from driftmap.engines.clustered.closures.reach import Reaches, span
from driftmap.engines.clustered.closures.roll import Roll
from driftmap.engines.clustered.closures.window import FAINT, Windows, is_complete, neighbours, steps_to
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.path.store import Stretch
from driftmap.engines.clustered.path.tiler import Tiler
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.letters import Item, Says
from driftmap.graph.belief import Belief
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP

_MAX_EARLY = 20_000
_WINDOWS_AT_ONCE = 16  # After a long partition there are hundreds, and queries must get a turn.
OPEN_PAGES = 32
# How far the shifts told to one owner may be out of date, singly or summed, in the poses' own sigmas.
_SHIFT_TOLERANCE = 0.2
PIN_KEENNESS = 5.0  # Tolerances are this much finer next to a pin, which may have the whole map on its lever.


class Ends:
    def __init__(self, tiler: Tiler, ledger: Ledger, book: Book, post: Post) -> None:
        self.news: set[int] = set()  # Pages on which own closures have news.
        self._tiler, self._path, self._dof = tiler, tiler.path, tiler.group.dof
        self._pins, self._pins_seen, self._book, self._post = ledger.pins, 0, book, post
        self._robot, self.roll = ledger.robot, Roll(ledger)
        self._early: dict[tuple[int, int], Item] = {}  # On poses that the path doesn't have yet.
        self._last_pose = -1
        self._undescribed: set[int] = set()  # Stretches, by number, with ends to describe,
        self._disturbed: set[int] = set()  # with forces that have changed,
        self._provisional: dict[int, int] = {}  # and with ends that felt where the path then stopped.
        self._sample_moves: dict[int, bytes] = {}  # The poses that a snapshot reports, and their moves.

    @property
    def busy(self) -> bool:
        return bool(self._undescribed or self._disturbed)

    @property
    def is_disturbed(self) -> bool:
        return bool(self._disturbed)

    def take_up(self, page: Page) -> None:
        """A page has new loads, or is from an earlier life."""
        for load in page.loads:
            if load.end is None:
                self._undescribed.add(page.number)
            elif load.path_end >= 0:
                self._provisional[page.number] = min(load.path_end, self._provisional.get(page.number, 2**63))

    def enrol(self, page: Page, guest: Line) -> None:
        self._post.enrol(Says.END, page, guest)
        self.roll.add(guest.peer, guest.seq, page.number)

    def read(self, sender: int, item: Item) -> None:
        if (stretch := self._path.stretch_of(item.pose)) is None:
            known = self._early.get((sender, item.number))
            if item.version > known.version if known else len(self._early) < _MAX_EARLY:
                self._early[sender, item.number] = item
            return
        page = self._book[stretch.number]
        guest = page.guest(sender, item.number)
        if guest and guest.load.pose != item.pose:  # Its owner has lost its log, and been given another.
            self.disturb(page.number, guest.load)
            page.guests.remove(guest)
        if guest is None or guest.load.pose != item.pose:
            page.guests.append(guest := Line(sender, item.number, Load(item.pose)))
            self.enrol(page, guest)
            self._undescribed.add(page.number)
        load = guest.load
        guest.end_known = load.end is not None and item.echo >> 16 == load.end_tag
        if self._post.hear(Says.END, page, guest, item):
            self._post.answer(Says.END, page, guest)
            if item.vector != load.force:
                load.force = item.vector
                self.disturb(page.number, load)

    def describe(self, paused: bool) -> bool:
        """Describe ends once the path has gone far enough past them, or has stopped. True if more are due."""
        path = self._path
        if path.stretches and path.stretches[-1].last != self._last_pose:
            self._last_pose, early, self._early = path.stretches[-1].last, self._early, {}
            for (sender, _), item in early.items():
                self.read(sender, item)
        for number, last_pose in list(self._provisional.items()):
            if last_pose < self._last_pose and (paused or number + 2 < len(path.stretches)):
                self._undescribed.add(number)
        self._follow_pins()
        due = [n for n in sorted(self._undescribed) if paused or is_complete(path, path.stretches[n])]
        for number in due[:_WINDOWS_AT_ONCE]:
            self._describe(path.stretches[number], self._book[number])
        return len(due) > _WINDOWS_AT_ONCE

    def disturb(self, number: int, load: Load | None = None) -> None:
        """The force of that load has changed, or of any on that page."""
        if load and not load.reach:
            return
        near = neighbours(self._path, self._path.stretches[number])
        if load:
            first, last = span(self._dof, load)
            near = [s for s in near if s.first_place <= last and first <= s.first_place + s.steps]
        self._disturbed.update(other.number for other in near)

    def balance(self) -> None:
        """Tell each closure what the others do to its end, where it has that too far wrong."""
        for number in sorted(self._disturbed):
            self._book.close(OPEN_PAGES)
            self._balance(self._path.stretches[number])
        self._disturbed.clear()

    def moves(self, belief: Belief, stretch: Stretch, poses: Ints) -> Floats:
        """How far the pulled closures in the belief's evidence move some poses of a stretch."""
        absent, affected = self.roll.absent(belief)
        kept, ids = self._sample_moves.get(stretch.number, b""), poses.tobytes()
        same = len(kept) == len(ids) + 4 * self._dof * len(poses) and kept.startswith(ids)
        if same and stretch.number not in self._disturbed and stretch.number not in affected:
            return np.frombuffer(kept, np.float32, offset=len(ids)).reshape(-1, self._dof).astype(np.float64)
        self._book.close(OPEN_PAGES)
        if not (loads := self._loads_near(stretch, absent)):
            return np.zeros((len(poses), self._dof))
        return Reaches(self._dof, loads).moves(stretch.first_place + steps_to(self._path, stretch, poses))

    def _loads_near(self, stretch: Stretch, absent: Container[tuple[int, int]] = ()) -> list[Load]:
        """Those that can bear a force, the stretch's own first."""
        numbers = [stretch.number, *(s.number for s in neighbours(self._path, stretch) if s is not stretch)]
        loads = []
        for page in (self._book[number] for number in numbers if number in self._book):
            loads += [p.near for p in page.closures if p.near.reach and (self._robot, p.seq) not in absent]
            loads += [g.load for g in page.guests if g.load.reach and (g.peer, g.seq) not in absent]
        return loads

    def _follow_pins(self) -> None:
        """An end that a new pin holds must be described anew, so that its closure pulls on the pin."""
        pins, self._pins_seen = self._pins.history[self._pins_seen :], len(self._pins.history)
        for pin in dict.fromkeys(pins):
            if not (stretch := self._path.stretch_of(pin)):
                continue
            self._book.close(OPEN_PAGES)
            place = stretch.first_place + int(steps_to(self._path, stretch, np.array([pin]))[0])
            for page in (
                self._book[s.number] for s in neighbours(self._path, stretch) if s.number in self._book
            ):
                self._let_go(page)
                if loads := [load for load in page.loads if load.end and load.reach]:
                    for i in np.flatnonzero(Reaches(self._dof, loads).correlations(place) > FAINT):
                        loads[i].path_end = 0
                        self._undescribed.add(page.number)

    def _let_go(self, page: Page) -> None:
        """A promoted closure acts through the shared graph, so its end must not bear it as well."""
        for guest in page.guests:
            load = guest.load
            if (guest.peer, guest.seq) in self._pins.promoted and (load.reach or load.end is None):
                self.disturb(page.number, load)
                load.end, load.reach, load.path_end, guest.end_known = b"", b"", -1, False
                self._post.change(Says.END, page, guest)

    def _describe(self, stretch: Stretch, page: Page) -> None:
        self._undescribed.discard(page.number)
        self._provisional.pop(page.number, None)
        self._let_go(page)
        own = [p for p in page.closures if p.standing != Standing.PROMOTED and self._is_due(p.near)]
        guests = [guest for guest in page.guests if self._is_due(guest.load)]
        poses = [*(p.near.pose for p in own), *(g.load.pose for g in guests), *[stretch.anchor] * bool(own)]
        if poses:
            first, last = steps_to(self._path, stretch, np.array([min(poses), max(poses)])).tolist()
            windows = Windows(self._tiler, self._pins.poses, stretch, first, min(last, stretch.steps))
            for pulled in own:
                self._describe_own(windows, stretch, pulled)
            for guest in guests:
                self.disturb(page.number, guest.load)  # It may have reached further before.
                if windows.describe(guest.load):
                    guest.end_known = False
                    self._post.change(Says.END, page, guest, insist=True)
                self.disturb(page.number, guest.load)
        self.take_up(page)

    def _describe_own(self, windows: Windows, stretch: Stretch, pulled: Pulled) -> None:
        self.disturb(stretch.number, pulled.near)
        if windows.describe(pulled.near):
            pulled.unweighed, pulled.stale = True, pulled.standing == Standing.IN
            self.news.add(stretch.number)
        if pulled.near.end:
            pulled.turn = windows.narrow.turn(stretch.anchor, pulled.near.pose).astype(np.float32).tobytes()
        self.disturb(stretch.number, pulled.near)

    def _is_due(self, load: Load) -> bool:
        return load.end is None or 0 <= load.path_end < self._last_pose

    def _balance(self, stretch: Stretch) -> None:
        self._sample_moves.pop(stretch.number, None)
        if not (loads := self._loads_near(stretch)):
            return
        reaches = Reaches(self._dof, loads)
        if stretch.last - stretch.anchor == stretch.steps:
            first = stretch.first_place + (not stretch.opens)
            last, step = stretch.first_place + stretch.steps, SNAPSHOT_POSE_STEP
            places = np.arange(first + -first % step, last + 1, step)
            ids, moves = places + (stretch.anchor - stretch.first_place), reaches.moves(places)
            self._sample_moves[stretch.number] = ids.tobytes() + moves.astype(np.float32).tobytes()
        if stretch.number in self._book:
            self._shift(self._book[stretch.number], reaches)

    def _shift(self, page: Page, reaches: Reaches) -> None:
        own = [p for p in page.closures if p.standing != Standing.PROMOTED and p.near.reach]
        guests = [guest for guest in page.guests if guest.load.reach]
        loads = [*(pulled.near for pulled in own), *(guest.load for guest in guests)]
        count, shifts = len(loads), reaches.shifts()
        errors = shifts[:count] - letters.decode_vectors(self._dof, [load.shift for load in loads])
        errors *= np.where(reaches.pinned, PIN_KEENNESS, 1.0)[:count, None] / reaches.sigmas[:count]
        # What is about to be sent or weighed in any case may as well be exact.
        wrong = [p.unweighed for p in own] + [self._post.is_due(Says.END, page, guest) for guest in guests]
        sizes, by_line = np.abs(errors).max(axis=1), defaultdict(list)
        for i, line in enumerate([*(pulled.line for pulled in own), *guests]):
            by_line[i < len(own), line.peer].append(i)
        for group in by_line.values() if sizes.sum() > _SHIFT_TOLERANCE else ():
            if drift(errors[group]) > _SHIFT_TOLERANCE:
                for i in group:
                    wrong[i] |= sizes[i] > _SHIFT_TOLERANCE / 20
        for i in np.flatnonzero(wrong).tolist():
            if (shift := letters.encode_vector(shifts[i])) == loads[i].shift:
                continue
            loads[i].shift = shift
            if i < len(own):
                own[i].unweighed = True
                self.news.add(page.number)
            else:
                self._post.change(Says.END, page, guests[i - len(own)])
