"""The state of one closure that its owner is pulling, and of a run of them that share a record."""

from dataclasses import dataclass, field
from enum import IntEnum

import msgspec

from driftmap.engines.clustered.path.store import Stretch
from driftmap.engines.clustered.wire.letters import Item, Says
from driftmap.model.measurements import Closure

NEVER = -1e18


class Standing(IntEnum):
    OPEN = 0  # Not yet in the evidence.
    IN = 1
    OUT = 2
    PROMOTED = 3


class Side(msgspec.Struct, array_like=True, gc=False):
    """The conversation with the owner of one end."""

    robot: int
    pose: int
    end: bytes | None = None  # Empty if landmarks don't hold the pose.
    round: int = 0
    force: bytes = b""
    confirmed: bool = True  # It has answered this round's force.
    answers: int = 0
    shift: bytes = b""
    sent_s: float = NEVER
    tries: int = 0

    @property
    def awaited(self) -> bool:
        return self.end is None or not self.confirmed

    def request(self, seq: int) -> Item:
        if self.end is None:
            return Item(Says.ASK, seq, self.pose)
        return Item(Says.FORCE, seq, self.pose, self.force, self.round)

    def push(self, force: bytes) -> None:
        self.force, self.round, self.answers = force, self.round + 1, 0
        self.confirmed, self.sent_s, self.tries = False, NEVER, 0

    def hear(self, item: Item) -> bool:
        """Whether the item was news."""
        if item.says == Says.END:
            news = self.end is None or (bool(self.end) and not item.data)
            self.end = item.data if news else self.end
            return news
        if item.round > self.round and self.round:  # It holds a force from before our disk was lost.
            self.round = item.round
            self.push(self.force)
            return True
        if item.round != self.round or item.number <= self.answers:
            return False
        self.confirmed, self.answers, self.shift = True, item.number, item.data
        return True


class Pulled(msgspec.Struct, array_like=True, eq=False, gc=False):
    closure: Closure
    sides: tuple[Side, Side]  # The own pose, then the peer's.
    standing: Standing = Standing.OPEN
    force: list[float] = []  # As last sent, on the whitened residual.
    rounds: int = 0  # Since its force last stood still.

    @property
    def seq(self) -> int:
        return self.closure.seq

    @property
    def awaited(self) -> bool:
        return self.sides[0].awaited or self.sides[1].awaited


@dataclass(eq=False)
class Run:
    """Closures of one stretch with no other edge between them, so that their record overlaps no other."""

    stretch: Stretch
    members: list[Pulled] = field(default_factory=list)
    due_s: float | None = None  # Since when it has had something new to publish.

    @property
    def decided(self) -> list[Pulled]:
        return [member for member in self.members if member.standing != Standing.OPEN]

    @property
    def accepted(self) -> list[Pulled]:
        return [member for member in self.members if member.standing == Standing.IN]
