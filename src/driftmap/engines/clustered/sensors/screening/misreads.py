"""Finds the sightings whose id was misread: they are at the very spot of another tag that is being tracked.

They are found with no fit, so those that share an id can't pass for a track, or bend the fit that tests them.
But a mark may really be beside a tag. If anything speaks for that and nothing against, the judge decides.

A glimpse at no tag's spot goes to the judge too, unless all the ground between here and its tag is known.
"""

from collections.abc import Container, Iterable, Iterator
from dataclasses import replace
from math import hypot
from typing import NamedTuple

import numpy as np
from scipy.spatial.distance import cdist

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.chain.steering import steered
from driftmap.engines.clustered.contract import RulesOut, Surroundings
from driftmap.engines.clustered.sensors.screening.screening import (
    OTHER_SPOT_M,
    SHORTEST_TRACK,
    glimpses,
    is_quiet,
)
from driftmap.gaussian import regular
from driftmap.gaussian.factor import MINE, Claim
from driftmap.gaussian.gate import gate
from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Bools, Floats, Ints

_LOOKS = 30  # On each side, that a sighting is compared with.
# Squared distances, in variances. The wider holds if the tracked tag is missing from that look.
_SAME_SPOT, _IN_ITS_PLACE = 2.0, 10.0
_MOST_DRIFT_M = 0.1  # Rough odometry widens no spot beyond this, or none would be sharp enough to compare.
_RARER = 8  # How many times more often the tracked tag is seen at the spot.
_BESIDE_ALARM = 1e-4  # The share of misreadings that pass for a neighbour, and are left to the judge.


class Known(NamedTuple):
    """Of ids, from beyond the chain."""

    sums: Surroundings | None = None
    marks: Container[int] = ()  # See `marks_in`.
    rules_out: RulesOut | None = None

    def is_surveyed(self, landmark: int) -> bool:
        return _pair(landmark, landmark) in self.marks


def marks_in(claims: Iterable[Claim]) -> Iterator[int]:
    """The pairs of landmarks that they put side by side, each as one number. A survey pairs its own."""
    for factor in (claim.factor for claim in claims if claim.factor and claim.factor.landmarks):
        if factor.anchor == MINE:
            yield _pair(factor.landmarks[0], factor.landmarks[0])
        rows, columns = (cdist(factor.landmark_values, factor.landmark_values) < OTHER_SPOT_M).nonzero()
        near = zip(rows.tolist(), columns.tolist(), strict=True)
        yield from (_pair(factor.landmarks[a], factor.landmarks[b]) for a, b in near if a < b)


def _pair(one: int, other: int) -> int:
    return max(one, other) << 63 | min(one, other)


def misread(chain: Chain, known: Known) -> tuple[Bools, Bools]:
    """Those that look misread, and those of them that may be true."""
    points, variances = chain.sighted(steered(chain), np.arange(len(chain.sightings)))
    variances = np.maximum(variances, np.minimum(variances + _drifts(chain), _MOST_DRIFT_M**2))
    hosts = _hosts(np.ascontiguousarray(points), variances, chain.looks, chain.tracks, glimpses(chain))
    out = hosts >= 0
    may_be_true = np.zeros_like(out)
    is_beside, at = _beside(chain, hosts) if out.any() else out, np.flatnonzero(out)
    for rows in (at[alike] for alike in batches(chain.tracks[at] * len(chain.landmarks) + hosts[at])):
        track = chain.tracks[rows[:1]]
        if not is_beside[rows[0]]:
            may_be_true[rows] = _is_borne_out(chain, points, variances, hosts, rows, known)
        elif (
            chain.track_lengths[track[0]] == 1 and known.sums and known.sums.holds(chain.landmarks[track])[0]
        ):
            out[rows] = not _is_borne_out(
                chain, points, variances, hosts, rows, known
            )  # Noise may have put it aside.
        else:
            out[rows] = False
    for row in np.flatnonzero(glimpses(chain) & ~out).tolist():
        out[row] = _is_elsewhere(chain, points, row, known)
    return out, may_be_true


def _is_elsewhere(chain: Chain, points: Floats, row: int, known: Known) -> bool:
    """Whether the map has that glimpse's tag far from those tracked around it."""
    ids = chain.sightings.landmarks
    if not (known.rules_out and known.sums and known.sums.holds(ids[[row]])[0]):
        return False
    rows = np.flatnonzero(~glimpses(chain))
    rows = rows[np.abs(rows - row).argsort(kind="stable")]
    rows = rows[np.unique(ids[rows], return_index=True)[1]]
    sigmas = np.linalg.norm(regular.inverse(chain.sightings.roots[row]), axis=1)
    sigmas[1:] *= chain.sightings.values[row, 0] if chain.sightings.polar[row] else 1.0
    return known.rules_out(int(ids[row]), ids[rows], points[rows] - points[row], hypot(*sigmas))


def _drifts(chain: Chain) -> Floats:
    """By sighting: the variance that a typical step adds to its spot. A sharp sensor's own is far less."""
    dim, seen = chain.group.dim, chain.sightings
    if not len(chain.steps):
        return np.zeros(len(seen))
    step = np.median(1 / np.einsum("nii->ni", chain.steps.roots) ** 2, axis=0)
    ranges = np.where(seen.polar, seen.values[:, 0], np.linalg.norm(seen.values, axis=1))
    return step[:dim].sum() + step[dim:].sum() * ranges**2


def _is_borne_out(
    chain: Chain, points: Floats, variances: Floats, hosts: Ints, rows: Ints, known: Known
) -> bool:
    """Whether there is other evidence of that id beside that tag, and none puts it elsewhere."""
    track, host = chain.tracks[rows[0]], hosts[rows[0]]
    distances = np.linalg.norm(points - points[rows[0]], axis=1)
    own = np.flatnonzero((chain.tracks == track) & (hosts < 0))
    drifts = _drifts(chain)[own] * np.abs(chain.seen_from[own] - chain.seen_from[rows[0]])
    reach_m = np.sqrt(_IN_ITS_PLACE * (variances[own] + variances[rows[0]] + drifts)).clip(max=OTHER_SPOT_M)
    if len(own) >= SHORTEST_TRACK and (distances[own] > reach_m).all():
        return False
    pair = chain.landmarks[[track, host]]
    if known.sums and known.sums.holds(pair[:1])[0]:
        tracked = chain.sightings.landmarks[hosts < 0][distances[hosts < 0].argsort()]
        nearest = tracked[np.sort(np.unique(tracked, return_index=True)[1])[: chain.group.dim]]
        if not (near := known.sums.near(np.union1d(pair, nearest))) or pair[0] not in near.landmarks:
            return False
        gaps = np.linalg.norm(near.points - near.points[near.landmarks == pair[0]], axis=1)
        return bool((gaps[near.landmarks == pair[1]] < OTHER_SPOT_M).any())
    # A misreading takes the place of a reading, so two ids in one look are two tags.
    readings = chain.seen_from[(chain.tracks == host) & (distances < OTHER_SPOT_M)]
    is_second = np.isin(chain.seen_from[rows], readings).any()
    return bool(is_second or any(_pair(int(pair[0]), x) in known.marks for x in pair.tolist()))


def _beside(chain: Chain, hosts: Ints) -> Bools:
    """The sightings with one id that together lie off the tag that they were taken for: a neighbour's."""
    seen, dim, out = chain.sightings, chain.group.dim, np.zeros(len(hosts), dtype=np.bool_)
    rest = chain.keeping(hosts < 0)
    is_tested = (hosts >= 0) & np.isin(chain.landmarks[hosts], rest.landmarks)
    if not is_tested.any() or not is_quiet(fit := Fit.reckoned(rest).settled(pinned=True).fit):
        return out
    renamed = replace(chain, sightings=replace(seen, landmarks=chain.landmarks[hosts])).keeping(is_tested)
    rows, at = fit.restricted(renamed).sighting_rows[:, :, -dim - 1 :], np.flatnonzero(is_tested)
    for alike in batches(chain.tracks[at] * len(chain.landmarks) + hosts[at]):
        slopes, residuals = np.split(rows[alike].reshape(-1, dim + 1), [dim], axis=1)
        explained = slopes @ np.linalg.lstsq(slopes, residuals)[0]
        if (explained**2).sum() > gate(dim, _BESIDE_ALARM):  # That takes the poses to be exact.
            out[at[alike]] = _cost_of_renaming(chain, hosts, at[alike]) > gate(dim, _BESIDE_ALARM)
    return out


def _cost_of_renaming(chain: Chain, hosts: Ints, rows: Ints) -> float:
    """What it adds to the χ² if those sightings are of their host, where the poses can give way too."""
    is_used, ids = hosts < 0, chain.sightings.landmarks.copy()
    is_used[rows], ids[rows] = True, chain.landmarks[hosts[rows]]
    renamed = replace(chain, sightings=replace(chain.sightings, landmarks=ids))
    before, after = (
        Fit.reckoned(x.keeping(is_used)).settled(pinned=True).last.misfit for x in (chain, renamed)
    )
    return after - before


@kernel
def _hosts(points: Floats, variances: Floats, looks: Ints, tracks: Ints, glimpsed: Bools) -> Ints:
    """By sighting: the track at whose spot it is, or -1."""
    out, counts, reach = (
        np.full(len(looks), -1),
        np.zeros(tracks.max() + 1),
        np.zeros(tracks.max() + 1),
    )
    for row in range(len(looks)):
        first = np.searchsorted(looks, looks[row] - _LOOKS)
        stop = np.searchsorted(looks, looks[row] + _LOOKS + 1)
        counts[:], reach[:] = 0, _IN_ITS_PLACE
        for other in range(first, stop):
            if looks[other] == looks[row] and tracks[other] != tracks[row]:
                reach[tracks[other]] = _SAME_SPOT * glimpsed[row]
        for other in range(first, stop):
            square, variance = 0.0, variances[row] + variances[other]
            for axis in range(points.shape[1]):
                square += (points[row, axis] - points[other, axis]) ** 2
            if tracks[other] == tracks[row]:
                counts[tracks[other]] += square < _IN_ITS_PLACE * variance
            elif variance < OTHER_SPOT_M**2:  # A rougher sighting has no spot.
                counts[tracks[other]] += square < min(reach[tracks[other]] * variance, OTHER_SPOT_M**2)
        own, counts[tracks[row]] = counts[tracks[row]], 0
        # Where a path ends, the tracked tag may have come into view only two looks ago.
        is_last = looks[-1] - looks[row] < SHORTEST_TRACK
        track = min(SHORTEST_TRACK, own + 1) if is_last else SHORTEST_TRACK
        if counts.max() >= (track if glimpsed[row] else _RARER * own):
            out[row] = counts.argmax()
    return out
