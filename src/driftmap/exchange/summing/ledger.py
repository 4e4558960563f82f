"""A robot's sums."""

from collections.abc import Iterable

from driftmap.exchange.storage.archive import MemoryArchive
from driftmap.exchange.storage.sums import Compose, Difference, NetNews
from driftmap.model.messages import Increment


class Ledger:
    def __init__(self, archive: MemoryArchive, compose: Compose) -> None:
        self._archive, self.sums, self._compose = archive, archive.sums, compose
        self.news = NetNews()
        self.unsecured: list[Difference] = []

    def append(self, increments: Iterable[Increment]) -> None:
        for new in increments:
            before = [d.stop for d in self.unsecured if d.sum == new.sum] or [self.sums.held(new.sum)]
            if new.version != before[-1] + 1 or not 0 <= new.sum < 2**48:
                raise ValueError(f"version {new.version} of sum {new.sum} can't follow {before[-1]}")
            absorbs = self.sums.with_theirs(new.absorbs)
            self.unsecured.append(Difference(new.sum, before[-1], new.version, new.body, absorbs))
        if self.unsecured and self._archive.secure(self.unsecured):
            for difference in self.unsecured:
                self.news.extend(self.sums.add(difference))
                self.sums.thin(difference.sum, self._compose)
            self.unsecured = []
