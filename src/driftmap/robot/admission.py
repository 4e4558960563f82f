"""Which measurements are let in. Engines rely on every rule here, so that none has to check again.

`parse_batch` reads JSON, `check_values` judges one measurement alone, and `Admitted` judges it against the
robot's earlier ones. All three raise `InputError`.
"""

import math
from array import array
from bisect import bisect_left, bisect_right
from codecs import BOM_UTF8
from collections.abc import Sequence
from functools import partial
from typing import get_args, overload

import msgspec

from driftmap.model.errors import InputError
from driftmap.model.measurements import (
    MAX_DEPTH,
    MAX_MEASUREMENT_BYTES,
    Measurement,
    Noisy,
    Odometry,
    PeerSighting,
    PosePrior,
    Sighting,
    Start,
    Survey,
    Tilt,
    decode_object,
    dimension_of,
    excess_of,
    has_pose,
    own_poses,
)

MAX_ID = 2**63 - 1
MAX_BODY_BYTES = 64 * 2**20
MAX_MAGNITUDE = 1e8  # A double still resolves 15 nm here.
MIN_SIGMA, MAX_SIGMA = 1e-9, 1e9
# A Cholesky pivot below this share of its diagonal entry is rounding error, not information.
MIN_PIVOT_SHARE = 1e-14
# Inverting a covariance of condition number 1e12 leaves an asymmetry of about 1e-4.
MAX_ASYMMETRY = 1e-3
_PLAIN_BYTES = 2**20  # A larger body is decoded only once each item is known to be small.


class _Numbered(msgspec.Struct, gc=False):
    seq: int | float


class _Headed(_Numbered, gc=False):
    kind: str
    t: float


_decode_headed = msgspec.json.Decoder(list[_Headed]).decode
_decode_numbered = msgspec.json.Decoder(list[_Numbered]).decode
_decode_measurement = partial(decode_object, msgspec.json.Decoder(Measurement))
_decode_plain = msgspec.json.Decoder(list[Measurement]).decode
split_array = msgspec.json.Decoder(list[msgspec.Raw]).decode
# The required fields, the kind, and one way to state the noise.
_LEAST_KEYS = {
    kind: sum(field.required for field in msgspec.structs.fields(kind)) + 1 + issubclass(kind, Noisy)
    for kind in get_args(Measurement)
}


def decode_measurements(body: bytes) -> list[Measurement]:
    try:
        return _decode_plain(body)
    except msgspec.ValidationError:
        return list(map(_decode_measurement, split_array(body)))


class Decoded(Sequence[Measurement]):
    """Valid texts, which are decoded as they are read. All at once they would take ten times their size."""

    def __init__(self, texts: list[msgspec.Raw]) -> None:
        self._texts = texts

    def __len__(self) -> int:
        return len(self._texts)

    @overload
    def __getitem__(self, at: int) -> Measurement: ...
    @overload
    def __getitem__(self, at: slice) -> "Decoded": ...
    def __getitem__(self, at: int | slice) -> "Measurement | Decoded":
        return Decoded(self._texts[at]) if isinstance(at, slice) else _decode_measurement(self._texts[at])


def parse_batch(body: bytes) -> tuple[Sequence[Measurement], list[msgspec.Raw]]:
    """The checked measurements of a JSON array, and the text of each."""
    body = body.removeprefix(BOM_UTF8)
    return (_parse_plain(body) if len(body) <= _PLAIN_BYTES else None) or _parse_each(body)


def _parse_plain(body: bytes) -> tuple[list[Measurement], list[msgspec.Raw]] | None:
    """A short cut for a valid batch with no extra fields, which one pass of the decoder checks in full."""
    try:
        measurements = _decode_plain(body)
        keys = 0
        for measurement in measurements:
            check_values(measurement)
            keys += _LEAST_KEYS[type(measurement)]
            keys += type(measurement) is Sighting and measurement.model != "range_bearing"
    except (InputError, msgspec.DecodeError, UnicodeError, RecursionError):
        return None
    if keys != body.count(b":"):
        return None
    texts = split_array(body)
    return (measurements, texts) if max(map(len, texts), default=0) <= MAX_MEASUREMENT_BYTES else None


def _parse_each(body: bytes) -> tuple[Sequence[Measurement], list[msgspec.Raw]]:
    is_small = len(body) <= _PLAIN_BYTES
    try:
        # This stops at the first stray item, before a body of millions of them has filled the memory.
        (_decode_numbered if is_small else _decode_headed)(body)
        texts = split_array(body)
    except msgspec.ValidationError as error:
        raise InputError(f"the body must be a JSON array of measurements: {error}") from None
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InputError(f"{error} (NaN and Infinity are not JSON)") from None
    except RecursionError:
        raise InputError(f"the body is nested more than {MAX_DEPTH} deep") from None
    measurements = []
    for text in texts:
        try:
            measurement = _parse(text)
        except (InputError, msgspec.DecodeError, UnicodeError) as error:
            raise InputError(f"seq {msgspec.json.decode(text, type=_Numbered).seq}: {error}") from None
        if is_small:
            measurements.append(measurement)
    return measurements if is_small else Decoded(texts), texts


def _parse(text: msgspec.Raw) -> Measurement:
    if cause := excess_of(bytes(text)):
        raise InputError(cause)
    msgspec.json.decode(text)  # Extra fields are stored too, so any client must be able to read them.
    measurement: Measurement = _decode_measurement(text)
    check_values(measurement)
    return measurement


def same_measurement(one: msgspec.Raw, other: msgspec.Raw) -> bool:
    """Whether two valid texts say the same, whatever their spacing, key order, nulls or stated defaults."""
    if one == other:
        return True
    measurement = _decode_measurement(one)
    if measurement != _decode_measurement(other):
        return False
    known = measurement.__struct_encode_fields__
    first, second = (
        {name: x for name, x in msgspec.json.decode(text).items() if name not in known and x is not None}
        for text in (one, other)
    )
    return _same_json(first, second)


def _same_json(one: object, other: object) -> bool:
    """Python takes `true` for 1."""
    if isinstance(one, dict) and isinstance(other, dict):
        return one.keys() == other.keys() and all(_same_json(one[name], other[name]) for name in one)
    if isinstance(one, list) and isinstance(other, list):
        return len(one) == len(other) and all(map(_same_json, one, other))
    return one == other and isinstance(one, bool) == isinstance(other, bool)


def check_values(measurement: Measurement) -> None:
    """Checks lengths, magnitudes and noise."""
    if not math.isfinite(measurement.t):
        raise InputError("t must be finite")
    if isinstance(measurement, Start):
        return
    if isinstance(measurement, Survey) and measurement.rank is None:
        raise InputError("supersedes must be true, false or a whole number that is not negative")
    value = measurement.value
    lengths = (3, 7) if has_pose(measurement) else (2, 3)
    if isinstance(measurement, Tilt) and len(value) != 2:
        raise InputError(f"a tilt's value needs 2 numbers, roll and pitch, not {len(value)}")
    if len(value) not in lengths:
        if len(value) == 7 and isinstance(measurement, Sighting | Survey):
            raise InputError('a value of 7 numbers is a tag\'s whole pose, which needs "model":"pose"')
        raise InputError(f"value needs {lengths[0]} numbers in 2D or {lengths[1]} in 3D, not {len(value)}")
    for number in value:
        if not -MAX_MAGNITUDE <= number <= MAX_MAGNITUDE:
            raise InputError(f"value must be finite and within ±{MAX_MAGNITUDE:g}, not {number}")
    if len(value) == 7 and not 0.5 <= (norm := math.hypot(*value[3:])) <= 2:
        raise InputError(f"the quaternion in value must have a length near 1, not {norm:g}")
    first_sigma = _check_noise(measurement.sigma, measurement.information, min(len(value), 6))
    has_range = isinstance(measurement, PeerSighting) or (
        isinstance(measurement, Sighting) and measurement.model == "range_bearing"
    )
    # Noise can take an honest reading of something very near to just below zero.
    if has_range and value[0] < -6 * first_sigma:
        raise InputError(f"the range in value is negative: {value[0]}")


def _check_noise(sigma: list[float] | None, information: list[list[float]] | None, size: int) -> float:
    """Returns the sigma of the first coordinate, given the others."""
    if information is not None and sigma is None:
        _check_information(information, size)
        return information[0][0] ** -0.5
    if sigma is None or information is not None:
        raise InputError("give exactly one of sigma and information")
    if len(sigma) != size:
        raise InputError(f"sigma needs {size} numbers, not {len(sigma)}")
    for number in sigma:
        if not MIN_SIGMA <= number <= MAX_SIGMA:
            raise InputError(f"sigma must be positive, from {MIN_SIGMA:g} to {MAX_SIGMA:g}, not {number}")
    return sigma[0]


def _check_information(matrix: list[list[float]], size: int) -> None:
    if len(matrix) != size or any(len(row) != size for row in matrix):
        raise InputError(f"information must be a {size} by {size} matrix")
    least, most = MAX_SIGMA**-2, MIN_SIGMA**-2
    for i, row in enumerate(matrix):
        if not least <= row[i] <= most:
            raise InputError(
                f"information must be positive definite, with diagonal {least:g} to {most:g}, not {row[i]}"
            )
    transposed = [list(column) for column in zip(*matrix, strict=True)]
    symmetric = transposed == matrix
    if not symmetric and not all(
        abs(matrix[i][j] - matrix[j][i]) <= MAX_ASYMMETRY * math.sqrt(matrix[i][i] * matrix[j][j])
        for i in range(size)
        for j in range(i)
    ):
        raise InputError("information must be finite and symmetric")
    # With both triangles positive definite, an engine may use either of them, or their mean.
    if not _positive_definite(matrix) or not (symmetric or _positive_definite(transposed)):
        raise InputError("information must be positive definite")


def _positive_definite(matrix: list[list[float]]) -> bool:
    """Eliminates on the lower triangle. At these sizes plain Python is quicker than a call into LAPACK."""
    rows = [row[: i + 1] for i, row in enumerate(matrix)]
    for k in range(len(rows)):
        pivot = rows[k][k]
        if not pivot > MIN_PIVOT_SHARE * matrix[k][k]:
            return False
        for i in range(k + 1, len(rows)):
            share = rows[i][k] / pivot
            for j in range(k + 1, i + 1):
                rows[i][j] -= share * rows[j][k]
    return True


class Admitted:
    """One robot's dimension and poses so far.

    The first measurement that names poses introduces them. After that a new pose has a greater id than every
    known one, and comes from a `start`, a `pose_prior`, or odometry whose other end is known.
    """

    def __init__(self, robot: int) -> None:
        self.robot = robot
        self.dimension: int | None = None
        # The known poses, as runs of consecutive ids.
        self._firsts, self._lasts = array("q"), array("q")

    @property
    def newest_pose(self) -> int | None:
        return self._lasts[-1] if self._lasts else None

    @property
    def runs(self) -> int:
        return len(self._firsts)

    @property
    def state(self) -> tuple[int | None, bytes, bytes]:
        return self.dimension, self._firsts.tobytes(), self._lasts.tobytes()

    def restore(self, state: tuple[int | None, bytes, bytes]) -> None:
        self.dimension, self._firsts, self._lasts = state[0], array("q", state[1]), array("q", state[2])

    def count_poses(self, first: int, last: int) -> int:
        """How many known poses have an id in `first..last`."""
        runs = range(bisect_left(self._lasts, first), bisect_right(self._firsts, last))
        return sum(max(min(self._lasts[i], last) - max(self._firsts[i], first) + 1, 0) for i in runs)

    def admit(self, measurements: Sequence[Measurement]) -> None:
        """Takes note of all of these measurements, whose values have been checked, or of none."""
        before = self.mark()
        for measurement in measurements:
            if self._admit_usual(measurement):
                continue
            try:
                if isinstance(measurement, Tilt) and self.dimension == 2:
                    raise InputError("a tilt is for 3D only, and this robot's earlier values are 2D")
                self._admit_dimension(dimension_of(measurement))
                self._admit_poses(measurement)
            except InputError as error:
                self.go_back(before)
                raise InputError(f"seq {measurement.seq}: {error}") from None

    def mark(self) -> tuple[int | None, int | None]:
        """The present state, for `go_back`."""
        return self.dimension, self.newest_pose

    def go_back(self, mark: tuple[int | None, int | None]) -> None:
        self.dimension, newest = mark
        runs = 0 if newest is None else bisect_right(self._firsts, newest)
        del self._firsts[runs:], self._lasts[runs:]
        if newest is not None:
            self._lasts[-1] = newest

    def _admit_usual(self, measurement: Measurement) -> bool:
        """A short cut for the next step and the sightings from it, as a restart goes through millions."""
        if not self._lasts:
            return False
        newest = self._lasts[-1]
        if type(measurement) is Sighting:
            is_usual = measurement.pose == newest and measurement.model != "pose"
            return is_usual and len(measurement.value) == self.dimension
        if (
            type(measurement) is Odometry
            and measurement.from_ == newest == measurement.to - 1
            and self.dimension == (2 if len(measurement.value) == 3 else 3)
        ):
            self._lasts[-1] = measurement.to
            return True
        return False

    def _admit_dimension(self, dimension: int | None) -> None:
        if self.dimension is None:
            self.dimension = dimension
        elif dimension is not None and dimension != self.dimension:
            raise InputError(
                f"the value is {dimension}D, and this robot's earlier ones are {self.dimension}D"
            )

    def _admit_poses(self, measurement: Measurement) -> None:
        poses = own_poses(measurement, self.robot)
        if len(poses) == 2 and poses[0] == poses[1]:
            raise InputError(f"it joins pose {poses[0]} to itself")
        new = [pose for pose in poses if not self._knows(pose)]
        if isinstance(measurement, Start) and not new:
            raise InputError(f"pose {measurement.pose} is known already, and a start declares a new one")
        if len(poses) == 2 and poses[1] in new and not isinstance(measurement, Odometry):
            raise InputError(f"unknown pose {poses[1]}: an own peer_pose must be known")
        if new and self._lasts:
            if isinstance(measurement, Odometry) and len(new) == 2:
                raise InputError(f"unknown poses {new[0]} and {new[1]}: odometry needs one known end")
            if not isinstance(measurement, Start | PosePrior | Odometry):
                raise InputError(f"unknown pose {new[0]}: odometry, a pose_prior or a start must come first")
            if new[0] < self._lasts[-1]:
                raise InputError(f"unknown pose {new[0]}: a new id must be greater than {self._lasts[-1]}")
        for pose in sorted(new):
            if self._lasts and pose == self._lasts[-1] + 1:
                self._lasts[-1] = pose
            else:
                self._firsts.append(pose)
                self._lasts.append(pose)

    def _knows(self, pose: int) -> bool:
        run = bisect_right(self._firsts, pose)
        return run > 0 and pose <= self._lasts[run - 1]
