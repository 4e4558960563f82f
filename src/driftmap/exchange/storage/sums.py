"""The sums that a robot holds, each as a row of differences between some of its versions.

A version at which one difference stops and the next starts is a boundary. The newest versions are all
boundaries. Of the older ones only the roundest stay, about two for each doubling of their age, so a sum's
size follows the logarithm of its length. Every robot thins by that rule, so neighbours share boundaries, and
one that lags is sent a single difference from a boundary at or not far below its version.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter

import msgspec

from driftmap.model.messages import SumNews

UNTHINNED = 32  # The newest versions. A sum is thinned when it has gained as many differences again.
_AGES = 4  # A boundary stays until it is this many times as old as the largest power of two that divides it.

# Makes one body of each run of them. The runs follow each other, and the earlier bodies from version 0.
Compose = Callable[[Sequence[bytes], Sequence[Sequence[bytes]]], list[bytes]]
Absorbed = tuple[tuple[int, int], ...]

_stop = attrgetter("stop")


class Difference(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What takes a sum from version `start` to `stop`. It names all that it absorbs, at any remove."""

    sum: int
    start: int
    stop: int
    body: bytes
    absorbs: Absorbed = ()


class Sums:
    """Whatever the order of `add`s, each sum is at one of its true versions."""

    def __init__(self) -> None:
        self.rows: dict[int, list[Difference]] = {}
        # By sum: the newest version that is held, or else that another sum contains.
        self.versions: dict[int, int] = {}
        self._thin_at: dict[int, int] = {}  # By sum: a count of differences.

    def add(self, new: Difference) -> list[SumNews]:
        """Returns nothing if it is not new, or does not start at a boundary."""
        if new.stop <= self.versions.get(new.sum, 0) or (place := self._place(new.sum, new.start)) is None:
            return []
        row = self.rows.setdefault(new.sum, [])
        is_next = 0 < place == len(row)
        row[place:] = [new]
        self.versions[new.sum] = new.stop
        news = [SumNews(new.sum, new.stop, (new.body,)) if is_next else self._whole(new.sum)]
        for absorbed, version in new.absorbs:
            if absorbed != new.sum and version >= self.versions.get(absorbed, 0):
                self.versions[absorbed] = version
                self._thin_at.pop(absorbed, None)
                if self.rows.pop(absorbed, None):
                    news.append(SumNews(absorbed, version, (), whole=True))
        return news

    def held(self, sum_: int) -> int:
        """The version that is held, or 0."""
        return self.versions[sum_] if sum_ in self.rows else 0

    def has_boundary(self, sum_: int, version: int) -> bool:
        return self._place(sum_, version) is not None

    def kept_versions(self, sum_: int) -> list[int]:
        """The boundaries above 0, the newest first."""
        return [difference.stop for difference in reversed(self.rows.get(sum_, ()))]

    def between(self, sum_: int, start: int, stop: int, compose: Compose) -> Difference:
        """The difference between two boundaries."""
        row, begin = self.rows[sum_], self._place(sum_, start)
        return _composed(row[:begin], [row[begin : self._place(sum_, stop)]], compose)[0]

    def with_theirs(self, absorbs: Absorbed) -> Absorbed:
        """Those sums, and the ones that they had absorbed."""
        theirs = [d.absorbs for sum_, v in absorbs for d in self.rows.get(sum_, ()) if d.stop <= v]
        return _newest([absorbs, *theirs])

    def thin(self, sum_: int, compose: Compose, spared: int = 0, slack: int = 0) -> None:
        """Drop the boundaries that have grown too old, but for one, if there are enough to be worth it."""
        row = self.rows.get(sum_, [])
        if len(row) < self._thin_at.get(sum_, 2 * UNTHINNED) + slack:
            return
        runs, begin = [], 0
        for end, difference in enumerate(row, 1):
            stop = difference.stop
            is_young = row[-1].stop - stop < max(_AGES * (stop & -stop), UNTHINNED)
            if is_young or stop == spared or _spans_rounder(row, end):
                runs.append(row[begin:end])
                begin = end
        self.rows[sum_], self._thin_at[sum_] = _composed([], runs, compose), len(runs) + UNTHINNED

    def wholes(self) -> list[SumNews]:
        return [self._whole(sum_) for sum_ in self.rows]

    def copy(self) -> "Sums":
        twin = Sums()
        twin.rows, twin.versions = {sum_: list(row) for sum_, row in self.rows.items()}, dict(self.versions)
        return twin

    def _whole(self, sum_: int) -> SumNews:
        return SumNews(sum_, self.versions[sum_], tuple(d.body for d in self.rows[sum_]), whole=True)

    def _place(self, sum_: int, boundary: int) -> int | None:
        """How many differences lead up to a boundary."""
        if not boundary:
            return 0
        row = self.rows.get(sum_, ())
        if row and row[-1].stop == boundary:
            return len(row)
        place = bisect_left(row, boundary, key=_stop)
        return place + 1 if place < len(row) and row[place].stop == boundary else None


def _spans_rounder(row: Sequence[Difference], end: int) -> bool:
    """Whether the difference after this boundary has skipped one that would stay, so that it stands in."""
    start, last = row[end].start, row[end].stop - 1
    unit = 1 << max((start ^ last).bit_length() - 1, 0)
    return last > start and row[-1].stop - (last & -unit) < _AGES * unit


def _composed(
    earlier: Sequence[Difference], runs: Sequence[Sequence[Difference]], compose: Compose
) -> list[Difference]:
    if all(len(run) == 1 for run in runs):
        return [run[0] for run in runs]
    bodies = compose([d.body for d in earlier], [[d.body for d in run] for run in runs])
    return [
        Difference(run[0].sum, run[0].start, run[-1].stop, body, _newest(d.absorbs for d in run))
        for run, body in zip(runs, bodies, strict=True)
    ]


def concatenated(earlier: Sequence[bytes], runs: Sequence[Sequence[bytes]]) -> list[bytes]:
    """The simplest `Compose`."""
    return [b"".join(run) for run in runs]


def _newest(lists: Iterable[Absorbed]) -> Absorbed:
    return tuple(dict(sorted(pair for absorbs in lists for pair in absorbs)).items())


class NetNews:
    """Gathers news into one for each sum."""

    def __init__(self) -> None:
        self._news: dict[int, SumNews] = {}

    def __len__(self) -> int:
        return len(self._news)

    def extend(self, news: Iterable[SumNews]) -> None:
        for new in news:
            if not new.whole and (old := self._news.get(new.sum)):
                new = SumNews(new.sum, new.version, old.bodies + new.bodies, old.whole)
            self._news[new.sum] = new

    def take(self) -> list[SumNews]:
        news, self._news = self._news, {}
        return list(news.values())
