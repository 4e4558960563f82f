"""What must hold among a fleet's bags: no drive is there twice, and a number names one tag."""

import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from itertools import combinations
from pathlib import Path

import numpy as np

from driftmap.formats.bags.drive import Drive
from driftmap.formats.bags.messages import POSE, STAMP
from driftmap.formats.bags.settings import TAG_WORDS
from driftmap.formats.bags.sightings import two_tags_error
from driftmap.formats.text import Notes
from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError

_NARROWEST_M = 0.25  # Two vehicles start further apart.
_FAMILY = re.compile(rf"{TAG_WORDS}|\d+h\d+")


def require_different(drives: Sequence[Drive], paths: Sequence[Path]) -> None:
    """Two robots never record the same reading with the same stamp."""
    if len({path.resolve() for path in paths}) < len(paths):
        raise InputError("a bag is given twice, so its measurements would count twice")
    owners: dict[bytes, int] = {}
    for robot, drive in enumerate(drives):
        for reading in _readings(drive):
            if (owner := owners.setdefault(reading, robot)) != robot:
                raise InputError(
                    f"{paths[owner]} and {paths[robot]} hold the same messages, which would count twice; "
                    "give each robot's drive once"
                )


def require_two_vehicles(drives: Sequence[Drive], paths: Sequence[Path]) -> None:
    """Simulated robots may have equal odometry, but then other frames, or other sights from one sensor."""
    moves = [_moves(drive) for drive in drives]
    for a, b in combinations(range(len(drives)), 2):
        if drives[a].frames != drives[b].frames or moves[a].isdisjoint(moves[b]):
            continue
        ours, theirs = (
            {x.stream.tags: np.median(x.points, axis=0) for x in drives[n].sightings} for n in (a, b)
        )
        apart_m = [np.linalg.norm(ours[tags] - theirs[tags]) for tags in ours.keys() & theirs.keys()]
        sensors, others = ({seen.stream.parent for seen in drives[n].sightings} for n in (a, b))
        if sensors.isdisjoint(others) or (apart_m and np.median(apart_m) < _NARROWEST_M):
            raise InputError(
                f"{paths[a]} and {paths[b]} hold the same odometry, which would count twice; "
                "merge one vehicle's bags into one"
            )


def _moves(drive: Drive) -> set[bytes]:
    rows = np.vstack([period.odometry for period in dict.fromkeys(each.period for each in drive.stretches)])
    return set(_as_bytes(rows[1:][np.diff(rows[:, POSE], axis=0).any(axis=1)]))


def _as_bytes(rows: Floats) -> Iterator[bytes]:
    return map(np.ndarray.tobytes, np.column_stack([rows[:, STAMP], rows[:, POSE]]))


def _readings(drive: Drive) -> Iterable[bytes]:
    """Its detections or, if there are none, its odometry."""
    return [each for seen in drive.sightings for each in _as_bytes(seen.rows)] or _moves(drive)


def require_one_family(drives: Sequence[Drive]) -> None:
    """Cameras may each have a prefix for a tag, but `tag36h11:7` and `tag16h5:7` are two tags."""
    frames: dict[int, str] = {}
    for stream in (seen.stream for drive in drives for seen in drive.sightings if seen.stream.child):
        other = frames.setdefault(stream.tags[0], stream.child)
        ours, theirs = (set(_FAMILY.findall(frame.lower())) for frame in (stream.child, other))
        if not (ours <= theirs or theirs <= ours):
            raise two_tags_error(other, stream.child, number=stream.tags[0])


def without_doubled_bundles(drives: Sequence[Drive], paths: Sequence[Path], notes: Notes) -> Iterator[Drive]:
    """A bundle's origin stands for its lowest number, unless one of its tags is also detected without it."""
    claimed: dict[int, tuple[int, ...]] = {}
    bundles = {seen.stream.tags for drive in drives for seen in drive.sightings}
    for tags in sorted(bundles, key=lambda tags: (len(tags), tags)):
        if claimed.keys().isdisjoint(tags):
            claimed |= dict.fromkeys(tags, tags)
    for path, drive in zip(paths, drives, strict=True):
        kept = [seen for seen in drive.sightings if claimed.get(seen.stream.tags[0]) == seen.stream.tags]
        if len(kept) < len(drive.sightings):
            notes.add(str(path), "bundles are left out if one of their tags is also detected without them")
        yield replace(drive, sightings=kept)


def zeros_s(drives: Sequence[Drive]) -> list[float]:
    """When the shift starts on each one's clock: with the first of the drives that overlap in turn."""
    zeros, zero_s, until_s = [0.0] * len(drives), 0.0, -np.inf
    for (start_s, end_s), robot in sorted((drive.span_s, robot) for robot, drive in enumerate(drives)):
        zeros[robot] = zero_s = start_s if start_s > until_s else zero_s
        until_s = max(until_s, end_s)
    return zeros
