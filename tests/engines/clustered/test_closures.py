"""Closures between robots, pulled and promoted."""

import numpy as np
import pytest

from driftmap.engines.base import Setup
from driftmap.engines.clustered import mapper
from driftmap.engines.clustered.closures.window import MARGIN_POSES
from driftmap.engines.clustered.path.store import STRETCH_POSES
from driftmap.engines.clustered.wire.contents import Subject, subject_of
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry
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
    monkeypatch.setattr(mapper.Mapper, "_may_pull", lambda self, closure: False)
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


def test_a_large_fleet_pulls_closures_near_its_priors_and_publishes_the_reaction(monkeypatch):
    source = crowded(**{"mine.length_m": 60})
    promoting = Table.of(source).settle()
    monkeypatch.setattr(mapper, "_LARGE_FLEET", 2)
    reacting = Table.of(source).settle()
    reacting.assert_exact(within_m=0.003)
    assert count(reacting, "promoted_poses") < count(promoting, "promoted_poses")
    assert any(subject_of(record.topic) == Subject.REACTIONS for record in reacting.records)


def test_a_window_made_at_the_end_of_the_path_grows_when_the_path_does():
    log = list(crowded(duration_s=30).measurements(0))
    mapping = mapper.Mapper(GROUPS[2], Setup(0, 0, {}, lambda first, last: log[first : last + 1]))
    cut = next(m.seq for m in log if isinstance(m, Odometry) and m.to == STRETCH_POSES + 1)
    mapping.measure(log[:cut], 0.0)
    stretch = mapping._path.stretches[0]
    assert mapping._windows.around(stretch).poses[-1] == STRETCH_POSES
    mapping.measure(log[cut:], 1.0)
    assert mapping._windows.around(stretch).poses[-1] == STRETCH_POSES + MARGIN_POSES


def test_a_force_is_dropped_when_its_owner_forgets_it_and_promotes_the_closure(monkeypatch):
    table = Table.of(crowded(**{"rates.in_bursts": 1.0})).settle()
    monkeypatch.setattr(mapper.Mapper, "_may_pull", lambda self, closure: False)
    for robot in (0, 1):
        table.notes[robot] = {key: note for key, note in table.notes[robot].items() if key[:1] != b"c"}
        table.restart(robot)
    table.settle().assert_exact(within_m=0.003)


def test_a_reaction_allows_for_the_priors_own_pull_on_the_closures_near_it(monkeypatch):
    monkeypatch.setattr(mapper, "_LARGE_FLEET", 2)
    source = open_source("underfold", robots=20, seed=20, overrides={"duration_s": 90})
    table = Table.of(source).settle()
    assert max(finding.worst_m for finding in table.findings()) < 0.002


def test_closures_that_lean_on_a_landmark_that_has_left_the_map_are_promoted():
    table = Table.of(crowded()).settle()
    mapping = max((e._mapper for e in table.engines.values()), key=lambda m: len(m._edges.runs))
    leaning = next(run for run in mapping._edges.runs if run.accepted).accepted[0]
    tag = int(mapping._edges.ends([leaning])[0].landmarks[0])
    for engine in table.engines.values():
        tiler = engine._mapper._tiler
        for piece in [piece for piece in tiler.all_pieces() if tag in piece.outline.landmarks]:
            tiler.ban(piece, (tag,))
    table.settle().assert_exact(within_m=0.003)
    assert tag not in table.snapshot(0).landmarks.ids
