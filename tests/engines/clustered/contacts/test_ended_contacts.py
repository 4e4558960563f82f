"""After every datagram, a robot still uses all that it used before, and its answer is right.

Each of these once showed a bug. `benchmarks/ended_contacts.py` tries as many fresh seeds as it is asked to.
"""

import pytest

from tests.engines.clustered.contacts.trial import Trial
from tests.open_bugs import open_bug

FIRST_PIN = open_bug(r"at 1\d.\d+ s, it is \d\d mm off", "see journal/bugs/bug-opening-pin.md")
STALE_FORCE = open_bug(
    r"at 5\d.\d+ s, it is \d\d mm off", "a sum brings closures' forces before any pin has them"
)
TRIALS = [
    Trial("sparse", "live", 1),
    Trial("bare", "lossy", 1),
    Trial("priors", "courier", 1),
    Trial("priors", "shared", 1),
    Trial("late", "live", 1),
    Trial("halting", "gaps", 5),
    Trial("recut", "live", 109),
    pytest.param(Trial("halting", "gaps", 13), marks=FIRST_PIN),
    pytest.param(Trial("recut", "live", 102), marks=STALE_FORCE),
    Trial("sparse", "live", 105),
    Trial("stragglers", "live", 206),
    Trial("stragglers", "gaps", 512),
]


@pytest.mark.parametrize("trial", TRIALS, ids=lambda trial: "-".join(map(str, trial)))
def test_a_contact_may_end_after_any_datagram(trial):
    verdict = trial.run()
    assert verdict.failures == [], verdict.failures[0]
    assert verdict.moments > 10 and verdict.probes > 0
