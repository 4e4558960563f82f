"""Places a path among another frame's landmarks by sightings too rough to give points, such as ranges alone.

No distances between points can be compared. So the motion between the two frames is searched for, from starts
that face every way, and it counts only if no other fits nearly as well.
"""

import numpy as np

from driftmap.gaussian.gate import gate
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.backbone import Backbone
from driftmap.outliers.ends import ASSUMED_SIGMA_M
from driftmap.outliers.joining import FIRM_SIGMAS, Join
from driftmap.outliers.trilateration import APART_M, RIVAL_ALARM, is_rough, robust_costs, spread

_STRETCH_M = 40.0  # Odometry alone keeps so much path in shape.
_MOST_STRETCHES, _MOST_SIGHTINGS, _FEW_SIGHTINGS = 3, 80, 20
_STARTS, _STEPS, _LAST_STEPS, _LONGEST_TURN_RAD = 64, 20, 5, 0.5


def resected(backbone: Backbone, matches: Ints, values: Floats, frames: Ints, scale: float) -> Join | None:
    """The matches are all between two frames."""
    candidates, given = backbone.candidates, backbone.given
    group, dim = given.group, given.group.dim
    seen = matches[candidates.end[matches] >= 0]
    seen = seen[given.polar[candidates.claim[seen]]]
    if not len(rough := seen[is_rough(backbone.ends, candidates.end[seen])]):
        return None
    frame = int(np.bincount(frames[candidates.near[rough]]).argmax())
    seen = seen[frames[candidates.near[seen]] == frame]
    seen = seen[np.argsort(candidates.near[seen], kind="stable")]
    steps_m = np.linalg.norm(np.diff(values[candidates.near[seen], :dim], axis=0), axis=1)
    stretches = np.split(seen, 1 + np.flatnonzero(np.diff(np.append(0.0, steps_m.cumsum()) // _STRETCH_M)))
    stretches.sort(key=lambda own: -len(np.unique(candidates.far[own])))
    for own in stretches[:_MOST_STRETCHES]:
        own = spread(own[np.argsort(candidates.far[own], kind="stable")], _MOST_SIGHTINGS)
        factors = (given.claims[claim].factor for claim in candidates.claim[own].tolist())
        roots = np.array([factor.root for factor in factors if factor]) / scale**0.5
        points, stated = values[candidates.far[own], :dim], given.end_value[candidates.end[own], :dim]
        motion, agreeing, is_sure = _motion(group, values[candidates.near[own]], points, stated, roots)
        if is_sure and 2 * len(agreeing) > len(own) + group.dof:
            other = int(frames[candidates.far[own[0]]])
            motion = motion if frame < other else group.inverse(motion)
            return Join(min(frame, other), max(frame, other), own, own[agreeing], motion)
    return None


def _motion(
    group: Group, poses: Floats, points: Floats, stated: Floats, roots: Floats
) -> tuple[Floats, Ints, bool]:
    """What best takes the points to where the poses see them, who agrees, and whether nothing else does."""
    dim, centre = group.dim, points.mean(axis=0)
    rng, starts = np.random.default_rng(0), np.zeros((_STARTS, group.dof))
    starts[:, dim:] = rng.uniform(-np.pi, np.pi, (_STARTS, group.dof - dim))
    motions, points = group.exp(starts), points - centre
    motions[:, :dim] = rng.normal(
        poses[:, :dim].mean(axis=0), np.abs(stated[:, 0]).mean() / 2, (_STARTS, dim)
    )
    some = spread(np.arange(len(poses)), _FEW_SIGHTINGS)
    motions = _descended(group, motions, [each[some] for each in (poses, points, stated, roots)], _STEPS)[0]
    placed = group.from_local(motions[:, None], points[some])
    motions = motions[np.sort(np.unique((placed / APART_M).round(), axis=0, return_index=True)[1])]
    motions, misfits, information = _descended(group, motions, [poses, points, stated, roots], _LAST_STEPS)
    placed = group.from_local(motions[:, None], points)
    costs = robust_costs(misfits, dim)
    best = int(costs.argmin())
    agreeing = np.flatnonzero(misfits[best] < gate(dim))
    is_apart = np.linalg.norm(placed - placed[best], axis=2).max(axis=1) > APART_M
    is_firm = np.linalg.eigvalsh(information[best])[0] > (FIRM_SIGMAS / APART_M) ** 2
    has_rival = (costs[is_apart] < costs[best] + gate(group.dof, RIVAL_ALARM)).any()
    motion = motions[best].copy()
    motion[:dim] = group.from_local(motion, -centre)
    return motion, agreeing, bool(is_firm and not has_rival)


def _descended(
    group: Group, motions: Floats, seen: list[Floats], steps: int
) -> tuple[Floats, Floats, Floats]:
    """The motions after so many robust steps, each sighting's χ² at each, and their information."""
    (poses, points, stated, roots), dim = seen, group.dim
    poses, generators = np.broadcast_to(poses, (len(motions), *poses.shape)), group.generators(points)
    for step in range(steps + 1):
        gaps, _, for_point = group.polar_residual(poses, group.from_local(motions[:, None], points), stated)
        for_point = roots @ for_point
        slack = np.sqrt(
            1 + ASSUMED_SIGMA_M**2 * (for_point**2).sum(axis=3)
        )  # Neither frame is true to shape.
        gaps = times(roots, gaps) / slack
        slopes = for_point / slack[..., None] @ group.rotation(motions)[:, None] @ generators
        misfits = (gaps**2).sum(axis=2)
        typical = np.maximum(np.median(misfits, axis=1, keepdims=True), gate(dim))
        weighted = (slopes * (typical / (typical + misfits))[..., None, None]).reshape(
            len(gaps), -1, group.dof
        )
        information = np.nan_to_num(weighted.mT @ slopes.reshape(weighted.shape), posinf=0.0, neginf=0.0)
        if step < steps:
            pulls = times(weighted.mT, gaps.reshape(len(gaps), -1))
            moves = np.nan_to_num(-times(np.linalg.pinv(information, hermitian=True), pulls))
            turn_rad = np.linalg.norm(moves[:, dim:], axis=1, keepdims=True)
            motions = group.retract(motions, moves / np.maximum(turn_rad / _LONGEST_TURN_RAD, 1.0))
    return motions, np.nan_to_num(misfits, nan=np.inf), information
