"""False sightings that a fit would give way to, or that odometry alone hardly shows."""

import numpy as np
from msgspec.structs import replace

from driftmap.engines.clustered.sensors.screening import misreads, screening
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting
from tests.engines.clustered.drives import chain_of, drive, tag_at
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import with_prior
from tests.verdicts.mines import Mine, go


def misread(log, pose):
    """The farthest tag ahead is read as the third."""
    [*_, old] = (m for m in log if isinstance(m, Sighting) and m.pose == pose)
    log[old.seq] = replace(old, landmark=2)
    return old.seq


def passing(dim):
    return drive(dim, 120, step_m=0.6, spacing_m=2.5, reach_m=4.0, turn_rad=0.001)


def test_nothing_else_is_blamed_for_it():
    log = passing(3)
    seq, chain = misread(log, 109), chain_of(3, log)
    found = screening.snooped(chain, np.ones(len(chain.steps), bool), np.ones(len(chain.sightings), bool))
    assert (found.false.tolist(), found.steps.tolist(), found.moved) == ([seq], [], None)


def test_it_keeps_no_path_raw():
    log = with_prior(3, passing(3))
    clean = Table({0: [replace(m, t=0.0) for m in log]}).rest().total("raw_records")
    seq = misread(log, 118)
    table = Table({0: [replace(m, t=0.0) for m in log]}).rest()
    assert table.snapshot(0).evidence.rejected.tolist() == [[0, seq]]
    assert table.total("raw_records") == clean


def test_a_range_of_next_to_nothing_is_rejected():
    log = with_prior(2, drive(2, 60))
    false = [m for m in log if isinstance(m, Sighting)][4::25]
    for m in false:
        m.value[0] = 1e-9
    assert Table({0: log}).rest().snapshot(0).evidence.rejected[:, 1].tolist() == [m.seq for m in false]


def test_misreadings_by_a_sensor_that_is_sharper_than_one_step_make_no_tags():
    log, rng, sigma = (
        with_prior(2, drive(2, 300, spacing_m=4.0, scale=5.0)),
        np.random.default_rng(0),
        [0.002, 0.0003],
    )
    seen = [m for m in log if isinstance(m, Sighting)]
    for m in seen:
        true = GROUPS[2].polar(tag_at(2, m.landmark, 4.0) - [0.05 * m.pose, 0.0])[0]
        m.value, m.sigma = rng.normal(true, sigma).tolist(), sigma
    false = [m for m in seen if m.landmark == 2][50::50]
    for m in false:
        m.landmark = 40 + m.pose
    assert Table({0: log}).rest().snapshot(0).evidence.rejected[:, 1].tolist() == [m.seq for m in false]


def test_a_rough_axis_of_odometry_hides_no_misreading():
    log = drive(3, 100, spacing_m=4.0)
    for step in (m for m in log if isinstance(m, Odometry)):
        step.sigma = [*step.sigma[:2], 1.0, *step.sigma[3:]]
    false = [m for m in log if isinstance(m, Sighting) and m.landmark == 1][20::20]
    for m in false:
        m.landmark = 40 + m.pose
    chain = chain_of(3, log)
    assert chain.sightings.seqs[misreads.misread(chain, misreads.Known())[0]].tolist() == [
        m.seq for m in false
    ]


def test_nor_does_a_pose_that_it_leaves_loose_make_a_misreading_look_like_a_neighbour():
    mine = Mine(4, 30, dim=3).hang_tags(5)
    mine.drive(0, [go(30, 1.5)], hz=10)
    for step in mine.of_kind("odometry"):
        step["sigma"][0] = 1.0
    for n, sighting in enumerate(false := mine.of_kind("sighting")[40:-40:11]):
        sighting["landmark"] = 40 + n
    assert misreads.misread(chain_of(3, mine.logs()[0][1:]), misreads.Known())[0].sum() == len(false)
