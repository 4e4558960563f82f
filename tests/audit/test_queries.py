"""The planners' queries, with reference covariances from GTSAM."""

import msgspec
import numpy as np
import pytest
from scipy.linalg import block_diag

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.checks.queries import examine_queries
from driftmap.audit.observed import Answer, Query
from driftmap.model.answers import EstimateJson, JointJson, NearbyJson, RelativeJson
from tests.audit.worlds import gallery

gtsam = pytest.importorskip("gtsam")
HEADING = {"robot": 1, "peer_age_s": 1.0}


@pytest.fixture(scope="module")
def scene():
    """Landmarks 14 and 28 as seen from pose 42 of robot 1, which no snapshot gives."""
    from tests.audit.oracle import L, Oracle, key

    world = gallery()
    oracle = Oracle(world)
    keys = [L(14), L(28), key(1, 42)]
    blocks = oracle.marginals.jointMarginalCovariance(gtsam.KeyVector(keys))
    joint = np.block([[blocks.at(a, b) for b in keys] for a in keys])
    means, slope = [], np.zeros((4, 7))
    for n in range(2):
        for_pose, for_point = np.zeros((2, 3), order="F"), np.zeros((2, 2), order="F")
        means.append(
            oracle.values.atPose2(keys[2]).transformTo(oracle.values.atVector(keys[n]), for_pose, for_point)
        )
        slope[2 * n : 2 * n + 2, 2 * n : 2 * n + 2], slope[2 * n : 2 * n + 2, 4:] = for_point, for_pose
    return world, np.array(means), slope @ joint @ slope.T


@pytest.fixture(params=[None, Limits(plain_measurements=0, direct_work=0)], ids=["plain", "streamed"])
def examine(request, scene):
    world = scene[0]
    answers = world.answers()

    def examined(call, reply, *places):
        query = Query(Answer(1, 0, 0, answers[1]), call, msgspec.json.encode(reply), *places)
        return examine_queries(Auditor(world.logs, limits=request.param), [query], answers)[0]

    return examined


def assert_exact(finding):
    assert not finding.faults
    assert finding.worst_m < 1e-5
    assert (finding.smallest_ratio, finding.median_ratio) == pytest.approx((1, 1), abs=2e-4)


def joint_of(means, covariance, frame="robot:1:42"):
    parts = {"landmark_ids": [14, 28], "landmark_means": means.tolist(), "pose_ids": [], "pose_means": []}
    return JointJson(frame=frame, covariance=covariance.tolist(), **parts, **HEADING)


def test_a_true_joint_passes_and_right_marginals_without_their_correlation_fail(scene, examine):
    _, means, covariance = scene
    assert_exact(examine("joint", joint_of(means, covariance)))
    apart = block_diag(covariance[:2, :2], covariance[2:, 2:])
    assert promises.error_bars([examine("joint", joint_of(means, apart))]).held is False


def test_a_relative_position(scene, examine):
    _, means, covariance = scene
    slope = np.hstack([-np.eye(2), np.eye(2)])
    fields = {"frame": "robot:1:42", "mean": (means[1] - means[0]).tolist(), **HEADING}
    true = slope @ covariance @ slope.T
    assert_exact(
        examine("relative", RelativeJson(covariance=true.tolist(), **fields), "landmark:14", "landmark:28")
    )
    tight = RelativeJson(covariance=(0.81 * true).tolist(), **fields)
    assert examine("relative", tight, "landmark:14", "landmark:28").smallest_ratio == pytest.approx(
        0.9, abs=1e-3
    )


def test_the_map_as_seen_from_a_pose(scene, examine):
    _, means, covariance = scene
    seen = EstimateJson(14, "robot:1:42", means[0].tolist(), covariance[:2, :2].tolist())
    assert_exact(examine("nearby", NearbyJson(origin=42, landmarks=[seen], **HEADING)))


def test_a_frame_that_does_not_exist_is_a_fault(scene, examine):
    _, means, covariance = scene
    assert examine("joint", joint_of(means, covariance, "robot:1:43")).faults
