"""The arithmetic of pulled closures, at a given layout of the shared variables.

Given those, each end is a small Gaussian. With r the closure's whitened residual, J its Jacobians and P the
ends' spreads, its force is λ = (I + Σ J P Jᵀ)⁻¹ r, where r is taken at the ends as the *other* closures leave
them. Each pose then bears −Jᵀ λ, and the landmarks and pins get the gradient Gᵀ Jᵀ λ through the end's gain
G. That gradient is exact, and comes with no precision, so no density of closures can shrink a variance.
"""

from collections import defaultdict
from collections.abc import Sequence
from functools import cached_property

import numpy as np

from driftmap.engines.clustered.closures.book import Pulled
from driftmap.engines.clustered.closures.layout import Layout, aligned
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.edges import Part
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Key, PoseKey
from driftmap.graph.gradients import summed_by_landmark
from driftmap.model.arrays import Floats, Ints


class Forces:
    """Of a batch of closures. Where an axis has two for each, they are the own end and then the peer's."""

    def __init__(self, group: Group, members: Sequence[Pulled], layout: Layout) -> None:
        self._group, self._layout, count, dof = group, layout, len(members), group.dof
        self.poses, following = _placed(group, layout)
        # Where the layout differs from what an end states, the pose follows only to first order. Its true
        # slope keeps the pull free of any net force.
        self._following = np.linalg.pinv(following)
        measured, roots = _measured(group, members)
        residuals, *jacobians = group.pose_residual(self.poses[0::2], self.poses[1::2], measured)
        self.for_ends = roots[:, None] @ np.stack(jacobians, axis=1)
        shifts = letters.decode_vectors(dof, [load.shift for m in members for load in (m.near, m.far)])
        self.residuals = times(roots, residuals) + times(self.for_ends, shifts.reshape(count, 2, dof)).sum(1)
        loose = np.array([end.loose_spread for end in layout.ends])
        # A sketch knows nothing of what holds a pin, so there it gives way like any other pose.
        given = np.where(layout.believed.repeat(2)[:, None, None], [end.spread for end in layout.ends], loose)
        self._loose, self.spreads = self._on_residuals(loose), np.eye(dof) + self._on_residuals(given)
        self.forces = np.linalg.solve(self.spreads, self.residuals[..., None])[..., 0]
        self.misfits = (self.residuals * self.forces).sum(axis=1)

    @cached_property
    def yields(self) -> Floats:
        """How far the ends give way to each closure, given the landmarks, as a share of its residual."""
        return np.linalg.eigvalsh(self._loose)[:, -1]

    @property
    def pin_yields(self) -> Floats:
        """The part of `yields` that comes of pins giving way, which only revisions can follow."""
        return np.linalg.eigvalsh(self._loose + np.eye(self._group.dof) - self.spreads)[:, -1]

    def pulls(self, chosen: Sequence[int], anchor: PoseKey, turns: Floats) -> list[Part]:
        """The gradient of some closures. `turns` are their own poses' rotations, as seen from `anchor`."""
        group, layout = self._group, self._layout
        rows = (2 * np.array(chosen)[:, None] + [0, 1]).ravel()
        on_ends = np.einsum("nr,nerc->nec", self.forces[chosen], self.for_ends[chosen]).reshape(len(rows), -1)
        on_ends = times(self._following[rows].mT, on_ends)
        rotations = group.rotation(self.poses[rows])
        gradients = np.einsum("nr,nrmd,ned->nme", on_ends, layout.gains[rows], rotations)
        pinned = defaultdict[PoseKey, list[tuple[Ints, Floats]]](list)
        for i, row in enumerate(rows.tolist()):
            end = layout.ends[row]
            for pin, value in zip(end.pins, layout.pins[row], strict=True):
                # A pull anchored at the pin, whose net force on its landmarks is minus the pin's gradient.
                used = len(end.landmarks)
                rigid = group.generators(group.to_local(value, layout.points[row, :used])).reshape(
                    -1, group.dof
                )
                pull = (-rigid @ np.linalg.solve(rigid.T @ rigid, on_ends[i] @ pin.gain)).reshape(used, -1)
                gradients[i, :used] -= pull @ group.rotation(value).T
                pinned[layout.robots[row], pin.pose].append((end.landmarks, pull))
        gradients = gradients @ (rotations[0::2] @ turns.mT).repeat(2, axis=0)
        pinned[anchor].append((layout.ids[rows].ravel(), gradients.reshape(-1, group.dim)))
        anchors = sorted(pinned, key=lambda key: (key != anchor, key))
        return [Part(key, *summed_by_landmark(pinned[key])) for key in anchors]

    def map_spread(self, index: int, belief: Belief) -> Floats:
        """What the belief's own uncertainty adds to one closure's `spreads`."""
        layout, slopes = self._layout, dict[Key, Floats]()
        for row in (2 * index, 2 * index + 1):
            end, for_end = layout.ends[row], self.for_ends[index, row % 2] @ self._following[row]
            parts = np.einsum(
                "rs,smd,ed->mre", for_end, layout.gains[row], self._group.rotation(self.poses[row])
            )
            keys: list[Key] = [*((layout.robots[row], pin.pose) for pin in end.pins), *end.landmarks.tolist()]
            for key, part in zip(keys, [*(for_end @ pin.gain for pin in end.pins), *parts], strict=False):
                slopes[key] = slopes.get(key, 0.0) + part
        slope = np.hstack(list(slopes.values()))
        return slope @ belief.covariance(list(slopes)) @ slope.T

    def _on_residuals(self, spreads: Floats) -> Floats:
        return (self.for_ends @ spreads.reshape(self.for_ends.shape) @ self.for_ends.mT).sum(axis=1)


def _placed(group: Group, layout: Layout) -> tuple[Floats, Floats]:
    """Each end's pose in the layout, and the slope by which a move of the pose upsets that."""
    poses = aligned(group, layout.stated, layout.points, layout.weights)
    pinned = [
        (row, *both)
        for row, end in enumerate(layout.ends)
        for both in zip(end.pins, layout.pins[row], strict=True)
    ]
    rows, values = [row for row, _, _ in pinned], np.array([value for _, _, value in pinned])
    stated = np.array([pin.value for _, pin, _ in pinned])
    gains = np.array([pin.gain for _, pin, _ in pinned])
    for _ in range(3):
        seen = group.to_local(poses[:, None], layout.points)
        moves = np.einsum("nrmd,nmd->nr", layout.gains, seen - layout.stated)
        if pinned:
            np.add.at(moves, rows, times(gains, group.difference(stated, group.between(poses[rows], values))))
        poses = group.retract(poses, moves)
    seen = group.to_local(poses[:, None], layout.points)
    following = np.einsum("nrmd,nmdc->nrc", layout.gains, group.generators(seen))
    if pinned:
        np.add.at(following, rows, gains @ group.adjoint(group.between(values, poses[rows])))
    return poses, following


def _measured(group: Group, members: Sequence[Pulled]) -> tuple[Floats, Floats]:
    """The closures' values, and the roots of their information."""
    size, dof = group.size, group.dof
    numbers = [np.frombuffer(member.measured) for member in members]
    roots = [
        np.diag(1 / row[size:]) if len(row) == size + dof else row[size:].reshape(dof, dof) for row in numbers
    ]
    return group.normalised(np.array([row[:size] for row in numbers])), np.array(roots)


def drift(errors: Floats) -> float:
    """The size of some closures' errors. In a burst they all lean one way, so their sum counts too."""
    return float(max(np.abs(errors).max(initial=0.0), np.abs(errors.sum(axis=0)).max()))
