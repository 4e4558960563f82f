"""The message rule of Gaussian belief propagation, in information form (η, Λ).

A factor with cost ½|J_a u_a + J_b u_b − z|² hears from b the cavity (η', Λ'): b's belief less the factor's
own last message to b. Its message to a is the Schur complement

    S = J_bᵀJ_b + Λ'      Λ = J_aᵀJ_a − J_aᵀJ_b S⁻¹ J_bᵀJ_a      η = J_aᵀz − J_aᵀJ_b S⁻¹ (J_bᵀz + η')

A Gaussian is stored as one matrix [Λ | η]. Source: Ortiz, Evans and Davison, "A visual introduction to
Gaussian Belief Propagation", arXiv 2107.02308.
"""

import numpy as np

from driftmap.model.arrays import Floats, Ints
from driftmap.system.compiling import compiled

# Every variable is held to its present value this loosely (1 km), which keeps S invertible. The hold moves
# with the variable, so it shifts no fixed point.
LOOSE = 1e-6
MAX_ENTRY = 1e60  # A message that has diverged this far is not sent, so nothing overflows.
ROUNDING = 1e-13  # The hold grows by this share of the precision, or rounding would swallow it.


def held(precisions: Floats) -> Floats:
    """The precisions with the loose hold, so that each can be solved for."""
    scale = np.abs(precisions).max(axis=(-2, -1), keepdims=True, initial=0.0)
    return precisions + (LOOSE + ROUNDING * scale) * np.eye(precisions.shape[-1])


def covariances_of(precisions: Floats) -> Floats:
    """The inverses, positive definite even where rounding has left a precision indefinite."""
    values, vectors = np.linalg.eigh(held(precisions))
    return vectors / np.maximum(values, LOOSE)[..., None, :] @ vectors.mT


@compiled
def _eliminate(joint: Floats, dof: int) -> None:
    """Eliminates the first `dof` unknowns of [Λ | η], leaving the rest's marginal in the lower right."""
    for k in range(dof):
        pivot = joint[k, k]
        if not pivot > LOOSE / 2:
            continue  # Only rounding can do this, between precisions that are 15 orders apart.
        for i in range(k + 1, 2 * dof):
            ratio = joint[i, k] / pivot
            for j in range(k + 1, 2 * dof + 1):
                joint[i, j] -= ratio * joint[k, j]


@compiled
def sweep(
    rows: Ints, systems: Floats, damping: Floats, ends: Ints, messages: Floats, beliefs: Floats, at: Floats
) -> None:
    """Updates the factors `rows` in turn, forwards then backwards, so news crosses a chain in one call.

    `systems` holds each one's [Λ | η] over both ends. A new message replaces the old one in the belief.
    """
    dof = beliefs.shape[1]
    joint = np.empty((2 * dof, 2 * dof + 1))
    for turn in range(2 * len(rows)):
        n = min(turn, 2 * len(rows) - 1 - turn)
        factor = rows[n]
        for side in range(2):
            source, target = ends[factor, 1 - side], ends[factor, side]
            shift = (1 - side) * dof  # Puts the source's unknowns first.
            for i in range(2 * dof):
                for j in range(2 * dof):
                    joint[i, j] = systems[n, (i + shift) % (2 * dof), (j + shift) % (2 * dof)]
                joint[i, -1] = systems[n, (i + shift) % (2 * dof), -1]
            for i in range(dof):
                for j in range(dof):
                    joint[i, j] += beliefs[source, i, j] - messages[factor, 1 - side, i, j]
                hold = LOOSE + ROUNDING * abs(joint[i, i])
                joint[i, i] += hold
                joint[i, -1] += beliefs[source, i, -1] - messages[factor, 1 - side, i, -1]
                joint[i, -1] += hold * at[source, i]
            _eliminate(joint, dof)
            if not abs(joint[dof:, dof:].sum()) < MAX_ENTRY:
                continue
            for i in range(dof):
                for j in range(dof + 1):
                    change = (1 - damping[n]) * (joint[dof + i, dof + j] - messages[factor, side, i, j])
                    messages[factor, side, i, j] += change
                    beliefs[target, i, j] += change
