"""A robot that fetches a large map gets the link before the copies of terms do, which it can't read yet."""

from tests.virtual.test_search import cases_in, require_no_violation


def test_closures_are_joined_in_time_after_a_lost_archive_among_dense_tags():
    require_no_violation(*cases_in("catching_up_first.json"))
