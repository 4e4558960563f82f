"""A bag's noise stays with its axes, and its path with its clock."""

import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.formats.export import Trajectory, write_exports
from driftmap.model.beliefs import Estimates
from tests.formats.bag_writer import EPOCH_S, OPTICAL, SPACE, Drive, write_bag
from tests.formats.test_bag_forms import read
from tests.open_bugs import with_control


@with_control
def test_an_optical_frames_noise_is_turned_with_it(trigger, tmp_path):
    usual = np.array([1e-2, 1e-4, 1e-4, 1e-6, 1e-6, 1e-3])

    def stated(each):
        if not trigger:
            return each.but(variances=tuple(usual))
        value = SPACE.between(OPTICAL, SPACE.compose(each.value, OPTICAL))
        variances = tuple(usual[[1, 2, 0, 4, 5, 3]])
        return each.but(parent="odom_optical", child="camera_optical", value=value, variances=variances)

    bag = write_bag(tmp_path / "bag", [stated(each) for each in Drive(0).messages() if each.variances])
    sigma = read(bag, dimension=2)[5].sigma
    assert sigma == pytest.approx(0.1 * usual[[0, 1, 5]] ** 0.5, rel=1e-3), "the noise is on other axes"


@with_control
def test_a_later_bags_path_is_exported_on_its_own_clock(trigger, tmp_path):
    late_s = 3600 if trigger else 2
    later = [each.but(stamp_off_s=late_s, log_off_s=late_s) for each in Drive(1).messages()]
    bags = open_source(write_bag(tmp_path / "a", Drive(0).messages()), write_bag(tmp_path / "b", later))
    tag, pose = (Estimates(np.arange(1), ["mine"], np.zeros((1, n)), np.eye(n)[None]) for n in (2, 3))
    path = Trajectory(np.array([next(bags.measurements(1)).t]), pose)
    write_exports(tag, {1: path}, tmp_path / "out", bags)
    assert np.loadtxt(tmp_path / "out/1.tum")[0] == EPOCH_S + late_s, "it is on another clock"
