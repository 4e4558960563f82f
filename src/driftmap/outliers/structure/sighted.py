"""Starting values for paths that only sightings of landmarks hold in place.

Odometry alone may be a whole turn out, and a solve from there leaves a twist in the path that no step undoes.
So rotations are taken as plain matrices, as in `placement.relaxed`. Every step and every sighting is then
linear, in each axis by itself. The answer shrinks away from whatever is held, but its headings are right.
"""

import numpy as np

from driftmap.gaussian.linear import least_squares
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats
from driftmap.outliers.structure.placement import Links, nearest_rotation, weights_of


def relaxed_with_points(
    group: Group, values: Floats, pose_count: int, links: Links, points: Links, free: Bools
) -> Floats:
    """`points` are links that give only a position. Whatever isn't `free` stays where it is."""
    dim, count, both = group.dim, len(values), Links.of([links, points])
    rotations, offsets = group.rotation(values[:pose_count]), both.a_from_b[:, :dim]
    # The unknowns are each node's position, and then each pose's row of its rotation.
    moves = np.zeros((len(both.a), 3, dim))
    moves[:, 0, 0], moves[:, 1, 0], moves[:, 2] = -1.0, 1.0, -offsets
    turns = np.zeros((len(links.a), dim, 3, dim))
    turns[:, :, 0], turns[:, :, 1] = -group.rotation(links.a_from_b).mT, np.eye(dim)
    turned = np.column_stack([links.a, links.b, links.b]).repeat(dim, 0) + count
    unknowns = np.vstack([np.column_stack([both.a, both.b, both.a + count]), turned])
    gaps = values[both.a, :dim] - values[both.b, :dim]
    twists = (rotations[links.a] @ group.rotation(links.a_from_b) - rotations[links.b]).mT.reshape(-1, dim)
    sigmas = np.append(both.sigma_m, links.sigma_rad.repeat(dim))
    lanes = np.append(np.ones(count, dtype=np.int64), np.full(pose_count, dim)) * np.append(
        free, free[:pose_count]
    )
    errors = np.vstack([gaps + times(rotations[both.a], offsets), twists])
    slopes = np.vstack([moves, turns.reshape(-1, 3, dim)])
    change = least_squares(unknowns, slopes, weights_of(sigmas), errors, lanes)
    rotations = nearest_rotation(rotations + change[count:].mT)
    errors = gaps + times(rotations[both.a], offsets)
    shifts = least_squares(
        unknowns[: len(gaps), :2], moves[:, :2, :1], weights_of(both.sigma_m), errors, free
    )
    out = values.copy()
    out[:, :dim] += shifts[:, 0]
    out[:pose_count] = group.pose_of(rotations, out[:pose_count, :dim])
    return np.where(free[:, None], out, values)
