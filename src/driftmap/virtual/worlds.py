"""Small, quick mines for the fault search. The seed chooses the kind of mine and every detail of it."""

import random
from dataclasses import dataclass, field, replace
from typing import cast

from driftmap.formats import open_source
from driftmap.model.source import Source
from driftmap.virtual.late import LateSightings
from driftmap.virtual.new_drives import Swapped
from driftmap.virtual.twists import Park, Twisted, Twists
from driftmap.world.shift import Shift

Settings = dict[str, object]

_NO_CONTROL: Settings = {"control.priors": 0.0, "control.survey": "none"}
_OFTEN_SURVEYED: Settings = {"control.survey_spacing_m": 25}
# A prime number of kinds, so that any stride of seeds meets them all.
WORLDS: dict[str, Settings] = {
    "tagged": {},
    "untagged": {"tags.untagged": 1.0, "control.survey": "none"},
    "half_tagged": {"tags.untagged": 0.5},
    "no_priors": {"control.priors": 0.0} | _OFTEN_SURVEYED,
    "no_control": _NO_CONTROL,
    # Surveys loose enough that a second count of one would show in the error bars, and met by every robot.
    "shared_surveys": {"control.survey_spacing_m": 16, "noise.survey_m": 0.02, "mine.length_m": 60},
    "tight_closures": {"noise.closure_m": 0.02, "noise.closure_rad": 0.002, "rates.in_bursts": 0.8},
    "outliers": {"outliers.closures": 0.1, "outliers.misread_tags": 0.003},
    "far_origin": {"mine.origin": [512_000.0, 7_200_000.0], "tags.shuffled_ids": True},
    "3d": {"dimension": 3},
    "weak_closures": {"noise.closure_m": 0.2, "noise.closure_rad": 0.04, "outliers.closures": 0.05},
    "no_closures": {"rates.closures_per_min": 0},
    "slips": {"outliers.slips_per_min": 1.5, "outliers.slip_rad": 0.1},
    "wrong_prior": {"outliers.wrong_priors": 1} | _OFTEN_SURVEYED,
    "wrong_survey": {"outliers.wrong_surveys": 1} | _OFTEN_SURVEYED,
    "moved_tag": {"tags.moved": 1},
    "twin_tags": {"outliers.twin_tags": 1},
}


@dataclass(frozen=True)
class World:
    kind: str
    seed: int
    robots: int
    settings: Settings  # Over those of the scenario `demo`.
    twists: Twists = field(default_factory=Twists)

    def source(self) -> Source:
        shift = open_source("demo", robots=self.robots, seed=self.seed, overrides=self.settings)
        if self.twists == Twists():
            return shift
        twisted = cast(Source, Twisted(cast(Shift, shift), self.twists))
        if self.twists.late_s:
            twisted = cast(Source, LateSightings(twisted, self.twists.late_s))
        return cast(Source, Swapped(twisted, self.twists.new_drive)) if self.twists.new_drive else twisted


def world_for(seed: int) -> World:
    kind, draw = list(WORLDS)[seed % len(WORLDS)], random.Random(f"world {seed}")
    radio: Settings = {
        "radio.loss": draw.choice([0.0, 0.05, 0.2]),
        "radio.duplicate": draw.choice([0.0, 0.2]),
        "radio.reorder": draw.choice([0.0, 0.3]),
    }
    [shift] = draw.choices([_short, _long, _strung_out, _crowded], [10, 4, 1.4, 0.6])
    robots, settings = shift(draw)
    return World(kind, seed, robots, radio | settings | WORLDS[kind])


def twisted(world: World) -> World:
    """Each twist comes in about one mine of four, whatever its kind."""
    draw, duration_s = random.Random(f"twists {world.seed}"), world.source().duration_s
    parks: list[Park] = []
    if draw.random() < 0.25:
        # Most robots park together, since a fleet settles only while none drives. Some drive on early.
        start_s, for_s = draw.uniform(0.2, 0.9) * duration_s, draw.uniform(15, 40)
        parked = [robot for robot in range(world.robots) if draw.random() < 0.9]
        parks = [Park(robot, start_s, for_s + draw.choice([0, 12])) for robot in parked]
    own, trusted = (draw.choice([0.3, 1.0]) * (draw.random() < 0.25) for _ in range(2))
    misread = {"outliers.misread_tags": draw.choice([0.001, 0.003, 0.01])} if draw.random() < 0.25 else {}
    twists = Twists(tuple(parks), own, trusted, glimpses=draw.choice([0.3, 1.0]) * (draw.random() < 0.25))
    return replace(world, settings=world.settings | misread, twists=twists)


def tilted(world: World) -> World:
    """In 3D, with inclinometers on most robots or all."""
    draw = random.Random(f"tilts {world.seed}")
    settings: Settings = {
        "dimension": 3,
        "rates.tilts_per_s": draw.choice([0.3, 1, 1, 5]),
        "rates.inclinometers": draw.choice([0.6, 1.0]),
        "noise.tilt_rad": draw.choice([0.003, 0.01]),
        "outliers.tilts": draw.choice([0.0, 0.0, 0.05]),
    }
    if "mine.origin" in world.settings:
        settings["mine.origin"] = [512_000.0, 7_200_000.0, -900.0]
    return replace(world, settings=world.settings | settings)


def _short(draw: random.Random) -> tuple[int, Settings]:
    robots = draw.choice([2, 3, 3, 4, 5])
    return robots, {
        "duration_s": draw.choice([8, 15, 25]),
        "mine.length_m": 40 * robots,
        "mine.tunnel_m": 40,
        "mine.loops_per_km": 8,
        "control.survey_spacing_m": 60,
        # Fast robots, so that a short shift crosses other robots' paths and fills more than one message.
        "rates.speed_m_s": draw.choice([2, 4]),
        "rates.poses_per_s": draw.choice([5, 10, 20]),
        "rates.sightings": draw.choice([0.5, 1.0]),
        "rates.closures_per_min": draw.choice([10, 25, 60]),
        "rates.burst_size": 4,
        "radio.range_m": draw.choice([60, 1000]),
    }


def _long(draw: random.Random) -> tuple[int, Settings]:
    """Long enough to publish many times as it goes, and for custodians to join their sums."""
    robots, settings = _short(draw)
    return robots, settings | {
        "duration_s": draw.choice([50, 80, 110]),
        "rates.poses_per_s": draw.choice([5, 10]),
        "rates.closures_per_min": draw.choice([5, 15]),
    }


def _strung_out(draw: random.Random) -> tuple[int, Settings]:
    """Many sums, and custodians that end up several hops from their places."""
    return draw.choice([6, 8]), {
        "duration_s": draw.choice([60, 100]),
        "mine.length_m": 700,
        "mine.layout": draw.choice(["network", "straight"]),
        "mine.tunnel_m": 120,
        "mine.loops_per_km": 3,
        "tags.spacing_m": 4,
        "tags.reach_m": 7,
        "control.survey_spacing_m": 100,
        "rates.speed_m_s": 3,
        "rates.poses_per_s": 5,
        "rates.closures_per_min": 5,
        "rates.burst_size": 4,
        "radio.range_m": draw.choice([120, 200]),
    }


def _crowded(draw: random.Random) -> tuple[int, Settings]:
    """More tags than one sum takes, and so many terms that a sum's old versions are thinned out."""
    return 5, _strung_out(draw)[1] | {
        "duration_s": 100,
        "mine.length_m": 260,
        "mine.layout": "straight",
        "tags.spacing_m": 1.5,
        "tags.reach_m": 4,
        "radio.range_m": 1000,
    }
