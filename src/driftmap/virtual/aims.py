"""Kinds of search. Faults and twists that are drawn one by one seldom meet in these ways."""

import random
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Literal

from driftmap.model.measurements import Survey
from driftmap.virtual.schedule import Episode, schedule_for
from driftmap.virtual.trial import OVERTIME_S, Case, case_for
from driftmap.virtual.twists import CheckSurvey, DeadOdometry, NewDrive, Park, Twists
from driftmap.virtual.used_ids import FIRST, SECOND, UsedIdWorld
from driftmap.virtual.worlds import WORLDS, Settings, World, tilted, world_for

_DISKS: tuple[Literal["empty", "stopped", "running"], ...] = "empty", "empty", "stopped", "running"
_LONG_WORLDS = (
    *["tagged"] * 2,
    *["half_tagged", "no_priors", "outliers", "tight_closures", "shared_surveys", "moved_tag"],
)
_LOSSES = (*["old_disk"] * 4, "old_disk_unfed", *["lost_archive"] * 2, "lost_notes", "power_loss", "wipe")
_MISHAPS = "kill", "power_loss", "custody_crash", "lost_archive", "full_disk", "kill"


def second_lives(seed: int) -> Case:
    """Robot 0 is wiped, and shares its path again among robots that never heard its first life.

    Then it dies, comes back on an old disk that is not fed, or lives, and the two sides meet.
    """
    draw = random.Random(f"aimed {seed}")
    count, duration_s = draw.choice([3, 4, 4, 5]), draw.choice([25, 35])
    settings, robots = _small_mine(draw, count, duration_s), tuple(range(count))
    wiped_s = draw.uniform(0.5, 0.8) * duration_s
    met_s = draw.uniform(wiped_s + 8, duration_s + OVERTIME_S)
    episodes = [
        Episode("isolate", (1, 0, *robots[2:]), 0.0, wiped_s, 0),
        Episode("wipe", robots, wiped_s - 0.5, wiped_s + 0.5, 0),
        Episode("partition", robots, wiped_s, met_s, 1),
    ]
    if draw.random() < 0.6:  # Its first life then cuts its path elsewhere than its second.
        full_s = draw.uniform(5, wiped_s - 4)
        episodes.append(Episode("full_disk", robots, full_s, full_s + 3, 0))
    fate = draw.choice(["death", "death", "old_disk_unfed", "lives"])
    if fate == "death":
        episodes.append(Episode(fate, robots, met_s - 1.1, met_s - 1, 0))
    if fate == "old_disk_unfed":
        episodes.append(
            Episode(fate, robots, draw.uniform(5, wiped_s - 1), draw.uniform(wiped_s + 5, met_s), 0)
        )
    if count > 3 and draw.random() < 0.5:
        episodes.append(Episode("death", (2, 0, 1, *robots[3:]), met_s - 0.6, met_s - 0.5, 0))
    return Case(World("tagged", seed, count, settings), sorted(episodes, key=lambda e: e.start_s))


def minorities(seed: int) -> Case:
    """A robot and one peer leave the rest. The robot forgets, and goes back to the rest without the peer.

    The peer, which knows more of it, returns a minute or two later, often just after the robot has died.
    The shift is long enough for sums to be joined meanwhile, and has few poses so that it stays cheap.
    """
    draw = random.Random(f"joins {seed}")
    count, duration_s = draw.choice([3, 3, 4, 5]), draw.choice([220, 280])
    kind = draw.choice(_LONG_WORLDS)
    settings = _small_mine(draw, count, duration_s) | {
        "rates.poses_per_s": 3,
        "rates.speed_m_s": 1,
        "rates.closures_per_min": draw.choice([0, 3, 8]),
    }
    episodes = _forgetting_apart(draw, tuple(draw.sample(range(count), count)), duration_s)
    for _ in range(draw.randint(0, 3)):
        start_s, mishap = draw.uniform(20, duration_s - 10), draw.choice(_MISHAPS)
        shuffled, end_s = tuple(draw.sample(range(count), count)), start_s + draw.uniform(0.2, 10)
        episodes.append(Episode(mishap, shuffled, start_s, end_s, draw.randrange(2**16)))
    return Case(World(kind, seed, count, settings | WORLDS[kind]), sorted(episodes, key=lambda e: e.start_s))


def _forgetting_apart(draw: random.Random, robots: tuple[int, ...], duration_s: float) -> list[Episode]:
    """The first robot forgets what only the second has heard. The first and the third may die."""
    split_s = draw.uniform(30, 80)
    backup_s, back_s = split_s + draw.uniform(-15, 15), split_s + draw.uniform(25, 70)
    met_s = min(back_s + draw.uniform(70, 140), duration_s + 4)
    loss = draw.choice(_LOSSES)
    episodes = [
        Episode("partition", robots, split_s, back_s, 1),
        Episode(loss, robots, backup_s if loss.startswith("old_disk") else back_s - 1, back_s - 0.01, 0),
        # The peer is cut off just after the partition's repair, which would undo the cut.
        Episode("isolate", robots[1:] + robots[:1], back_s + 1e-6, met_s, 0),
    ]
    for dying in draw.sample([robots[0], robots[0], robots[2]], draw.choice([0, 1, 1, 2])):
        dead_s, others = met_s + draw.uniform(-10, 1), sorted({*robots} - {dying})
        episodes.append(Episode("death", (dying, *others), dead_s - 0.1, dead_s, 0))
    return episodes


def glimpses(seed: int) -> Case:
    """Tags are glimpsed from afar, and the robots part for good, each with some of the others' path."""
    draw = random.Random(f"glimpses {seed}")
    count, duration_s = draw.choice([2, 3]), draw.choice([25, 35])
    settings = _small_mine(draw, count, duration_s) | {
        "dimension": draw.choice([2, 2, 3]),
        "mine.length_m": 100 * count,
        "rates.poses_per_s": 20,
        "rates.closures_per_min": 0,
    }
    parted_s = draw.uniform(0.6, 1.0) * duration_s
    split = Episode("lasting_split", tuple(range(count)), parted_s, parted_s, 0)
    return Case(World("tagged", seed, count, settings, Twists(glimpses=1.0)), [split])


def dead_odometry(seed: int) -> Case:
    """Robot 0's odometry stands still or falls short for a while, and perhaps a fault follows."""
    draw = random.Random(f"dead odometry {seed}")
    count, duration_s = draw.choice([2, 3, 4]), draw.choice([25, 35])
    settings = _small_mine(draw, count, duration_s) | {
        "dimension": draw.choice([2, 2, 3]),
        "tags.untagged": draw.choice([0.0, 0.0, 0.5]),
        "control.survey_spacing_m": 25,
    }
    start_s, for_s = draw.uniform(0.2, 0.7) * duration_s, draw.choice([0.5, 2.0, 6.0])
    dead = DeadOdometry(0, start_s, for_s, draw.choice([0.0, 0.0, 0.5]))
    kill_s, robots = draw.uniform(start_s, duration_s), tuple(range(count))
    episodes = [Episode(draw.choice(["wipe", "isolate", "partition"]), robots, kill_s, kill_s + 2, 1)]
    return Case(World("tagged", seed, count, settings, Twists(dead=(dead,))), episodes[: draw.randrange(2)])


def new_drives(seed: int, is_failing: bool = False) -> Case:
    """Robot 0 gets a new disk or a backup, and a new drive: in range, alone, or among strangers.

    One that `is_failing` may have any drive on any disk, and loses its archive or its power on the way.
    """
    draw = random.Random(f"new drives {seed}")
    count, duration_s = draw.choice([3, 4, 5]), draw.choice([45, 60])
    settings = _small_mine(draw, count + 1, duration_s) | {"tags.untagged": draw.choice([0.0, 0.0, 0.5, 1.0])}
    robots, at_s = tuple(range(count)), draw.uniform(0.35, 0.5) * duration_s
    backup_s, longest_s = draw.uniform(0.3, 0.75) * at_s, duration_s - at_s
    disk = draw.choice(_DISKS)
    is_long = disk == "running" and not is_failing
    for_s = longest_s if is_long else draw.choice([0.3, draw.uniform(2, longest_s), longest_s])
    met_s = duration_s + 1 if is_long else draw.uniform(at_s + 3, duration_s + 2)
    drive = NewDrive(disk, backup_s, at_s, for_s, draw.uniform(met_s - 2, duration_s + OVERTIME_S - 3))
    episodes, company = [], draw.choice(["in range", "alone", "strangers", "strangers"])
    if company == "alone":
        episodes.append(Episode("isolate", robots, at_s - 0.1, met_s, 0))
    if company == "strangers":
        since_s = 0.0 if disk == "empty" else backup_s - 1
        episodes.append(Episode("isolate", (1, 0, *robots[2:]), since_s, at_s - 0.1, 0))
        episodes.append(Episode("partition", robots, at_s - 0.1, met_s, 1))
        if draw.random() < 0.4 and not is_long:
            episodes.append(Episode("kill", robots, met_s - 1, met_s + 3, 0))
    for kind in draw.sample(["kill", "power_loss", "pause", "clock_jump", "lost_notes"], draw.randint(0, 2)):
        start_s, shuffled = draw.uniform(at_s + 1, duration_s), tuple(draw.sample(robots, count))
        episodes.append(
            Episode(kind, shuffled, start_s, start_s + draw.uniform(0.1, 4), draw.randrange(2**16))
        )
    for kind in draw.choices(["lost_archive", "power_loss"], k=draw.randint(1, 2)) if is_failing else ():
        start_s = at_s + 0.5 + (duration_s - at_s) * draw.random() ** 3
        episodes.append(Episode(kind, robots, start_s, start_s + draw.uniform(0.1, 2), 0))
    world = World("tagged", seed, count + 1, settings, Twists(new_drive=drive))
    return Case(world, sorted(episodes, key=lambda episode: episode.start_s))


def used_ids(seed: int) -> Case:
    """A second vehicle is started under a running one's id: in range, alone, or beside a stranger.

    After the rename, robots are wiped and fed again, or die.
    """
    draw = random.Random(f"used ids {seed}")
    count, duration_s = draw.choice([4, 4, 5]), draw.choice([40, 50])
    settings = _small_mine(draw, count, duration_s) | {"tags.untagged": draw.choice([0.0, 0.0, 0.5, 1.0])}
    joins_s = draw.uniform(3, 8)
    met_s = draw.uniform(joins_s + 4, duration_s - 17)
    vehicles = draw.choice([[SECOND], [SECOND], [FIRST], [FIRST, SECOND]])
    renames = tuple((vehicle, draw.uniform(met_s - 2, duration_s - 12)) for vehicle in vehicles)
    robots, company = (SECOND, *range(2, count), FIRST), draw.choice(["in range", "alone", *["stranger"] * 2])
    episodes = [Episode("partition", robots, 0.0, met_s, company == "stranger")] * (company != "in range")
    mended_s = max(at_s for _, at_s in renames) + 10
    before = draw.sample(["kill", "power_loss", "pause"], draw.randint(0, 2))
    after = draw.sample(["wipe", "wipe", "death", "lost_notes", "kill"], draw.randint(0, 2))
    for kinds, first_s, last_s in (before, joins_s + 1, mended_s), (after, mended_s, duration_s + 2):
        for kind in kinds:
            start_s, shuffled = draw.uniform(first_s, last_s), tuple(draw.sample(robots, count))
            episodes.append(Episode(kind, shuffled, start_s, start_s + draw.uniform(0.1, 3), 0))
    world = UsedIdWorld("tagged", seed, count, settings, Twists(), joins_s, renames)
    return Case(world, sorted(episodes, key=lambda episode: episode.start_s))


def clocks(seed: int) -> Case:
    """Robots that make few poses have their clocks set wrong, and later right. In the end one restarts."""
    draw = random.Random(f"clocks {seed}")
    count, duration_s = draw.choice([2, 3]), 90
    settings = _small_mine(draw, count, duration_s) | {"rates.poses_per_s": draw.choice([1, 2, 5])}
    settings |= {"rates.speed_m_s": 1, "rates.closures_per_min": 5}
    robots = tuple(draw.sample(range(count), count))
    wrong_s, variant = draw.uniform(1, 25), draw.choice([1, 2, 4, 5])  # Three on, it is the opposite jump.
    right_s = draw.choice([wrong_s + draw.uniform(1, 25), draw.uniform(75, 88)])
    episodes = [
        Episode("clock_jump", robots, wrong_s, wrong_s, variant),
        Episode("clock_jump", robots, right_s, right_s, variant + 3),
        Episode("kill", robots[::-1], duration_s + 5.0, duration_s + 6.0, 0),
    ]
    return Case(World("tagged", seed, count, settings), episodes)


def check_surveys(seed: int) -> Case:
    """A false survey, a moved tag or any other is surveyed again, perhaps wrongly at first."""
    draw = random.Random(f"check surveys {seed}")
    count, duration_s = draw.choice([2, 3, 4]), draw.choice([25, 35, 50])
    kind = draw.choice(["wrong_survey", "moved_tag", "moved_tag", "shared_surveys"])
    settings = _small_mine(draw, count, duration_s) | {"dimension": draw.choice([2, 2, 3])} | WORLDS[kind]
    source = (world := World(kind, seed, count, settings | {"rates.closures_per_min": 5})).source()
    truth, checks = source.truth(), []
    assert truth
    surveys = {
        (r, m.seq): m.landmark for r in range(count) for m in source.measurements(r) if isinstance(m, Survey)
    }
    tags = {*truth.second_places, *(surveys[name] for name in surveys.keys() & {*truth.false})}
    for tag in sorted(tags | {draw.choice([*surveys.values()] or [*truth.landmarks])}):
        for rank, off_m in enumerate(draw.choice([[0.0], [0.0], [1.0, 0.0], [0.0, 3.0]]), 1):
            checks.append(CheckSurvey(draw.randrange(count), draw.uniform(0, duration_s), tag, rank, off_m))
    episodes = schedule_for(seed, range(count), duration_s + OVERTIME_S)
    return Case(replace(world, twists=Twists(checks=tuple(checks))), episodes)


def stations(seed: int) -> Case:
    """Any kind of mine, with fixed radios that faults strike too, and vehicles that join in mid-shift."""
    draw, world = random.Random(f"stations {seed}"), world_for(seed)
    spacing_m = float(str(world.settings["mine.length_m"])) / draw.choice([1, 4, 6])
    settings: Settings = {
        "stations.spacing_m": spacing_m,
        "stations.backbone_kbps": draw.choice([0, 100, 10_000]),
        "radio.range_m": spacing_m * draw.choice([0.6, 1.05, 1.05]),
        "rates.loading_s": draw.choice([0, 0, 5]),
    }
    late = draw.sample(range(world.robots), draw.choice([0, 1, 1, world.robots // 2]))
    parks = [Park(robot, -1.0, draw.uniform(0.3, 1.2) * world.source().duration_s) for robot in late]
    source = (world := replace(world, settings=world.settings | settings, twists=Twists((*parks,)))).source()
    episodes = [Episode("kill", (x.robot, source.robots[-1]), 0.0, x.for_s, 0) for x in parks]
    return Case(world, episodes + schedule_for(seed, source.robots, source.duration_s + OVERTIME_S))


def late_sightings(seed: int) -> Case:
    """Some robots post their sightings up to 20 s after the poses, and so after those may be shared."""
    draw = random.Random(f"late sightings {seed}")
    count, duration_s = draw.choice([2, 3, 4]), draw.choice([25, 40, 60])
    settings = _small_mine(draw, count, duration_s) | {"rates.closures_per_min": draw.choice([0, 5, 25])}
    late_s = [draw.choice([3.0, 20.0]), *draw.choices([0.0, 0.5, 3.0, 20.0], k=count - 1)]
    return _with_any_faults(World("tagged", seed, count, settings, Twists(late_s=tuple(late_s))))


def sparse_tags(seed: int) -> Case:
    """A 3D mine in which a robot seldom sees the three tags that would hold its pose."""
    draw = random.Random(f"sparse tags {seed}")
    count, duration_s = draw.choice([2, 2, 3]), draw.choice([25, 40, 60])
    settings = _small_mine(draw, count, duration_s) | {
        "dimension": 3,
        "mine.length_m": 60 * count,
        "tags.spacing_m": draw.choice([8, 12]),
        "tags.reach_m": draw.choice([10, 20]),
        "rates.poses_per_s": 5,
        "rates.sightings": draw.choice([0.3, 1.0]),
        "rates.tilts_per_s": draw.choice([0, 1]),
        "rates.closures_per_min": draw.choice([0, 5]),
    }
    return _with_any_faults(World("3d", seed, count, settings))


def long_shifts(seed: int) -> Case:
    """Robots cross the same ground for up to ten minutes, with few poses so that it stays cheap."""
    draw = random.Random(f"long shifts {seed}")
    count, duration_s, kind = draw.choice([2, 3]), draw.choice([300, 450, 600]), draw.choice(_LONG_WORLDS)
    settings = _small_mine(draw, count, duration_s) | {
        "rates.poses_per_s": 2,
        "rates.speed_m_s": 1,
        "rates.closures_per_min": draw.choice([1, 3, 8]),
    }
    return _with_any_faults(World(kind, seed, count, settings | WORLDS[kind]))


def _with_any_faults(world: World) -> Case:
    return Case(world, schedule_for(world.seed, range(world.robots), world.source().duration_s + OVERTIME_S))


def _small_mine(draw: random.Random, robots: int, duration_s: float) -> Settings:
    return {
        "duration_s": duration_s,
        "mine.length_m": 25 * robots,
        "mine.tunnel_m": 40,
        "mine.loops_per_km": 8,
        "control.survey_spacing_m": draw.choice([25, 60]),
        "rates.speed_m_s": 2,
        "rates.poses_per_s": draw.choice([5, 10]),
        "rates.sightings": 1.0,
        "rates.closures_per_min": draw.choice([5, 25, 60]),
        "rates.burst_size": 4,
        "radio.range_m": 1000,
        "radio.loss": 0.05,
    }


def tilts(seed: int) -> Case:
    """Any kind of mine and of fault, but in 3D and with tilts."""
    case = case_for(seed)
    return Case(tilted(case.world), case.episodes)


AIMS: dict[str, Callable[[int], Case]] = {
    "any": case_for,
    "second-lives": second_lives,
    "minorities": minorities,
    "glimpses": glimpses,
    "new-drives": new_drives,
    "failing-drives": partial(new_drives, is_failing=True),
    "used-ids": used_ids,
    "clocks": clocks,
    "stations": stations,
    "check-surveys": check_surveys,
    "dead-odometry": dead_odometry,
    "tilts": tilts,
    "late-sightings": late_sightings,
    "sparse-tags": sparse_tags,
    "long-shifts": long_shifts,
}
