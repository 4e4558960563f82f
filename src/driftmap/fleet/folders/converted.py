"""A recording that was converted by itself, put into the terms of the map that it is to go on from."""

from collections.abc import Iterator, Sequence
from typing import Any

from msgspec.structs import replace

from driftmap.formats.data_set import ids_after
from driftmap.formats.recording import Recording
from driftmap.model.measurements import Measurement, Sighting, Survey
from driftmap.model.source import Truth, as_written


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
