"""Pins that their owner has placed from a log which ends before its shared path does.

Given the tags, the lost path would move the log's last pose by less than that pose's sigma, and no record
says which way. All else follows that pose. So the belief can work out how far every answer may be off.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from driftmap.engines.clustered.evidence.raw import Item, named_by
from driftmap.gaussian.factor import Claim, Key
from driftmap.gaussian.sway import Sway
from driftmap.model.arrays import Floats
from driftmap.outliers.belief import Belief

_PROMISED_M, _PROMISED_RAD = 0.01, 0.001
# Of the last pose's move. A robot says "settled" only if the promise holds for the first. Where no better pin
# may ever come, a closure is used if it holds for the second, since its loss would cost more than that move.
SIGMAS, SIGMAS_IF_LOST = 3.0, 1.5


def too_sharp(belief: Belief, items: Sequence[Item]) -> set[Item]:
    """The measurements between robots on such pins, if they would pass on too much of that move.

    A pin that ties raw path passes it on with or without them, so it doesn't count. A robot's own
    measurements are always in its answers.
    """
    if not (unsure := [x for x in items if x.unsure]):
        return set()
    tied = {(x.owner, pose) for x in items for pose, _ in x.ties}
    spans = {x: x.unsure for x in unsure if x.unsure and (x.owner, x.unsure[1]) not in tied}
    owners = _felt(belief, spans, SIGMAS_IF_LOST)
    felt = [((x.owner, first), (x.owner, last)) for x, (first, last) in spans.items() if x.owner in owners]
    return {
        item
        for item in (items if felt else ())
        if len(dict(poses := named_by([item]))) > 1
        and any(first <= pose <= last for pose in poses for first, last in felt)
    }


def unsurely_placed(belief: Belief, items: Sequence[Item], robot: int) -> set[int]:
    """The owners whose pins are in use, though that robot can't be sure of keeping the promise."""
    return _felt(belief, (x for x in items if x.unsure), SIGMAS, robot)


def _felt(belief: Belief, unsure: Iterable[Item], sigmas: float, by: int | None = None) -> set[int]:
    """The owners for which that move may be too large, as `feeling` has it."""
    cuts = defaultdict[int, list[list[Key]]](list)  # In raw pieces: the last pose, and what it is given.
    hung = defaultdict[int, dict[int, dict[Claim, Floats]]](dict)  # By the last pose.
    for item, claim in ((x, x.claims[0]) for x in unsure if x.claims[0] not in belief.waiting):
        assert claim.factor and item.unsure
        factor, owner = claim.factor, item.owner
        if item.window:
            hung[owner].setdefault(item.window[1], {})[claim] = np.reshape(
                item.with_end, (len(factor.root), -1)
            )
        else:
            row: list[Key] = [factor.anchor, *factor.poses, (owner, item.unsure[0] - 1), *factor.landmarks]
            cuts[owner] += in_one_frame(belief, [row])
    sways = {
        owner: belief.sway({}, feeling(owner, by), cuts[owner], hung[owner].values())
        for owner in {*cuts, *hung}
    }
    return {owner for owner, sway in sways.items() if breaks_promise(sway, sigmas)}


def feeling(owner: int, by: int | None) -> Callable[[int], bool]:
    """Whose poses count besides the tags: that robot's or else all, but never those of the pins' owner."""
    return lambda robot: robot != owner and by in (None, robot)


def in_one_frame(belief: Belief, rows: Iterable[Sequence[Key]]) -> list[list[Key]]:
    """Of each row whose first key is placed: the keys in the same frame."""
    placed = ((row, frame) for row in rows if (frame := belief.frame_of(row[0])))
    return [[key for key in row if belief.frame_of(key) == frame] for row, frame in placed]


def breaks_promise(sway: Sway, sigmas: float) -> bool:
    """Given what one sigma of a move by unknown path does to the answers."""
    return not (sigmas * sway.sigma_m < _PROMISED_M and sigmas * sway.sigma_rad < _PROMISED_RAD)
