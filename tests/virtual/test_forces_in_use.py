"""Frozen schedules in which a dead robot's two lives left rival terms, and a peer bears their closures.

80: a term of one life is used in place of a sum of the other. 103: retained terms are used.
140: a pin near closures is beyond the end of its robot's log.
2254: a term lies among promoted closures, on path that has been issued again in other pieces.
"""

from pathlib import Path

import msgspec
import pytest

from driftmap.virtual.trial import Case
from tests.virtual.test_search import require_no_violation

CASES = msgspec.json.decode(Path(__file__).with_name("forces_in_use.json").read_bytes(), type=list[Case])


@pytest.mark.parametrize("case", CASES, ids=lambda case: str(case.world.seed))
def test_the_peers_poses_bear_the_forces_that_its_belief_uses(case):
    require_no_violation(case)
