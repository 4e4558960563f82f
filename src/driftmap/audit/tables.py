"""One robot's raw measurements as arrays, one table for each kind."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, fields
from enum import IntEnum
from itertools import chain, islice
from operator import attrgetter
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from driftmap.geometry import GROUPS
from driftmap.geometry.tag_poses import split
from driftmap.model import measurements as raw
from driftmap.model.arrays import Bools, Floats, Ints

MINE_POSE = -1  # Stands for the mine's frame, from which priors and surveys are measured.
# A step between poses counts as no surer than this, in metres and radians. The normal equations square its
# weight, and a surer one would round away everything else that is known about its poses.
_LEAST_SIGMA = 1e-6
_CHUNK = 50_000  # Measurements held as objects at one time.


class Kind(IntEnum):
    START = 0
    PRIOR = 1
    ODOMETRY = 2
    CLOSURE = 3
    PEER_SIGHTING = 4
    POLAR_SIGHTING = 5
    POSITION_SIGHTING = 6
    SURVEY = 7
    TILT = 8
    ROTATION = 9  # No log has these by itself: see `rotations.py`.


TO_PEERS = (Kind.CLOSURE, Kind.PEER_SIGHTING)
SIGHTINGS = (Kind.POLAR_SIGHTING, Kind.POSITION_SIGHTING)
TO_LANDMARKS = (*SIGHTINGS, Kind.SURVEY)
ANCHORS = (Kind.SURVEY, Kind.PRIOR)
OUTLINED = (*TO_PEERS, Kind.PRIOR, Kind.SURVEY)
BULK = (Kind.ODOMETRY, *SIGHTINGS, Kind.TILT)
NOUNS = {kind: kind.name.lower().replace("_", " ") for kind in Kind}
NOUNS |= dict.fromkeys(SIGHTINGS, "sighting") | {Kind.ODOMETRY: "odometry step"}

# For each type: its kind, the field naming the pose that measures, and the field naming what is measured.
_LAYOUT: dict[type, tuple[Kind, str | None, str]] = {
    raw.Start: (Kind.START, None, "pose"),
    raw.PosePrior: (Kind.PRIOR, None, "pose"),
    raw.Odometry: (Kind.ODOMETRY, "from_", "to"),
    raw.Closure: (Kind.CLOSURE, "pose", "peer_pose"),
    raw.PeerSighting: (Kind.PEER_SIGHTING, "pose", "peer_pose"),
    raw.Sighting: (Kind.POLAR_SIGHTING, "pose", "landmark"),
    raw.Survey: (Kind.SURVEY, None, "landmark"),
    raw.Tilt: (Kind.TILT, "pose", "pose"),
}


@dataclass(frozen=True)
class Table:
    """Each row measures `target` (a landmark, or a pose of robot `peer`) from pose `pose` of `robot`."""

    robot: Ints
    seq: Ints
    pose: Ints
    peer: Ints
    target: Ints
    value: Floats
    root: Floats  # Whitens a residual: rootᵀ · root is the information.
    rank: Ints  # Of a survey that supersedes others. Or 0.
    t: Floats

    def __len__(self) -> int:
        return len(self.seq)

    def where(self, keep: Bools | Ints) -> "Table":
        return Table(*(getattr(self, column.name)[keep] for column in fields(self)))

    def outranked_by(self, others: "Table") -> Bools:
        others = others.where(others.rank > 0)
        return np.any((self.target[:, None] == others.target) & (self.rank[:, None] < others.rank), axis=1)

    @staticmethod
    def joined(tables: Sequence["Table"]) -> "Table":
        if len(tables) == 1:
            return tables[0]
        return Table(*(np.concatenate([getattr(t, column.name) for t in tables]) for column in fields(Table)))


@dataclass(frozen=True)
class Log:
    """A robot's measurements from `seq` 0 on."""

    robot: int
    dim: int  # 0 while it holds no value.
    kinds: NDArray[np.int8]  # By `seq`.
    tables: dict[Kind, Table]
    pose_ids: Ints  # Sorted.
    pose_seqs: Ints  # The `seq` that first names each pose.
    last_seen: Ints  # Rows of a landmark and the `seq` of the robot's last sighting of it.

    def __len__(self) -> int:
        return len(self.kinds)

    def outline(self) -> "Log":
        """All that other robots' measurements can depend on, without the bulk of odometry and sightings."""
        light = {kind: t for kind, t in self.tables.items() if kind in (*OUTLINED, Kind.ROTATION)}
        return Log(self.robot, self.dim, self.kinds, light, self.pose_ids, self.pose_seqs, self.last_seen)


def read_log(robot: int, measurements: Iterable[raw.Measurement], count: int) -> Log:
    """The first `count` measurements, or as many as there are."""
    stream = islice(measurements, count)
    parts: dict[Kind, list[Table]] = defaultdict(list)
    samples = []
    while chunk := list(islice(stream, _CHUNK)):
        for kind, items in _by_kind(chunk).items():
            parts[kind].append(_table_of(robot, kind, items))
            samples.append(items[0])
    tables = {kind: Table.joined(parts[kind]) for kind in sorted(parts)}
    kinds = np.zeros(sum(map(len, tables.values())), dtype=np.int8)
    for kind, table in tables.items():
        kinds[table.seq] = kind
    ids, seqs = named_poses(tables)
    order = np.argsort(seqs, kind="stable")
    pose_ids, first = np.unique(ids[order], return_index=True)
    dim = next(filter(None, map(raw.dimension_of, samples)), 0)
    return Log(robot, dim, kinds, tables, pose_ids, seqs[order][first], _last_seen(tables))


def _last_seen(tables: dict[Kind, Table]) -> Ints:
    rows = [np.column_stack([tables[kind].target, tables[kind].seq]) for kind in SIGHTINGS if kind in tables]
    seen = np.concatenate([np.empty((0, 2), dtype=np.int64), *rows])
    newest_first = seen[np.argsort(seen[:, 1], kind="stable")[::-1]]
    return newest_first[np.unique(newest_first[:, 0], return_index=True)[1]]


def named_poses(tables: dict[Kind, Table]) -> tuple[Ints, Ints]:
    """Every mention of one of the robot's own poses that brings it into being: the ids, and the `seq`s."""
    ids, seqs = [np.empty(0, dtype=np.int64)], [np.empty(0, dtype=np.int64)]
    for kind, table in tables.items():
        if kind not in (Kind.START, *ANCHORS, Kind.ROTATION):
            ids.append(table.pose)
            seqs.append(table.seq)
        if kind in (Kind.START, Kind.PRIOR, Kind.ODOMETRY):
            ids.append(table.target)
            seqs.append(table.seq)
    return np.concatenate(ids), np.concatenate(seqs)


def _by_kind(chunk: list[raw.Measurement]) -> dict[Kind, list[Any]]:
    by_type: dict[type, list[Any]] = defaultdict(list)
    for measurement in chunk:
        by_type[type(measurement)].append(measurement)
    for of_tags in raw.Sighting, raw.Survey:
        by_type[of_tags] = _as_positions(by_type[of_tags])
    sightings = by_type.pop(raw.Sighting)
    by_kind = {_LAYOUT[type_][0]: items for type_, items in by_type.items()}
    by_kind[Kind.POLAR_SIGHTING] = [s for s in sightings if s.model != "position"]
    by_kind[Kind.POSITION_SIGHTING] = [s for s in sightings if s.model == "position"]
    return {kind: items for kind, items in by_kind.items() if items}


def split_poses(items: list[Any]) -> tuple[Floats, Floats, Floats]:
    """Of tags: the poses, the roots of their positions, and the covariances of their rotations."""
    group = GROUPS[raw.dimension_of(items[0]) or 2]
    poses = group.normalised(_rows([item.value for item in items]))
    return poses, *split(group, poses, _roots(items))


def _as_positions(items: list[Any]) -> list[Any]:
    if places := [at for at, item in enumerate(items) if item.model == "pose"]:
        for at, root in zip(places, split_poses([items[at] for at in places])[1], strict=True):
            stated = {"value": items[at].value[: len(root)], "information": (root.T @ root).tolist()}
            items[at] = replace(items[at], model="position", sigma=None, **stated)
    return items


def _table_of(robot: int, kind: Kind, items: list[Any]) -> Table:
    def column(name: str | None, otherwise: int = 0) -> Ints:
        if name is None:
            return np.full(len(items), otherwise, dtype=np.int64)
        return np.fromiter(map(attrgetter(name), items), np.int64, len(items))

    _, pose, target = _LAYOUT[type(items[0])]
    value = np.empty((len(items), 0)) if kind is Kind.START else _rows([item.value for item in items])
    root = np.empty((len(items), 0, 0)) if kind is Kind.START else _roots(items)
    if kind in (Kind.ODOMETRY, Kind.CLOSURE):
        _soften(root)
    if value.shape[1] == 7:
        value[:, 3:] /= np.linalg.norm(value[:, 3:], axis=1, keepdims=True)
    peer = column("peer" if kind in TO_PEERS else None, robot)
    rank = np.array([item.rank or 0 for item in items]) if kind is Kind.SURVEY else column(None)
    ends = column(pose, MINE_POSE), peer, column(target)
    t = np.fromiter(map(attrgetter("t"), items), np.float64, len(items))
    return Table(column(None, robot), column("seq"), *ends, value, root, rank, t)


def _soften(roots: Floats) -> None:
    if (stiff := np.abs(roots).max(axis=(1, 2)) > 1 / _LEAST_SIGMA).any():
        _, weights, axes = np.linalg.svd(roots[stiff])
        roots[stiff] = np.minimum(weights, 1 / _LEAST_SIGMA)[:, :, None] * axes


def _rows(lists: list[list[float]]) -> Floats:
    return np.fromiter(chain.from_iterable(lists), np.float64).reshape(len(lists), -1)


def _roots(items: list[raw.Noisy]) -> Floats:
    sigmas = [item.sigma for item in items if item.sigma is not None]
    size = len(sigmas[0] if sigmas else items[0].information or ())
    diagonal = np.eye(size) / _rows(sigmas)[:, :, None] if sigmas else np.empty((0, size, size))
    if len(sigmas) == len(items):
        return diagonal
    full = np.array([item.sigma is None for item in items])
    information = np.array([item.information for item in items if item.sigma is None])
    roots = np.empty((len(items), size, size))
    roots[~full] = diagonal
    roots[full] = np.linalg.cholesky((information + information.swapaxes(1, 2)) / 2, upper=True)
    return roots
