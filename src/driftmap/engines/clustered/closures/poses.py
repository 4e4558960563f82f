"""Work that waits for own poses to be in a piece, and the windows in which it is then done."""

from collections.abc import Callable, Hashable, Iterator
from typing import Generic, Protocol, TypeVar

from sortedcontainers import SortedDict

from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.closures.ends import clusters
from driftmap.engines.clustered.contract import Surroundings
from driftmap.model.arrays import Ints

T = TypeVar("T")


class PathReader(Protocol):
    def is_summed(self, pose: int) -> bool | None:
        """None until the piece that holds that pose has been issued."""

    def seq_of(self, pose: int) -> int: ...

    def number_of(self, pose: int) -> int:
        """How many poses have a lower id."""

    def window(self, first_pose: int, last_pose: int, surroundings: Surroundings | None) -> Window:
        """It holds the first pose, and may stop short of the last at a pin or where the path breaks."""

    def ways_on(self, window: Window) -> Ints: ...

    def levers(self, window: Window) -> dict[int, float]: ...


class Waiting(Generic[T]):
    def __init__(self, path: PathReader, surroundings: Surroundings | None) -> None:
        self._path, self._surroundings = path, surroundings
        self._by_pose: SortedDict[int, dict[Hashable, T]] = SortedDict()
        self._touched: set[int] = set()

    def add(self, pose: int, key: Hashable, item: T) -> None:
        self._by_pose.setdefault(pose, {})[key] = item
        self._touched.add(pose)

    def __bool__(self) -> bool:
        return bool(self._by_pose)

    def __iter__(self) -> Iterator[T]:
        return (item for items in self._by_pose.values() for item in items.values())

    def holds(self, pose: int) -> bool:
        return pose in self._by_pose

    def take(
        self, has_issued: bool, has_term: Callable[[T], bool]
    ) -> Iterator[tuple[Window | None, list[T]]]:
        """What is ready, in order of pose, with its window.

        Raw path has none, except for a closure whose term outlived the sums of that path: its pose bears a
        force all the same, and those sums may yet come back.
        """
        standing = {pose: self._path.is_summed(pose) for pose in self._touched}
        self._touched = set()
        for pose in self._by_pose if has_issued else ():
            if pose not in standing:
                standing[pose] = self._path.is_summed(pose)
            if standing[pose] is None:  # Pieces are issued in order.
                break
        if not standing:
            return
        raw = []
        for pose in sorted(pose for pose, is_summed in standing.items() if is_summed is False):
            items = self._pop([pose])
            raw += [item for item in items if not has_term(item)]
            if bearing := list(filter(has_term, items)):
                yield self._path.window(pose, pose, self._surroundings), bearing
        if raw:
            yield None, raw
        summed = ((pose, None) for pose, is_summed in standing.items() if is_summed)
        for cluster in clusters(summed, self._path.number_of):
            poses = [pose for pose, _ in cluster]
            while poses:
                window = self._path.window(poses[0], poses[-1], self._surroundings)
                count = max(1, sum(pose <= window.poses[-1] for pose in poses))
                yield window, self._pop(poses[:count])
                poses = poses[count:]

    def _pop(self, poses: list[int]) -> list[T]:
        return [item for pose in poses for item in self._by_pose.pop(pose).values()]
