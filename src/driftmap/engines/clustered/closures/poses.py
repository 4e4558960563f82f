"""Work that waits for own poses to be in a piece, and the windows in which it is then done."""

from collections.abc import Callable, Hashable, Iterator
from dataclasses import replace
from typing import Generic, Protocol, TypeVar

import numpy as np
from sortedcontainers import SortedDict

from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.closures.ends import clusters
from driftmap.engines.clustered.contract import Surroundings
from driftmap.gaussian.gate import gate
from driftmap.gaussian.message import Gaussian
from driftmap.model.arrays import Bools, Ints

T = TypeVar("T")
_MOST_STRAIN = 4.0  # In gates.


class PathReader(Protocol):
    def is_summed(self, pose: int) -> bool | None:
        """None until the piece that holds that pose has been issued."""

    def is_in_a_record(self, pose: int) -> bool:
        """Whether a raw piece spans it. That reads nothing from the log."""

    def seq_of(self, pose: int) -> int: ...

    def are_joints(self, steps: Ints) -> Bools:
        """Which of those seqs this life has issued between two pieces."""

    def number_of(self, pose: int) -> int:
        """How many poses have a lower id."""

    def window(self, first_pose: int, last_pose: int, surroundings: Surroundings | None) -> Window:
        """It holds the first pose, and may stop short of the last at a pin or where the path breaks."""

    def whole_window(self, first_pose: int, last_pose: int) -> Window: ...

    def ways_on(self, window: Window) -> Ints: ...

    def levers(self, window: Window) -> dict[int, float]: ...

    def bearing_pins(self) -> list[int]:
        """The poses that a prior holds, or that a promoted closure ties to raw path."""


class Sums(Surroundings, Protocol):
    def each_near(self, landmarks: Ints, keeps_up: bool, fewest: int) -> list[Gaussian]:
        """As `near`, from every sum that has a frame's worth of them, if there are so many."""

    def bodies(self) -> list[Ints]:
        """Each set of landmarks that one sum holds rigidly."""

    def has_passed(self, robot: int, landmarks: Ints) -> bool:
        """Whether a sum has any of them, and any of that robot's measurements."""

    def begin_boundaries(self, seqs: Ints) -> Bools:
        """Which of the holder's own seqs are the first of a range in the boundaries, as a joint there is."""


def firmed(window: Window, sums: Sums) -> Window:
    """Fitted with all those sums. One may have only a part of a place, or of its passes."""
    if not (near := sums.each_near(window.landmarks, len(window.chain.tilts) > 0, 1 + bool(window.near))):
        return window
    settled = window.settled.fit.settled(window.first_pinned, near)
    if not (settled.converged and settled.strain < _MOST_STRAIN * gate(sum(x.points.size for x in near))):
        return window  # One of them has a tag somewhere else.
    rows = np.vstack([settled.fit.rows_of(message) for message in near])
    roots, gaps = rows[:, :-1], rows[:, -1]
    product = Gaussian(
        window.landmarks, settled.fit.points, roots.T @ roots, -gaps @ roots, up=settled.fit.up
    )
    return replace(window, settled=settled, near=product)


class Waiting(Generic[T]):
    def __init__(self, path: PathReader, surroundings: Sums | None) -> None:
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

    def drop(self, is_unwanted: Callable[[T], bool]) -> None:
        for pose, items in list(self._by_pose.items()):
            if kept := {key: item for key, item in items.items() if not is_unwanted(item)}:
                self._by_pose[pose] = kept
            else:
                del self._by_pose[pose]
                self._touched.discard(pose)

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
                yield (
                    firmed(window, self._surroundings) if self._surroundings else window,
                    self._pop(poses[:count]),
                )
                poses = poses[count:]

    def _pop(self, poses: list[int]) -> list[T]:
        return [item for pose in poses for item in self._by_pose.pop(pose).values()]
