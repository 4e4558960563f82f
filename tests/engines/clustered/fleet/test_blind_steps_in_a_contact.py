"""A peer keeps the raw steps of an untagged stretch, whenever its contact with their owner ends."""

from tests.engines.clustered.contacts.ring import Ring, Route, Sensors
from tests.engines.clustered.fleet.contact import assert_nothing_is_lost
from tests.engines.clustered.fleet.table import Table


def test_none_leaves_its_evidence_on_a_later_lap():
    ring = Ring(5, length_m=100, spacing_m=4, untagged=(30, 70))
    ring.drive(0, Route.steady(0, 90, 3), Sensors(seen=0.3))
    table, snapshots = Table(ring.logs() | {1: []}), {}
    while table.now_s < 95:
        table.run_for(0.02)
        if (version := table.status(1).belief_version) not in snapshots:
            snapshots[version] = table.snapshot(1)
    assert_nothing_is_lost([*snapshots.values()])
