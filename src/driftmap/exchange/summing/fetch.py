"""Getting from one neighbour the sums of which it holds newer versions.

Each sum is asked of one neighbour at a time, and each neighbour for little more than its link can have in
flight. So a difference arrives once, and the links share the work in proportion to their speed.
"""

import math
from collections.abc import Iterable, Sequence

from driftmap.exchange.summing.heads import FRESH_VERSIONS, Part
from driftmap.exchange.summing.ledger import Ledger
from driftmap.exchange.summing.offers import COMING, FED, Offers
from driftmap.exchange.wire import SumAsk, encode

INCREMENT_BYTES = 100  # A guess, for what has not begun to arrive,
DIFFERENCE_BYTES = 800  # and for a long difference.
# Sums are asked for in the order in which they fell due, by batches, so one that has changed goes last.
_BATCH_S = 2.0
_RETRY_S = 0.3  # After finding something that can't be asked for yet.


class SumFetch:
    def __init__(self, ledger: Ledger, offers: Offers, salt: int) -> None:
        self._ledger, self._offers, self._theirs = ledger, offers, offers.theirs
        # It sets the order within a batch. Robots behind one bottleneck differ in it, and so can swap.
        self._salt = salt
        self.unsent: list[SumAsk] = []
        self.wanted_s = math.inf  # When there may next be something to ask for.
        self.progress_s = math.inf  # When an answer last came, or the wait for one began.
        self._wanted: dict[int, tuple[float, int]] = {}  # By sum: from when, and the version that set that.
        self._coming: dict[int, int] = {}  # By sum: a version that the neighbour is receiving.
        self._passed: dict[int, int] = {}  # And one that it has passed on, perhaps ahead of its turn.
        self._pending: dict[int, tuple[int, int]] = {}  # By sum: the version offered, and the bytes awaited.
        self._near: set[int] = set()
        self._since: dict[int, tuple[int, float]] = {}  # By sum: the version held, and the batch it is in.
        self._serial = 0

    def recount(self) -> None:
        """Note again what the neighbour has offered or passed on."""
        offered, theirs, passed = self._ledger.offered, self._theirs, self._passed
        for sum_ in self._wanted:
            offered[sum_] = max(offered.get(sum_, 0), theirs.get(sum_, 0), passed.get(sum_, 0))

    def take_offers(self, offers: bytes, now_s: float, grace_s: float) -> None:
        versions, offered, theirs = self._ledger.versions, self._ledger.offered, self._theirs
        for sum_, version, kind, is_near in self._offers.read(offers):
            table = self._coming if kind == COMING else theirs
            if version <= table.get(sum_, 0):
                continue
            table[sum_] = version
            if (lag := version - versions.get(sum_, 0)) > 0:
                (self._near.add if is_near else self._near.discard)(sum_)
                self._want(sum_, version, now_s + (grace_s if kind == FED and lag <= FRESH_VERSIONS else 0))
                if kind != COMING and version > offered.get(sum_, 0):
                    offered[sum_] = version

    def take_parts(self, parts: Sequence[Part], now_s: float, grace_s: float) -> None:
        ledger, pending, told = self._ledger, self._pending, self._offers.told
        for part in parts:
            sum_, stop = part.sum, part.stop
            if was_asked := sum_ in pending:
                self.progress_s = self.wanted_s = now_s
            if not part.span:  # The neighbour has nothing to give after all.
                self._passed.pop(sum_, None)
                self._theirs[sum_], ledger.is_offer_withdrawn = stop, True
                self._end(sum_, now_s)
                self._want(sum_, stop, now_s + (0 if stop > ledger.versions.get(sum_, 0) else grace_s), True)
                continue
            ledger.take(part, was_asked)
            if ledger.versions.get(sum_, 0) >= stop:
                if told.get(sum_, 0) < stop:
                    told[sum_] = stop
                continue
            self._passed[sum_] = max(stop, self._passed.get(sum_, 0))
            ledger.offered[sum_] = max(stop, ledger.offered.get(sum_, 0))
            self._want(sum_, stop, now_s + grace_s, is_moving=part.size > 0)  # What is missing may yet come.
            if was_asked and part.size:
                pending[sum_] = pending[sum_][0], part.size - part.offset - len(part.data)

    def _want(self, sum_: int, version: int, due_s: float, is_moving: bool = False) -> None:
        before_s, awaited = self._wanted.get(sum_, (math.inf, 0))
        if due_s < before_s or is_moving or awaited <= self._ledger.versions.get(sum_, 0):
            self._wanted[sum_] = due_s, version
        self.wanted_s = min(self.wanted_s, due_s)

    def strike_off(self, now_s: float) -> None:
        """Stop waiting for the sums that have come."""
        versions = self._ledger.versions
        for sum_ in [s for s, (offered, _) in self._pending.items() if versions.get(s, 0) >= offered]:
            self._end(sum_, now_s)

    def plan(self, window_bytes: float, now_s: float) -> None:
        """Add to `unsent` until the window is full. Near sums have their own, as the others may wait long."""
        ledger, pending, near = self._ledger, self._pending, self._near
        far_bytes = sum(size for _, size in pending.values())
        near_bytes = sum(pending[sum_][1] for sum_ in near.intersection(pending))
        is_full = far_bytes >= window_bytes
        due = self._due(near.intersection(self._wanted) if is_full else list(self._wanted), now_s)
        if is_full or due:
            self.wanted_s = min(self.wanted_s, now_s + _RETRY_S)
        for is_far, _, _, sum_, lag in sorted(due):
            if (far_bytes if is_far else near_bytes) >= window_bytes:
                break
            self._serial += 1
            self.unsent.append(ledger.ask_for(sum_, self._serial, not is_far))
            pending[sum_] = ledger.versions.get(sum_, 0) + lag, (size := expected_bytes(lag))
            far_bytes, near_bytes = far_bytes + size, near_bytes + size
            self.progress_s = min(self.progress_s, now_s)

    def _due(self, sums: Iterable[int], now_s: float) -> list[tuple[bool, float, int, int, int]]:
        """Those of the wanted sums that can be asked for: three keys to sort by, the sum, and its lag."""
        ledger, wanted, due, next_s = self._ledger, self._wanted, [], math.inf
        for sum_ in sums:
            if sum_ in ledger.asked:
                next_s = min(next_s, now_s + _RETRY_S)
                continue
            coming = 0 if sum_ in ledger.transfers else self._coming.get(sum_, 0)
            newest = max(self._theirs.get(sum_, 0), self._passed.get(sum_, 0), coming)
            if (lag := newest - ledger.versions.get(sum_, 0)) <= 0:
                del wanted[sum_]
                self._since.pop(sum_, None)
                self._passed.pop(sum_, None)
                self._coming.pop(sum_, None)
                self._near.discard(sum_)
            elif (due_s := wanted[sum_][0]) > now_s:
                next_s = min(next_s, due_s)
            else:
                if (since := self._since.get(sum_)) is None or since[0] != newest - lag:
                    since = self._since[sum_] = newest - lag, now_s // _BATCH_S
                due.append((sum_ not in self._near, since[1], hash((sum_, self._salt)), sum_, lag))
        self.wanted_s = next_s
        return due

    def write(self, room_bytes: int) -> list[SumAsk]:
        asks = []
        while self.unsent and (room_bytes := room_bytes - len(encode(self.unsent[0]))) >= 0:
            asks.append(self.unsent.pop(0))
        return asks

    def recover(self, asks: Sequence[SumAsk]) -> None:
        """These were lost on the way."""
        self.unsent += [ask for ask in asks if ask.sum in self._pending]

    def abandon(self, now_s: float) -> None:
        """Stop waiting for this neighbour, and give the others the first chance."""
        for sum_ in list(self._pending):
            self._end(sum_, now_s)
            self._wanted[sum_] = now_s + 2 * _RETRY_S, self._theirs.get(sum_, 0)
        self.unsent = []

    def _end(self, sum_: int, now_s: float) -> None:
        if self._pending.pop(sum_, None):
            self._ledger.end_ask(sum_)
            self._coming.pop(sum_, None)
            self.wanted_s = now_s
            if not self._pending:
                self.progress_s = math.inf


def expected_bytes(lag: int) -> int:
    return min(lag * INCREMENT_BYTES, DIFFERENCE_BYTES)
