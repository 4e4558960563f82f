"""The seeded schedule of faults. An episode is a fault on one robot, together with its repair."""

import random
from collections.abc import Sequence
from dataclasses import dataclass

from driftmap.history.record import Deed

# Each kind's deeds, and the share of the episode at which each is done.
KINDS: dict[str, list[tuple[float, Deed]]] = {
    "kill": [(0, "kill"), (1, "restart")],
    "restart": [(0, "restart")],
    "pause": [(0, "pause"), (1, "resume")],
    "wipe": [(0, "kill"), (0, "wipe"), (1, "restart")],
    "old_disk": [(0, "kill"), (0, "back_up"), (0, "restart"), (1, "kill"), (1, "restore"), (1, "restart")],
    "isolate": [(0, "isolate"), (1, "heal")],
    "isolated_restart": [(0, "isolate"), (0.5, "restart"), (1, "heal")],
    "replay": [(0, "replay")],
}
# A pause stays well within a call's time limit.
LONGEST_S = {"kill": 20, "pause": 15, "wipe": 10, "old_disk": 60, "isolate": 60, "isolated_restart": 40}
_REST_S = 1.0  # Between one robot's episodes.


@dataclass(frozen=True)
class Episode:
    kind: str
    robot: int
    start_s: float
    end_s: float

    def deeds(self) -> list[tuple[float, Deed]]:
        return [(self.start_s + share * (self.end_s - self.start_s), do) for share, do in KINDS[self.kind]]


def schedule_for(
    seed: int, robots: Sequence[int], end_s: float, every_s: float, kinds: Sequence[str]
) -> list[Episode]:
    """Episodes that all end by `end_s`. The kinds are dealt like cards, so even a short run has them all."""
    draw = random.Random(f"faults {seed}")
    free_s = dict.fromkeys(robots, 0.0)
    episodes: list[Episode] = []
    deck: list[str] = []
    start_s = every_s * draw.random()
    while every_s > 0 and start_s < end_s:
        if free := [robot for robot in robots if free_s[robot] <= start_s]:
            deck = deck or draw.sample(kinds, len(kinds))
            kind, robot = deck.pop(), draw.choice(free)
            # However small the fleet, most of it is free for the next fault.
            length_s = min(LONGEST_S.get(kind, 0), every_s * len(robots)) * draw.random() ** 2
            episodes.append(Episode(kind, robot, start_s, min(start_s + length_s, end_s)))
            free_s[robot] = episodes[-1].end_s + _REST_S
        start_s += every_s * draw.uniform(0.5, 1.5)
    return episodes
