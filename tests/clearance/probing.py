"""Brute force: whether spots are in the open, asked one by one of every leg of a true mine."""

from itertools import pairwise

import numpy as np

SLACK_M = 0.01
_STEP_UP_M = 2.0


def floors_at(mine, spots):
    """For spots in plan, along a new last axis: the floor of each leg, or NaN if the spot is not in it."""
    floors_m = []
    for tunnel in mine.tunnels:
        for leg, (start, end) in enumerate(pairwise(tunnel.points)):
            step, offsets = (end - start)[:2], spots - start[:2]
            share = np.clip(offsets @ step / (step @ step), 0, 1)
            aside_m = np.hypot(offsets[..., 0] - share * step[0], offsets[..., 1] - share * step[1])
            is_open = aside_m <= tunnel.width_m / 2 + SLACK_M
            for _, wall, outward in (stop for stop in tunnel.stops if stop[0] == leg):
                is_open &= (spots - wall[:2]) @ outward[:2] <= SLACK_M
            floors_m.append(np.where(is_open, start[2] + share * (end[2] - start[2]), np.nan))
    return np.stack(floors_m, axis=-1)


def can_walk(mine, starts, floors_m, ends, probes=12):
    """From each start, on one of its floors, straight to all of its ends, (starts, any, 2), on that level."""
    offsets = (ends - starts[:, None])[:, :, None] * np.linspace(0, 1, probes + 1)[1:, None]
    found_m = floors_at(mine, starts[:, None, None] + offsets)
    leeway_m = _STEP_UP_M + 2 * mine.grade * np.linalg.norm(offsets, axis=-1, keepdims=True)
    at, leg = np.nonzero(np.isfinite(floors_m))
    is_level = np.abs(found_m[at] - floors_m[at, leg, None, None, None]) <= leeway_m[at]
    return np.isin(np.arange(len(starts)), at[is_level.any(axis=3).all(axis=(1, 2))])
