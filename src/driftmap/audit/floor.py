"""The least time in which any engine could settle, going by the state that must have differed.

Suppose that robots pass on all they know at once, to their whole radio group. What a robot can't have heard
even so, by some moment, has to cross the radio after it. For a cut of the network, that is one Gaussian for
each landmark with a sighting that nobody beyond the cut can have heard of, however many sightings there were.
The floor is the longest that this takes over any cut, less the time from that moment to the stop, and at
least the time that one landmark takes between the two furthest robots. It reads only the logs, the
acknowledgements and the links, so it costs the robots nothing and knows no record format.
"""

from collections.abc import Iterator, Mapping

import numpy as np

from driftmap.audit.checks.ages import Intake
from driftmap.audit.network import History, Network
from driftmap.audit.solving.problem import rows_by
from driftmap.audit.tables import Log
from driftmap.model.arrays import Ints

_NUMBER_BYTES = 2
_LOOKS_BACK_S = (0, 1, 2, 4, 8, 16, 32, 64, 128)
_ROOTS = 16


def landmark_bytes(dim: int) -> int:
    """A mean, its information, and the information shared with one neighbour."""
    return _NUMBER_BYTES * (dim + dim * (dim + 1) // 2 + dim * dim)


def state_floor_s(
    network: Network, history: History, intakes: Mapping[int, Intake], logs: Mapping[int, Log], quiet_s: float
) -> tuple[float, int]:
    """The floor, and how many landmarks had to cross the tightest cut."""
    size, best = landmark_bytes(max([2, *(log.dim for log in logs.values())])), (0.0, 0)
    for at_s, heard in _heard(history, intakes, quiet_s):
        for group in network.groups():
            rows = np.searchsorted(history.robots, group)
            news = _News([logs[robot].last_seen for robot in group], heard[np.ix_(rows, rows)])
            for landmarks, bytes_per_s in news.by_cut(network.among(group)):
                times_s = landmarks * size / bytes_per_s - (quiet_s - at_s)
                best = max(best, (float(times_s.max()), int(landmarks[times_s.argmax()])))
    return max(best[0], network.crossing_s(size)), best[1]


def _heard(history: History, intakes: Mapping[int, Intake], quiet_s: float) -> Iterator[tuple[float, Ints]]:
    """At some moments before the stop: the last `seq` that each robot can have heard of, by owner."""
    count, labels = len(history.robots), history.labels
    own = [intakes.get(robot) for robot in history.robots]
    looks_s = {quiet_s - back_s for back_s in _LOOKS_BACK_S}
    changes_s = history.start_s + np.flatnonzero((labels[1:] != labels[:-1]).any(axis=1))
    wipes = [(at_s, n) for n, intake in enumerate(own) if intake for at_s in intake.losses_s()]
    moments_s = np.unique([*looks_s, *changes_s, *(at_s for at_s, _ in wipes)])
    moments_s = moments_s[moments_s <= quiet_s]
    never = np.full(len(moments_s), np.iinfo(np.int64).max)
    lasts = np.column_stack([intake.lasts_by(moments_s) if intake else never for intake in own])
    heard = np.full((count, count), -1)
    for at_s, last in zip(moments_s.tolist(), lasts, strict=True):
        np.fill_diagonal(heard, last)
        for _, rows in rows_by(labels[history.second_of(at_s)]):
            heard[rows] = heard[rows].max(axis=0)
        for robot in (n for wiped_s, n in wipes if wiped_s == at_s):
            heard[robot] = np.where(np.arange(count) == robot, last, -1)
        if at_s in looks_s or (wipes and at_s > min(looks_s)):
            yield at_s, heard


class _News:
    """The sightings of one group that some robot in it can't have heard of."""

    def __init__(self, last_seen: list[Ints], heard: Ints) -> None:
        self._heard = heard
        self._seen = [
            seen[seen[:, 1] > least] for seen, least in zip(last_seen, heard.min(axis=0), strict=True)
        ]
        self._landmarks = np.unique(np.concatenate([seen[:, 0] for seen in self._seen]), return_inverse=True)[
            1
        ]

    def by_cut(self, network: Network) -> Iterator[tuple[Ints, np.ndarray]]:
        """The landmarks that must enter each robot alone, and each prefix of some orders, and the rate."""
        if not len(self._landmarks) or len(self._heard) < 2:
            return
        kinds, which = np.unique(self._heard, axis=0, return_inverse=True)
        yield np.array([self._lacked(kind[None])[0] for kind in kinds])[which.ravel()], network.inflows()
        for order, bytes_per_s in network.sweeps(_ROOTS):
            yield self._lacked(np.maximum.accumulate(self._heard[order]))[:-1], bytes_per_s[:-1]

    def _lacked(self, heard: Ints) -> Ints:
        """For each row, which has heard no less than the one before, how many landmarks have news for it."""
        enough = [np.searchsorted(heard[:, owner], seen[:, 1]) for owner, seen in enumerate(self._seen)]
        until = np.zeros(self._landmarks.max() + 1, dtype=np.int64)
        np.maximum.at(until, self._landmarks, np.concatenate(enough))
        return len(until) - np.cumsum(np.bincount(until, minlength=len(heard) + 1))[:-1]
