"""The detections that the robot's own sensors made, each once, placed in the odometry's frame."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from driftmap.formats.bags.frames import Body
from driftmap.formats.bags.messages import (
    LOGGED,
    NO_TURN,
    ORDER,
    POSE,
    POSITION,
    STAMP,
    TIME,
    VARIANCES,
    Row,
    Stream,
)
from driftmap.formats.bags.odometry import Period, Stretch
from driftmap.formats.bags.settings import SPACE, Note, Settings
from driftmap.formats.bags.tracks import by_time
from driftmap.model.arrays import Bools, Floats
from driftmap.model.errors import InputError

_SAME_POINT_M = 1e-3  # Transforms round by less, and two cameras differ by more.
_SAME_DIGITS_M = 1e-5  # No two pictures agree so well.
_SAME_TAG_M, _MOST_DRIFT = 1.0, 0.1  # Two detectors differ by less than that, and this share of the way.
UNDRIFTED_S = 10.0  # Over longer, the odometry's drift may pass for a move of a tag.
_MOST_LATENCY_S = 1.0  # From a picture to its detection.


class Seen(NamedTuple):
    """One sensor's sightings of one tag from one stretch, in the order of time."""

    stream: Stream
    stretch: int
    rows: Floats
    points: Floats
    from_base: Floats  # The same points, in the frame that the odometry moves.
    mounts: Floats  # The sensor's poses in that frame.
    axes: Floats  # The tag's, as columns in the odometry's frame. See `_axes_of`.

    def only(self, looks: Bools) -> "Seen":
        return Seen(self.stream, self.stretch, *(column[looks] for column in self[2:]))

    @property
    def variances(self) -> Floats:
        """The largest that each states for its position."""
        return self.rows[:, VARIANCES][:, :3].max(axis=1)


def own_detections(detections: Mapping[Stream, list[Row]], body: Body, note: Note) -> dict[Stream, Floats]:
    """A shared `/tf` also has other robots' detections, and may have tags' planned places.

    A detector's own list has no planned places, so it may be stated in the odometry's fixed frame.
    """
    others = {x for x in detections if body.is_elsewhere(x.parent) and (x.child or x.parent != body.odom)}
    if elsewhere := sorted({stream.parent for stream in others}):
        note(f"tags under {', '.join(elsewhere)} are left out, since no such frame hangs under {body.base}")
    return {stream: np.array(rows) for stream, rows in detections.items() if stream not in others}


def sightings_of(
    detections: Mapping[Stream, Floats],
    body: Body,
    stretches: Sequence[Stretch],
    settings: Settings,
    note: Note,
) -> Iterator[Seen]:
    offsets = _offsets({stream.parent for stream in detections} - {body.odom}, body, settings)
    periods = dict.fromkeys(stretch.period for stretch in stretches)
    for sensor in {stream.parent for stream in detections}:
        rows = np.vstack([rows for stream, rows in detections.items() if stream.parent == sensor])
        _require_one_clock(_lags_in(rows, periods))
    for stream, rows, alike in _merged(detections):
        is_placed = np.isfinite(rows[:, POSITION]).all(axis=1) & rows[:, POSITION].any(axis=1)
        if not is_placed.all():
            note("detections with no position, as from a camera that is not calibrated, are left out")
        stale = _sent_again((detections[x] for x in alike), stretches[0].period.odometry[0, LOGGED])
        in_period = {period: _on_the_clock(rows[is_placed], period) for period in periods}
        for number, (period, path, *_) in enumerate(stretches):
            seen = in_period[period]
            seen = seen[(path.times_s[0] <= seen[:, TIME]) & (seen[:, TIME] <= path.times_s[-1])]
            if not len(times_s := seen[:, TIME]):
                continue
            if stream.parent == body.odom and not body.hangs_in_odom:
                mount = SPACE.inverse(path.at(times_s))
            elif stream.parent in offsets:
                mount = np.tile(offsets[stream.parent], (len(seen), 1))
            else:
                mount = body.pose(stream.parent, seen, period.among)
            from_base = SPACE.from_local(mount, seen[:, POSITION])
            points = SPACE.from_local(bases := path.at(times_s), from_base)
            if not (is_known := np.isfinite(points).all(axis=1)).all():
                note("detections are left out where a gap in the transforms hides the sensor's pose")
            if not is_known.any():
                continue
            if (
                np.ptp(points[is_known], axis=0).max() > _SAME_POINT_M
                and not np.ptp(seen[:, POSITION], axis=0).any()
            ):
                note(f"tag {stream.tags[0]} is left out, since it moves exactly as {stream.parent} does")
                continue
            if (is_stale := np.isin(seen[:, ORDER], stale)).any():
                note(
                    "a detection that repeats the last one digit for digit is no new picture, and is left out"
                )
            if (is_kept := is_known & ~is_stale).any():
                sensors = SPACE.compose(bases, mount)
                eyes = bases if stream.parent == body.odom else sensors
                axes = _axes_of(stream, seen, sensors, eyes[:, :3] - points)
                yield Seen(stream, number, seen, points, from_base, mount, axes).only(is_kept)


def _axes_of(stream: Stream, rows: Floats, sensors: Floats, back: Floats) -> Floats:
    """Out of the tag's face, to the right of one who faces it, and to its top. They are NaN if unknown.

    Every detector has x to the right. Some have z out of the face and y up, and others the reverse of both.
    """
    poses = rows[:, POSE].copy()
    is_given = (np.abs(np.linalg.norm(poses[:, 3:], axis=1) - 1) < 0.01) & (poses[:, 3:] != NO_TURN).any(
        axis=1
    )
    poses[~is_given | (len(stream.tags) > 1)] = np.nan  # A bundle's axes are its maker's choice.
    right, up, out = np.moveaxis(SPACE.rotation(SPACE.compose(sensors, poses)), -1, 0)
    sign = np.sign(np.vecdot(out, back))[:, None]
    return np.stack([sign * out, right, sign * up], axis=-1)


def _sent_again(streams: Iterable[Floats], began_s: float) -> list[float]:
    """The orders of one sensor's messages in which a timer only gave one tag's last pose a new stamp."""
    stale = []
    for rows in map(by_time, streams):
        repeats = np.asarray(~np.diff(rows[:, POSE], axis=0).any(axis=1))
        is_older = repeats[:1].any() and rows[0, LOGGED] < began_s + _MOST_LATENCY_S  # Than the bag, perhaps.
        stale += rows[np.append(is_older, repeats), ORDER].tolist()
    return stale


def require_one_numbering(
    sightings: Iterable[Seen], detections: Mapping[Stream, Floats], stretches: Sequence[Stretch]
) -> None:
    """A list names no family of tags, so only their places show whether two detectors mean the same ones."""
    if len({stream.topic for stream in detections}) < 2:
        return
    places: dict[tuple[tuple[int, ...], int], dict[str, Floats]] = defaultdict(dict)
    driven_m = [np.linalg.norm(np.diff(x.path.poses[:, :3], axis=0), axis=1).cumsum() for x in stretches]
    of_tags: dict[tuple[int, ...], list[Stream]] = defaultdict(list)
    for stream in detections:
        of_tags[stream.tags].append(stream)
    for seen in sightings:
        along_m = np.interp(
            seen.rows[:, TIME], stretches[seen.stretch].path.times_s[1:], driven_m[seen.stretch]
        )
        for stream in of_tags[seen.stream.tags]:
            if (is_its := np.isin(seen.rows[:, ORDER], detections[stream][:, ORDER])).any():
                places[stream.tags, seen.stretch][stream.topic] = np.c_[along_m, seen.points][is_its]
    votes: dict[tuple[str, str], list[bool]] = defaultdict(list)
    for by_topic in places.values():
        for (one, ours), (other, theirs) in combinations(sorted(by_topic.items()), 2):
            between_m, nearest = KDTree(theirs[:, :1]).query(ours[:, :1])
            apart_m = np.linalg.norm(ours[:, 1:] - theirs[nearest, 1:], axis=1)
            votes[one, other].append(bool(np.median(apart_m - _MOST_DRIFT * between_m) > _SAME_TAG_M))
    for (one, other), are_apart in votes.items():
        if 2 * sum(are_apart) > len(are_apart):
            raise InputError(
                f"{one} and {other} put tags of the same number in different places, so they read two "
                "families of tags, or one has a wrong mount or tag size; set tags to one of them"
            )


def each_once(sightings: Iterable[Seen], body: Body) -> list[Seen]:
    """Without those that are also stated in another frame: on another topic, or higher up the same mount."""
    kept: dict[tuple[int, ...], list[Seen]] = defaultdict(list)
    for seen in sightings:
        stream, is_new = seen.stream, np.ones(len(seen.rows), dtype=np.bool_)
        for other in kept[stream.tags]:
            if other.stream.topic != stream.topic or body.are_in_line(other.stream.parent, stream.parent):
                is_new &= ~_are_copies(seen.rows, seen.from_base, other.rows, other.from_base)
        if is_new.any():
            kept[stream.tags].append(seen.only(is_new))
    return [seen for some in kept.values() for seen in some]


def _are_copies(rows: Floats, points: Floats, known: Floats, known_points: Floats) -> Bools:
    """A copy has the stamp and the place of a known detection, or else its very digits at about its time."""
    timed, known_timed = (
        np.column_stack([places / _SAME_DIGITS_M, each[:, LOGGED] / _MOST_LATENCY_S])
        for each, places in ((rows, points), (known, known_points))
    )
    is_copy = KDTree(np.nan_to_num(known_timed)).query(np.nan_to_num(timed), p=np.inf)[0] <= 1
    _, ours, theirs = np.intersect1d(rows[:, STAMP], known[:, STAMP], return_indices=True)
    is_copy[ours] |= np.linalg.norm(points[ours] - known_points[theirs], axis=1) <= _SAME_POINT_M
    return np.asarray(is_copy)


def _offsets(sensors: set[str], body: Body, settings: Settings) -> dict[str, Floats]:
    """The pose that the user gave, under the name of the one sensor that it can be meant for."""
    unplaced = sorted(sensor for sensor in sensors if not body.carries(sensor))
    if (offset := settings.offset()) is None:
        if unplaced:
            raise InputError(
                f"no transform on the robot leads from {body.base} to the sensor's frame {unplaced[0]}. Give "
                "the whole bag, with its /tf_static; or set base_frame to the frame that the odometry moves, "
                "or sensor_offset=x,y,z,qx,qy,qz,qw"
            )
        return {}
    if len(meant := unplaced or sorted(sensors)) > 1:
        raise InputError(
            f"sensor_offset is one sensor's pose, and the tags are seen from {' and '.join(meant)}; set tags "
            "or tag_frames to one sensor's"
        )
    return dict.fromkeys(meant, offset)


def _merged(detections: Mapping[Stream, Floats]) -> Iterator[tuple[Stream, Floats, list[Stream]]]:
    """By sensor and tag, with its streams. A detection that came twice, or on two topics, is there once."""
    alike: dict[tuple[str, tuple[int, ...]], list[Stream]] = defaultdict(list)
    for stream in detections:
        alike[stream.parent, stream.tags].append(stream)
    for (_, tags), streams in alike.items():
        if len(names := sorted({stream.child for stream in streams} - {""})) > 1:
            raise two_tags_error(*names[:2], number=tags[0])
        rows, *others = sorted((detections[stream] for stream in streams), key=len, reverse=True)
        for more in others:
            rows = np.vstack([rows, more[~_are_copies(more, more[:, POSITION], rows, rows[:, POSITION])]])
        said = np.column_stack([rows[:, STAMP], rows[:, POSITION]])
        once = rows[np.sort(np.unique(said, True, axis=0)[1])]
        yield max(streams, key=lambda each: each.child), once, streams


def two_tags_error(*frames: str, number: int) -> InputError:
    return InputError(f"{' and '.join(frames)} are both tag {number}; choose with tag_frames")


def _lags_s(rows: Floats, period: Period) -> Floats:
    """How far each row's time is behind that of the odometry that came with it. It is NaN where none did."""
    column, arrivals, times_s = period.clock
    return np.interp(rows[:, column], arrivals, times_s, np.nan, np.nan) - rows[:, TIME]


def _lags_in(rows: Floats, periods: Iterable[Period]) -> Floats:
    lags_s = np.full(len(rows), np.nan)
    for period in periods:
        is_in = (period.first <= rows[:, ORDER]) & (rows[:, ORDER] < period.stop)
        lags_s[is_in] = _lags_s(rows[is_in], period)
    return lags_s


def _require_one_clock(lags_s: Floats) -> None:
    if len(lags_s := lags_s[~np.isnan(lags_s)]) and np.abs(lags_s).min() > _MOST_LATENCY_S:
        raise _other_clock_error("the", lags_s)


def _other_clock_error(which: str, lags_s: Floats) -> InputError:
    return InputError(
        f"{which} tags' stamps are {abs(np.median(lags_s)):.1f} s from the odometry's, so they are on "
        "another clock; set clock=log to go by when each message was logged"
    )


def require_true_stamps(
    detections: Mapping[Stream, Floats],
    stretches: Sequence[Stretch],
    place: Callable[[Mapping[Stream, Floats]], Iterable[Seen]],
) -> None:
    """A stamp far from its arrival has a backlog or a wrong clock. Only the true time keeps tags still."""
    periods = dict.fromkeys(stretch.period for stretch in stretches)
    lags_s = {stream: _lags_in(rows, periods) for stream, rows in detections.items()}
    is_off = {stream: np.abs(each) > _MOST_LATENCY_S for stream, each in lags_s.items()}
    if not (stamped := {stream: rows for stream, rows in detections.items() if is_off[stream].any()}):
        return
    logged = {stream: rows.copy() for stream, rows in stamped.items()}
    for stream, rows in logged.items():
        rows[is_off[stream], TIME] += lags_s[stream][is_off[stream]]
    orders = np.concatenate([rows[is_off[stream], ORDER] for stream, rows in stamped.items()])

    def unrest_m(changed: Mapping[Stream, Floats]) -> float:
        """How far those detections are from the ones beside them. It is infinite if none has a place."""
        moves: list[Floats] = [np.empty((0, 3))]
        for seen in place({**detections, **changed}):
            is_its, is_soon = np.isin(seen.rows[:, ORDER], orders), np.diff(seen.rows[:, TIME]) <= UNDRIFTED_S
            moves.append(np.diff(seen.points, axis=0)[(is_its[1:] | is_its[:-1]) & is_soon])
        every = np.vstack(moves)
        return float(np.sqrt(np.vecdot(every, every).mean())) + _SAME_POINT_M if len(every) else np.inf

    off_s = np.concatenate([lags_s[stream][is_off[stream]] for stream in stamped])
    margin = 2 if np.median(off_s) > 0 else 1  # No backlog puts a stamp in the future.
    if (as_stamped_m := unrest_m(stamped)) == np.inf and 4 * len(off_s) < sum(map(len, detections.values())):
        return  # A few strays, such as pictures from before the bag, which are left out.
    if as_stamped_m > margin * unrest_m(logged):
        raise _other_clock_error("for a while the", off_s)


def _on_the_clock(rows: Floats, period: Period) -> Floats:
    """Those of that period. A picture from before a step of the clock may be detected after it."""
    rows = period.among(rows)
    return by_time(rows if period.is_whole_bag else rows[np.abs(_lags_s(rows, period)) <= _MOST_LATENCY_S])
