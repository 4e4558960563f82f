"""What records say of their owners' sensors reads back, in this release's form and in earlier ones."""

import pytest

from driftmap.engines.clustered.wire import bits
from driftmap.engines.clustered.wire.calibrations import camera_bytes, camera_in
from driftmap.gaussian.calibration import Camera, Hindsight

HINDSIGHT = Hindsight(0, 3, bits.pack([0, 1, 2, 0, 0], [8], [-5]))


@pytest.mark.parametrize("hindsights", [(), (HINDSIGHT,)])
@pytest.mark.parametrize("doubts", [(), (7, -3)])
def test_a_camera_reads_back(hindsights, doubts):
    camera = Camera(0.02, 1.0, (), hindsights, doubts)
    assert camera_in(camera_bytes(camera)) == camera


def test_a_camera_of_release_0_5_has_the_bytes_that_it_had():
    body = bits.pack([200, 0], [0, 3], *bits.unpack(HINDSIGHT.rows))
    assert camera_in(body) == Camera(0.02, hindsights=(HINDSIGHT,))
    assert camera_bytes(camera_in(body)) == body
