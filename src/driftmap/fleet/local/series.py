"""A record of a shift of any length, in bounded memory."""

from typing import Generic, TypeVar

T = TypeVar("T")


class Series(Generic[T]):
    """Keeps an evenly spaced sample of at most `limit` of the items added, and the newest one."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._kept: list[T] = []
        self._newest: list[T] = []
        self._stride = 1
        self._added = 0

    def add(self, item: T) -> None:
        if self._added % self._stride:
            self._newest = [item]
        else:
            self._newest = []
            self._kept.append(item)
            if len(self._kept) > self._limit:
                self._kept, self._stride = self._kept[::2], self._stride * 2
                self._newest = [item] if self._added % self._stride else []
        self._added += 1

    def items(self) -> list[T]:
        return self._kept + self._newest
