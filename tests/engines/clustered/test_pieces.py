"""A path cut into pieces, with no closures."""

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose

from driftmap.engines.base import Setup
from driftmap.engines.clustered import ClusteredEngine
from driftmap.engines.clustered.path import foresight, kernels
from driftmap.engines.clustered.path.store import Path
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.graph.belief import Belief
from driftmap.model.measurements import Odometry, Sighting, Start
from driftmap.model.messages import Change
from driftmap.model.spans import Spans
from tests.engines.clustered.table import Table


def logs_of(robots=2, **overrides):
    settings = {"duration_s": 30, "rates.closures_per_min": 0, "mine.length_m": 120} | overrides
    source = open_source("demo", robots=robots, overrides=settings)
    return {robot: list(source.measurements(robot)) for robot in source.robots}


def renumbered(log):
    return [replace(measurement, seq=seq) for seq, measurement in enumerate(log)]


@pytest.mark.parametrize(
    "overrides",
    [{}, {"dimension": 3}, {"tags.untagged": 1.0}, {"control.priors": 0}, {"mine.origin": [4e6, -6e6]}],
    ids=["tagged", "3d", "untagged", "no priors", "far origin"],
)
def test_pieces_multiply_to_the_batch_solution(overrides):
    Table(logs_of(**overrides)).settle().assert_exact(within_m=0.003)


def test_sightings_that_come_long_after_their_pose_are_used():
    logs = logs_of()
    late = [m for m in logs[0] if isinstance(m, Sighting) and m.pose % 7 == 0]
    on_time = [m for m in logs[0] if not (isinstance(m, Sighting) and m.pose % 7 == 0)]
    logs[0] = renumbered(on_time + [replace(m, t=35.0) for m in late])
    Table(logs).settle().assert_exact(within_m=0.003)


def test_a_break_in_the_odometry_is_bridged_by_landmarks():
    logs = logs_of()
    logs[0] = [
        Start(seq=m.seq, t=m.t, pose=m.to) if isinstance(m, Odometry) and m.to == 250 else m for m in logs[0]
    ]
    table = Table(logs).settle()
    table.assert_exact(within_m=0.003)
    assert set(table.snapshot(0).poses.frames) == {"mine"}


def test_a_pose_that_sees_hundreds_of_landmarks_is_mapped():
    logs, rng = logs_of(robots=1, duration_s=3), np.random.default_rng(0)
    crowd = [
        Sighting(seq=0, t=3.0, pose=20, landmark=10**6 + i, value=[5 + i / 50, bearing], sigma=[0.05, 0.01])
        for i, bearing in enumerate(rng.uniform(-3, 3, 300).tolist())
    ]
    table = Table({0: renumbered(logs[0] + crowd)}).settle()
    table.assert_exact(within_m=0.003)
    assert (table.snapshot(0).landmarks.ids >= 10**6).sum() == 300


def test_misread_tags_are_rejected_and_nothing_else():
    logs = logs_of()
    sightings = [m for m in logs[0] if isinstance(m, Sighting)]
    tags = sorted({m.landmark for log in logs.values() for m in log if isinstance(m, Sighting)})
    misread = sightings[40::301]
    for m in misread:
        logs[0][m.seq] = replace(m, landmark=tags[(tags.index(m.landmark) + 3) % len(tags)])
    table = Table(logs).settle()
    table.assert_exact(within_m=0.003)
    assert table.snapshot(1).evidence.rejected.tolist() == [[0, m.seq] for m in misread]


def test_a_trusted_sighting_is_used_however_far_off():
    logs = logs_of(robots=1)
    logs[0] = [replace(m, trusted=True) if isinstance(m, Sighting) else m for m in logs[0]]
    odd = next(m for m in logs[0][500:] if isinstance(m, Sighting))
    logs[0][odd.seq] = replace(odd, value=[odd.value[0] + 1.0, odd.value[1]])
    table = Table(logs).settle()
    table.assert_exact(within_m=0.003)
    assert not len(table.snapshot(0).evidence.rejected)


def test_a_restart_adopts_its_pieces_and_publishes_none_again():
    table = Table(logs_of()).settle()
    before, sent = table.snapshot(0), len(table.records)
    table.restart(0)
    table.settle()
    assert [record.topic // 2 for record in table.records[sent:]] == [2]  # Only word of its new life.
    table.assert_same(before)


def test_the_poses_of_a_bent_piece_do_not_depend_on_how_it_was_bent_at_the_last_query(monkeypatch):
    table, believed = Table(logs_of()).settle(), Belief.pieces

    def bent_by(angle_rad):
        def pieces(*args):
            frames, poses, points, covariances = believed(*args)
            bend = np.array([[[0, 0, 0], [0, 0, angle_rad]]]).repeat(len(poses), axis=0)
            return frames, GROUPS[2].retract(poses, bend), points, covariances

        monkeypatch.setattr(Belief, "pieces", pieces)
        return table.snapshot(0).poses.covariances.diagonal(axis1=1, axis2=2)

    bent_by(0.0150)
    before = bent_by(0.0168)
    table.restart(0)
    assert_allclose(bent_by(0.0168), before, rtol=1e-5)


def test_a_tag_that_is_only_glimpsed_stays_in_the_map_as_the_path_grows():
    log = logs_of(robots=1, duration_s=8)[0]
    glimpse = Sighting(seq=0, t=log[100].t, pose=20, landmark=10**6, value=[30.0, 1.0], sigma=[0.05, 0.01])
    table = Table({0: renumbered([*log[:100], glimpse, *log[100:]])})
    for _ in range(20):
        table.tick()
        table.snapshot(0)
    assert 10**6 in table.settle().snapshot(0).landmarks.ids


def test_a_restart_gives_its_poses_without_reading_the_log_again():
    log, reads = logs_of(robots=1, duration_s=200)[0], []

    def started(notes, records):
        def read_log(first, last):
            reads.append(first)
            return log[first : last + 1]

        engine = ClusteredEngine(Setup(0, len(notes), notes, read_log))
        engine.absorb(Change([], records))
        engine.measure(log, 1000.0)
        return engine

    first = started({}, [])
    outs = [first.step(now_s, set()) for now_s in (0.0, 5.0)]
    live = list(Spans(record for out in outs for record in out.records).live())
    before = first.poses(0, 2**62, 20)
    reads.clear()
    after = started(outs[0].notes | outs[1].notes, live).poses(0, 2**62, 20)
    assert not reads
    assert after.ids.tolist() == before.ids.tolist() == list(range(0, 4001, 20))
    assert_allclose(after.means, before.means, rtol=0, atol=1e-5)
    assert_allclose(after.covariances, before.covariances, rtol=1e-4)


@pytest.mark.parametrize(
    ("overrides", "last"), [({}, 440), ({"dimension": 3}, 420), ({"tags.untagged": 1}, 400)]
)
def test_an_old_disk_that_is_never_fed_again_gives_the_poses_that_its_loss_cannot_move(overrides, last):
    table = Table(logs_of(**overrides)).settle()
    before = table.snapshot(0)
    kept = next(m.seq for m in table.logs[0] if isinstance(m, Odometry) and m.to == 521)
    table.logs = table.logs | {0: table.logs[0][:kept]}
    table.fed[0], table.notes[0] = kept, {}
    table.restart(0)
    after = table.settle().snapshot(0)
    assert after.poses.ids[: 1 + last // 20].tolist() == list(range(0, last + 1, 20))
    assert after.evidence.included[0].tolist() == before.evidence.included[0].tolist()
    count = len(after.poses.ids)
    assert_allclose(after.poses.means, before.poses.means[:count], rtol=0, atol=0.003)
    assert_allclose(*(np.einsum("nii->ni", s.poses.covariances[:count]) for s in (after, before)), rtol=0.05)


def test_a_wiped_robot_that_is_fed_other_data_withdraws_all_that_it_said():
    table = Table(logs_of(duration_s=70)).settle()
    rng = np.random.default_rng(0)
    other = [
        replace(m, t=table.now_s, value=(m.value + rng.normal(size=3) * m.sigma / 3).tolist())
        if isinstance(m, Odometry)
        else m
        for m in table.logs[0]
        if m.t < 25
    ]
    table.logs[0], table.fed[0], table.notes[0] = other, 0, {}
    table.restart(0)
    table.settle().assert_exact(within_m=0.003)
    table.restart(0)
    table.settle().assert_exact(within_m=0.003)


def test_a_part_of_an_old_stretch_reads_back_as_it_is_in_the_whole():
    log, sizes = logs_of(robots=1, duration_s=200)[0], []

    def read_log(first, last):
        sizes.append(last - first)
        return log[first : last + 1]

    path = Path(GROUPS[2], 0, read_log)
    for start in range(0, len(log), 7):
        path.add(log[start : start + 7], start / 16)
    assert [path.taken_s(seq) for seq in (0, 6, 7, 7200, 12000)] == [0, 0, 7 / 16, 7196 / 16, 11998 / 16]
    places = [(0, 30), (25, 50), (113, 262), (390, 400)]
    parts = [[path.part(stretch, *ends) for ends in places] for stretch in path.stretches[:2]]
    assert max(sizes) < (path.stretches[1].last_seq - path.stretches[1].first_seq) * 0.6
    for stretch, read in zip(path.stretches, parts, strict=False):
        whole = [path.chain(stretch).part(*ends) for ends in places]
        assert [(c.span, c.checksum) for c in read] == [(c.span, c.checksum) for c in whole]


@pytest.mark.parametrize("dim", [2, 3])
def test_the_kernel_linearises_sightings_as_the_group_does(dim):
    group, rng = GROUPS[dim], np.random.default_rng(0)
    poses, points = group.exp(rng.normal(size=(8, group.dof))), 5 * rng.normal(size=(8, dim))
    values, polar, roots = (
        3 * rng.normal(size=(8, dim)),
        np.arange(8) % 3 > 0,
        np.triu(rng.normal(size=(8, dim, dim))),
    )
    rows = kernels.sighting_rows(
        poses, group.rotation(poses), points, np.tile(np.arange(8), (2, 1)), values, polar, roots
    )
    for model, chosen in ((group.polar_residual, polar), (group.point_residual, ~polar)):
        residual, *slopes = model(poses, points, values)
        assert_allclose(rows[chosen], (roots @ np.dstack([*slopes, residual]))[chosen], atol=1e-9)


def test_a_piece_on_mapped_ground_is_linearised_near_where_the_map_puts_it():
    table = Table(logs_of(robots=4, duration_s=60)).settle()
    mapper = table.engines[0]._mapper
    belief, group, (before, piece) = mapper.belief(), GROUPS[2], mapper._tiler.all_pieces()[1:3]
    fit = mapper._tiler.fit(piece)
    fit.settle_alone(1e-4)
    believed = piece.outline.believed(group, belief)[1]
    shapes = fit.shape, *(foresight.foreseen(fit, before.record, known)[0] for known in (None, belief))
    alone, continued, mapped = (np.abs(shape.points - believed.points).max() for shape in shapes)
    assert mapped < continued
    assert mapped < alone / 2


def test_a_review_does_not_spare_the_many_short_pieces_of_a_noisy_log(public_data):
    table = Table.of(open_source(str(public_data / "landmarks" / "dlr.g2o.gz"))).settle()
    finding = table.auditor.examine(table.snapshot(0))
    assert finding.worst_m < 0.01
    assert finding.worst_rad < 0.001
