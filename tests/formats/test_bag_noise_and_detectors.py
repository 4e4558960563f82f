"""A bag's noise is never understated, and each picture of one tag counts once."""

import numpy as np
import pytest

from driftmap import InputError
from driftmap.formats import open_source
from driftmap.model.measurements import Odometry, Sighting
from tests.formats.bag_writer import SPACE, Drive, Message, pose, write_bag
from tests.formats.test_bag_forms import is_tag
from tests.formats.test_bag_mounts_and_copies import misses_m, remounted


def read(path, messages, kind, **settings):
    log = open_source(write_bag(path, messages), overrides=settings).measurements(0)
    return [each for each in log if isinstance(each, kind)]


def listed(each, topic, **more):
    return each.but(topic=topic, ids=(int(each.child.partition(":")[2]),), **more) if is_tag(each) else each


def slanted(seed):
    """A covariance that is long in one direction, which is no axis."""
    way = np.random.default_rng(seed).normal(size=6)
    return 0.01 * np.outer(way, way) + 1e-4 * np.eye(6)


@pytest.mark.parametrize("seed", range(3))
def test_a_step_covers_its_stated_covariance_in_every_direction(seed, tmp_path):
    stated = slanted(seed)
    messages = [x.but(variances=tuple(stated.flat)) if x.variances else x for x in Drive(seed).messages()]
    step = read(tmp_path / "bag", messages, Odometry, dimension=3)[0]
    assert 0.4 < np.linalg.eigvalsh(0.1**2 * stated / np.outer(step.sigma, step.sigma))[-1] < 1 + 1e-4


@pytest.mark.parametrize("seed", range(3))
def test_so_does_a_sighting(seed, tmp_path):
    stated = slanted(seed)
    messages = [listed(each, "/list", variances=tuple(stated.flat)) for each in Drive(seed).messages()]
    seen = read(tmp_path / "bag", messages, Sighting, tags="/list")[0]
    assert seen.sigma == pytest.approx([np.linalg.eigvalsh(stated[:3, :3])[-1] ** 0.5] * 2)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("jitter_m", [(0.02, 0.02), (0.08, 0.08), (0.1, 0.0)])
def test_odometry_that_jitters_is_read_with_the_noise_that_it_shows(seed, jitter_m, tmp_path):
    rng, exact = np.random.default_rng(seed), Drive(seed).messages()
    rough = [
        x.but(value=SPACE.compose(pose(*rng.normal(5, jitter_m)), x.value)) if x.variances else x
        for x in exact
    ]
    pairs = zip(read(tmp_path / "a", exact, Odometry), read(tmp_path / "b", rough, Odometry), strict=True)
    errors = np.array([np.subtract(step.value, true.value) / step.sigma for true, step in pairs])
    assert 0.6 < errors.std(axis=0).max() < 1.3


@pytest.mark.parametrize("seed", range(3))
def test_so_is_jitter_that_lasts_a_while_and_is_in_the_heading_too(seed, tmp_path):
    def shaken(each):
        x, y, yaw = rng.normal(0, [0.1, 0.1, 0.02]) * (6 < each.t < 12)
        return each.but(value=SPACE.compose(each.value, pose(x, y, yaw=yaw)))

    rng, exact = np.random.default_rng(seed), [x for x in Drive(seed, 20).messages() if x.variances]
    true, rough = read(tmp_path / "a", exact, Odometry), read(tmp_path / "b", [*map(shaken, exact)], Odometry)
    assert (
        max(abs(np.subtract(a.value, b.value) / b.sigma).max() for a, b in zip(true, rough, strict=True)) < 4
    )
    assert rough[0].sigma == true[0].sigma


def test_uneven_stamps_are_no_jitter(tmp_path):
    rng = np.random.default_rng(0)
    messages = [x.but(stamp_off_s=rng.uniform(-0.02, 0.02)) for x in Drive(0).messages() if x.variances]
    assert max(step.sigma[0] for step in read(tmp_path / "bag", messages, Odometry)) < 0.01


@pytest.mark.parametrize("seed", range(12))
def test_two_publishers_do_not_pass_for_jitter(seed, tmp_path):
    rng, drive, messages = np.random.default_rng(seed), Drive(seed), []
    for drift in pose(), pose(*rng.choice([-1, 1], 2) * rng.uniform(0.2, 1, 2), yaw=rng.normal(0, 0.05)):
        times = drive.times(rng.uniform(10, 50), rng.uniform(0, 0.02))
        messages += [Message("/tf", t, "odom", "base_link", SPACE.compose(drift, drive.at(t))) for t in times]
    with pytest.raises(InputError, match="two nodes"):
        read(tmp_path / "bag", messages, Odometry)


@pytest.mark.parametrize("seed", range(3))
def test_a_detection_that_a_timer_broadcasts_again_counts_once(seed, tmp_path):
    """The node sends each tag's last pose with a new stamp, even once the tag is out of view."""
    drive, again = Drive(seed), []
    messages = [x.but(value=pose(1, 0, 5)) if is_tag(x) and x.t < 0.2 else x for x in drive.messages()]
    for t in drive.times(10, 0.05):
        again += {x.child: x.but(t=t) for x in messages if is_tag(x) and x.t < t}.values()
    found_m = misses_m(drive, write_bag(tmp_path / "bag", messages + again))
    assert found_m.max() < 0.05
    sure = [x for x in messages if is_tag(x) and x.t > 0.2]  # The very first may be from before the bag.
    assert 0 <= len(sure) - len(found_m) <= 2  # A lone one moves as the sensor does.


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("apart_m", [0, 3, 8])
def test_two_detectors_share_numbers_only_if_they_see_the_same_tags(seed, apart_m, tmp_path):
    drive, other = Drive(seed), Drive(seed)
    other.tags = {tag: place + np.array([apart_m, 0.03, 0]) for tag, place in drive.tags.items()}
    messages = [listed(each, "/april") for each in drive.messages()]
    messages += [listed(each, "/aruco", stamp_off_s=0.01) for each in other.messages() if is_tag(each)]
    bag = write_bag(tmp_path / "bag", messages)
    if apart_m:
        with pytest.raises(InputError, match=r"/april and /aruco .* set tags"):
            misses_m(drive, bag, tags="/april,/aruco")
    else:
        assert misses_m(drive, bag, tags="/april,/aruco").max() < 0.1


@pytest.mark.parametrize("seed", range(3))
def test_one_mount_may_be_corrected_while_another_is_moved(seed, tmp_path):
    def of_second_camera(each: Message):
        if is_tag(each):
            return each.but(parent="second", child=f"second_{each.child}")
        return each.but(child="second")

    drive = Drive(seed)
    second = [of_second_camera(x) for x in remounted(drive, has_moved=False) if x.child != "base_link"]
    assert misses_m(drive, write_bag(tmp_path / "bag", remounted(drive, True) + second)).max() < 0.05
