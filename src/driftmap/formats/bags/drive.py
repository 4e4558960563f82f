"""One robot's drive, from its bag: the path by odometry, and each sighting in the odometry's frame."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from driftmap.formats.bags.frames import Frames, Track
from driftmap.formats.bags.messages import Contents
from driftmap.formats.bags.settings import SPACE, Settings
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.errors import InputError

# Drivers state no variance as zero, and an axis that they don't measure as a huge one.
_MOST_VARIANCE = 100.0
_ERROR_LASTS_S = 0.1  # How long an error in a stated speed is taken to last.
_USUAL_DRIFT = 0.02, 0.01  # In one second, in metres and radians.
_LEAST_SIGMA_M = 0.02  # A camera repeats some of its error, which no scatter shows.
_MOST_LATENCY_S = 1.0  # From a picture to its detection.
_MEDIAN_OF_NORMAL = 0.6745

Note = Callable[[str], None]


@dataclass(frozen=True)
class Drive:
    path: Track
    drift: Floats  # The six sigmas after one second.
    seen_s: Floats  # This and the rest are by sighting, in the order of time.
    tags: Ints
    points: Floats
    sigmas_m: Floats

    @property
    def is_flat(self) -> bool:
        """Whether the odometry knows nothing of height, roll and pitch."""
        ups = SPACE.rotation(self.path.poses)[:, :2, 2]
        return bool(np.ptp(self.path.poses[:, 2]) < 1e-3 and np.abs(ups).max() < 1e-3)


def drive_of(contents: Contents, settings: Settings, note: Note) -> Drive:
    frames = Frames()
    for (parent, child), rows in sorted(contents.transforms.items(), key=lambda item: len(item[1])):
        if len((track := Track.of([row[1:] for row in rows])).poses):
            frames[child] = parent, track
    fixed, base, odometry = _odometry(contents, settings)
    if len((path := Track.of(odometry[:, 1:])).poses) < 2:
        advice = "; its stamps don't rise, so set clock=log" * (len(odometry) > 1)
        raise InputError(f"it has under two poses of odometry{advice}")
    frames.setdefault(base, (fixed, path))

    parts: list[Floats] = [np.empty((0, 6))]
    for (sensor, tag), rows in contents.detections.items():
        seen = _usable(np.array(rows), odometry, path, note)
        mount = frames.pose(sensor, base, seen[:, 0]) if (offset := settings.offset()) is None else offset
        if mount is None:
            raise InputError(
                f"no transform leads from {base} to the sensor's frame {sensor}. Give the whole bag, with "
                "its /tf_static, or set sensor_offset=x,y,z,qx,qy,qz,qw"
            )
        points = SPACE.from_local(SPACE.compose(path.at(seen[:, 0]), mount), seen[:, 1:4])
        parts.append(np.column_stack([seen[:, 0], np.full(len(seen), tag), points, seen[:, 4]]))
    table = np.vstack(parts)
    if not len(table) and settings.tags != "none":
        if settings.tags or contents.detections:
            raise InputError(_why_no_tags(contents))
        note(f"no tags were read. If it has some, set tags to one of {', '.join(contents.topics)}")
    table = table[np.lexsort((table[:, 1], table[:, 0]))]
    sigmas_m = _sigmas_m(parts, table[:, 5], settings, note)
    drift = _drift(contents, settings, note)
    return Drive(path, drift, table[:, 0], table[:, 1].astype(np.int64), table[:, 2:5], sigmas_m)


def _odometry(contents: Contents, settings: Settings) -> tuple[str, str, Floats]:
    """The frame in which it is fixed, the one that moves, and its rows."""
    if contents.odometry_topic:
        base = settings.base_frame.lstrip("/") or contents.frames[1] or "base_link"
        return contents.frames[0], base, np.array(contents.odometry).reshape(-1, 9)
    moving = [pair for pair, rows in contents.transforms.items() if len(rows) > 1]
    found = [pair for pair in moving if f"/{pair[0]}".endswith(f"/{settings.odom_frame.lstrip('/')}")]
    found = [pair for pair in found if settings.base_frame.lstrip("/") in ("", pair[1])]
    if len(found) != 1:
        pairs = ", ".join(f"{parent} to {child}" for parent, child in moving) or "none"
        raise InputError(
            f"no one transform is the odometry. Set odometry to one of {', '.join(contents.topics)}, or "
            f"odom_frame and base_frame to those of a transform that moves ({pairs})"
        )
    return *found[0], np.array(contents.transforms[found[0]])


def _usable(rows: Floats, odometry: Floats, path: Track, note: Note) -> Floats:
    """One tag's detections as time, position and variance: each once, and only while there is odometry."""
    order = np.argsort(odometry[:, 0])
    during = rows[(odometry[order[0], 0] <= rows[:, 0]) & (rows[:, 0] <= odometry[order[-1], 0])]
    lags_s = np.interp(during[:, 0], odometry[order, 0], odometry[order, 1]) - during[:, 1]
    if len(lags_s) and np.abs(lags_s).min() > _MOST_LATENCY_S:
        raise InputError(
            f"the tags' stamps are {abs(np.median(lags_s)):.1f} s from the odometry's, so they are on "
            "another clock; set clock=log to go by when each message was logged"
        )
    seen = rows[np.unique(rows[:, 1], return_index=True)[1], 1:]
    is_placed = np.isfinite(seen[:, :4]).all(axis=1) & seen[:, 1:4].any(axis=1)
    if not is_placed.all():
        note("detections with no position, as from a camera that is not calibrated, are left out")
    return seen[is_placed & (path.times_s[0] <= seen[:, 0]) & (seen[:, 0] <= path.times_s[-1])]


def _why_no_tags(contents: Contents) -> str:
    if contents.detections:
        return (
            "no detection has a position while there is odometry. A camera that is not calibrated gives "
            "every tag at (0, 0, 0); set tags=none to read the odometry alone"
        )
    children = ", ".join(sorted({child for _, child in contents.transforms})) or "none"
    return rf"it has no tags there. Set tags=none, or tag_frames to a pattern like dock_(\d+) for: {children}"


def _is_stated(variances: Floats) -> Bools:
    return (variances > 0) & (variances < _MOST_VARIANCE)


def _sigmas_m(tracks: list[Floats], variances: Floats, settings: Settings, note: Note) -> Floats:
    if settings.sigma_m is not None:
        return np.full(len(variances), settings.sigma_m)
    moves = np.abs(np.vstack([np.diff(track[:, 2:5], axis=0) for track in tracks]))
    scatter_m = np.median(moves, axis=0).max() / _MEDIAN_OF_NORMAL / np.sqrt(2) if len(moves) else 0.0
    sigma_m = max(round(scatter_m, 3), _LEAST_SIGMA_M)
    if not (is_stated := _is_stated(variances)).all():
        note(f"tags state no noise, so by their scatter it is {sigma_m:g} m; set sigma_m if you know better")
    return np.sqrt(np.where(is_stated, variances, sigma_m**2))


def _drift(contents: Contents, settings: Settings, note: Note) -> Floats:
    """From the speeds' covariance. A pose's is the whole path's or a constant, and never one step's."""
    stated = np.array(contents.twist_variances or [np.zeros(6)])
    stated = np.median(np.where(_is_stated(stated), stated, 0.0), axis=0)
    drift = np.where(stated > 0, np.sqrt(stated * _ERROR_LASTS_S), np.repeat(_USUAL_DRIFT, 3))
    given = np.repeat(np.array([settings.odometry_sigma_m, settings.odometry_sigma_rad], dtype=float), 3)
    drift = np.where(np.isnan(given), drift, given)
    if np.isnan(given).any():
        how = "by its speeds' covariance" if stated[[0, 5]].all() else "where it states no speed's covariance"
        note(
            f"the odometry is taken to drift by {drift[0]:.2g} m and {drift[5]:.2g} rad in a second, {how}; "
            "set odometry_sigma_m and odometry_sigma_rad if you know better"
        )
    return drift
