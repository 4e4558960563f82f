"""A day that was converted from the fleet's own drawing is in the fleet's mine."""

import pytest

from driftmap import InputError
from driftmap.formats import open_source, write_recording
from tests.clearance.test_grids import draw, scenario
from tests.fleet.days import work
from tests.open_bugs import open_bug_with_control


@open_bug_with_control("refused: .* another grid", "journal/bugs/bug-converted-day-on-another-grid.md")
def test_a_converted_day_of_a_drawing_that_was_saved_again_is_taken(trigger, tmp_path):
    for day in 0, 1:
        draw(tmp_path, (0.01 * day * trigger, 0))
        write_recording(
            open_source(scenario(tmp_path), seed=day, overrides={"mine.seed": 0}), tmp_path / f"{day}"
        )
    work(tmp_path / "monday", tmp_path / "0")
    try:
        work(tmp_path / "tuesday", tmp_path / "1", tmp_path / "monday")
    except InputError as error:
        pytest.fail(f"refused: {error}")
