"""Fixed radios carry the map between vehicles that never meet, and solve only if they are asked."""

import pytest

from driftmap.formats import open_source
from driftmap.robot.errors import Refusal
from driftmap.virtual import VirtualFleet, simulate
from driftmap.virtual.aims import stations
from tests.virtual.test_search import require_no_violation

ROOM, RELAY = 10_000, 10_002
APART = {"mine.layout": "straight", "mine.length_m": 1200, "duration_s": 25, "radio.flapping": 0}
APART |= {"stations.spacing_m": 200, "radio.range_m": 200}


def test_a_relay_that_nobody_asks_solves_nothing_and_then_answers_as_a_vehicle_does():
    fleet = VirtualFleet(open_source("demo", robots=2, overrides=APART))
    fleet.run_shift()
    fleet.run_for(60)
    assert 1 not in fleet.links.neighbours(0)
    assert all(fleet.status(robot).settled for robot in (0, 1, ROOM))
    solved = [robot for robot in fleet.up if fleet.engine(robot).provenance().peer_taken_s]
    assert solved == [0, 1, ROOM]

    assert not fleet.status(RELAY).settled  # It has yet to show that its solve converges.
    fleet.run_for(1.5)
    assert fleet.status(RELAY).settled
    own, relayed = fleet.snapshot(0), fleet.snapshot(RELAY)
    assert relayed.evidence.included.keys() == {0, 1}
    assert relayed.landmarks.means == pytest.approx(own.landmarks.means, abs=1e-4)
    with pytest.raises(Refusal, match="is a relay"):
        fleet.robot(RELAY).post(b'[{"seq":0,"t":0,"kind":"start","pose":0}]', 0.0)


@pytest.mark.parametrize("backbone_kbps", [0, 10_000])
def test_the_promises_hold_on_every_radio_though_one_loses_its_disk(backbone_kbps):
    script = [{"t": t, "robot": RELAY, "do": do} for t, do in ((17, "kill"), (18, "wipe"), (22, "restart"))]
    settings = APART | {"stations.backbone_kbps": backbone_kbps, "faults.script": script}
    run = simulate(open_source("demo", robots=2, overrides=settings))
    assert run.report.held and run.report.checked, run
    assert "2 robots and 6 fixed radios" in str(run) and "2 of 2 vehicles" in str(run)


@pytest.mark.parametrize("seed", range(3))
def test_no_quick_schedule_with_stations_and_joins_breaks_a_promise(seed):
    require_no_violation(stations(seed))
