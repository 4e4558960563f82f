"""A wrong id in a g2o file, where no track shows it."""

import pytest

from driftmap.formats import open_source
from driftmap.model.measurements import Sighting
from tests.formats.test_trust import items, steps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a steady track takes a sighting's trust")
def test_two_lone_sightings_that_put_a_tag_four_metres_apart_are_not_both_trusted(write):
    seen = "EDGE_SE2_XY 5 100 1 2 100 0 100\nEDGE_SE2_XY 30 100 -20 2 100 0 100\n"
    source = open_source(write("a.g2o", steps(0, 40) + seen))
    assert [m.trusted for m in items(source, Sighting)] != [True, True]
