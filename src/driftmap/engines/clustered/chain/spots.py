"""Where a chain's sightings put its landmarks, before any fit.

A range and a bearing stand for a point only while both are sharp. A rough one says that the landmark is
somewhere on a ray or an arc, so it takes a track of them to place it, and a fit that starts from one strays.
"""

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.gaussian import motion, regular
from driftmap.model.arrays import Bools, Floats

_MOST_SHARP_RANGE = 1 / 30  # A sharp range's sigma, over the range.
_MOST_SHARP_SAG = 1 / 4  # Of the arc that a sharp bearing's sigma spans, in the range's sigmas.
_MOST_ANGLE = 1.5  # The sigma of a bearing that has some say in which side a landmark is on.
_MOST_PLACED = 0.1  # A placed landmark's sigma, over its range.
_NO_RANGE_M, _NO_ECHO_SIGMAS = 1e-3, 10.0  # At a shorter range, a bearing would outweigh all else.
_USUAL_M = 10.0  # Stands for a range whose sigma is larger, and whose value is therefore a dummy.


def is_rough(chain: Chain) -> Bools:
    """By sighting. It goes by the typical range, since the measured one may be all noise."""
    seen = chain.sightings
    if not len(ranges := seen.values[seen.polar, 0]):
        return seen.polar
    typical, sigmas = np.partition(ranges, len(ranges) // 2)[len(ranges) // 2], seen.sigmas
    sags = typical * sigmas[:, 1:].max(axis=1) ** 2
    return seen.polar & (
        (sigmas[:, 0] > _MOST_SHARP_RANGE * typical) | (sags > _MOST_SHARP_SAG * sigmas[:, 0])
    )


def is_undirected(chain: Chain) -> Bools:
    """The sightings that are ranges alone. Along a straight path, no number of them places a landmark."""
    return chain.sightings.polar & (chain.sightings.sigmas[:, 1:] > _MOST_ANGLE).any(axis=1)


def is_on_axis(chain: Chain) -> Bools:
    """The sightings of a point at the sensor, or right above or below it, where no bearing moves it.

    Their noise can't be restated as that of a position: its root would have no inverse.
    """
    seen = chain.sightings
    return seen.polar & (np.linalg.norm(chain.group.cartesian(seen.values)[:, :2], axis=1) < _NO_RANGE_M)


def is_no_echo(chain: Chain) -> Bools:
    """What a sensor gives for no reading: a position of zero, or a range too near it for noise."""
    seen = chain.sightings
    ranges = seen.values[:, 0]
    out: Bools = np.where(seen.polar, ranges < _NO_RANGE_M, ~seen.values.any(axis=1))
    if not (out & seen.polar).any():
        return out
    places = motion.reckon(chain.steps.values)[chain.seen_from, : chain.group.dim]
    for track in np.unique(chain.tracks[out & seen.polar]).tolist():
        own = np.flatnonzero(seen.polar & (chain.tracks == track))
        if (
            typical := np.median(ranges[own])
        ) < _NO_RANGE_M:  # A short track of rough ranges may all be under.
            out[own] &= (ranges[own] > -_NO_RANGE_M) | (-ranges[own] > _NO_ECHO_SIGMAS * seen.sigmas[own, 0])
        else:
            # A robot that passes over the landmark is far nearer than is typical. The sightings next to each
            # say how near it may be, given how far it has moved since.
            echoes, empty = own[~out[own]], own[out[own]]
            beside = echoes.take(echoes.searchsorted(empty) - np.arange(2)[:, None], mode="clip")
            least = ranges[beside] - np.linalg.norm(places[beside] - places[empty], axis=2)
            expected = np.minimum(typical, least.min(axis=0))
            sigmas = np.linalg.norm(regular.inverse(seen.roots[empty])[:, 0], axis=1)
            out[empty] = expected - ranges[empty] > _NO_ECHO_SIGMAS * sigmas
    return out


def is_unplaced(chain: Chain) -> Bools:
    """The sightings in tracks that are too rough, or seen from too few sides, for a fit to start from."""
    if not (rough := is_rough(chain)).any():
        return rough
    poses = motion.reckon(chain.steps.values)
    points, information = triangulated(chain, poses)
    ranges = np.linalg.norm(points[chain.tracks] - poses[chain.seen_from, : chain.group.dim], axis=1)
    most_m = _MOST_PLACED * np.bincount(chain.tracks, ranges) / chain.track_lengths
    is_loose = np.linalg.eigvalsh(information)[:, 0] * most_m**2 < 1
    return np.asarray((is_loose & is_all_rough(chain, rough))[chain.tracks])


def is_all_rough(chain: Chain, rough: Bools) -> Bools:
    """By landmark."""
    return np.asarray(np.bincount(chain.tracks[rough], minlength=len(chain.landmarks)) == chain.track_lengths)


def triangulated(chain: Chain, poses: Floats) -> tuple[Floats, Floats]:
    """Each landmark as the weighted mean of its sightings' points, and about its information."""
    seen, dim = chain.sightings, chain.group.dim
    points, variances = chain.sighted(poses, np.arange(len(seen)))
    units = np.column_stack([np.ones(len(seen)), seen.values[:, 1:]])
    rays = np.einsum("nij,nj->ni", motion.rotations_of(poses)[chain.seen_from], chain.group.cartesian(units))
    ranges, turn = np.hypot(seen.values[:, 0], seen.sigmas[:, 0]), seen.sigmas[:, 1:].max(axis=1) ** 2
    ranges = np.where(seen.sigmas[:, 0] > _USUAL_M, _USUAL_M, ranges)
    across = np.where(seen.polar, ranges**2 * turn, variances)
    along = np.where(seen.polar, seen.sigmas[:, 0] ** 2 + across * turn, variances)
    lines = rays[:, :, None] * rays[:, None]
    weights = lines / along[:, None, None] + (np.eye(dim) - lines) / across[:, None, None]
    information, pulls = np.zeros((len(chain.landmarks), dim, dim)), np.zeros((len(chain.landmarks), dim, 1))
    np.add.at(information, chain.tracks, weights)
    np.add.at(pulls, chain.tracks, weights @ points[:, :, None])
    return (np.linalg.pinv(information, 1e-14, hermitian=True) @ pulls)[:, :, 0], information
