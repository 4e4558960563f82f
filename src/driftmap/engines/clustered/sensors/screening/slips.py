"""Finds the steps that leap, and that the sightings across them refute.

With one tag in view, a slip fits as well as a move of that tag. But a tag doesn't move just as the wheels
seem to leap, and by just as much.
"""

from dataclasses import replace
from functools import cache

import numpy as np

from driftmap.engines.clustered.chain import spots
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.easing import suspect_fit
from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.path import stretches
from driftmap.engines.clustered.path.issued import Issued, among
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.sensors.screening.roughness import as_rough_as_shown
from driftmap.engines.clustered.sensors.screening.screening import (
    FALSE_ALARM,
    is_quiet,
    leaps,
    most_by_tags,
    spanned,
)
from driftmap.gaussian.gate import gate
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints

_NEIGHBOURS = 3  # Steps on each side, which say what the motion was.
_UNTESTED = 10  # Steps at a chain's end, or looks.
_CONTEXT = 150  # Poses on each side, by which a skid is tested again.
_MOST_SPIKES = 2  # Besides leaps. Each costs a fit.
_REFUTED = 1e-3  # The share of true steps that are lost, among those few that are odd.
_SPIN_ALARM, _FREED = 1e-9, 1e-4  # For each step; and the share of its root that a freed one keeps.
_CONFIRMED = 0.01  # The odds of a smooth step at which the one that was measured is believed.


def slips(fit: Fit, open_steps: Ints) -> Ints:
    """The places of those steps that are unlike the ones on both sides, and fit better if they are like them.

    None unless all is quiet then. A slip of a few centimetres passes the wide gate. But a long tail in the
    sightings doesn't come just at such a step, and by just as much.
    """
    chain, found = fit.chain, open_steps[:0]
    is_spike = np.zeros(len(chain.steps), dtype=np.bool_)
    is_spike[odd_steps(chain, open_steps)] = True
    is_leap, strains = leaps(chain), (fit.step_rows[:, :, -1] ** 2).sum(axis=1)
    if not len(odd := open_steps[(is_spike | is_leap)[open_steps]]):
        return found
    odd = odd[spanned(chain)[odd]]
    odd = odd[np.lexsort((-strains[odd], ~is_leap[odd]))][: _MOST_SPIKES + int(is_leap[odd].sum())]

    @cache
    def mended(*places: int) -> tuple[Fit, float]:
        fit = _mended(chain, np.array(places, dtype=np.int64))
        return fit, fit.eliminated(pinned=True).misfit

    def is_refuted(place: int, others: set[int]) -> bool:
        smooth, stated = (mended(*sorted(some))[1] for some in (others | {place}, others - {place}))
        # Where the motion changes, a smooth step may be just like the stated one, and is merely a freer one.
        most = gate(1, _REFUTED) if _stands_out(chain, place, others) else gate(chain.group.dof)
        return stated - smooth > most * max(smooth / max(chain.redundancy, 1), 1.0)

    false = set(odd[is_leap[odd]].tolist())
    for place in odd.tolist() * 2:  # One may hide another.
        false = false | {place} if is_refuted(place, false) else false - {place}
    return np.array(sorted(false)) if false and is_quiet(mended(*sorted(false))[0]) else found


def spins(fit: Fit, open_steps: Ints) -> Ints:
    """The places of a few of those steps, if one is too long or too short by far more than any other fault.

    Wheels may spin smoothly, by too little for the wide gate. But they do so along the path, which is one
    number to test, and every tag in view shows it. Those that would do nearly as well go too, and half the
    spin's length on each side, since a fit blames only the middle of a spin.
    """
    chain, dim, most = fit.chain, fit.chain.group.dim, gate(1, _SPIN_ALARM)
    ways = times(chain.steps.roots[:, :, :dim], chain.steps.values[:, :dim])
    ways /= (lengths := np.maximum(np.linalg.norm(ways, axis=1, keepdims=True), 1e-30))
    strains = np.einsum("ni,ni->n", ways, fit.step_rows[:, :, -1]) ** 2
    if not len(open_steps) or strains[place := int(open_steps[strains[open_steps].argmax()])] < strains.max():
        return open_steps[:0]
    if strains[place] * gate(1, 0.5) <= np.median(strains) * most / 2:
        return open_steps[:0]

    def misfit(roots: Floats) -> float:
        return (
            replace(fit, chain=replace(chain, steps=replace(chain.steps, roots=roots)))
            .eliminated(True)
            .misfit
        )

    def gain(at: int) -> float:
        roots = chain.steps.roots.copy()
        roots[at] = np.linalg.qr(
            roots[at] - (1 - _FREED) * np.outer(ways[at], ways[at] @ roots[at]), mode="r"
        )
        return (stated - misfit(roots)) / max(stated / max(chain.redundancy, 1), 1.0)

    stated = misfit(chain.steps.roots)
    tie = gate(dim, _REFUTED) * (_tags_across(chain, place) < 2)  # One tag that has moved fits just as well.
    if (best := gain(place)) < most or best < most_by_tags(fit) - tie:
        return open_steps[:0]
    near = open_steps[np.abs(open_steps - place) <= _NEIGHBOURS]
    near = near[[gain(at) > best - gate(1, _REFUTED) for at in near.tolist()]]
    more = min(int(np.ceil(best / strains[place] ** 0.5 / lengths[place, 0] / 2)), _NEIGHBOURS)
    return open_steps[(near[0] - more <= open_steps) & (open_steps <= near[-1] + more)]


def is_one_spin(fit: Fit, places: Ints) -> bool:
    """Whether two tags show those steps to be too long, and they are so alike that all may be to blame."""
    steps, dim = fit.chain.steps, fit.chain.group.dim
    said_m = np.linalg.norm(steps.values[places, :dim], axis=1)
    driven_m = np.linalg.norm(fit.poses[places + 1, :dim] - fit.poses[places, :dim], axis=1)
    are_alike = (np.ptp(said_m) * steps.roots[places[0], 0, 0]) ** 2 < gate(dim, FALSE_ALARM)
    return bool(are_alike and said_m.sum() > driven_m.sum()) and _is_checked(fit.chain, places)


def can_do_without(chain: Chain, places: Ints) -> bool:
    """Whether two tags span those steps, and place each pose between them. Or else the judge must decide."""
    looks = np.bincount(chain.seen_from, minlength=len(chain.poses))[places[1:]]
    return bool((looks > 1).all()) and _is_checked(chain, places)


def _is_checked(chain: Chain, places: Ints) -> bool:
    return _tags_across(chain, int(places[len(places) // 2])) > 1


def skids(chain: Chain, open_steps: Ints) -> Ints:
    """The place of one of a chain's last steps, among those, that jumps and that no sighting confirms.

    A few sightings can't refute a small slip, but those that come when the robot drives on may.
    """
    places = odd_steps(chain, open_steps[open_steps >= len(chain.steps) - _UNTESTED])[:1]
    if not len(places) or _tags_across(chain, int(places[0])) < 2:  # One could have moved.
        return places[:0]
    is_tested = np.ptp(chain.looks[chain.seen_from > places[0]]) >= _UNTESTED
    return places[:0] if is_tested else unconfirmed(chain, places)


def unconfirmed(chain: Chain, places: Ints) -> Ints:
    """Those of the steps in whose place a smooth one would fit the sightings about as well."""
    if not len(places):
        return places
    stated, *smooth = (
        _mended(chain, some).eliminated(True).misfit for some in (places[:0], *places[:, None])
    )
    return places[np.array(smooth) < stated + gate(chain.group.dim, _CONFIRMED)]


def refuted_skids(store: Store, issued: Issued, first: int) -> list[tuple[int, int]]:
    """The doubtful steps that jump just before the pose with that number, and that the path since refutes.

    Each is a seq, and the number of the pose that it leads to.
    """
    if not len(issued.doubtful):
        return []
    span = first - _CONTEXT, first + _CONTEXT
    start, chain = stretches.around(store, *span, first, lambda seqs: ~among(issued.rejected, seqs))
    places = np.flatnonzero(among(issued.doubtful, chain.steps.seqs) & issued.has(chain.steps.seqs))
    places = places[(places >= max(first - start - 2 * _UNTESTED, _NEIGHBOURS)) & (places < first - start)]
    if not len(places := _jumps(chain := as_rough_as_shown(chain), places)):
        return []
    chain = chain.keeping(~among(issued.rejected, chain.sightings.seqs) & ~spots.is_undirected(chain))
    if not len((chain := chain.keeping(~spots.is_unplaced(chain))).sightings):
        return []
    places = slips(suspect_fit(chain, pinned=True).fit, places)
    return [(int(chain.steps.seqs[place]), start + place + 1) for place in places.tolist()]


def odd_steps(chain: Chain, places: Ints) -> Ints:
    """Those of the steps that are far beyond both their neighbours, in length and in speed."""
    return _beyond_both(chain.evened(), places) if len(places := _beyond_both(chain, places)) else places


def _beyond_both(chain: Chain, places: Ints) -> Ints:
    """A change of speed is not."""
    last, places = len(chain.steps) - 1, places[places >= _NEIGHBOURS]
    three = np.column_stack([places, places - 1, np.where(places < last, places + 1, places - 2)])
    moves = chain.group.difference(chain.group.identity(), chain.steps.values[three])
    own, before, other = moves.swapaxes(0, 1)
    # The last has no step after it, so it may also go on as the two before it lead.
    usual = np.stack([before, other, np.where(places[:, None] < last, other, 2 * before - other)])
    gaps = (own - own.clip(usual.min(axis=0), usual.max(axis=0))) * np.einsum(
        "nii->ni", chain.steps.roots[places]
    )
    return places[(gaps**2).max(axis=1, initial=0.0) > gate(chain.group.dof, FALSE_ALARM)]


def _jumps(chain: Chain, places: Ints) -> Ints:
    """Those of the steps that are far unlike the few before, or that follow a sudden change among them."""
    return places[(_excess(chain, places, -1) ** 2).max(axis=1) > gate(chain.group.dof, FALSE_ALARM)]


def _excess(chain: Chain, places: Ints, way: int) -> Floats:
    """In sigmas, by axis: how far each step is from the next few that way, less how far apart those are."""
    group = chain.group
    if not len(places):
        return np.empty((0, group.dof))
    moves = group.difference(
        group.identity(), chain.steps.values[places[:, None] + way * np.arange(_NEIGHBOURS + 1)]
    )
    jumps = np.abs(moves[:, 0] - moves[:, 1:].mean(axis=1)) - np.ptp(moves[:, 1:], axis=1)
    return jumps * np.abs(np.einsum("nii->ni", chain.steps.roots[places]))


def _tags_across(chain: Chain, place: int) -> int:
    is_after = chain.seen_from > place
    return len(np.intersect1d(chain.tracks[is_after], chain.tracks[~is_after]))


def _smooth(chain: Chain, place: int, odd: Ints) -> tuple[Floats, Floats]:
    """The mean of that step's neighbours, but for the odd ones, and its sigmas by how alike they are."""
    group, steps = chain.group, chain.steps
    near = np.arange(max(place - _NEIGHBOURS, 0), min(place + _NEIGHBOURS + 1, len(steps)))
    moves = group.difference(group.identity(), steps.values[near[~np.isin(near, odd)]])
    return group.exp(moves.mean(axis=0)), np.hypot(np.ptp(moves, axis=0), 1 / np.diag(steps.roots[place]))


def _stands_out(chain: Chain, place: int, others: set[int]) -> bool:
    """Whether that step is further from its neighbours' mean than a smooth one typically is."""
    smooth, sigmas = _smooth(chain, place, np.array([place, *others]))
    gaps = (chain.group.log(chain.steps.values[place]) - chain.group.log(smooth)) / sigmas
    return bool(gaps @ gaps > chain.group.dof)


def _mended(chain: Chain, places: Ints) -> Fit:
    """The best fit if each of those steps was smooth."""
    values, roots = chain.steps.values.copy(), chain.steps.roots.copy()
    for place in places.tolist():
        values[place], sigmas = _smooth(chain, place, places)
        roots[place] = np.diag(1 / sigmas)
    mended = replace(chain, steps=replace(chain.steps, values=values, roots=roots))
    return Fit.reckoned(mended).settled(pinned=True).fit
