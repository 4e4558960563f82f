from collections import Counter

import pytest

from driftmap.audit import batch
from driftmap.formats import open_source
from driftmap.model.measurements import Closure, Odometry, PeerSighting, Sighting


@pytest.mark.parametrize(
    ("name", "best_known_cost"),
    [
        ("pose2d/CSAIL.g2o", 20.20178),  # With its one repeated edge counted once.
        ("pose2d/kitti_05.g2o", 78.55192),
        ("pose2d/input_INTEL_g2o.g2o", 107.9191),
        ("pose3d/unordered.g2o", 0.05798592),
        ("pose3d/parking-garage.g2o.gz", 0.6341924),
        ("landmarks/dlr.g2o.gz", 28428.79),
        ("multi/dgs_49robots", 30.28747),
        ("multi/cosmo/ntu_r3_02_d02_n04_n13_proradio.jrl.gz", 2637.529),
    ],
)
def test_a_sets_streams_have_the_cost_that_gtsam_finds_for_its_file(public_data, name, best_known_cost):
    source = open_source(public_data / name)
    false = source.truth().false if source.truth() else ()
    solution = batch.solve(source.measurements, batch.everything(source.measurements, source.robots, false))
    assert solution.cost == pytest.approx(best_known_cost, rel=1e-6)


@pytest.mark.parametrize(
    ("name", "edges", "sightings"),
    [
        ("landmarks/victoriaPark.txt", 6968, 3640),
        ("pose3d/cubicle.g2o.gz", 16869, 0),
        ("multi/pcm_spoiled_8robots", 384, 0),
        ("multi/mit_tunnels", 4891, 0),
        (
            "multi/MRCLAM_Dataset7",
            22280,
            16067 + 4206 - 17,
        ),  # One repeats; 16 are before the last robot starts.
    ],
)
def test_every_measurement_reaches_one_robot(public_data, streams, name, edges, sightings):
    counts = Counter(type(m) for stream in streams(public_data / name).values() for m in stream)
    assert (counts[Odometry] + counts[Closure], counts[Sighting] + counts[PeerSighting]) == (edges, sightings)
