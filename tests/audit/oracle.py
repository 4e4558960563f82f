"""The same problem in GTSAM, built from the measurements without any of the audit's code."""

import gtsam
import numpy as np
from gtsam.symbol_shorthand import L

from driftmap.model import measurements as m

_SWAP = [3, 4, 5, 0, 1, 2]  # GTSAM orders a 3D tangent rotation first.


def key(robot, pose):
    return gtsam.symbol(chr(ord("a") + robot + 1), pose)


def pose_of(value):
    if len(value) == 3:
        return gtsam.Pose2(*value)
    return gtsam.Pose3(gtsam.Rot3.Quaternion(value[6], *value[3:6]), np.array(value[:3]))


def _noise(measurement):
    information = np.array(measurement.information or np.diag(np.array(measurement.sigma) ** -2.0))
    if len(information) == 6:
        information = information[np.ix_(_SWAP, _SWAP)]
    return gtsam.noiseModel.Gaussian.Information(information)


def _point_factor(measurement, observer, target, polar):
    """GTSAM has no range, bearing and elevation, so that part is by differences on GTSAM's own geometry."""
    dim, measured = len(measurement.value), np.array(measurement.value)
    to_pose = isinstance(measurement, m.PeerSighting)

    def residual(local):
        if not polar:
            return local - measured
        x, y = local[:2]
        angles = np.array([np.arctan2(y, x), np.arctan2(local[-1], np.hypot(x, y))])[: dim - 1]
        return np.r_[np.linalg.norm(local) - measured[0], np.angle(np.exp(1j * (angles - measured[1:])))]

    def error(_, values, jacobians):
        at = values.atPose2 if dim == 2 else values.atPose3
        pose = at(observer)
        point = at(target).translation() if to_pose else values.atVector(target)
        for_pose, for_point = np.zeros((dim, 3 * dim - 3), order="F"), np.zeros((dim, dim), order="F")
        local = pose.transformTo(point, for_pose, for_point)
        if jacobians is not None:
            slope = np.column_stack([residual(local + h) - residual(local - h) for h in 1e-5 * np.eye(dim)])
            if to_pose:
                for_point = (
                    for_point @ at(target).rotation().matrix() @ np.eye(dim, 3 * dim - 3, 3 * (dim - 2))
                )
            jacobians[0], jacobians[1] = slope / 2e-5 @ for_pose, slope / 2e-5 @ for_point
        return residual(local)

    return gtsam.CustomFactor(_noise(measurement), [observer, target], error)


def _tilt_factor(measurement, pose):
    def error(_, values, jacobians):
        def residual(step):
            angles = values.atPose3(pose).retract(step).rotation().rpy()[:2]
            return np.angle(np.exp(1j * (angles - measurement.value)))

        if jacobians is not None:
            jacobians[0] = np.column_stack([residual(h) - residual(-h) for h in 1e-5 * np.eye(6)]) / 2e-5
        return residual(np.zeros(6))

    return gtsam.CustomFactor(_noise(measurement), [pose], error)


def _factor(robot, x, dim):
    between = gtsam.BetweenFactorPose2 if dim == 2 else gtsam.BetweenFactorPose3
    match x:
        case m.PosePrior():
            prior = gtsam.PriorFactorPose2 if dim == 2 else gtsam.PriorFactorPose3
            return prior(key(robot, x.pose), pose_of(x.value), _noise(x))
        case m.Odometry():
            return between(key(robot, x.from_), key(robot, x.to), pose_of(x.value), _noise(x))
        case m.Closure():
            return between(key(robot, x.pose), key(x.peer, x.peer_pose), pose_of(x.value), _noise(x))
        case m.Sighting():
            return _point_factor(x, key(robot, x.pose), L(x.landmark), x.model != "position")
        case m.Tilt():
            return _tilt_factor(x, key(robot, x.pose))
        case m.PeerSighting():
            return _point_factor(x, key(robot, x.pose), key(x.peer, x.peer_pose), True)
    return gtsam.PriorFactorVector(L(x.landmark), np.array(x.value), _noise(x))


class Oracle:
    """Solves a world from its truth, without the false measurements; `origin` is a pose to hold at zero."""

    def __init__(self, world, origin=None):
        self.dim = dim = world.group.dim
        graph, values, surveyed = gtsam.NonlinearFactorGraph(), gtsam.Values(), set()
        frame = pose_of(world.poses[origin[0]][origin[1]] if origin else world.group.identity())
        for robot, log in world.by_robot.items():
            for x in log:
                if (robot, x.seq) in world.false or (isinstance(x, m.Survey) and x.landmark in surveyed):
                    continue
                surveyed |= {x.landmark} if isinstance(x, m.Survey) else set()
                graph.add(_factor(robot, x, dim))
            for n, pose in world.poses[robot].items():
                values.insert(key(robot, n), frame.between(pose_of(pose)))
        for n, point in world.landmarks.items():
            values.insert(L(n), frame.transformTo(point))
        if origin:
            pin = m.PosePrior(seq=0, t=0, pose=origin[1], value=world.group.identity().tolist())
            pin.sigma = [1e-7] * world.group.dof
            graph.add(_factor(origin[0], pin, dim))
        for _ in range(12):
            values = values.retract(graph.linearize(values).optimize())
        self.values, self.cost, self.marginals = values, graph.error(values), gtsam.Marginals(graph, values)

    def landmark(self, n):
        return self.values.atVector(L(n)), self.marginals.marginalCovariance(L(n))

    def pose(self, robot, n):
        """The pose, and its covariance as answers state it."""
        pose = (self.values.atPose2 if self.dim == 2 else self.values.atPose3)(key(robot, n))
        covariance = self.marginals.marginalCovariance(key(robot, n))
        if self.dim == 3:
            covariance = covariance[np.ix_(_SWAP, _SWAP)]
        turn = np.eye(len(covariance))
        turn[: self.dim, : self.dim] = pose.rotation().matrix()
        return pose, turn @ covariance @ turn.T
