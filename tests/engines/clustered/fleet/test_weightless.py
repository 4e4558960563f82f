"""A measurement with no weight ties nothing, and what nothing holds gets no small error bar."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Survey
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior


def snapshot_of(log):
    table = Table({0: renumbered(log)})
    table.run_shift()
    table.run_for(5.0)
    return table.snapshot(0)


def blind_after_a_step(sigma):
    log = with_prior(2, [m for m in drive(2, 200, step_m=0.1) if getattr(m, "pose", 0) < 150])
    return snapshot_of([replace(m, sigma=sigma) if getattr(m, "to", 0) == 150 else m for m in log])


@pytest.mark.parametrize("sigma_m", [2e3, 1e6, 1e9])
def test_surveys_that_say_nothing_tie_no_path_to_the_mine(sigma_m):
    surveys = [
        Survey(seq=0, t=0.0, landmark=n, value=tag_at(2, n).tolist(), sigma=[sigma_m] * 2) for n in (0, 2)
    ]
    snapshot = snapshot_of([*surveys, *drive(2, 200, step_m=0.1)])
    assert set(snapshot.poses.frames) == {"robot:0:0"}
    in_mine = np.array(snapshot.landmarks.frames) == "mine"
    assert (snapshot.landmarks.covariances[in_mine, 0, 0] >= sigma_m**2).all()


def test_a_step_that_says_nothing_begins_a_local_frame():
    snapshot = blind_after_a_step([1e6] * 3)
    assert snapshot.poses.frames == ["mine"] * 8 + ["robot:0:150"] * 2
    assert len(snapshot.evidence.included[0]) == 1 and not len(snapshot.evidence.rejected)


def test_poses_that_one_axis_of_a_step_leaves_loose_have_no_small_error_bars():
    poses = blind_after_a_step([1e6, 0.01, 0.01]).poses
    assert (poses.covariances[poses.ids >= 150, 0, 0] >= 1e12).all()
