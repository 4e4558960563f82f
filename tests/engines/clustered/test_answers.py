import numpy as np
import pytest

from driftmap.audit import batch
from driftmap.engines.clustered.answers.answers import Answers
from driftmap.engines.clustered.evidence.anonymous import rows_of
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import Evidence, UnanswerableError
from driftmap.model.measurements import Sighting, Survey
from driftmap.outliers.map_graph import MapGraph
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.owner import Judge, Loads, Owner, with_prior

EVERY = 0, 2**63 - 1


def answers_of(owner, anonymous=()):
    issued = owner.path.drafts(owner.view).issued
    belief = MapGraph(owner.group).belief(
        {said.claim.name: said.claim for said in owner.statements() if said.claim}
    )
    return Answers(owner.path, issued, belief, owner.view, anonymous)


def shares(covariances, batch):
    return np.sqrt(np.linalg.eigvals(np.linalg.solve(batch, covariances)).real)


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("spacing_m", [8.0, 25.0])
def test_poses_match_the_batch_and_are_never_tighter(dim, spacing_m):
    far = Survey(seq=0, t=1e3, landmark=3, value=tag_at(dim, 3, spacing_m).tolist(), sigma=[0.005] * dim)
    log = with_prior(dim, [*drive(dim, 1500, step_m=0.2, spacing_m=spacing_m, turn_rad=0.001), far])
    owner = Owner(dim, log, may_sum=False).feed()
    answers, batch = answers_of(owner), Judge([owner]).paths[0]
    for first, step in (0, 1), (0, 20), (7, 20), (300, 1000):
        poses = answers.poses(first, EVERY[1], step)
        assert poses.ids.tolist() == list(range(first, 1500, step)) and set(poses.frames) == {"mine"}
        errors = np.abs(owner.group.difference(batch.means[poses.ids], poses.means))
        assert errors[:, :dim].max() < 0.003 and errors[:, dim:].max() < 1e-4
        ratios = shares(poses.covariances, batch.covariances[poses.ids])
        assert ratios.min() > 1.04 and np.median(ratios) < 1.1


def test_a_restart_changes_no_pose_and_reads_no_old_measurement():
    owner = Owner(2, with_prior(2, drive(2, 2500)), may_sum=False).feed()
    before = answers_of(owner).poses(*EVERY, 20)
    for keeps_notes in True, False:
        owner.restart(keeps_notes)
        read, store = [], owner.path.store
        store._read_log = lambda first, last, read=read: read.append(first) or owner.log[first : last + 1]
        after = answers_of(owner).poses(*EVERY, 20)
        assert min(read, default=len(owner.log)) > len(owner.log) / 2 or not keeps_notes
        np.testing.assert_allclose(after.means, before.means, atol=1e-9)
        np.testing.assert_allclose(after.covariances, before.covariances, rtol=1e-6, atol=1e-15)


def test_a_new_force_moves_the_stored_poses_as_it_does_the_others():
    owner = Owner(2, with_prior(2, drive(2, 1500)), may_sum=False).feed()
    before = answers_of(owner).poses(*EVERY, 20)
    owner.forces = Loads(np.array([405]), np.array([[0.0, 0.0, 500.0]]))
    after, every = (answers_of(owner).poses(*EVERY, step) for step in (20, 1))
    assert 2e-4 < after.means[20, 2] - before.means[20, 2] < 2e-3
    np.testing.assert_allclose(after.means, every.means[::20], atol=1e-9)


@pytest.mark.parametrize("dim", [2, 3])
def test_a_joint_covariance_is_the_batchs(dim):
    owner, dof = Owner(dim, with_prior(dim, drive(dim, 900)), may_sum=False).feed(), GROUPS[dim].dof
    answers, poses = answers_of(owner), [401, 0, 399, 700, 401]
    joint, single = answers.joint([2], poses, None), answers.poses(*EVERY, 1)
    np.testing.assert_allclose(joint.pose_means, single.means[poses], atol=3e-4)
    own = np.einsum("iaib->iab", joint.covariance[dim:, dim:].reshape(5, dof, 5, dof))
    assert np.abs(shares(own, single.covariances[poses]) - 1).max() < 0.02
    # Two steps apart, odometry says nearly all that is known.
    relative = np.sqrt(np.diag(answers.joint([], [401], 399).covariance) / 2) / 1.05
    np.testing.assert_allclose(relative, [0.002] * dim + [0.0005] * (dof - dim), rtol=0.08)
    seen = answers.landmarks_from(400, 10.0)
    assert (
        seen.ids.tolist() == [2, 3]
        and np.abs(seen.means[0] - tag_at(dim, 2) + np.eye(dim)[0] * 20).max() < 0.05
    )
    with pytest.raises(UnanswerableError):
        answers.joint([], [900], None)


def test_an_anonymous_track_holds_poses_to_each_other_but_not_to_its_tag():
    log = with_prior(2, drive(2, 900, spacing_m=4.0))
    owner = Owner(2, log, may_sum=False).feed()
    named, parted = (answers_of(owner, rows).poses(*EVERY, 20) for rows in ([], [(0, 0, len(log), 5, 10**6)]))
    np.testing.assert_allclose(parted.means, named.means, atol=0.003)
    assert shares(parted.covariances, named.covariances).min() > 0.98


def test_poses_that_saw_a_moved_tag_match_the_batch_without_it():
    log = drive(2, 160, step_m=0.25, spacing_m=4.0, turn_rad=0.002)
    for m in log:
        if isinstance(m, Sighting) and m.landmark == 5 and m.pose >= 95:
            m.value = (
                GROUPS[2].polar(GROUPS[2].cartesian(np.array(m.value)) + np.array([0.6, 0.0]))[0].tolist()
            )
    owner = Owner(2, with_prior(2, log), may_sum=False)
    owner.pins += [100, 108]
    said = [said for said in owner.feed().statements() if said.claim]
    belief = MapGraph(owner.group).belief({each.claim.name: each.claim for each in said})
    rows = rows_of([(np.insert(each.cover.ranges, 0, 0, axis=1), [each.claim]) for each in said], belief)
    evidence = Evidence({0: np.array([[0, owner.fed - 1]])}, np.empty((0, 2), dtype=np.int64), np.array(rows))
    answers = Answers(owner.path, owner.last_step.issued, belief, owner.view, rows)
    errors = answers.poses(*EVERY, 1).means - batch.solve(lambda _: owner.log, evidence).poses(0).means
    assert len(belief.anonymous) > 1 == len(rows)
    assert np.abs(errors[:, :2]).max() < 1e-3 and np.abs(errors[:, 2]).max() < 1e-4
    assert answers.joint([5], [100], None).disputed and answers.landmarks_from(80, 3.0).disputed.tolist() == [
        5
    ]


def test_poses_that_lost_measurements_could_move_are_left_out():
    log = with_prior(2, drive(2, 900))
    owner = Owner(2, log, may_sum=False).feed()
    whole, owner.fed = (
        answers_of(owner).poses(*EVERY, 1),
        next(m.seq for m in log if isinstance(m, Sighting) and m.pose == 500),
    )
    owner.restart(keeps_notes=False)
    some = answers_of(owner).poses(*EVERY, 1)
    assert 400 < some.ids[-1] < 490
    np.testing.assert_allclose(some.means, whole.means[some.ids], atol=1e-3)
