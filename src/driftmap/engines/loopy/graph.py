"""One robot's variables and factors, and the messages between them.

Every variable is stored as a pose; a landmark is one whose rotation no factor touches. Messages are over a
variable's coordinate u, the sum of the tangent steps that it has taken, so relinearising (value ← value ⊕ δ,
u ← u + δ) makes no stored message stale. A *port* is an edge from a variable to another robot.
"""

from enum import IntEnum

import numpy as np

from driftmap.engines.loopy.sweep import covariances_of, held, sweep
from driftmap.engines.loopy.table import Table
from driftmap.gaussian import regular
from driftmap.geometry.fixes import fix_residual
from driftmap.geometry.group import Group, times
from driftmap.geometry.vertical import tilt_residual
from driftmap.model.arrays import Floats, Ints

FRAME = 0  # The variable that stands for the frame itself. Factors don't move it.
HUBER_SIGMAS = 4.0  # Beyond this a factor's cost grows linearly; few good measurements are so far out.
MAX_STEP = 1e9  # Beyond any coordinate that a robot admits. It keeps a graph that diverges finite.
DAMPING = 0.3  # The share of an old message that stays, on every edge but odometry's.


class Model(IntEnum):
    POSE = 0
    POSITION = 1
    POLAR = 2
    TILT = 3  # Of the second end, against the first one's z axis.
    FIX = 4  # A prior that gives no weight to rotation.


class Graph:
    def __init__(self, group: Group, damping: float = DAMPING) -> None:
        self.group, self._damping = group, damping
        pose, gaussian = group.identity(), np.zeros((group.dof, group.dof + 1))
        self.variables = Table(value=pose, at=np.zeros(group.dof), belief=gaussian)
        self.factors = Table(
            ends=[0, 0],
            model=0,
            measured=pose,
            root=np.eye(group.dof),
            robust=False,
            messages=[gaussian, gaussian],
            sigmas=0.0,  # The residual's length when last linearised.
            seq=0,
        )
        self.ports = Table(variable=0, heard=gaussian)
        self.variables.add(1, value=pose)

    def propagate(self, rows: Ints) -> float:
        """Relinearises and sweeps these factors. Returns the largest step that a variable then took."""
        factors, variables = self.factors, self.variables
        damping = self._damping * factors["robust"][rows]
        systems = self._linearised(rows)
        sweep(
            rows, systems, damping, factors["ends"], factors["messages"], variables["belief"], variables["at"]
        )
        touched = np.unique(factors["ends"][rows])
        step = self._step(touched, variables["belief"][touched])
        variables["value"][touched] = self.group.retract(variables["value"][touched], step)
        variables["at"][touched] += step
        return float(np.abs(step).max())

    def covariances(self, variables: Ints) -> Floats:
        """Marginals, with position along the frame's axes."""
        turn = self.group.along_frame_axes(self.variables["value"][variables])
        covariances = turn @ covariances_of(self.variables["belief"][variables, :, :-1]) @ turn.mT
        return (covariances + covariances.mT) / 2

    def hear(self, ports: Ints, means: Floats, precisions: Floats) -> None:
        """Replaces what these ports last heard."""
        variables = self.ports["variable"][ports]
        gap = self.group.difference(self.variables["value"][variables], means)
        eta = times(precisions, self.variables["at"][variables] + gap)
        heard = np.concatenate([precisions, eta[..., None]], axis=-1)
        np.add.at(self.variables["belief"], variables, heard - self.ports["heard"][ports])
        self.ports["heard"][ports] = heard

    def tell(self, ports: Ints) -> tuple[Floats, Floats]:
        """Each port's outgoing mean and precision: the belief, less what came in through that port."""
        variables = self.ports["variable"][ports]
        cavity = self.variables["belief"][variables] - self.ports["heard"][ports]
        step = self._step(variables, cavity)
        return self.group.retract(self.variables["value"][variables], step), cavity[..., :-1]

    def move(self, new_from_old: Floats) -> None:
        """Carries every variable into another frame. Tangents are on the right, so messages stay valid."""
        values = self.variables["value"]
        values[FRAME + 1 :] = self.group.compose(new_from_old, values[FRAME + 1 :])

    def _step(self, variables: Ints, gaussians: Floats) -> Floats:
        """From the variables' values to the means of these Gaussians."""
        slope = gaussians[..., -1] - times(gaussians[..., :-1], self.variables["at"][variables])
        step = regular.solve(held(gaussians[..., :-1]), slope[..., None])[..., 0]
        return step.clip(-MAX_STEP, MAX_STEP)

    def _linearised(self, rows: Ints) -> Floats:
        """Each factor's [Λ | η] over both its ends' coordinates, with Huber's weight."""
        ends, root = self.factors["ends"][rows], self.factors["root"][rows]
        residual, jacobian = self._residuals(rows)
        jacobian[ends[:, 0] == FRAME, :, : self.group.dof] = 0
        residual, jacobian = times(root, residual), root @ jacobian
        sigmas = self.factors["sigmas"][rows] = np.linalg.norm(residual, axis=-1)
        weight = np.where(self.factors["robust"][rows], HUBER_SIGMAS / np.maximum(sigmas, HUBER_SIGMAS), 1.0)
        target = times(jacobian, self.variables["at"][ends].reshape(len(rows), -1)) - residual
        return weight[:, None, None] * (jacobian.mT @ np.concatenate([jacobian, target[..., None]], axis=-1))

    def _residuals(self, rows: Ints) -> tuple[Floats, Floats]:
        """Residuals and their Jacobians for both ends, padded with zeros to a pose's size."""
        group, dim, dof = self.group, self.group.dim, self.group.dof
        residual, jacobian = np.zeros((len(rows), dof)), np.zeros((len(rows), dof, 2 * dof))
        models = self.factors["model"][rows]
        for model in np.unique(models):
            chosen = np.flatnonzero(models == model)
            a, b = self.variables["value"][self.factors["ends"][rows[chosen]].T]
            measured = self.factors["measured"][rows[chosen]]
            if model in (Model.POSE, Model.FIX):
                residual[chosen], for_a, for_b = (
                    fix_residual(group, a, b, measured)
                    if model == Model.FIX
                    else group.pose_residual(a, b, measured)
                )
                jacobian[chosen] = np.concatenate([for_a, for_b], axis=-1)
            elif model == Model.TILT:
                turn = group.rotation(b).mT @ group.rotation(a)
                weights = self.factors["root"][rows[chosen], :, 1]
                residual[chosen, :2], for_b, _ = tilt_residual(turn[..., 2], measured[:, :2], weights)
                jacobian[chosen, :2, dim:dof], jacobian[chosen, :2, dof + dim :] = -for_b @ turn, for_b
            else:
                compare = group.polar_residual if model == Model.POLAR else group.point_residual
                residual[chosen, :dim], for_a, for_b = compare(a, b[:, :dim], measured[:, :dim])
                jacobian[chosen, :dim, : dof + dim] = np.concatenate([for_a, for_b @ group.rotation(b)], -1)
        return residual, jacobian
