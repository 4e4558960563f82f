"""One sum, as a robot holds it."""

from collections.abc import Sequence

import numpy as np

from driftmap.engines.clustered.sums.coverage import without_rows
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire.sums import Account, Gains, Head, Life, Outline, Share, Version
from driftmap.engines.clustered.wire.terms import SEALED
from driftmap.model.arrays import Ints

INNER, BOUNDARY = SIDES = 0, 1
SUM_NAMES, TERM_NAMES = -3, -2  # How the names of their claims begin.
MOST_GAINS = 32  # More than this are added to the account, whether or not it is asked for.


class HeldSum:
    def __init__(self, name: int) -> None:
        self.name, self.version, self.dim = name, 0, 0
        self.custodian: Life = (-1, 0)
        self.absorbed: tuple[int, ...] = ()
        self.landmark_count = 0  # Of its inner side.
        self._landmarks: Ints = np.empty(0, dtype=np.int64)
        self.sizes = [0, 0]  # By side, in measurements.
        self.numbers = Version()
        self._total, self._gains = Gains(), list[Gains]()  # Its accounts, and what is yet to be added.
        self._shapes: list[Shape | None] = [None, None]

    @classmethod
    def of(cls, name: int, version: int, bodies: Sequence[bytes]) -> "HeldSum":
        """From all its bodies. Unlike `add`, it makes no lists of its accounts, which may be a shift long."""
        held = cls(name)
        held._total = held._read(version, bodies, are_all=True)
        held.sizes = [held.account(side).size for side in SIDES]
        return held

    @property
    def is_sealed(self) -> bool:
        return self.name >= SEALED

    @property
    def head(self) -> Head:
        return Head(self.dim, self.custodian, self.absorbed)

    @property
    def landmarks(self) -> Ints:
        if len(self._landmarks) < self.landmark_count:
            self._landmarks = self.numbers.landmarks()
        return self._landmarks

    def add(self, version: int, bodies: Sequence[bytes], are_all: bool) -> Outline:
        """Those that follow its version, or else all from the first."""
        gains = self._read(version, bodies, are_all)
        if are_all:
            outline, self._total = _beyond(gains, self._accounts()), gains
        else:
            outline = gains.outline()
            self._gains.append(gains)
            if len(self._gains) > MOST_GAINS:
                self._accounts()
        for side, rows in enumerate(outline.ranges):
            if rows:
                self.sizes[side] += sum([last - first + 1 for _, first, last in rows])
                self._shapes[side] = None
        return outline

    def _read(self, version: int, bodies: Sequence[bytes], are_all: bool) -> Gains:
        self.numbers = (Version() if are_all else self.numbers).after(bodies)
        (self.dim, custodian, self.absorbed), self.landmark_count = self.numbers.heading()
        self.version, self.custodian = version, custodian or self.custodian
        return self.numbers.gains

    def account(self, side: int) -> Account:
        return self._accounts().account(side)

    def _accounts(self) -> Gains:
        if self._gains:
            self._total, self._gains = self._total.plus(self._gains), []
        return self._total

    def share(self, side: int) -> Share:
        return Share(self.account(side), self.numbers.table(side))

    def shape(self, side: int = INNER) -> Shape:
        if (shape := self._shapes[side]) is None:
            shape = self._shapes[side] = Shape(self.share(side), self.dim, (SUM_NAMES, self.name, side))
        return shape


def _beyond(later: Gains, earlier: Gains) -> Outline:
    lists = [map(without_rows, later.account(side)[:4], earlier.account(side)[:4]) for side in SIDES]
    return Outline.of(*([rows.tolist() for rows in some] for some in lists))
