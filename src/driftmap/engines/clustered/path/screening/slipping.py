"""How far a chain's poses would move if its wheels had slipped for longer than the verdicts say.

A verdict rejects as few steps as make the rest fit, or else the sightings that contradict them. But wheels
spin or stick for a while, and sightings tell only how far the robot went between two looks. So the steps
around each verdict are *suspect*, as far as a tag clears them. The rival explanation is the fit in which
each of those may be as wrong as any step there is long. See journal/suspect-steps.md.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain import spots
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.easing import suspect_fit
from driftmap.engines.clustered.chain.fit import Settled
from driftmap.engines.clustered.path.screening.screening import OTHER_SPOT_M, as_positions, spanned
from driftmap.engines.clustered.path.screening.slips import odd_steps
from driftmap.engines.clustered.path.screening.stands import runs_in
from driftmap.gaussian import motion, regular
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Bools, Floats, Ints

_HIDDEN_SIGMAS = 20.0  # Of a range: the way along which steps can be half wrong, and pass the wide gate.
_FREE_M, _FREE_RAD = 0.9, 0.3  # The sigmas of all the rejected steps together.
_UNDONE = 0.75  # Of the larger of two slips: the most that they leave, if one only undoes the other.
_PACE_STEPS = 5


class Slip(NamedTuple):
    """For the poses among suspect steps. Each has a column for its position, and one for its heading."""

    places: Ints
    gaps: Floats  # From the rival's pose.
    variances: Floats  # What the rival's pose has more of.


class _Witnesses(NamedTuple):
    """Sightings that are out, but that a slip between two places would explain."""

    rows: Ints
    first: int
    last: int
    is_paced: bool  # Odometry changes its pace there, by about as much as they say that it has slipped.


@dataclass(frozen=True, eq=False)
class Judged:
    """A chain with all its measurements, and the verdicts on them."""

    chain: Chain
    is_rejected: Bools  # By step.
    is_contested: Bools  # The steps that are in, but in a conflict.
    is_out: Bools  # By sighting.

    @cached_property
    def blamed(self) -> Bools:
        """The steps that tags contradict. One that leaps out from its neighbours has slipped alone."""
        blamed = (self.is_rejected | self.is_contested) & ~self._is_odd & spanned(self.chain)
        for each in self._witnesses:
            blamed[each.first : each.last] = True
        return blamed

    def slip(self, first: int, last: int) -> Slip | None:
        """Around the blamed steps between those places, if there are any."""
        if not self.blamed[first:last].any():
            return None
        group, judged = self.chain.group, self._fit(self.is_rejected, self._pace, ~self.is_out)
        strained = _strained(judged)
        suspect = self._around(self.blamed | strained)
        if not self._may_go_on_unseen:
            suspect &= spanned(self.chain)
        errors = np.maximum(self._pace, self._mean_error(judged))
        rival = self._fit(suspect, errors, ~self.is_out)
        if self._witnesses:
            is_heard = ~self.is_out
            is_heard[np.concatenate([each.rows for each in self._witnesses])] = True
            heard = self._fit(suspect, errors, is_heard)
            scale = max(rival.last.misfit / max(rival.fit.chain.redundancy, 1), 1.0)
            more = heard.fit.chain.redundancy - rival.fit.chain.redundancy
            if not heard.last.misfit - rival.last.misfit < scale * gate(more):
                rest = replace(self, chain=self.chain.keeping(~self.is_out), is_out=self.is_out[~self.is_out])
                return rest.slip(first, last)
            rival = heard
        is_own = np.zeros_like(suspect)
        is_own[first:last] = self.blamed[first:last]
        behind = self._fallen_behind(judged)
        places = np.flatnonzero(self._around(is_own | strained) | behind.any(axis=1)) + 1
        gaps = group.difference(judged.fit.poses[places], rival.fit.poses[places])
        variances = np.maximum(_variances(rival) - _variances(judged), 0.0)[places]
        sums = (np.add.reduceat(x, [0, group.dim], axis=1) for x in (gaps**2, variances))
        return Slip(places, np.maximum(np.sqrt(next(sums)), behind[places - 1]), next(sums))

    def _fallen_behind(self, judged: Settled) -> Floats:
        """By step, in position and in heading: how far its end may be held back by a camera that was late.

        While a camera falls behind, wheels seem to spin. When it catches up, they seem to stick by as much.
        But wheels that truly stick also show it in their own pace.
        """
        group, poses, stated = self.chain.group, judged.fit.poses, self.chain.steps.values
        errors, behind = (
            group.difference(stated, group.between(poses[:-1], poses[1:])),
            np.zeros((len(stated), 2)),
        )
        runs = runs_in(self.is_rejected)
        totals = [errors[first:stop].sum(axis=0) for first, stop in runs]
        for ((first, _), one), ((start, stop), other) in pairwise(zip(runs, totals, strict=True)):
            sizes = np.sqrt(np.add.reduceat(np.square([one, other]), [0, group.dim], axis=1)).max(axis=0)
            pace = np.median(stated[max(start - _PACE_STEPS, 0) : start, : group.dim], axis=0)
            unshown = other[: group.dim] + (stated[start:stop, : group.dim] - pace).sum(axis=0)
            is_smooth = np.linalg.norm(unshown) > np.linalg.norm(other[: group.dim]) / 2
            if is_smooth and np.linalg.norm((one + other)[: group.dim]) < _UNDONE * sizes[0]:
                behind[first : stop - 1] = np.maximum(behind[first : stop - 1], sizes)
        return behind

    @cached_property
    def _is_odd(self) -> Bools:
        places, is_beside = np.arange(len(self.chain.steps)), np.pad(self.is_rejected, 1)
        return np.asarray(np.isin(places, odd_steps(self.chain, places)) & ~is_beside[:-2] & ~is_beside[2:])

    @cached_property
    def _pace(self) -> Floats:
        """By axis: the most that a step states. Wheels that spin or stick are wrong by no more."""
        moves = self.chain.group.log(self.chain.steps.values[~self._is_odd])
        return np.asarray(np.abs(moves).max(axis=0, initial=0.0))

    @cached_property
    def _pace_m(self) -> float:
        return float(np.linalg.norm(self._pace[: self.chain.group.dim]))

    def _mean_error(self, judged: Settled) -> Floats:
        """By axis: that of the rejected steps, if it is shared by all between the same looks."""
        group, poses, at = self.chain.group, judged.fit.poses, np.flatnonzero(self.is_rejected & self.blamed)
        errors = group.difference(self.chain.steps.values[at], group.between(poses[at], poses[at + 1]))
        return np.asarray(np.abs(errors.sum(axis=0)) / max(np.isin(self._legs, self._legs[at]).sum(), 1))

    @cached_property
    def _legs(self) -> Ints:
        """By step: how many looks come before it."""
        return np.unique(self.chain.seen_from).searchsorted(np.arange(len(self.chain.steps)), side="right")

    @cached_property
    def _witnesses(self) -> list[_Witnesses]:
        """Of each tag: those before or after all that are in, while wheels could be wrong by each jump."""
        chain, found = self.chain, list[_Witnesses]()
        if not (tails := list(self._tails())):
            return found
        poses = motion.reckon(chain.steps.values)
        for rows in tails:
            rows = np.append(rows[0], rows[1:][~self._are_misread(poses, rows[1:])])
            (points, variances), places = chain.sighted(poses, rows), chain.seen_from[rows]
            noise_m = np.sqrt(gate(1) * (variances[1:] + variances[:-1]))
            jumps_m = np.linalg.norm(np.diff(points, axis=0), axis=1)
            is_in_reach = jumps_m < np.abs(np.diff(places)) * self._pace_m + noise_m
            if len(heard := rows[1:][np.logical_and.accumulate(is_in_reach)]):
                kept, out = places[:2].tolist()
                first, last = sorted([kept, out])
                jump = np.diff(chain.group.to_local(poses[first], points[:2]), axis=0)[0]
                found.append(_Witnesses(heard, first, last, self._is_paced(kept, out, jump)))
        return found

    def _are_misread(self, poses: Floats, rows: Ints) -> Bools:
        """Whether each of one tag's sightings is at the spot of another, as that is next seen."""
        chain = self.chain
        kept = np.flatnonzero(~self.is_out & (chain.tracks != chain.tracks[rows[0]]))
        (points, variances), found = chain.sighted(poses, rows), np.zeros(len(rows), dtype=np.bool_)
        for track in (kept[own] for own in batches(chain.tracks[kept])):
            others, more = chain.sighted(poses, track.take(track.searchsorted(rows), mode="clip"))
            most = gate(chain.group.dim) * (variances + more)
            found |= np.square(points - others).sum(axis=1) < np.minimum(most, OTHER_SPOT_M**2)
        return found & ~spots.is_undirected(chain)[rows]

    def _is_paced(self, kept: int, out: int, jump: Floats) -> bool:
        """Whether a tag's jump between those places would mostly go, at some pace beyond the kept one.

        The slip may have begun as far back as sightings can hide it.
        """
        moves, way = self.chain.steps.values[:, : self.chain.group.dim], np.sign(out - kept)
        far = kept - way * (abs(out - kept) + int(2 * self._hidden_steps))
        between, beside = (moves[slice(*sorted([kept, max(x, 0)]))] for x in (out, far))
        excesses = way * (between.sum(axis=0) - len(between) * beside)
        return bool((np.linalg.norm(jump - excesses, axis=1) < np.linalg.norm(jump) / 2).any())

    @cached_property
    def _hidden_steps(self) -> float:
        hidden_m = _HIDDEN_SIGMAS * float(np.median(self.chain.sightings.sigmas[:, 0]))
        count = len(self.chain.steps)
        return min(hidden_m / self._pace_m, count) if self._pace_m else count

    @cached_property
    def _may_go_on_unseen(self) -> bool:
        """That takes a second sign of the slip. One tag alone is far more often false, or has moved."""
        tags = {int(self.chain.tracks[each.rows[0]]) for each in self._witnesses}
        has_verdict = (self.blamed & (self.is_rejected | self.is_contested)).any()
        return bool(has_verdict or len(tags) > 1 or any(each.is_paced for each in self._witnesses))

    def _tails(self) -> Iterator[Ints]:
        """Each track's outermost sighting that is in, followed by those beyond it."""
        for rows in batches(self.chain.tracks):
            if len(kept := np.flatnonzero(~self.is_out[rows])):
                yield from (tail for tail in (rows[kept[-1] :], rows[kept[0] :: -1]) if len(tail) > 1)

    def _around(self, blamed: Bools) -> Bools:
        """With the steps on each side, until a tag has been seen at both ends of a way that hides no slip."""
        chain, suspect = self.chain.keeping(~self.is_out), blamed.copy()
        count, least = len(blamed), self._hidden_steps
        tracks = [chain.seen_from[rows] for rows in batches(chain.tracks)]
        for first, stop in runs_in(blamed):
            before = min((_cleared(first - places[::-1], least) for places in tracks), default=np.inf)
            after = min((_cleared(places - stop, least) for places in tracks), default=np.inf)
            suspect[int(max(first - before, 0)) : int(min(stop + after, count))] = True
        return suspect

    def _fit(self, is_loose: Bools, errors: Floats, is_seen: Bools) -> Settled:
        """With those sightings. The loose steps between two looks may all be wrong alike, by so much."""
        chain, group = self.chain.keeping(is_seen & ~spots.is_undirected(self.chain)), self.chain.group
        more = np.outer(np.bincount(self._legs, is_loose)[self._legs] * is_loose, errors**2)
        free = np.repeat([_FREE_M, _FREE_RAD], [group.dim, group.dof - group.dim])
        more[self.is_rejected] += free**2 / max(self.is_rejected.sum(), 1)
        more[self.is_rejected] += group.log(chain.steps.values[self.is_rejected]) ** 2
        roots, at = chain.steps.roots.copy(), np.flatnonzero(is_loose | self.is_rejected)
        spreads = regular.inverse(roots[at])
        covariances = spreads @ spreads.mT + more[at, :, None] * np.eye(group.dof)
        roots[at] = regular.cholesky(regular.inverse(covariances)).mT
        chain = as_positions(chain.keeping(~spots.is_unplaced(chain)))
        return suspect_fit(replace(chain, steps=replace(chain.steps, roots=roots)), pinned=True)


def _strained(settled: Settled) -> Bools:
    """The steps that fail by the sightings. They are in if they were issued before those came."""
    dof, misfits = settled.fit.chain.group.dof, np.square(settled.fit.step_rows[..., -1]).sum(axis=1)
    return np.asarray(misfits > gate(dof) * max(float(np.median(misfits)) / gate(dof, 0.5), 1.0))


def _cleared(places: Ints, least: float) -> float:
    """The first of a track's ascending places that is at least so far beyond one that is not negative."""
    places = places[places >= 0]
    far = places[places >= places[:1] + least]
    return float(far[0]) if len(far) else np.inf


def _variances(settled: Settled) -> Floats:
    """By pose and axis, given the first pose."""
    dof, given = settled.fit.chain.group.dof, settled.last.given()
    by_tags = given.gains[..., dof:-1] @ regular.inverse(settled.last.triangle[dof:-1, dof:-1])
    return np.asarray(np.einsum("nii->ni", given.spreads) + (by_tags**2).sum(axis=2))
