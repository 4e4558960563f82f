"""Whose newest pose the search demands of a settled robot's `/v1/robots`."""

from driftmap.audit.checks.timing import FEW_S
from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet
from driftmap.virtual.questions import ask, newest_queries


def test_it_is_owed_at_once_except_just_after_a_log_has_come_back():
    settings = {"duration_s": 3, "mine.length_m": 40, "radio.flapping": 0}
    fleet = VirtualFleet(open_source("demo", robots=2, overrides=settings), "clustered", 0)

    def owed():
        return [query.peers for query in newest_queries(fleet, ask(fleet, 0)) if query.call == "robots"]

    fleet.run_until(3 + FEW_S - 0.5)
    assert owed() == [[1]]
    fleet.kill(1)
    fleet.wipe(1)
    fleet.restart(1)
    fleet.run_until(fleet.now_s + FEW_S - 0.5)
    assert owed() == [[]] and 1 in fleet.status(0).peers
    fleet.run_until(fleet.now_s + FEW_S)
    assert owed() == [[1]]
