"""A door need not be in the middle of its drive."""

import numpy as np

from driftmap import Walls
from tests.clearance.test_routes import clear, tags
from tests.open_bugs import with_control


@with_control
def test_a_door_that_is_off_centre_keeps_its_width(trigger):
    lines = [np.outer(span, [1.0, 0, 0]) for span in ([0, 50], [50, 50.4], [50.4, 100])]
    lines[1][:, 1] = 0.5 * trigger
    known = tags(np.outer(range(0, 100, 6), [1.0, 0, 0]), 0.0)
    found = clear([[40, 0], [60, 0]], Walls(lines, [6, 2.4, 6]), known, radius_m=1.5)
    assert found.least_m < 0, "the door is lost"
