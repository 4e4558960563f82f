"""One sum, as a robot holds it: its bytes, and what is worth knowing of it without reading its tables."""

import numpy as np

from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire.sums import Account, Life, Outline, Unpacked, compose, encode
from driftmap.model.arrays import Ints

INNER, BOUNDARY = SIDES = 0, 1
SUM_NAMES, TERM_NAMES = -3, -2  # How the names of their claims begin.
MOST_BODIES = (
    16  # More increments than this are added up, so that memory follows the place and not the shift.
)


class HeldSum:
    def __init__(self, name: int) -> None:
        self.name, self.version, self.dim = name, 0, 0
        self.custodian: Life = (-1, 0)
        self.absorbed: tuple[int, ...] = ()
        self.landmarks: Ints = np.empty(0, dtype=np.int64)  # Of its inner side.
        self._named: set[int] = set()  # The same.
        self.sizes = [0, 0]  # By side, in measurements.
        self._bodies: list[bytes] = []
        self._accounts: list[Account | None] = [None, None]
        self._shapes: list[Shape | None] = [None, None]

    def add(self, version: int, body: bytes, outline: Outline) -> None:
        self.version, (self.dim, custodian, absorbed) = version, outline.head
        self.custodian, self.absorbed = custodian or self.custodian, self.absorbed + absorbed
        self._bodies.append(body)
        if len(self._bodies) > MOST_BODIES:
            self._bodies = [compose(self._bodies)]
        for side, rows in enumerate(outline.ranges):
            if rows:
                self.sizes[side] += sum(last - first + 1 for _, first, last in rows)
                self._accounts[side] = self._shapes[side] = None
        if not self._named.issuperset(outline.landmarks):
            self._named.update(outline.landmarks)
            self.landmarks = np.array(sorted(self._named), dtype=np.int64)

    def account(self, side: int) -> Account:
        if (account := self._accounts[side]) is None:
            account = self._accounts[side] = Unpacked(self._bodies).account(side)
        return account

    def shape(self, side: int = INNER) -> Shape:
        if (shape := self._shapes[side]) is None:
            share = Unpacked(self._bodies).share(side)
            shape = self._shapes[side] = Shape(share, self.dim, (SUM_NAMES, self.name, side))
            self._accounts[side] = share.account
        return shape

    def as_increment(self, custodian: Life | None) -> bytes:
        """All of it, for another sum to absorb."""
        total = Unpacked(self._bodies)
        head = total.head()._replace(custodian=custodian, absorbed=(*self.absorbed, self.name))
        return encode(head, total.share(INNER), total.share(BOUNDARY))
