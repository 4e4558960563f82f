"""How closures' forces change when new measurements move the poses that they were agreed on.

A robot that stops has closures agreed at its newest poses. What it sees when it drives on moves those poses
among their tags. The closures' terms can't be taken back, so the joint passes on the forces as they are now.
"""

from collections.abc import Sequence

import numpy as np
from scipy.linalg import block_diag

from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.contract import Forces
from driftmap.gaussian import regular
from driftmap.model.arrays import Floats, Ints


def forces_after(forces: Forces, after: Window, before: Sequence[Window]) -> tuple[Ints, Floats]:
    """The poses of `after` that bear a force, and those forces. All the windows are about one fit."""
    first, last = after.poses[[0, -1]].tolist()
    (poses, etas), (held, stiffness) = forces.on(first, last), forces.stiffness(first, last)
    moves, dof = np.zeros(stiffness.shape[:2]), after.group.dof
    if not len(held):
        return poses, etas
    now = _offsets(after, poses, etas)
    for part in before:
        inside = np.isin(held, part.poses)
        was = _offsets(part, poses, etas)[part.poses.searchsorted(held[inside])]
        moves[inside] = now[after.poses.searchsorted(held[inside])] - was
    at = after.poses.searchsorted(held)
    spread = np.concatenate([after.covariances_with(pose)[at] for pose in held.tolist()], axis=2)
    springs = block_diag(*stiffness)
    # Both paths give way, and the other is taken to be like this one.
    yielding = np.eye(moves.size) + 2 * springs @ spread.reshape(springs.shape)
    changes = -regular.solve(yielding, springs @ moves.ravel()).reshape(-1, dof)
    return np.append(poses, held), np.concatenate([etas, changes])


def _offsets(window: Window, poses: Ints, forces: Floats) -> Floats:
    """From the fit to each pose's mean under those forces, given the landmarks."""
    inside = np.isin(poses, window.poses)
    return window.given.gains[:, :, -1] + window.response(poses[inside], forces[inside])
