"""What two sets of logs have in common: the same mine, or the very same measurements.

Real logs come with no truth, so both are told from the measurements alone, in one pass over each.
"""

import copy
import math
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple, Self

import numpy as np

from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.measurements import (
    Closure,
    Measurement,
    Noisy,
    Odometry,
    PeerSighting,
    PosePrior,
    Sighting,
    Survey,
    dimension_of,
)

SAME_PLACE_M, SAME_PLACE_SIGMAS = 1.0, 6.0
LEAST_COMPARED = 3  # With fewer, a wrong survey or a moved tag would pass for another mine.
# A repeat is so many windows of values that each log has just once, and that lie the same way in both. Single
# values agree by chance, and count only at a seam or in a row that beats `_CHANCE`. The longest is for
# readings too coarse to differ in eight.
_LEAST_BY_WINDOW = {1: math.inf, 8: 16, 32: 100}
_PLACES = range(3, 8)
_CHANCE = 1e-6
_SAMPLED, _AT_ENDS = 10_000, 1_000  # Of a long stream's windows, about so many are kept, and so many more.
_FAR_POSE = 2**62  # A false closure may name any id at all, and must leave room for the true ones.
_MIX = np.uint64(0x9E3779B97F4A7C15)

_Reading = tuple[list[float], float]  # A place or a distance, and its sigma.


class _Rounded:
    """Stands for the steps to a millimetre, which is what is left if a file is saved with fewer digits."""


class _RoundedTwice(_Rounded):
    """The same in shifted cells. A step that was saved with four places would often leave the plain one."""


_WINDOWS_OF: dict[type, Iterable[int]] = {
    PosePrior: (8, 32),
    Noisy: (1,),
    _Rounded: (1, 8),
    _RoundedTwice: (1,),
}
_SHIFTS = {
    _Rounded: 0.0,
    _RoundedTwice: 5e-4 / 9,
}  # The second's edges end in 444..., and stay put at any place.


class _Stream(NamedTuple):
    """The windows that occur once in a robot's measurements of one kind, or some of them, in order."""

    hashes: Ints
    places: Ints
    seqs: Ints
    steps: Floats  # For `_Rounded`, the first of each window as it was stated. Otherwise it has no columns.
    length: int

    def thinned(self) -> "_Stream":
        """The sample goes by the hashes, so two logs keep the same of what they share."""
        drawn = self.hashes.view(np.uint64) <= np.uint64(
            (2**64 - 1) * min(_SAMPLED, self.length) // self.length
        )
        kept = drawn | (self.places < _AT_ENDS) | (self.places >= self.length - _AT_ENDS)
        return _Stream(self.hashes[kept], self.places[kept], self.seqs[kept], self.steps[kept], self.length)


class Likeness:
    """Of one robot's log."""

    def __init__(self, log: Iterable[Measurement]) -> None:
        self.dimension: int | None = None
        self.is_anchored = False  # It has a prior or a survey.
        self.named: dict[int, int] = {}  # By peer: one more than the highest of its poses that the log names.
        self.surveys: dict[object, _Reading] = {}
        self.spans: dict[object, _Reading] = {}  # Between two tags that were seen from one pose.
        hashes, seqs = (
            defaultdict[type, array](lambda: array("q")),
            defaultdict[type, array](lambda: array("q")),
        )
        seen: Sighting | None = None
        steps = array("f")  # Each one ahead, to the left and round the vertical.
        for item in log:
            if not isinstance(item, Noisy):
                continue
            self.dimension = self.dimension or dimension_of(item)
            self.is_anchored |= isinstance(item, PosePrior | Survey)
            if isinstance(item, Survey):  # Equal ones count once anyway.
                self.surveys[item.landmark] = _point_of(item)
                continue
            # A dock's prior is the same every day. `Noisy` stands for the other kinds together.
            for kind in [PosePrior] if isinstance(item, PosePrior) else [type(item), Noisy]:
                hashes[kind].append(hash(tuple(item.value)))
                seqs[kind].append(item.seq)
            if isinstance(item, Odometry) and len(item.value) > 2:
                steps.extend(step := [*item.value[:2], item.value[2 if len(item.value) == 3 else -2]])
                for form, shift in _SHIFTS.items():
                    hashes[form].append(hash(tuple(round(value + shift, _PLACES[0]) for value in step)))
                    seqs[form].append(item.seq)
            elif isinstance(item, Sighting):
                if seen and seen.pose == item.pose and seen.landmark != item.landmark:
                    self._note_span(seen, item)
                seen = item
            elif isinstance(item, Closure | PeerSighting) and item.peer_pose < _FAR_POSE:
                self.named[item.peer] = max(self.named.get(item.peer, 0), item.peer_pose + 1)
        self.streams = {
            (kind, window): _stream_of(
                np.array(hashes[kind]), np.array(seqs[kind]), window, steps if kind in _SHIFTS else ()
            )
            for kind in hashes
            for window in _WINDOWS_OF.get(kind, _LEAST_BY_WINDOW)
            if len(hashes[kind]) >= window
        }

    @property
    def is_short(self) -> bool:
        """Whether thinning takes nothing from it."""
        return all(stream.length <= _SAMPLED for stream in self.streams.values())

    def thinned(self) -> Self:
        """Small, however long the log is."""
        thin = copy.copy(self)
        thin.streams = {key: stream.thinned() for key, stream in self.streams.items()}
        return thin

    def _note_span(self, one: Sighting, other: Sighting) -> None:
        if (pair := (min(one.landmark, other.landmark), max(one.landmark, other.landmark))) not in self.spans:
            (here, sigma), (there, other_sigma) = _place_of(one), _place_of(other)
            if len(here) == len(there):
                self.spans[pair] = [math.dist(here, there)], sigma + other_sigma


def _sigmas(item: Noisy) -> list[float]:
    """Unbounded for noise that a robot would refuse."""
    try:
        sigmas = item.sigma or np.sqrt(np.abs(np.diag(np.linalg.inv(np.array(item.information))))).tolist()
    except ValueError:
        sigmas = []
    return sigmas if len(sigmas) == min(len(item.value), 6) > 1 else [math.inf] * 2


def _point_of(item: Sighting | Survey) -> _Reading:
    dim = dimension_of(item) if item.model == "pose" else None
    return item.value[:dim], max(_sigmas(item)[:dim])


def _place_of(sighting: Sighting) -> _Reading:
    sigmas = _sigmas(sighting)
    if sighting.model != "range_bearing" or math.inf in sigmas:
        return _point_of(sighting)
    range_m, bearing, elevation = [*sighting.value, 0.0][:3]
    flat_m = range_m * math.cos(elevation)
    place = [flat_m * math.cos(bearing), flat_m * math.sin(bearing), range_m * math.sin(elevation)]
    return place[: len(sigmas)], sigmas[0] + abs(range_m) * max(sigmas[1:])


def _stream_of(hashes: Ints, seqs: Ints, window: int, steps: Sequence[float]) -> _Stream:
    length, mixed = len(hashes) - window + 1, np.zeros(len(hashes) - window + 1, np.uint64)
    for shift in range(window):
        mixed = (mixed + hashes[shift : shift + length].view(np.uint64)) * _MIX
    _, places, counts = np.unique(mixed, return_index=True, return_counts=True)
    places = np.sort(places[counts == 1])
    return _Stream(
        mixed[places].view(np.int64), places, seqs[places], np.reshape(steps, (len(seqs), -1))[places], length
    )


def moved_tags(old: Iterable[Likeness], new: Iterable[Likeness]) -> str:
    """In words, if most of the surveys or of the distances between tags differ."""
    old, new = list(old), list(new)
    for what, before, after in (
        ("surveys", [each.surveys for each in old], [each.surveys for each in new]),
        ("distances between tags", [each.spans for each in old], [each.spans for each in new]),
    ):
        moved = list(_differing(_tightest(before), _tightest(after)))
        if len(moved) >= LEAST_COMPARED and 2 * sum(moved) > len(moved):
            return f"{sum(moved)} of {len(moved)} {what} differ"
    return ""


def _tightest(readings: Iterable[Mapping[object, _Reading]]) -> dict[object, _Reading]:
    return dict(sorted((each for some in readings for each in some.items()), key=lambda each: -each[1][1]))


def _differing(old: Mapping[object, _Reading], new: Mapping[object, _Reading]) -> Iterator[bool]:
    for (here, sigma), (there, other_sigma) in ((old[key], new[key]) for key in old.keys() & new.keys()):
        allowed_m = SAME_PLACE_M + SAME_PLACE_SIGMAS * (sigma + other_sigma)
        yield len(here) != len(there) or math.dist(here, there) > allowed_m


def repeat_in(old: Mapping[int, Likeness], new: Mapping[int, Likeness]) -> tuple[int, int] | None:
    """A robot and `seq` in the `old` logs that is part of a stretch which some `new` log has too."""
    for kind, window in dict.fromkeys(key for each in new.values() for key in each.streams):
        before = {r: each.streams[kind, window] for r, each in old.items() if (kind, window) in each.streams}
        if not before:
            continue
        owners = np.repeat(list(before), [len(stream.hashes) for stream in before.values()])
        hashes, places, seqs, steps = (
            np.concatenate([each[part] for each in before.values()]) for part in range(4)
        )
        hashes, rows = np.unique(hashes, return_index=True)
        for robot, each in new.items():
            if not (stream := each.streams.get((kind, window))) or not len(hashes):
                continue
            at = np.minimum(np.searchsorted(hashes, stream.hashes), len(hashes) - 1)
            shared = hashes[at] == stream.hashes
            shared[shared] = _differ_by_rounding(steps[rows[at[shared]]], stream.steps[shared])
            found = rows[at[shared]]
            lags = np.column_stack([owners[found], places[found] - stream.places[shared]])
            if window == 1 and (driven := each.streams.get((Odometry, 1))):
                row = _unlikely_row(shared, lags)
                # The sightings of one scan agree together if the place is the same, as at a dock.
                if np.isin(stream.seqs[shared][row], driven.seqs).any():
                    return int(owners[found[row.start]]), int(seqs[found[row.start]])
            runs, firsts, counts = np.unique(lags, axis=0, return_index=True, return_counts=True)
            for (owner, lag), first, count in zip(runs.tolist(), firsts, counts, strict=True):
                # Two files that are cut at one moment may share no more than a step.
                is_own_step = (kind, window, owner) == (Odometry, 1, robot)
                is_seam = is_own_step and 0 < lag == before[owner].length - count
                if is_seam or count >= _LEAST_BY_WINDOW[window]:
                    return owner, int(seqs[found[first]])
    return None


def _differ_by_rounding(one: Floats, other: Floats) -> Bools:
    """For each row: whether all its values agree to five digits, or either is the other with fewer places."""
    agree = np.isclose(one, other, rtol=1e-5, atol=0)
    for places in _PLACES:
        agree |= np.isclose(one.round(places), other, 1e-6, 0) | np.isclose(other.round(places), one, 1e-6, 0)
    return np.asarray(agree.all(axis=1))


def _unlikely_row(shared: Bools, lags: Ints) -> slice:
    """Of the shared values, a row that lies one way and is too long to be chance; or an empty one.

    How often the values outside that row are shared shows how coarse the readings are.
    """
    if not len(at := np.flatnonzero(shared)):
        return slice(0, 0)
    goes_on = (np.diff(at) == 1) & (np.diff(lags, axis=0) == 0).all(axis=1)
    edges = np.flatnonzero(np.concatenate([[True], ~goes_on, [True]]))
    longest = int(np.argmax(lengths := np.diff(edges)))
    odds = (len(at) - lengths[longest] + 1) / (len(shared) + 1)
    is_unlikely = len(shared) * odds ** lengths[longest] < _CHANCE
    return slice(edges[longest], edges[longest + 1]) if is_unlikely else slice(0, 0)
