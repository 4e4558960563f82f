"""How long each step takes, where a log's poses are unevenly spaced.

A camera is late by a time, so its lag holds a pose back by the speed there, whatever the step beside it.
"""

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.model.arrays import Floats

_EVEN = 0.05  # Of a usual step.
_SHORTEST = 0.01
_ROUGHER = 1.5  # Speeds may be so many times rougher than the steps, if the times are true.
_MANOEUVRES = 0.1  # Of a step: the roughness that stops and starts may add to that.


def spans_of(chain: Chain, times_s: Floats, step_s: float) -> Floats:
    """In steps of `step_s`, or else in their own mean. They are all one unless the steps bear the times out.

    Times may be those at which a batch was posted, and then tell nothing.
    """
    even, gaps_s = np.ones(len(times_s)), np.diff(times_s)
    if len(gaps_s) < 3 or not (mean_s := gaps_s.mean()) > 0:
        return even
    spans = (gaps_s / (step_s or mean_s)).clip(_SHORTEST)
    if np.abs(spans - 1).max() < _EVEN:
        return even
    lengths = np.linalg.norm(chain.group.log(chain.steps.values), axis=1)
    plain, timed = np.abs(np.diff([lengths[1:], lengths[1:] * np.median(spans) / spans], 2))
    for average, slack in (np.median, _SHORTEST), (np.mean, _MANOEUVRES):  # A burst shows in the mean.
        if average(timed) > _ROUGHER * average(plain) + slack * average(lengths):
            return even
    # The first step began in the block before, and is taken to be as fast as the second.
    first = spans[0] * lengths[0] / lengths[1] if lengths[1] else 1.0
    return np.append(np.clip(first, spans.min(), spans.max()), spans)
