"""Closures between robots, pulled and promoted."""

from io import BytesIO

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.closures import ends, reach, window
from driftmap.engines.clustered.closures.book import Load, Standing
from driftmap.engines.clustered.closures.desk import Closures
from driftmap.engines.clustered.closures.drawer import Drawer
from driftmap.engines.clustered.wire import edges, letters
from driftmap.engines.clustered.wire.contents import Subject, subject_of
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, PosePrior
from driftmap.virtual.worlds import World
from tests.engines.clustered.table import Table


def crowded(**overrides):
    settings = {"duration_s": 45, "mine.length_m": 150, "rates.closures_per_min": 40} | overrides
    return open_source("demo", robots=4, overrides=settings)


def count(table, name):
    return sum(engine.progress().counts[name] for engine in table.engines.values())


@pytest.mark.parametrize(
    "overrides",
    [
        {},
        {"rates.in_bursts": 1.0},
        {"control.priors": 0, "control.survey": "none"},
        {"dimension": 3, "tags.spacing_m": 5},
    ],
    ids=["scattered", "bursts", "local frame", "3d"],
)
def test_closures_among_landmarks_are_pulled_and_reach_the_batch_solution(overrides):
    table = Table.of(crowded(**overrides)).settle()
    table.assert_exact(within_m=0.003)
    assert count(table, "closures_pulled") > 20


@pytest.mark.parametrize(
    "overrides",
    [{"noise.closure_m": 0.01, "noise.closure_rad": 0.002}, {"tags.untagged": 1.0}],
    ids=["tight", "untagged"],
)
def test_closures_that_a_pull_would_get_wrong_are_promoted(overrides):
    table = Table.of(crowded(**overrides)).settle()
    table.assert_exact(within_m=0.003)
    assert count(table, "closures_pulled") == 0
    assert count(table, "promoted_poses") > 50


def test_a_pull_agrees_with_promotion_and_is_never_tighter(monkeypatch):
    pulled = Table.of(crowded()).settle().snapshot(0).landmarks
    monkeypatch.setattr(Closures, "_may_pull", lambda self, closure: False)
    promoted = Table.of(crowded()).settle().snapshot(0).landmarks
    assert np.abs(pulled.means - promoted.means).max() < 0.003
    assert np.all(np.linalg.det(pulled.covariances) > 0.99 * np.linalg.det(promoted.covariances))


def test_false_closures_are_rejected_and_nothing_else():
    source = crowded(**{"outliers.closures": 0.2})
    table = Table.of(source).settle()
    table.assert_exact(within_m=0.003)
    assert {tuple(pair) for pair in table.snapshot(0).evidence.rejected.tolist()} == set(source.truth().false)


def test_every_letter_delivered_again_in_reverse_changes_nothing():
    table = Table.of(crowded(**{"rates.in_bursts": 1.0})).settle()
    before = [table.snapshot(robot) for robot in table.engines]
    for letter in table.letters[::-1]:
        table.engines[letter.recipient].read(letter)
    table.settle()
    table.assert_same(*before)


def test_a_robot_that_lost_its_notes_is_told_the_forces_again():
    table = Table.of(crowded(**{"rates.in_bursts": 1.0})).settle()
    table.notes[1].clear()
    table.restart(1)
    table.settle().assert_exact(within_m=0.003)


def pages(table, robot):
    return list(table.engines[robot]._mapper._closures._book.read_all())


def closures_of(table):
    return {(r, p.seq): p for r in table.engines for page in pages(table, r) for p in page.closures}


def small_mine(seed, robots, settings):
    mine = {"mine.length_m": 160, "mine.tunnel_m": 40, "mine.loops_per_km": 8, "control.survey_spacing_m": 60}
    rates = {"duration_s": 80, "rates.speed_m_s": 2, "rates.poses_per_s": 15, "rates.sightings": 0.5}
    return World("", seed, robots, mine | rates | {"rates.burst_size": 4} | settings).source()


def pull_anchors(table):
    records = [record for record in table.live.live() if subject_of(record.topic) == Subject.EDGES]
    claims = [edges.decode(GROUPS[2], record).claim for record in records]
    return {(claim.name[0], factor.anchor) for claim in claims if claim for factor in claim.factors[1:]}


def test_a_closure_next_to_a_frames_origin_is_promoted():
    table = Table.of(small_mine(614, 4, {"control.priors": 0.0, "control.survey": "none"})).settle()
    table.assert_exact(within_m=0.003)
    closures = closures_of(table).values()
    near = [p.standing for p in closures if p.line.peer == 0 and p.far.pose < 50]
    assert set(table.snapshot(0).landmarks.frames) == {"robot:0:0"}
    assert Standing.PROMOTED in near
    assert (0, 0) not in {anchor for _, anchor in pull_anchors(table)}


def test_a_closure_next_to_a_prior_pulls_on_it_in_its_own_record():
    table = Table.of(crowded(**{"mine.length_m": 100})).settle()
    table.assert_exact(within_m=0.003)
    assert any(owner != robot and pose == 0 for owner, (robot, pose) in pull_anchors(table))
    assert count(table, "promoted_poses") == len(table.engines)


def test_an_end_is_described_anew_when_its_pose_gets_a_prior_afterwards():
    source = crowded()
    table = Table.of(source).settle()
    closures = ((robot, m) for robot, log in table.logs.items() for m in log if isinstance(m, Closure))
    owner, closure = next((robot, m) for robot, m in closures if m.peer_pose > 150)
    log, pose = table.logs[closure.peer], closure.peer_pose + 3
    value = table.engines[closure.peer].poses(pose, pose, 1).means[0] + [0.005, 0.005, 0.002]
    log.append(PosePrior(seq=len(log), t=0, pose=pose, value=value.tolist(), sigma=[0.005, 0.005, 0.001]))
    table.settle().assert_exact(within_m=0.003)
    assert (owner, (closure.peer, pose)) in pull_anchors(table)


def test_ends_described_at_a_pause_are_described_anew_when_the_path_goes_on():
    source = crowded(**{"rates.in_bursts": 1.0})
    halt_s = min(m.t for r in source.robots for m in source.measurements(r) if isinstance(m, Closure)) + 2
    logs = {
        r: [replace(m, t=m.t + 5 * (m.t > halt_s)) for m in source.measurements(r)] for r in source.robots
    }
    table = Table(logs)
    while table.now_s < halt_s + 4:
        table.tick()
    early = {key: pulled.near.end for key, pulled in closures_of(table).items() if pulled.near.path_end >= 0}
    table.settle().assert_exact(within_m=0.003)
    assert early
    assert all(closures_of(table)[key].near.end != end for key, end in early.items())


def test_a_force_is_dropped_when_its_owner_forgets_it_and_promotes_the_closure(monkeypatch):
    table = Table.of(crowded(**{"rates.in_bursts": 1.0})).settle()
    monkeypatch.setattr(Closures, "_may_pull", lambda self, closure: False)
    for robot in (0, 1):
        table.notes[robot].clear()
        table.restart(robot)
    table.settle().assert_exact(within_m=0.003)


@pytest.mark.parametrize("robot", range(4))
def test_a_robot_whose_notes_are_old_is_brought_up_to_date(robot):
    table = Table.of(crowded(**{"rates.in_bursts": 1.0}))
    while table.now_s < 40:
        table.tick()
    old = dict(table.notes[robot])
    table.settle()
    table.notes[robot] = old
    table.restart(robot)
    table.settle().assert_exact(within_m=0.003)
    held = {(g.peer, g.seq): g.load for r in table.engines for page in pages(table, r) for g in page.guests}
    for key, pulled in closures_of(table).items():
        guest, far = held[key], pulled.far
        assert (guest.end, guest.force, guest.shift) == (far.end, far.force, far.shift)


def test_a_restart_that_loses_nothing_costs_two_letters_a_peer_and_no_window(monkeypatch):
    table = Table.of(crowded()).settle()
    before, sent = [table.snapshot(robot) for robot in table.engines], len(table.letters)
    monkeypatch.delattr(ends, "Windows")
    table.restart(1)
    table.settle().assert_same(*before)
    items = [item for letter in table.letters[sent:] for item in letters.unpack(letter.body)[1]]
    assert {item.says for item in items} == {letters.Says.CHECK, letters.Says.CHECKED}
    assert len(items) <= 2 * 3


def test_a_third_of_the_letters_lost_only_delays_the_closures():
    table, rng = Table.of(crowded(**{"rates.in_bursts": 0.5})), np.random.default_rng(0)
    for engine in table.engines.values():
        engine.read = lambda letter, read=engine.read: rng.random() < 1 / 3 or read(letter)
    table.settle().assert_exact(within_m=0.003)


def test_a_window_that_is_too_narrow_for_a_pose_is_widened(monkeypatch):
    monkeypatch.setattr(window, "_MAX_EDGE_INFLUENCE", 1e-4)
    table = Table.of(crowded()).settle()
    table.assert_exact(within_m=0.003)
    assert count(table, "promoted_poses") == len(table.engines)


def test_closures_that_lean_on_a_landmark_that_has_left_the_map_are_promoted():
    table = Table.of(crowded()).settle()
    leaning = next(pulled for pulled in closures_of(table).values() if pulled.standing == Standing.IN)
    tag = int(letters.decode_end(GROUPS[2], leaning.near.end).landmarks[0])
    for engine in table.engines.values():
        tiler = engine._mapper._tiler
        for piece in [piece for piece in tiler.all_pieces() if tag in piece.outline.landmarks]:
            tiler.ban(piece, (tag,))
    table.settle().assert_exact(within_m=0.003)
    assert tag not in table.snapshot(0).landmarks.ids


def test_poses_that_one_landmark_holds_loosely_through_a_turn_reach_the_batch_solution():
    surveyed = {"control.survey_spacing_m": 16, "noise.survey_m": 0.02, "mine.length_m": 60}
    table = Table.of(small_mine(55, 3, surveyed)).settle()
    table.assert_exact(within_m=0.003)
    spans = [reach.span(3, p.near) for p in closures_of(table).values() if p.near.reach]
    assert max(last - first for first, last in spans) > 3 * reach.MARGIN_POSES


def test_a_force_whose_record_never_comes_moves_no_pose():
    rates = {"duration_s": 25, "rates.poses_per_s": 20, "rates.closures_per_min": 60}
    table = Table.of(small_mine(82, 4, rates | {"tags.untagged": 0.5}))
    for engine in table.engines.values():
        engine._mapper_in(2)._closures.records.publish = lambda run, body: None
    table.settle()
    assert any(pulled.far.force for pulled in closures_of(table).values())
    assert max(finding.worst_m for finding in table.findings()) < 0.003


def test_a_reach_gives_the_moves_of_the_covariance_that_it_was_made_from():
    places, sigmas, force = np.arange(-150, 90), np.array([0.006, 0.006, 0.0015]), np.array([20.0, -10, 100])
    turns = GROUPS[2].along_frame_axes(np.outer(places.clip(10, 70) - 10, [0, 0, np.pi / 60]))
    column = turns * np.exp(-np.abs(places) / 30)[:, None, None] * np.outer(sigmas, sigmas)
    kept = reach.encode(1000, column, 150, sigmas, 2, pinned=False)
    reaches = reach.Reaches(3, [Load(0, force=letters.encode_vector(force), reach=kept)])
    assert np.abs((reaches.moves(1000 + places) - column @ force) / sigmas).max() < 0.01
    assert not reaches.moves(np.array([849, 1090])).any()
    assert not reaches.shifts().any()


def test_a_drawer_gives_back_what_it_was_given_while_the_disk_is_full():
    class Disk(BytesIO):
        full = False

        def write(self, data):
            if self.full:
                super().write(data[:3])
                raise OSError
            return super().write(data)

    disk, rng, held = Disk(), np.random.default_rng(0), {}
    drawer = Drawer(disk)
    for _ in range(300):
        number, disk.full = int(rng.integers(8)), rng.random() < 0.3
        held[number] = rng.bytes(int(rng.integers(4, 200)))
        drawer.put(number, held[number])
        assert {number: drawer.get(number) for number in held} == held


def test_a_closure_that_leans_on_a_hinge_between_two_frames_is_in_the_evidence():
    table = Table.of(open_source("portal-only", robots=16, seed=3, overrides={"duration_s": 100})).settle()
    assert all(len(ranges) == 1 for ranges in table.snapshot(0).evidence.included.values())
