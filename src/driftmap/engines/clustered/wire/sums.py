"""A summary's Gaussians as bytes. As in a piece, the rows are coarse and the gradient is exact."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.summaries.blocks import UNUSED, Blocks, Shapes
from driftmap.engines.clustered.summaries.digest import Hold
from driftmap.engines.clustered.summaries.loose import Loose, absorbed
from driftmap.engines.clustered.summaries.triangle import Normal, Triangle
from driftmap.engines.clustered.wire import gaussians
from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.geometry import Group
from driftmap.graph.factor import Factor
from driftmap.model.arrays import Bools, Floats, Ints

# A Gaussian's *fineness* counts halvings of these: a row's error and a residual's step in sigmas, and the
# grid of the stated points. A row's error counts only as the map strays from the owners' beliefs.
_ROW_ERROR, _RESIDUAL_STEP, _GRID_M = 0.02, 2.0**-8, 2.0**-5
_STIFF_SIGMA_M = 0.25
FOR_MERGING = 2  # A digest crosses only a few links, so it is this much finer than a sum.
_PULL_BITS, _HOLD_BITS, _HOLD_TURN = 13, 5, 2.0**-9


def fineness_for(largest_sigma_m: float) -> int:
    """A floppy map magnifies rounding."""
    return int(np.clip(np.round(np.log2(largest_sigma_m / _STIFF_SIGMA_M)), 2, 12))


class Sum(NamedTuple):
    """One owner's digest, or several merged."""

    blocks: Blocks
    pulls: list[Loose]
    fineness: int


def write_sum(out: Writer, normal: Normal, pulls: Sequence[Loose], fineness: int) -> None:
    normal, pulls = absorbed(normal, pulls)
    out.put(fineness)
    write_pulls(out, pulls)
    _write_blocks(out, normal, fineness)


def read_sum(source: Reader, group: Group) -> Sum:
    fineness, pulls = source.one(), read_pulls(source, group)
    return Sum(_read_blocks(source, group, fineness), pulls, fineness)


def write_pulls(out: Writer, pulls: Sequence[Loose]) -> None:
    out.put(len(pulls))
    for owner, seqs, pin, ids, gradient in pulls:
        out.put(owner, *((pin[0] + 1, pin[1]) if pin else (0,)))
        out.ids(seqs)
        out.ids(ids)
        out.rounded(
            gradient, gaussians.write_steps(out, np.abs(gradient).max(initial=1e-3)[None] * 2.0**-_PULL_BITS)
        )


def read_pulls(source: Reader, group: Group) -> list[Loose]:
    pulls = []
    for _ in range(source.one()):
        owner, pinned = source.get(2)
        pin, seqs, ids = (pinned - 1, source.one()) if pinned else None, source.ids(), source.ids()
        gradient = source.rounded((len(ids), group.dim), gaussians.read_steps(source, 1))
        pulls.append(Loose(owner, seqs, pin, ids, gradient))
    return pulls


def _write_blocks(out: Writer, normal: Normal, fineness: int) -> None:
    row_error, grid_m = _ROW_ERROR * 2.0 ** (-fineness / 2), _GRID_M * 2.0**-fineness
    triangle = Triangle.of(normal, row_error)
    exact = triangle.blocks
    out.ids(exact.ids)
    out.array(np.diff(cells := np.rint(exact.points / grid_m), axis=0, prepend=0))
    support, rows = _in_order(exact)
    out.array((support != UNUSED).sum(axis=1) - 1 - exact.group.dim)
    out.array((np.diff(support, axis=1) - 1)[support[:, 1:] != UNUSED])
    stated = replace(exact, points=cells * grid_m, support=support, rows=rows)
    shapes = Shapes(stated)
    coordinates = np.linalg.qr(shapes.coordinates(rows), mode="r")
    steps = gaussians.write_steps(out, 12**0.5 * row_error / np.maximum(triangle.spreads, 1e-9))
    counts = np.rint(coordinates / steps[:, None, None])
    out.array(counts.T[_sent(stated).T])
    stated = replace(stated, rows=shapes.rows(counts * steps[:, None, None]), residuals=0 * exact.points)
    believed = stated.at(exact.points)
    out.rounded(triangle.residuals_for(believed) - believed.residuals, _RESIDUAL_STEP * 2.0**-fineness)


def _read_blocks(source: Reader, group: Group, fineness: int) -> Blocks:
    ids = source.ids()
    count, dim = len(ids), group.dim
    points = source.array(count * dim).reshape(count, dim).cumsum(axis=0) * _GRID_M * 2.0**-fineness
    sizes = source.array(count) + 1 + dim
    used = np.arange(sizes.max()) < sizes[:, None]
    gaps = np.zeros(used.shape, dtype=np.int64)
    gaps[:, 0], gaps[:, 1:][used[:, 1:]] = np.arange(count), source.array(sizes.sum() - count) + 1
    support = np.where(used, gaps.cumsum(axis=1), UNUSED)
    blank = Blocks(group, ids, points, support, np.empty(0), np.empty(0))
    steps, sent = gaussians.read_steps(source, count), _sent(blank)
    counts = np.zeros(sent.shape)
    counts.T[sent.T] = source.array(int(sent.sum()))
    rows = Shapes(blank).rows(counts * steps[:, None, None])
    return replace(blank, rows=rows, residuals=source.rounded((count, dim), _RESIDUAL_STEP * 2.0**-fineness))


def _in_order(blocks: Blocks) -> tuple[Ints, Floats]:
    """The support and rows with the nodes in rising order, the block's own first."""
    (count, most), dim = blocks.support.shape, blocks.group.dim
    rank = np.where(blocks.support == UNUSED, count, blocks.support)
    rank[:, 0] = -1
    order = np.argsort(rank, axis=1, kind="stable")
    rows = np.take_along_axis(blocks.rows.reshape(count, dim, most, dim), order[:, None, :, None], axis=2)
    return np.take_along_axis(blocks.support, order, axis=1), rows.reshape(count, dim, -1)


def _sent(blocks: Blocks) -> Bools:
    """Which of the rows' coordinates travel. Turning a block's rows makes the first few zero."""
    used = blocks.used[:, None, blocks.group.dof :]
    return used & np.triu(np.ones((blocks.group.dim, used.shape[2]), dtype=bool))


def write_hold(out: Writer, group: Group, held: Hold, fineness: int) -> None:
    (hold, sigmas), scale, offsets = held, 2.0**-fineness, []
    out.ids([pose for _, pose in (hold.anchor, *hold.poses)])
    out.ids(hold.landmarks)
    for pose in hold.pose_values:
        stated = out.rounded(gaussians.flat_pose(group, pose), scale * _pose_grid(group))
        offsets.append(group.difference(gaussians.pose_from_flat(group, stated), pose))
    offsets.append((hold.landmark_values - out.rounded(hold.landmark_values, scale * _GRID_M)).ravel())
    root = out.rounded(hold.root.T, gaussians.write_steps(out, scale * 2.0**-_HOLD_BITS / sigmas)[:, None]).T
    out.rounded(root @ np.concatenate(offsets) + hold.target, scale * _RESIDUAL_STEP)


def read_hold(source: Reader, group: Group, owner: int, fineness: int) -> Hold:
    scale = 2.0**-fineness
    (anchor, *poses), ids = [(owner, pose) for pose in source.ids().tolist()], source.ids()
    flat = source.rounded((len(poses), group.dof), scale * _pose_grid(group))
    values = np.array([gaussians.pose_from_flat(group, pose) for pose in flat]).reshape(-1, group.size)
    points = source.rounded((len(ids), group.dim), scale * _GRID_M)
    steps = gaussians.read_steps(source, flat.size + points.size)
    root = source.rounded((len(steps), group.dof), steps[:, None]).T.copy()
    target = source.rounded((group.dof,), scale * _RESIDUAL_STEP)
    factor = Factor(anchor, tuple(poses), values, tuple(ids.tolist()), points, root, target)
    return Hold(factor, scale * 2.0**-_HOLD_BITS / steps)


def _pose_grid(group: Group) -> Floats:
    return np.repeat([_GRID_M, _HOLD_TURN], [group.dim, group.dof - group.dim])
