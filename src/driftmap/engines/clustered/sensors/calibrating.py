"""Estimates a robot's calibration from its last few minutes among tags, as a function of its log alone.

journal/calibration.md has the figures.
"""

import pickle
import zlib
from collections.abc import Iterator, MutableMapping
from contextlib import suppress
from dataclasses import replace
from itertools import groupby, pairwise, takewhile
from operator import itemgetter

import msgspec
import numpy as np

from driftmap.engines.clustered.chain import spots
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.easing import suspect_fit
from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.chain.sensitivity import Giving, Sensitivity, loosened
from driftmap.engines.clustered.path.issued import NONE, Issued, among
from driftmap.engines.clustered.path.store import BLOCK_STEPS, Store
from driftmap.engines.clustered.path.tilts import up_by_prior
from driftmap.engines.clustered.sensors.calibration_pool import (
    ANY_ODDS,
    PRICE,
    Gap,
    Pool,
    Shown,
    least_cost,
    likeliest,
    pooled,
)
from driftmap.engines.clustered.sensors.jitter import (
    LEAST_JITTER,
    VARIANCES,
    as_noise,
    gains_by_priors,
    jitter_of,
)
from driftmap.engines.clustered.sensors.lasting import lasting_in
from driftmap.engines.clustered.sensors.screening import screening
from driftmap.gaussian import regular
from driftmap.gaussian.calibration import LAG, MOUNT, Calibration, likely_errors
from driftmap.gaussian.gate import gate
from driftmap.geometry.group import TINY, times
from driftmap.geometry.vertical import level_axes
from driftmap.model.arrays import Bools, Floats, Ints

_SPAN_S, _SPANS = 20.0, 8  # One fit takes about so long, and an estimate pools so many.
_FEWEST_BLOCKS, _MOST_BLOCKS = 2, 10  # Of a span.
_REACH = 48  # Spans, within which it looks for those that have tags.
_FEWEST_STEPS, _MOST_LANDMARKS = 16, 48  # Of one fit.
_CHANGE_SIGMAS = 8.0  # Of a step.
_GAPS = 8  # At most, of a fit, besides its best.
_UNMODELLED = 0.01  # Of the χ² that errors explain, on one step. Their model is good to about a tenth.
_NOTE = b"calibration"
_FAULT = gate(1, 1e-4)  # The price of a moved tag, as a rival to such noise.
_Matrix = list[list[float]]
_Noted = list[
    tuple[
        int,
        tuple[int, int, int],
        list[tuple[_Matrix, list[float], list[Gap], int, list[float], _Matrix, int]],
    ]
]


def calibration_at(
    store: Store, issued: Issued, number: int, screened: int | None = None, false: Ints = NONE
) -> Calibration:
    return pool_at(store, issued, number, screened, false).calibration


def for_raw_path(store: Store, issued: Issued, last: int) -> Calibration:
    """That ends at that pose. Without tags, only a belief can tell jitter from a rough floor."""
    pool, first = pool_at(store, issued, last, last), max(last - BLOCK_STEPS, store.run_of(last)[0])
    if pool.shown or last - first < _FEWEST_STEPS:
        return pool.calibration
    variance, _ = as_noise(jitter_of(store.chain(first, last)), last - first, np.zeros_like(VARIANCES))
    return pool.calibration._replace(jitter=int(min(variance, VARIANCES[-1])) if variance > 1 else 0)


def pool_at(
    store: Store, issued: Issued, number: int, screened: int | None = None, false: Ints = NONE
) -> Pool:
    """Around the pose with that number. Beyond the one numbered `screened`, only what is issued counts.

    `false` are seqs to leave out, besides those that are rejected or in doubt.
    """
    runs, count = list[Pool](), 0
    for start, spans in groupby(_spans_behind(store, store.block_of(number)), itemgetter(0)):
        shown, before, since = list[Shown](), count, store.blocks[start].anchor if start else 0
        for _, span in spans:
            shown += (more := _of_span(store, issued, span, screened, false))
            if (count := count + _has_fits(more)) == _SPANS:
                break
        if runs and count == before:  # Nothing says that its sensors were other than the next run's.
            runs[-1] = replace(runs[-1], since=since)
        else:
            runs.append(Pool(store.group, shown, since, store.step_s(store.blocks[start].end)))
        if count == _SPANS:
            break
    return pooled(runs)


def blocks_behind(store: Store, block: int) -> tuple[int, int]:
    """The first and last block that may have a say in the calibration of that one."""
    spans = [span for _, span in _spans_behind(store, block)]
    return spans[-1].start, spans[0].stop - 1


def _spans_behind(store: Store, block: int) -> Iterator[tuple[int, slice]]:
    """From that block's backwards, as far as an estimate reaches: its run's first block, and its own."""
    left = _REACH
    while left and block >= 0:
        start = store.block_of(store.run_of(store.blocks[block].end)[0])
        block_s = max(BLOCK_STEPS * store.step_s(store.blocks[start].end), _SPAN_S / _MOST_BLOCKS)
        width = max(round(_SPAN_S / block_s), _FEWEST_BLOCKS)
        firsts = range(start, block + 1, width)[::-1][:left]
        yield from ((start, slice(first, first + width)) for first in firsts)
        left, block = left - len(firsts), start - 1


def note(store: Store) -> dict[bytes, bytes]:
    """What the newest spans have shown, so that a restart need not read them again."""
    oldest = min(
        sorted(at for at, (_, shown) in store.calibrations.items() if _has_fits(shown))[-_SPANS:], default=0
    )
    kept = sorted(item for item in store.calibrations.items() if item[0] >= oldest)
    spans = [(first, basis, shown) for first, (basis, shown) in kept]
    paces = dict(sorted(store.paces.items())[-_REACH:])
    return {_NOTE: msgspec.msgpack.encode((spans, paces), enc_hook=np.ndarray.tolist)} if paces else {}


def recall(store: Store, notes: MutableMapping[bytes, bytes]) -> None:
    """Takes that out of the notes. Spans that an earlier release fitted for fewer errors are read again."""
    size = len(likely_errors(store.group)) + 1
    with suppress(KeyError, msgspec.DecodeError):
        spans, store.paces = msgspec.msgpack.decode(
            notes.pop(_NOTE), type=tuple[_Noted, dict[int, tuple[int, float]]]
        )
        for first, basis, shown in spans:
            if any(len(moments) != size for moments, *_ in shown):
                continue
            store.calibrations[first] = (
                basis,
                [
                    Shown(np.array(x), np.array(y), gaps, n, np.array(z), np.array(w), k)
                    for x, y, gaps, n, z, w, k in shown
                ],
            )


def _of_span(store: Store, issued: Issued, span: slice, screened: int | None, false: Ints) -> list[Shown]:
    first, (opening, *rest) = span.start, store.blocks[span]
    blocks = [opening, *takewhile(lambda block: not block.opens, rest)]
    if all(block.size == block.steps for block in blocks):
        return []
    seqs = [seq for block in blocks for seq in block.seqs[:1] + block.seqs[-1:]]
    ends, last = [min(seqs), max(seqs) + 1], blocks[-1].end
    rejected, *others = (
        x[slice(*x.searchsorted(ends))] for x in (issued.rejected, issued.doubtful, np.sort(false))
    )
    left_out = np.unique(np.concatenate([rejected, *others]))
    surely_out = np.union1d(rejected, others[-1]) if len(others[-1]) else rejected
    if screened is not None and screened < last and not issued.has(store.steps_around(last)[:1]).all():
        last = screened
    basis = (
        last,
        sum(x.size + len(x.priors) for x in blocks),
        zlib.crc32(np.append(left_out, surely_out).tobytes()),
    )
    kept = store.calibrations.pop(first, None)
    if not kept and (shelved := store.old_calibrations.get(first)):
        kept = pickle.loads(shelved)
    if not kept or kept[0] != basis:
        kept = basis, _shown_between(store, blocks[0].start, last, left_out, surely_out)
    store.calibrations[first] = kept
    if len(store.calibrations) > _REACH + _SPANS:
        oldest = next(iter(store.calibrations))
        store.old_calibrations.put(oldest, pickle.dumps(store.calibrations.pop(oldest)))
    return list(kept[1])


def _has_fits(shown: list[Shown]) -> bool:
    return any(each.is_fitted for each in shown)


def _shown_between(store: Store, first: int, last: int, left_out: Ints, surely_out: Ints) -> list[Shown]:
    """Steps that have failed, and sightings in doubt, count too if the sensors' errors explain them."""
    if last - first < _FEWEST_STEPS:
        return []
    if len(left_out):
        whole = store.chain(first, last)
        whole = whole.keeping(~among(surely_out, whole.sightings.seqs))
        steps = whole.steps.seqs[_is_inner(whole, left_out) & ~screening.leaps(whole)]
        blamed = np.append(steps, whole.sightings.seqs)
        if len(rest := np.setdiff1d(left_out, blamed)) < len(left_out):
            tried = [_shown_by(store, x, rest, is_blamed=True) for x in chains_of(store, first, last, rest)]
            if tried and all(tried):
                return [*filter(None, tried)]
    found = (_shown_by(store, chain, left_out) for chain in chains_of(store, first, last, left_out))
    return [*filter(None, found)] or [_by_steps(store, store.chain(first, last))]


def _is_inner(chain: Chain, left_out: Ints) -> Bools:
    """By step. A false one looks like a lag where the chain ends, or the tags go out of view."""
    passed, spanned = np.cumsum(~among(left_out, chain.steps.seqs)), screening.spanned(chain)
    ahead = np.arange(len(spanned))[:, None] + np.arange(screening.SHORTEST_TRACK)
    return (np.minimum(passed, passed[-1] - passed) >= _FEWEST_STEPS) & spanned.take(ahead, mode="clip").all(
        axis=1
    )


def _by_steps(store: Store, chain: Chain) -> Shown:
    """All that needs no fit."""
    size, gains = len(likely_errors(chain.group)) + 1, gains_by_priors(chain, store.priors_on(chain))
    sigmas = 1 / np.abs(np.einsum("nii->ni", chain.steps.roots))[:, chain.group.dim :]
    step_rad = np.mean([sigmas, sigmas**2], axis=1)
    return Shown(np.zeros((size, size)), gains, [], len(chain.steps) - 1, jitter_of(chain), step_rad)


def chains_of(store: Store, first: int, last: int, left_out: Ints) -> Iterator[Chain]:
    """The unbroken stretches between two poses of a run, with the sightings that a fit can use."""
    if last <= first:
        return
    chain = store.chain(first, last)
    is_out = among(left_out, chain.sightings.seqs) | spots.is_undirected(chain) | screening.repeats(chain)
    breaks, chain = np.flatnonzero(among(left_out, chain.steps.seqs)).tolist(), chain.keeping(~is_out)
    for before, end in pairwise([-1, *breaks, len(chain.steps)]):
        yield from _parts(chain.part(before + 1, end))


def _parts(chain: Chain) -> Iterator[Chain]:
    if len(chain.steps) < _FEWEST_STEPS or chain.redundancy < _FEWEST_STEPS:
        return
    if len(chain.landmarks) > _MOST_LANDMARKS:
        yield from (part for half in _halves(chain) for part in _parts(half))
    elif (chain := chain.keeping(~spots.is_unplaced(chain))).redundancy:
        yield screening.in_one_place(chain, len(chain.steps) // 2)


def _halves(chain: Chain) -> tuple[Chain, Chain]:
    middle = len(chain.steps) // 2
    return chain.part(0, middle), chain.part(middle + 1, len(chain.steps))


def _shown_by(store: Store, chain: Chain, left_out: Ints, is_blamed: bool = False) -> Shown | None:
    """None if something else is wrong with it, such as a tag that has moved.

    Enough noise explains any fault. So if part of it `is_blamed`, only the noise of the steps' jitter counts.
    """
    settled, count = suspect_fit(chain, pinned=True), chain.redundancy
    if not (settled.converged and count):
        return None
    plain, fit = _by_steps(store, chain), settled.fit
    loose, giving, scale, gains = _weighed(fit, suspected := np.exp(plain.jitter.min()))
    if (lasting := lasting_in(fit)) > 1 and (lasting := _lasting_besides(loose, giving)) > 1:
        fit = replace(fit, chain=loosened(chain, 1, lasting)).settled(pinned=True).fit
        loose, giving, scale, gains = _weighed(fit, suspected)
    rough = max(float(np.exp(plain.jitter[: chain.group.dof].min())), 1.0)
    if is_blamed and gains.max() > gains[: 1 + VARIANCES.searchsorted(rough)].max() + PRICE:
        return None
    if not np.isfinite(moments := giving.moments / scale).all():
        return None
    misfit, volume = least_cost(chain.group, moments)
    gain = gains.max() + max(moments[-1, -1] - misfit - volume + PRICE / 2, 0.0)  # By noise and errors.
    slightest = gate(
        chain.group.dim, screening.MOVE_ALARM
    )  # Nothing else would cover a move that shows less.
    if gain > PRICE / 2 and screening.gain_by_a_move(fit) > max(gain + _FAULT, slightest):
        return None
    if not _is_faultless(fit):
        slack = _UNMODELLED * max(moments[-1, -1] - misfit, 0.0)
        errors, misfit, _ = likeliest(
            chain.group, Sensitivity(fit).giving(fit.eliminated(pinned=True)).moments
        )
        scale = max(misfit / count, 1.0)
        noise = (rough, 1.0) if is_blamed else (scale * VARIANCES[gains.argmax()], scale)
        mended = loosened(Sensitivity(fit).corrected(errors), *noise)
        if not _is_faultless(replace(fit, chain=mended).settled(pinned=True).fit, slack):
            return None
    if len(tilts := store.tilted(chain, lambda seqs: ~among(left_out, seqs), first=1).tilts) > 1:
        moments += _by_tilts(store, replace(loose, fit=loose.fit.tilted(tilts)), giving.moments, scale)
    # At a steady speed only noise would speak of a lag, and falsely if it is not as stated.
    if np.ptp(times(chain.steps.roots, loose.speeds), axis=0).max() < _CHANGE_SIGMAS:
        moments[len(moments) - 1 + LAG] = moments[:, len(moments) - 1 + LAG] = 0
    gaps, jitter = _gaps(fit, giving, scale), plain.jitter - np.log(scale)
    return plain._replace(
        moments=moments, gains=gains + plain.gains, gaps=gaps, jitter=jitter, lasting=lasting
    )


def _lasting_besides(loose: Sensitivity, giving: Giving) -> int:
    """Odometry's errors and noise make residuals last too, so those are taken out first."""
    chain = loose.corrected(likeliest(loose.fit.chain.group, giving.moments)[0])
    return lasting_in(replace(loose.fit, chain=chain).settled(pinned=True).fit)


def _is_faultless(fit: Fit, slack: float = 0.0) -> bool:
    """Beside a sharp camera, steps show much of their noise. So each is held against the typical one."""
    if screening.is_quiet(fit):
        return True
    group, steps = fit.chain.group, np.square(fit.step_rows[..., -1]).sum(axis=1)
    variances = np.square(np.einsum("nii->ni", fit.chain.steps.roots)).prod(axis=1) ** (-1 / group.dof)
    steps /= np.maximum(variances / np.median(variances), 1)  # A step that has taken longer shows more.
    most, shown = gate(group.dim, screening.FALSE_ALARM), np.median(steps) / gate(group.dof, 0.5)
    return bool(screening.most_by_tags(fit) < most / 3 and steps.max() < most * shown + slack)


def _by_tilts(store: Store, tilted: Sensitivity, without: Floats, scale: float) -> Floats:
    """What its tilts add to the moments. An offset shows in a turn, or against the prior that opens a run."""
    fit, chain = tilted.fit, tilted.fit.chain
    giving = tilted.giving(fit.eliminated(pinned=True))
    if fit.up is None or not np.isfinite(moments := giving.moments).all():
        return 0 * without
    misfit = likeliest(chain.group, moments)[1]
    scale = max(scale, (misfit - likeliest(chain.group, without)[1]) / (2 * len(chain.tilts) - 2))
    first = store.number_from(int(chain.poses[0]))
    if first == store.run_of(first)[0] and (prior := up_by_prior(store, chain)):
        across = level_axes(fit.rotations[0] @ prior[0])[:, :2].T
        misses, spread = giving.of(np.pad(across, ((0, 0), (fit.points.size, 0))))
        misses[:, -1] += across @ fit.up
        misses[:, MOUNT[3]] += across @ fit.rotations[0] @ chain.group.generators(prior[0])[:, 3:]
        both = moments + misses.T @ regular.solve(spread + prior[1] * np.eye(2), misses)
        if likeliest(chain.group, both)[1] - misfit < scale * gate(2):  # Or else the prior is false.
            moments = both
    return (moments - without) / scale


def _gaps(fit: Fit, giving: Giving, scale: float) -> list[Gap]:
    """With every error free, so that only the camera gives the scale."""
    (count, dim), likely = fit.points.shape, likely_errors(fit.chain.group)
    if count < 2:
        return []
    one, other = np.triu_indices(count, 1)
    lengths = np.linalg.norm(gaps := fit.points[one] - fit.points[other], axis=1)
    moves, spread = giving.of(np.eye(fit.points.size))
    of_errors = regular.inverse(giving.moments[:-1, :-1] + scale * np.diag(likely**-2))
    shifts = (moves @ np.append(-of_errors @ giving.moments[:-1, -1], 1)).reshape(count, dim)
    blocks = (spread + moves[:, :-1] @ of_errors @ moves[:, :-1].T).reshape(count, dim, count, dim)
    of_gaps = blocks[one, :, one] + blocks[other, :, other] - 2 * blocks[one, :, other]
    squares = scale * np.einsum("ni,nij,nj->n", gaps, of_gaps, gaps)
    best, tags = (lengths**4 / np.maximum(squares, TINY)).argmax(), fit.chain.landmarks.tolist()
    # Only along each gap, since a turn that is taken to first order would lengthen it.
    fitted_m = (lengths + (gaps * (shifts[one] - shifts[other])).sum(axis=1) / (lengths + TINY)).tolist()
    return [
        ((tags[one[at]], tags[other[at]]), fitted_m[at], float(squares[at] / lengths[at] ** 2))
        for at in (best, *np.flatnonzero(other == one + 1)[:: 1 + count // _GAPS])
        if squares[at] > 0
    ]


def _weighed(fit: Fit, suspected: float) -> tuple[Sensitivity, Giving, float, Floats]:
    """Tries ever larger variances of the steps, past a suspected one and until the likelihood clearly falls.

    Returns the fit that measures the errors, with the variance that all its measurements then share; and each
    one's gain. Looser steps take up an error, so that fit has them only if they show with the errors free.
    """
    stated, chain, costs, found = Sensitivity(fit), fit.chain, list[float](), []
    dof, count = chain.group.dof, max(chain.redundancy, 1)
    for variance in VARIANCES.tolist():
        loose = stated.loosened(variance) if costs else stated
        giving = loose.giving(elimination := loose.fit.eliminated(pinned=True))
        misfit, freedom = least_cost(chain.group, giving.moments)
        pivots = np.append(np.einsum("nii->ni", elimination.tops[..., :dof]), elimination.triangle.diagonal())
        volume = 2 * np.log(np.abs(pivots[:-1])).sum() + len(chain.steps) * dof * np.log(variance)
        misfits = np.array([giving.moments[-1, -1], misfit])  # With no errors, and with any.
        scales = np.maximum(
            misfits / count, 1.0
        )  # What all measurements share is the belief's `noise_scale`.
        sound, free = misfits / scales + count * np.log(scales) + volume + [0, freedom - np.log(ANY_ODDS)]
        costs.append(min(sound, free))
        is_surprising = variance > 1 and suspected < LEAST_JITTER
        found.append((free + PRICE * is_surprising, loose, giving, float(scales[1])))
        if not (costs[-1] <= min(costs) + 2 or variance < suspected):
            break
    beyond = costs[-1] + (costs[-1] - costs[-2]) * np.arange(1, len(VARIANCES) - len(costs) + 1)
    return *min(found, key=itemgetter(0))[1:], costs[0] - np.append(costs, beyond)
