"""A candidate's tilts: which are false, which are left to the judge, and its fit with the rest.

They are tested after the steps and sightings, against each other. An inclinometer as a whole is in doubt if
it disagrees with its robot's prior or with the sums, or if none of its tilts has passed of late. Its tilts
then go to the judge one by one, until the sums or the robot's own belief bear them out.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain, Tilts
from driftmap.engines.clustered.chain.false_tilts import FEWEST, Readings
from driftmap.engines.clustered.chain.fit import Settled
from driftmap.engines.clustered.path import stretches
from driftmap.engines.clustered.path.candidate import Screened, is_lost
from driftmap.engines.clustered.path.issued import NONE, Issued, RawPiece, among, united
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.path.view import PathView
from driftmap.gaussian import regular
from driftmap.gaussian.gate import gate
from driftmap.gaussian.readings import noise_roots
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.ranges import within

_CONTEXT = 600  # Poses on each side.
_LONGEST_VERDICT = 3000  # Poses for which a belief's verdict stands. It is longer than between two solves.
# Each doubtful tilt is a pin. So after a robot's first doubts, a candidate has only so many, or one while the
# judge refuses them. The others are rejected.
_FIRST_DOUBTFUL, _MOST_DOUBTFUL = 96, 16
_MAJORITY = 2 / 3
# How often the sums may put a sound inclinometer in doubt, and how often fail to clear one.
_STRAIN_ALARM, _RELAPSE = 1e-9, 0.01


class _Test(NamedTuple):
    """Of a candidate's own tilts, against those around them."""

    agree: Bools
    is_contested: bool  # Too few agree, or the robot's prior doesn't.
    scale: float  # How many times their stated variance they show.
    stuck: Ints  # Seqs.
    passed: Ints = NONE  # The seqs of all that agree, on the path to either side too.


def added(store: Store, issued: Issued, view: PathView, screened: Screened) -> Screened:
    """With verdicts on its tilts, and with those that pass in its fit.

    The fit has those of the path beside it too, or its term would be linearised at the wrong tilt.
    """
    if store.group.dim < 3 or screened.blames_steps:
        return screened
    own, bare = _tilts_of(store, screened.first, screened.last), screened.settled
    is_new, is_copy = ~issued.has(own.seqs), _repeats(own)  # The original may have been issued long ago.
    screened = replace(screened, rejected=united(screened.rejected, own.seqs[is_new & is_copy]))
    own = own[is_new & ~is_copy]
    if not len(own):
        return replace(screened, settled=_with(store, issued, view, bare, NONE))
    is_off, verdict = _standing(store, issued, view, screened.first)
    agree, is_contested, scale, stuck, passed = _tested(store, issued, screened, own)
    if (is_stuck := np.isin(own.seqs, stuck)).any():
        screened = replace(screened, rejected=united(screened.rejected, own.seqs[is_stuck]))
        own, agree = own[~is_stuck], agree[~is_stuck]
    settled = _with(store, issued, view, bare, passed if agree.any() else NONE)
    is_sound = bool(verdict or not (is_off or is_contested))
    if bare and settled and settled.near and settled.near[0].up is not None:
        is_sound = settled.strain - bare.strain < scale * gate(2, _STRAIN_ALARM if is_sound else _RELAPSE)
    if is_sound and agree.any():
        return replace(screened, settled=settled, rejected=united(screened.rejected, own.seqs[~agree]))
    asked = own.seqs if agree.any() or is_contested or is_off else NONE
    room = _FIRST_DOUBTFUL - len(issued.doubtful)
    if verdict is False and room <= 0:
        asked = np.append(asked, own.seqs[agree])[-1:]
    asked = _thinned(asked, max(room, _MOST_DOUBTFUL))
    return replace(
        screened,
        settled=_with(store, issued, view, bare, NONE),
        rejected=united(screened.rejected, np.setdiff1d(own.seqs, asked)),
        doubtful=united(screened.doubtful, asked),
    )


def put_in_doubt(store: Store, issued: Issued, pieces: list[RawPiece]) -> list[RawPiece]:
    """The tilts that have passed in those pieces. Returns the pieces that had any."""
    lots = (_passed_in(store, issued, piece) for piece in pieces)
    found = [(piece, seqs) for piece, seqs in zip(pieces, lots, strict=True) if len(seqs)]
    seqs = np.unique(np.concatenate([NONE, *(seqs for _, seqs in found)]))
    asked = _thinned(seqs, _FIRST_DOUBTFUL)
    issued.rejected = united(issued.rejected, np.setdiff1d(seqs, asked))
    issued.doubtful = united(issued.doubtful, asked)
    return [piece for piece, _ in found]


def _passed_in(store: Store, issued: Issued, piece: RawPiece) -> Ints:
    seqs = store.tilts(piece.draft.first, piece.draft.last).seqs
    return seqs[within(piece.ranges, seqs) & _is_plain(issued, seqs)]


def _thinned(seqs: Ints, most: int) -> Ints:
    return seqs[:: max(-(-len(seqs) // most), 1)]


def _tilts_of(store: Store, first: int, last: int) -> Tilts:
    return store.tilts(store.id_of(max(first, 0)), store.id_of(last))


def _is_plain(issued: Issued, seqs: Ints) -> Bools:
    return ~(among(issued.rejected, seqs) | among(issued.doubtful, seqs))


def _standing(store: Store, issued: Issued, view: PathView, number: int) -> tuple[bool, bool | None]:
    """Whether none of the issued tilts around that pose has passed; and if so, a belief's verdict."""

    def have_failed(first: int, fewest: int) -> bool:
        seqs = _tilts_of(store, first, min(number + _CONTEXT, store.newest)).seqs
        return len(seqs := seqs[issued.has(seqs)]) >= fewest and _is_plain(issued, seqs).sum() < FEWEST

    if not have_failed(number - _CONTEXT, 2 * FEWEST):
        return False, None
    if not view.judged_tilt or (judged := store.number_from(view.judged_tilt[0])) < number - _LONGEST_VERDICT:
        return True, None
    return True, view.judged_tilt[1] if have_failed(min(judged, number), 0) else None


def _tested(store: Store, issued: Issued, screened: Screened, own: Tilts) -> _Test:
    first, span = screened.first, (screened.first - _CONTEXT, screened.last + _CONTEXT)
    start, chain = stretches.around(store, *span, first, lambda seqs: _is_plain(issued, seqs))
    a, b = stretches.unbroken(~is_lost(chain), first - start)
    chain, stuck = store.tilted(chain.part(a, b)), NONE
    if (chain.tilts.values[1:] == chain.tilts.values[:-1]).all(axis=1).any():
        stuck = chain.tilts.seqs[is_stuck := Readings.of(chain).stuck(chain.tilts.values)]
        chain = chain.tilted(chain.tilts[~is_stuck])
    seqs, is_open = chain.tilts.seqs, ~issued.has(chain.tilts.seqs) & ~_repeats(chain.tilts)
    if not is_open.any():
        return _Test(np.zeros(len(own), dtype=np.bool_), True, 1.0, stuck)
    readings, is_sound = Readings.of(chain), issued.has(seqs) & _is_plain(issued, seqs)
    agree = readings.agreeing(is_sound, is_open)
    if (failed := (is_open & ~agree).sum()) >= FEWEST:
        more = (unbiased := readings.unbiased()).agreeing(is_sound, is_open)
        if 2 * (is_open & ~more).sum() + FEWEST <= failed:
            readings, agree = unbiased, more
    is_contested = bool(agree.sum() < FEWEST)
    if not is_contested and is_sound.sum() < FEWEST:
        prior = up_by_prior(store, chain) if start + a == store.run_of(first)[0] else None
        is_split = bool(agree.sum() < _MAJORITY * is_open.sum())
        is_contested = readings.differ_from(agree, *prior) if prior else is_split
    return _Test(
        np.isin(own.seqs, seqs[agree]),
        is_contested or not np.isin(own.seqs, seqs).all(),
        readings.scale,
        stuck,
        seqs[agree | is_sound],
    )


def up_by_prior(store: Store, chain: Chain) -> tuple[Floats, float] | None:
    """In the frame of the pose that opens the chain's run, and its largest variance."""
    if not (prior := store.opening_prior(chain)):
        return None
    group, root = store.group, noise_roots([prior], store.group.dof)[0]
    up = group.rotation(group.normalised(np.array(prior.value)))[2]
    sigma = float(np.linalg.norm(np.cross(up, np.eye(3)) @ regular.inverse(root)[3:], ord=2))
    return (up, sigma**2) if sigma < 1 else None


def _repeats(tilts: Tilts) -> Bools:
    """Those that are copies of an earlier one."""
    copies = np.zeros(len(tilts), dtype=np.bool_)
    if (tilts.poses[1:] == tilts.poses[:-1]).any():
        rows = np.column_stack([tilts.poses - tilts.poses[0], tilts.values, tilts.roots.reshape(-1, 4)])
        copies[:] = True
        copies[np.unique(rows + 0.0, axis=0, return_index=True)[1]] = False
    return copies


def _with(store: Store, issued: Issued, view: PathView, bare: Settled | None, more: Ints) -> Settled | None:
    """That fit, with the tilts that are summed and those others."""

    def holds(seqs: Ints) -> Bools:
        return within(issued.summed, seqs) & ~among(issued.rejected, seqs) | np.isin(seqs, more)

    if not bare or not len(tilts := store.tilted(bare.fit.chain, holds).tilts):
        return bare
    near = [view.surroundings.near(x.landmarks, True) or x for x in bare.near[:1]]
    settled = bare.fit.tilted(tilts).settled(near=[*near, *bare.near[1:]])
    return settled if settled.converged else None
