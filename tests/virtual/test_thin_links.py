"""Hundreds of tight closures between two robots, over links of 20 kbps."""

from tests.open_bugs import open_violation
from tests.virtual.test_search import cases_in, require_no_violation

ALL_STRONG, MIXED = cases_in("thin_links.json")


def test_closures_that_are_too_strong_for_terms_do_not_wait_for_their_pulls_to_be_agreed():
    require_no_violation(ALL_STRONG)


@open_violation(
    "converges",
    r"robot \d lacks .* closure .* has not yet joined it to its other end",
    "each round of their letters fills the link",
)
def test_a_crowd_of_weaker_closures_is_agreed_over_a_thin_link_in_time():
    require_no_violation(MIXED)
