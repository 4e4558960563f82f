"""Conditionals for pins that only another segmentation of a path has, where that ends too soon to be exact.

The path beyond its end would move such a pin, by less than the pin's sigma given the landmarks, and no record
says which way. Nor is it chained to the pins of the segmentation that is in use. But a closure is mostly far
looser than that sigma. So it is used where nothing that a robot answers would feel the difference.
"""

from collections.abc import Sequence, Set
from math import inf
from operator import add

from driftmap.engines.clustered.evidence.hanging import meets
from driftmap.engines.clustered.evidence.raw import FADED, Item, conditional_in, early_authors_in, is_path
from driftmap.engines.clustered.recovery.unsure_pins import (
    SIGMAS,
    SIGMAS_IF_LOST,
    breaks_promise,
    feeling,
    in_one_frame,
)
from driftmap.gaussian.factor import Claim, Key, Kind, PoseKey
from driftmap.gaussian.sway import Sway
from driftmap.outliers.belief import Belief

_MOST_SHARE = 0.05  # Of a variance, that may be missed: what rounding leaves of every answer's margin.
_LOOSER = 4  # The last pose of a path may have so many times the sigma of one before it.
_NEAR = 1 / 3  # Of the way in which a correlation fades to a thousandth. Beyond that it is under a tenth.


def rough_pins(items: Sequence[Item], absent: Set[PoseKey], brought: Set[PoseKey]) -> list[Item]:
    """For each absent pose, and for the pins that it is given, the conditional that looks furthest ahead."""
    stated = [(factor, item) for item in items if (factor := conditional_in(item))]
    best: dict[PoseKey, tuple[tuple[PoseKey, ...], Item]] = {}
    for factor, item in sorted(stated, key=lambda x: (x[0].anchor, (x[1].window or ())[::-1], x[1].needs)):
        if factor.anchor not in brought and all(x in brought or x in best for x in factor.poses):
            best[factor.anchor] = factor.poses, item
    wanted = set(absent)
    for pin in reversed(best):
        wanted.update(best[pin][0] if pin in wanted else ())
    return [item for pin, (_, item) in best.items() if pin in wanted]


def early_pins(rough: Sequence[Item], taken: Sequence[Item], live: Sequence[Item]) -> set[Item]:
    """The live ones that are rough only because their own life's next conditional has yet to come.

    Until it does, its older version reaches back over them. They had better wait: one that is used now could
    turn out too rough with the next record, and its closures would then leave the belief again.
    """
    if not (new := set(rough).intersection(live) if rough else set()):
        return set()
    exact = ((item, conditional_in(item)) for item in set(taken).difference(rough))
    spans = [(x.author, x.window[0], factor.anchor[1]) for x, factor in exact if factor and x.window]
    used = early_authors_in(live)
    pins = ((x, factor.anchor[1]) for x in new if x.author not in used and (factor := conditional_in(x)))
    return {x for x, pin in pins for author, start, end in spans if author == x.author and start < pin < end}


def too_rough(belief: Belief, rough: Sequence[Item], items: Sequence[Item], retold: Set[int]) -> set[int]:
    """The owners whose rough pins have too much of a say in the tags, or in other robots' poses.

    Several lives of the `retold` owners have shared path, so their exact pins may never come.
    """
    owners = set()
    for owner in {item.owner for item in rough}:
        felt = _felt(belief, rough, items, owner, owner in retold)
        if (
            breaks_promise(felt, SIGMAS_IF_LOST if owner in retold else SIGMAS)
            or not felt.share < _MOST_SHARE
        ):
            owners.add(owner)
    return owners


def roughly_placed(
    belief: Belief, rough: Sequence[Item], items: Sequence[Item], retold: Set[int], robot: int
) -> set[int]:
    """The owners whose rough pins are in use, though that robot can't be sure of keeping the promise."""
    return {x for x in retold if breaks_promise(_felt(belief, rough, items, x, True, robot), SIGMAS)}


def _felt(
    belief: Belief,
    rough: Sequence[Item],
    items: Sequence[Item],
    owner: int,
    is_retold: bool,
    by: int | None = None,
) -> Sway:
    """What one sigma of the missing path does through that owner's rough pins, as `feeling` has it.

    A rough pin errs together with the pins near it, though the belief takes the two for independent. Nor does
    a closure that pulls at it move those, and whatever hangs from them; nor the tags further on.
    """
    some, robots = [item for item in rough if item.owner == owner], feeling(owner, by)
    sway = belief.sway({item.claims[0]: 0.5**item.fading for item in some}, robots)
    beside, ends = _beside(some, [item for item in items if item.owner == owner])
    near = belief.sway(dict.fromkeys(beside, 1.0), robots, in_one_frame(belief, ends))
    whole = belief.sway({item.claims[0]: 1.0 for item in some}, robots)
    short = {x.claims[0]: 0.5**x.fading for x in some if not is_retold or _is_cut_short(x, items)}
    drag = belief.drag(
        {x: (min(_LOOSER * part, 1.0), part * whole.strain) for x, part in short.items()}, robots
    )
    missed = (  # A drag is mostly known, so it counts as several sigmas.
        near.sigma_m * whole.strain + drag.sigma_m / SIGMAS,
        near.sigma_rad * whole.strain + drag.sigma_rad / SIGMAS,
        2 * (whole.share * near.share) ** 0.5,
    )
    # The path that is missed would only narrow the pin's own share of a variance.
    return Sway(*map(add, sway._replace(share=0.0), missed))


def _is_cut_short(rough: Item, items: Sequence[Item]) -> bool:
    """Whether summed path may lead on from that pin to tags which it isn't given."""
    if rough.outdated_by is None:
        factor = conditional_in(rough)
        return not (factor and factor.poses and rough.fading == FADED)
    way_on = [(rough.owner, rough.outdated_by[0], rough.outdated_by[0])]
    return not any(is_path(x) and meets(x.account, way_on) for x in items if x.owner == rough.owner)


def _beside(rough: Sequence[Item], items: Sequence[Item]) -> tuple[set[Claim], list[list[Key]]]:
    """The other conditionals near those pins, that they aren't given.

    And the ends of the raw pieces that have one inside, each with its piece's tags.
    """
    hung = {factor.anchor[1]: (factor, item) for item in items if (factor := conditional_in(item))}
    reach = max(abs(end - pin) for pin, (_, item) in hung.items() for end in item.window or ())
    pieces = [x.factor for item in items for x in item.claims if x.kind is Kind.PIECE and x.factor]
    beside, ends = set[Claim](), dict[PoseKey, list[Key]]()
    for pin in (pin for pin, (_, item) in hung.items() if item in rough):
        for piece in (x for x in pieces if x.poses and x.anchor[1] < pin < x.poses[0][1]):
            ends |= {end: [end, *piece.landmarks] for end in (piece.anchor, *piece.poses)}
        opened = min((x for x, (_, y) in hung.items() if y.window and pin < x == y.window[0]), default=inf)
        near, given = {x for x in hung if abs(x - pin) < _NEAR * reach and x < opened}, pin
        while given in hung and hung[given][0].poses:
            near.discard(given := hung[given][0].poses[0][1])
        beside.update(hung[x][1].claims[0] for x in near if hung[x][1] not in rough)
    return beside, [*ends.values()]
