"""Some of a piece's poses as linear functions of its shape, packed so that a whole shift's fit in memory."""

from collections.abc import Sequence
from functools import cache
from typing import Any, NamedTuple

import numpy as np

from driftmap.engines.clustered.path.fit import Conditional, Shape
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints

Blob = bytes | memoryview


class Samples(NamedTuple):
    """Of pieces with equally many landmarks. A pose is δ = gains · (the shape's δ) + noise(spreads)."""

    ends: Floats
    points: Floats
    pieces: Ints  # This and the rest have a row for each pose.
    ids: Ints
    poses: Floats
    gains: Floats
    spreads: Floats


def packed(group: Group, shape: Shape, given: Conditional, places: Ints, ids: Ints) -> bytes:
    head, row = _layout(group, len(shape.points))
    rows, gains = np.empty(len(places), dtype=row), given.gains[places]
    rows["id"], rows["gain"] = ids, gains[..., :-1]
    rows["pose"] = group.retract(given.poses[places], gains[..., -1])
    rows["spread"] = given.spreads[places][:, *_triangle(group.dof)[:2]]
    return np.array((shape.end, shape.points), dtype=head).tobytes() + rows.tobytes()


def shapes_in(group: Group, landmarks: int, blobs: Sequence[Blob]) -> Shape:
    head = _layout(group, landmarks)[0]
    heads = np.frombuffer(b"".join([blob[: head.itemsize] for blob in blobs]), dtype=head)
    return Shape(heads["end"], heads["points"])


def unpacked(group: Group, landmarks: int, blobs: Sequence[Blob]) -> Samples:
    (head, row), shapes = _layout(group, landmarks), shapes_in(group, landmarks, blobs)
    rows = np.frombuffer(b"".join([blob[head.itemsize :] for blob in blobs]), dtype=row)
    pieces = np.repeat(np.arange(len(blobs)), [(len(blob) - head.itemsize) // row.itemsize for blob in blobs])
    poses, spreads = rows["pose"].astype(np.float64), rows["spread"][:, _triangle(group.dof)[2]]
    return Samples(shapes.end, shapes.points, pieces, rows["id"], poses, rows["gain"], spreads)


@cache
def _triangle(size: int) -> tuple[Ints, Ints, Ints]:
    """A symmetric matrix's distinct entries, and where each of all its entries is among them."""
    (rows, columns), places = np.triu_indices(size), np.zeros((size, size), dtype=np.int64)
    places[rows, columns] = places[columns, rows] = np.arange(len(rows))
    return rows, columns, places


@cache
def _layout(group: Group, landmarks: int) -> tuple[np.dtype[Any], np.dtype[Any]]:
    """Single precision is a few micrometres of a piece, but could make a thin ellipse too thin."""
    dim, dof, size = group.dim, group.dof, group.size
    exact = [("id", "<i8", ()), ("spread", "<f8", (dof * (dof + 1) // 2,))]
    rounded = [("pose", "<f4", (size,)), ("gain", "<f4", (dof, dof + landmarks * dim))]
    return np.dtype([("end", "<f8", (size,)), ("points", "<f8", (landmarks, dim))]), np.dtype(exact + rounded)
