"""Which robot owns each pose of a data set, and under what id."""

from collections import Counter, defaultdict
from collections.abc import Collection

import numpy as np

from driftmap.formats.copies import SAME_VALUE
from driftmap.formats.pose_graph import INDEX_BITS, Edge, PoseGraph, index_of, letter_of
from driftmap.model.errors import InputError
from driftmap.robot.admission import MAX_ID

DEFAULT_ROBOTS = 5


def paths_in(
    graph: PoseGraph, tags: Collection[int], robots: int | None, name: str
) -> tuple[dict[int, list[int]], bool]:
    """By robot, the keys of its poses in order; and whether they are equal parts of a single trajectory."""
    keys = sorted({key for edge in graph.edges for key in edge.poses if key not in tags})
    owner, paths = _owners(graph, keys), defaultdict(list)
    for key in keys:
        paths[owner[key]].append(key)
    if len(paths) > 1:
        if robots not in (None, len(paths)):
            graph.notes.add(name, f"it has {len(paths)} robots of its own, so it is not split among {robots}")
        return dict(sorted(paths.items())), False
    count = min(DEFAULT_ROBOTS, len(keys)) if robots is None else robots
    if not 1 <= count <= len(keys):
        raise InputError(f"{name} has {len(keys)} poses, which can't be split among {count} robots")
    return {i: keys[i * len(keys) // count : (i + 1) * len(keys) // count] for i in range(count)}, True


def _owners(graph: PoseGraph, keys: list[int]) -> dict[int, int]:
    if graph.numbers_robots:
        return {key: (key >> INDEX_BITS) - ord("a") for key in keys}
    letters = [letter_of(key) or "" for key in keys]
    if all(letters) and len(set(letters)) > 1:
        rank = {letter: i for i, letter in enumerate(sorted(set(letters), key=str.swapcase))}
        return {key: rank[letter] for key, letter in zip(keys, letters, strict=True)}
    return _owners_by_file(graph)


def _owners_by_file(graph: PoseGraph) -> dict[int, int]:
    """With plain ids, a pose belongs to the file that has its odometry, or else most of its edges."""
    files = {file: i for i, file in enumerate(dict.fromkeys(edge.file for edge in graph.edges))}
    if len(files) == 1:
        return defaultdict(int)
    claims: dict[int, Counter[str]] = defaultdict(Counter)
    steps: dict[tuple[int, ...], Edge] = {}
    for edge in graph.edges:
        is_step = edge.kind == "between" and edge.second == edge.first + 1
        for key in edge.poses:
            claims[key][edge.file] += len(graph.edges) if is_step else 1
        other = steps.setdefault(edge.poses, edge) if is_step else edge
        if other.file != edge.file and not np.allclose(other.value, edge.value, SAME_VALUE, SAME_VALUE):
            raise InputError(
                f"{edge.where}: {other.where} has another step from pose {edge.first} to {edge.second}; "
                "in files of one data set, each robot's poses need ids of their own"
            )
    return {key: files[max(by_file, key=by_file.__getitem__)] for key, by_file in claims.items()}


def ids_for(keys: Collection[int]) -> dict[int, int]:
    """The ids that robots use: a symbol's index, or the key itself, or its rank if neither will do."""
    letters = set(map(letter_of, keys))
    if len(letters) == 1 and None not in letters:
        return {key: index_of(key) for key in keys}
    if all(0 <= key <= MAX_ID for key in keys):
        return {key: key for key in keys}
    return {key: rank for rank, key in enumerate(sorted(keys))}
