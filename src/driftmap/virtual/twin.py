"""An engine beside a twin that is never asked anything. Queries change nothing, so both must say the same."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any, cast

from driftmap.engines.base import Engine, EngineFactory, Outbox, Setup
from driftmap.model.messages import Reach

_EVENTS = "measure", "absorb", "add_sums", "read"
_SENT = "records", "letters", "increments", "wake_s"  # Notes stay with the robot, and may cache an answer.


class DivergedError(Exception):
    pass


class Twinned:
    """An engine factory that gives one robot's engine a twin."""

    def __init__(self, factory: EngineFactory, robot: int) -> None:
        self._factory, self._robot = factory, robot
        self.compose = getattr(factory, "compose", b"".join)

    def __call__(self, setup: Setup) -> Engine:
        if setup.robot != self._robot:
            return self._factory(setup)
        unasked = self._factory(replace(setup, notes=dict(setup.notes)))
        return cast(Engine, _Pair(self._factory(setup), unasked))


class _Pair:
    def __init__(self, asked: Engine, unasked: Engine) -> None:
        self.asked, self._unasked = asked, unasked

    def __getattr__(self, name: str) -> Any:
        found = getattr(self.asked, name)
        return partial(_call_both, found, getattr(self._unasked, name)) if name in _EVENTS else found

    def step(self, now_s: float, reach: Reach, /) -> Outbox:
        out, other = self.asked.step(now_s, reach), self._unasked.step(now_s, reach)
        if unlike := [name for name in _SENT if getattr(out, name) != getattr(other, name)]:
            raise DivergedError(f"gives other {' and '.join(unlike)} than its twin, which was never asked")
        return out


def _call_both(first: Callable[..., None], second: Callable[..., None], *event: object) -> None:
    first(*event)
    second(*event)
