"""The terms of closures that both robots have agreed, while they wait for the path under their two poses."""

from collections.abc import Callable, Iterable

import numpy as np

from driftmap.engines.clustered.contract import Term
from driftmap.engines.clustered.evidence.shared import Shared
from driftmap.model.ranges import within


class Agreed:
    def __init__(self, robot: int, shared: Shared) -> None:
        self._robot, self._shared = robot, shared
        self._terms: list[tuple[int, Term]] = []
        self._hopeless: set[Term] = set()  # Those that wait for path which went with a peer's disk.

    def add(self, terms: Iterable[tuple[int, Term]]) -> None:
        """Each with the closure's own pose."""
        self._terms += terms

    def take_ready(self, seq_of: Callable[[int], int]) -> list[tuple[int, Term]]:
        """Each once both its poses are in the evidence, with a seq of the path beside it.

        One with no precision needs nothing after that.
        """
        ready, waiting, seqs = [], [], set()
        for pose, term in self._terms:
            seq = int(term.cover.ranges[0, 0])
            if seq in seqs or within(self._shared.ranges(self._robot), np.array([seq]))[0]:
                continue
            seqs.add(seq)
            if self._lacking(term):
                waiting.append((pose, term))
            else:
                own = term.needs[term.needs[:, 0] == self._robot, 1]
                ready.append((int(own[0]) if len(own) else seq_of(pose), term))
        self._terms = waiting
        return ready

    def forget(self, seq: int) -> None:
        self._terms = [pair for pair in self._terms if pair[1].cover.ranges[0, 0] != seq]

    def review(self, is_lost: Callable[[int, int], bool]) -> None:
        """`is_lost` tells whether a peer's log has lost a seq."""
        self._hopeless = {
            term
            for _, term in self._terms
            for robot, seq in term.needs.tolist()
            if robot != self._robot and is_lost(robot, seq) and not self._shared.covers(robot, [seq])
        }

    def seqs(self) -> list[int]:
        return [int(term.cover.ranges[0, 0]) for _, term in self._terms]

    def awaited(self) -> set[int]:
        """The robots whose pieces they wait for."""
        terms = (term for _, term in self._terms if term not in self._hopeless)
        return {robot for term in terms for robot in term.needs[:, 0].tolist()} - {self._robot}

    def on_lost_path(self) -> int:
        """How many wait for path that a peer's log lacks, or for nothing but what the robot's own does."""
        return sum(term in self._hopeless or self._lacking(term) == {self._robot} for _, term in self._terms)

    def _lacking(self, term: Term) -> set[int]:
        """A peer's term or sum counts though it overlaps a sum, since a belief may prefer it."""
        shared = self._shared
        unmet = ((x, seq) for x, seq in term.needs.tolist() if not shared.covers(x, [seq]))
        return {x for x, seq in unmet if x == self._robot or not shared.is_told(x, seq)}
