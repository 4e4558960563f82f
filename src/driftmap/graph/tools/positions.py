"""Where things are in a sorted list."""

from collections.abc import Callable, Iterator, Mapping
from functools import cached_property
from itertools import islice
from typing import TypeVar

T = TypeVar("T")
_FEW = 200  # Searches, which cost about as much as a table of ten times as many items.


class Positions(Mapping[T, int]):
    """Most beliefs look up only a few items, so it searches until that proves dearer than a table."""

    def __init__(self, items: list[T], count: int, search: Callable[[T], int]) -> None:
        """Of the first so many items. `search` gives the one position at which an item could be."""
        self._items = items
        self._count = count
        self._search = search
        self._searches_left = min(_FEW, count // 10)

    @cached_property
    def table(self) -> dict[T, int]:
        return dict(zip(self._items, range(self._count), strict=False))

    def __getitem__(self, item: T) -> int:
        if not self._searches_left:
            return self.table[item]
        self._searches_left -= 1
        if (at := self._search(item)) == self._count or self._items[at] != item:
            raise KeyError(item)
        return at

    def __iter__(self) -> Iterator[T]:
        return islice(self._items, self._count)

    def __len__(self) -> int:
        return self._count
