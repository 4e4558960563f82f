"""Watches what engines send. One has a twin that is never asked anything, and must send the same."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any, cast

from driftmap.engines.base import Engine, EngineFactory, Outbox, Setup
from driftmap.model.messages import Reach

_EVENTS = (
    "measure",
    "note_clock",
    "wind_up",
    "absorb",
    "note_time",
    "note_delay",
    "add_sums",
    "read",
    "note_clock_step",
    "note_asked",
)
_SENT = "records", "letters", "increments", "wake_s"  # Notes stay with the robot, and may cache an answer.


class DivergedError(Exception):
    pass


class Watching:
    """An engine factory."""

    def __init__(self, factory: EngineFactory, twinned: int) -> None:
        self._factory, self._twinned = factory, twinned
        self.made: defaultdict[int, dict[int, int]] = defaultdict(dict)  # By robot and sum: its last version.

    def __getattr__(self, name: str) -> Any:
        """The engine's static functions on sums."""
        return getattr(getattr(self._factory, "func", self._factory), name)

    def __call__(self, setup: Setup) -> Engine:
        twin = (
            self._factory(replace(setup, notes=dict(setup.notes))) if setup.robot == self._twinned else None
        )
        return cast(Engine, _Watched(self._factory(setup), twin, self.made[setup.robot]))


class _Watched:
    def __init__(self, asked: Engine, twin: Engine | None, made: dict[int, int]) -> None:
        self.asked, self._twin, self._made = asked, twin, made

    def __getattr__(self, name: str) -> Any:
        found = getattr(self.asked, name)
        return (
            partial(_call_both, found, getattr(self._twin, name)) if self._twin and name in _EVENTS else found
        )

    def step(self, now_s: float, reach: Reach, /) -> Outbox:
        out = self.asked.step(now_s, reach)
        other = self._twin.step(now_s, reach) if self._twin else out
        if unlike := [name for name in _SENT if getattr(out, name) != getattr(other, name)]:
            raise DivergedError(f"gives other {' and '.join(unlike)} than its twin, which was never asked")
        self._made.update((increment.sum, increment.version) for increment in out.increments)
        return out


def _call_both(first: Callable[..., None], second: Callable[..., None], *event: object) -> None:
    first(*event)
    second(*event)
