"""One sum, as a robot holds it."""

from collections.abc import Sequence

import numpy as np

from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire.sums import Account, Head, Life, Outline, Share, Version, accounted
from driftmap.model.arrays import Ints

INNER, BOUNDARY = SIDES = 0, 1
SUM_NAMES, TERM_NAMES = -3, -2  # How the names of their claims begin.
MOST_GAINS = 32  # More than this are added to the account, whether or not it is asked for.


class HeldSum:
    def __init__(self, name: int) -> None:
        self.name, self.version, self.dim = name, 0, 0
        self.custodian: Life = (-1, 0)
        self.absorbed: tuple[int, ...] = ()
        self.landmarks: Ints = np.empty(0, dtype=np.int64)  # Of its inner side.
        self.sizes = [0, 0]  # By side, in measurements.
        self.numbers = Version()
        self._accounts = [Account.empty()], [Account.empty()]  # By side: the account, and its gains since.
        self._shapes: list[Shape | None] = [None, None]

    @property
    def head(self) -> Head:
        return Head(self.dim, self.custodian, self.absorbed)

    def add(self, version: int, bodies: Sequence[bytes]) -> Outline:
        self.numbers = numbers = self.numbers.after(bodies)
        outline = numbers.outline()
        self.version, (self.dim, custodian, self.absorbed) = version, outline.head
        self.custodian = custodian or self.custodian
        for side, rows in enumerate(outline.ranges):
            if rows:
                self.sizes[side] += sum(last - first + 1 for _, first, last in rows)
                self._shapes[side] = None
                self._accounts[side].append(numbers.gains(side))
                if len(self._accounts[side]) > MOST_GAINS:
                    self.account(side)
        if len(landmarks := numbers.landmarks()) > len(self.landmarks):
            self.landmarks = landmarks.copy()
        return outline

    def account(self, side: int) -> Account:
        if len(accounts := self._accounts[side]) > 1:
            accounts[:] = [accounted(accounts)]
        return accounts[0]

    def share(self, side: int) -> Share:
        return Share(self.account(side), self.numbers.table(side))

    def shape(self, side: int = INNER) -> Shape:
        if (shape := self._shapes[side]) is None:
            shape = self._shapes[side] = Shape(self.share(side), self.dim, (SUM_NAMES, self.name, side))
        return shape
