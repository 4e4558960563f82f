"""What a robot's log explains."""

from tests.engines.clustered.fleet.table import Table, demo


def test_the_log_says_why_untagged_path_stays_raw(caplog):
    caplog.set_level("INFO", "driftmap")
    Table(demo(1, **{"duration_s": 30, "tags.untagged": 0.9})).rest()
    assert any(line.endswith("stay raw: too few tags place them") for line in caplog.messages)
    assert len(caplog.messages) == len(set(caplog.messages)) < 10
