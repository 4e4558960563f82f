"""What goes into the datagrams for one neighbour, in which order, and again if they are lost."""

import math
from collections.abc import Sequence

import msgspec

from driftmap.exchange.flooding.absent import Absentees
from driftmap.exchange.flooding.fetch import Ask
from driftmap.exchange.flooding.repair import Repair
from driftmap.exchange.flooding.supply import Order, Supply
from driftmap.exchange.links.channel import ROOM_BYTES, Channel
from driftmap.exchange.routing.post import NEW, REPEAT, SPARE, LetterQueue, Posted
from driftmap.exchange.summing.offers import Offers
from driftmap.exchange.summing.supply import Sent, SumSupply
from driftmap.exchange.tempo import HURRY
from driftmap.exchange.wire import Follows, Frame, encode

NEWS_SHARE_BYTES = ROOM_BYTES // 6  # What letters leave for sums and records, unless those are only backlog.
_FULL_BYTES = ROOM_BYTES * 3 // 4  # This much need not wait for company.
_FEW_NEWLY_FOLLOWED = 40
_REPEATS_EVERY = 5  # Datagrams. In the others, letters that are repeats get only what room is left.
_SLACK_BYTES = 16  # Frames are measured as they grow; this covers longer headers and the fields in between.


class Cargo(msgspec.Struct, gc=False):
    """What a datagram carried, in case it is lost."""

    frame: Frame
    asks: list[Ask] | None = None
    orders: Sequence[Order] = ()
    letters: Sequence[Posted] = ()
    offered: Sequence[int] = ()  # Sums.
    sent: list[Sent] = []
    named: list[int] | None = None  # Sums.


class Loader:
    """A load is anything but acknowledgements, probes and asks."""

    def __init__(
        self, channel: Channel, supply: Supply, offers: Offers, sums: SumSupply, repair: Repair
    ) -> None:
        self._channel, self._supply, self._offers, self._sums = channel, supply, offers, sums
        self._repair, self.absentees = repair, Absentees(repair)
        self.letters = LetterQueue()
        self.following = 0  # A bit for each source.
        self.offered_s = self._hinted_s = -math.inf  # When all was last offered, and when anything was.
        self.reminded_s = math.inf  # When to offer what no tree passes on.
        self.small_s = -math.inf  # When a part-filled datagram may next go.
        self.urged_naps = HURRY.urged_naps
        self._told_following = self._follows_serial = 0
        self._newly_followed: set[int] = set()
        # The last datagram of this robot's first offers: inf until they are written, None once announced.
        self._introduction: float | None = math.inf

    @property
    def is_introducing(self) -> bool:
        return self._introduction is not None

    @property
    def _urged_gap_s(self) -> float:
        return self.urged_naps * self._channel.their_nap_s

    def is_busy(self) -> bool:
        """Whether there is a datagram's worth to send, or anything that was asked for."""
        sums, supply = self._sums, self._supply
        if sums.asks or sums.fresh_bytes > _FULL_BYTES or self.letters.bytes > _FULL_BYTES:
            return True
        return supply.orders > 0 and supply.is_busy

    def room_in(self, frame: Frame) -> int:
        return self._channel.room_bytes - _SLACK_BYTES - len(encode(frame))

    def may_have_news(self) -> bool:
        return self._offers.may_have_news or self._supply.may_have_news

    def follow(self, source: int, following: bool) -> None:
        self.following = self.following & ~(1 << source) | following << source
        if following:
            self._newly_followed.add(source)

    def remind(self, due_s: float) -> None:
        self.reminded_s = min(self.reminded_s, max(due_s, self._hinted_s + self._urged_gap_s))

    def due_s(self) -> float:
        """When the next load should go."""
        supply = self._supply
        if supply.is_offering or self._offers.unsent or self._repair.outbox:
            return -math.inf
        if self._introduction is not None and self._channel.acknowledged >= self._introduction:
            return -math.inf
        due_s = min(self.reminded_s, self.absentees.due_s)
        if self._sums.fresh or self._sums.asks or supply.orders or self.letters.bytes:
            due_s = -math.inf if self.is_busy() else min(self.small_s, due_s)
        elif self.following != self._told_following:
            due_s = min(self.small_s, due_s)
        return min(due_s, self._hinted_s + self._urged_gap_s) if supply.urged else due_s

    def fill(self, cargo: Cargo, offer_gap_s: float, now_s: float) -> None:
        """Offers go first, as they are small and start the next hop. Routine ones keep that gap."""
        frame, supply, sums, letters = cargo.frame, self._supply, self._sums, self.letters
        if self._introduction is not None and self._channel.acknowledged >= self._introduction:
            frame.introduced, self._introduction = True, None
        names = self._offers.names
        names.confirm(self._channel.acknowledged)
        if not (named := not supply.owes_names):
            frame.names = supply.write_names(self.room_in(frame) - min(letters.bytes, ROOM_BYTES // 2))
            named = not supply.owes_names
        if self.absentees.due_s < math.inf and self.room_in(frame) > ROOM_BYTES // 2:
            frame.absent = self.absentees.write()
        if named:
            self._write_offers(cargo, now_s >= self.offered_s + offer_gap_s and self.may_have_news(), now_s)
        has_sums, has_runs = sums.fresh or sums.asks, named and supply.orders
        if letters.bytes:
            spare_bytes = NEWS_SHARE_BYTES if has_sums or (has_runs and not supply.only_backlog) else 0
            self._add_letters(cargo, spare_bytes, NEW if self._channel.number % _REPEATS_EVERY else REPEAT)
        # Closures wait for sums. And a record that waits may be replaced meanwhile, and never have to go.
        is_awaited = sums.asks or sums.has_near
        if are_first := has_sums and (is_awaited or supply.only_backlog):
            room_bytes = self.room_in(frame)
            share_bytes = max(room_bytes // (8 if is_awaited else 2), supply.list_bytes)
            spare_bytes = min(supply.waiting_bytes, share_bytes) if has_runs else 0
            frame.heads, frame.parts = sums.write(room_bytes - spare_bytes, cargo.sent)
        if has_runs:
            frame.runs, frame.bodies, cargo.orders = supply.write_runs(self.room_in(frame))
        if has_sums and not are_first:
            frame.heads, frame.parts = sums.write(self.room_in(frame), cargo.sent)
        if letters.bytes:
            self._add_letters(cargo, 0, SPARE)
        if self._repair.outbox:
            frame.mends = self._repair.write(self.room_in(frame))
        if names.given:
            cargo.named = names.send(self._channel.number + 1)

    def _add_letters(self, cargo: Cargo, spare_bytes: int, down_to: int) -> None:
        taken = self.letters.take(self.room_in(cargo.frame), spare_bytes, down_to)
        cargo.letters = [*cargo.letters, *taken]
        cargo.frame.parcels = [parcel for parcel, _ in cargo.letters]

    def _write_offers(self, cargo: Cargo, in_passing: bool, now_s: float) -> None:
        """Follows go with offers of those sources, so that the feeder knows where to begin."""
        frame, supply, offers = cargo.frame, self._supply, self._offers
        is_all = in_passing or supply.urged or supply.is_offering
        is_all |= len(self._newly_followed) > _FEW_NEWLY_FOLLOWED
        if self._newly_followed and not is_all:
            is_all = self.room_in(frame) < _FULL_BYTES
            frame.offers = b"" if is_all else supply.write_offers_of(self._newly_followed)
        is_due = is_all or (self.reminded_s < math.inf and not frame.offers)
        share = 2 if supply.orders or self.letters.bytes else 1
        if is_due:
            offers.gather(is_all)
        if offers.unsent:
            frame.sum_offers, cargo.offered = offers.write(self.room_in(frame) // share, self._sums.queued)
        if is_due:
            frame.offers = supply.write_offers(self.room_in(frame) // share, is_all)
            self.reminded_s, self._hinted_s = math.inf, now_s
            self.offered_s = now_s if is_all else self.offered_s
        is_all_told = (is_all or not supply.urged) and not (supply.is_offering or offers.unsent)
        if self._introduction == math.inf and is_all_told:
            self._introduction = self._channel.number + tells(frame)
        self._newly_followed.clear()
        if self.following != self._told_following and not supply.is_offering:
            bits = self.following.to_bytes(-(-self.following.bit_length() // 8), "little")
            if len(bits) <= self.room_in(frame):
                self._follows_serial += 1
                frame.follows, self._told_following = Follows(self._follows_serial, bits), self.following

    def recover(self, cargo: Cargo) -> None:
        frame = cargo.frame
        if cargo.named:
            cargo.named.clear()
        self._supply.recover(frame.names, frame.offers, cargo.orders)
        self._offers.take_back(cargo.offered)
        self._sums.recover(cargo.sent)
        self.letters.put_back(cargo.letters)
        self._repair.outbox.extendleft(reversed(frame.mends))
        self.absentees.recover(frame.absent)
        if frame.introduced:
            self._introduction = 0
        elif self._introduction is not None and tells(frame):
            self._introduction = math.inf
        if frame.follows and frame.follows.serial == self._follows_serial:
            self._told_following = -1


def tells(frame: Frame) -> bool:
    return bool(frame.names or frame.offers or frame.sum_offers)
