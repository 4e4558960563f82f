"""The values and the noise of many measurements, as arrays."""

from collections.abc import Sequence
from itertools import chain as flattened

import numpy as np
from msgspec.structs import replace

from driftmap.gaussian import regular
from driftmap.geometry import Group
from driftmap.geometry.tag_poses import split
from driftmap.model.arrays import Floats
from driftmap.model.measurements import Noisy, OfTag


def as_points(group: Group, measurements: Sequence[OfTag]) -> Sequence[OfTag]:
    """With a tag's position in place of its whole pose."""
    if not (whole := [m for m in measurements if m.model == "pose"]):
        return measurements
    poses = group.normalised(as_rows([m.value for m in whole], group.size))
    roots = split(group, poses, noise_roots(whole, group.dof))[0]
    points = (
        replace(m, model="position", value=m.value[: group.dim], sigma=None, information=information)
        for m, information in zip(whole, (roots.mT @ roots).tolist(), strict=True)
    )
    return [next(points) if m.model == "pose" else m for m in measurements]


def noise_roots(measurements: Sequence[Noisy], size: int) -> Floats:
    """Each measurement's upper-triangular R with Rᵀ R = information."""
    ones = [1.0] * size
    sigmas = [m.sigma or ones for m in measurements]
    if sigmas and sigmas.count(sigmas[0]) == len(sigmas):  # Most sensors state one noise, and lists are slow.
        roots = np.tile(np.eye(size) / sigmas[0], (len(sigmas), 1, 1))
    else:
        roots = np.eye(size) / as_rows(sigmas, size)[:, None, :]
    if full := [i for i, m in enumerate(measurements) if m.sigma is None]:
        information = np.array([measurements[i].information for i in full])
        roots[full] = regular.cholesky((information + information.mT) / 2).mT
    return roots


def as_rows(rows: list[list[float]], size: int) -> Floats:
    return np.fromiter(flattened.from_iterable(rows), np.float64, len(rows) * size).reshape(-1, size)
