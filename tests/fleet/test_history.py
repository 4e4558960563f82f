"""The records that a run keeps of itself."""

from hypothesis import given
from hypothesis import strategies as st

from driftmap.fleet.auditing.history import LinkHistory
from driftmap.fleet.local.series import Series
from driftmap.fleet.record import Cut
from driftmap.formats import open_source
from tests.fleet.support import write_recording


def test_a_robot_off_the_air_loses_its_links_and_gets_back_those_that_the_input_kept(tmp_path):
    links = [
        {"t": 0, "a": 0, "b": 1, "up": True},
        {"t": 0, "a": 2, "b": 1, "up": True},
        {"t": 6, "a": 1, "b": 2, "up": False},
    ]
    source = open_source(write_recording(tmp_path, range(3), seconds=10, links=links))

    history = LinkHistory(source, cuts=[Cut(2, 1, True), Cut(8, 1, False)])

    assert list(history.up) == [(0, 1)]
    assert history.air_time_s(end_s=13) == {(0, 1): 2 + 2 + 3, (1, 2): 2}


def test_a_fleet_with_no_link_file_is_all_linked_but_for_an_isolated_robot(tmp_path):
    source = open_source(write_recording(tmp_path, range(3), seconds=1))
    assert LinkHistory(source, cuts=[]).all_linked
    assert list(LinkHistory(source, cuts=[Cut(0.5, 0, True)]).up) == [(1, 2)]


@given(st.integers(1, 500), st.integers(2, 20))
def test_a_series_stays_small_evenly_spaced_and_up_to_date(count, limit):
    series = Series(limit)
    for item in range(count):
        series.add(item)
    *kept, newest = series.items()
    assert newest == count - 1 and len(kept) <= limit
    assert kept == list(range(0, newest, kept[1] if kept[1:] else count))
