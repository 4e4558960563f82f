"""A robot's sums as the radio sees them: what comes in, what is on its way, and whom to pass it on to.

A fresh increment travels the tree of the robot that made it, its origin (see `flooding.feeders`). That is
only a short cut. Neighbours also offer their versions, and what a tree fails to bring is asked for.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import takewhile

from msgspec.structs import replace

from driftmap.exchange.storage.archive import MemoryArchive
from driftmap.exchange.storage.sums import UNTHINNED, Compose, Difference, NetNews
from driftmap.exchange.summing import kept_versions
from driftmap.exchange.summing.heads import FRESH_VERSIONS, NO_ORIGIN, Part
from driftmap.exchange.summing.landings import Landings
from driftmap.exchange.summing.transfer import MAX_BYTES, Transfer
from driftmap.exchange.wire import SumAsk
from driftmap.model.messages import Increment

MOST_UNJOINED = 3  # Differences, in the end of an answer.
MAX_TRANSFERS = 32  # For one sum. The oldest go, and are fetched again as a part of one difference.
_SHORT_BYTES = 400  # An answer this short takes less of a link than an offer and an ask do.
_CACHED = 256  # Differences that have been composed: neighbours tend to want the same ones.


class Ledger:
    """`push` sends an increment down its tree, `hand_on` a short answer, and `urge` has offers made."""

    def __init__(
        self,
        robot: int,
        archive: MemoryArchive,
        compose: Compose,
        push: Callable[[Part | Transfer, bool], bool],
        hand_on: Callable[[Part], None],
        urge: Callable[[int], None],
    ) -> None:
        self._robot, self._archive, self._compose = robot, archive, compose
        self._push, self._hand_on, self._urge = push, hand_on, urge
        self.sums, self.versions = archive.sums, archive.sums.versions
        self.news, self.landings = NetNews(), Landings(self.versions)
        self.unsecured: list[Difference] = []  # The robot's own, which the disk has yet to take.
        self.serial = 1  # Of the last change.
        self.changed = dict.fromkeys(self.sums.rows, 1)  # By sum, the latest last: the serial of its change.
        self.unfed: set[int] = set()  # The sums whose last change no tree passes on.
        self.transfers: dict[int, list[Transfer]] = {}  # By sum: unfinished, or ahead of their turn.
        self.asked: set[int] = set()  # The sums that some neighbour is being asked for.
        self.offered: dict[
            int, int
        ] = {}  # By sum: the newest version that a neighbour has, until it is held.
        self.is_offer_withdrawn, self.is_hurried = False, True
        self.waiting: dict[Callable[[], None], None] = {}  # To call when any transfer moves on.
        self.new_bytes = self.repeated_bytes = 0
        self.numbers: dict[int, int] = {}  # By sum: what this robot calls it on the radio.
        self.origins: dict[int, int] = {}  # By sum.
        self._served: dict[int, int] = {}  # By sum: a version that may be a neighbour's only boundary.
        self._composed: dict[tuple[int, int, int], Transfer] = {}

    def lacking(self) -> dict[int, int]:
        """By sum: the newest version on offer, if that is not held."""
        held = self.versions.get
        self.offered = {sum_: version for sum_, version in self.offered.items() if version > held(sum_, 0)}
        return self.offered.copy()

    def to_secure(self, increments: Iterable[Increment]) -> list[Difference]:
        """The robot's own increments, after any that the disk refused before."""
        unsecured = self.unsecured.copy()
        for new in increments:
            last = max((d.stop for d in unsecured if d.sum == new.sum), default=self.sums.held(new.sum))
            if new.version != last + 1 or not 0 <= new.sum < 2**48 or len(new.body) > MAX_BYTES // 2:
                raise ValueError(f"version {new.version} of sum {new.sum} can't be added to version {last}")
            absorbs = self.sums.with_theirs(new.absorbs)
            unsecured.append(Difference(new.sum, last, new.version, new.body, absorbs))
        return unsecured

    def append(self, increments: Iterable[Increment]) -> None:
        self.unsecured = self.to_secure(increments)
        if self.unsecured and self._archive.secure(self.unsecured):
            secured, self.unsecured = self.unsecured, []
            for difference in secured:
                self._apply(difference, self._robot)
                transfer = Transfer.of(difference, self._robot)
                self._pass_on(transfer if difference.absorbs else transfer.part(0, transfer.size), True)

    def take(self, part: Part, was_asked: bool) -> None:
        sum_, stop, version = part.sum, part.stop, self.versions.get(part.sum, 0)
        # What follows a long answer is no use to followers that have yet to ask for that.
        is_long = part.is_answer and stop - version > FRESH_VERSIONS
        is_fresh = not (is_long or (was_asked and sum_ in self.unfed))
        if stop <= version:
            self.repeated_bytes += len(part.data)
        elif not part.size and sum_ not in self.transfers and self.sums.has_boundary(sum_, stop - part.span):
            self.new_bytes += len(part.data)
            self._apply(Difference(sum_, stop - part.span, stop, part.data), part.origin, part.is_answer)
            self._pass_on(part, is_fresh)
        else:
            self._gather(part, was_asked, is_fresh)

    def _gather(self, part: Part, was_asked: bool, is_fresh: bool) -> None:
        if not part.size:
            whole = Transfer.whole(part)
            part = replace(part, size=whole.size, check=whole.check)
        transfers = self.transfers.setdefault(part.sum, [])
        known = next((transfer for transfer in transfers if transfer.has(part)), None)
        transfer = known or Transfer(part)
        new_bytes = transfer.add(part)
        self.new_bytes += new_bytes
        self.repeated_bytes += len(part.data) - new_bytes
        transfer.is_coming |= was_asked
        if not known:
            transfers.append(transfer)
            del transfers[:-MAX_TRANSFERS]
            transfer.is_fresh, transfer.is_answer = is_fresh, part.is_answer
        if transfer.is_whole:
            self._apply_transfers(part.sum)
        elif not known and self.sums.has_boundary(part.sum, transfer.start):
            self._note_change(part.sum)
            self._pass_transfer_on(transfer)
        self._wake_waiting()

    def _apply_transfers(self, sum_: int) -> None:
        transfers = self.transfers[sum_]
        for transfer in sorted(transfers, key=lambda transfer: transfer.stop):
            is_new = transfer.stop > self.versions.get(sum_, 0)
            if is_new and transfer.is_whole and self.sums.has_boundary(sum_, transfer.start):
                transfers.remove(transfer)
                self._apply(transfer.difference(), transfer.origin, transfer.is_answer)
                self._pass_transfer_on(transfer)
        self._drop_outdated(sum_)

    def _pass_transfer_on(self, transfer: Transfer) -> None:
        """Once its turn has come. Any sooner, and the followers would only ask for what comes before it."""
        if transfer.is_fresh is not None:
            self._pass_on(transfer, transfer.is_fresh)
            transfer.is_fresh = None
        elif transfer.sum in self.unfed:
            self._urge(transfer.origin)

    def _drop_outdated(self, sum_: int) -> None:
        version = self.versions.get(sum_, 0)
        if left := [transfer for transfer in self.transfers.pop(sum_, ()) if transfer.stop > version]:
            self.transfers[sum_] = left

    def _apply(self, difference: Difference, origin: int, is_answer: bool = False) -> None:
        self.news.extend(self.sums.add(difference))
        slack = UNTHINNED * self.is_hurried  # Thinning reads the whole sum, and can wait for the next shift.
        self.sums.thin(difference.sum, self._compose, self._served.get(difference.sum, 0), slack)
        self.origins[difference.sum] = origin
        if is_answer:
            self.landings.adopt(difference.sum, difference.stop)
        self._note_change(difference.sum)
        for absorbed, _ in difference.absorbs:
            if absorbed not in self.sums.rows:
                self._drop_outdated(absorbed)
                self.origins.pop(absorbed, None)
                self._served.pop(absorbed, None)
                self.changed.pop(absorbed, None)
                self.unfed.discard(absorbed)
        if self.waiting:
            self._wake_waiting()

    def _note_change(self, sum_: int) -> None:
        self.serial += 1
        self.changed.pop(sum_, None)
        self.changed[sum_] = self.serial

    def _wake_waiting(self) -> None:
        waiting, self.waiting = self.waiting, {}
        for wake in waiting:
            wake()

    def _pass_on(self, fresh: Part | Transfer, is_fresh: bool) -> None:
        if is_fresh and self._push(fresh, fresh.sum in self.unfed):
            self.unfed.discard(fresh.sum)
        else:
            self.unfed.add(fresh.sum)
            self._urge(fresh.origin)
            is_short = fresh.span < fresh.stop and len(fresh.data) <= _SHORT_BYTES
            if isinstance(fresh, Part) and is_short and not is_fresh:
                self._hand_on(fresh)

    def joined(self, sum_: int, start: int, stop: int) -> Transfer | None:
        """One difference in place of several, if this robot holds them."""
        return self._between(sum_, start, stop) if self._has_boundaries(sum_, (start, stop)) else None

    def coming(self, sum_: int) -> Transfer | None:
        """The difference that a neighbour is sending, as it was asked to."""
        return next((t for t in self.transfers.get(sum_, ()) if t.is_coming and not t.is_whole), None)

    def is_dead(self, transfer: Transfer) -> bool:
        """Whether an unfinished transfer has been dropped."""
        return not transfer.is_whole and transfer not in self.transfers.get(transfer.sum, ())

    def ask_for(self, sum_: int, serial: int, is_near: bool) -> SumAsk:
        self.asked.add(sum_)
        self.sums.thin(sum_, self._compose, self._served.get(sum_, 0))  # A disk gives them back as they came.
        ask = SumAsk(sum_, serial, kept_versions.write(self.sums.kept_versions(sum_)), is_near)
        ask.absorbed = 0 if ask.kept_versions else self.versions.get(sum_, 0)
        usable = (t for t in self.transfers.get(sum_, ()) if self.sums.has_boundary(sum_, t.start))
        if begun := max(usable, key=lambda transfer: len(transfer.data), default=None):
            ask.resume = begun.start, begun.stop, begun.check, len(begun.data)
        return ask

    def end_ask(self, sum_: int) -> None:
        self.asked.discard(sum_)
        for transfer in self.transfers.get(sum_, ()):
            transfer.is_coming = False

    def answer(self, ask: SumAsk, is_bridge: bool) -> tuple[Transfer, int] | None:
        """What to send, and from which byte. Beyond a bridge all get the same, so it goes in one piece."""
        sum_, held, coming = ask.sum, self.sums.held(ask.sum), self.coming(ask.sum)
        theirs = [*kept_versions.read(ask.kept_versions), 0]
        version = max(theirs[0], ask.absorbed)
        if ask.resume:
            start, stop, check, offset = ask.resume
            is_held = start < stop and self._has_boundaries(sum_, (start, stop))
            begun = self._between(sum_, start, stop) if is_held else coming
            if (
                begun
                and (begun.start, begun.stop, begun.check) == (start, stop, check)
                and offset < begun.size
            ):
                return begun, offset
        start = next(kept_version for kept_version in theirs if self.sums.has_boundary(sum_, kept_version))
        if coming and coming.stop > version and coming.start in theirs and coming.start >= start:
            return coming, 0
        if held <= version:
            return None
        landing = 0 if held - start <= FRESH_VERSIONS else held if is_bridge else self.landings.of(sum_)
        stop = next(
            (
                kept_version
                for kept_version in self.sums.kept_versions(sum_)
                if version < kept_version <= landing
            ),
            0,
        )
        transfer = self._between(sum_, start, stop) if stop else self.following(sum_, start, version)
        return (transfer, 0) if transfer else None

    def following(self, sum_: int, start: int, version: int) -> Transfer | None:
        """The next difference from a boundary that passes a version: as it came, unless several follow."""
        later = [*takewhile(version.__lt__, self.sums.kept_versions(sum_))]
        if not later or not self.sums.has_boundary(sum_, start):
            return None
        return self._between(sum_, start, later[-1 if len(later) <= MOST_UNJOINED else 0])

    def _has_boundaries(self, sum_: int, versions: Sequence[int]) -> bool:
        return all(self.sums.has_boundary(sum_, version) for version in versions)

    def _between(self, sum_: int, start: int, stop: int) -> Transfer:
        if (transfer := self._composed.get((sum_, start, stop))) is None:
            if not start:
                self._served[sum_] = stop
            difference = self.sums.between(sum_, start, stop, self._compose)
            transfer = Transfer.of(difference, self.origins.get(sum_, NO_ORIGIN))
            if stop - start > 1:
                self._composed[sum_, start, stop] = transfer
            if len(self._composed) > _CACHED:
                del self._composed[next(iter(self._composed))]
        return transfer
