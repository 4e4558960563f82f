"""One allowance of work for all the searches behind a belief, and a note of any that was cut short.

The searches nest: each hinge is tried with each rival stretch, in several passes, with many rivals each. So
their own bounds multiply to hours, and only a shared one means anything. Work is counted and not timed, so
that robots with the same evidence stop at the same place. Its unit is a solver's step in the plane.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field

ALLOWANCE = 30_000  # Some ten seconds, if the map is small. See journal/giving-up.md.


@dataclass
class Effort:
    spent: int = 0
    untried: set[str] = field(default_factory=set)  # What the searches that were cut short had yet to try.
    is_thorough: bool = False


_current: ContextVar[Effort] = ContextVar("effort")


@contextmanager
def counted() -> Iterator[Effort]:
    """Outside such a block, work is free."""
    token = _current.set(effort := Effort())
    try:
        yield effort
    finally:
        _current.reset(token)


@contextmanager
def thoroughly() -> Iterator[None]:
    """For a second search, if the outcome of the first was only a draft."""
    effort = _current.get(Effort())
    effort.is_thorough = True
    try:
        yield
    finally:
        effort.is_thorough = False


def is_thorough() -> bool:
    return _current.get(Effort()).is_thorough


def spend(steps: int) -> None:
    _current.get(Effort()).spent += steps


def may_try(what: str, *, is_within_bound: bool = True) -> bool:
    """Ask only when there is something to try. `is_within_bound` is about the search's own bound."""
    effort = _current.get(Effort())
    if is_within_bound and effort.spent < ALLOWANCE:
        return True
    effort.untried.add(what)
    return False
