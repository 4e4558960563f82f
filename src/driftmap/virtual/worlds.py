"""Small, quick mines for the fault search. The seed chooses the kind of mine and every detail of it."""

import random

from driftmap.formats import open_source
from driftmap.model.source import Source

Overrides = dict[str, object]

WORLDS: dict[str, Overrides] = {
    "tagged": {},
    "untagged": {"tags.untagged": 1.0, "control.survey": "none"},
    "half_tagged": {"tags.untagged": 0.5},
    "no_priors": {"control.priors": 0.0, "control.survey_spacing_m": 25},
    "no_control": {"control.priors": 0.0, "control.survey": "none"},
    # Surveys loose enough that a second count of one would show in the error bars, and met by every robot.
    "shared_surveys": {"control.survey_spacing_m": 16, "noise.survey_m": 0.02, "mine.length_m": 60},
    "tight_closures": {"noise.closure_m": 0.02, "noise.closure_rad": 0.002, "rates.in_bursts": 0.8},
    "outliers": {"outliers.closures": 0.1, "outliers.misread_tags": 0.003},
    "far_origin": {"mine.origin": [512_000.0, 7_200_000.0], "tags.shuffled_ids": True},
    "3d": {"dimension": 3},
}


def world_for(seed: int) -> tuple[str, Source]:
    """The kind of mine, and the shift in it."""
    kind, draw = list(WORLDS)[seed % len(WORLDS)], random.Random(f"world {seed}")
    robots = draw.choice([2, 3, 3, 4, 5])
    overrides: Overrides = {
        "duration_s": draw.choice([8, 15, 25]),
        "mine.length_m": 40 * robots,
        "mine.tunnel_m": 40,
        "mine.loops_per_km": 8,
        "control.survey_spacing_m": 60,
        # Fast robots, so that a short shift crosses other robots' paths and fills more than one message.
        "rates.speed_m_s": draw.choice([2, 4]),
        "rates.poses_per_s": draw.choice([5, 10, 20]),
        "rates.sightings": 0.5,
        "rates.closures_per_min": draw.choice([10, 25, 60]),
        "rates.burst_size": 4,
        "radio.range_m": draw.choice([60, 1000]),
        "radio.loss": draw.choice([0.0, 0.05, 0.2]),
        "radio.duplicate": draw.choice([0.0, 0.2]),
        "radio.reorder": draw.choice([0.0, 0.3]),
    }
    if seed // len(WORLDS) % 8 == 5:  # One shift in eight is long enough to publish many times as it goes.
        overrides |= {"duration_s": 80, "rates.poses_per_s": 15, "rates.closures_per_min": 25}
    return kind, open_source("demo", robots=robots, seed=seed, overrides=overrides | WORLDS[kind])
