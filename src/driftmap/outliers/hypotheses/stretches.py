"""Finds the stretches of odometry that may be why some claims fail, or why a loop doesn't close.

A *stretch* is a piece with no landmarks, so that nothing has tested its steps. To the rest of the graph,
doing without any one of them is the same as doing without all. A *stand* is a stretch that says that its
robot stood still, as it does in a lift. Stands at one place are one mistake, since they share the lift.
A *slip* shifts a stretch's end, along it or to the side, by no more than wheels could in so short a way.
Or it turns all that follows about a point of the stretch, as a gyro's glitch does.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.spatial import KDTree

from driftmap.gaussian import regular
from driftmap.gaussian.factor import Claim, Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches, ints, starts_of
from driftmap.gaussian.solution import Solution
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.cost import ANCHOR, CLOSURE, FOLLOWER, RUN_M, STEP, TIE, prices
from driftmap.outliers.gating.growth import Growth
from driftmap.outliers.gating.strain import Strained, freed_of, strained
from driftmap.outliers.hypotheses.conflicts import NO_EFFECT
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.trilateration import APART_M, spread

# The prices of a false stretch. A stand or a slip ties with one prior or survey, and any other with two.
STAND, SLIP, DRIVE = STEP, ANCHOR + TIE, 2 * ANCHOR + TIE / 2
MOST_UNDERSTATED = 1000.0  # How many times the stated variance a path may have.
_TWO_CLOSURES = CLOSURE + FOLLOWER / 2  # Less than they cost, and more than one does.
_ONE_SPOT = 32  # Poses within which agreeing closures may be one mistake, and sightings one track.
_CREEP_M = 0.02  # The most that a stand shows in a step, however wide its noise.
_NEIGHBOURS = 8
_ALIKE = 0.25  # Of their size: by how much two errors that agree may differ.
_RIGID = 0.01  # Of the distance between two surveys: by how much the path may drift besides.
_MOST_SLIP, _DEEPEST_M = 2.0, 4000.0  # In lengths of its stretch; and of a shaft.
_UNLUCKY = 1e-4  # The share of true slips and lifts that fit too badly to count as such.
_NONE = np.empty(0, dtype=np.int64)


class Rival(NamedTuple):
    """The explanation that some stretches are false. All are claims."""

    cut: Ints  # Those to do without.
    series: Ints  # They, and any that would do as well.
    opposed: Ints  # The measurements that fail by them.
    price: float
    least: float  # The fall in cost, before that price, from which it has to be covered.
    doubts: list[Strained]  # How the map would move, if they are kept and this is true.
    unchecked: Ints  # If they are stands: their robots' others that nothing tests, which may be lifts too.
    understated: float = 1.0  # How many times the stated variance of paths would let those closures pass.


def stretch_ends(growth: Growth) -> Ints:
    """The last pose's end of each piece that is in, and has no landmarks."""
    solution, given = growth.state.solution, growth.backbone.given
    is_bare = given.of_kind(Kind.PIECE) & (np.diff(given.end_start) == 1)
    is_bare &= solution.inside[: len(given.claims)]
    ends = np.flatnonzero(is_bare[given.end_claim] & growth.backbone.ends.rigid)
    poses, anchors = given.keys.poses, growth.backbone.ends.anchor
    return ints(end for end in ends.tolist() if poses[anchors[end]][0] == poses[given.end_node[end]][0])


def rivals_of(growth: Growth) -> tuple[list[Rival], Ints]:
    """Likeliest first. Also returns the stretches that are believed, but that no protection level trusts."""
    solution, given, ends = growth.state.solution, growth.backbone.given, stretch_ends(growth)
    if not len(ends := ends[~_spanned(growth)[growth.backbone.ends.anchor[ends]]]):
        return [], _NONE
    stretches, problem = given.end_claim[ends], solution.problem
    is_tie = solution.inside[problem.end_claim] & ~np.isin(problem.end_claim, stretches)
    firsts = problem.end_node[problem.end_start[problem.end_claim]]  # An amendment has no anchor.
    hubs = np.where(
        problem.of_kind(Kind.AMENDMENT)[problem.end_claim], firsts, problem.anchor[problem.end_claim]
    )
    part = forest.joined(np.arange(problem.node_count), hubs[is_tie], problem.end_node[is_tie])
    links = part[np.stack([problem.anchor[stretches], problem.end_node[ends]])]
    graph = _Graph(growth, part, stretches, links, are_stands(growth, ends))
    groups = [*_agreeing(growth)]
    return [*graph.in_loops(), *graph.against_all(groups)], graph.unvouched(groups, are_halts(growth, ends))


def giving(solution: Solution, series: Ints, opposed: Ints) -> list[Strained]:
    """Each of those stretches, giving way as the opposed claims need: as it best can, and by a shift."""
    dim, dof = solution.problem.group.dim, solution.problem.group.dof
    jacobian, residual = solution.whitened(opposed)
    effects = effects_of(solution, jacobian, series)
    effects[np.abs(effects).max(axis=(1, 2)) < NO_EFFECT] = 0
    shifts = roots_of(solution, series)[:, :, :dim]
    best, shifted = np.linalg.pinv(effects, rcond=1e-9), shifts @ np.linalg.pinv(effects @ shifts, rcond=1e-9)
    held, found = solution.predicted(series[:, None])[:, :dof, :dof], []
    for gives in -best @ residual, -shifted @ residual:
        # One that a loop holds would strain that loop by more than the opposed claims could save.
        moves = times(held, gives)
        found.append(
            Strained(series, gives * ((moves * (gives - moves)).sum(axis=1) < residual @ residual)[:, None])
        )
    return found


def effects_of(solution: Solution, jacobian: csr_array, stretches: Ints) -> Floats:
    """By stretch: on those rows, of a sigma in each row of `roots_of`."""
    rows = starts_of(solution.problem.claim_rows[stretches])[:-1, None] + np.arange(
        solution.problem.group.dof
    )
    return solution.sigma.between(jacobian, solution.whitened(stretches)[0])[:, rows].transpose(1, 0, 2)


def errors_of(solution: Solution, doubted: Strained) -> Iterator[tuple[Claim, Floats]]:
    """Each of those stretches, with the error in its motion for which it gives way."""
    gives = doubted.gives[:, : solution.problem.group.dof, None]
    errors = regular.solve(roots_of(solution, doubted.claims), gives)[..., 0]
    return zip((solution.problem.claims[at] for at in doubted.claims.tolist()), errors, strict=True)


def roots_of(solution: Solution, stretches: Ints, size: int | None = None) -> Floats:
    """Over the last pose, or an only end of that `size`. Rows that tilts add come later, and omit it."""
    numbers, axes = solution.problem.numbers, np.arange(size or solution.problem.group.dof)
    widths = np.diff(numbers.coordinate_start)[stretches, None, None]
    return numbers.root.take(
        np.asarray(numbers.root_start[stretches, None, None] + widths * axes[:, None] + axes, np.int64)
    )


def _is_slip(growth: Growth, stretches: Ints, failed: Ints) -> bool:
    """Whether a slip of one of those stretches would mend those candidates."""
    backbone, group, values = growth.backbone, growth.problem.group, growth.state.solution.values
    ends, opposed = backbone.given.end_start[stretches], growth.candidates.claim[failed]
    lengths_m = np.linalg.norm(backbone.ends.value[ends, : group.dim], axis=1)
    if _mends(growth, stretches, _MOST_SLIP * lengths_m[:, None, None] * np.eye(group.dim), opposed):
        return True
    # A turn keeps distances from its centre, which the linear test can't tell of a wide one.
    centres = values[backbone.given.end_node[ends], : group.dim]
    arms = np.stack(backbone.matched_points(values, failed))[:, None] - centres[:, None]
    stated_m, believed_m = np.linalg.norm(arms, axis=3)
    cosines = np.prod(arms, axis=0).sum(axis=2) / np.maximum(stated_m * believed_m, 1e-9)
    # The true centre may be anywhere in the stretch. A prior has more room, as its heading tests it too.
    most_m = np.where(
        growth.candidates.rigid[failed], lengths_m.sum(), lengths_m[:, None] * (1 - cosines) / 2
    )
    turning = stretches[(np.abs(stated_m - believed_m) < most_m + APART_M).all(axis=1)]
    ways = np.diag(np.where(np.arange(group.dof) < group.dim, lengths_m.sum(), 2 * np.pi))
    return bool(len(turning)) and _mends(growth, turning, ways[None], opposed)


def _mends(growth: Growth, stretches: Ints, ways: Floats, opposed: Ints) -> bool:
    """Whether the opposed claims would all pass, if one stretch were off within the axes in its `ways`."""
    solution, axes = growth.state.solution, ways.shape[1]
    jacobian, residual = solution.whitened(spread(opposed, _NEIGHBOURS))
    effects = effects_of(solution, jacobian, stretches)
    whiten = regular.inverse(
        regular.cholesky(np.eye(len(residual)) + solution.sigma.between(jacobian, jacobian))
    )
    moves, residual = whiten @ effects @ roots_of(solution, stretches)[:, :, :axes] @ ways, whiten @ residual
    shares = np.linalg.pinv(moves) @ residual
    shares /= np.maximum(np.linalg.norm(shares, axis=1, keepdims=True), 1.0)
    left = ((residual - times(moves, shares)) ** 2).sum(axis=1).min()
    return bool(left < max(growth.scale, growth.drift) * gate(len(residual), _UNLUCKY))


def _spanned(growth: Growth) -> Bools:
    """By pose: whether lone sightings that are in show one tag at it or just before, and just after it."""
    given, ends = growth.backbone.given, growth.backbone.ends
    is_lone = given.of_kind(Kind.DOUBTFUL) | given.of_kind(Kind.TRUSTED)
    is_lone &= growth.state.solution.inside[: len(given.claims)] & (given.anchor > 0)
    seen = np.flatnonzero(is_lone[given.end_claim] & (given.end_node >= given.pose_count))
    seen = seen[np.lexsort((ends.anchor[seen], given.end_node[seen]))]
    poses = ends.anchor[seen]
    is_track = (np.diff(given.end_node[seen]) == 0) & (np.diff(ends.robots_of(poses)) == 0)
    is_track &= np.diff(_steps_so_far(growth)[poses]) <= _ONE_SPOT
    firsts, lasts = (np.bincount(x[is_track], minlength=given.pose_count) for x in (poses[:-1], poses[1:]))
    return (firsts - lasts).cumsum() > 0


def _steps_so_far(growth: Growth) -> Ints:
    """By pose, over all robots in turn. Summed path between two poses counts as one."""
    given, steps = growth.backbone.given, np.ones(growth.backbone.given.pose_count, dtype=np.int64)
    ends = given.pose_ends[given.of_kind(Kind.PIECE)[given.end_claim[given.pose_ends]]]
    steps[given.end_node[ends]] = [given.claims[at].steps for at in given.end_claim[ends].tolist()]
    return steps.cumsum()


def are_stands(growth: Growth, ends: Ints) -> Bools:
    """Whether each has crept, by less than a sigma a step. In a loose pose graph a stride is less too."""
    return _have_crept(growth, ends, growth.problem.group.dof)


def are_halts(growth: Growth, ends: Ints) -> Bools:
    """The same by the wheels alone."""
    return _have_crept(growth, ends, growth.problem.group.dim)


def _have_crept(growth: Growth, ends: Ints, axes: int) -> Bools:
    given, group = growth.backbone.given, growth.problem.group
    moves = group.difference(group.identity(), growth.backbone.ends.value[ends])[:, :axes]
    roots = roots_of(growth.state.solution, given.end_claim[ends])[..., :axes]
    squares = (times(roots, moves) ** 2).sum(axis=1)
    steps = ints(given.claims[at].steps for at in given.end_claim[ends].tolist())
    creeps = np.linalg.norm(moves[:, : group.dim], axis=1) < _CREEP_M * steps
    return creeps & (squares < gate(axes, 0.02) + steps)


def _are_anchored(growth: Growth, among: Ints) -> Bools:
    """The priors and surveys among those candidates, and the sightings of what only a survey holds."""
    return (growth.candidates.near[among] == 0) | (growth.backbone.body[growth.candidates.far[among]] == 0)


def _agreeing(growth: Growth) -> Iterator[tuple[Ints, Ints]]:
    """Groups of failed candidates that one rigid motion might mend, with the nodes on its two sides.

    It only says what to try, so it goes by how alike their errors are, and needs no covariance.
    """
    candidates, out = growth.candidates, np.flatnonzero(growth.state.failed)
    if not len(out):
        return
    group, values, rigid = growth.problem.group, growth.state.solution.values, out[candidates.rigid[out]]
    points = np.stack(growth.backbone.matched_points(values, out))  # As stated, and as believed.
    turns = np.tile(np.eye(group.dim), (len(out), 1, 1))
    near, far, near_from_far, *_ = growth.backbone.links_of(rigid)
    turned = group.compose(group.compose(values[near], near_from_far), group.inverse(values[far]))
    turns[candidates.rigid[out]] = group.rotation(turned)

    def misses_m(one: Ints, other: Ints) -> Floats:
        """By how much the motion that mends the one misses the other, taken either way round."""
        moved = points[0, one] + times(turns[one], points[::-1, other] - points[1, one])
        return np.linalg.norm(moved - points[:, other], axis=2)

    middles, sizes_m = points.mean(axis=0), np.linalg.norm(points[0] - points[1], axis=1)
    firsts = forest.firsts(np.where(candidates.sighting[out], candidates.far[out], ~out))  # One for each tag.
    nearest = firsts[
        KDTree(middles[firsts]).query(middles, [*range(1, min(_NEIGHBOURS, len(firsts)) + 1)])[1]
    ]
    one, other = np.arange(len(out)).repeat(nearest.shape[1]), nearest.ravel()
    is_anchor, apart_m = candidates.near[out] == 0, np.linalg.norm(points[:, one] - points[:, other], axis=2)
    agree = _ALIKE * np.minimum(sizes_m[one], sizes_m[other]) > np.where(
        is_anchor[one] & is_anchor[other],
        np.abs(apart_m[0] - apart_m[1]) - _RIGID * apart_m[0],
        misses_m(one, other).min(axis=0),
    )
    # Under noisier odometry, closures that only just fail may agree however unlike their errors are.
    is_near = candidates.closure[out] & (growth.state.tests.chi2[out] < MOST_UNDERSTATED * group.dof)
    alike = sorted(batches(forest.joined(np.arange(len(out)), one[agree], other[agree])), key=len)
    for some in [np.flatnonzero(is_near), *alike[::-1]]:
        sides = np.stack([candidates.near[out[some]], candidates.far[out[some]]])
        if _are_anchored(growth, out[some]).any() or len(np.unique(growth.backbone.landmark[sides[1]])) > 1:
            leader = np.full_like(some, some[is_anchor[some].argmax()])
            is_turned = (misses_m(leader, some).argmin(axis=0) > 0) & ~is_anchor[some]
            yield out[some], np.where(is_turned, sides[::-1], sides)


class _Graph(NamedTuple):
    """The parts that everything else holds together, and the stretches between them."""

    growth: Growth
    part: Ints  # By node.
    stretches: Ints
    links: Ints  # (2, n) of parts.
    stands: Bools

    def in_loops(self) -> Iterator[Rival]:
        """Those that would mend a loop of what is in. Stands are in doubt as soon as they fail their gate."""
        solution, scale = self.growth.state.solution, max(self.growth.scale, self.growth.drift)
        stands, chi2 = freed_of(solution, self.stretches[self.stands])
        is_failing = chi2 > scale * gate(solution.problem.group.dof)
        pieces = strained(solution, scale)
        is_bare = np.isin(pieces.claims, self.stretches[~self.stands])
        for (claims, gives), chosen, price in (stands, is_failing, STAND), (pieces, is_bare, DRIVE):
            is_suspect = np.isin(self.stretches, claims[chosen])
            order = np.argsort(is_suspect, kind="stable")
            spare = order[~forest.spanning(len(self.part), *self.links[:, order])]
            if len(cut := self.stretches[spare[is_suspect[spare]]]):
                doubts = [Strained(claims[chosen], gives[chosen])]
                yield Rival(
                    cut if price == STAND else cut[:1],
                    claims[chosen],
                    _NONE,
                    self._price(cut) if price == STAND else price,
                    -np.inf,
                    doubts,
                    self._unchecked(cut),
                )

    def against_all(self, groups: list[tuple[Ints, Ints]]) -> list[Rival]:
        """False closures come in runs. So a run must show a lift, or be over twice any that stays false."""
        closure = self.growth.candidates.closure
        found = [(group, self.against(group, sides)) for group, sides in groups]
        explained = np.concatenate([_NONE, *(group for group, rival in found if rival)])
        false = (np.setdiff1d(group[closure[group]], explained) for group, _ in found)
        most = 2 * max(map(len, false), default=0)
        return [
            rival
            for group, rival in found
            if rival and (len(group) > most or not closure[group].all() or self._is_lift(rival))
        ]

    def against(self, group: Ints, sides: Ints) -> Rival | None:
        """Any stands, or else the one stretch, without which those candidates would lie between two parts."""
        growth, is_across = self.growth, np.not_equal(*self.part[sides])
        group, sides = group[is_across], sides[:, is_across]
        if not (worth := prices(growth.state, group).sum()) > _TWO_CLOSURES:
            return None
        worth = max(worth, ANCHOR * _are_anchored(growth, group).any())
        solution, are_closures = growth.state.solution, growth.candidates.closure[group].all()
        if are_closures and growth.exhausted:  # Among so many false ones some agree, and costs are noise.
            return None
        is_spread = are_closures and (
            np.ptp(growth.backbone.ends.robots_of(sides[0]))
            or np.ptp(_steps_so_far(growth)[sides[0]]) > _ONE_SPOT
        )
        has_closures = growth.candidates.closure[group].any()
        for may_go, price, least in (
            (self.stands, STAND, _TWO_CLOSURES),
            (~self.stands, SLIP, np.inf if has_closures else ANCHOR - TIE),  # False runs lie along tunnels.
            (np.ones_like(self.stands), DRIVE, _TWO_CLOSURES if is_spread else ANCHOR + TIE),
        ):
            if worth > least and (found := self._parting(self.part[sides], may_go, price == STAND)):
                cut, series = (self.stretches[some] for some in found)
                if price == STAND:
                    price = self._price(cut)
                    least = max(least, price - STAND + 2 * TIE)
                if not worth > least or len(cut) > 1 == len(
                    group
                ):  # Two errors that cancel take two witnesses.
                    continue
                claims, chi2 = (
                    growth.candidates.claim[group],
                    float(np.median(growth.state.tests.chi2[group])),
                )
                if price == SLIP and not _is_slip(growth, series, group):
                    continue
                scale = chi2 / solution.problem.group.dof if are_closures and price == DRIVE else 1.0
                stated, doubts = claims[growth.candidates.end[group] >= 0], giving(solution, series, claims)
                return Rival(cut, series, stated, price, least, doubts, self._unchecked(cut), scale)
        return None

    def unvouched(self, groups: list[tuple[Ints, Ints]], halts: Bools) -> Ints:
        """The first of each halt that nothing checks, and the outermost of what agreeing closures fail by.

        A robot has far more often parked than ridden a lift or stuck, and such closures are mostly one false
        run. But nothing bounds the error if it is otherwise.
        """
        growth, problem = self.growth, self.growth.problem
        lasts = problem.end_node[problem.end_start[self.stretches]]
        stands = self.stretches[self._unexplained(halts | self.stands, lasts)]
        found = [stands[~np.isin(problem.anchor[stands], problem.end_node[problem.end_start[stands]])]]
        for group, sides in () if growth.exhausted else groups:
            is_across = np.not_equal(*self.part[sides]) & growth.candidates.closure[group]
            parts, anywhere = self.part[sides[:, is_across]], np.ones_like(self.stands)
            if is_across.sum() > 1 and (parting := self._parting(parts, anywhere, may_be_many=False)):
                found.append(self.stretches[parting[1][[0, -1]]])
        return np.unique(np.concatenate(found))

    def _unexplained(self, halts: Bools, lasts: Ints) -> Bools:
        """Those that nothing checks, but for pauses. An owner can tell one only once it is over."""
        if not halts.any():
            return halts
        problem = self.growth.problem
        is_pause = np.array([problem.claims[at].is_pause for at in self.stretches.tolist()])
        links = np.stack([problem.anchor[self.stretches], lasts])[:, halts | is_pause]
        run = forest.joined(np.arange(problem.node_count), *links)[lasts]
        return halts & ~np.isin(run, run[is_pause]) & forest.bridges(len(self.part), *self.links)

    def _is_lift(self, rival: Rival) -> bool:
        """Up is the frame's z, or the robot's own."""
        solution, stands = self.growth.state.solution, np.intersect1d(rival.cut, self.stretches[self.stands])
        if (group := solution.problem.group).dim < 3 or not len(stands):
            return False
        ups = group.rotation(solution.values[solution.problem.anchor[stands]])[:, 2]
        ways = (_DEEPEST_M * x[..., None] for x in (ups, 0 * ups + [0, 0, 1]))
        return any(_mends(self.growth, stands, x, rival.opposed) for x in ways)

    def _price(self, stands: Ints) -> float:
        solution = self.growth.state.solution
        points = solution.values[solution.problem.anchor[stands], : solution.problem.group.dim]
        pairs = KDTree(points).query_pairs(RUN_M, output_type="ndarray")
        return STAND * len(np.unique(forest.joined(np.arange(len(stands)), *pairs.T)))

    def _unchecked(self, cut: Ints) -> Ints:
        owners = ints(self.growth.backbone.given.claims[at].name[0] for at in self.stretches.tolist())
        is_like = self.stands & np.isin(owners, owners[self.stands & np.isin(self.stretches, cut)])
        return self.stretches[is_like & forest.bridges(len(self.part), *self.links)]

    def _parting(self, sides: Ints, may_go: Bools, may_be_many: bool) -> tuple[Ints, Ints] | None:
        """Of those stretches: some that part the two sides, and all that lie between them."""
        count, (one, other), some = len(self.part), sides[:, 0], np.flatnonzero(may_go)
        ties = np.hstack([self.links[:, ~may_go], *(np.stack([x, np.full_like(x, x[0])]) for x in sides)])
        part = forest.joined(np.arange(count), *ties)
        if part[one] == part[other]:
            return None
        a, b = part[self.links[:, some]]
        alone = forest.bridges(count, a, b)
        is_between = ~forest.bridges(count, np.append(a, part[one]), np.append(b, part[other]))[:-1] & (
            a != b
        )
        if len(series := some[alone & is_between]):
            return series[-1:], series
        if not may_be_many or not len(series := some[is_between]):
            return None
        cut = []
        for at in series.tolist():
            joined = forest.joined(part, *self.links[:, at : at + 1])
            if joined[one] == joined[other]:
                cut.append(at)
            else:
                part = joined
        return (np.array(cut), series) if cut else None
