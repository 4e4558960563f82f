"""What records say of their owners' sensors reads back, in this release's form and in earlier ones."""

from io import BytesIO

import msgspec
import numpy as np
import pytest

from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.sensors import calibrating
from driftmap.engines.clustered.wire import bits, calibrations
from driftmap.engines.clustered.wire.calibrations import camera_bytes, camera_in
from driftmap.gaussian.calibration import MOUNT, Calibration, Camera, Hindsight, Mount, likely_errors, slides
from driftmap.geometry import GROUPS
from tests.verdicts.mines import Mine, go

HINDSIGHT = Hindsight(0, 3, bits.pack([0, 1, 2, 0, 0], [8], [-5]))


@pytest.mark.parametrize("hindsights", [(), (HINDSIGHT,)])
@pytest.mark.parametrize("doubts", [(), (7, -3)])
@pytest.mark.parametrize("mounts", [(), (Mount(0, (0.03,), (0.001,)), Mount(2**62, (0.0,), (0.0,)))])
def test_a_camera_reads_back(hindsights, doubts, mounts):
    camera = Camera(0.02, 1.0, (), hindsights, doubts, mounts)
    assert camera_in(camera_bytes(camera)) == camera


def test_a_camera_of_release_0_5_has_the_bytes_that_it_had():
    body = bits.pack([200, 0], [0, 3], *bits.unpack(HINDSIGHT.rows))
    assert camera_in(body) == Camera(0.02, hindsights=(HINDSIGHT,))
    assert camera_bytes(camera_in(body)) == body


@pytest.mark.parametrize(("dim", "errors", "stated"), [(2, 3, 3), (3, 7, 5)])
def test_a_piece_says_nothing_of_a_mount_that_its_owner_has_not_found(dim, errors, stated):
    """So it has the columns of release 0.5.0, which read back as they did."""
    group = GROUPS[dim]
    found, slopes = likely_errors(group) / 2, np.zeros((4, len(likely_errors(group))))
    found[MOUNT[dim]], slopes[:, [0, MOUNT[dim].start, -2]] = 0, [50, 100, 5]
    head, steps = calibrations.write(Calibration(found, 1.0), slopes)
    assert head.tolist() == [128] * errors + [0, 0, 0] and steps.shape == (4, stated)
    calibration, read, _ = calibrations.read(group, head, steps.ravel())
    slopes[:, MOUNT[dim]] = 0
    assert calibration.errors == pytest.approx(found) and read == pytest.approx(slopes)


@pytest.mark.parametrize("dim", [2, 3])
def test_one_that_it_has_found_reads_back_with_its_slopes(dim):
    likely = likely_errors(group := GROUPS[dim])
    slopes = np.arange(4 * len(likely)).reshape(4, -1) / likely
    head, steps = calibrations.write(Calibration(-likely, 1.0, share=1.0), slopes)
    calibration, read, _ = calibrations.read(group, head, steps.ravel())
    assert calibration.is_sure and calibration.errors == pytest.approx(-likely)
    assert read == pytest.approx(slopes)


def test_spans_that_were_noted_with_no_mount_are_fitted_again():
    mine = Mine(0, 20).hang_tags()
    mine.drive(0, [go(20, 2)])
    log = mine.logs()[0]
    first, second = (Store(mine.group, lambda a, b: log[a : b + 1], BytesIO, []) for _ in range(2))
    first.add(log)
    second.add(log)
    known = calibrating.calibration_at(first, Issued(), first.newest)
    ((key, note),) = calibrating.note(first).items()
    spans, paces = msgspec.msgpack.decode(note)
    for shown in (each for _, _, own in spans for each in own):
        shown[0] = np.delete(np.delete(shown[0], MOUNT[2], 0), MOUNT[2], 1).tolist()
    calibrating.recall(second, {key: msgspec.msgpack.encode((spans, paces))})
    assert calibrating.calibration_at(second, Issued(), second.newest).errors == pytest.approx(known.errors)


@pytest.mark.parametrize("dim", [2, 3])
def test_a_slide_is_the_slope_of_a_step_seen_from_a_turned_frame(dim):
    group, nudge = GROUPS[dim], 1e-6
    move = np.random.default_rng(0).normal(0, 0.3, group.dof)
    turns = group.exp(nudge * np.eye(group.dof)[dim:])
    seen = group.log(group.compose(group.compose(turns, group.exp(move)), group.inverse(turns)))
    assert slides(group, move) == pytest.approx((seen - move).T / nudge, abs=1e-5)
