"""Estimates as JSON, straight from their arrays. Making Python objects would take most of the time."""

from collections.abc import Iterator, Mapping
from itertools import accumulate

import msgspec
import numpy as np
import orjson
from numpy.typing import NDArray

from driftmap.model.answers import require_finite
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import Estimates
from driftmap.system.compiling import compiled_for, compiled_with

Text = NDArray[np.uint8]
_SLICE = 2048  # Estimates at a time, so that their text stays in the cache.
# What goes between the numbers. Each frame's name follows these, with what goes around it.
_JOINTS = b'{"id":', b",", b'],"covariance":[[', b"],[", b"]]},", b']],"disputed":true},', b']],"t":', b"},"
_OPEN, _COMMA, _COVARIANCE, _ROW, _CLOSE, _DISPUTED, _TIME, _CLOSE_TIMED = range(len(_JOINTS))
_COMMA_BYTE = ord(",")


def encoded(fields: Mapping[str, object]) -> bytes:
    """A JSON object with at least one field, in which any `Estimates` are a list of `EstimateJson`."""
    parts: list[bytes | memoryview] = []
    for name, value in fields.items():
        parts += b"," if parts else b"{", msgspec.json.encode(name), b":"
        parts += (
            (b"[", *_items(value), b"]") if isinstance(value, Estimates) else (msgspec.json.encode(value),)
        )
    return b"".join([*parts, b"}"])


def _items(estimates: Estimates) -> Iterator[memoryview]:
    require_finite(estimates.means, estimates.covariances)
    frames = {name: n for n, name in enumerate(dict.fromkeys(estimates.frames), len(_JOINTS))}
    joints = [*_JOINTS, *(b',"frame":%b,"mean":[' % msgspec.json.encode(name) for name in frames)]
    glue, starts = (
        np.frombuffer(bytearray().join(joints), np.uint8),
        np.array([0, *accumulate(map(len, joints))]),
    )
    size, dof = estimates.means.shape[1], estimates.covariances.shape[1]
    between = np.array([*[_COMMA] * (size - 1), _COVARIANCE, *([_COMMA] * (dof - 1) + [_ROW]) * dof][:-1])
    firsts = np.fromiter(map(frames.__getitem__, estimates.frames), np.int64, len(estimates.ids))
    lasts = np.where(np.isin(estimates.ids, estimates.disputed), _DISPUTED, _CLOSE)
    parts = [estimates.means, estimates.covariances.reshape(-1, dof * dof)]
    if estimates.times is not None:
        parts.append(estimates.times[:, None])
        between, lasts = np.append(between, _TIME), np.full_like(lasts, _CLOSE_TIMED)
    for start in range(0, len(firsts), _SLICE):
        some = slice(start, start + _SLICE)
        numbers = np.hstack([part[some] for part in parts])
        columns = _listed(estimates.ids[some]), _listed(numbers)
        text = _joined(*columns, glue, starts, firsts[some], between, lasts[some]).data
        yield text if some.stop < len(firsts) else text[:-1]  # Each ends with a comma.


def _listed(numbers: Ints | Floats) -> Text:
    return np.frombuffer(orjson.dumps(numbers.ravel(), option=orjson.OPT_SERIALIZE_NUMPY), np.uint8)


@compiled_with(_nrt=False, no_cpython_wrapper=True, forceinline=True)
def _copy_number(listed: Text, start: int, out: Text, size: int) -> tuple[int, int]:
    """Returns where the next one starts, and the new size."""
    at, to, last = np.uint64(start), np.uint64(size), np.uint64(len(listed) - 1)
    while at < last and listed[at] != _COMMA_BYTE:
        out[to], at, to = listed[at], at + np.uint64(1), to + np.uint64(1)
    return int(np.int64(at)) + 1, int(np.int64(to))


@compiled_with(_nrt=False, no_cpython_wrapper=True, forceinline=True)
def _copy_joint(glue: Text, starts: Ints, joint: int, out: Text, size: int) -> int:
    for at in range(starts[joint], starts[joint + 1]):
        out[np.uint64(size)], size = glue[np.uint64(at)], size + 1
    return size


_LISTED = "Array(u1, 1, 'C', readonly=True)"


@compiled_for(f"u1[::1]({_LISTED}, {_LISTED}, u1[::1], i8[::1], i8[::1], i8[::1], i8[::1])", nogil=True)
def _joined(
    ids: Text, numbers: Text, glue: Text, starts: Ints, firsts: Ints, between: Ints, lasts: Ints
) -> Text:
    """Each id and its numbers, with its first joint, those between, and its last."""
    room = len(ids) + len(numbers)
    for n in range(len(firsts)):
        room += starts[_OPEN + 1] + starts[firsts[n] + 1] - starts[firsts[n]] + starts[lasts[n] + 1]
        room -= starts[lasts[n]]
    for joint in between:
        room += len(firsts) * (starts[joint + 1] - starts[joint])
    out, size, in_ids, in_numbers = np.empty(room, np.uint8), 0, 1, 1
    for n in range(len(firsts)):
        in_ids, size = _copy_number(ids, in_ids, out, _copy_joint(glue, starts, _OPEN, out, size))
        for k in range(len(between) + 1):
            size = _copy_joint(glue, starts, between[k - 1] if k else firsts[n], out, size)
            in_numbers, size = _copy_number(numbers, in_numbers, out, size)
        size = _copy_joint(glue, starts, lasts[n], out, size)
    return out[:size]
