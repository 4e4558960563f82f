"""A day that was converted from the fleet's own drawing is in the fleet's mine."""

import pytest

from driftmap import InputError
from driftmap.formats import open_source, write_recording
from tests.clearance.test_grids import draw, scenario
from tests.fleet.days import work


def tuesday_after(folder, portal):
    for day, at in enumerate([(0, 0), portal]):
        draw(folder, at)
        write_recording(
            open_source(scenario(folder), seed=day, overrides={"mine.seed": 0}), folder / f"{day}"
        )
    monday = work(folder / "monday", folder / "0")
    assert work(folder / "tuesday", folder / "1", folder / "monday").grid == monday.grid


@pytest.mark.parametrize("portal", [(0, 0), (0.01, 0), (-0.1, 0), (0.005, 0.007)])
def test_a_converted_day_of_a_drawing_that_was_saved_again_is_taken(portal, tmp_path):
    tuesday_after(tmp_path, portal)


def test_one_whose_tags_hang_from_another_portal_is_not(tmp_path):
    with pytest.raises(InputError, match="another grid"):
        tuesday_after(tmp_path, (-3, 0))
