"""Posts a live vehicle's log as steps. All that a restart needs is in the robot's own log."""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

import msgspec

from driftmap.keyframes.folding import REMEMBERED, Folder
from driftmap.model.errors import InputError
from driftmap.model.measurements import (
    Measurement,
    decode_as_written,
    dimension_of,
    encodable,
    encode_batch,
    own_poses,
)
from driftmap.robot.admission import check_values, split_array

GIVEN_SEQ = "given_seq"  # An extra field: the `seq` in the vehicle's own log, if the robot's is another.


def _given_seq(stored: Measurement) -> int:
    return int(getattr(stored, GIVEN_SEQ, stored.seq))


class KeyframePoster:
    """Takes the place of `RobotClient.post`. Every `seq` here is one of the vehicle's own log.

    After a restart, offer that log again from `resume_seq`, since later measurements may name those poses.
    A vehicle that has lost its own log goes on from `acknowledged + 1`, with a `start`.
    """

    def __init__(
        self, robot: int, count: int, read: Callable[[int], Iterable[Measurement]], post: Callable[..., int]
    ) -> None:
        """The robot has so many measurements, and `read` gives them from a `seq` on."""
        stored = list(read(max(count - REMEMBERED, 0)))
        self._post, self._seq = post, stored[-1].seq + 1 if stored else 0
        self.acknowledged = last = _given_seq(stored[-1]) if stored else -1
        self._times_s = {_given_seq(m): m.t for m in stored if _given_seq(m) > last - REMEMBERED}
        poses = {pose for m in stored for pose in own_poses(m, robot)}
        self._folder = Folder(robot, lambda step: step.to in poses if step.seq <= last else None)
        self._next: int | None = None
        self._dimensions = {*map(dimension_of, stored)}
        self._unsent: list[dict[str, Any]] = []

    @property
    def resume_seq(self) -> int:
        """The vehicle need not keep the measurements before this one."""
        return max(self.acknowledged + 1 - REMEMBERED, 0)

    def post(self, measurements: Iterable[Measurement | Mapping[str, object]], *, pause: bool = False) -> int:
        """Returns the last `seq` that is on the robot's disk. The newest poses wait, unless at a `pause`.

        A repeat changes nothing. If the robot did not answer, call again. If it refused, make a new poster.
        """
        for m in self._folder.take(self._new(measurements), pause):
            if m.seq > self.acknowledged:
                renumbered = {"seq": self._seq, GIVEN_SEQ: m.seq} if m.seq != self._seq else {}
                self._unsent.append(msgspec.to_builtins(encodable(m)) | renumbered)
                self._seq += 1
        if self._unsent or pause:
            self._post(self._unsent, pause=pause)
        for sent in self._unsent[-1:]:
            self.acknowledged, self._unsent = sent.get(GIVEN_SEQ, sent["seq"]), []
        return self.acknowledged

    def _new(self, measurements: Iterable[Measurement | Mapping[str, object]]) -> list[Measurement]:
        """Checks all of them before it takes note of any."""
        try:
            batch = list(map(decode_as_written, split_array(encode_batch(measurements))))
        except msgspec.DecodeError as error:
            raise InputError(f"that is no measurement: {error}") from None
        if not batch:
            return []
        if batch[-1].seq < self.resume_seq:
            raise InputError(
                f"seq {batch[-1].seq} was stored long ago; go on from {self.resume_seq} or later"
            )
        first = min(batch[0].seq, self.acknowledged + 1) if self._next is None else self._next
        new, dimensions = list[Measurement](), set(self._dimensions)
        for m in batch:
            try:
                check_values(m)
                if m.seq > first + len(new):
                    raise InputError(f"seq {first + len(new)} comes next")
                if self._times_s.get(m.seq, m.t) != m.t:
                    raise InputError(f"another measurement has it; go on from {self.acknowledged + 1}")
                if (dimensions := dimensions | {dimension_of(m)}) >= {2, 3}:
                    raise InputError("the log has values in both 2D and 3D")
            except InputError as error:
                raise InputError(f"seq {m.seq}: {error}") from None
            new += [m] * (m.seq == first + len(new))
        self._next, self._dimensions = first + len(new), dimensions
        self._times_s |= {m.seq: m.t for m in new}
        if len(self._times_s) > 4 * REMEMBERED:
            self._times_s = {seq: t for seq, t in self._times_s.items() if seq >= self.resume_seq}
        return new
