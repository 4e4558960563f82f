"""Which measurements the sums and raw records held now account for, without choosing among them."""

from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from operator import is_

import numpy as np

from driftmap.engines.clustered.evidence.hanging import meets
from driftmap.engines.clustered.evidence.raw import RawRecords
from driftmap.engines.clustered.recovery.retained_records import RetainedRecords
from driftmap.engines.clustered.recovery.segmentations import fullest
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.delivery import Delivery
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.sums import Account, own_and_other_needs
from driftmap.model.arrays import Bools, Ints
from driftmap.model.ranges import merged, size_of, within


class OneRobots:
    """Ranges of one robot's seqs, as of one moment."""

    def __init__(
        self,
        sources: list[object],
        in_sums: Ints,
        terms: list[Account],
        raw: Ints,
        chosen: Sequence[Account] = (),
    ) -> None:
        self.sources, self._in_sums, self._terms, self._raw = sources, in_sums, terms, raw
        self._chosen = chosen
        self._rejected: Ints | None = None

    @cached_property
    def summed(self) -> Ints:
        return _union(self._taken, [account.ranges[:, 1:] for account in self._chosen])

    @cached_property
    def count(self) -> int:
        return size_of(_union(self._taken, [self._raw]) if self._chosen else self.covered)

    @cached_property
    def _taken(self) -> Ints:
        """In sums, or on their way to one with all that they need.

        The terms of two lives may overlap. Only those count that a belief would choose.
        """
        if not self._terms:
            return self._in_sums
        robot = int(self._terms[0].ranges[0, 0])
        taken = Coverage.of(np.column_stack([np.full(len(self._in_sums), robot), self._in_sums]))
        ordered = sorted(self._terms, key=lambda x: (-x.size, x.ranges[0, 1]))
        waiting = dict(enumerate((own_and_other_needs(x)[0], x.ranges.tolist()) for x in ordered))
        while ready := [n for n, (needs, _) in waiting.items() if taken.has_all(needs)]:
            for n in ready:
                taken.take(waiting.pop(n)[1])
        return taken.ranges(robot)

    @cached_property
    def covered(self) -> Ints:
        return _union(self.summed, [self._raw] if len(self._raw) else [])

    @cached_property
    def pulling(self) -> list[tuple[Ints, dict[int, Ints]]]:
        """The ranges of closures' terms, each with the seqs of other robots' paths that it needs."""
        terms = ((x, np.array(peers)) for x in self._terms if (peers := own_and_other_needs(x)[1]))
        return [
            (term.ranges[:, 1:], {x: rows[rows[:, 0] == x, 1:].ravel() for x in set(rows[:, 0].tolist())})
            for term, rows in terms
        ]

    def rejected(self, in_sums: Callable[[], Ints]) -> Ints:
        if self._rejected is None:
            self._rejected = _union(in_sums(), [x.rejected[:, 1:] for x in (*self._terms, *self._chosen)])
        return self._rejected


class Shared:
    """The robot's own terms count from when they are addressed. Ranges are one object until they change.

    If its log is shorter than what it has shared, it can't issue again what an overlap costs. Every belief
    chooses among its segmentations. Then it also counts the terms of that choice, and hangs its poses from
    them.
    """

    def __init__(
        self,
        robot: int,
        holdings: Holdings,
        raw: RawRecords,
        retained_records: RetainedRecords,
        delivery: Delivery,
        lives: Mapping[int, int],
    ) -> None:
        self._robot, self._holdings, self._raw, self._delivery = robot, holdings, raw, delivery
        self._retained, self.lives = retained_records, lives
        self._known: dict[int, OneRobots] = {}
        self._chosen: tuple[object, list[Account]] = None, []

    @property
    def is_log_short(self) -> bool:
        """Whether anything that is held has more of the robot's own than its log, in use or not."""
        raw = self._raw.ranges(self._robot)[-1:, 1].max(initial=-1)
        return bool(max(self._last_told, raw) > self._holdings.logged)

    @property
    def _last_told(self) -> int:
        return max(self._holdings.last_own, self._delivery.last_pending, self._retained.last_own)

    def summed(self, robot: int) -> Ints:
        return self._of(robot).summed

    def ranges(self, robot: int) -> Ints:
        return self._of(robot).covered

    def count(self, robot: int) -> int:
        """Of its `ranges`, less what only a choice adds, so that all who hold the same count alike."""
        return self._of(robot).count

    def rejected(self, robot: int) -> Ints:
        """The ranges of those that are `summed`, but left out."""
        return self._of(robot).rejected(lambda: self._holdings.rejected(robot))

    def published(self, robot: int) -> Ints:
        """Its `ranges`, less those of terms that are in no sum or record yet."""
        terms = (item.account.ranges[:, 1:] for item in self._raw.terms.get(robot, ()))
        return merged(np.vstack([self._holdings.ranges(robot), self._raw.ranges(robot), *terms]))

    def is_told(self, robot: int, seq: int) -> bool:
        """Whether any segmentation has it, in use or not."""
        sums = (self._holdings.sums[x].account(side) for x, side in self._holdings.displaced())
        is_published = within(self.published(robot), np.array([seq]))[0]
        return bool(is_published) or any(meets(account, [(robot, seq, seq)]) for account in sums)

    def covers(self, robot: int, seqs: Ints | Sequence[int]) -> Bools:
        return within(self.ranges(robot), np.asarray(seqs, dtype=np.int64))

    def includes(self, robot: int, seqs: Ints) -> Bools:
        if robot != self._robot and not self._raw.terms.get(robot):  # So its whole past need not be listed.
            return self._holdings.uses(robot, seqs)
        used = within(self.summed(robot), seqs) & ~within(self.rejected(robot), seqs)
        for ranges, peers in self._of(robot).pulling:
            if (at := within(ranges, seqs)).any() and not all(self.covers(*x).all() for x in peers.items()):
                used[at] = self._holdings.uses(robot, seqs[at])
        return used

    def has_raw(self, robot: int, seqs: Ints) -> Bools:
        return within(self._raw.ranges(robot), seqs)

    def is_pinned(self, robot: int, seq: int) -> bool:
        return self._raw.is_pinned(robot, seq)

    def has_variables(self, robot: int, pose: int | None, tags: Sequence[int]) -> bool:
        """Whether a record brings that pose of that robot's, and sums or raw path name all those tags."""
        unnamed = np.array([tag for tag in tags if tag not in self._raw.landmarks], dtype=np.int64)
        return (pose is None or self._raw.brings(robot, pose)) and bool(self._holdings.holds(unnamed).all())

    @property
    def outcasts(self) -> frozenset[int]:
        return self._holdings.outcasts

    def setbacks(self, robot: int) -> int:
        own = self._delivery.forgotten if robot == self._robot else 0
        return self._holdings.setbacks + self._raw.terms_gone[robot] + own

    def total(self) -> int:
        """Of all robots' measurements. Like `size`, it may count some twice for a moment."""
        return self._holdings.total() + self._raw.sizes.total()

    def size(self, robot: int) -> int:
        """Quick, but a measurement that is both raw and in a sum counts twice."""
        return self._holdings.size(robot) + self._raw.sizes[robot]

    def _of(self, robot: int) -> OneRobots:
        if robot == self._robot:
            terms = [pending.term.share.account for pending in self._delivery.pending.values()]
        else:
            terms = [item.account for item in self._raw.terms.get(robot, ())]
        in_sums, raw = self._holdings.ranges(robot), self._raw.ranges(robot)
        chosen = self._own_choice() if robot == self._robot else []
        sources, known = [in_sums, raw, *terms, *chosen], self._known.get(robot)
        if not (known and len(known.sources) == len(sources) and all(map(is_, known.sources, sources))):
            known = self._known[robot] = OneRobots(sources, in_sums, terms, raw, chosen)
        return known

    def _own_choice(self) -> list[Account]:
        """The robot's own terms that a belief takes beside the sums, if its log is short."""
        robot, holdings, raw = self._robot, self._holdings, self._raw
        if self._last_told <= holdings.logged:
            return []
        if self._chosen[0] != (
            held := (holdings.version, raw.version, self._retained.version, holdings.logged)
        ):
            items = [item for items in raw.by_owner[robot].values() for item in items]
            retained_records = [item for item in self._retained.items() if item.owner == robot]
            pins = {(robot, pose) for pose in raw.pins[robot]}
            found = fullest(holdings, items, retained_records, pins=pins, owners={robot})
            sums = (holdings.sums[x[0]].account(x[1]) for x in found.sides if x in holdings.skipped)
            terms = (*sums, *(item.account for item in found.items if item.shape))
            self._chosen = held, [account for account in terms if account.ranges[0, 0] == robot]
        return self._chosen[1]


def _union(ranges: Ints, more: list[Ints]) -> Ints:
    return merged(np.vstack([ranges, *more])) if more else ranges
