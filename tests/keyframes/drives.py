"""Short shifts whose odometry is from keyframes."""

from driftmap.formats import open_source

SPACE = {"dimension": 3, "rates.tilts_per_s": 3}


def shift(keyframes="kept", robots=2, seed=4, **more):
    settings = {"rates.keyframe_m": 0.6, "keyframes": keyframes, "duration_s": 30, "mine.length_m": 40}
    return open_source("demo", robots=robots, seed=seed, overrides=settings | more)
