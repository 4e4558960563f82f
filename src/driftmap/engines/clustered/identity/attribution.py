"""Which drive a raw closure or peer sighting means, if its peer's id has named several.

It has only an id and a pose number, and each drive may have such a pose. So each drive pins that pose, and
every belief tests the closure against all of them, in a solve that has no such closure. No clock is asked and
the owner has no say, so the verdict is a function of the evidence that is held.

A closure goes to the one drive that it fits, or fits far better, or that is left when the others refute it.
If all refute it, it is rejected. If the tests can't tell, it stays with the one drive that had pinned its
pose under that id. If two had, it stays out of the belief, and is listed as left out, unless it is too weak
to mislead. It then goes to the likelier, and so stays in use as their poses come and go.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import pairwise
from math import inf, log

import numpy as np

from driftmap.engines.clustered.evidence.evidence import Choice
from driftmap.engines.clustered.evidence.raw import Item, peers_pose
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.holdings import Holdings, Side
from driftmap.engines.clustered.wire.drives import Drives
from driftmap.engines.clustered.wire.sums import Account
from driftmap.gaussian import regular
from driftmap.gaussian.factor import Factor, PoseKey
from driftmap.gaussian.gate import gate
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints
from driftmap.model.ranges import numbers_in
from driftmap.outliers.belief import Belief

# Two drives in one tunnel may be this near. A test that can't see so much speaks for neither.
SEGMENTATION_M = 1.0
_DECISIVE = 2 * log(100)  # In a cost: the one reading is then a hundred times as likely as the other.


@dataclass
class _Reading:
    """A closure, taken as one to a pose that the belief holds."""

    factor: Factor
    fits: bool = False
    is_refuted: bool = False
    is_weak: bool = False  # The belief knows all that it measures better than it does.
    cost: float = inf  # Twice the negative logarithm of its likelihood, but for a constant.
    beside: list[Factor] = field(default_factory=list)  # Its owner's closures just before and after it.


class Attribution:
    def __init__(self, group: Group) -> None:
        self._group = group
        self._made: dict[tuple[Item, int], Item] = {}  # So that equal evidence is the same claims.

    def decided(
        self, contested: Sequence[Item], drives: Drives, choice: Choice, belief: Belief
    ) -> dict[Item, Item | None]:
        """What stands for each of those, if anything. The choice and its belief have none of them."""
        readings, rejected = _readings(self._group, contested, drives, belief), _rejected_in(choice)
        made, self._made, decided = self._made, {}, dict[Item, Item | None].fromkeys(contested)

        def agrees(reading: _Reading) -> bool:
            """With a closure beside it. That needs no common frame."""
            return any(_agree(self._group, other, reading.factor, belief) for other in reading.beside)

        for item in contested:
            peer, pose = _factor_of(item).poses[0]
            ids, found = drives.ids_for(peer, pose), readings[item]
            meant, is_appeal = _meant((peer, pose), found, drives, agrees), rejected.has_all(item.rows)
            if meant is not None and (found[meant].fits or not is_appeal):
                read = self._made[item, meant] = made.get((item, meant)) or _sent_to(item, meant)
                decided[item] = _on_appeal(read) if is_appeal else read
            elif not is_appeal and all(x in found and found[x].is_refuted for x in ids):
                rejection = item.account._replace(listed_rejected=item.account.ranges)
                decided[item] = replace(item, account=rejection, claims=())
        return decided


def contested_among(items: Iterable[Item], drives: Drives) -> list[Item]:
    if not (drives.moves or drives.unnamed):
        return []
    return [item for item in items if (named := peers_pose(item)) and drives.is_contested(*named)]


def _rejected_in(choice: Choice) -> Coverage:
    accounts = [choice.holdings.sums[name].account(side) for name, side in choice.sides]
    return Coverage.of_all([x.rejected for x in (*accounts, *(item.account for item in choice.items))])


def _on_appeal(item: Item) -> Item:
    """It covers nothing, since a sum has its seq as rejected: see `identity/appeals.py`."""
    return replace(
        Item.of(item.owner, None, Account.empty(), item.claims), new_peer=item.new_peer, is_appeal=True
    )


def overruled(choice: Choice, belief: Belief) -> Ints:
    """Rows of robot, first seq and last seq: the rejections that the belief has set aside."""
    appeals = (item.claims[0] for item in choice.items if item.is_appeal)
    used = (claim.name for claim in appeals if claim not in belief.rejected and claim not in belief.waiting)
    return np.array(sorted({(robot, seq, seq) for robot, _, seq, _ in used}), dtype=np.int64).reshape(-1, 3)


def redirected_in(holdings: Holdings, sides: Iterable[Side], items: Iterable[Item]) -> Ints:
    """As in `Evidence`, but in no order."""
    sums = holdings.sums
    items = [item for item in items if item.new_peer is not None]
    moved = [(item.account, item.new_peer) for item in items if item.shape]
    moved += [(sums[x].account(side), to) for x, side in sides if (to := sums[x].new_peer) is not None]
    rows = [(x.ranges[0, 0], seq, peer) for x, peer in moved for seq in numbers_in(x.ranges[:, 1:])]
    rows += [(item.owner, item.claims[0].name[2], item.new_peer) for item in items if not item.shape]
    return np.array(rows, dtype=np.int64).reshape(-1, 3)


def _meant(
    named: PoseKey, readings: Mapping[int, _Reading], drives: Drives, agrees: Callable[[_Reading], bool]
) -> int | None:
    """There is no reading for a drive whose pose is absent, or that has yet to get an id."""
    posted, has_unnamed = named[0], named[0] in drives.unnamed
    possible = [x for x in drives.ids_for(*named) if x not in readings or not readings[x].is_refuted]
    tested = [x for x in possible if x in readings]
    least = min((readings[x].cost for x in tested if readings[x].fits), default=inf)
    if len(fitting := [x for x in tested if readings[x].fits and readings[x].cost < least + _DECISIVE]) == 1:
        return fitting[0]
    if tested == possible and not (fitting or has_unnamed):
        # If all refute closures that agree, something else may be false. The belief will judge.
        left = tested if len(tested) == 1 else [x for x in tested or readings if agrees(readings[x])]
        if len(left) == 1:
            return left[0]
    rivals = {x for x in drives.pinners.get(named, ()) if x in (fitting or (None, *possible))}
    if not rivals:
        return posted if posted in (fitting or tested) else None
    if rivals == set(tested) and len(tested) == 1:
        return tested[0]
    is_harmless = bool(fitting) and all(readings[x].is_weak for x in fitting)
    return min(fitting, key=lambda x: readings[x].cost) if is_harmless else None


def _readings(
    group: Group, contested: Sequence[Item], drives: Drives, belief: Belief
) -> dict[Item, dict[int, _Reading]]:
    readings: dict[Item, dict[int, _Reading]] = {item: {} for item in contested}
    runs = defaultdict[object, dict[int, _Reading]](dict)  # By robots and frames, and then by seq.
    in_one_frame: list[_Reading] = []
    for item in contested:
        for factor in _alternatives(_factor_of(item), drives):
            drive, frames = factor.poses[0][0], (*map(belief.frame_of, _ends(factor)),)
            if None not in frames:
                reading = runs[item.owner, drive, frames].setdefault(item.rows[0][1], _Reading(factor))
                readings[item][drive] = reading
                in_one_frame += [reading] * (frames[0] == frames[1])
    for is_polar in {reading.factor.polar for reading in in_one_frame}:
        _test(group, [reading for reading in in_one_frame if reading.factor.polar == is_polar], belief)
    for run in runs.values():
        for one, other in pairwise(run[seq] for seq in sorted(run) if not run[seq].factor.polar):
            one.beside.append(other.factor)
            other.beside.append(one.factor)
    return readings


def _alternatives(factor: Factor, drives: Drives) -> Iterator[Factor]:
    peer, pose = factor.poses[0]
    return (replace(factor, poses=((drive, pose),)) for drive in drives.ids_for(peer, pose))


def _test(group: Group, readings: Sequence[_Reading], belief: Belief) -> None:
    """Gives each its verdict. They are of one kind, and each has both its poses in one frame."""
    factors = [reading.factor for reading in readings]
    ends = [*map(_ends, factors)]
    own, named = (belief.poses(keys) for keys in zip(*ends, strict=True))
    covariances = belief.covariances(ends)
    offsets = np.concatenate(group.pose_residual(own, named, group.between(own, named))[1:], 2)[
        :, : group.dim
    ]
    are_segmentation = np.linalg.eigvalsh(offsets @ covariances @ offsets.mT)[:, -1] <= SEGMENTATION_M**2
    if factors[0].polar:
        seen = np.vstack([factor.landmark_values for factor in factors])
        residuals, for_own, for_point = group.polar_residual(own, named[:, : group.dim], seen)
        slopes = np.concatenate([for_own, for_point @ group.along_frame_axes(named)[:, : group.dim]], 2)
    else:
        seen = np.vstack([factor.pose_values for factor in factors])
        residuals, for_own, for_named = group.pose_residual(own, named, seen)
        slopes = np.concatenate([for_own, for_named], 2)
    spreads = slopes @ covariances @ slopes.mT
    for reading, residual, spread, is_segmentation in zip(
        readings, residuals, spreads, are_segmentation, strict=True
    ):
        covariance = spread + _noise(reading.factor)
        reading.is_refuted = not _passes(residual, covariance, belief)
        reading.cost = _square(residual, covariance, belief) + np.linalg.slogdet(covariance)[1]
        root = reading.factor.root
        reading.is_weak = bool(np.linalg.eigvalsh(root @ spread @ root.T)[-1] < 1)
        reading.fits = bool(is_segmentation) and not reading.is_refuted


def _agree(group: Group, one: Factor, other: Factor, belief: Belief) -> bool:
    """Whether the other fits, once the first has placed the peer's path."""
    owns, nameds = zip(_ends(one), _ends(other), strict=True)
    (own, next_own), (named, next_named) = belief.poses(owns), belief.poses(nameds)
    onward = group.between(named, next_named)
    placed = group.compose(group.compose(own, one.pose_values[0]), onward)
    residual, for_next_own, for_placed = group.pose_residual(next_own, placed, other.pose_values[0])
    for_noise = for_placed @ group.adjoint(group.inverse(onward))
    for_owns = np.hstack([for_noise @ group.adjoint(group.inverse(one.pose_values[0])), for_next_own])
    for_nameds = np.hstack([-for_noise, for_placed])
    spread = (
        for_owns @ belief.covariance(owns) @ for_owns.T
        + for_nameds @ belief.covariance(nameds) @ for_nameds.T
        + for_noise @ _noise(one) @ for_noise.T
    )
    return _passes(residual, spread + _noise(other), belief)


def _passes(residual: Floats, covariance: Floats, belief: Belief) -> bool:
    return _square(residual, covariance, belief) <= gate(len(residual))


def _square(residual: Floats, covariance: Floats, belief: Belief) -> float:
    return float(residual @ regular.solve(covariance, residual) / belief.inflation)


def _noise(factor: Factor) -> Floats:
    return regular.inverse(factor.root.T @ factor.root)


def _ends(factor: Factor) -> tuple[PoseKey, PoseKey]:
    return factor.anchor, factor.poses[0]


def _factor_of(item: Item) -> Factor:
    assert item.claims[0].factor
    return item.claims[0].factor


def _sent_to(item: Item, drive: int) -> Item:
    peer, pose = (factor := _factor_of(item)).poses[0]
    claim = replace(item.claims[0], factor=replace(factor, poses=((drive, pose),)))
    return item if drive == peer else replace(item, claims=(claim,), new_peer=drive)
