"""Where a robot with no simulator finds its peers, and whom it has refused.

A greeting is the same every time, so a copy of one can come from anywhere. Its address is only *claimed*, and
gets nothing but greetings. An address is *proved* by a datagram that can't have been heard
before. A stray copy may thus add an address, but never displaces one: that takes half a minute in which
the robot is heard elsewhere, or a new life of it.
"""

import logging
from collections.abc import Collection, Mapping

from driftmap.exchange.links.greeter import Sender, carries_no_news
from driftmap.model.answers import Refused
from driftmap.robot.directory import text_of
from driftmap.robot.settings import Address

FORGET_AFTER_S = 30.0  # Three keep-alives of the idlest session.
MOST_ADDRESSES = 4  # Of each kind, for one robot.
# Linux holds a datagram for an absent address for 3 s, and charges it to the socket, which then drops news.
MOST_SILENT = 16  # Of the peers that were not heard lately, so many are sent to at once, in turn.
_LOG = logging.getLogger(__name__)
MOST_REFUSED = 16  # Anybody can send what is refused.
_FOREIGN = "it has another fleet key, or another release"
_TWIN = "two running robots have this id"

_Heard = dict[int, dict[Address, float]]  # By robot and address: when last. The oldest comes first.


class AddressBook:
    """`named` has the peers that the robot was started with, and may change as their names are looked up."""

    def __init__(self, robot: int, named: Mapping[int, Collection[Address]]) -> None:
        self._robot, self._named = robot, named
        self._claimed: _Heard = {}
        self._proved: _Heard = {}
        self._lives: dict[int, tuple[int | None, int]] = {}  # Of the last two sessions with each robot.
        self._refused: dict[Address, tuple[float, Refused]] = {}
        self._welcomed: set[Sender] = set()
        self._turn = 0

    def hear(self, sender: Sender, address: Address, now_s: float) -> None:
        robot = sender.robot
        if sender.proof == "none" or robot == self._robot:
            return self._refuse(robot, address, _FOREIGN if sender.proof == "none" else _TWIN, now_s)
        before, last = self._lives.get(robot, (None, None))
        if sender.proof == "fresh" and sender.life != last:
            self._lives[robot], self._proved[robot] = (last, sender.life), {}
            if sender.life == before:  # A life that has ended never comes back.
                self._refuse(robot, address, _TWIN, now_s)
        heard = (self._proved if sender.proof == "fresh" else self._claimed).setdefault(robot, {})
        heard.pop(address, None)
        heard[address] = now_s
        while len(heard) > min(MOST_ADDRESSES, len(_recent(heard, now_s))):
            del heard[next(iter(heard))]

    def welcomes(self, sender: Sender) -> bool:
        """Whether it is new, and so gets a beacon at once. In a crowd the next may be far off."""
        if sender.proof != "sealed" or sender in self._welcomed:
            return False
        self._welcomed.add(sender)
        return True

    def destinations(self, to: int | None, datagram: bytes, now_s: float) -> set[Address]:
        """Of a datagram for one robot, or for all."""
        is_greeting, found = carries_no_news(datagram), set[Address]()
        for robot in self._audience(is_greeting, now_s) if to is None else [to]:
            found.update(proved := self._proved.get(robot, {}))
            if is_greeting:
                found |= _recent(self._claimed.get(robot, {}), now_s)
            if is_greeting or not proved:
                found.update(self._named.get(robot, ()))
        return found

    def _audience(self, is_greeting: bool, now_s: float) -> set[int]:
        """All that were heard lately. A greeting also goes to a few of the others."""
        heard = {x for some in (self._claimed, self._proved) for x in some if _recent(some[x], now_s)}
        silent = sorted({*self._named, *self._proved} - heard - {self._robot})
        if len(silent) <= MOST_SILENT:
            return heard.union(silent)
        if not is_greeting:
            return heard
        self._turn = (self._turn + MOST_SILENT) % len(silent)
        return heard.union((2 * silent)[self._turn : self._turn + MOST_SILENT])

    def refused(self, now_s: float) -> list[Refused]:
        return [entry for at_s, entry in self._refused.values() if now_s < at_s + FORGET_AFTER_S]

    def trouble(self, now_s: float) -> str:
        """Whom it refuses. One that is refused is told nothing by the other."""
        last = self.refused(now_s)[-3:]
        return "; ".join(f"it refuses robot {x.robot} at {x.address}: {x.why}" for x in last)

    def _refuse(self, robot: int, address: Address, why: str, now_s: float) -> None:
        entry, listed = Refused(robot, text_of(address), why), self.refused(now_s)
        if entry.address not in (x.address for x in listed) and len(listed) < MOST_REFUSED:
            _LOG.info("robot %s at %s is refused: %s", robot, entry.address, why)
        self._refused.pop(address, None)
        self._refused[address] = now_s, entry
        if len(self._refused) > MOST_REFUSED:
            del self._refused[next(iter(self._refused))]


def _recent(heard: Mapping[Address, float], now_s: float) -> set[Address]:
    return {address for address, at_s in heard.items() if now_s < at_s + FORGET_AFTER_S}
