"""Tags that a data set writes as poses, as it does for fiducials whose rotation is measured too."""

from collections import defaultdict

import numpy as np

from driftmap.formats.pose_graph import Edge, PoseGraph, letter_of
from driftmap.formats.weights import NO_ROTATION
from driftmap.geometry import Group


def rotationless_as_landmarks(graph: PoseGraph, group: Group) -> dict[int, list[float]]:
    """Turns each pose that is seen repeatedly, but never its rotation, into a landmark.

    Such edges state a rotation of no meaning with a sigma beyond π, so the pose has no best rotation to
    converge to. Returns, for each, a rotation to write it back with.
    """
    seen: dict[int, list[Edge]] = defaultdict(list)
    for edge in graph.edges:
        if edge.kind == "between":
            seen[edge.second].append(edge)
    taken = {key for edge in graph.edges for key in (*edge.poses[:1], edge.landmark)} | graph.landmarks.keys()
    dim, rotations = group.dim, {}
    for key, edges in seen.items():
        if key in taken or len(edges) < 2 or not all(_is_position_only(edge, dim) for edge in edges):
            continue
        pose = graph.poses.pop(key, group.identity().tolist())
        rotations[key] = pose[dim:]
        if key in graph.true_poses:
            graph.true_landmarks[key] = graph.true_poses.pop(key)[:dim]
        graph.notes.add(edges[0].where, "a pose whose rotation is never measured is read as a landmark")
        for edge in edges:
            turn, covariance = group.rotation(np.array(edge.value)), np.linalg.inv(edge.matrix)[:dim, :dim]
            information = turn @ np.linalg.inv(covariance) @ turn.T
            edge.kind, edge.value, edge.matrix = (
                "position",
                edge.value[:dim],
                (information + information.T) / 2,
            )
            edge.trusted = edge.trusted is not False
    return rotations


def _is_position_only(edge: Edge, dim: int) -> bool:
    """Whether the rotation's sigma is beyond π radians, while the position's is within π metres."""
    information = edge.matrix.diagonal()
    return bool(information[dim:].max() < NO_ROTATION < information[:dim].min())


def tags_among(graph: PoseGraph) -> dict[int, int]:
    """The poses that no robot drove through, each with the pose from which it was first seen.

    Nothing is measured from a tag, and no path needs it: it is not between two steps, nor after the last.
    """
    if graph.numbers_robots:
        return {}
    observers = {edge.first for edge in graph.edges if edge.poses}
    seen_from = {edge.second: edge.first for edge in reversed(graph.edges) if len(edge.poses) == 2}
    pairs = {edge.poses for edge in graph.edges if edge.kind == "between"}
    keys = sorted(observers | seen_from.keys())
    if len(keys) < 3:
        return {}

    def is_step(earlier: int | None, later: int | None) -> bool:
        if earlier is None or later is None or letter_of(earlier) != letter_of(later):
            return False
        return (earlier, later) in pairs or (later, earlier) in pairs

    next_observer: dict[int, int | None] = {}
    ahead = None
    for key in reversed(keys):
        next_observer[key], ahead = ahead, key if key in observers else ahead
    tags, last = {}, None
    for key, following in zip(keys, [*keys[1:], None], strict=True):
        ends_a_path = is_step(last, key) and not is_step(last, next_observer[key])
        if key in observers or is_step(key, following) or ends_a_path:
            last = key
        else:
            tags[key] = seen_from[key]
    return tags
