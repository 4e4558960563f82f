"""A relay does a keeper's work whether or not anybody asks it anything."""

import numpy as np

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Sighting
from driftmap.model.source import LinkEvent
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Logs, Table, renumbered
from tests.engines.clustered.fleet.test_new_disks import later
from tests.engines.clustered.owner import with_prior

TAG, ROOM, RELAY = 7, 10_000, 10_001


def passing(poses, seed, moved_m):
    group, log = GROUPS[2], with_prior(2, drive(2, poses, seed, step_m=0.1, spacing_m=4.0))
    for m in (m for m in log if isinstance(m, Sighting) and m.landmark == TAG):
        m.value = group.polar(group.cartesian(np.array(m.value)) + moved_m * np.array([0.6, 0.8]))[0].tolist()
    return log


def test_asking_a_relay_changes_no_other_robots_map(monkeypatch):
    """Robot 0 passes a tag, glimpses it once it is moved, and dies. Only the relay keeps its terms."""
    monkeypatch.setattr(Logs, "stations", [ROOM, RELAY], raising=False)
    first = renumbered(passing(450, 0, 0.0) + later(passing(217, 1, 0.1), 40.0, 1000))
    logs = {0: first, 1: later(passing(450, 2, 0.1), 70.0)}
    table = Table(logs | {ROOM: [], RELAY: []}, [LinkEvent(t=70.0 * x, a=x, b=RELAY, up=True) for x in logs])
    table.run_until(60.0)
    table.kill(0)
    table.run_until(130.0)
    before = table.snapshot(1).landmarks
    assert table.status(1).settled and before.disputed.tolist() == [TAG]
    table.status(RELAY)
    table.rest().run_for(30.0)
    moved_m = np.abs(table.snapshot(1).landmarks.means - before.means).max()
    assert moved_m < 1e-4, f"a status has moved the map by {moved_m:.3f} m"
