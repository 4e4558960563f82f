"""A bag's odometry, as the stretches in which it is unbroken, with each message's noise."""

from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise, permutations
from typing import NamedTuple

import numpy as np
from scipy.ndimage import rank_filter

from driftmap.formats.bags.jitter import step_errors
from driftmap.formats.bags.messages import LOGGED, ORDER, POSE, POSITION, TIME, VARIANCES, Contents, Stream
from driftmap.formats.bags.settings import SPACE, Note, Settings, is_called
from driftmap.formats.bags.tracks import Track, by_time, is_pose, longest_silence_s
from driftmap.formats.bags.variances import MOST_VARIANCE, is_variance
from driftmap.formats.timeline import CLOCK_JUMP_S
from driftmap.geometry.group import TINY
from driftmap.model.arrays import Bools, Floats
from driftmap.model.errors import InputError

_ERROR_LASTS_S = 0.1  # How long an error in a stated speed is taken to last.
_LEAP = 5
_HARDEST_BRAKING_M_S2 = 5.0
_HABITS_S = (
    6.0  # What a driver does every second, such as to repeat a stale pose, shows thrice in half of it.
)
_MOST_LEAPS_BACK = 0.1  # As a share of its messages. A vehicle slows down before it turns back.
_SAME_LEAP = 0.15  # Leaps between two paths differ by a smaller share, and those of jitter by a larger.
_USUAL_DRIFT = 0.02, 0.01  # In one second, in metres and radians.


@dataclass(frozen=True, eq=False)
class Period:
    """A part of the bag in which the clock never steps back."""

    first: float  # The orders of its first message, and of the next period's.
    stop: float
    odometry: Floats  # Its rows.

    @property
    def is_whole_bag(self) -> bool:
        return (self.first, self.stop) == (-np.inf, np.inf)

    @cached_property
    def clock(self) -> tuple[int, Floats, Floats]:
        """The column that tells when a message came, and the odometry's own with its times, in that order."""
        column = LOGGED if self.is_whole_bag else ORDER  # The times of logging may step with the stamps.
        order = np.argsort(self.odometry[:, column])
        return column, self.odometry[order, column], self.odometry[order, TIME]

    def among(self, rows: Floats) -> Floats:
        return rows[(self.first <= rows[:, ORDER]) & (rows[:, ORDER] < self.stop)]


class Stretch(NamedTuple):
    """Odometry with no loss, no gap and no step of the clock in it."""

    period: Period
    path: Track
    orders: Floats  # Of its poses' messages.
    drifts: Floats  # By pose: the six sigmas after one second.
    is_stated: Bools  # Which of those the messages state.
    slow_s: float = 0.0  # What puts its times on the last stretch's clock.


def find_odometry(contents: Contents, settings: Settings, note: Note) -> tuple[str, str, Floats]:
    """The frame in which it is fixed, the one that moves, and its rows."""
    base, streams = settings.base_frame.lstrip("/"), list(contents.odometry)
    if not streams:
        stream = _among_transforms(contents, settings)
        return stream.parent, stream.child, np.array(contents.transforms[stream])
    if len(found := [each for each in streams if each.child == base] or streams) > 1:
        raise InputError(
            f"{contents.odometry_topic} has several odometries ({_pairs(streams)}); set base_frame to the "
            "frame that one of them moves"
        )
    stream = found[0]
    if not base and (base := stream.child) in ("", stream.parent):
        note("the odometry names no frame that moves; if that is not base_link, set base_frame")
        base = "base_link"
    return stream.parent, base, np.array(contents.odometry[stream])


def _among_transforms(contents: Contents, settings: Settings) -> Stream:
    moving = [stream for stream, rows in contents.transforms.items() if len(rows) > 1]
    found = [
        stream
        for stream in moving
        if is_called(stream.parent, settings.odom_frame)
        and is_called(stream.child, settings.base_frame or stream.child)
        and contents.odometry_topic in ("", stream.topic)
    ]
    found = [stream for stream in found if stream.child == settings.base_frame.lstrip("/")] or found
    if len(found) != 1:
        raise InputError(
            f"no one transform is the odometry. Set odometry to one of {', '.join(contents.topics)}, or "
            f"odom_frame and base_frame to those of a transform that moves ({_pairs(moving) or 'none'})"
        )
    return found[0]


def _pairs(streams: list[Stream]) -> str:
    return ", ".join(f"{stream.parent} to {stream.child}" for stream in streams)


def stretches_of(rows: Floats, settings: Settings, note: Note) -> list[Stretch]:
    """From rows in the order in which they were recorded."""
    rows = rows[np.sort(np.unique(np.nan_to_num(rows[:, TIME:]), axis=0, return_index=True)[1])]
    periods = _periods(rows)
    if len(periods) > 1:
        note("its clock steps back, so the path has a break there")
    stated = np.where(is_variance(rows[:, VARIANCES]), rows[:, VARIANCES], 0.0).max(axis=0)
    is_ever_sure = not _is_unsure(rows).all()
    stretches = [
        Stretch(period, Track.of(part), part[:, ORDER], *_drifts(part, stated, settings))
        for period in periods
        for part in _unbroken(by_time(period.odometry), is_ever_sure, settings, note)
    ]
    if not stretches:
        advice = "; its stamps don't rise, so set clock=log" * (len(by_time(rows)) == 1 < len(rows))
        raise InputError(f"it has under two poses of odometry{advice}")
    for at in reversed(range(len(stretches) - 1)):
        earlier, later = stretches[at : at + 2]
        times_s = earlier.path.times_s
        gap_s = later.path.times_s[0] - times_s[-1]
        step_s = 0.0 if 0 < gap_s <= CLOCK_JUMP_S else gap_s - (times_s[-1] - times_s[-2])
        stretches[at] = earlier._replace(slow_s=later.slow_s + step_s)
    return stretches


def _periods(rows: Floats) -> list[Period]:
    """One message that is out of order is no step of the clock. Two that are behind the two before are."""
    times_s = np.concatenate([[-np.inf], rows[:, TIME], [np.inf]])
    steps = 1 + np.flatnonzero((times_s[2:-1] < times_s[1:-2]) & (times_s[3:] < times_s[:-3]))
    bounds = pairwise([-np.inf, *rows[steps, ORDER], np.inf])
    return [Period(*orders, part) for orders, part in zip(bounds, np.split(rows, steps), strict=True)]


def _unbroken(rows: Floats, is_ever_sure: bool, settings: Settings, note: Note) -> list[Floats]:
    _require_one_publisher(rows)
    leaps = _leaps(rows)
    rows = np.delete(rows, 1 + np.flatnonzero(leaps[:-1] & leaps[1:]), axis=0)  # A wild one leaps back.
    is_lost = ~is_pose(rows) | _is_unsure(rows) & is_ever_sure
    gaps_s = np.diff(rows[:, TIME])
    is_gap = gaps_s > min(settings.longest_gap_s or longest_silence_s(rows[:, TIME]), CLOCK_JUMP_S)
    if (is_reset := (_leaps(rows) | _resets(rows)) & ~is_lost[1:] & ~is_lost[:-1]).any():
        note("the odometry is reset, or leaps to another pose, so the path has a break there")
    is_cut = is_gap | is_reset | is_lost[1:] | is_lost[:-1]
    parts = np.split(np.arange(len(rows)), 1 + np.flatnonzero(is_cut))
    parts = [part for part in parts if len(part) > 1]
    breaks = [slice(earlier[-1], later[0]) for earlier, later in pairwise(parts)]
    if any(is_lost[each].any() for each in breaks):
        note("the odometry says that it was lost, so the path has a break there")
    if silences_s := [gaps_s[each].max() for each in breaks if is_gap[each].any()]:
        note(
            f"the odometry's stamps leap by up to {max(silences_s):,.1f} s, so the path has a break there; "
            "set longest_gap_s if it kept counting meanwhile"
        )
    return [rows[part] for part in parts]


def _usual_interval_s(times_s: Floats) -> float:
    """The mean of those that are no gaps."""
    gaps_s = np.diff(times_s)
    return float(gaps_s[usual].mean()) if (usual := gaps_s <= longest_silence_s(times_s)).any() else np.inf


def _leaps(rows: Floats) -> Bools:
    """The intervals whose move is far from those before and after, and from the odometry's habits nearby.

    A radian counts as a metre. Since stamps may be late and poses stale, it is no leap to move too little, or
    to make up for that soon after.
    """
    leaps, at = np.zeros(len(rows) - 1, bool), np.flatnonzero(is_pose(rows))
    if len(at) < 3:
        return leaps
    times_s, poses, _ = Track.of(rows)
    parts = np.diff(poses[:, :3], axis=0), SPACE.difference(poses[:-1], poses[1:])[:, 3:]
    plain, unexplained = np.hypot(*(_surprises(times_s, moves) for moves in parts))
    # The third largest, since one wild message makes two.
    habits = rank_filter(plain, -3, max(int(_HABITS_S / _usual_interval_s(times_s)), 3), mode="constant")
    braking_m = _HARDEST_BRAKING_M_S2 * np.diff(times_s) ** 2 / 2
    leaps[at[:-1]] = unexplained - braking_m > _LEAP * (habits + _USUAL_DRIFT[0])
    return leaps


def _surprises(times_s: Floats, moves: Floats) -> Floats:
    """How far each is from going on as a neighbour does: for its own interval, and for what it may owe."""
    gaps_s, lengths = np.diff(times_s), np.linalg.norm(moves, axis=1) + TINY
    since, gone = times_s.searchsorted(times_s[:-1] - longest_silence_s(times_s)), lengths.cumsum() - lengths
    moved = np.maximum.accumulate(np.append(0, np.arange(1, len(moves)) * (lengths[:-1] > 1e3 * TINY)))
    stale_s = times_s[:-1] - times_s[np.maximum(moved, since)]
    surprises = np.full((2, len(moves)), np.inf)
    for own, beside in permutations([slice(1, None), slice(-1)]):
        per_s = 1 / gaps_s[beside].clip(_usual_interval_s(times_s))
        owed = (times_s[1:] - times_s[since])[own] * per_s - (gone - gone[since])[own] / lengths[beside]
        owed = np.maximum(owed, (gaps_s + 2 * stale_s)[own] * per_s)  # It may have braked meanwhile.
        most = np.array([gaps_s[own] * per_s, owed]).clip(1)
        times = (np.vecdot(moves[own], moves[beside]) / lengths[beside] ** 2).clip(0)
        misses = np.linalg.norm(moves[own] - moves[beside] * np.minimum(times, most)[..., None], axis=-1)
        surprises[:, own] = np.minimum(surprises[:, own], misses)
    return surprises


def _resets(rows: Floats) -> Bools:
    """The intervals in which it goes back to its origin. That shows even after a pause, or amid jitter."""
    positions, gaps_s = rows[:, POSITION], np.diff(rows[:, TIME], prepend=rows[:1, TIME])
    moves = np.diff(positions, axis=0, prepend=positions[:1])
    slack_m = np.linalg.norm(moves[:-1], axis=1) + _USUAL_DRIFT[0]
    is_at_zero = np.linalg.norm(moves[1:], axis=1) > _LEAP * (np.linalg.norm(positions[1:], axis=1) + slack_m)
    # In plan, since a base keeps its height over the floor.
    longer = gaps_s[1:] / gaps_s[:-1].clip(_usual_interval_s(rows[:, TIME]))  # Than the interval before.
    too_far_m = np.hypot(*positions[1:, :2].T) - np.hypot(*moves[:-1, :2].T) * longer
    is_near = too_far_m < slack_m  # As at a dock, where only the heading may leap.
    return np.asarray(is_at_zero | is_near & _turns_to_zero(rows, longer))


def _turns_to_zero(rows: Floats, longer: Floats) -> Bools:
    x, y, z, w = rows[:, POSE][:, 3:].T
    aheads = (w**2 + x**2 - y**2 - z**2) + 2j * (w * z + x * y)
    turns = np.abs(np.angle(aheads * np.append(aheads[:1], aheads[:-1]).conj()))
    return np.asarray(
        turns[1:] > _LEAP * (np.abs(np.angle(aheads[1:])) + turns[:-1] * longer.clip(1) + _USUAL_DRIFT[1])
    )


def _require_one_publisher(rows: Floats) -> None:
    moves = np.diff(rows[is_pose(rows), POSITION], axis=0)
    leaps_back = np.vecdot(moves[1:], moves[:-1]) < -((_LEAP * _USUAL_DRIFT[0]) ** 2)
    if leaps_back.sum() <= max(_LEAP, _MOST_LEAPS_BACK * len(moves)):
        return
    leaps_m = np.linalg.norm(moves[1:][leaps_back], axis=1)
    if np.median(np.abs(np.log(leaps_m[4:] / leaps_m[:-4]))) < _SAME_LEAP:  # Those share no message.
        raise InputError(
            "the odometry leaps to and fro, so two nodes publish it; set odometry to the topic of just one"
        )


def _is_unsure(rows: Floats) -> Bools:
    """Visual odometry says that it is lost with a huge variance on every axis."""
    return np.asarray((rows[:, VARIANCES] >= MOST_VARIANCE).all(axis=1))


def _drifts_by_jitter(path: Track, settings: Settings) -> Floats:
    gaps_s = np.diff(path.times_s)
    root_s = np.sqrt(max(float(np.median(gaps_s)), 1 / settings.poses_per_s))
    moves = np.diff(path.poses[:, :3], axis=0), SPACE.difference(path.poses[:-1], path.poses[1:])[:, 3:]
    errors = [step_errors(x, gaps_s, usual * root_s) for x, usual in zip(moves, _USUAL_DRIFT, strict=True)]
    return np.repeat(errors, 3, axis=0).T / root_s


def _drifts(rows: Floats, largest: Floats, settings: Settings) -> tuple[Floats, Bools]:
    """From the speeds' covariance. A pose's is the whole path's or a constant, and never one step's.

    Where a message states none for an axis, the drift is the usual one, or the `largest` that any states.
    """
    is_stated = is_variance(variances := rows[:, VARIANCES])
    drifts = np.sqrt(np.where(is_stated, variances, largest) * _ERROR_LASTS_S)
    drifts = np.where(is_stated, drifts, np.maximum(drifts, np.repeat(_USUAL_DRIFT, 3)))
    shown = _drifts_by_jitter(Track.of(rows), settings)
    drifts, is_stated = np.maximum(drifts, shown), is_stated & (drifts >= shown)
    return np.where(np.isnan(given := settings.drift()), drifts, given), is_stated
