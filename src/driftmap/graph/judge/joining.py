"""When points that two frames share (sites, sightings, surveys) make them one frame."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from driftmap.graph.judge import forest, gate
from driftmap.graph.judge.matching import MIN_HEIGHT_M
from driftmap.graph.judge.placement import fitted, sides_and_height, widest_simplex
from driftmap.graph.judge.skeleton import Skeleton
from driftmap.graph.judge.terms import batches
from driftmap.graph.verdict import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints

MOST_COMPARED = 60
FIRM_SIGMAS = 3.0


@dataclass(frozen=True)
class Join:
    """Point matches between two frames that agree on every distance."""

    lower: int
    higher: int
    compared: Ints
    agreeing: Ints
    lower_from_higher: Floats | None  # None if they are too few, or too close together, to hold a rotation.


def frames_of(skeleton: Skeleton, on: Bools, values: Floats) -> tuple[Ints, Bools]:
    """Each node's frame when those candidates are in, and the candidates less any left between two frames."""
    near, far, held = skeleton.candidates.near, skeleton.candidates.far, skeleton.body != NOWHERE
    rigid = on & skeleton.candidates.rigid
    frames = forest.joined(np.where(held, skeleton.body, np.arange(len(held))), near[rigid], far[rigid])
    while True:
        firm = [
            matches[0]
            for matches in between_frames(skeleton, np.flatnonzero(on), frames)
            if _holds(values[np.unique(far[matches]), : skeleton.problem.group.dim])
        ]
        if not firm:
            return np.where(held, frames, NOWHERE), on & (frames[near] == frames[far])
        frames = forest.joined(frames, near[firm], far[firm])


def between_frames(skeleton: Skeleton, candidates: Ints, frames: Ints) -> Iterator[Ints]:
    """The candidates between each pair of frames that share enough points to be joined by them."""
    near, far = frames[skeleton.candidates.near[candidates]], frames[skeleton.candidates.far[candidates]]
    across = near != far
    candidates = candidates[across]
    for alike in batches((np.minimum(near, far) * len(frames) + np.maximum(near, far))[across]):
        points = skeleton.landmark[skeleton.candidates.far[candidates[alike]]]
        if len(set(points.tolist())) >= skeleton.problem.group.dim:
            yield candidates[alike]


def _holds(points: Floats) -> bool:
    return bool(sides_and_height(points[widest_simplex(points)])[1] > MIN_HEIGHT_M / 2)


def join_by(
    skeleton: Skeleton, matches: Ints, values: Floats, frames: Ints, draws: Floats, scale: float
) -> Join:
    """The most matches that agree with each other, found greedily."""
    group = skeleton.problem.group
    matches = matches[:: -(-len(matches) // MOST_COMPARED)]
    near, far = frames[skeleton.candidates.near[matches]], frames[skeleton.candidates.far[matches]]
    points, errors = _ends(skeleton, matches, values, draws)
    flip = near > far
    points[:, flip], errors[:, flip] = points[::-1, flip], errors[::-1, flip]
    offsets = points[:, :, None] - points[:, None]
    lengths = np.linalg.norm(offsets, axis=-1)
    moves = errors[:, :, None] - errors[:, None]
    # Drawn lengths, and not their slope, so that the bending of a long tunnel counts.
    changes = np.linalg.norm(offsets[..., None] + moves, axis=-2) - lengths[..., None]
    variance = scale * (changes**2).mean(axis=-1).sum(axis=0)
    agree = (lengths[0] - lengths[1]) ** 2 <= gate.limit(1) * variance
    # A point that is matched many times is still one point.
    _, point, repeats = np.unique(
        skeleton.landmark[skeleton.candidates.far[matches]], return_inverse=True, return_counts=True
    )
    kept = np.arange(len(matches))
    while not (block := agree[np.ix_(kept, kept)]).all():
        votes = block @ (1 / repeats[point[kept]])
        kept = np.delete(kept, len(kept) - 1 - np.argmin(votes[::-1]))
    distinct = kept[forest.firsts(point[kept])]
    corners = distinct[widest_simplex(points[0, distinct])]
    heights = sides_and_height(points[:, corners])[1]
    drawn = sides_and_height(np.moveaxis(points[:, corners, :, None] + errors[:, corners], -1, 0))[1]
    firm = (heights > np.maximum(MIN_HEIGHT_M, FIRM_SIGMAS * np.sqrt(scale) * drawn.std(axis=0))).all()
    pose = fitted(group, points[:1, kept], points[1:, kept])[0] if firm else None
    lower, higher = sorted((int(near[0]), int(far[0])))
    return Join(lower, higher, matches, matches[kept], pose)


def _ends(skeleton: Skeleton, matches: Ints, values: Floats, draws: Floats) -> tuple[Floats, Floats]:
    """The matched points (2, n, dim), by the near end and then the far one, and draws of their errors."""
    group, dim, candidates = skeleton.problem.group, skeleton.problem.group.dim, skeleton.candidates
    nodes = np.stack([candidates.near[matches], candidates.far[matches]])
    term = candidates.term[matches]
    seen = term >= 0
    local = np.zeros((2, len(matches), dim))
    local[0, seen] = skeleton.terms.value[term[seen], :dim]
    errors, posed = draws[nodes, :dim], nodes < skeleton.problem.pose_count
    errors[posed] = (
        group.rotation(values[nodes[posed]]) @ group.generators(local[posed]) @ draws[nodes[posed]]
    )
    normal = np.random.default_rng(2).standard_normal(errors[0, seen].shape)
    errors[0, seen] += skeleton.terms.sigma_m[term[seen], None, None] * normal
    return np.stack(skeleton.matched_points(values, matches)), errors
