"""Telling one neighbour which versions of the sums this robot holds, and hearing its own.

An offer is varints: a code, the sum's id if this session has yet to name it, and a version. The code is eight
times the sum's number in this session, plus four if the id follows, plus the kind of offer.
"""

from collections.abc import Iterable, Iterator

from driftmap.exchange import varints
from driftmap.exchange.summing.ledger import Ledger
from driftmap.exchange.wire import Malformed

# The version came by a tree, so the neighbour should wait for its feeder; or did not; or is still coming.
FED, UNFED, COMING = range(3)
MAX_SUMS = 2**20
_NAMED = 4
_MOST_BYTES = 18  # Of one offer.


class Offers:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self.theirs: dict[int, int] = {}  # By sum: a version that the neighbour holds.
        self.unsent: dict[int, None] = {}
        self._serial = 0
        self._told: dict[int, int] = {}
        self._told_coming: dict[int, int] = {}
        self._numbers: dict[int, int] = {}
        self._named: set[int] = set()
        self._their_sums: dict[int, int] = {}  # By the neighbour's number.
        self._unnamed: dict[int, int] = {}  # By such a number: a version that has overtaken the name.

    @property
    def may_have_news(self) -> bool:
        return self._serial != self._ledger.serial

    def note_sent(self, sum_: int, version: int) -> None:
        """Either side has sent the other a difference, which says as much as an offer."""
        if self._told.get(sum_, 0) < version:
            self._told[sum_] = version

    def write(self, room_bytes: int) -> tuple[bytes, list[int]]:
        """As many as fit, and their sums."""
        ledger, unsent, versions, theirs = self._ledger, self.unsent, self._ledger.versions, self.theirs
        for sum_, serial in reversed(ledger.changed.items()):
            if serial <= self._serial:
                break
            if versions.get(sum_, 0) > theirs.get(sum_, 0) or sum_ in ledger.transfers:
                unsent[sum_] = None
        self._serial = ledger.serial
        out, sums = b"", []
        while unsent and len(out) + 2 * _MOST_BYTES <= room_bytes:
            sum_ = unsent.popitem()[0]
            if numbers := self._offers_of(sum_):
                out += varints.write(numbers)
                sums.append(sum_)
        return out, sums

    def _offers_of(self, sum_: int) -> list[int]:
        ledger = self._ledger
        numbers: list[int] = []
        if (version := ledger.sums.held(sum_)) > max(self._told.get(sum_, 0), self.theirs.get(sum_, 0)):
            self._told[sum_] = version
            numbers += self._offer(sum_, UNFED if sum_ in ledger.unfed else FED, version)
        coming = ledger.coming(sum_) if sum_ in ledger.transfers else None
        if coming and coming.stop > max(self._told_coming.get(sum_, 0), self.theirs.get(sum_, 0)):
            self._told_coming[sum_] = coming.stop
            numbers += self._offer(sum_, COMING, coming.stop)
        return numbers

    def _offer(self, sum_: int, kind: int, version: int) -> tuple[int, ...]:
        code = 8 * self._numbers.setdefault(sum_, len(self._numbers)) + kind
        if sum_ in self._named:
            return code, version
        self._named.add(sum_)
        return code + _NAMED, sum_, version

    def take_back(self, sums: Iterable[int]) -> None:
        """What was said or sent of these has not arrived."""
        for sum_ in sums:
            self._told.pop(sum_, None)
            self._named.discard(sum_)
            self.unsent[sum_] = None

    def read(self, offers: bytes) -> Iterator[tuple[int, int, int]]:
        """Each offer's sum, version and kind."""
        numbers = iter(varints.read(offers))
        for code in numbers:
            number, kind = code >> 3, code & 3
            sum_ = next(numbers, 0) if code & _NAMED else self._their_sums.get(number)
            version = next(numbers, 0)
            if number >= MAX_SUMS or version >= 2**48 or (sum_ or 0) >= 2**48:
                raise Malformed("an offer is out of range")
            if sum_ is None:
                if kind != COMING:
                    self._unnamed[number] = max(self._unnamed.get(number, 0), version)
                continue
            if code & _NAMED:
                self._their_sums[number] = sum_
                if number in self._unnamed:
                    yield sum_, self._unnamed.pop(number), UNFED
            yield sum_, version, kind
