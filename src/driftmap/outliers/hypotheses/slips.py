"""Finds the odometry that may be false among lone sightings.

Its owner tests odometry against the tags that its own track can place. With a slow or rough camera, or ranges
alone, that is few of them, and the sightings come here one by one. Then they all fail by the steps, or each
passes while together they bend the path. The test for that is the score of a stretch's shift (see `moves`).
"""

from collections.abc import Iterator

import numpy as np

from driftmap.gaussian import regular
from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches
from driftmap.gaussian.solution import Solution
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.cost import TIE
from driftmap.outliers.gating.growth import Growth
from driftmap.outliers.gating.strain import Strained
from driftmap.outliers.hypotheses.moves import shifts_under
from driftmap.outliers.hypotheses.stretches import (
    SLIP,
    STAND,
    Rival,
    are_stands,
    effects_of,
    giving,
    roots_of,
    stretch_ends,
)
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.joining import IN_VIEW_M

_FALSE_ALARM = 1e-7  # For each stretch.
_NONE = np.empty(0, dtype=np.int64)


def slips_of(growth: Growth, known: list[Rival]) -> list[Rival]:
    """But for any that would do without a stretch which a `known` rival doubts."""
    given, found = growth.backbone.given, list[Rival]()
    is_lone = given.of_kind(Kind.DOUBTFUL) & (given.anchor > 0)
    seen = np.flatnonzero(is_lone[given.end_claim] & (given.end_node >= given.pose_count))
    if not len(seen) or not len(ends := stretch_ends(growth)):
        return found
    found += _refuted_stands(growth, ends, seen)
    if len(ends := ends[_among(growth, ends, seen)]):
        found += _strained(growth, ends)
    return [x for x in found if not any(np.isin(x.cut, other.series).any() for other in known)]


def kindred_steps(solution: Solution, frames: Ints) -> Strained:
    """The steps from the same pose as a rejected one, if they would pass with its error.

    Odometry from a keyframe states the same way again in each step, so one slip spoils all that follow it.
    """
    problem, dof = solution.problem, solution.problem.group.dof
    steps, lasts = problem.end_claim[problem.pose_ends], problem.end_node[problem.pose_ends]
    is_step = (problem.is_odometry | problem.of_kind(Kind.PIECE)) & (problem.claim_rows == dof)
    steps = steps[is_step[steps] & (frames[problem.anchor[steps]] == frames[lasts])]
    out, kept = steps[~solution.inside[steps] & problem.is_odometry[steps]], steps[solution.inside[steps]]
    if not len(kept := kept[np.isin(problem.anchor[kept], problem.anchor[out])]):
        return Strained(kept, np.empty((0, dof)))
    errors = regular.solve(roots_of(solution, out), solution.whitened(out)[1].reshape(-1, dof, 1))[..., 0]
    worst = forest.firsts(problem.anchor[out], -np.linalg.norm(errors, axis=1))
    kin = worst[problem.anchor[out[worst]].searchsorted(problem.anchor[kept])]
    gives = times(roots_of(solution, kept), errors[kin])
    shown = np.einsum("ni,ni->n", gives, gives - times(solution.predicted(kept[:, None]), gives))
    return Strained(kept[shown < gate(dof)], gives[shown < gate(dof)])


def _ways_m(growth: Growth) -> Floats:
    """By pose: how far along its robot's raw path it is. Each robot begins far beyond the one before."""
    given, ends = growth.backbone.given, growth.backbone.ends
    steps = given.pose_ends[given.of_kind(Kind.PIECE)[given.end_claim[given.pose_ends]]]
    lengths_m = np.full(given.pose_count, 4 * IN_VIEW_M)
    lengths_m[given.end_node[steps]] = np.linalg.norm(ends.value[steps, : given.group.dim], axis=1)
    return lengths_m.cumsum()


def _among(growth: Growth, stretches: Ints, seen: Ints) -> Ints:
    """The positions of those with one of those sightings not far before them, and another not far after."""
    given, anchors, ways_m = growth.backbone.given, growth.backbone.ends.anchor, _ways_m(growth)
    looks, firsts, lasts = np.unique(anchors[seen]), anchors[stretches], given.end_node[stretches]
    looks_m = np.concatenate([[-np.inf], ways_m[looks], [np.inf]])
    before_m = ways_m[firsts] - looks_m[looks.searchsorted(firsts, side="right")]
    after_m = looks_m[looks.searchsorted(lasts) + 1] - ways_m[lasts]
    return np.flatnonzero(np.maximum(before_m, after_m) < 2 * IN_VIEW_M)


def _refuted_stands(growth: Growth, stretches: Ints, seen: Ints) -> Iterator[Rival]:
    """Each stand that several tags speak against: by their sightings on one side of it, or their surveys."""
    given, ends, solution = growth.backbone.given, growth.backbone.ends, growth.state.solution
    is_out = ~solution.inside[given.end_claim]
    surveys = np.flatnonzero(ends.is_point & (ends.anchor == 0) & ~given.borrowed)
    surveyed = given.end_node[surveys]
    surveys = surveys[~np.isin(surveyed, surveyed[~is_out[surveys]])]  # Of the tags that have lost them all.
    if is_out[seen].sum() + len(surveys) < 2 or not len(stands := stretches[are_stands(growth, stretches)]):
        return
    ways_m, poses, tags = _ways_m(growth), ends.anchor[seen], given.end_node[seen]
    robots = ends.robots_of(np.arange(len(given.keys.poses)))
    run = forest.joined(np.arange(given.pose_count), ends.anchor[stands], given.end_node[stands])
    for own in (stands[alike] for alike in batches(run[ends.anchor[stands]])):
        pose, series = ends.anchor[own].min(), given.end_claim[own]
        near = np.flatnonzero(np.abs(ways_m[poses] - ways_m[pose]) < 2 * IN_VIEW_M)
        confirming, refuting = _across(tags[near], poses[near] > pose, is_out[seen[near]])
        failed = np.append(
            seen[near[is_out[seen[near]] & np.isin(tags[near], refuting)]],
            surveys[np.isin(given.end_node[surveys], tags[robots[poses] == robots[pose]])],
        )
        if len(np.unique(given.end_node[failed])) > 1 >= len(confirming) - len(refuting):
            # Between any two looks from within it, the robot may have moved.
            cut = series[forest.firsts(np.unique(poses).searchsorted(ends.anchor[own], side="right"))]
            opposed = given.end_claim[failed]
            yield Rival(cut, series, opposed, STAND, STAND - TIE, giving(solution, series, opposed), _NONE)


def _across(tags: Ints, is_after: Bools, is_out: Bools) -> tuple[Ints, Ints]:
    """Of the tags that those sightings show on both sides: those mostly in on each side, and the rest."""
    ids, tag = np.unique(tags, return_inverse=True)
    counts = np.zeros((len(ids), 2, 2))
    np.add.at(counts, (tag, is_after.astype(int), is_out.astype(int)), 1)
    is_confirming = (counts[..., 0] > counts[..., 1]).all(axis=1)
    return ids[is_confirming], ids[(counts.sum(axis=2).min(axis=1) > 0) & ~is_confirming]


def _strained(growth: Growth, ends: Ints) -> Iterator[Rival]:
    """For each robot: the stretches whose shift would explain too much, at the noise that the rest show.

    A stand alone is not enough, since a parked camera repeats its errors.
    """
    stretches = growth.backbone.given.end_claim[ends]
    solution, group = growth.state.solution, growth.problem.group
    most = max(growth.scale, growth.drift) * gate(group.dim, _FALSE_ALARM)
    residual, predicted = growth.state.tester.innovations(stretches)
    slopes, dof = roots_of(solution, stretches)[:, :, : group.dim], group.dof
    whole = slopes.mT @ slopes
    held = whole - slopes.mT @ predicted[:, :dof, :dof] @ slopes

    def freed(some: Ints | slice, residuals: Floats) -> tuple[Floats, Floats]:
        gives = times(slopes[some], shifts_under(times(slopes[some].mT, residuals), held[some], whole[some]))
        return gives, np.einsum("ni,ni->n", gives, residuals)

    gives, gains = freed(slice(None), residual[:, :dof])
    if not gains.max() > most:
        return
    for own in batches(growth.backbone.ends.robots_of(solution.problem.anchor[stretches])):
        if gains[best := own[gains[own].argmax()]] > most:
            effects = effects_of(solution, solution.whitened(stretches[[best]])[0][:dof], stretches[own])
            rest = freed(own, residual[own, :dof] + gives[best] @ effects)[1]
            limit = most * max(float(np.quantile(rest, 0.75)) / gate(group.dim, 0.1), 1.0)
            if (gains[own] > limit)[~are_stands(growth, ends[own])].any():
                series = own[gains[own] > min(limit, gains[best] / 2)]
                doubts = [Strained(stretches[series], gives[series])]
                yield Rival(stretches[[best]], stretches[series], _NONE, SLIP, -np.inf, doubts, _NONE)
