"""Messages about a made-up tunnel's tags, for testing sums without a path."""

import numpy as np
from scipy.spatial.transform import Rotation

from driftmap.engines.clustered.contract import Cover, Term
from driftmap.gaussian.message import Gaussian
from driftmap.geometry import GROUPS


def tags(count, dim, rng, ring=False):
    along, side = 8.0 * np.arange(count) + rng.uniform(-1.5, 1.5, count), 2.5 * (-1.0) ** np.arange(count)
    radius = 8.0 * count / (2 * np.pi)
    flat = (radius + side) * [np.cos(along / radius), np.sin(along / radius)] if ring else [along, side]
    return np.column_stack([*flat, rng.uniform(0, 2.5, count)])[:, :dim]


def message(ids, points, rng, sigma_m=0.005):
    """Each three in a row, seen from somewhere unknown, and stated in a frame of its own."""
    order, (count, dim) = np.argsort(ids), points.shape
    turn = Rotation.from_rotvec(rng.normal(size=3) * [dim == 3, dim == 3, 1]).as_matrix()[:dim, :dim]
    seen = (points + rng.normal(0, sigma_m, points.shape) - points[0]) @ turn
    information = np.zeros((count * dim, count * dim))
    for first in range(count - 2):
        rigid = GROUPS[dim].generators(seen[first : first + 4]).reshape(-1, GROUPS[dim].dof)
        at = slice(first * dim, first * dim + len(rigid))
        information[at, at] += (np.eye(len(rigid)) - rigid @ np.linalg.pinv(rigid)) / (2 * sigma_m) ** 2
    at = np.arange(count * dim).reshape(count, dim)[order].ravel()
    return Gaussian(np.asarray(ids)[order], seen[order], information[np.ix_(at, at)], np.zeros(count * dim))


def term(first_seq, last_seq, *messages, needs=(), taken_s=1.8e9):
    cover = Cover(np.array([[first_seq, last_seq]]), np.empty(0, dtype=np.int64), taken_s)
    return Term(cover, messages, np.array(needs, dtype=np.int64).reshape(-1, 2))
