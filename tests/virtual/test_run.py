"""What a virtual run observes."""

from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet, observe, simulate


def test_the_settle_time_does_not_follow_the_time_allowed_though_robots_say_settled_throughout(monkeypatch):
    monkeypatch.setattr(VirtualFleet, "settled", True)
    source = open_source("demo", robots=3, overrides={"duration_s": 10, "radio.loss": 0.3})
    short, long = (simulate(source, settle_s=settle_s).report.settling.settle_s for settle_s in (8, 30))
    assert 0 < short == long < 8


def test_the_probes_try_every_promise_and_leave_the_links_as_they_were():
    fleet = VirtualFleet(open_source("demo", robots=3, overrides={"duration_s": 5, "radio.range_m": 1000}))
    seen = observe(fleet, 6)
    assert {repeat.what for repeat in seen.repeats} == {"replay", "restart"} and len(seen.killed) == 1
    assert [each.after.cut_off for each in seen.isolations] == [True] * 3
    assert fleet.live_links() == seen.links != []
