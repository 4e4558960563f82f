"""Steps are judged by the noise that they show, since by an understated sigma most of them are false."""

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.sensitivity import loosened
from driftmap.engines.clustered.sensors.jitter import VARIANCES, as_noise, jitter_of

_FEWEST_STEPS = 16


def as_rough_as_shown(chain: Chain) -> Chain:
    """It is the same chain, unless its jitter may be noise. No fault of a few steps changes that."""
    if len(chain.steps) < _FEWEST_STEPS:
        return chain
    variance, _ = as_noise(jitter_of(chain), len(chain.steps), np.zeros_like(VARIANCES))
    return loosened(chain, variance) if variance > 1 else chain
