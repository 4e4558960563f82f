"""False sightings at no tag's spot, which only the whole fleet can judge, cost no more than themselves."""

from msgspec.structs import replace

from driftmap.formats import open_source
from driftmap.model.measurements import Sighting
from tests.engines.clustered.fleet.table import Table, logs_in


def far_apart():
    settings = {"duration_s": 70, "mine.length_m": 2000, "rates.closures_per_min": 0}
    return logs_in(open_source("underfold", robots=2, seed=1, overrides=settings))


def test_a_tag_that_two_false_sightings_contest_leaves_the_ground_around_them_firm():
    logs = far_apart()
    clean = Table(logs).rest().total("raw_records")
    for log in logs.values():
        m = next(m for m in log if isinstance(m, Sighting) and m.t > 2)
        log[m.seq] = replace(m, landmark=99_999, value=[4.0, 3.0])
    table = Table(logs).rest()
    table.assert_right()
    assert len(table.snapshot(0).evidence.rejected) == 1
    assert table.total("raw_records") <= clean + 2 * 2 * 2  # Each holds both sightings, and their pins.


def glimpsed(logs, tags_of, seconds):
    """Robot 0 sights, at no tag's spot, what that robot saw first. Returns the new records of each robot."""
    clean, false = Table(logs).rest().total("raw_records"), []
    tag = next(m.landmark for m in logs[tags_of] if isinstance(m, Sighting) and m.t > 2)
    for second in seconds:
        m = next(m for m in logs[0] if isinstance(m, Sighting) and m.t > second)
        logs[0][m.seq] = replace(m, landmark=tag + len(false), value=[4.0, 1.5])
        false.append([0, m.seq])
    table = Table(logs).rest()
    table.assert_right(within_m=0.01)
    assert table.snapshot(0).evidence.rejected.tolist() == false
    return (table.total("raw_records") - clean) / len(logs)


def test_false_sightings_of_tags_to_which_known_ground_leads_leave_no_records():
    settings = {"duration_s": 130, "mine.layout": "straight", "mine.length_m": 3000, "rates.speed_m_s": 4}
    settings |= {"tags.spacing_m": 4, "tags.reach_m": 7, "control.survey_spacing_m": 100}
    assert (
        glimpsed(logs_in(open_source("underfold", robots=1, seed=1, overrides=settings)), 0, [118, 119]) == 0
    )


def test_where_only_priors_keep_two_places_apart_the_judge_decides():
    assert glimpsed(far_apart(), 1, [22]) > 0
