"""An earlier state of another robot's: see `peers/relayed_poses.py`. The record's span is that robot's id."""

from typing import NamedTuple

_LIFE_BYTES = 4


class PassedOn(NamedTuple):
    life: int
    state: bytes

    def to_bytes(self) -> bytes:
        return self.life.to_bytes(_LIFE_BYTES) + self.state

    @classmethod
    def from_bytes(cls, body: bytes) -> "PassedOn":
        return cls(int.from_bytes(body[:_LIFE_BYTES]), body[_LIFE_BYTES:])
