"""Starting values for poses, from the relative poses between them.

A spanning tree of the surest links places every pose. Where that leaves a cycle badly open, the chordal
relaxation spreads the error first: rotations by linear least squares on their matrices, then positions
(Carlone, Tron, Daniilidis and Dellaert, "Initialization techniques for 3D SLAM", ICRA 2015).
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.linear import from_differences, least_squares
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.structure import forest

OPEN_RAD = 0.5  # A cycle that is open by more than this needs the chordal start.


class Links(NamedTuple):
    """Poses `b` as seen from poses `a`."""

    a: Ints
    b: Ints
    a_from_b: Floats
    sigma_m: Floats
    sigma_rad: Floats

    @classmethod
    def of(cls, parts: Sequence["Links"]) -> "Links":
        return cls(*map(np.concatenate, zip(*parts, strict=True)))

    def where(self, chosen: Ints | Bools) -> "Links":
        return Links(*(column[chosen] for column in self))  # type: ignore[arg-type]

    def openings_rad(self, group: Group, values: Floats) -> Floats:
        """How far each link's rotation is from the one in those values."""
        error = group.difference(self.a_from_b, group.between(values[self.a], values[self.b]))
        return np.linalg.norm(error[:, group.dim :], axis=-1)


def along_tree(group: Group, count: int, a: Ints, b: Ints, a_from_b: Floats) -> tuple[Floats, Ints]:
    """Each node's pose from the smallest node that it is linked to, and that node. Earlier links win."""
    tree = np.flatnonzero(forest.spanning(count, a, b))
    parent, edge, children = forest.rooted(count, a[tree], b[tree])
    links = tree[edge[children]]
    poses = np.tile(group.identity(), (count, 1))
    poses[children] = a_from_b[links]
    upward = children[a[links] == children]
    poses[upward] = group.inverse(poses[upward])
    while len(children := children[parent[parent[children]] != parent[children]]):
        poses[children] = group.compose(poses[parent[children]], poses[children])
        parent[children] = parent[parent[children]]
    return poses, parent


def relaxed(group: Group, poses: Floats, links: Links) -> Floats:
    """The chordal estimate. The smallest of each linked set of poses stays where it is."""
    if not len(links.a):
        return poses
    count, dim = len(poses), group.dim
    free = forest.joined(np.arange(count), links.a, links.b) != np.arange(count)
    rotations = group.rotation(poses).swapaxes(1, 2)  # Transposed, so that R_b = R_a · Z acts on the left.
    turns = group.rotation(links.a_from_b).swapaxes(1, 2)
    rotations += _correction(links, turns, rotations, 0.0, links.sigma_rad, free)
    rotations = nearest_rotation(rotations.swapaxes(1, 2))
    steps = times(rotations[links.a], links.a_from_b[:, :dim])[:, None]
    positions = poses[:, None, :dim].copy()
    positions += _correction(links, np.ones((len(steps), 1, 1)), positions, steps, links.sigma_m, free)
    return np.where(free[:, None], group.pose_of(rotations, positions[:, 0]), poses)


def weights_of(sigma: Floats) -> Floats:
    """Within a range that leaves a least-squares problem well conditioned."""
    typical = np.median(sigma)
    return (typical / np.clip(sigma, typical / 100, typical * 100)) ** 2


def _correction(
    links: Links, factor: Floats, x: Floats, offset: Floats | float, sigma: Floats, free: Bools
) -> Floats:
    """The change in the free blocks of x that best satisfies x_b = factor · x_a + offset on every link."""
    count, width = factor.shape[:2]
    weights = weights_of(sigma).repeat(width)
    slopes = np.stack([-factor, np.broadcast_to(np.eye(width), factor.shape)], axis=2).reshape(-1, 2, width)
    errors = (factor @ x.take(links.a, 0) + offset - x.take(links.b, 0)).reshape(count * width, -1)
    return least_squares(np.column_stack([links.a, links.b]).repeat(width, 0), slopes, weights, errors, free)


def spaced(points: Floats, a: Ints, b: Ints, gaps: Floats, free: Bools) -> Floats:
    """Moves free points to best satisfy points[b] − points[a] = gaps. A set that is all free keeps one."""
    label = np.where(free, np.arange(len(points)) + 1, 0)
    free = forest.joined(np.arange(len(points) + 1), label[a], label[b])[label] != label
    return points + from_differences(a, b, gaps - (points.take(b, 0) - points.take(a, 0)), free)


def nearest_rotation(matrices: Floats) -> Floats:
    if matrices.shape[-1] == 2:
        angle = np.arctan2(matrices[:, 1, 0] - matrices[:, 0, 1], matrices[:, 0, 0] + matrices[:, 1, 1])
        cos, sin = np.cos(angle), np.sin(angle)
        return np.stack([cos, -sin, sin, cos], axis=-1).reshape(-1, 2, 2)
    left, _, right = np.linalg.svd(matrices)
    left[:, :, -1] *= np.sign(np.linalg.det(left @ right))[:, None]
    return left @ right


def fitted(group: Group, in_a: Floats, in_b: Floats) -> Floats:
    """The poses a_from_b that best take each set of points (n, k, dim) in b to the same points in a."""
    if not len(in_a):
        return np.empty((0, group.size))
    centre_a, centre_b = in_a.mean(axis=1), in_b.mean(axis=1)
    rotation = nearest_rotation((in_a - centre_a[:, None]).swapaxes(1, 2) @ (in_b - centre_b[:, None]))
    return group.pose_of(rotation, centre_a - times(rotation, centre_b))


def fitted_in_groups(group: Group, labels: Ints, in_a: Floats, in_b: Floats) -> tuple[Ints, Floats]:
    """The same for points (n, dim) with ascending labels. Also returns where each label starts."""
    first = np.flatnonzero(np.diff(labels, prepend=-1))
    if not len(first):
        return first, np.empty((0, group.size))
    centre_a, centre_b, products = _moments(
        np.append(first, len(labels)), *map(np.ascontiguousarray, (in_a, in_b))
    )
    rotation = nearest_rotation(products)
    return first, group.pose_of(rotation, centre_a - times(rotation, centre_b))


@kernel
def _moments(starts: Ints, a: Floats, b: Floats) -> tuple[Floats, Floats, Floats]:
    """By run of points: both centres, and the sum of the outer products about them."""
    count, dim = len(starts) - 1, a.shape[1]
    centre_a, centre_b, products = np.zeros((count, dim)), np.zeros((count, dim)), np.zeros((count, dim, dim))
    for run in range(count):
        for n in range(starts[run], starts[run + 1]):
            for i in range(dim):
                centre_a[run, i] += a[n, i] / (starts[run + 1] - starts[run])
                centre_b[run, i] += b[n, i] / (starts[run + 1] - starts[run])
        for n in range(starts[run], starts[run + 1]):
            for i in range(dim):
                for j in range(dim):
                    products[run, i, j] += (a[n, i] - centre_a[run, i]) * (b[n, j] - centre_b[run, j])
    return centre_a, centre_b, products


def sides_and_height(corners: Floats) -> tuple[Floats, Floats]:
    """The side lengths of simplices (..., dim, dim), and how far each is from failing to hold a rotation.

    A simplex is the fewest points that hold a body: two in the plane, or three in space.
    """
    edges = corners - np.roll(corners, 1, axis=-2)
    sides = np.sqrt(np.einsum("...i,...i", edges, edges))
    if corners.shape[-1] == 2:
        return sides[..., :1], sides[..., 0]
    area = np.linalg.norm(np.cross(edges[..., 0, :], edges[..., 1, :]), axis=-1)
    return sides, area / np.maximum(sides.max(axis=-1), 1e-12)


def widest_simplex(points: Floats) -> Ints:
    """Positions of a simplex among the points that is nearly as well spread as any."""
    first = int(np.argmax(np.linalg.norm(points - points[0], axis=1)))
    chosen = [first, int(np.argmax(np.linalg.norm(points - points[first], axis=1)))]
    if points.shape[1] == 3:
        areas = np.cross(points - points[first], points[chosen[1]] - points[first])
        chosen.append(int(np.argmax(np.linalg.norm(areas, axis=1))))
    return np.array(chosen)


def moved(group: Group, values: Floats, pose_count: int, nodes: Ints, by: Floats) -> Floats:
    """The values after each of those nodes is moved rigidly by its pose in `by`."""
    values, posed = values.copy(), nodes < pose_count
    poses, points = nodes[posed], nodes[~posed]
    values[poses] = group.compose(by[posed], values[poses])
    values[points, : group.dim] = group.from_local(by[~posed], values[points, : group.dim])
    return values


def rebased(group: Group, values: Floats, real_poses: int, pose_count: int, frames: Ints) -> Floats:
    """The values with the origin of every local frame exactly at the identity."""
    astray = np.flatnonzero(frames[:real_poses] == np.arange(real_poses))
    astray = astray[(values[astray] != group.identity()).any(axis=1)]
    if not len(astray):
        return values
    nodes = np.flatnonzero(np.isin(frames, astray))
    values = moved(group, values, pose_count, nodes, group.inverse(values[frames[nodes]]))
    values[astray] = group.identity()
    return values
