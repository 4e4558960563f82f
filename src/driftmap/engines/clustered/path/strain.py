"""Whether path may be summed though its wheels and its camera disagree about its length.

A piece's shape follows its camera. If the tag size is what is wrong, surveys and priors will force the map
away from that shape, and a term errs by the square of the strain. The log can't tell that from wrong wheels,
and the survey that would may lie ahead. So such path stays raw until earlier passes hold its ground, and the
map leaves it unstrained. Each pass lessens the strain, so the raw path follows the size of the map and not
the hours. journal/strained-ground.md has the figures.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy.spatial.distance import pdist

from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.chain.likeness import information
from driftmap.engines.clustered.path.mapped import Mapped
from driftmap.gaussian.calibration import WHEELS, Calibration
from driftmap.model.arrays import Floats, Ints

# By dimension. Between surveys, sums whose lengths are off by this share leave means about 5 mm off.
_MOST_STRAIN = {2: 0.045, 3: 0.02}


class Trodden(NamedTuple):
    """What the robot holds about some tags."""

    firmness: Callable[[Ints], Floats]  # See `Ground.firmness`.
    places: Callable[[Ints], Floats | None]  # By its last solve.
    before: Callable[[int], Mapped | None]  # See `Ground.before`.


def overstrain(calibration: Calibration, dim: int) -> float:
    """How many times as much as a sum can bear the map may yet strain that path, and at least 1."""
    return (
        max(float(abs(calibration.errors[WHEELS])) / _MOST_STRAIN[dim], 1.0) if calibration.is_sure else 1.0
    )


def is_unstrained(piece: Fit, passes: float, trodden: Trodden) -> bool:
    """A pass over new ground can strain ground that has so many `passes` only by that share of its error."""
    tags = piece.chain.landmarks
    if np.isinf(held := trodden.firmness(tags)).all():
        return True
    is_firm = len(tags) > 1 and (held >= passes * np.einsum("nii->n", information(piece))).all()
    if not is_firm or (believed := trodden.places(tags)) is None:
        return False
    strains = np.abs(pdist(believed) / pdist(piece.points) - 1)
    return bool(np.median(strains) < _MOST_STRAIN[piece.chain.group.dim])
