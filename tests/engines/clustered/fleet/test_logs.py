"""What a robot's log explains."""

from tests.engines.clustered.fleet.table import Table, demo


def test_the_log_says_why_untagged_path_stays_raw(caplog):
    caplog.set_level("INFO", "driftmap")
    mine = {"mine.length_m": 120, "mine.tunnel_m": 40, "tags.untagged": 0.5}
    Table(demo(2, **{"duration_s": 60, "rates.poses_per_s": 5, "rates.speed_m_s": 4, **mine})).rest()
    assert any(line.endswith("stay raw: too few tags place them") for line in caplog.messages)
    assert len(caplog.messages) == len(set(caplog.messages))
