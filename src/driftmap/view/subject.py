"""What the live page needs of a fleet."""

from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Protocol

from driftmap.fleet.faults import Action
from driftmap.fleet.folder import FleetFile
from driftmap.model.source import LinkEvent, Source


class Subject(Protocol):
    @property
    def source(self) -> Source: ...

    @property
    def now_s(self) -> float:
        """The time in the shift. It runs on after the input's end."""

    @property
    def stopped_s(self) -> Mapping[int, float]:
        """Since when each of this machine's robots that is not running has been so."""

    @property
    def report(self) -> Path | None:
        """Where `run` will leave its report."""

    @property
    def timeline(self) -> Path | None: ...

    @property
    def answered(self) -> bool:
        """Whether `run` has saved the final answers, so that the fleet is about to stop."""

    @property
    def quiet_for_s(self) -> float | None:
        """Seconds since the last measurement, link event or fault; None while more is to come."""

    @property
    def links(self) -> Collection[LinkEvent] | None:
        """The links that the input has up. None means that every pair is linked."""

    @property
    def isolated(self) -> Collection[int]: ...

    def describe(self) -> FleetFile: ...

    async def sent_bytes(self) -> Mapping[tuple[int, int], int]:
        """By sender and recipient, since the start."""

    async def inject(self, do: Action, robot: int) -> str:
        """Says what was done, or raises `InputError` or `FleetError`."""
