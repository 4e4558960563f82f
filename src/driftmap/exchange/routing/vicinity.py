"""Which of a robot's links add something, judged from its neighbours' lists of links.

Most neighbours hear each other too, so to tell them all everything would tell each of them many times over.
"""

from collections.abc import Sequence, Set

from driftmap.exchange.routing.routes import STEADY_COST, Routes

_NOBODY: Set[int] = frozenset()


def _rank(*robots: int) -> int:
    """An arbitrary order, which is the same on every robot."""
    return hash(robots)


class Vicinity:
    def __init__(self, robot: int, routes: Routes) -> None:
        self._robot, self._routes = robot, routes
        self._grounds: tuple[Sequence[int], Sequence[int], int] | None = None
        self._linked: dict[int, set[int]] = {}  # By neighbour: the others that it has a steady link with.
        self._onward: dict[int | None, list[int]] = {}
        # The links that no two of higher rank make up for. Over the fleet they join all that links join, with
        # about three at each robot (Wattenhofer and Zollinger's XTC).
        self.spine: set[int] = set()

    def review(self, working: Sequence[int], steady: Sequence[int]) -> None:
        """Given the neighbours that answer, and those of them whose links don't keep dropping."""
        if self._grounds == (grounds := (working, steady, self._routes.near_changes)):
            return
        self._grounds, self._onward, lists = grounds, {}, self._routes.lists
        listed = {a: {b for b, cost in lists.get(a, {}).items() if cost == STEADY_COST} for a in working}
        self._linked = linked = {a: {b for b in listed[a] if a in listed.get(b, ())} for a in working}
        ranks = {peer: (peer not in steady, _rank(*sorted((self._robot, peer)))) for peer in working}
        self.spine = {
            peer
            for peer, rank in ranks.items()
            if not any(
                ranks[via] < rank and (False, _rank(*sorted((via, peer)))) < rank for via in linked[peer]
            )
        }

    def hearers(self, neighbour: int | None) -> Set[int]:
        """The other neighbours that are in its range."""
        return self._linked.get(neighbour, _NOBODY) if neighbour is not None else _NOBODY

    def onward(self, came_from: int | None) -> list[int]:
        """Whom to pass a flood on to: those that are likely to get it from nobody else as soon."""
        if (onward := self._onward.get(came_from)) is None:
            told = self.hearers(came_from)
            rivals = {rival for rival in told if _rank(rival) < _rank(self._robot)}
            onward = self._onward[came_from] = [
                peer
                for peer, others in self._linked.items()
                if peer != came_from and peer not in told and rivals.isdisjoint(others)
            ]
        return onward
