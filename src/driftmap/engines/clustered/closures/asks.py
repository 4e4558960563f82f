"""An own closure's end and its ask, from the measurement and a window of the path."""

from collections.abc import Sequence
from zlib import crc32

import numpy as np

from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.closures.cavities import Matrix, Vector
from driftmap.engines.clustered.closures.ends import Rows, matrices_of, row_type, vectors_of
from driftmap.engines.clustered.closures.roots import root_of_sum
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.letters import Ask
from driftmap.gaussian import regular
from driftmap.gaussian.readings import noise_roots
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.measurements import Closure

_LARGEST_SIGMA = 1e3
_NARROWEST = 0.1  # A direction's sigma, in those of the coordinates. A letter then keeps it to about 5%.
# By dimension: how many more tags an ask may name, down to what share of the greatest weight on its pose.
# A roll is held by tags far off, and each one that is not named costs the force some doubt.
_MORE_TAGS = {2: (1, 0.1), 3: (6, 0.02)}


def values_of(group: Group, closures: Sequence[Closure]) -> Floats:
    return group.normalised(np.array([closure.value for closure in closures]))


def own_ends(group: Group, closures: Sequence[Closure], values: Floats) -> Rows:
    rows, roots = np.zeros(len(closures), row_type(group.dof)), noise_roots(closures, group.dof)
    for name in "pose", "peer", "seq", "peer_pose":
        rows[name] = [getattr(closure, name) for closure in closures]
    logs, floored = group.log(values), root_of_sum(roots.mT, np.eye(group.dof) / _LARGEST_SIGMA)
    rows["owned"], rows["mark"] = True, _marks(group, closures, values, logs)
    rows["vectors"][:, Vector.MEASURED] = logs
    rows["matrices"][:, Matrix.NOISE] = root_of_sum(regular.inverse(floored.mT))
    return rows


def are_too_slanted(rows: Rows) -> Bools:
    """Whether a letter would turn a closure's strong direction into a weak one, as for a match to one wall.

    It rounds each coordinate's sigma by itself, which is harmless only while no two are nearly one.
    """
    roots = matrices_of(rows, Matrix.NOISE)
    scaled = roots / np.linalg.norm(roots, axis=2, keepdims=True)
    return np.linalg.svd(scaled, compute_uv=False)[:, -1] < _NARROWEST


def first_asks(free: Window, named: Bools, claimed: Floats, rows: Rows) -> list[Ask]:
    """Those to one peer that name the same tags share a shape, as seen from the first claimed pose."""
    group, firsts = free.group, dict[tuple[int, bytes], int]()
    leads = [firsts.setdefault((peer, named[i].tobytes()), i) for i, peer in enumerate(rows["peer"].tolist())]
    seen = (free.points - claimed[:, None, : group.dim]) @ group.rotation(claimed)
    shapes = {i: (free.landmarks[named[i]], seen[i, named[i]]) for i in firsts.values()}
    logs, (shifts, roots) = group.difference(claimed[leads], claimed), told(group, rows)
    columns = (rows[name].tolist() for name in ("seq", "told_version", "peer_pose", "mark", "pose"))
    return [
        Ask(seq, version, pose, mark, *shapes[leads[i]], logs[i], shifts[i], roots[i], own_pose=own_pose)
        for i, (seq, version, pose, mark, own_pose) in enumerate(zip(*columns, strict=True))
    ]


def told(group: Group, rows: Rows) -> tuple[Floats, Floats]:
    """The shifts and roots that the other ends are sent: the cavities, with an own measurement's noise."""
    noise, cavity = matrices_of(rows, Matrix.NOISE), matrices_of(rows, Matrix.TOLD)
    return vectors_of(rows, Vector.TOLD), letters.rounded_root(group, root_of_sum(noise, cavity))


def named_tags(free: Window, places: Ints) -> Bools:
    """For each pose, the tags that hold it most: one more than a frame needs, and any more that matter."""
    dim, sigmas = free.group.dim, np.sqrt(free.spreads[places].diagonal(axis1=1, axis2=2))
    gains = (free.gains[places] / sigmas[..., None]).reshape(*sigmas.shape, len(free.landmarks), dim)
    weights = (gains**2).sum(axis=(1, 3))
    ranks = np.argsort(np.argsort(-weights, axis=1), axis=1)
    more, faint = _MORE_TAGS[dim]
    return ranks < dim + 1 + more * (weights > faint**2 * weights.max(axis=1, keepdims=True))


def _marks(group: Group, closures: Sequence[Closure], values: Floats, logs: Floats) -> list[int]:
    """Of what stays when a closure is told from its other end: its poses, its length and its angle."""
    lengths = np.linalg.norm(values[:, : group.dim], axis=1).round(3).tolist()
    angles = np.linalg.norm(logs[:, group.dim :], axis=1).round(4).tolist()
    return [
        crc32(repr((sorted([closure.pose, closure.peer_pose]), length, angle)).encode()) % letters.MARKS
        for closure, length, angle in zip(closures, lengths, angles, strict=True)
    ]
