"""Three lives of one robot share its path with different cuts, and the last has the shortest log."""

from driftmap.virtual.aims import AIMS
from tests.virtual.test_search import require_no_violation


def test_a_third_telling_costs_the_longest_nothing():
    require_no_violation(AIMS["second-lives"](7734018))
