"""A closure that both robots report, the trusted copy coming while the other is being agreed."""

import numpy as np
import pytest

from tests.engines.clustered.closures.bench import Bench, convoy
from tests.engines.clustered.closures.test_closures import POSES, changed, closures_of


def uses(trusting, steps):
    logs = convoy(2, POSES, [(0, 150, 1, 160), (1, 160, 0, 150)])
    inverse = Bench(2, logs).group.inverse(np.array(closures_of(logs[0])[0].value))
    changed(logs, 1, 0, value=inverse.round(9).tolist())
    changed(logs, trusting, 0, trusted=True)
    bench = Bench(2, logs)
    late, bench.waiting[trusting] = bench.waiting[trusting], []
    bench.settle(0.25 * steps).waiting[trusting] = late
    return 2 - len(bench.settle().rejected())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the answer has left, and its term is not here")
def test_a_trusted_copy_counts_once_whenever_it_comes():
    assert {uses(trusting, steps) for trusting in (0, 1) for steps in range(1, 6)} == {1}
