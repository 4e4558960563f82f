"""Which robot owns each pose of a data set, and under what id."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection
from itertools import accumulate, pairwise

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import min_weight_full_bipartite_matching

from driftmap.formats.copies import SAME_VALUE
from driftmap.formats.pose_graph import INDEX_BITS, LABELLED_INDEX_BITS, Edge, PoseGraph, index_of, letter_of
from driftmap.model.errors import InputError
from driftmap.robot.admission import MAX_ID

DEFAULT_ROBOTS = 5
_OWN_IDS = "in files of one data set, each robot's poses need ids of their own"
_RETURN = 0.25  # Of the way driven between its poses, the longest edge that closes a loop.
_LABEL_ROOM = 0xF << LABELLED_INDEX_BITS - 4  # Bits that no count of poses reaches, but a time stamp does.


def paths_in(
    graph: PoseGraph, tags: dict[int, int], robots: int | None, name: str
) -> tuple[dict[int, list[int]], bool]:
    """By robot, the keys of its poses in order; and whether they are equal parts of a single trajectory.

    It takes out of `tags` any that turn out to end a path.
    """
    keys = sorted({key for edge in graph.edges for key in edge.poses if key not in tags})
    owner, paths = _owners(graph, keys), defaultdict(list)
    if not any(owner[key] for key in keys) and (chains := _owners_by_chain(graph, keys)):
        owner = chains | _ends_among(tags, graph, chains)
        keys = sorted(owner)
        for key in owner.keys() & tags.keys():
            del tags[key]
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
    names = [(letter_of(key) or "").swapcase() for key in keys]
    if all(names):
        labelled = list(zip(names, _labels(keys), strict=True))
        if len(rank := {name: i for i, name in enumerate(sorted(set(labelled)))}) > 1:
            return {key: rank[name] for key, name in zip(keys, labelled, strict=True)}
    return _owners_by_file(graph, keys)


def robots_by_symbol(paths: dict[int, list[int]]) -> dict[str, int]:
    """By letter and label; or nothing, unless each robot's poses have ones of their own."""
    symbols = [set(zip(map(letter_of, keys), _labels(keys), strict=True)) for keys in paths.values()]
    if any(len(each) > 1 for each in symbols):
        return {}
    robots = {f"{a}{label}": robot for robot, ((a, label),) in zip(paths, symbols, strict=True) if a}
    return robots if len(robots) == len(paths) else {}


def _labels(keys: Collection[int]) -> list[int]:
    """Of symbols: each one's second byte, unless that is part of its index."""
    is_labelled = not any(key & _LABEL_ROOM for key in keys)
    return [index_of(key) >> LABELLED_INDEX_BITS if is_labelled else 0 for key in keys]


def _owners_by_chain(graph: PoseGraph, keys: list[int]) -> dict[int, int] | None:
    """For robots that took their ids from one counter: the fewest rising chains that hold every pose.

    None if those are not far fewer than the runs of neighbouring ids.
    """
    place, count = {key: i for i, key in enumerate(keys)}, len(keys)
    steps = (edge for edge in graph.edges if edge.kind == "between" and edge.trusted is not False)
    pairs = {
        (place[min(e.poses)], place[max(e.poses)]) for e in steps if e.first in place and e.second in place
    }
    runs = count - sum(later == earlier + 1 for earlier, later in pairs)
    if runs < count / 10:
        return None
    # A pose is matched with the next of its chain or, at more cost than any step, with a spare column.
    earlier, later = np.array([*sorted(pairs), *((i, count + i) for i in range(count))]).T
    costs = np.where(later < count, (later - earlier) ** 2.0, 4.0 * count**2)
    matrix = csr_array((costs, (earlier.astype(np.int32), later.astype(np.int32))))
    owners, chains = dict[int, int](), 0
    for i, following in enumerate(min_weight_full_bipartite_matching(matrix)[1].tolist()):
        if keys[i] not in owners:
            owners[keys[i]], chains = chains, chains + 1
        if following < count:
            owners[keys[following]] = owners[keys[i]]
    if chains > runs / 4:
        return None
    graph.notes.add(graph.edges[0].file, f"its ids are interleaved, and are read as {chains} robots' paths")
    return owners


def _ends_among(tags: Collection[int], graph: PoseGraph, owners: dict[int, int]) -> dict[int, int]:
    """Their owners. Nothing is measured from a chain's last pose, but its own robot sees it only once."""
    lasts, seen = {owner: key for key, owner in sorted(owners.items())}, defaultdict(list)
    for edge in graph.edges:
        if edge.kind == "between" and edge.second in tags and edge.first in owners:
            seen[edge.second, owners[edge.first]].append(edge.first)
    ends: dict[int, int] = {}
    for (key, owner), seers in sorted(seen.items()):
        if seers == [lasts[owner]] and key > lasts[owner] and owner not in ends.values():
            ends.setdefault(key, owner)
    return ends


def _owners_by_file(graph: PoseGraph, keys: list[int]) -> dict[int, int]:
    """With plain ids, a pose belongs to the file that has its odometry, or else most of its edges."""
    files = {file: i for i, file in enumerate(dict.fromkeys(edge.file for edge in graph.edges))}
    if len(files) == 1:
        return defaultdict(int)
    _refuse_crossing_paths(graph)
    following = dict(pairwise(keys))
    claims: dict[int, Counter[str]] = defaultdict(Counter)
    steps: dict[tuple[int, ...], Edge] = {}
    for edge in graph.edges:
        is_step = edge.kind == "between" and edge.second in (edge.first + 1, following.get(edge.first))
        for key in edge.poses:
            claims[key][edge.file] += len(graph.edges) if is_step else 1
        other = steps.setdefault(edge.poses, edge) if is_step else edge
        if other.file != edge.file and not np.allclose(other.value, edge.value, SAME_VALUE, SAME_VALUE):
            raise InputError(
                f"{edge.where}: {other.where} has another step from pose {edge.first} to {edge.second}; "
                f"{_OWN_IDS}"
            )
    return {key: files[max(by_file, key=by_file.__getitem__)] for key, by_file in claims.items()}


def _refuse_crossing_paths(graph: PoseGraph) -> None:
    """Two files' paths may run through one id, and have no step in common."""
    of_robots = _files_of_robots(graph)
    joined: dict[str, dict[tuple[int, ...], Edge]] = defaultdict(dict)
    for edge in graph.edges:
        if edge.kind == "between" and edge.file in of_robots:
            joined[edge.file][edge.poses] = edge
    passed: dict[int, Edge] = {}
    begun: dict[int, tuple[Edge, bool]] = {}
    for edges in joined.values():
        steps = [edges.get(pair) for pair in pairwise(sorted({key for pair in edges for key in pair}))]
        for step, onward in pairwise(steps):
            if step and onward and (other := passed.setdefault(step.second, step)).first != step.first:
                raise InputError(
                    f"{step.where}: {other.where} has another step to pose {step.second}; {_OWN_IDS}"
                )
        if len(steps) < 3 or not (first := steps[0]):
            continue
        # A file may also begin with a closure from another's first pose. That seldom fits its own gaps.
        gaps = [step.second - step.first for step in steps[1:] if step]
        if not (gaps and min(gaps) <= first.second - first.first <= max(gaps)):
            continue
        other, is_even = begun.setdefault(first.first, (first, min(gaps) == max(gaps)))
        if other.second != first.second:
            cause = f"{other.where} has another step from pose {first.first}"
            if is_even and min(gaps) == max(gaps):
                raise InputError(f"{first.where}: {cause}; {_OWN_IDS}")
            graph.notes.add(first.where, f"{cause}, so both robots are taken to start there; {_OWN_IDS}")


def _files_of_robots(graph: PoseGraph) -> set[str]:
    """A file of closures only joins poses that others have, at which the path has come back to a place."""
    files_of, lengths_m = defaultdict(set), {}
    for edge in graph.edges:
        for key in edge.poses:
            files_of[key].add(edge.file)
        if edge.kind == "between":
            lengths_m[edge.poses] = _length_m(edge)
    keys = sorted(files_of)
    driven_m = dict(
        zip(keys, accumulate((lengths_m.get(pair, 0.0) for pair in pairwise(keys)), initial=0.0), strict=True)
    )
    found, returns = (
        {file for files in files_of.values() if len(files) == 1 for file in files},
        Counter[str](),
    )
    for edge in graph.edges:
        if edge.kind != "between":
            found.add(edge.file)
        else:
            is_back = _length_m(edge) < _RETURN * abs(driven_m[edge.second] - driven_m[edge.first])
            returns[edge.file] += 1 if is_back else -1
    return found | {file for file, lead in returns.items() if lead <= 0}


def _length_m(edge: Edge) -> float:
    return math.hypot(*edge.value[: 2 if len(edge.value) == 3 else 3])


def pose_ids_for(keys: Collection[int]) -> dict[int, int]:
    """For one robot's path, whose symbols' label, if they have one, is no part of the index."""
    ids = ids_for(keys)
    if all(map(letter_of, keys)) and len(labels := set(_labels(keys))) == 1:
        return {key: id - (min(labels) << LABELLED_INDEX_BITS) for key, id in ids.items()}
    return ids


def ids_for(keys: Collection[int]) -> dict[int, int]:
    """The ids that robots use: a symbol's index, or the key itself, or its rank if neither will do."""
    letters = set(map(letter_of, keys))
    if len(letters) == 1 and None not in letters:
        return {key: index_of(key) for key in keys}
    if all(0 <= key <= MAX_ID for key in keys):
        return {key: key for key in keys}
    return {key: rank for rank, key in enumerate(sorted(keys))}
