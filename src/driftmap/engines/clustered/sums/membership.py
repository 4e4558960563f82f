"""Who is in reach, as far as custody is concerned."""

from bisect import bisect_left
from collections.abc import Callable, Mapping, Set
from dataclasses import dataclass, field

from driftmap.engines.clustered.wire.sums import Life


@dataclass(frozen=True)
class Membership:
    own: Life
    hops: Mapping[int, int]  # To each robot in reach.
    lives: Mapping[int, int]  # Each robot's newest life, if it has said.
    in_sync: bool  # The robot lacks nothing that its neighbours held a moment ago, or has none.
    stuck: Set[int] = frozenset()  # The robots whose disks refuse what they add to sums.
    # Whether this life has been in sync, at some time, with each robot that it knows of in reach.
    has_met_all: bool = True
    busy: Set[int] = frozenset()  # The robots whose engines have yet to get to a letter from this one.
    is_late: bool = False  # The shift had begun before this life first met anybody.
    known: Set[int] = frozenset()  # The robots that its disk knew of at the start.
    acknowledged: Mapping[int, int] = field(default_factory=dict)  # As in a `Reach`, like the next.
    round_trip_s: int = 0
    author: Callable[[int, int], list[int]] = lambda robot, seq: []  # See `Lineages.author`.
    supersedes: tuple[int, ...] = ()  # The names of this drive's lives under other ids.
    # A large fleet is coming to rest, or is at rest. Whatever moves then is waited for by all, at the pace of
    # the slowest download. So custody and flooded terms stay where they are. See journal/last-word.md.
    has_stopped: bool = False

    def has(self, life: Life) -> bool:
        robot, number = life
        if robot in self.stuck:
            return False
        if robot == self.own[0]:
            return life == self.own
        return robot in self.hops and self.lives.get(robot, number) == number


def nearest_first(robot: int, hops: Mapping[int, int]) -> list[int]:
    """Its peers. Among the equally near it prefers the next ids, so that a crowd shares a burden."""
    ids = sorted(hops)
    at = bisect_left(ids, robot)
    return sorted([*ids[at + (robot in hops) :], *ids[:at]], key=hops.__getitem__)
