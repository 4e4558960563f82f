"""Valid closures that are unlike any scenario's stop neither their owner nor the robot that they name."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.closures import post
from driftmap.engines.clustered.closures.post import Post
from driftmap.engines.clustered.wire.letters import PART_CHANNELS, Ask
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure
from driftmap.model.messages import MAX_LETTER_BYTES
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import with_prior


def at_once(log):
    return [replace(measurement, t=0.0) for measurement in log]


def two_drives(dims=(2, 2)):
    drives = (drive(dim, 200, robot, 0.1, spacing_m=4.0, reach_m=6.0) for robot, dim in enumerate(dims))
    return {robot: at_once(with_prior(dims[robot], log)) for robot, log in enumerate(drives)}


def meeting(pose, peer, dim=2, **noise):
    """Both robots drive the same line, so equal ids are one place."""
    value = [0.0] * 3 if dim == 2 else [0.0] * 6 + [1.0]
    noise = noise or {"sigma": [0.05] * (3 if dim == 2 else 6)}
    return Closure(seq=0, t=0.0, pose=pose, peer=peer, peer_pose=pose, value=value, **noise)


def restart_all(table):
    for robot in table.logs:
        table.reboot(robot)
    table.run_for(15.0)


@pytest.mark.parametrize(("weight", "floor"), [(1e4, 1e-6), (4e2, 1e-6), (1e2, 1e-2)])
def test_matches_against_one_wall_reach_the_batch_solution(weight, floor):
    table, rng = Table(two_drives()).rest(), np.random.default_rng(0)
    for wall in range(10):
        across = np.array([np.cos(wall / 4), np.sin(wall / 4), 0.5])
        information = weight * np.outer(across, across) + floor * np.eye(3)
        slid = np.array([-across[1], across[0], 0.0]) * rng.normal() * 2.0  # The wall can't tell how far.
        match = meeting(50 + 10 * wall, 0, information=information.tolist())
        table.give(1, [replace(match, value=slid.tolist())])
    table.rest().assert_exact(within_m=2e-4, within_rad=2e-5)
    restart_all(table)
    table.assert_exact()


@pytest.mark.parametrize("dims", [(3, 2), (2, 3)])
def test_a_closure_to_a_robot_of_another_dimension_stalls_both_and_stops_neither(dims):
    table = Table(two_drives(dims))
    table.run_for(8.0)
    table.give(1, [meeting(100, 0, dims[1])])
    table.run_for(30.0)
    assert [table.status(robot).state for robot in (0, 1)] == ["stalled"] * 2
    restart_all(table)
    assert [table.snapshot(robot).landmarks.means.shape[1] for robot in table.up] == list(dims)


def test_an_item_that_is_longer_than_a_letter_comes_whole_from_its_parts():
    group, rng = GROUPS[2], np.random.default_rng(0)
    tags, zero = np.sort(rng.integers(2**63, size=300)), np.zeros(3)
    sender, peer = Post(group, 0, 0), Post(group, 1, 0)
    sender.reply(1, Ask(5, 0, 7, 9, tags, rng.normal(size=(300, 2)), zero, zero, 0.05 * np.eye(3)))
    parts, _ = sender.send()
    assert len(parts) > 1 and max(len(part.body) for part in parts) <= MAX_LETTER_BYTES
    assert [item.tags.tolist() for part in parts[::-1] for item in peer.open(part)[1]] == [tags.tolist()]


def test_closures_are_agreed_though_no_ask_or_answer_fits_a_letter(monkeypatch):
    monkeypatch.setattr(post, "MAX_LETTER_BYTES", 16)
    table = Table(two_drives()).rest()
    table.give(1, [meeting(pose, 0) for pose in (80, 120)])
    table.rest().assert_exact()
    assert any(letter.channel == PART_CHANNELS[2] for letter in table.letters)
    assert not table.total("closures_promoted")
