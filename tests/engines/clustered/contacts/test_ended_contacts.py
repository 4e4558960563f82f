"""After every datagram, a robot still uses all that it used before, and its answer is right.

Each of these once showed a bug. `benchmarks/ended_contacts.py` tries as many fresh seeds as it is asked to.
"""

import pytest

from tests.engines.clustered.contacts.trial import Trial

TRIALS = [
    Trial("sparse", "live", 1),
    Trial("bare", "lossy", 1),
    Trial("priors", "courier", 1),
    Trial("priors", "shared", 1),
    Trial("late", "live", 1),
    Trial("halting", "gaps", 5),
    Trial("recut", "live", 109),
    Trial("halting", "gaps", 13),
    Trial("recut", "live", 102),
    Trial("sparse", "live", 105),
    Trial("stragglers", "live", 206),
    Trial("stragglers", "gaps", 512),
]


@pytest.mark.parametrize("trial", TRIALS, ids=lambda trial: "-".join(map(str, trial)))
def test_a_contact_may_end_after_any_datagram(trial):
    verdict = trial.run()
    assert verdict.failures == [], verdict.failures[0]
    assert verdict.moments > 10 and verdict.probes > 0
