"""Estimates a robot's calibration from its last few minutes among tags, as a function of its log alone.

Each error is either nil or about as large as is likely. The robot is sure of its errors if the cases with
any are likelier than the one with none, which a sound sensor's noise seldom makes them.
journal/calibration.md has the figures.
"""

import zlib
from collections.abc import Iterator, MutableMapping
from contextlib import suppress
from dataclasses import replace
from functools import cache
from itertools import islice, pairwise, product
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.engines.clustered.chain import spots
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.easing import suspect_fit
from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.chain.sensitivity import Sensitivity
from driftmap.engines.clustered.path.issued import NONE, Issued, among
from driftmap.engines.clustered.path.screening import screening
from driftmap.engines.clustered.path.store import Block, Store
from driftmap.gaussian.calibration import LAG, WHEELS, YAW, Calibration, likely_errors
from driftmap.gaussian.gate import gate
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints

_SPAN_BLOCKS, _SPANS = 2, 8  # One fit has 400 steps, and an estimate pools 160 s at 20 poses a second.
_REACH = 48  # Spans, within which it looks for those that have tags.
_FEWEST_STEPS, _MOST_LANDMARKS = 16, 48  # Of one fit.
# Before any evidence: the odds of any error, and of each one besides. Gravity steadies most roll and pitch.
_ANY_ODDS, _USUAL_ODDS, _TILT_ODDS, _LAG_ODDS = 0.01, 0.5, 0.01, 1e-4
_CHANGE_SIGMAS = 8.0  # Of a step.
_NOTE = b"calibration"
_VARIANCES = 3.0 ** np.arange(8)  # Of the steps, over the stated: those that are tried.
_PRICE = gate(1, 1e-3)  # Of any but the first, in χ².
_FAULT = gate(1, 1e-4)  # The price of a moved tag, as a rival to such noise.
_Noted = list[tuple[int, tuple[int, int, int], list[tuple[list[list[float]], list[float]]]]]


class _Shown(NamedTuple):
    moments: Floats  # As `Sensitivity.moments`, at the variance that suits it best.
    gains: Floats  # By how much each variance lowers twice the negative log likelihood.


def calibration_at(
    store: Store, issued: Issued, number: int, screened: int | None = None, false: Ints = NONE
) -> Calibration:
    """Around the pose with that number. Beyond the one numbered `screened`, only what is issued counts.

    `false` are seqs to leave out, besides those that are rejected or in doubt.
    """
    behind, ahead = blocks_behind(store.block_of(number))
    firsts = reversed(range(behind, ahead, _SPAN_BLOCKS))
    spans = filter(None, (_of_span(store, issued, first, screened, false) for first in firsts))
    return _estimate(store.group, [shown for span in islice(spans, _SPANS) for shown in span])


def blocks_behind(block: int) -> tuple[int, int]:
    """The first and last block that may have a say in the calibration of that one."""
    stop = block - block % _SPAN_BLOCKS + _SPAN_BLOCKS
    return max(stop - _REACH * _SPAN_BLOCKS, 0), stop - 1


def note(store: Store) -> dict[bytes, bytes]:
    """What the newest spans have shown, so that a restart need not read them again."""
    oldest = min(sorted(at for at, (_, shown) in store.calibrations.items() if shown)[-_SPANS:], default=0)
    kept = sorted(item for item in store.calibrations.items() if item[0] >= oldest)
    spans = [(first, basis, [(x.tolist(), y.tolist()) for x, y in shown]) for first, (basis, shown) in kept]
    return {_NOTE: msgspec.msgpack.encode(spans)} if spans else {}


def recall(store: Store, notes: MutableMapping[bytes, bytes]) -> None:
    """Takes that out of the notes."""
    with suppress(KeyError, msgspec.DecodeError):
        for first, basis, shown in msgspec.msgpack.decode(notes.pop(_NOTE), type=_Noted):
            store.calibrations[first] = basis, [_Shown(np.array(x), np.array(y)) for x, y in shown]


def _estimate(group: Group, shown: list[_Shown]) -> Calibration:
    likely = likely_errors(group)
    if not shown:
        return Calibration(0 * likely, 1.0)
    moments, gains = (np.sum(column, axis=0) for column in zip(*shown, strict=True))
    has, prior = _cases(len(likely))
    sigmas = has * likely
    information = np.eye(len(likely)) + moments[:-1, :-1] * sigmas[:, None] * sigmas[:, :, None]
    scores, covariances = -moments[:-1, -1] * sigmas, np.linalg.inv(information)
    means = np.einsum("nij,nj->ni", covariances, scores)
    odds = ((means * scores).sum(axis=1) - np.linalg.slogdet(information)[1]) / 2 + prior
    is_sure = bool(np.logaddexp.reduce(odds[1:]) > odds[0])
    errors = means[np.where(has[:, WHEELS] * has[:, YAW], odds, -np.inf).argmax()]
    variance = _VARIANCES[gains.argmax()] if gains.max() > _PRICE else 1.0
    yaw_sigma = abs(covariances[-1, YAW, YAW]) ** 0.5
    return Calibration(errors * likely, float(yaw_sigma), float(variance), is_sure)


@cache
def _cases(count: int) -> tuple[Floats, Floats]:
    """Which errors each has, and the logarithm of its odds."""
    has = np.array(list(product((0.0, 1.0), repeat=count)))
    each = [_USUAL_ODDS, *[_TILT_ODDS] * (count - 3), _USUAL_ODDS, _LAG_ODDS]
    return has, has @ np.log(each) + np.log(_ANY_ODDS) * has.any(axis=1)


def _of_span(store: Store, issued: Issued, first: int, screened: int | None, false: Ints) -> list[_Shown]:
    blocks = store.blocks[first : first + _SPAN_BLOCKS]
    if all(block.size == block.steps for block in blocks):
        return []
    seqs = [seq for block in blocks for seq in block.seqs[:1] + block.seqs[-1:]]
    ends, last = [min(seqs), max(seqs) + 1], blocks[-1].end
    lots = issued.rejected, issued.doubtful, np.sort(false)
    left_out = np.unique(np.concatenate([lot[slice(*lot.searchsorted(ends))] for lot in lots]))
    if screened is not None and screened < last and not issued.has(store.steps_around(last)[:1]).all():
        last = screened
    basis = last, sum(block.size for block in blocks), zlib.crc32(left_out.tobytes())
    kept = store.calibrations.pop(first, None)
    if not kept or kept[0] != basis:
        kept = basis, list(filter(None, map(_shown_by, _chains(store, blocks, last, left_out))))
    store.calibrations[first] = kept
    if len(store.calibrations) > _REACH + _SPANS:
        del store.calibrations[next(iter(store.calibrations))]
    return list(kept[1])


def _chains(store: Store, blocks: list[Block], last: int, left_out: Ints) -> Iterator[Chain]:
    """Their unbroken stretches up to that pose, with the sightings that a fit can use."""
    for start, stop in sorted({store.run_of(block.end) for block in blocks if block.start < last}):
        chain = store.chain(max(start, blocks[0].start), min(stop, last))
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


def _shown_by(chain: Chain) -> _Shown | None:
    """None if something else is wrong with it, such as a tag that has moved."""
    settled, count = suspect_fit(chain, pinned=True), chain.redundancy
    if not (settled.converged and count):
        return None
    moments, gains = _weighed(fit := settled.fit)
    if not np.isfinite(moments).all():
        return None
    if gains.max() > _PRICE / 2 and screening.gain_by_a_move(fit) > gains.max() + _FAULT:
        return None
    if not screening.is_quiet(fit):
        errors, misfit, _ = _best(chain.group, Sensitivity(fit).moments(fit.eliminated(pinned=True)))
        scale = max(misfit / count, 1.0)
        mended = _loosened(Sensitivity(fit).corrected(errors), scale * _VARIANCES[gains.argmax()], scale)
        if not screening.is_quiet(replace(fit, chain=mended).settled(pinned=True).fit):
            return None
    # At a steady speed only noise would speak of a lag, and falsely if it is not as stated.
    if np.ptp(times(chain.steps.roots, Sensitivity(fit).moves), axis=0).max() < _CHANGE_SIGMAS:
        moments[len(moments) - 1 + LAG] = moments[:, len(moments) - 1 + LAG] = 0
    return _Shown(moments, gains)


def _weighed(fit: Fit) -> _Shown:
    """Tries ever larger variances, until the marginal likelihood clearly falls."""
    chain, costs, found = fit.chain, list[float](), []
    dof, count = chain.group.dof, max(chain.redundancy, 1)
    for variance in _VARIANCES.tolist():
        loose = replace(fit, chain=_loosened(chain, variance)) if costs else fit
        elimination = loose.eliminated(pinned=True)
        _, misfit, volume = _best(chain.group, moments := Sensitivity(loose).moments(elimination))
        pivots = np.append(np.einsum("nii->ni", elimination.tops[..., :dof]), elimination.triangle.diagonal())
        if moments[-1, -1] < misfit + (volume := volume - np.log(_ANY_ODDS)):
            misfit, volume = moments[-1, -1], 0.0
        volume += 2 * np.log(np.abs(pivots[:-1])).sum() + len(chain.steps) * dof * np.log(variance)
        scale = max(misfit / count, 1.0)  # What all measurements share is the belief's `noise_scale`.
        costs.append(misfit / scale + count * np.log(scale) + volume)
        found.append(moments / scale)
        if not costs[-1] <= min(costs) + 2:
            break
    beyond = costs[-1] + (costs[-1] - costs[-2]) * np.arange(1, len(_VARIANCES) - len(costs) + 1)
    return _Shown(found[int(np.argmin(costs))], costs[0] - np.append(costs, beyond))


def _best(group: Group, moments: Floats) -> tuple[Floats, float, float]:
    """The likeliest errors, the χ² that they leave, and what their freedom costs."""
    likely = likely_errors(group)
    information = np.eye(len(likely)) + moments[:-1, :-1] * np.outer(likely, likely)
    errors = -likely * np.linalg.solve(information, likely * moments[:-1, -1])
    return errors, moments[-1, -1] + errors @ moments[:-1, -1], np.linalg.slogdet(information)[1]


def _loosened(chain: Chain, of_steps: float, of_sightings: float = 1.0) -> Chain:
    """With so many times the variances."""
    steps, seen = chain.steps, chain.sightings
    return replace(
        chain,
        steps=replace(steps, roots=steps.roots / of_steps**0.5),
        sightings=replace(seen, roots=seen.roots / of_sightings**0.5),
    )
