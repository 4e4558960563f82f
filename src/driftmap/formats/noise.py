"""From the noise matrices that files state to information matrices that a robot can use."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from driftmap.formats.pose_graph import Edge, PoseGraph
from driftmap.formats.text import Notes
from driftmap.model.arrays import Bools, Floats
from driftmap.model.errors import InputError

# These are eigenvalues of the matrix scaled to a unit diagonal, so they don't depend on units.
SINGULAR_BELOW, LIFT = 1e-13, 1e-8
ROUNDING = (
    0.05  # A weak direction of a matrix that is written with few digits may come out this far below zero.
)
NO_INFORMATION = 1e-6  # A sigma of a kilometre, or of a thousand radians.
MAX_ASYMMETRY = 1e-3
_UNUSED = 1e-11  # Of an edge's greatest weight.


def diagonal_information(dim: int, size: int, sigma_m: float, sigma_rad: float) -> Floats:
    return np.diag(np.array([sigma_m] * dim + [sigma_rad] * (size - dim)) ** -2.0)


def turned(matrix: Floats, turn: Floats) -> Floats:
    """The information of a residual that is taken along other axes: the columns of `turn`."""
    whole = np.eye(len(matrix))
    whole[: len(turn), : len(turn)] = turn
    product = whole.T @ matrix @ whole
    return (product + product.T) / 2


def make_information(graph: PoseGraph) -> None:
    """Turns every edge's matrix into positive definite information, in place."""
    by_size = defaultdict(list)
    for edge in graph.edges:
        by_size[len(edge.matrix)].append(edge)
    for edges in by_size.values():
        stated = np.array([edge.matrix for edge in edges])
        _refuse(~(np.abs(stated) < 1e100).all(axis=(1, 2)), edges, "the noise matrix is not finite")
        _refuse(~stated.any(axis=(1, 2)), edges, "the noise matrix is all zeros")
        if graph.matrices == "root_information":
            root = np.triu(stated)
            stated = root.mT @ root
        usable = _repaired(stated, edges, graph.matrices == "covariance", graph.notes)
        if graph.matrices == "covariance":
            usable = np.linalg.inv(usable).astype(np.float64)
        _lift_unused_axes(usable, edges, graph.notes)
        for edge, matrix in zip(edges, (usable + usable.mT) / 2, strict=True):
            edge.matrix = matrix
    graph.matrices = "information"


def _repaired(matrices: Floats, edges: Sequence[Edge], is_covariance: bool, notes: Notes) -> Floats:
    name, eye = "covariance" if is_covariance else "information", np.eye(matrices.shape[1])
    diagonals = np.diagonal(matrices, axis1=1, axis2=2)
    _refuse((diagonals < 0).any(axis=1), edges, f"the {name} matrix has a negative entry on its diagonal")
    filled = np.where(diagonals == 0, NO_INFORMATION, diagonals)
    roots = np.sqrt(filled)
    scaled = matrices / roots[:, :, None] / roots[:, None, :]
    _refuse(
        np.abs(scaled - scaled.mT).max(axis=(1, 2)) > MAX_ASYMMETRY, edges, f"the {name} is not symmetric"
    )
    least = np.linalg.eigvalsh(scaled)[:, 0]
    senseless = least < -ROUNDING
    weak = (least < SINGULAR_BELOW) & ~senseless
    if is_covariance:
        is_singular = (np.abs(least) < SINGULAR_BELOW) | (diagonals == 0).any(axis=1)
        _refuse(is_singular, edges, "the covariance is singular")
    for i in np.flatnonzero(senseless).tolist():
        notes.add(
            edges[i].where, f"the {name} matrix is far from positive definite; only its diagonal is used"
        )
    for i in np.flatnonzero(weak).tolist():
        edges[i].was_singular = True
        notes.add(
            edges[i].where, f"the {name} matrix is singular, or nearly; its weak directions are kept weak"
        )
    repaired = np.where(senseless[:, None, None], filled[:, None] * eye, matrices)
    empty = (diagonals[weak] == 0)[:, None] * eye
    values, vectors = np.linalg.eigh(scaled[weak] + empty)
    # A variance that rounding has made negative is known only to be about as small as that error.
    values = np.maximum(np.abs(values) if is_covariance else values, LIFT)
    vectors *= roots[weak][:, :, None]
    repaired[weak] = vectors * values[:, None] @ vectors.mT
    return repaired


def _lift_unused_axes(information: Floats, edges: Sequence[Edge], notes: Notes) -> None:
    """A variance of 1e10 says what a weight of zero does, and beside the others it is lost in rounding."""
    weights = np.einsum("nii->ni", information)  # A view.
    is_unused = weights < np.minimum(NO_INFORMATION / 2, _UNUSED * weights.max(axis=1, keepdims=True))
    weights[is_unused] = NO_INFORMATION
    for i in np.flatnonzero(is_unused.any(axis=1)).tolist():
        edges[i].was_singular = True
        notes.add(edges[i].where, "an axis has next to no weight, and is read as one that is not measured")


def _refuse(bad: Bools | np.bool_, edges: Sequence[Edge], cause: str) -> None:
    if bad.any():
        raise InputError(f"{edges[int(bad.argmax())].where}: {cause}")
