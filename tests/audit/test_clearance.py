"""The audit holds the client's clearance to the batch solution and to the truth."""

from dataclasses import replace

import pytest

from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.checks.clearance import examine_clearances
from driftmap.audit.observed import Answer
from driftmap.clearance import clearance_of
from driftmap.fleet.auditing import routes
from driftmap.model.errors import InputError
from tests.audit.test_streamed import ITERATED
from tests.audit.worlds import gallery, widened


def findings_for(world, snapshot, limits=None):
    return examine_clearances(
        Auditor(world.logs, world.truth(), limits=limits), [Answer(0, 1.0, 1.0, snapshot)], routes.legs_of
    )


@pytest.mark.parametrize("limits", [Limits(), ITERATED])
@pytest.mark.parametrize("dim", [2, 3])
def test_the_batchs_own_map_passes_and_a_tighter_one_does_not(dim, limits):
    snapshot = (world := gallery(dim, offset=3e6)).answers()[0]
    [right], [tight] = (findings_for(world, each, limits) for each in (snapshot, widened(snapshot, 0.98)))
    assert right.clearances == len(right.truly_clear) > 50
    assert not right.faults and "more clearance than the batch" in tight.faults[0]


def test_the_truth_has_that_clearance_as_often_as_stated():
    worlds = (gallery(seed=seed) for seed in range(60))
    shares = [findings_for(world, world.answers()[0])[0].truly_clear.mean() for world in worlds]
    assert sum(shares) / len(shares) >= routes.CONFIDENCE


def test_a_client_that_forgets_the_error_bars_fails_on_both_counts(monkeypatch):
    def careless(route, walls, tags, *more):
        return clearance_of(route, walls, replace(tags, covariances=0 * tags.covariances), *more)

    monkeypatch.setattr("driftmap.clearance.clearance_of", careless)
    [finding] = findings_for(world := gallery(), world.answers()[0])
    assert all(any(words in fault for fault in finding.faults) for words in ("than the batch", "than it has"))


@pytest.mark.parametrize(("name", "value"), [("route.DRIFT", 0.015), ("sight.SIGHT_M", 18.0)])
def test_a_client_that_takes_too_little_drift_fails(monkeypatch, name, value):
    snapshot = (world := gallery()).answers()[0]
    bare = replace(snapshot, landmarks=snapshot.landmarks.where(snapshot.landmarks.ids == 0))
    assert not findings_for(world, bare)[0].faults
    monkeypatch.setattr(f"driftmap.clearance.{name}", value)
    assert "more clearance than the batch" in findings_for(world, bare)[0].faults[0]


@pytest.mark.parametrize("dim", [2, 3])
def test_a_client_that_refuses_every_leg_fails(monkeypatch, dim):
    def refusing(*_):
        raise InputError("no tag fits")

    monkeypatch.setattr("driftmap.clearance.clearance_of", refusing)
    [finding] = findings_for(world := gallery(dim), world.answers()[0])
    assert "gives no clearance for a route that passes tag" in finding.faults[0]


def test_a_map_in_a_local_frame_has_no_route():
    world = gallery(anchored=False)
    assert not findings_for(world, world.answers()[0])
