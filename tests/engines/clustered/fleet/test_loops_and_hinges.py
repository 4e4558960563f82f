"""What only a loop can test, and what only two hinges together can tie."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting, Survey
from driftmap.robot.queries import PosesQuery
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior

STEPS = 750  # Of 0.2 m.
RING = GROUPS[2].exp(np.arange(STEPS + 1)[:, None] * [0.2, 0.0, 2 * np.pi / STEPS])
TAGS = GROUPS[2].from_local(RING[[0, 20, -20, 355, 375, 395]], np.array([[0, 2.0], [0, -2.0], [0, -2.0]] * 2))


def lap(extra_m):
    """Tags are in view at the start and half way. `extra_m` is added to some steps, by their ends."""
    group, rng, log = GROUPS[2], np.random.default_rng(0), []
    sigma, noise = [0.004, 0.004, 0.001], [0.05, 0.01]
    for n, pose in enumerate(RING):
        if n:
            value = group.between(RING[n - 1], pose) + rng.normal(size=3) * sigma + [extra_m.get(n, 0), 0, 0]
            log.append(Odometry(seq=0, t=n / 20, from_=n - 1, to=n, value=value.tolist(), sigma=sigma))
        seen = group.polar(group.to_local(pose, TAGS))[0]
        for tag in np.flatnonzero(seen[:, 0] < 8).tolist():
            value = (seen[tag] + rng.normal(size=2) * noise).tolist()
            log.append(Sighting(seq=0, t=n / 20, pose=n, landmark=tag, value=value, sigma=noise))
    return with_prior(2, log)


def worst_chi2(estimates, truth):
    errors = estimates.means[:, :2] - truth[estimates.ids, :2]
    return np.einsum("ni,nij,nj->n", errors, np.linalg.inv(estimates.covariances[:, :2, :2]), errors).max()


@pytest.mark.parametrize("first", [150, 500])
def test_a_long_slip_that_a_loop_shows_is_a_conflict_and_is_covered(first):
    table = Table({0: lap(dict.fromkeys(range(first, first + 50), 0.2))}).rest()
    snapshot = table.snapshot(0)
    assert table.status(0).conflicts
    assert worst_chi2(snapshot.landmarks, TAGS) < 9 and worst_chi2(snapshot.poses, RING) < 9
    assert np.trace(snapshot.landmarks.covariances[0]) < 0.5**2


@pytest.mark.parametrize("extra_m", [5.0, 15.0])
def test_one_step_that_leaps_is_rejected_if_a_loop_contradicts_it(extra_m):
    table = Table({0: (log := lap({170: extra_m}))}).rest()
    [step] = [m.seq for m in log if isinstance(m, Odometry) and m.to == 170]
    assert table.snapshot(0).evidence.rejected.tolist() == [[0, step]]
    assert worst_chi2(table.snapshot(0).landmarks, TAGS) < 12
    table.assert_exact()


def test_a_true_leap_stays():
    steps = [m for m in drive(2, 100) if isinstance(m, Odometry)]
    steps[50] = replace(steps[50], value=[3.0, 0.0, 0.0])
    table = Table({0: with_prior(2, steps)}).rest()
    assert not len(table.snapshot(0).evidence.rejected)
    table.assert_exact()


@pytest.mark.parametrize("slip", [[0, 0.5, 0], [-0.2, 0.15, 0]], ids=["a leap", "no longer than the others"])
@pytest.mark.parametrize("to", [201, 220])
def test_every_step_that_could_be_the_false_one_is_covered(to, slip):
    log = [m for m in drive(2, 400, step_m=0.1, spacing_m=4.0) if isinstance(m, Odometry) or m.pose % 20 == 0]
    log = [replace(m, value=np.add(m.value, slip).tolist()) if getattr(m, "to", 0) == to else m for m in log]
    poses = json.loads(Table({0: with_prior(2, log)}).rest().query(0, PosesQuery(first=195, last=225)))[
        "poses"
    ]
    for pose in poses:
        error = np.array(pose["mean"][:2]) - [0.1 * pose["id"], 0]
        assert error @ np.linalg.solve(np.array(pose["covariance"])[:2, :2], error) < 16, pose["id"]


def test_a_loop_that_closes_is_no_conflict():
    table = Table({0: lap({})}).rest()
    table.assert_exact()
    assert not table.status(0).conflicts


@pytest.mark.parametrize("tied", [0, 1])
def test_two_surveys_still_tie_a_robot_when_a_stranger_knows_one_of_the_tags_better(tied):
    surveys = [
        Survey(seq=0, t=0.0, landmark=n, value=tag_at(2, n, 25.0).tolist(), sigma=[0.005] * 2) for n in (2, 4)
    ]
    own = drive(2, 250, step_m=0.2, start_m=56.0, spacing_m=25.0)
    stranger = drive(2, 400, seed=1, step_m=0.1, start_m=20.0, spacing_m=25.0)
    table = Table({tied: renumbered([*surveys, *own]), 1 - tied: stranger}).rest()
    assert set(table.snapshot(tied).poses.frames) == {"mine"}
    assert "mine" not in table.snapshot(1 - tied).poses.frames
    assert not len(table.snapshot(tied).evidence.rejected)
