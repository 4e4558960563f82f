"""Finds the stretches of path that no tag spans, so that only other evidence can test their odometry.

Each is issued raw and by itself, and so is a stand within one, since a robot in a lift says that it stands.
So is a *halt*, in which only the gyro turns, since wheels that stick say that.
The judge can then do without a step of it, and lose no sighting (see `outliers.hypotheses.stretches`).

So is its *fringe*, along which only the last tag is in view. Odometry alone holds the heading there too, so
a loop through the gap bends it far, and a conditional would follow that only to the first order.

A long stand with one tag in view is as soft, so every closure there is promoted. If it has any it stays raw,
since a pin then cuts one small piece. A conditional would span the stand, and change with each force there.
"""

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.path.issued import Issued, among
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.sensors.screening.screening import spanned, spanning
from driftmap.engines.clustered.sensors.screening.stands import halted, runs_in, standing
from driftmap.model.arrays import Bools, Ints

TAGGED, BLIND, STANDING, FRINGE, HALTED = range(5)
_SHORT_FRINGE = 32  # Poses, which hardly bend.
_LONG_STAND = 128  # Steps. Turning on the spot takes fewer. See journal/stands.md.
_BRIDGED_M = 8.0  # A bend hides less than this from a forward camera.
_FIRST_LOOK = 32  # Poses.


def kinds(chain: Chain, issued: Issued, is_mapped: bool = False) -> Ints:
    """By pose. If it `is_mapped`, the map will test a short gap between two tags."""
    found = _by_gaps(chain, _BRIDGED_M * is_mapped)
    return np.where(found == TAGGED, FRINGE * _closed_stands(chain, issued), found)


def _by_gaps(chain: Chain, bridged_m: float) -> Ints:
    """A silence is no gap if one half as long comes between two sightings of a tag.

    With `bridged_m`, it is none only if it is shorter than that, and there are tags on both sides.
    """
    is_gap, places = ~spanned(chain), np.unique(chain.seen_from)
    if not is_gap.any():  # Or there are no steps.
        return np.full(len(chain.poses), TAGGED)
    usual = 0 if bridged_m else np.diff(places)[~is_gap[places[:-1]]].max(initial=0)
    is_short = np.zeros(len(chain.poses), np.bool_)
    for first, last in runs_in(is_gap):
        length_m = np.linalg.norm(chain.steps.values[first:last, : chain.group.dim], axis=1).sum()
        is_short[first : last + 1] = length_m < bridged_m
        is_between = places.min(initial=last) <= first and last <= places.max(initial=first)
        is_gap[first:last] = last - first > 2 * usual and not (is_short[first] and is_between)
    is_inside = np.append(True, is_gap) & np.append(is_gap, True)
    is_inside[[0, -1]] &= ~np.isin([0, len(is_gap)], places)
    blind = np.select([standing(chain), halted(chain)], [STANDING, HALTED], BLIND)
    return np.where(is_inside, np.append(blind[:1], blind), FRINGE * _fringes(chain, is_inside & ~is_short))


def _closed_stands(chain: Chain, issued: Issued) -> Bools:
    """The poses of long stands by one tag, as far as a second tag, if they have closures."""
    is_closed, is_stand = among(issued.hints, chain.poses), np.zeros(len(chain.poses), dtype=np.bool_)
    if not (is_closed.any() and len(chain.sightings)):
        return is_stand
    for first, stop in runs_in(spanning(chain) < 2):
        if stop - first > _LONG_STAND and is_closed[first : stop + 1].any():
            is_stand[first + (first > 0) : stop + 1] = standing(chain.part(first, stop)).sum() > _LONG_STAND
    return is_stand


def before_a_stand(chain: Chain, last: int) -> int:
    """That place, or an earlier one if the chain ends in a stand by one tag that may yet prove long."""
    held = np.flatnonzero(spanning(chain) > 1)
    end = int(held[-1]) + 1 if len(held) else last
    return end if last // 3 < end < last < len(chain.steps) and standing(chain)[last:].all() else last


def _fringes(chain: Chain, is_blind: Bools) -> Bools:
    is_fringe, seen_from = np.zeros_like(is_blind), chain.seen_from
    for first, stop in runs_in(~is_blind):
        rows = slice(*seen_from.searchsorted([first, stop]))
        places, tracks = seen_from[rows], chain.tracks[rows]
        if not (tracks != tracks[:1]).any():
            continue  # One tag makes no term in any case.
        second, last_but_one = places[tracks != tracks[0]][0], places[tracks != tracks[-1]][-1]
        is_fringe[first:second] = 0 < first < second - _SHORT_FRINGE
        is_fringe[last_but_one + 1 : stop] |= last_but_one + _SHORT_FRINGE < stop < len(is_blind)
    return is_fringe


def refuted_stands(store: Store, issued: Issued, first: int) -> list[tuple[int, int]]:
    """The end steps of a blind stand just before that pose, if tags have refuted the stand where it goes on.

    Nothing says how far its poses are from either side. Each is a seq, and the pose that it leads to.
    """
    (earliest, latest), reach = store.run_of(first), _FIRST_LOOK
    while len(issued.rejected) and first > earliest + 1:
        start = max(first - reach, earliest)
        chain, at = store.chain(start, min(first + _FIRST_LOOK, latest)), first - start
        stands, is_out = standing(chain), among(issued.rejected, chain.steps.seqs)
        goes_on = stands[:-1] & stands[1:] & ~np.isin(np.arange(1, len(stands)), chain.seen_from)
        runs = [(a, b) for a, b in runs_in(goes_on) if at - 2 <= b <= at - 1]
        if not runs:
            break
        a, b = runs[-1]
        if a or start == earliest:
            is_refuted = (is_out & stands)[max(a - 1, 0) : b + 2].any()
            return [(int(chain.steps.seqs[x]), start + x + 1) for x in (a, b) if is_refuted and not is_out[x]]
        reach *= 4
    return []
