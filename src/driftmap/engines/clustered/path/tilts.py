"""A candidate's tilts: which are false, which are left to the judge, and its fit with the rest.

They are tested after the steps and sightings, against each other. An inclinometer as a whole is in doubt if
it disagrees with its robot's prior or with the sums, or if none of its tilts has passed of late. Its tilts
then go to the judge one by one, and the robot's own belief says when the doubt is over.
"""

from dataclasses import replace

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain, Tilts, noise_roots
from driftmap.engines.clustered.chain.false_tilts import FEWEST, Readings
from driftmap.engines.clustered.chain.fit import Settled
from driftmap.engines.clustered.path import stretches
from driftmap.engines.clustered.path.candidate import Screened, is_lost
from driftmap.engines.clustered.path.issued import Issued, among, united
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.path.view import PathView
from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Bools, Ints
from driftmap.model.ranges import within

_CONTEXT = 600  # Poses on each side.
_LONGEST_VERDICT = 3000  # Poses for which a belief's verdict stands. It is longer than between two solves.
_MOST_DOUBTFUL = 16  # Of one candidate. Each is a pin, so any others are rejected.
_MAJORITY = 2 / 3
_STRAIN_ALARM = 1e-9


def added(store: Store, issued: Issued, view: PathView, screened: Screened) -> Screened:
    if store.group.dim < 3 or screened.blames_steps:
        return screened
    own = _tilts_of(store, screened.first, screened.last)
    own = own[~issued.has(own.seqs)]
    is_sound, is_doubted, scale = np.zeros(0, np.bool_), False, 1.0
    is_off, verdict = _standing(store, issued, view, screened.first) if len(own) else (False, None)
    if len(own):
        is_sound, is_doubted, scale = _tested(store, issued, screened, own)
        is_doubted = not is_sound.any() and is_doubted if verdict else is_doubted or is_off
    if (bare := screened.settled) and (
        settled := _with(store, issued, view, bare, own[is_sound & (not is_doubted)])
    ):
        if (
            settled.strain - bare.strain > scale * gate(2, _STRAIN_ALARM)
            and is_sound.any()
            and not is_doubted
        ):
            is_doubted, settled = True, _with(store, issued, view, bare, own[:0])
        screened = replace(screened, settled=settled if settled.converged else None)
    if not is_doubted:
        return replace(screened, rejected=united(screened.rejected, own.seqs[~is_sound]))
    asked = own.seqs[~_repeats(own)]
    asked = asked[-1:] if verdict is False else asked[:: -(-len(asked) // _MOST_DOUBTFUL)]
    rejected = united(screened.rejected, np.setdiff1d(own.seqs, asked))
    return replace(screened, rejected=rejected, doubtful=united(screened.doubtful, asked))


def _tilts_of(store: Store, first: int, last: int) -> Tilts:
    return store.tilts(store.id_of(max(first, 0)), store.id_of(last))


def _is_plain(issued: Issued, seqs: Ints) -> Bools:
    return ~(among(issued.rejected, seqs) | among(issued.doubtful, seqs))


def _standing(store: Store, issued: Issued, view: PathView, number: int) -> tuple[bool, bool | None]:
    """Whether none of the tilts before that pose has passed of late; and if so, a belief's verdict."""

    def have_failed(first: int, fewest: int) -> bool:
        seqs = _tilts_of(store, first, number).seqs
        return len(seqs := seqs[issued.has(seqs)]) >= fewest and _is_plain(issued, seqs).sum() < FEWEST

    if not have_failed(number - _CONTEXT, 2 * FEWEST):
        return False, None
    if not view.judged_tilt or (judged := store.number_from(view.judged_tilt[0])) < number - _LONGEST_VERDICT:
        return True, None
    return True, view.judged_tilt[1] if have_failed(min(judged, number), 0) else None


def _tested(store: Store, issued: Issued, screened: Screened, own: Tilts) -> tuple[Bools, bool, float]:
    """Which of its own agree with those around; whether they are in doubt all the same; and their noise."""
    first, span = screened.first, (screened.first - _CONTEXT, screened.last + _CONTEXT)
    start, chain = stretches.around(store, *span, first, lambda seqs: _is_plain(issued, seqs))
    a, b = stretches.unbroken(~is_lost(chain), first - start)
    chain = store.tilted(chain.part(a, b))
    seqs, readings = chain.tilts.seqs, Readings.of(chain)
    is_sound = issued.has(seqs) & _is_plain(issued, seqs)
    agrees = readings.agreeing(is_sound, is_open := ~issued.has(seqs) & ~_repeats(chain.tilts))
    is_new = is_sound.sum() < FEWEST
    is_doubted = is_new and agrees.sum() < max(FEWEST, _MAJORITY * is_open.sum())
    if not is_doubted and is_new and start + a == store.run_of(first)[0]:
        is_doubted = _differ_from_prior(store, chain, readings, agrees)
    return np.isin(own.seqs, seqs[agrees]), bool(is_doubted), readings.scale


def _differ_from_prior(store: Store, chain: Chain, readings: Readings, some: Bools) -> bool:
    """Of the pose that opens the chain's run."""
    if not (prior := store.opening_prior(chain)):
        return False
    group, root = store.group, noise_roots([prior], store.group.dof)[0]
    up = group.rotation(group.normalised(np.array(prior.value)))[2]
    sigma = np.linalg.norm(np.cross(up, np.eye(3)) @ np.linalg.inv(root)[3:], ord=2)
    return bool(sigma < 1) and readings.differ_from(some, up, float(sigma) ** 2)


def _repeats(tilts: Tilts) -> Bools:
    """Those that are copies of an earlier one."""
    copies = np.zeros(len(tilts), dtype=np.bool_)
    if (tilts.poses[1:] == tilts.poses[:-1]).any():
        rows = np.column_stack([tilts.poses - tilts.poses[0], tilts.values, tilts.roots.reshape(-1, 4)])
        copies[:] = True
        copies[np.unique(rows + 0.0, axis=0, return_index=True)[1]] = False
    return copies


def _with(store: Store, issued: Issued, view: PathView, bare: Settled, new: Tilts) -> Settled:
    """That fit, with the tilts that are summed and those new ones."""

    def holds(seqs: Ints) -> Bools:
        return within(issued.summed, seqs) & ~among(issued.rejected, seqs) | np.isin(seqs, new.seqs)

    if not len(tilts := store.tilted(bare.fit.chain, holds).tilts):
        return bare
    near = [view.surroundings.near(x.landmarks, True) or x for x in bare.near[:1]]
    return bare.fit.tilted(tilts).settled(near=[*near, *bare.near[1:]])
