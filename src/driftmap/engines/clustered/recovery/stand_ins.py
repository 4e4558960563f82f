"""Conditionals that a robot makes for itself, from raw path that a sum has taken the place of.

One life summed a path, and another shared it raw and named pins on it. Only the owner restates those pins,
and it may be dead. But the skipped records are the same measurements, so they say what a pin is given the
landmarks, wherever they reach as far as the summed path has a hold on it. Where that life summed path
beside them, its conditionals say the same of that path, so they carry the chain on.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Set
from dataclasses import replace
from functools import lru_cache

import numpy as np
from scipy.linalg import block_diag, null_space

from driftmap.engines.clustered.contract import Cover, Statement, Subject
from driftmap.engines.clustered.evidence.hanging import goes_on
from driftmap.engines.clustered.evidence.raw import FADED, Item, conditional_in, item_of, poses_in
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.gaussian.factor import Claim, Factor, Key, Kind, PoseKey
from driftmap.geometry import GROUPS, Group
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.belief import Belief
from driftmap.outliers.map_graph import MapGraph

_CONTEXT = 2000  # Measurements on each side of a pin, which is several times what a hold takes to fade.
_UNSWAYED = 0.05  # A correlation, and so at most that share of the pin's sigma given the landmarks.
_SHAPE_M, _SHAPE_RAD, _FREE = 0.3, 0.01, 10.0  # Sigmas, in `_rigid`.

Links = dict[PoseKey, tuple[PoseKey, Item]]  # From a pose to the next one way, and the path between.


class _Skipped:
    """The raw path that is summed too, and the conditionals that end where it begins, or the reverse."""

    def __init__(
        self, items: list[Item], summed: Coverage, hung: Mapping[PoseKey, Item], is_rough: bool
    ) -> None:
        self.back: Links = {}
        self.ahead: Links = {}
        self.seen = defaultdict[PoseKey, list[Item]](list)
        # The poses to which other raw path leads, and from which it goes on.
        self.firsts, self.lasts = set[PoseKey](), set[PoseKey]()
        self.outside = set[PoseKey]()  # The unsummed ends of pieces that are summed in part, if those count.
        for item, claim, factor in ((x, c, c.factor) for x in items if x.rows for c in x.claims if c.factor):
            is_step = (claim.kind is Kind.PIECE or claim.odometry) and factor.poses
            is_summed = summed.has_all(item.rows)
            if is_step and is_rough and not is_summed and (is_summed := summed.meets(item.rows)):
                seqs = {factor.anchor: item.rows[0][1], factor.poses[0]: item.rows[-1][2]}
                self.outside.update(x for x, seq in seqs.items() if not summed.has(item.owner, seq, seq))
            if is_step and is_summed:
                self.back[factor.poses[0]] = factor.anchor, item
                self.ahead[factor.anchor] = factor.poses[0], item
            elif is_step and not summed.meets(item.rows):
                self.firsts.add(factor.poses[0])
                self.lasts.add(factor.anchor)
            elif is_summed and factor.landmarks and not factor.poses:
                self.seen[factor.anchor].append(item)
        # The conditionals that are given no pin. One that looks only ahead says all that the path there does.
        ends = self.back.keys() - self.ahead.keys()
        self.closing = {pin: x for pin in ends if (x := hung.get(pin)) and x.window and x.window[0] == pin[1]}
        for pin, (given, item) in (leading := self._leading_in(items, summed, hung.keys())).items():
            if given is None:
                self.closing[pin] = item
                continue
            self.back[pin] = given, item
            if given in leading and _last(leading[given][1]) == _last(item):
                self.ahead[given] = pin, item

    def _leading_in(
        self, items: list[Item], summed: Coverage, pins: Set[PoseKey]
    ) -> dict[PoseKey, tuple[PoseKey | None, Item]]:
        """By pin: the conditional whose path ends where raw path starts, and the pin that it is given."""
        starts = (self.ahead.keys() | self.lasts) - self.back.keys() if self.ahead else set()
        found: dict[PoseKey, tuple[PoseKey | None, Item]] = {}
        stated = ((f, x) for x in items if (f := conditional_in(x)) and _last(x) in starts)
        for factor, item in sorted(stated, key=lambda x: (x[0].anchor, x[0].poses, x[1].window, x[1].needs)):
            pin, given = factor.anchor, next(iter(factor.poses), None)
            is_led_to = given in found and _last(found[given][1]) == _last(item)
            doubles_behind = pin in self.back and item.window != (pin[1], _last(item)[1])
            doubles_ahead = pin in self.ahead and pin != _last(item)
            is_placed = summed.has_all(item.needs) and (given is None or given in pins or is_led_to)
            if is_placed and not (doubles_behind or doubles_ahead):
                found[pin] = given, item
        return found

    def around(self, pin: PoseKey, pins: Set[PoseKey]) -> tuple[PoseKey, PoseKey, list[Item]]:
        """The ends and the records of its context, which goes back to one of the pins at most."""
        (start, before), (end, after) = _walk(self.back, pin, pins), _walk(self.ahead, pin, frozenset())
        poses = sorted({pose for item in (*before, *after) for pose in poses_in(item.claims[0])})
        closing = [self.closing[pose] for pose in poses if pose in self.closing]
        return start, end, [*before, *after, *(item for pose in poses for item in self.seen[pose]), *closing]


def _last(conditional: Item) -> PoseKey:
    assert conditional.window
    return conditional.owner, conditional.window[1]


def stand_ins(
    items: Iterable[Item],
    summed: Coverage,
    landmarks: Ints,
    absent: Set[PoseKey],
    hung: Mapping[PoseKey, Item],
    is_rough: bool = False,
) -> Iterator[Item]:
    """For `absent` poses, for those at which raw path meets summed path, and for `hung` pins after either.

    Terms and sums have the `summed` measurements, and those landmarks. Rough ones may end too soon.
    """
    skipped, pins = _Skipped([*items], summed, hung, is_rough), set(hung)
    poses = (skipped.back.keys() | skipped.ahead.keys()) - skipped.outside
    wanted = (poses & {*absent, *skipped.firsts, *skipped.lasts}) - pins
    for pin in sorted(wanted | (poses & pins)) if wanted else ():
        start, end, path = skipped.around(pin, pins)
        given = start if start != pin and start in pins else None
        if pin not in wanted and given not in wanted:
            continue
        seqs, ranges = [seq for x in path for row in x.rows for seq in row[1:]], summed.ranges(pin[0])
        is_last = end in skipped.lasts or end in skipped.closing or ranges[-1, 1] in seqs
        reach = [start[1], end[1], *(pose for item in path for pose in item.window or ())]
        is_first = given or start in skipped.firsts or min(reach) < start[1] or ranges[0, 0] in seqs
        window = start[1] if given else min(reach), max(reach)
        is_last &= not (is_rough and any(goes_on(x, summed) for x in path))
        loose = (start,) * (not is_first) + (end,) * (not is_last)
        named = [tag for item in path if (factor := item.claims[0].factor) for tag in factor.landmarks]
        tags = np.intersect1d(np.array(named, dtype=np.int64), landmarks).tolist()
        if (is_rough or pin not in loose) and (
            made := _conditional((*path,), pin, given, (*tags,), loose, window, is_rough)
        ):
            pins.add(pin)
            yield made


def _walk(links: Links, pose: PoseKey, stops: Set[PoseKey]) -> tuple[PoseKey, list[Item]]:
    path, size = list[Item](), 0
    while pose in links and size < _CONTEXT and not (path and pose in stops):
        pose, item = links[pose]
        path.append(item)
        size += item.size
    return pose, path


@lru_cache(maxsize=1024)
def _conditional(
    path: tuple[Item, ...],
    pin: PoseKey,
    given: PoseKey | None,
    tags: tuple[int, ...],
    loose: tuple[PoseKey, ...],
    window: tuple[int, int],
    is_rough: bool,
) -> Item | None:
    """Summed path may go on beyond a `loose` pose. If that still has a hold on the pin, it must be rough."""
    is_an_end, loose = pin in loose, () if pin in loose else loose
    factor = path[0].claims[0].factor
    assert factor
    group = GROUPS[factor.landmark_values.shape[1]]
    claims = {x.name: _rigid(group, x, given) for item in path for x in item.claims}
    belief = MapGraph(group, pin[0]).belief(claims)
    frame, poses = belief.frame_of(pin), [*loose, *([given] if given else [])]
    tags = tuple(tag for tag in tags if belief.frame_of(tag) == frame)
    is_sound = belief.converged and not (belief.loose or belief.disputed or belief.anonymous)
    if not (
        frame
        and is_sound
        and (given or len(tags) >= group.dim)
        and all(belief.frame_of(x) == frame for x in poses)
    ):
        return None
    places, points, covariance, for_pin = _seen_from(group, belief, pin, poses, tags)
    cut = len(loose) * group.dof
    try:
        sway = _sway(covariance, for_pin, cut) if loose else float(is_an_end)
        if sway > _UNSWAYED and not is_rough:
            return None
        pull = np.linalg.solve(covariance[cut:, cut:], for_pin[cut:]).T
        root = np.linalg.solve(np.linalg.cholesky(pull @ for_pin[cut:]), pull)
    except np.linalg.LinAlgError:  # The tags are in a line, or the sigmas absurd.
        return None
    made = Factor(pin, (*poses[len(loose) :],), places[len(loose) :], tags, points, root, np.zeros(group.dof))
    claim = Claim((pin[0], int(Subject.CONDITIONAL), pin[1], pin[1]), Kind.CONDITIONAL, made)
    needs = np.array([row[:2] for item in path for row in item.rows[:1] or item.needs], dtype=np.int64)
    fading = FADED if sway <= _UNSWAYED else sum(sway <= 0.5**n for n in range(1, FADED))
    return item_of(pin[0], Statement(claim, Cover(), needs, window=window, fading=fading))


def _rigid(group: Group, claim: Claim, given: PoseKey | None) -> Claim:
    """A step that one life doubted becomes a piece, since the other has summed it. So does a conditional.

    That needs a hold on the shape of what it is given, or the solve would bend that far from where the
    belief has it. Such a hold says nothing of any pin once that shape is given too. Other pins stay free.
    """
    if claim.odometry:
        return replace(claim, kind=Kind.PIECE, odometry=False)
    if claim.kind is not Kind.CONDITIONAL or not (factor := claim.factor):
        return claim
    of_pose = np.where(np.arange(group.dof) < group.dim, _SHAPE_M, _SHAPE_RAD)
    weights = np.full(factor.root.shape[1], 1 / _SHAPE_M)
    weights[: len(factor.poses) * group.dof] = 1 / (of_pose if given in factor.poses else _FREE)
    hold = null_space(_motions(group, factor.pose_values, factor.landmark_values, factor.up).T * weights).T
    root, target = np.vstack([factor.root, hold * weights]), np.append(factor.target, np.zeros(len(hold)))
    factor = replace(factor, root=root, target=target)
    return replace(claim, kind=Kind.PIECE, factor=factor, trusted=True)


def _motions(group: Group, places: Floats, points: Floats, up: Floats | None = None) -> Floats:
    """How poses, points and the direction up move in a pose's frame, as that pose does."""
    origin, zero = group.identity(), np.zeros(group.dim)
    slopes = [*-group.adjoint(group.inverse(places)), *group.point_residual(origin, points, zero)[1]]
    if up is not None:
        slopes.append(group.point_residual(origin, up, zero)[1] * (np.arange(group.dof) >= group.dim))
    return np.vstack(slopes)


def _seen_from(
    group: Group, belief: Belief, pin: PoseKey, poses: list[PoseKey], tags: tuple[int, ...]
) -> tuple[Floats, Floats, Floats, Floats]:
    """The poses and tags in the pin's frame, their joint covariance there, and how they move with the pin."""
    keys: list[Key] = [pin, *poses, *tags]
    means = belief.poses([pin, *poses])
    places = group.between(means[0], means[1:])
    points, _, for_points = group.point_residual(means[0], belief.landmarks(tags), np.zeros(group.dim))
    for_pin = _motions(group, places, points)
    slope = np.hstack([for_pin, block_diag(np.eye(len(poses) * group.dof), *for_points)])
    return places, points, slope @ belief.covariance(keys) @ slope.T, for_pin


def _sway(covariance: Floats, for_pin: Floats, size: int) -> float:
    """The largest correlation between the pin and the first so many coordinates, given the rest."""
    free, dof = np.hstack([for_pin, np.eye(len(covariance), size)]), for_pin.shape[1]
    joint = np.linalg.inv(free.T @ np.linalg.solve(covariance, free))
    own, others = np.linalg.cholesky(joint[:dof, :dof]), np.linalg.cholesky(joint[dof:, dof:])
    return float(np.linalg.norm(np.linalg.solve(others, np.linalg.solve(own, joint[:dof, dof:]).T), 2))
