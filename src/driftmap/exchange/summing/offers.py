"""Telling one neighbour which versions of the sums this robot holds, and hearing its own.

An offer is varints: a code, the sum's id if the neighbour may not know its number (see `heads`), and a
version. The code is sixteen times the step from the last number, plus two flags and the kind.
"""

from collections.abc import Callable, Container, Iterable, Iterator
from itertools import islice, takewhile

from driftmap.exchange import varints
from driftmap.exchange.summing.heads import Names
from driftmap.exchange.summing.ledger import Ledger
from driftmap.exchange.wire import Malformed

# The version came by a tree, so the neighbour should wait for its feeder; or did not; or is still coming.
FED, UNFED, COMING = range(3)
_NAMED, _NEAR = 4, 8  # Whether the id follows, and whether the sum's origin is near the sender.
_BYTES, _ID_BYTES = 5, 7  # Of an offer, in any likely fleet.


class Offers:
    def __init__(self, ledger: Ledger, near: Callable[[], Container[int | None]]) -> None:
        self._near = near  # Robots.
        self._ledger, self.names = ledger, Names(ledger.numbers)
        self.theirs: dict[int, int] = {}  # By sum: a version that the neighbour holds,
        self.told: dict[int, int] = {}  # and one that either side has offered or sent to the other.
        self.unsent: dict[int, bool] = {}  # With whether no tree can be relied on to bring it.
        self._serial = self._unfed_serial = 0  # Of the last change that has been gathered.
        self._told_coming: dict[int, int] = {}

    @property
    def may_have_news(self) -> bool:
        return self._serial != self._ledger.serial

    def gather(self, is_all: bool) -> None:
        """Make ready to offer all that has changed, or only what no tree passes on."""
        ledger, unsent = self._ledger, self.unsent
        changed = self._changed_since(self._serial if is_all else self._unfed_serial)
        for sum_ in self._untold(changed if is_all else [*filter(ledger.unfed.__contains__, changed)]):
            unsent.setdefault(sum_, False)
        self._serial, self._unfed_serial = ledger.serial if is_all else self._serial, ledger.serial

    def offer_sums_of(self, origins: Container[int | None]) -> None:
        """The neighbour has begun to follow these robots. Its last feeder may have been behind this one."""
        if origins:
            origin_of = self._ledger.origins.get
            changed = (*self._changed_since(self._serial), *self.unsent)
            self.unsent |= dict.fromkeys(self._untold([x for x in changed if origin_of(x) in origins]), True)

    def _changed_since(self, serial: int) -> list[int]:
        changed = self._ledger.changed
        return [
            *islice(reversed(changed), sum(takewhile(bool, map(serial.__lt__, reversed(changed.values())))))
        ]

    def _untold(self, sums: list[int]) -> list[int]:
        held, told, theirs, moving = (
            self._ledger.versions.get,
            self.told.get,
            self.theirs.get,
            self._ledger.transfers,
        )
        return [x for x in sums if told(x, 0) < held(x, 0) > theirs(x, 0) or x in moving]

    def write(self, room_bytes: int, queued: Callable[[int], int]) -> tuple[bytes, list[int]]:
        """As many as fit, and their sums. A version that is `queued` to be sent needs no offer."""
        ledger, names, told, theirs, offers = self._ledger, self.names, self.told, self.theirs, []
        while self.unsent and room_bytes >= 4 * (_BYTES + _ID_BYTES):
            sum_, is_dry = self.unsent.popitem()
            size, version = _BYTES if sum_ in names.known else _BYTES + _ID_BYTES, ledger.sums.held(sum_)
            if told.get(sum_, 0) < version > theirs.get(sum_, 0) and (is_dry or version > queued(sum_)):
                told[sum_], room_bytes = version, room_bytes - size
                kind = UNFED if is_dry or sum_ in ledger.unfed else FED
                offers.append((names.number_of(sum_), kind, sum_, version))
            coming = ledger.coming(sum_) if sum_ in ledger.transfers else None
            if coming and coming.stop > max(self._told_coming.get(sum_, 0), theirs.get(sum_, 0)):
                self._told_coming[sum_], room_bytes = coming.stop, room_bytes - size
                offers.append((names.number_of(sum_), COMING, sum_, coming.stop))
        numbers: list[int] = []
        before, near, origin_of = 0, self._near(), ledger.origins.get
        for number, kind, sum_, version in sorted(offers):
            code, before = 16 * (number - before) + _NEAR * (origin_of(sum_) in near) + kind, number
            if sum_ in names.known:
                numbers += code, version
            else:
                numbers += code + _NAMED, sum_, version
                names.given.append(sum_)
        return varints.write(numbers), [offer[2] for offer in offers]

    def take_back(self, sums: Iterable[int]) -> None:
        """What was said or sent of these has not arrived."""
        for sum_ in sums:
            self.told.pop(sum_, None)
            self.unsent.setdefault(sum_, False)

    def read(self, offers: bytes) -> Iterator[tuple[int, int, int, int]]:
        """Each offer's sum, version and kind, and whether it is near."""
        numbers, number, theirs = iter(varints.read(offers)), 0, self.names.theirs
        for code in numbers:
            number += code >> 4
            if code & _NAMED:
                self.names.learn(number, next(numbers, 0))
            if (version := next(numbers, 0)) >= 2**48 or number not in theirs:
                raise Malformed("an offer is out of range")
            yield theirs[number], version, code & 3, code & _NEAR
