"""A frozen schedule in which a false survey swings a sum round the pin that is the origin of its frame."""

from tests.virtual.test_search import cases_in, require_no_violation


def test_a_pin_ends_up_facing_the_way_that_it_saw_its_tags():
    require_no_violation(*cases_in("turned_pins.json"))
