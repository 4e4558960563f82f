"""Finds what is false in a chain, with nothing but the robot's own track to go on.

A Gaussian message can't be made robust afterwards, so this comes before a piece is made. It is data
snooping: of the things that can be wrong (a sighting, a step, a stretch, or a tag that has moved), it takes
the one whose release lowers the χ² most, for as long as that passes the gate.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import cache
from operator import itemgetter

import numpy as np

from driftmap.engines.clustered.chain import kernels, spots
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.easing import suspect_fit
from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.chain.sensitivity import Sensitivity
from driftmap.engines.clustered.chain.steering import steered
from driftmap.engines.clustered.path.issued import NONE
from driftmap.engines.clustered.sensors.screening.held import held_sightings
from driftmap.engines.clustered.sensors.screening.outages import between_outages, outage, released
from driftmap.engines.clustered.sensors.screening.stands import runs_in, standing
from driftmap.gaussian import regular
from driftmap.gaussian.calibration import LAG, WHEELS, likely_errors
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Bools, Floats, Ints

FALSE_ALARM = 1e-20  # Real sensors have long tails, and a misread tag is metres off, so the gate is wide.
_LONE_ALARM = 1e-11  # For one sighting, whose loss costs little. It may be of another tag close by.
MOVE_ALARM, _USUAL = 1e-9, 0.02  # For a slight move; and the chance of a sound track's best cut.
SHORTEST_TRACK = 3  # The fewest sightings that vouch for each other.
_AMBIGUITY = 1e-3  # The odds against an explanation at which it no longer rivals the best.
_FEW_RIVALS = 8  # Of more steps than this, none is likelier to be false than a tag is to have moved.
_MOST_SUSPECTS = 12  # Tracks. Most pieces have no more.
_LEAP, _LEAP_STEPS = 3.0, 10  # How many times further from the mean of so many steps than any of those is.
_LEAST_LEAP_M = 0.25
_RELEASED = 1e-3  # The root of the information that a released step keeps.
_LEAST_PART = 20  # The longest track over the shortest part of one that can have moved.
STEADY_ROWS = 12  # A twin has more than one in so many of its id's sightings. Misreadings are rarer.
_MOST_STRETCH = 0.3  # Of steps against sightings. Beyond it the wheels spin or stand.
OTHER_SPOT_M = 1.0  # Far more than odometry drifts while a tag is in view.


@dataclass(frozen=True)
class Findings:
    """It stops at the first step or tag that is at fault, since that ends the chain."""

    false: Ints = field(default_factory=NONE.copy)  # The seqs of sightings.
    steps: Ints = field(default_factory=NONE.copy)  # Places of steps, of which one is false.
    is_sure: bool = False  # They all are, and nothing else would explain the sightings.
    moved: int | None = None  # The place from which a tag is first seen somewhere else.
    restless: Ints = field(
        default_factory=NONE.copy
    )  # The seqs of a track that no one or two places explain.


def repeats(chain: Chain) -> Bools:
    """The sightings that are copies of an earlier one, or that a detector has held."""
    seen, copies = chain.sightings, np.zeros(len(chain.sightings), dtype=np.bool_)
    ranges = np.sort(seen.values[:, 0])
    if (ranges[1:] == ranges[:-1]).any():
        columns = seen.poses, seen.landmarks, seen.polar, *seen.values.T, *seen.roots.reshape(len(seen), -1).T
        order = np.lexsort(columns)
        copies[order[1:]] = np.all([column[order[1:]] == column[order[:-1]] for column in columns], axis=0)
    return copies | held_sightings(chain)


def glimpses(chain: Chain) -> Bools:
    """The sightings in tracks that are too short to vouch for themselves."""
    return (chain.track_lengths < SHORTEST_TRACK)[chain.tracks] & ~chain.sightings.trusted


def leaps(chain: Chain) -> Bools:
    """The steps that are far unlike those around them, in length and in speed, as when a wheel spins."""
    found = _leaps(chain)
    return found & _leaps(chain.evened()) if found.any() else found


def _leaps(chain: Chain) -> Bools:
    dim, count = chain.group.dim, len(chain.steps)
    moves, at = chain.steps.values[:, :dim], np.arange(count)[:, None]
    if count <= _LEAP_STEPS or np.linalg.norm(np.ptp(moves, axis=0)) < _LEAST_LEAP_M:
        return np.zeros(count, dtype=np.bool_)
    around = np.clip(at - _LEAP_STEPS // 2, 0, count - 1 - _LEAP_STEPS) + np.arange(_LEAP_STEPS)
    others = moves[around + (around >= at)]
    # One of those may be a leap too.
    order = np.linalg.norm(others - np.median(others, axis=1)[:, None], axis=2).argsort(axis=1)
    others = np.take_along_axis(others, order[:, :-1, None], axis=1)
    usual = others.mean(axis=1)
    spread = np.linalg.norm(others - usual[:, None], axis=2).max(axis=1)
    sigmas = 1 / np.abs(np.einsum("nii->ni", chain.steps.roots))[:, :dim].min(axis=1)
    most = np.maximum(_LEAP * spread, _LEAST_LEAP_M) + gate(dim, FALSE_ALARM) ** 0.5 * sigmas
    return np.linalg.norm(moves - usual, axis=1) > most


def spanned(chain: Chain) -> Bools:
    """The steps with a tag that is seen both before and after."""
    return spanning(chain) > 0


def spanning(chain: Chain) -> Ints:
    """By step: how many such tags there are."""
    firsts, lasts = (np.full(len(chain.landmarks), end) for end in (len(chain.steps), 0))
    np.minimum.at(firsts, chain.tracks, chain.seen_from)
    np.maximum.at(lasts, chain.tracks, chain.seen_from)
    places = np.arange(len(chain.steps))[:, None]
    return np.count_nonzero((firsts <= places) & (places < lasts), axis=1)


def twinned(chain: Chain) -> Bools:
    """The sightings of any tag that keeps leaving a spot and coming back, as twins do that are both in view.

    A fit would lie between the two, and make every sighting look noisy. Which is the real one takes the map.
    """
    out = np.zeros(len(chain.sightings), dtype=np.bool_)
    for rows, spots_seen, visits in _jumping(chain):
        out[rows] = len(spots_seen) > 2 and _is_two_spots(spots_seen, visits)
    return out


def in_one_place(chain: Chain, place: int) -> Chain:
    """With each tag that it sees at several spots kept only at the one that is seen nearest to that place.

    Screening looks only so far back, so path that is summed may pass both of two twins.
    """
    out = np.zeros(len(chain.sightings), dtype=np.bool_)
    for rows, _, visits in _jumping(chain):
        out[rows] = visits != visits[np.abs(chain.seen_from[rows] - place).argmin()]
    if not out.any():
        return chain
    # Tags also jump where a gyro has drifted. Then a second place for each explains no more than its bias.
    tracks = np.where(out, -1 - chain.tracks, chain.tracks)
    apart, parted, scale = _fitted(replace(chain, sightings=replace(chain.sightings, landmarks=tracks)))
    fit, misfit, _ = _fitted(chain)
    most = scale * gate(chain.group.dim * len(np.unique(tracks[out])), _AMBIGUITY)
    if is_quiet(fit) or abs(misfit - parted) < most:
        return chain
    gain = misfit - _errors(fit)[1] - parted + _errors(apart)[1]
    return chain if abs(gain) < most else chain.keeping(~out)


def _errors(fit: Fit) -> tuple[Floats, float, bool]:
    """The likeliest errors of calibration, the χ² that they explain, and whether a likely lag is clear."""
    moments = Sensitivity(fit).giving(fit.eliminated(pinned=True)).moments
    likely, most = likely_errors(fit.chain.group), gate(1, _AMBIGUITY)
    covariance = regular.inverse(moments[:-1, :-1] + np.diag(likely**-2))
    errors = -covariance @ moments[-1, :-1]
    is_late = most * covariance[LAG, LAG] < errors[LAG] ** 2 < most * likely[LAG] ** 2
    return errors, float(-moments[-1, :-1] @ errors), bool(is_late)


def _jumping(chain: Chain) -> Iterator[tuple[Ints, Floats, Ints]]:
    """For each track that jumps: its rows, the spot of each visit between jumps, and each row's visit."""
    points, variances = chain.sighted(steered(chain), np.arange(len(chain.sightings)))
    most = gate(chain.group.dim, FALSE_ALARM)
    for rows in batches(chain.tracks):
        gaps = np.diff(points[rows], axis=0)
        reach = np.maximum(OTHER_SPOT_M**2, most * (variances[rows[1:]] + variances[rows[:-1]]))
        visits = np.append(0, np.cumsum(np.einsum("ni,ni->n", gaps, gaps) > reach))
        if visits[-1]:
            yield rows, points[rows[np.unique(visits, return_index=True)[1]]], visits


def _strays(chain: Chain) -> Bools:
    """The lone sightings that odometry puts far from the rest of a track. A fit may bend to hide them."""
    out = np.zeros(len(chain.sightings), dtype=np.bool_)
    for rows, _, visits in _jumping(chain):
        sizes = np.bincount(visits)
        out[rows] = (sizes[visits] == 1) & (sizes.max() >= SHORTEST_TRACK)
    return out


def _is_two_spots(spots: Floats, visits: Ints) -> bool:
    """Whether two spots are visited by turns, each steadily enough to be a track. `visits` is by sighting."""
    near = np.linalg.norm(spots[:, None] - spots, axis=2) < OTHER_SPOT_M
    spot, is_steady = near.argmax(axis=1)[visits], np.zeros(len(visits), dtype=np.bool_)
    for rows in batches(spot):
        reached = rows.searchsorted(rows + STEADY_ROWS) - np.arange(len(rows))
        is_steady[rows] = reached.max() >= SHORTEST_TRACK and len(rows) * STEADY_ROWS > rows[-1] - rows[0]
    return bool(np.count_nonzero(np.diff(spot[is_steady])) > 1)


def is_quiet(fit: Fit) -> bool:
    """Whether the residuals of a settled fit leave no room for a fault. A step hides most of its own."""
    most = gate(fit.chain.group.dim, FALSE_ALARM)
    seen, steps = _misfits(fit.sighting_rows).max(initial=0.0), _misfits(fit.step_rows).max(initial=0.0)
    return bool(seen < most / 3 and steps < most / 40 and _shifts(fit).max(initial=0.0) < most / 3)


def most_by_tags(fit: Fit) -> float:
    """About the most χ² that one false sighting or one moved tag would explain."""
    return float(max(_misfits(fit.sighting_rows).max(initial=0.0), _shifts(fit).max(initial=0.0)))


def snooped(chain: Chain, open_steps: Bools, open_sightings: Bools) -> Findings:
    """Only the measurements that are open can be blamed.

    Every explanation has one fault of odometry. So the first of several is judged without the rest, or else
    the likeliest would be one long outage, with all the true steps between them.
    """
    for last in between_outages(chain, open_steps).tolist():
        found = _snooped(chain.part(0, last), open_steps[:last], open_sightings[chain.seen_from <= last])
        if len(found.steps):
            return found
    return _snooped(chain, open_steps, open_sightings)


def _snooped(chain: Chain, open_steps: Bools, open_sightings: Bools) -> Findings:
    chain, open_sightings = as_positions(chain), open_sightings & ~chain.sightings.trusted
    false, is_calibrated = NONE, False
    while True:
        fit, misfit, _ = _fitted(chain)
        if is_quiet(fit):
            return Findings(false)
        misfits = np.nan_to_num(_misfits(fit.sighting_rows), nan=np.inf) * open_sightings
        worst = misfits == misfits.max(initial=0.0)
        lots = [worst & open_sightings, *filter(np.any, [_strays(chain) & open_sightings])]
        fits = ((lot, *_fitted(chain.keeping(~lot))) for lot in lots)
        worst, without, rest, scale = min(fits, key=itemgetter(2))
        tag, moved, tag_scale = min([_by_tag(fit), *_by_jumps(chain)], key=itemgetter(0))
        step, steps, step_scale = _by_step(fit, open_steps, moved)
        if step < tag + _margin(chain):
            tag, moved, tag_scale = min((tag, moved, tag_scale), _by_gap(fit, steps), key=itemgetter(0))
        least = min(rest, step, tag)
        stretch, places = _by_stretch(fit, open_steps, misfit, least) if least < rest else (np.inf, NONE)
        if not is_calibrated and (calibrated := _calibrated(fit, min(least, stretch))):
            chain, is_calibrated = calibrated, True
            continue
        if len(places):
            return Findings(false, places, is_sure=True)
        most, margin = gate(chain.group.dof, FALSE_ALARM) * min(scale, step_scale, tag_scale), _margin(chain)
        if not misfit - min(rest, step, tag) > most:
            if not misfit - rest > gate(chain.group.dim, _LONE_ALARM) * scale:
                return Findings(false)
            step = tag = np.inf
        is_step = step < tag - margin or (step < tag + margin and len(steps) <= _FEW_RIVALS)
        if rest <= tag + margin and (rest < step - margin or (rest < step + margin and not is_step)):
            # A gross one bends the fit, so that true ones fit badly too until it has gone.
            out = open_sightings & (worst | (misfits > max(most, misfits.max() / 4)))
            out[~worst] &= ~(_misfits(without.sighting_rows) <= most)
            if not out.any():
                return Findings(false)
            false = np.append(false, chain.sightings.seqs[out])
            chain, open_sightings = chain.keeping(~out), open_sightings[~out]
        elif len(seqs := _restless(fit, min(step, tag))):
            return Findings(false, restless=seqs)
        elif is_step:
            # The steps before it may be as much to blame, but issued.
            is_alone = len(steps) == 1 and (
                not steps[0] or open_steps[steps[0] - 1] or steps[0] in chain.seen_from
            )
            return Findings(false, steps, bool(is_alone and step < min(tag, rest) - margin))
        else:
            return Findings(false, moved=moved)


def _by_stretch(fit: Fit, open_steps: Bools, misfit: float, least: float) -> tuple[float, Ints]:
    """The χ² with a stretch of steps released, and their places, if no one step or tag leaves as little.

    One tag on a vehicle fits as well, but wouldn't set off just as the odometry changes. Nor is it a stretch
    if only its two ends are at fault. It ends by the last look, since nothing would place the poses beyond.
    """
    chain = fit.chain
    open_steps = open_steps & (np.arange(len(open_steps)) < chain.seen_from.max(initial=0))
    if not (found := outage(chain, open_steps, lambda other: _fitted(other)[1:])):
        return np.inf, NONE
    (first, last), scale = found.places[[0, -1]].tolist(), _fitted(released(chain, found.places))[2]
    most = min(least - scale * _margin(chain), misfit - scale * gate(chain.group.dof, FALSE_ALARM))
    if not found.misfit - scale * found.credit < most:
        return np.inf, NONE
    inner = chain.part(first + 1, last)
    is_sound_within = last - first > _FEW_RIVALS and spanned(inner).all() and is_quiet(_fitted(inner)[0])
    is_tag = not found.credit and len(_restless(fit, least))
    if is_sound_within or is_tag:
        return np.inf, NONE
    return found.misfit, _with_its_stand(chain, open_steps, first, last)


def _with_its_stand(chain: Chain, open_steps: Bools, first: int, last: int) -> Ints:
    """Those false steps, and as much of a stand that they begin or end in as only one tag spans.

    That tag would look the same if the robot had turned about it, so it can't say when odometry died.
    """
    stands = standing(chain)
    is_unconfirmed = stands & open_steps & (spanning(chain) == 1)
    is_unconfirmed[[first, last]] = stands[[first, last]]
    ends = [(a, b - 1) for a, b in runs_in(is_unconfirmed) if a <= last and first < b]
    return np.arange(np.min(ends, initial=first), np.max(ends, initial=last) + 1, dtype=np.int64)


def _calibrated(fit: Fit, least: float) -> Chain | None:
    """With its sensors' errors taken out, if that leaves less χ² than the least that any one fault does.

    A late camera wins a tie. A step is hardly false just where the motion changes, and by just that change.
    """
    errors, _, is_late = _errors(fit)
    if not abs(errors[WHEELS]) < _MOST_STRETCH:
        return None
    chain = Sensitivity(fit).corrected(errors)
    return chain if _fitted(chain)[1] < least + _margin(chain) * (2 if is_late else -1) else None


def without_errors(fit: Fit) -> Fit:
    """With its sensors' errors taken out, if it shows any."""
    errors, gain, is_late = _errors(fit)
    if not (is_late or gain > gate(len(errors), _AMBIGUITY)):
        return fit
    return replace(fit, chain=Sensitivity(fit).corrected(errors)).settled(pinned=True).fit


def _restless(whole: Fit, least: float) -> Ints:
    """The track without which all is quiet, if one released step or parted track leaves that χ² too large.

    Otherwise a tag on a vehicle, or a stuck reading, would have the path cut at every pose.
    """
    chain, dim, found = whole.chain, whole.chain.group.dim, []
    if least < gate(max(chain.redundancy, 1), FALSE_ALARM):
        return NONE
    for track in _suspects(whole, np.arange(len(chain.landmarks))):
        fit, misfit, scale = _fitted(chain.keeping(chain.tracks != track))
        if is_quiet(fit) and least - misfit > scale * gate(
            dim * int(chain.track_lengths[track]), FALSE_ALARM
        ):
            found.append((misfit, track))
    return chain.sightings.seqs[chain.tracks == min(found)[1]] if found else NONE


def _suspects(fit: Fit, tracks: Ints) -> list[int]:
    """Those that are worth a fit each. One track among very many can't bend the fit enough to hide in it."""
    misfits = np.bincount(fit.chain.tracks, np.nan_to_num(_misfits(fit.sighting_rows), nan=np.inf))
    return sorted(tracks[np.argsort(-misfits[tracks], kind="stable")[:_MOST_SUSPECTS]].tolist())


def _margin(chain: Chain) -> float:
    return gate(chain.group.dim, _AMBIGUITY)


def _misfits(rows: Floats) -> Floats:
    return np.einsum("ni,ni->n", rows[..., -1], rows[..., -1])


def _shifts(fit: Fit) -> Floats:
    """A part of a track that is far shorter than whole ones are is only some false sightings."""
    chain = fit.chain
    shortest = max(SHORTEST_TRACK, int(chain.track_lengths.max(initial=0)) // _LEAST_PART)
    return kernels.shifts(fit.sighting_rows, chain.tracks, chain.track_lengths, shortest)


def _fitted(chain: Chain) -> tuple[Fit, float, float]:
    """The fit, its χ², and how many times larger than stated the typical sighting's variance looks."""
    fit = suspect_fit(chain, pinned=True).fit
    misfits = np.nan_to_num(_misfits(fit.sighting_rows), nan=np.inf)
    scale = float(np.median(misfits)) / gate(chain.group.dim, 0.5) if len(misfits) else 1.0
    return (
        fit,
        float(misfits.sum() + np.nan_to_num(_misfits(fit.step_rows), nan=np.inf).sum()),
        max(scale, 1.0),
    )


def _by_step(fit: Fit, open_steps: Bools, jump: int | None) -> tuple[float, Ints, float]:
    """The least χ² with one step released, the steps that come near it, and the scale of the noise then.

    A slip need not be the most strained step, so the one at which a tag seems to `jump` is tried too.
    """
    chain, strained = fit.chain, np.argsort(-_misfits(fit.step_rows) * open_steps)

    @cache
    def without(place: int) -> tuple[float, float]:
        if not (0 <= place < len(open_steps) and open_steps[place]):
            return np.inf, np.inf
        roots = chain.steps.roots.copy()
        roots[place] = _RELEASED * np.eye(chain.group.dof)
        return _fitted(replace(chain, steps=replace(chain.steps, roots=roots)))[1:]

    best = min([*strained[:3].tolist(), *([jump - 1] if jump else [])], key=without, default=0)
    while (better := min(best, best - 1, best + 1, key=without)) != best:
        best = better
    least, scale = without(best)
    if not _fitted_less(fit, least):
        return least, np.array([best]), scale
    limit = least + _margin(chain) * scale
    first, last = (_reach(best, way, lambda place: without(place)[0] < limit) for way in (-1, 1))
    return least, np.arange(first, last + 1), scale


def _fitted_less(fit: Fit, least: float) -> bool:
    """Whether that χ² is so far below the fit's that its rivals are worth a look."""
    misfit = _misfits(fit.sighting_rows).sum() + _misfits(fit.step_rows).sum()
    return not misfit - least < gate(fit.chain.group.dof, FALSE_ALARM)


def _reach(start: int, way: int, holds: Callable[[int], bool]) -> int:
    """The farthest place that way up to which it holds. The stride doubles, and then halves."""
    place, stride, is_growing = start, 1, True
    while stride:
        if holds(place + way * stride):
            place += way * stride
        else:
            is_growing = False
        stride = stride * 2 if is_growing else stride // 2
    return place


def gain_by_a_move(fit: Fit) -> float:
    """How far the χ² of a settled fit falls if one tag has moved, at the noise that is left."""
    misfit, moved, scale = _by_tag(fit)
    return 0.0 if moved is None else (fit.eliminated(pinned=True).misfit - misfit) / scale


def slight_move(fit: Fit) -> int | None:
    """The place from which a tag is elsewhere, by the gate that the judge would apply to lone sightings.

    Snooping allows for longer tails. But in a term the two places are one for good, whatever else comes.
    """
    dim, shifts = fit.chain.group.dim, np.nan_to_num(_shifts(fit))
    if shifts.max(initial=0.0) < _margin(fit.chain):
        return None
    usual = [most for rows in batches(fit.chain.tracks) if 0 < (most := shifts[rows].max()) < shifts.max()]
    most = gate(dim, MOVE_ALARM) * max(float(np.median(usual or [0.0])) / gate(dim, _USUAL), 1.0)
    if gain_by_a_move(fit) < most or gain_by_a_move(without_errors(fit)) < most:
        return None
    return int(fit.chain.seen_from[shifts.argmax()])


def _by_tag(fit: Fit) -> tuple[float, int | None, float]:
    """The χ² with one track parted in two, where its second part starts, and the scale of the noise then."""
    chain, shifts = fit.chain, np.nan_to_num(_shifts(fit))
    if not shifts.any():
        return np.inf, None, np.inf
    return _parted(chain, int(shifts.argmax()))


def _by_jumps(chain: Chain) -> Iterator[tuple[float, int, float]]:
    """The same for each track that jumps once by odometry, which no bent fit can hide."""
    return (
        _parted(chain, int(rows[visits.argmax()])) for rows, _, visits in _jumping(chain) if visits[-1] == 1
    )


def _by_gap(fit: Fit, steps: Ints) -> tuple[float, int | None, float]:
    """The same for the best of the tracks that have sightings on both sides of those steps, however few.

    A twin's track may bend a fit so far that no residual points at it, and a step takes the blame.
    """
    chain, is_after = fit.chain, fit.chain.seen_from > steps[0]
    spanning = np.intersect1d(chain.tracks[~is_after], chain.tracks[is_after])
    rows = [int((is_after & (chain.tracks == track)).argmax()) for track in _suspects(fit, spanning)]
    return min((_parted(chain, row) for row in rows), key=itemgetter(0), default=(np.inf, None, np.inf))


def _parted(chain: Chain, row: int) -> tuple[float, int, float]:
    tracks = chain.tracks.copy()
    tracks[row:][tracks[row:] == tracks[row]] = -1
    _, misfit, scale = _fitted(replace(chain, sightings=replace(chain.sightings, landmarks=tracks)))
    return misfit, int(chain.seen_from[row]), scale


def as_positions(chain: Chain) -> Chain:
    """Its sharp sightings as positions, with which a fit finds its way from far off."""
    group, seen = chain.group, chain.sightings
    values, roots = seen.values.copy(), seen.roots.copy()
    rough = spots.is_rough(chain) | spots.is_on_axis(chain)
    sharp = seen.polar & ~rough
    values[sharp] = group.cartesian(values[sharp])
    roots[sharp] = np.linalg.qr(roots[sharp] @ group.polar(values[sharp])[1], mode="r")
    return replace(chain, sightings=replace(seen, values=values, roots=roots, polar=rough))
