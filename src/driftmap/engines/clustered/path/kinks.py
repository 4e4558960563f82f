"""Tries a piece's term against its true gradient, at shapes that later evidence may give its landmarks.

A term is linear in the lengths and angles of a tree. If that tree leads from one sharp landmark to another by
way of a loose one, or round a low triangle, it bends them by the square of the loose one's move.
"""

from dataclasses import replace

import numpy as np

from driftmap.engines.clustered.chain.fit import Elimination
from driftmap.engines.clustered.wire.trees import rows_for
from driftmap.gaussian import coordinates
from driftmap.model.arrays import Floats

_FEW_TRIALS, _TRIALS = 4, 32
_CLEARLY = 0.25  # Of what is allowed. A few trials have been wrong by that factor.
# Errors in the turn along a piece add up along a tunnel as its sigmas do, so this share of the sigma is 8 mm
# in the 2.5 m up to which path is summed. A sharp piece may have more: this angle is 1 cm at 800 m.
# A pass that moves the tags so far also takes half of the term's weight. The plane keeps that in hand.
# In space one sound pass at 7 m/s has a share of 0.002 to 0.004. See journal/fast-path.md.
_MOST_SHARE, _HARMLESS_RAD = {2: 0.003, 3: 0.006}, 12e-6


def is_faithful(piece: Elimination, root: Floats) -> bool:
    """`root` is that of the covariance of the piece's landmarks, given all that its owner knows."""
    return _error(piece, root, _FEW_TRIALS) < _CLEARLY or _error(piece, root, _TRIALS) < 1


def _error(piece: Elimination, root: Floats, trials: int) -> float:
    """In the turn between its ends, about the worst axis, over what is allowed. Only that has a lever."""
    message, dim, dof = piece.message(), piece.fit.chain.group.dim, piece.fit.chain.group.dof
    assert message.information is not None
    axes, sigmas, _ = np.linalg.svd(root, full_matrices=False)
    axes, rows = axes * sigmas, rows_for(message)
    names = np.arange(len(message.points))
    nominal, slopes = coordinates.linearised(rows, names, message.points, message.up)
    inverse, errors = np.linalg.pinv(slopes), []
    for signs in np.random.default_rng(0).choice([-1.0, 1.0], (trials, len(sigmas))):
        moved, _ = piece.advanced(np.append(np.zeros(dof), axes @ signs), frees_last=True)
        if moved.up is not None:  # No belief gives it another length.
            moved = replace(moved, up=moved.up / np.linalg.norm(moved.up))
        values, slopes = coordinates.linearised(rows, names, moved.points, moved.up)
        gaps = inverse @ coordinates.difference(rows, values, nominal)
        stated = slopes.T @ inverse.T @ (message.vector - message.information @ gaps)
        errors.append(axes.T @ (stated - moved.eliminated().message().vector))
    ends = piece.given().gains[[0, -1], dim:, dof:-1]
    if dim == 3:  # Along the frame's axes.
        ends = piece.fit.rotations[[0, -1]] @ ends
    _, sigmas_rad, turns = np.linalg.svd((ends[1] - ends[0]) @ axes, full_matrices=False)
    errors_rad = sigmas_rad * np.sqrt(np.square(np.array(errors) @ turns.T).mean(axis=0))
    return float((errors_rad / np.maximum(_MOST_SHARE[dim] * sigmas_rad, _HARMLESS_RAD)).max())
