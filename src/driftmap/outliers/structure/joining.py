"""When points that two frames share (tracks, sightings, surveys) make them one frame.

If both frames know which way is up, a point overhead is one more that they share. So in space two points that
are well apart in plan then suffice, as do any number along one wall.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from scipy.spatial import KDTree

from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches, ints
from driftmap.gaussian.solution import Solution
from driftmap.gaussian.tables import NOWHERE
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.backbone import Backbone
from driftmap.outliers.structure.matching import MIN_HEIGHT_M
from driftmap.outliers.structure.placement import fitted, sides_and_height, widest_simplex

MOST_COMPARED = 60
FIRM_SIGMAS = 3.0
IN_VIEW_M = 10.0  # A wrong id is seldom that of a tag so near.
_UP = np.array([0.0, 0.0, 1.0])


@dataclass(frozen=True)
class Join:
    """Point matches between two frames that agree on every distance."""

    lower: int
    higher: int
    compared: Ints
    agreeing: Ints
    lower_from_higher: Floats | None  # None if they are too few, or too close together, to hold a rotation.
    # Those that agree, but in whose place another would agree with the rest as well.
    contested: Ints = field(default_factory=lambda: np.empty(0, dtype=np.int64))
    # Surveys and tracks that only lone sightings contradict, which are outvoted or far off.
    spared: Ints = field(default_factory=lambda: np.empty(0, dtype=np.int64))


def frames_of(backbone: Backbone, on: Bools, values: Floats) -> tuple[Ints, Bools]:
    """Each node's frame when those candidates are in, and the candidates less any left between two frames."""
    near, far, held = backbone.candidates.near, backbone.candidates.far, backbone.body != NOWHERE
    rigid = on & backbone.candidates.rigid
    frames = forest.joined(np.where(held, backbone.body, np.arange(len(held))), near[rigid], far[rigid])
    while True:
        firm = [
            matches[0]
            for matches in between_frames(backbone, np.flatnonzero(on), frames)
            if _holds(backbone, matches, values, frames)
        ]
        if not firm:
            return np.where(held, frames, NOWHERE), on & (frames[near] == frames[far])
        frames = forest.joined(frames, near[firm], far[firm])


def between_frames(backbone: Backbone, candidates: Ints, frames: Ints) -> Iterator[Ints]:
    """The candidates between each pair of frames that share enough points to be joined by them."""
    near, far = frames[backbone.candidates.near[candidates]], frames[backbone.candidates.far[candidates]]
    across = near != far
    candidates = candidates[across]
    for alike in batches((np.minimum(near, far) * len(frames) + np.maximum(near, far))[across]):
        points = backbone.landmark[backbone.candidates.far[candidates[alike]]]
        lacking = backbone.given.group.dim - len(set(points.tolist()))
        if lacking <= 0 or (lacking == 1 and _are_upright(backbone, candidates[alike], frames)):
            yield candidates[alike]


def _are_upright(backbone: Backbone, matches: Ints, frames: Ints) -> bool:
    """Whether each of their two frames is the mine's, or has tilts."""
    both = frames[[backbone.candidates.near[matches[0]], backbone.candidates.far[matches[0]]]]
    return bool(np.isin(both[both > 0], frames[backbone.ups[0]]).all())


def may_be_misread(backbone: Backbone, matches: Ints, values: Floats, frames: Ints) -> Bools:
    """The lone sightings that are at the spot of another tag of their frame. Two would move a whole path.

    A misreading takes the place of a reading, so a tag that the same look places there doesn't count.
    """
    candidates, first, out = backbone.candidates, backbone.given.pose_count, np.zeros(len(matches), np.bool_)
    seen = np.flatnonzero((candidates.sighting & ~candidates.trusted)[matches])
    if len(seen) and len(tags := values[first:, : backbone.given.group.dim]):
        lone, points = matches[seen], backbone.matched_points(values, matches[seen])[0]
        reach_m = np.minimum(3 * backbone.ends.sigma_m[candidates.end[lone]], 1.0)
        given, look = backbone.given, np.full(len(values), -1)
        glimpses = backbone.holding[backbone.judged[given.end_claim[backbone.holding]]]
        look[backbone.tracks.end_node[glimpses]] = backbone.ends.anchor[glimpses]
        for at, one, near in zip(seen, lone, KDTree(tags).query_ball_point(points, reach_m), strict=True):
            near = first + ints(near)
            is_other = backbone.landmark[near] != backbone.landmark[candidates.far[one]]
            is_other &= look[near] != candidates.near[one]
            out[at] = (is_other & (frames[near] == frames[candidates.near[one]])).any()
    return out


def _is_firm(points: Floats, errors: Floats, scale: float) -> bool:
    """Whether the widest of them surely hold a rotation, in both frames."""
    corners = widest_simplex(points[0])
    heights = sides_and_height(points[:, corners])[1]
    drawn = sides_and_height(np.moveaxis(points[:, corners, :, None] + errors[:, corners], -1, 0))[1]
    return bool((heights > np.maximum(MIN_HEIGHT_M, FIRM_SIGMAS * np.sqrt(scale) * drawn.std(axis=0))).all())


def _holds(backbone: Backbone, matches: Ints, values: Floats, frames: Ints) -> bool:
    """Whether those matches, which the values bear out, still hold a rotation."""
    group, far = backbone.given.group, backbone.candidates.far[matches]
    if _is_spread(points := values[np.unique(far), : group.dim]):
        return True
    if not _are_upright(backbone, matches, frames):
        return False
    poses, ups = backbone.ups
    own = np.isin(frames[poses], frames[[backbone.candidates.near[matches[0]], far[0]]])
    up = times(group.rotation(values[poses[own]]), ups[own]).mean(axis=0)
    return _is_spread(_with_overhead(points, up, _extent_m(points)))


def _is_spread(points: Floats) -> bool:
    return bool(sides_and_height(points[widest_simplex(points)])[1] > MIN_HEIGHT_M / 2)


def _extent_m(points: Floats) -> float:
    return float(np.linalg.norm(np.ptp(points, axis=0)))


def _with_overhead(points: Floats, up: Floats, height_m: float, axis: int = 0) -> Floats:
    """With one more point along that axis, which is so far above the first."""
    overhead = points.take([0], axis) + height_m * np.expand_dims(up, axis)
    return np.concatenate([points, overhead], axis)


def _plumb(solution: Solution, frame: int, samples: Floats) -> tuple[Floats, Floats]:
    """Which way is up in an upright frame, and samples of its error."""
    verticals = solution.lineariser.verticals
    node = verticals.plumbs.get(frame, 0) if verticals else 0
    turn = solution.problem.group.rotation(solution.values[node])
    return turn @ _UP, turn @ np.cross(samples[node, 3:], _UP, axis=0)


def _placing(
    group: Group,
    shared: tuple[Floats, Floats],
    variance: Floats,
    holding: Ints,
    distinct: Ints,
    scale: float,
    plumbs: tuple[Floats, Floats] | None = None,
) -> Floats | None:
    """The motion between the frames, if the `distinct` of the shared points surely hold one.

    The widest points may be the loosest, and must not keep surer ones from joining the frames.
    """

    def chosen(some: Ints) -> list[Floats]:
        both = [each[:, some] for each in shared]
        if plumbs is None:
            return both
        return [_with_overhead(x, up, _extent_m(both[0][0]), 1) for x, up in zip(both, plumbs, strict=True)]

    while True:
        points, errors = chosen(distinct)
        if _is_firm(points, errors, scale):
            return fitted(group, *chosen(holding)[0][:, None])[0]
        if points.shape[1] <= group.dim:
            return None
        loosest = np.median(variance[np.ix_(distinct, distinct)], axis=1).argmax()
        holding = distinct = np.delete(distinct, loosest)


def join_by(
    backbone: Backbone, matches: Ints, solution: Solution, frames: Ints, samples: Floats, scale: float
) -> Join:
    """The most matches that agree with each other, found greedily."""
    group, values = backbone.given.group, solution.values
    matches = matches[:: -(-len(matches) // MOST_COMPARED)]
    near, far = frames[backbone.candidates.near[matches]], frames[backbone.candidates.far[matches]]
    points, errors = _ends(backbone, matches, values, samples)
    flip = near > far
    points[:, flip], errors[:, flip] = points[::-1, flip], errors[::-1, flip]
    offsets = points[:, :, None] - points[:, None]
    lengths = np.linalg.norm(offsets, axis=-1)
    moves = errors[:, :, None] - errors[:, None]
    # Drawn lengths, and not their slope, so that the bending of a long tunnel counts.
    changes = np.linalg.norm(offsets[..., None] + moves, axis=-2) - lengths[..., None]
    variance = scale * (changes**2).mean(axis=-1).sum(axis=0)
    agree = (lengths[0] - lengths[1]) ** 2 <= gate(1) * variance
    # A point that is matched many times is still one point.
    landmarks = backbone.landmark[backbone.candidates.far[matches]]
    _, point, repeats = np.unique(landmarks, return_inverse=True, return_counts=True)
    kept, tracks = np.arange(len(matches)), np.bincount(backbone.landmark)[landmarks]
    while not (block := agree[np.ix_(kept, kept)]).all():
        # Of equals the one with fewer witnesses goes, then a lone measurement before a track, and then
        # the landmark that is in more tracks already.
        votes = (block @ (1 / repeats[point[kept]])).round(9)
        is_track = backbone.candidates.end[matches[kept]] < 0
        kept = np.delete(kept, np.lexsort((-kept, -tracks[kept], is_track, block.sum(axis=1), votes))[0])
    distinct = kept[forest.firsts(point[kept])]
    lower, higher = sorted((int(near[0]), int(far[0])))
    pose = _placing(group, (points, errors), variance, kept, distinct, scale)
    if pose is None and _are_upright(backbone, matches, frames):
        ups, tips = map(np.array, zip(*(_plumb(solution, x, samples) for x in (lower, higher)), strict=True))
        if FIRM_SIGMAS * np.sqrt(scale) * tips.std(axis=-1).max() < 1:  # Tilts may give just one axis.
            pose = _placing(group, (points, errors), variance, kept, distinct, scale, (ups, tips))
    against = ~np.delete(agree, kept, axis=0)[:, kept]
    is_contested = against[against.sum(axis=1) == 1].any(axis=0)
    is_lone, allies = backbone.candidates.sighting[matches], agree.sum(axis=0)
    is_far = (allies == 1) & (np.abs(lengths[0] - lengths[1]) > IN_VIEW_M)
    spared = matches[~is_lone & (agree | is_lone & (is_far | (2 * allies < len(matches)))).all(axis=1)]
    return Join(lower, higher, matches, matches[kept], pose, matches[kept[is_contested]], spared)


def _ends(backbone: Backbone, matches: Ints, values: Floats, samples: Floats) -> tuple[Floats, Floats]:
    """The matched points (2, n, dim), by the near end and then the far one, and samples of their errors."""
    group, dim, candidates = backbone.given.group, backbone.given.group.dim, backbone.candidates
    nodes = np.stack([candidates.near[matches], candidates.far[matches]])
    end = candidates.end[matches]
    seen = end >= 0
    local = np.zeros((2, len(matches), dim))
    local[0, seen] = backbone.ends.value[end[seen], :dim]
    errors, posed = samples[nodes, :dim], nodes < backbone.given.pose_count
    errors[posed] = (
        group.rotation(values[nodes[posed]]) @ group.generators(local[posed]) @ samples[nodes[posed]]
    )
    normal = np.random.default_rng(2).standard_normal(errors[0, seen].shape)
    errors[0, seen] += backbone.ends.sigma_m[end[seen], None, None] * normal
    return np.stack(backbone.matched_points(values, matches)), errors
