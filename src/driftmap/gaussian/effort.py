"""One allowance of work for all the searches behind a belief, and a note of any that was cut short.

The searches nest: each hinge is tried with each rival stretch, in several passes, with many rivals each. So
their own bounds multiply to hours, and only a shared one means anything. Work is counted and not timed, so
that robots with the same evidence stop at the same place. Its unit is a solver's step in the plane.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from math import inf

# Steps times claims, which is some five seconds; but never fewer steps than the second, which is four times
# what any sound map has taken. See journal/giving-up.md.
WORK, LEAST_STEPS = 3_000_000, 10_000
_FIXED_CLAIMS = 100  # A step's fixed cost is that of so many claims.


@dataclass
class Effort:
    allowance: float = inf
    spent: int = 0
    untried: set[str] = field(default_factory=set)  # What the searches that were cut short had yet to try.


_current: ContextVar[Effort] = ContextVar("effort")


@contextmanager
def counted(claims: int) -> Iterator[Effort]:
    """Outside such a block, work is free."""
    token = _current.set(effort := Effort(max(WORK // (claims + _FIXED_CLAIMS), LEAST_STEPS)))
    try:
        yield effort
    finally:
        _current.reset(token)


def spend(steps: int) -> None:
    _current.get(Effort()).spent += steps


def may_try(what: str, *, is_within_bound: bool = True) -> bool:
    """Ask only when there is something to try. `is_within_bound` is about the search's own bound."""
    effort = _current.get(Effort())
    if is_within_bound and effort.spent < effort.allowance:
        return True
    effort.untried.add(what)
    return False
