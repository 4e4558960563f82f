"""Many records as flat arrays. Record i has the rows `x_starts[i]` to `x_starts[i + 1]` of `x`."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol, TypeVar

import numpy as np

from driftmap.graph.factor import Claim
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.messages import Record

MOST_LANDMARKS, MOST_BYTES = 64, 1 << 19  # A record with more can't be folded.
FIRST, HOLD, PULL = range(3)  # A factor's role in its knot.


class Paths(NamedTuple):
    """Pieces of two factors: the first, of full rank, at `anchors`, and the hold on the pose in `lasts`."""

    owners: Ints
    anchors: Ints
    firsts: Ints  # The first pose that it brings: its anchor, if it opens a run.
    lasts: Ints
    misfits: Floats
    redundancies: Ints
    landmark_starts: Ints
    landmarks: Ints
    points: Floats
    root_starts: Ints
    roots: Floats  # Square, row by row.
    target_starts: Ints
    targets: Floats
    near: Bools  # By landmark, like the next two: whether the hold names it.
    end_points: Floats
    holds: Floats  # (landmarks, dof, dim)
    hold_targets: Floats  # (pieces, dof)


class Pulls(NamedTuple):
    """Pulls of one factor."""

    owners: Ints
    anchors: Ints
    landmark_starts: Ints
    landmarks: Ints
    forces: Floats  # (landmarks, dim)


Both = TypeVar("Both", Paths, Pulls)


class Arrivals(NamedTuple):
    """Records, decoded. Only the chosen ones count, which spares cutting the arrays down."""

    records: Sequence[Record]  # The paths', then the pulls'.
    paths: Paths
    pulls: Pulls
    chosen: Ints  # Ascending.

    def entries(self) -> tuple[Ints, Ints, Ints]:
        """For each of their factors: its pose as robot and id, its role, and its position in `chosen`."""
        paths, pulls, count = self.paths, self.pulls, len(self.paths.owners)
        pieces, pulling = self.chosen[self.chosen < count], self.chosen[self.chosen >= count] - count
        robots = np.concatenate([paths.owners[pieces], paths.owners[pieces], pulls.owners[pulling]])
        poses = np.concatenate([paths.anchors[pieces], paths.lasts[pieces], pulls.anchors[pulling]])
        roles = np.repeat([FIRST, HOLD, PULL], [len(pieces), len(pieces), len(pulling)])
        return (
            np.column_stack([robots, poses]),
            roles,
            np.append(np.arange(len(pieces)), np.arange(len(self.chosen))),
        )


def joined(first: Both, second: Both) -> Both:
    columns = zip(first._fields, first, second, strict=True)
    return type(first)._make(
        np.concatenate([a, a[-1] + b[1:] if name.endswith("starts") else b]) for name, a, b in columns
    )


class Knots(NamedTuple):
    """Each knot's entries, which are factors, in order of role. Landmarks are given as the atlas's slots."""

    starts: Ints
    roles: Ints
    items: Ints  # By entry: its position in `paths` or in `pulls`.
    paths: Paths
    pulls: Pulls


class Codec(Protocol):
    def paths(self, records: Sequence[Record]) -> Paths: ...

    def pulls(self, records: Sequence[Record]) -> Pulls: ...

    def claims(self, records: Sequence[Record]) -> list[Claim]:
        """The same numbers, for records that have to be in the graph."""
