"""Two robots' folders in which release 0.3.0 has summed three sightings of tag 2 as tag 8, which is 48 m on.

Robot 1 made them, and was then given the true survey of tag 8. That release rejected the survey.
A second pair of folders has no survey.
"""

import tarfile
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
import pytest

from driftmap.robot.sqlite_disk import read_log
from driftmap.virtual import VirtualFleet
from tests.engines.clustered.drives import tag_at
from tests.engines.clustered.fleet.contact import assert_each_is_right
from tests.engines.clustered.release_0_2.test_upgrade import Folder, Returning


def upgraded(name, tmp_path, robots, lookalikes=()):
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as packed:
        packed.extractall(tmp_path, filter="data")
    logs = {robot: list(read_log(tmp_path / str(robot))) for robot in (0, 1)}
    with ExitStack() as stack:
        disks = (stack.enter_context(closing(Folder(tmp_path / str(x), x))) for x in robots)
        fleet = VirtualFleet(Returning(robots), "clustered", 0, disks.__next__)
        assert fleet.settle() is not None
        snapshots = list(map(fleet.snapshot, robots))
        assert [fleet.status(robot).lookalikes for robot in robots] == [[*lookalikes]] * len(robots)
    assert_each_is_right(snapshots, logs)
    return snapshots


@pytest.mark.parametrize("robots", [(0, 1), (0,)], ids=["whole fleet", "owner gone"])
def test_a_survey_outweighs_a_few_summed_sightings_at_another_tags_spot(tmp_path, robots):
    for snapshot in upgraded("misread_id", tmp_path, robots):
        tags, evidence = snapshot.landmarks, snapshot.evidence
        assert np.allclose(tags.means[tags.ids == 8], tag_at(2, 8), atol=0.02)
        assert not len(evidence.rejected) and set(evidence.anonymous[:, 3].tolist()) == {8}


@pytest.mark.parametrize("robots", [(0, 1), (0,)], ids=["whole fleet", "owner gone"])
def test_a_tag_that_only_summed_misreadings_place_is_named_as_a_lookalike(tmp_path, robots):
    """A real mark at that spot, read three times in place of its host, leaves the same folders."""
    for snapshot in upgraded("misread_id_unsurveyed", tmp_path, robots, [(8, 2)]):
        tags = snapshot.landmarks
        for tag, mean, covariance in zip(tags.ids.tolist(), tags.means, tags.covariances, strict=True):
            gap = mean - tag_at(2, 2 if tag == 8 else tag)
            assert gap @ np.linalg.solve(covariance, gap) < 4**2
