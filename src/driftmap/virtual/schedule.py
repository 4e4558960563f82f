"""Seeded schedules of faults. An episode is a fault together with its repair, so any subset is a schedule."""

import random
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from driftmap.virtual.fleet import Crash, VirtualFleet
from driftmap.virtual.traps import POINTS, SUM_POINTS, Point, SumPoint, TrapDisk

Steps = Iterator[tuple[float, Callable[[], object]]]  # Actions, and their times.

RETRY_S = 0.5  # Time enough for the feed to offer one batch.
_ROOM_TO_SPOIL_S = 55.0  # For a piece before a wipe, and one after.
FLAP_S = 1.0  # Down for one second and up for one: 30 flaps a minute.


@dataclass(frozen=True)
class Episode:
    kind: str
    robots: tuple[int, ...]  # All the robots, shuffled. A kind uses as many of the first ones as it needs.
    start_s: float
    end_s: float
    variant: int  # Chooses among a kind's details.
    alone_s: float = 0.0  # How long the robot is cut off from `end_s` on, so that nobody can put it right.

    @property
    def robot(self) -> int:
        return self.robots[0]

    @property
    def side(self) -> tuple[int, ...]:
        return self.robots[: 1 + self.variant % max(len(self.robots) - 1, 1)]

    @property
    def over_s(self) -> float:
        """When it last does anything."""
        return self.start_s if self.kind == "clock_jump" else self.end_s + self.alone_s

    def plan(self, fleet: VirtualFleet) -> None:
        for when_s, action in KINDS[self.kind](fleet, self):
            fleet.at(when_s, action)
        if self.alone_s:
            fleet.at(self.end_s, partial(fleet.isolate, self.robot))
            fleet.at(self.end_s + self.alone_s, partial(fleet.heal, self.robot))

    def __str__(self) -> str:
        details = {
            "crash": f"robot {self.robot} {POINTS[self.variant % len(POINTS)]}",
            "custody_crash": f"robot {self.robot} {SUM_POINTS[self.variant // 2 % len(SUM_POINTS)]}",
            "one_way": f"robot {self.robot} to robot {self.robots[-1]}",
            "clock_jump": f"robot {self.robot} by {_jump_s(self):+g} s",
            "slow_engine": f"robot {self.robot}, a step every {_step_s(self):g} s",
            **dict.fromkeys(["partition", "lasting_split", "blackout"], f"robots {sorted(self.side)}"),
            **dict.fromkeys(_CONTACTS, f"robots {sorted(self.side)}, for {_contact_s(self):g} s"),
        }
        whom = details.get(self.kind, f"robot {self.robot}")
        alone = f", then alone for {self.alone_s:.2f} s" if self.alone_s else ""
        return f"{self.start_s:6.2f} to {self.end_s:6.2f} s  {self.kind}: {whom}{alone}"


def _pair(start: Callable[[VirtualFleet, int], None], end: Callable[[VirtualFleet, int], None]) -> "Kind":
    def steps(fleet: VirtualFleet, episode: Episode) -> Steps:
        yield episode.start_s, partial(start, fleet, episode.robot)
        yield episode.end_s, partial(end, fleet, episode.robot)

    return steps


def _crash(fleet: VirtualFleet, episode: Episode) -> Steps:
    return _crash_at(POINTS[episode.variant % len(POINTS)], fleet, episode)


def _custody_crash(fleet: VirtualFleet, episode: Episode) -> Steps:
    return _crash_at(SUM_POINTS[episode.variant // 2 % len(SUM_POINTS)], fleet, episode)


def _crash_at(point: Point | SumPoint, fleet: VirtualFleet, episode: Episode) -> Steps:
    def arm(armed: bool) -> None:
        if isinstance(disk := fleet.hosts[episode.robot].disk, TrapDisk):
            crash = Crash(power_lost=episode.variant % 2 == 1)
            disk.trap = (point, crash) if armed else None

    yield episode.start_s, partial(arm, True)
    if episode.variant % 3 == 0 and episode.end_s - RETRY_S > episode.start_s:
        # A second failure before the next sync: what the first one left unsynced must not be relied on.
        yield episode.end_s - RETRY_S, partial(fleet.restart, episode.robot)
        yield episode.end_s, partial(fleet.power_loss, episode.robot)
    yield episode.end_s, partial(arm, False)
    yield episode.end_s, partial(fleet.restart, episode.robot)


def _death(fleet: VirtualFleet, episode: Episode) -> Steps:
    yield episode.end_s, partial(fleet.destroy, episode.robot)


def _blackout(fleet: VirtualFleet, episode: Episode) -> Steps:
    for robot in episode.side:
        yield episode.start_s, partial(fleet.power_loss, robot)
        yield episode.end_s, partial(fleet.restart, robot)


def _old_disk(fleet: VirtualFleet, episode: Episode, *, feed_again: bool) -> Steps:
    def back_up() -> None:
        restore = partial(fleet.restore, episode.robot, fleet.backup(episode.robot), feed_again=feed_again)
        fleet.at(episode.end_s, restore)
        fleet.at(episode.end_s, partial(fleet.restart, episode.robot))

    yield episode.start_s, back_up


def _one_way(fleet: VirtualFleet, episode: Episode) -> Steps:
    yield episode.start_s, partial(fleet.cut, episode.robot, episode.robots[-1])
    yield episode.end_s, partial(fleet.heal, episode.robot)


def _flap(fleet: VirtualFleet, episode: Episode) -> Steps:
    when_s = episode.start_s
    while when_s < episode.end_s:
        yield when_s, partial(fleet.isolate, episode.robot)
        yield min(when_s + FLAP_S, episode.end_s), partial(fleet.heal, episode.robot)
        when_s += 2 * FLAP_S


def _partition(fleet: VirtualFleet, episode: Episode) -> Steps:
    yield episode.start_s, partial(fleet.partition, episode.side)
    for robot in episode.side:
        yield episode.end_s, partial(fleet.heal, robot)


def _lasting_split(fleet: VirtualFleet, episode: Episode) -> Steps:
    yield episode.end_s, partial(fleet.partition, episode.side)


def _contact_s(episode: Episode) -> float:
    return min((0.2, 0.5, 1.0, 2.0, 4.0)[episode.variant // 8 % 5], episode.end_s - episode.start_s)


def _contact(fleet: VirtualFleet, episode: Episode, *, is_last: bool) -> Steps:
    """Two sides that have been apart meet for too short a time to exchange all, and part again."""
    parted_s = episode.end_s if is_last else (episode.start_s + _contact_s(episode) + episode.end_s) / 2
    yield episode.start_s, partial(fleet.partition, episode.side)
    for robot in episode.side:
        yield parted_s - _contact_s(episode), partial(fleet.heal, robot)
    yield parted_s, partial(fleet.partition, episode.side)
    for robot in () if is_last else episode.side:
        yield episode.end_s, partial(fleet.heal, robot)


def _step_s(episode: Episode) -> float:
    return (1.0, 4.0, 30.0)[episode.variant % 3]


def _slow_engine(fleet: VirtualFleet, episode: Episode) -> Steps:
    yield episode.start_s, partial(fleet.slow_down, episode.robot, _step_s(episode))
    yield episode.end_s, partial(fleet.slow_down, episode.robot, 0.0)


def _jump_s(episode: Episode) -> float:
    return (-1) ** episode.variant * (0.5, 20.0, 3600.0)[episode.variant % 3]


def _clock_jump(fleet: VirtualFleet, episode: Episode) -> Steps:
    yield episode.start_s, partial(fleet.jump_clock, episode.robot, _jump_s(episode))


def _replay(fleet: VirtualFleet, _robot: int) -> None:
    fleet.replay()


Kind = Callable[[VirtualFleet, Episode], Steps]
KINDS: dict[str, Kind] = {
    "kill": _pair(VirtualFleet.kill, VirtualFleet.restart),
    "crash": _crash,
    "custody_crash": _custody_crash,
    "death": _death,
    "power_loss": _pair(VirtualFleet.power_loss, VirtualFleet.restart),
    "blackout": _blackout,
    "pause": _pair(VirtualFleet.pause, VirtualFleet.resume),
    "wipe": _pair(VirtualFleet.wipe, VirtualFleet.restart),
    "wipe_unfed": _pair(partial(VirtualFleet.wipe, feed_again=False), VirtualFleet.restart),
    "old_disk": partial(_old_disk, feed_again=True),
    "old_disk_unfed": partial(_old_disk, feed_again=False),
    "lost_notes": _pair(VirtualFleet.lose_notes, VirtualFleet.restart),
    "lost_archive": _pair(VirtualFleet.lose_archive, VirtualFleet.restart),
    "full_disk": _pair(VirtualFleet.fill_disk, VirtualFleet.free_disk),
    "isolate": _pair(VirtualFleet.isolate, VirtualFleet.heal),
    "one_way": _one_way,
    "flap": _flap,
    "partition": _partition,
    "lasting_split": _lasting_split,
    "replay": _pair(_replay, _replay),
    "corrupt": _pair(VirtualFleet.corrupt, VirtualFleet.corrupt),
    "clock_jump": _clock_jump,
    "brief_contact": partial(_contact, is_last=False),
    "last_contact": partial(_contact, is_last=True),
    "slow_engine": _slow_engine,
}
_CONTACTS = "brief_contact", "last_contact"
_LASTING = *_CONTACTS, "slow_engine"  # These matter only if they last, and so have a draw of their own.
# After these, a robot may have forgotten what it has sent. A full disk drops its notes.
FORGETFUL = "wipe", "wipe_unfed", "old_disk", "old_disk_unfed", "lost_notes", "lost_archive", "full_disk"
_RESTARTING = *FORGETFUL, "kill", "crash", "custody_crash", "power_loss"


def schedule_for(seed: int, robots: Sequence[int], horizon_s: float) -> list[Episode]:
    """A few kinds of fault, several times over: in a narrow mix, faults of one kind pile up."""
    draw = random.Random(f"schedule {seed}")
    kinds = draw.sample(sorted(KINDS.keys() - _LASTING), draw.randint(1, 6))
    if draw.random() < 0.5:  # What custody fears most.
        kinds = ["death", *draw.sample(FORGETFUL, 2), *kinds[:2]]
    episodes = []
    for _ in range(draw.randint(2, 10)):
        start_s = draw.uniform(0, horizon_s)
        # 50 ms to 30 s, evenly in the logarithm.
        end_s = min(start_s + 0.05 * 600 ** draw.random(), horizon_s)
        shuffled = tuple(draw.sample(robots, len(robots)))
        kind, variant = draw.choice(kinds), draw.randrange(2**16)
        alone_s = min(draw.uniform(2, 30), horizon_s - end_s) * (kind in _RESTARTING and draw.random() < 0.4)
        episodes.append(Episode(kind, shuffled, start_s, end_s, variant, alone_s))
    if len(robots) > 2 and horizon_s > _ROOM_TO_SPOIL_S and draw.random() < 0.5:
        episodes += spoiling(draw, robots, horizon_s)
    for kind in (kind for kind in _LASTING if draw.random() < 0.2):
        start_s = draw.uniform(0, 0.7) * horizon_s
        end_s = min(start_s + draw.uniform(5, 60), horizon_s)
        episodes.append(
            Episode(kind, tuple(draw.sample(robots, len(robots))), start_s, end_s, draw.randrange(2**16))
        )
    return sorted(episodes, key=lambda episode: episode.start_s)


def spoiling(draw: random.Random, robots: Sequence[int], horizon_s: float) -> list[Episode]:
    """A wiped robot sums its path again beside one that never saw the first sums, so that they need a recall.

    Faults drawn one by one hardly ever do that.
    """
    shuffled = tuple(draw.sample(robots, len(robots)))
    wiped_s = draw.uniform(0.35, 0.5) * horizon_s
    return [
        Episode("isolate", shuffled[1:] + shuffled[:1], 0.0, wiped_s, 0),
        Episode("wipe", shuffled, wiped_s - RETRY_S, wiped_s + RETRY_S, 0),
        Episode("partition", shuffled, wiped_s, draw.uniform(0.8, 1.0) * horizon_s, 1),
    ]
