"""Closures between robots, agreed by letters or promoted."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.formats import open_source
from driftmap.model.measurements import Closure, PosePrior, Sighting
from tests.engines.clustered.fleet.table import Table, demo, logs_in, renumbered

CROWDED = {"duration_s": 45, "mine.length_m": 150, "rates.closures_per_min": 40}
BURSTS = {"rates.in_bursts": 1.0}
# In space, closures are promoted until their place has been driven several times.
IN_SPACE = {"dimension": 3, "tags.spacing_m": 5, "duration_s": 60}


def crowded(**overrides):
    return demo(4, **CROWDED | overrides)


def closures_in(logs):
    return [(robot, m) for robot, log in logs.items() for m in log if isinstance(m, Closure)]


def trusting(log):
    """A trusted closure is always promoted."""
    return [replace(m, trusted=True) if isinstance(m, Closure) else m for m in log]


@pytest.mark.parametrize("overrides", [{}, BURSTS, IN_SPACE], ids=["scattered", "bursts", "3d"])
def test_closures_among_landmarks_are_agreed_and_reach_the_batch_solution(overrides):
    table = Table(crowded(**overrides)).rest()
    table.assert_exact()
    assert len(closures_in(table.logs)) - table.total("closures_promoted") > 20


@pytest.mark.parametrize(
    "overrides",
    [
        {"tags.untagged": 1.0},
        {"control.priors": 0, "control.survey": "none"},
    ],
    ids=["untagged", "local frame"],
)
def test_closures_that_a_force_would_get_wrong_are_promoted(overrides):
    table = Table(crowded(**overrides)).rest()
    table.assert_exact()
    assert table.total("closures_promoted") == len(closures_in(table.logs)) > 20


def test_tight_closures_reach_the_batch_solution():
    Table(crowded(**{"noise.closure_m": 0.01, "noise.closure_rad": 0.002})).rest().assert_exact()


def test_agreeing_gives_the_map_of_promoting_and_is_never_tighter():
    agreed = Table(crowded()).rest().snapshot(0).landmarks
    promoted = Table({robot: trusting(log) for robot, log in crowded().items()}).rest().snapshot(0).landmarks
    assert np.abs(agreed.means - promoted.means).max() < 0.003
    assert np.all(np.linalg.det(agreed.covariances) > 0.99 * np.linalg.det(promoted.covariances))


def test_false_closures_are_rejected_and_nothing_else():
    source = open_source("demo", robots=4, overrides=CROWDED | {"outliers.closures": 0.2})
    table = Table(logs_in(source)).rest()
    table.assert_exact()
    assert {tuple(pair) for pair in table.snapshot(0).evidence.rejected.tolist()} == set(source.truth().false)


def test_every_letter_delivered_again_in_reverse_changes_nothing():
    table = Table(crowded(**BURSTS, duration_s=60)).rest()
    before, letters = [table.snapshot(robot) for robot in table.up], table.letters[::-1]
    for letter in letters:
        table.robot(letter.sender).front.exchange.send(letter)
        table.run_for(0.02)
    assert len(letters) > 20
    table.rest().assert_same(*before)


def test_a_third_of_the_letters_lost_costs_no_accuracy():
    table, rng = Table(crowded(**{"rates.in_bursts": 0.5})), np.random.default_rng(0)
    table.loses = lambda letter: rng.random() < 1 / 3
    table.run_shift()
    assert table.settle(120.0) is not None
    table.assert_exact()


def test_a_third_of_the_letters_lost_only_delays_the_closures():
    table, rng = Table(crowded(**{"rates.in_bursts": 0.5})), np.random.default_rng(0)
    table.loses = lambda letter: rng.random() < 1 / 3
    table.rest().assert_exact()


def test_robots_whose_notes_are_lost_or_old_are_told_the_forces_again():
    table = Table(crowded(**BURSTS))
    table.run_until(40.0)
    old = {robot: host.disk.notes() for robot, host in table.hosts.items()}
    before = [table.rest().snapshot(robot) for robot in table.up]
    for robot, notes in [*old.items(), (1, {})]:
        table.reboot(robot, notes)
        table.rest().assert_same(*before)
    table.assert_exact()


def test_a_restart_that_loses_nothing_costs_two_letters_a_peer():
    table = Table(crowded()).rest()
    before, sent = [table.snapshot(robot) for robot in table.up], len(table.letters)
    table.reboot(1)
    table.rest().assert_same(*before)
    assert len(table.letters) - sent <= 2 * 3


def test_closures_next_to_priors_reach_the_batch_solution():
    logs = crowded(**{"mine.length_m": 100})
    assert any(m.peer_pose < 50 for _, m in closures_in(logs))
    Table(logs).rest().assert_exact()


def test_a_closure_stays_right_when_its_pose_gets_a_prior_afterwards():
    table = Table(crowded()).rest()
    closure = next(m for _, m in closures_in(table.logs) if m.peer_pose > 150)
    pose = closure.peer_pose + 3
    value = table.engine(closure.peer).poses(pose, pose, 1).means[0] + [0.005, 0.005, 0.002]
    prior = PosePrior(seq=0, t=table.now_s, pose=pose, value=value.tolist(), sigma=[0.005, 0.005, 0.001])
    table.give(closure.peer, [prior])
    table.rest().assert_exact()


def test_closures_agreed_at_a_pause_stay_right_when_the_path_goes_on():
    logs = crowded(**BURSTS)
    halt_s = min(m.t for _, m in closures_in(logs)) + 2
    table = Table(
        {robot: [replace(m, t=m.t + 8 * (m.t > halt_s)) for m in log] for robot, log in logs.items()}
    )
    table.run_until(halt_s + 7.5)
    owner, first = min(closures_in(logs), key=lambda pair: pair[1].t)
    assert any(a <= first.seq <= b for a, b in table.included(first.peer)[owner])
    table.rest().assert_exact()


def test_a_closure_whose_peer_never_hears_of_it_is_in_no_evidence_and_moves_no_pose():
    table = Table(crowded(**BURSTS))
    owner, _ = closures_in(table.logs)[0]
    table.partition({owner})
    table.rest().assert_right()
    waiting = [m.seq for robot, m in closures_in(table.logs) if robot == owner]
    assert not any(a <= seq <= b for a, b in table.included(owner)[owner] for seq in waiting)
    table.heal()
    table.rest().assert_exact()


def test_closures_that_lean_on_a_hinge_between_two_frames_are_in_the_evidence():
    logs = demo(2, **CROWDED | BURSTS | {"mine.length_m": 60, "control.survey": "none"})
    tags = [{m.landmark for m in log if isinstance(m, Sighting)} for log in logs.values()]
    hinge = min(tags[0] & tags[1])
    own = [
        replace(m, landmark=m.landmark + 1000) if getattr(m, "landmark", hinge) != hinge else m
        for m in logs[1]
    ]
    logs[1] = renumbered([m for m in own if not isinstance(m, PosePrior)])
    table = Table(logs).rest()
    table.assert_exact()
    assert set(table.snapshot(1).poses.frames) == {"mine"}
    assert not len(table.snapshot(1).evidence.rejected)
