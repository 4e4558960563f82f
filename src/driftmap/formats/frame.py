"""What ties a data set to a frame: its priors and `FIX` lines or, without them, its first pose."""

import zlib
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from driftmap.formats.noise import diagonal_information
from driftmap.formats.pose_graph import Edge, Kind, PoseGraph
from driftmap.geometry import GROUPS, Group
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, PosePrior, Start

FIXED_M, FIXED_RAD = 1e-4, 1e-5
_STAND_INS, _EACH_SET = 2**52, 2**22  # Their ids stay below 2⁵³, which any program's numbers hold.


def exact(kind: Kind, key: int, value: list[float], dim: int, file: str, place: str) -> Edge:
    size = GROUPS[dim].dof if kind == "prior" else dim
    return Edge(kind, key, key, value, diagonal_information(dim, size, FIXED_M, FIXED_RAD), file, place)


def held_vertices(graph: PoseGraph, fixed: dict[int, tuple[str, str]], dim: int) -> list[Edge]:
    """A prior or survey for each vertex that a `FIX` line names, given that line's file and place.

    Each robot's file tends to fix its first pose at its own origin. That says nothing about where the robots
    are from each other, so of the poses that are fixed at one place, only the first is held.
    """
    held: dict[object, Edge] = {}
    for key, (file, place) in sorted(fixed.items()):
        if key in graph.unusable and key not in graph.poses:
            raise InputError(f"{graph.unusable[key]}, and {place} fixes that vertex")
        if key in graph.landmarks and key not in graph.poses:
            held[key] = exact("survey", key, graph.landmarks[key], dim, file, place)
            continue
        if key not in graph.poses and not (len(fixed) == 1 and any(key in e.poses for e in graph.edges)):
            raise InputError(f"{file}, {place}: FIX names {key}, which has no vertex to say where it is")
        value = graph.poses.get(key) or GROUPS[dim].identity().tolist()
        edge = exact("prior", key, value, dim, file, place)
        if (first := held.setdefault(tuple(value), edge)) is not edge:
            graph.notes.add(
                edge.where,
                f"FIX holds another pose at the same place as the FIX at {first.where}, so it is taken as "
                "a robot's own origin and left out; if two poses do coincide, give each a prior",
            )
    edges = list(held.values())
    if other := next((edge for edge in edges if edge.file != edges[0].file), None):
        graph.notes.add(other.where, f"this FIX and the one at {edges[0].where} are taken to share a frame")
    return edges


def mere_origin(edges: Sequence[Edge], invented: Sequence[Edge], first: int, group: Group) -> Edge | None:
    """The prior that only chooses a frame: the `invented` one, or a lone `FIX` of `first` at the origin."""
    held = [edge for edge in edges if edge.kind in ("prior", "survey")]
    if invented or len(held) != 1 or (held[0].kind, held[0].first) != ("prior", first):
        return next(iter(invented), None)
    origin = exact("prior", first, group.identity().tolist(), group.dim, "", "")
    return (
        held[0] if held[0].value == origin.value and np.array_equal(held[0].matrix, origin.matrix) else None
    )


def unheld(item: Measurement) -> Measurement:
    """A prior becomes a `start`, which declares its pose and is no evidence."""
    return Start(seq=item.seq, t=item.t, pose=item.pose) if isinstance(item, PosePrior) else item


def position_priors_as_surveys(graph: PoseGraph, dim: int) -> dict[int, int]:
    """Restates each prior on a pose's position alone as a survey of a landmark that the pose stands on.

    A pose prior with a free rotation would not do: its residual turns and stretches with the unknown heading,
    and robots take it as a rigid tie to the frame. The survey and the sighting share the prior's covariance,
    so that together they say exactly what it said. Returns these landmarks' ids by key. They go by the
    priors' values, so that another day's are neither these nor real tags.
    """
    first_key = 1 + max([-1, *graph.landmarks, *(e.landmark for e in graph.edges if e.landmark is not None)])
    priors = [edge for edge in graph.edges if edge.kind == "position_prior"]
    checksum = zlib.crc32(repr(sorted((edge.first, edge.value) for edge in priors)).encode())
    first_id = _STAND_INS + checksum * _EACH_SET % _STAND_INS
    for key, edge in enumerate(priors, first_key):
        share = np.eye(dim) / (2 * np.linalg.eigvalsh(edge.matrix)[-1])
        seen = replace(edge, kind="position", second=key, value=[0.0] * dim, matrix=np.linalg.inv(share))
        graph.edges.append(replace(seen, trusted=True))
        rest = np.linalg.solve(np.eye(dim) - edge.matrix @ share, edge.matrix)
        edge.kind, edge.first, edge.second, edge.matrix = "survey", key, key, (rest + rest.T) / 2
        graph.notes.add(edge.where, "a prior on a position is read as a survey of a landmark at that pose")
    return {first_key + i: first_id + i for i in range(len(priors))}


def anchor(graph: PoseGraph, first: int, group: Group, name: str) -> list[Edge]:
    """A prior that holds the first pose where its vertex is, unless the file says itself what is held."""
    if any(edge.kind == "prior" for edge in graph.edges):
        return []
    if surveys := [edge for edge in graph.edges if edge.kind == "survey"]:
        if len({edge.first for edge in surveys}) < group.dim:
            what = f"fewer than {group.dim} fixed points are only a hinge, so the poses are in a local frame"
            graph.notes.add(surveys[0].where, what)
        return []
    if first in graph.unusable:
        raise InputError(f"{graph.unusable[first]}, and the map's frame rests on this vertex")
    value = graph.poses.get(first) or graph.true_poses.get(first) or group.identity().tolist()
    return [exact("prior", first, value, group.dim, name, f"vertex {first}")]
