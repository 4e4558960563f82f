"""A recording that was converted by itself, put into the terms of the map that it is to go on from."""

from collections.abc import Iterator, Sequence
from operator import add
from typing import Any

import numpy as np
from msgspec.structs import replace

from driftmap.formats.data_set import ids_after
from driftmap.formats.recording import About, Recording
from driftmap.model.arrays import Floats
from driftmap.model.measurements import Measurement, PosePrior, Sighting, Survey
from driftmap.model.source import Source, Truth, as_written
from driftmap.world.datum_shifts import SAME_END_M, Sheet
from driftmap.world.grid import Grid


class Converted:
    """Its landmarks have the ids that earlier days gave them, as two data sets may use one id differently."""

    def __init__(self, recording: Recording, keys: dict[int, int | None]) -> None:
        """`keys` has what the earlier days' data sets called each id."""
        self._recording = recording
        self._ids = ids_after(keys, recording.landmark_keys, self._landmarks())
        self.landmark_keys = {self._ids[id]: key for id, key in recording.landmark_keys.items()}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._recording, name)

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return map(self._renamed, self._recording.measurements(robot, first_seq))

    def as_written(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return map(self._renamed, as_written(self._recording, robot, first_seq))

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        truth = self._recording.truth(robots)
        return truth and replace(
            truth, landmarks={self._ids.get(x, x): at for x, at in truth.landmarks.items()}
        )

    def _landmarks(self) -> Iterator[int]:
        logs = map(self._recording.measurements, self._recording.robots)
        return (item.landmark for log in logs for item in log if isinstance(item, Sighting | Survey))

    def _renamed(self, item: Measurement) -> Measurement:
        if isinstance(item, Sighting | Survey):
            return replace(item, landmark=self._ids.get(item.landmark, item.landmark))
        return item


def on_the_grid(day: Recording, known: About, tags: dict[int, list[float]]) -> Source:
    """A day of the map's drawing, if that was saved again, has a portal that is off by rounding."""
    if not (known.grid and day.grid) or day.grid == known.grid:
        return day
    own = (day.truth([]) or Truth()).landmarks
    moves = [np.subtract(tags[tag][:2], own[tag][:2]) for tag in own.keys() & tags.keys()]
    if not moves or not Sheet(known.grid, known.marks()).is_but_for_rounding(day.grid):
        return day
    move = np.median(moves, axis=0)
    return _Moved(day, known.grid, move) if np.hypot(*move) <= SAME_END_M else day


class _Moved:
    """Every place in the mine's frame is moved in plan."""

    def __init__(self, recording: Recording, grid: Grid, move: Floats) -> None:
        self._recording, self.grid, self._move = recording, grid, move

    def __getattr__(self, name: str) -> Any:
        return getattr(self._recording, name)

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return map(self._placed, self._recording.measurements(robot, first_seq))

    def as_written(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return map(self._placed, as_written(self._recording, robot, first_seq))

    def centre_lines(self) -> list[Floats]:
        return [np.array(list(map(self._moved, line.tolist()))) for line in self._recording.centre_lines()]

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        def moved(places: dict[int, list[float]]) -> dict[int, list[float]]:
            return {id: self._moved(place) for id, place in places.items()}

        if (truth := self._recording.truth(robots)) is None:
            return None
        poses = {robot: moved(path) for robot, path in truth.poses.items()}
        return replace(
            truth, landmarks=moved(truth.landmarks), second_places=moved(truth.second_places), poses=poses
        )

    def _placed(self, item: Measurement) -> Measurement:
        return replace(item, value=self._moved(item.value)) if isinstance(item, PosePrior | Survey) else item

    def _moved(self, place: list[float]) -> list[float]:
        return [*map(add, place, self._move.tolist()), *place[2:]]
