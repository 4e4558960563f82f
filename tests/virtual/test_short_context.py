"""A tag is misread among the few poses that follow a doubtful step."""

from tests.virtual.test_search import cases_in, require_no_violation


def test_a_misreading_among_the_last_few_poses_makes_no_tag():
    require_no_violation(*cases_in("short_context.json"))
