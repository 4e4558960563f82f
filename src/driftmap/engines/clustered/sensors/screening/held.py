"""Readings that a sensor gives again, digit for digit, while its vehicle drives on.

A detector that hangs does so, and a receiver that has lost its signal. They agree with each other perfectly,
so they would outvote the true steps. A coarse sensor also repeats itself, but not after so long a way.
Readings that were already equal at a halt may be true, and then it is the wheels that spin.
"""

from collections.abc import Container
from itertools import islice, takewhile, tee

import numpy as np

from driftmap.engines.clustered.chain import spots
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.path.store import BLOCK_STEPS, ReadLog, Store
from driftmap.engines.clustered.sensors.screening.stands import halted
from driftmap.gaussian import motion, regular
from driftmap.gaussian.gate import gate
from driftmap.gaussian.readings import noise_roots
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.measurements import PosePrior

_REACH = 2 * BLOCK_STEPS  # Poses.
_MOST_FIXES = 64  # That are read back.
_STEADY = 0.1  # Of its stated noise.


def held_sightings(chain: Chain) -> Bools:
    """All but the first of a tag's equal sightings in a row, if the steps carry them apart."""
    seen, order = chain.sightings, np.argsort(chain.tracks, kind="stable")
    is_same = (np.diff(chain.tracks[order]) == 0) & ~np.diff(seen.values[order], axis=0).any(axis=1)
    is_same = np.append(False, is_same) & ~(seen.trusted | spots.is_undirected(chain))[order]
    held = np.zeros(len(order), dtype=np.bool_)
    if not is_same.any():
        return held
    run = np.cumsum(~is_same) - 1
    firsts, rows = order[~is_same][run[is_same]], order[is_same]
    poses = motion.reckon(chain.steps.values)
    (was, noise), (now, _) = chain.sighted(poses, firsts), chain.sighted(poses, rows)
    of_m, of_rad = (x[chain.seen_from[rows]] - x[chain.seen_from[firsts]] for x in _drifts(chain))
    levers = np.square(now - poses[chain.seen_from[rows], : chain.group.dim]).sum(axis=1)
    has_moved = np.square(now - was).sum(axis=1) > gate(chain.group.dim) * (noise + of_m + of_rad * levers)
    halts = np.append(0, halted(chain).cumsum())
    has_moved &= halts[chain.seen_from[rows]] == halts[chain.seen_from[firsts]]
    if has_moved.any() and _never_repeats(chain, poses, order):
        # After a hang the tag is where the steps have it. After a spin it goes on from where it was held.
        lasts = np.flatnonzero(is_same[:-1] & ~is_same[1:] & (np.diff(chain.tracks[order]) == 0))
        starts = np.flatnonzero(~is_same)[run[lasts]]
        first, last, fresh = (chain.sighted(poses, order[x])[0] for x in (starts, lasts, lasts + 1))
        spun = run[lasts[np.linalg.norm(fresh - last, axis=1) < np.linalg.norm(fresh - first, axis=1)]]
        held[rows] = np.isin(run[is_same], np.setdiff1d(run[is_same][has_moved], spun))
    return held


def _never_repeats(chain: Chain, poses: Floats, order: Ints) -> bool:
    """Whether its other sightings show noise, in fine digits. Or else the vehicle may be stuck."""
    seen, (points, noise) = chain.sightings, chain.sighted(poses, order)
    differs = (np.diff(chain.tracks[order]) == 0) & np.diff(seen.values[order], axis=0).any(axis=1)
    if not differs.any():
        return False
    scatter = np.median((np.square(np.diff(points, axis=0)).sum(axis=1) / (2 * noise[1:]))[differs])
    digit = np.diff(np.unique(seen.values[:, 0])).min(initial=np.inf) / np.median(seen.sigmas[:, 0])
    return bool(scatter > _STEADY**2 and digit < scatter**0.5 / 4)


def is_held_fix(store: Store, read_log: ReadLog, fix: PosePrior, known: Container[int]) -> bool:
    """Whether it equals the priors just before it, and they are `known` to be held or it has driven off.

    A vehicle that comes back to its dock may post the dock's pose again, so the way must also be direct.
    """
    if (last := store.number_of(fix.pose)) is None:
        return False
    start = max(last - _REACH, store.run_of(last)[0])
    blocks = store.blocks[store.block_of(start) : store.block_of(last) + 1]
    seqs = sorted((seq for block in blocks for seq in block.priors if seq < fix.seq), reverse=True)
    priors = (m for seq in seqs[:_MOST_FIXES] for m in read_log(seq, seq) if isinstance(m, PosePrior))
    earlier, recent = tee(priors)
    equal = takewhile(lambda m: m.value == fix.value, recent)
    two = [*islice(equal, 2)]
    if len(two) == 2 and two[0].seq in known and two[0].pose != two[1].pose:  # Or else that is just a copy.
        return True
    run = [fix, *two, *equal]
    first = max(store.number_from(min(m.pose for m in run)), start)
    if first == last or halted(store.chain(max(first - 2, start), last)).any():
        return False
    chain, dim = store.chain(first, last), store.group.dim
    off_m = np.linalg.norm(motion.reckon(chain.steps.values)[-1, :dim])
    way_m = np.linalg.norm(chain.steps.values[:, :dim], axis=1).sum()
    noise = np.square(regular.inverse(noise_roots([fix], store.group.dof))[0, :dim]).sum()
    if not (off_m > way_m / 2 and off_m**2 > gate(dim) * (noise + _drifts(chain)[0][-1])):
        return False
    live = [*islice(earlier, len(run) - 2, None)]  # From the run's first back.
    return _are_noisy(store.chain(start, last), live, (noise / dim) ** 0.5)


def _are_noisy(chain: Chain, fixes: list[PosePrior], sigma_m: float) -> bool:
    """Whether those on it show noise, in fine digits. Or else the vehicle may be stuck."""
    if len(fixes := [m for m in fixes if m.pose in chain.poses]) < 2:
        return False
    dim, places = chain.group.dim, chain.poses.searchsorted([m.pose for m in fixes])
    both = np.array([m.value[:dim] for m in fixes]), motion.reckon(chain.steps.values)[places, :dim]
    stated_m, driven_m = np.linalg.norm(np.diff(both, axis=1), axis=2)
    units = both[0] / 10 ** np.floor(np.log10(_STEADY * sigma_m) + 0.01)
    is_round = np.median(np.abs(units - units.round()).max(axis=1)) < 1e-4
    return bool(np.median(np.abs(stated_m - driven_m)) > _STEADY * sigma_m and not is_round)


def _drifts(chain: Chain) -> Floats:
    """By pose: the variances of the steps so far, in position and then in heading."""
    variances = np.einsum("nii->ni", chain.steps.roots) ** -2.0
    return np.pad(np.add.reduceat(variances, [0, chain.group.dim], axis=1).cumsum(axis=0), ((1, 0), (0, 0))).T
