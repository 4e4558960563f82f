"""Finds the robots that see every tag too far or too near, as with a wrong tag size or focal length.

Such a robot's sightings disagree with its odometry, but so do those of one with a wrong wheel radius. Only
its peers can tell which it is: two tags that are seen together are as far apart as the sightings alone say.
"""

from collections.abc import Callable

import numpy as np
from scipy.sparse import csc_array

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.structure.ends import Ends

LEAST_ERROR = 0.04  # Of three quarters of a robot's spans, as a logarithm. A summed layout is good to 1%.
FEWEST_SPANS, ENOUGH_SPANS = 3, 8  # Fewer than enough must err by more, in proportion.
ODD = 4.0  # Times the others' usual error. Some lenses bend every robot's spans, by where it stands.
# Of a range, or of a span. A sighting with such a sigma, as one with no bearing, shows no span. Nor do two
# tags that hang so close together, since noise only ever lengthens what is short.
ROUGH = 0.1
STEADY = 3  # Poses from which two lone sightings must come together. Misread ids seldom pair up twice.


def off_scale(given: Ends, source: Ints, misfits: Callable[[int, int], bool]) -> dict[int, float]:
    """By the label of a robot: how many times too long its spans are.

    `source` labels each claim's robot or sum. With one other source, a span counts only against the one that
    `misfits` more by itself. With more, it is compared with the median of all.
    """
    problem = given.problem
    claim, count, places = problem.end_claim, problem.node_count, given.value[:, : problem.group.dim]
    is_seen = (problem.end_node >= problem.pose_count) & (problem.anchor[claim] > 0) & ~problem.borrowed
    is_raw = (problem.of_kind(Kind.PIECE) | problem.of_kind(Kind.DOUBTFUL))[claim] & is_seen
    is_raw &= given.whole[claim] & (given.sigma_m < ROUGH * np.linalg.norm(places, axis=1))
    if is_raw.sum() <= FEWEST_SPANS:
        return {}
    ends = np.flatnonzero(is_raw | (is_seen & problem.of_kind(Kind.SUM)[claim]))
    is_lone = problem.of_kind(Kind.DOUBTFUL)[claim[ends]]
    views = np.where(is_lone, len(problem.claims) + problem.anchor[claim[ends]], claim[ends])
    keys, first = np.unique(views * count + problem.end_node[ends], return_index=True)
    (views, tags), ends, is_lone = np.divmod(keys, count), ends[first], is_lone[first]
    points = places[ends]

    at = np.flatnonzero((np.diff(views) == 0) & is_raw[ends[1:]])
    a, b = np.divmod(np.unique(tags[at] * count + tags[at + 1]), count)
    shape = len(problem.claims) + problem.pose_count, count
    held = csc_array((np.arange(1, len(ends) + 1), (views, tags)), shape=shape)
    one, other = (held[:, x].multiply(held[:, y] > 0).tocsc().sorted_indices() for x, y in ((a, b), (b, a)))
    pair, rows = np.repeat(np.arange(len(a)), np.diff(one.indptr)), one.data - 1
    lengths = np.log(np.maximum(np.linalg.norm(points[rows] - points[other.data - 1], axis=1), 1e-9))
    width = int(source.max()) + 1
    labels = pair * width + source[claim[ends[rows]]]
    keys, lengths = medians(labels, lengths)
    is_steady = np.bincount(keys.searchsorted(labels), np.where(is_lone[rows], 1, STEADY)) >= STEADY
    (pair, owner), lengths = np.divmod(keys[is_steady], width), lengths[is_steady]
    shortest = np.full(len(a), np.inf)
    np.minimum.at(shortest, pair, lengths)
    sigmas_m = medians(labels, given.sigma_m[ends[np.stack([rows, other.data - 1])]].max(axis=0))[1]
    is_sharp = sigmas_m[is_steady] < ROUGH * np.exp(shortest[pair])
    pair, owner, lengths = pair[is_sharp], owner[is_sharp], lengths[is_sharp]

    pairs, typical = medians(pair, lengths)
    sizes = np.bincount(pair)[pair]
    errors = np.where(sizes > 2, lengths - typical[pairs.searchsorted(pair)], np.nan)
    for i, j in np.flatnonzero(sizes == 2).reshape(-1, 2).tolist():
        for x, y in (i, j), (j, i):
            errors[x] = lengths[x] - lengths[y] if misfits(owner[x], owner[y]) else np.nan
    owner, errors, found = owner[~np.isnan(errors)], errors[~np.isnan(errors)], {}
    for own in (own for own in batches(owner) if len(own) >= FEWEST_SPANS):
        low, middle, high = np.quantile(errors[own], [0.25, 0.5, 0.75])
        others = np.abs(np.delete(errors, own))
        usual = np.median(others[others > 0]) if others.any() else 0.0  # The middle one's is nil by choice.
        if max(low, -high) > max(LEAST_ERROR * max(ENOUGH_SPANS / len(own), 1), high - low, ODD * usual):
            found[int(owner[own[0]])] = float(np.exp(middle))
    return found


def medians(labels: Ints, values: Floats) -> tuple[Ints, Floats]:
    """The labels in order, and the median of each one's values."""
    keys, firsts, counts = np.unique(np.sort(labels), return_index=True, return_counts=True)
    ranked = values[np.lexsort((values, labels))]
    return keys, (ranked[firsts + (counts - 1) // 2] + ranked[firsts + counts // 2]) / 2
