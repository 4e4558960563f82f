"""What the live page needs of a fleet."""

from collections.abc import Collection, Mapping
from typing import Protocol

from driftmap.fleet.faults import Action
from driftmap.fleet.folder import FleetFile
from driftmap.model.source import LinkEvent, Source


class Subject(Protocol):
    @property
    def source(self) -> Source: ...

    @property
    def shift_s(self) -> float:
        """How far the replay has come, on the input's clock."""

    @property
    def quiet_for_s(self) -> float | None:
        """Real seconds since the last measurement, link event or fault; None while more is to come."""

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
