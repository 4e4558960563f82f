"""Places local frames by the rotations of the surveyed tags that they see.

The map is found without rotations first, so a flipped one can neither bend it nor cost a position. Those of a
frame that is still local then become priors, which are judged as any others are. A detector may give the same
flip in every picture, so they all go if they have outvoted the position of a tag.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import replace

import numpy as np
from scipy.linalg import block_diag

from driftmap.gaussian.factor import MINE, Claim, Factor, Kind, PoseKey
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import ints
from driftmap.geometry import Group
from driftmap.geometry.tag_poses import FREE_M, Rotation, prior_of
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.hypotheses.conflicts import Conflict, OtherAnswers
from driftmap.outliers.inliers import IN
from driftmap.outliers.selection import Selection
from driftmap.outliers.superseding import Verdicts

MOST_LOOKS = 24  # The last by name, of one tag from one frame.
_CLEAR_VOTE = 3  # To one. With less, there is a chance of some percent that the flipped ones have won.
_ANY_RAD = 3.0  # The sigma of a tag's rotation in a local frame.

Hinge = tuple[int, int]  # A local frame, and a tag that it shares with the mine's.


def is_rotation(claim: Claim) -> bool:
    """Of a sighting. A survey with a rotation is a claim about the position too."""
    return claim.rotation is not None and claim.name[0] != MINE[0]


def with_rotations(
    problem: Problem, rotations: Collection[Claim], select: Callable[[Problem], Verdicts]
) -> Verdicts:
    """The problem lacks the claims that are `rotations`."""
    plain, refuted = select(problem)
    if not (surveys := _surveys(plain) if any(claim.rotation for claim in problem.claims) else {}):
        return plain, refuted
    hinges, offered = defaultdict[Hinge, list[Claim]](list), defaultdict[Hinge, list[Claim]](list)
    kept = [x for x, state in plain.inliers.standing.items() if state == IN]
    for claim, frame, tags in *_local(plain, kept), *_local_sums(plain):
        for tag in surveys.keys() & tags:
            hinges[frame, tag].append(claim)
    for claim, frame, _ in _local(plain, sorted(rotations, key=lambda claim: claim.name)):
        if claim.rotation and (hinge := (frame, claim.rotation.tag)) in hinges:
            offered[hinge].append(claim)
    looks = {claim: hinge for hinge, claims in offered.items() for claim in claims[-MOST_LOOKS:]}
    noted = [(tag, claims, offered[frame, tag]) for (frame, tag), claims in hinges.items()]
    priors, before = _priors(problem.group, looks, surveys), _troubled(plain, refuted)
    while priors:
        placed, out = select(Problem(problem.group, [*problem.claims, *priors]))
        used = {x for x in priors if placed.inliers.standing.get(x) == IN}
        lost = _troubled(placed, out) - before
        frames = {frame for frame, tag in hinges if tag in lost}
        blamed = {x for x in used if looks[priors[x]][0] in frames}
        for hinge in () if blamed else offered:
            voters = {priors[x]: x for x in priors if x in used and looks[priors[x]] == hinge}
            if odd := _odd_looks(plain, [*voters], len(offered[hinge][-MOST_LOOKS:])):
                blamed.update(voters[claim] for claim in odd)
        if not blamed:
            verdicts = {claim.name: claim.name in {x.name for x in used} for claim in looks}
            tags_in = Counter(frame for frame, _ in hinges)
            for hinge in (hinge for hinge in offered if tags_in[hinge[0]] == 1):
                placed = _with_vote(placed, {x for x in priors if looks[priors[x]] == hinge}, used)
            return replace(placed, hinges=noted, rotations=verdicts), out
        priors = {prior: claim for prior, claim in priors.items() if prior not in blamed}
    return replace(plain, hinges=noted, rotations={claim.name: False for claim in looks}), refuted


def made_up_holds(selection: Selection, claims: Ints) -> Floats:
    """By claim: for a survey, the information on its position that those priors only seem to add."""
    looks, holds = Counter[int](), np.zeros(len(claims))
    for tag, _, offered in selection.hinges:
        looks[tag] += sum(selection.rotations.get(claim.name, False) for claim in offered)
    for n, at in enumerate(claims.tolist() if looks else ()):
        if (factor := selection.solution.problem.claims[at].factor) and factor.landmarks:
            holds[n] = looks[factor.landmarks[0]] / FREE_M**2
    return holds


def _surveys(selection: Selection) -> dict[int, Rotation]:
    """By tag that is in one place only."""
    torn = selection.disputed.union(*selection.anonymous.values())
    kept = (x.rotation for x, state in selection.inliers.standing.items() if x.rotation and state == IN)
    firm = (each for each in kept if each.is_firm and each.tag not in torn)
    return {each.tag: each for each in sorted(firm, key=Rotation.preference, reverse=True)}


def _local(selection: Selection, claims: Sequence[Claim]) -> Iterator[tuple[Claim, int, tuple[int, ...]]]:
    """Those that are measured from a pose in a local frame, each with that frame and its landmarks."""
    nodes, frames = selection.inliers.keys.pose_node, selection.inliers.frames
    for claim in claims:
        if (factor := claim.factor) and (frame := int(frames[nodes.get(factor.anchor, 0)])) > 0:
            yield claim, frame, factor.landmarks


def _local_sums(selection: Selection) -> Iterator[tuple[Claim, int, list[int]]]:
    """The same for sums. Path that rotations had placed is summed, and those may since have been lost."""
    solution, problem = selection.solution, selection.solution.problem
    frames = selection.inliers.frames[problem.anchor]
    for at in np.flatnonzero(problem.of_kind(Kind.SUM) & solution.inside & (frames > 0)).tolist():
        if body := (claim := problem.claims[at]).body:
            yield claim, int(frames[at]), body.landmarks.tolist()


def _priors(
    group: Group, looks: Mapping[Claim, Hinge], surveys: Mapping[int, Rotation]
) -> dict[Claim, Claim]:
    """The rotation behind each."""
    sharing, priors = Counter(tag for _, tag in looks.values()), {}
    for claim, (_, tag) in looks.items():
        assert claim.factor and claim.rotation
        value, root = prior_of(group, claim.rotation, surveys[tag], sharing[tag])
        pose: PoseKey = claim.factor.anchor
        factor = Factor(MINE, (pose,), value[None], (), np.empty((0, group.dim)), root, np.zeros(group.dof))
        priors[Claim(claim.name, claim.kind, factor)] = claim
    return priors


def _odd_looks(plain: Selection, looks: Sequence[Claim], offered: int) -> list[Claim]:
    """Of the looks at one tag that have passed, those that a clear majority of all contradicts.

    Each prior's noise has its share of the survey's, which can hide a flip. But that error is common to them
    all, so here the looks are set beside each other, with their own noise and the path's drift.
    """
    if len(looks) <= _CLEAR_VOTE:
        return []
    group, seen = plain.solution.problem.group, [x.rotation for x in looks if x.rotation]
    nodes = ints(plain.inliers.keys.pose_node[x.factor.anchor] for x in looks if x.factor)
    tags = group.compose(plain.solution.values[nodes], np.array([x.pose for x in seen]))
    misses, size = group.difference(tags[0], tags)[:, group.dim :], group.dof - group.dim
    slopes = block_diag(*(group.adjoint(group.inverse(x.pose))[group.dim :] for x in seen))
    spread = slopes @ plain.solution.marginals.joint(nodes[None])[0] @ slopes.T
    spread += block_diag(*(x.covariance for x in seen)) + np.tile(
        _ANY_RAD**2 * np.eye(size), (len(seen),) * 2
    )
    rows, kept = np.arange(misses.size).reshape(misses.shape), [*range(len(looks))]
    while len(kept) >= _CLEAR_VOTE * (offered - len(kept)):
        weights = np.linalg.pinv(spread[np.ix_(*[rows[kept].ravel()] * 2)], hermitian=True)
        pulls = (weights @ misses[kept].ravel()).reshape(-1, size)
        own = np.einsum("iaib->iab", weights.reshape(len(kept), size, len(kept), size))
        chi2 = np.einsum("ia,iab,ib->i", pulls, np.linalg.pinv(own), pulls)
        if chi2.max() <= plain.inliers.scale * gate(size):
            return [claim for at, claim in enumerate(looks) if at not in kept]
        del kept[chi2.argmax()]
    return []


def _with_vote(selection: Selection, priors: set[Claim], used: set[Claim]) -> Selection:
    """Flips are no independent mistakes. So where nothing else decides, a narrow vote is a conflict."""
    claims = selection.solution.problem.claims
    sides = [ints(at for at, x in enumerate(claims) if x in side) for side in (priors & used, priors - used)]
    is_listed = any(not priors.isdisjoint(each.rejected) for each in selection.conflicts)
    if is_listed or not 0 < len(sides[0]) < _CLEAR_VOTE * len(sides[1]):
        return selection
    conflict = Conflict(*(tuple(claims[at] for at in side) for side in sides))
    others = OtherAnswers(selection.solution, [(sides[0], sides[1])], []).joined(selection.others)
    return replace(selection, conflicts=[*selection.conflicts, conflict], others=others)


def _troubled(selection: Selection, refuted: set[Claim]) -> set[int]:
    """The tags that are in two places, or whose survey is out."""
    out = refuted.union(x for x, state in selection.inliers.standing.items() if state != IN)
    surveyed = (x.factor.landmarks for x in out if x.factor and x.factor.anchor == MINE)
    return set(selection.disputed).union(*selection.anonymous.values(), *surveyed)
