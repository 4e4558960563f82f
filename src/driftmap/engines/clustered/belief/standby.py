"""Answers from what a robot held a moment ago, while what it holds now has less.

Two lives' tellings of one path meet as many messages, in any order. A sum that comes before its receipts
displaces terms that have more than it does. So each belief leaves a copy of what it was made from. If the
next lacks any of its measurements, queries are answered from that copy and the robot's whole log.

Steps always go by the newest belief, so this changes nothing that is sent.
"""

from collections.abc import Callable
from copy import copy
from math import inf
from typing import Any, TypeVar

from driftmap.engines.clustered.belief.believing import Outlook
from driftmap.engines.clustered.belief.flaws import Flaws
from driftmap.engines.clustered.issuing.losses import GRACE_S
from driftmap.engines.clustered.path.issued import Issued, overlap
from driftmap.engines.clustered.sums.coverage import Coverage, without_rows
from driftmap.engines.clustered.sums.delivery import MOST_UNSUMMED
from driftmap.engines.clustered.sums.held import HeldSum
from driftmap.engines.clustered.sums.unsealing import ROUND_S

T = TypeVar("T")
Solve = Callable[[], Outlook | None]  # None if the robot's log has ceased to count since, or begun to.


def detached(part: T) -> T:
    """A copy with containers of its own, so that later news leaves it alone."""
    twin = copy(part)
    vars(twin).update({name: _copied(value) for name, value in vars(part).items()})
    return twin


def _copied(value: Any) -> Any:
    if isinstance(value, dict):
        twin = value.copy()
        if isinstance(next(iter(value.values()), None), dict | set | HeldSum):
            twin.update({key: _copied(each) for key, each in value.items()})
        return twin
    if isinstance(value, HeldSum):
        return value.as_it_is()
    return value.copy() if isinstance(value, set | list | Coverage | Issued) else value


class Standby:
    """It gives way once waiting can't help, since a group must come to agree."""

    def __init__(self, robot: int, freeze: Callable[[], Solve]) -> None:
        """`freeze` gives a way to solve later from what is held now."""
        self._robot, self._freeze = robot, freeze
        self._solve: Solve | None = None
        self._used, self._logged = Coverage(), -1  # The log ended there when it was frozen.
        self._outlook: Outlook | None = None
        self.owners: set[int] = set()  # Those of whom the newest belief has less. If any, it is in use.
        self._due_s = self._rested_s = inf

    @property
    def has_given_way(self) -> bool:
        return self._solve is None

    def note(self, flaws: Flaws, logged: int) -> None:
        """Of each new belief."""
        dropped, self._outlook = flaws.dropped.items(), None
        self.owners = {owner for owner, gone in dropped if overlap(gone, self._used.ranges(owner)).any()}
        if not self.owners:
            self._solve, self._used, self._logged, self._due_s = self._freeze(), flaws.used, logged, inf

    def outlook(self) -> Outlook | None:
        """None unless it is in use."""
        if self.owners and self._solve and not self._outlook:
            outlook = self._solve()
            if outlook and not len(without_rows(self._used.rows(), outlook.flaws.used.rows())):
                self._outlook, self._used = outlook, outlook.flaws.used
            else:
                self.give_way()
        return self._outlook

    def step(self, now_s: float, logged: int, is_alone: bool, at_rest: Flaws | None) -> float:
        """It is given the newest belief's flaws if the group is at rest. Returns when to step again.

        That time does not depend on whether it is in use, which a query may have decided.
        """
        self._due_s = min(self._due_s, now_s + ROUND_S) if self.owners and not is_alone else inf
        if at_rest is None:
            self._rested_s = inf
        else:  # The keepers may have yet to notice what is left out.
            self._rested_s = min(self._rested_s, now_s + GRACE_S * (at_rest.has_spare and not is_alone))
        awaits_peers = is_alone and bool(self.owners - {self._robot})
        is_over = now_s >= min(self._due_s, self._rested_s) and not awaits_peers
        if self.owners and (is_over or logged - self._logged > MOST_UNSUMMED):
            self.give_way()
        return self._rested_s if now_s < self._rested_s else inf

    def give_way(self) -> None:
        """The newest belief is given, whatever it lacks."""
        self._solve, self._used, self._outlook, self.owners = None, Coverage(), None, set()
