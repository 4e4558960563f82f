"""A problem as g2o text, in the lines that GTSAM reads.

Those are only edges between two vertices. So vertex 0 is the mine's frame, from which priors and surveys are
measured, and a tilt is the sighting of a star: one more landmark, which is surveyed far overhead.
"""

from collections.abc import Iterator
from dataclasses import replace
from typing import TextIO

import numpy as np

from driftmap.audit.solving.problem import MINE, Factors, Model, Problem
from driftmap.audit.solving.start import first_guess, relaxed, sure_factors
from driftmap.audit.solving.tilts import UP
from driftmap.audit.tables import NOUNS, Kind
from driftmap.comparing.posed import Posed
from driftmap.formats.g2o_tags import LANDMARK_TAGS, POSE_TAGS
from driftmap.geometry.group import vector_of
from driftmap.model.arrays import Floats, Ints

STAR_M = 1e8  # A mine of 10 km has a parallax of 0.1 mrad.
_NEAR_M = 1e4  # Vertex 0 is at the origin, unless the mine is further from it.
_SLIGHT = 0.05  # A correlation between range and bearing that may be left out.


def write_g2o(posed: Posed, file: TextIO) -> list[str]:
    """Returns notes. GTSAM stops reading a 2D file at a comment or a `FIX`, so those come last."""
    problem, notes = posed.problem(posed.evidence()), []
    group, first = problem.group, problem.variables.first_landmark
    state, dim = first_guess(problem), group.dim
    state[:, :dim] += problem.centre
    if np.abs(problem.centre).max() < _NEAR_M:
        problem, state[MINE] = _from_the_origin(problem), group.identity()
    factors = list(relaxed(problem).factors if dim == 3 else problem.factors)
    if tilts := [f for f in factors if f.model is Model.TILT]:
        star = np.array([len(state)])
        state = np.vstack([state, group.retract(state[MINE], np.r_[STAR_M * UP, np.zeros(3)])])
        survey = sure_factors(group, Model.POSITION, np.array([MINE]), star, STAR_M * UP[None])
        factors += [_of_the_star(tilts[0], star), replace(survey, root=np.eye(3)[None])]
        notes.append(f"tilts are written as sightings of vertex {star[0]}, which is far overhead")
    _write(file, POSE_TAGS[dim], [np.arange(first)], state[:first])
    _write(file, LANDMARK_TAGS[dim], [np.arange(first, len(state))], state[first:, :dim])
    file.write("PARAMS_SE3OFFSET 0 0 0 0 0 0 0 1\n" * (dim == 3))
    for f in factors:
        if f.kind is Kind.PEER_SIGHTING:
            notes.append(f"g2o has no line for the {len(f):,} sightings of peers, so they are left out")
        elif f.model is Model.RELATIVE:
            _write(file, "EDGE_SE2" if dim == 2 else "EDGE_SE3:QUAT", [f.a, f.b], _with_information(f))
        elif dim == 3 and f.model is Model.POSITION:
            _write(file, "EDGE_SE3_TRACKXYZ", [f.a, f.b, np.zeros_like(f.a)], _with_information(f))
        elif dim == 2:
            notes += _write_flat_sightings(file, problem, f)
    file.write(f"FIX {MINE}\n# Vertex {MINE} is the mine's frame. Rotations are weighed in radians.\n")
    for robot, ids in problem.variables.pose_ids.items():
        start = problem.variables.first_pose[robot]
        file.write(f"# Robot {robot} has the vertices {start} to {start + len(ids) - 1}.\n")
    return notes


def vertex_rows(posed: Posed) -> Iterator[tuple[object, ...]]:
    """What each vertex is: a robot's pose with its stamp, or a landmark."""
    variables = posed.problem(posed.evidence()).variables
    yield "vertex", "robot", "id", "t"
    for robot, stamps_s in posed.stamps_s().items():
        ids = posed.logs[robot].pose_ids
        for vertex, id, t in zip(variables.poses(robot, ids).tolist(), ids.tolist(), stamps_s, strict=True):
            yield vertex, robot, id, f"{t:.6f}"
    for vertex, id in enumerate(variables.landmark_ids.tolist(), variables.first_landmark):
        yield vertex, "", id, ""


def in_polar(problem: Problem, factors: Factors) -> tuple[Floats, Floats]:
    """The values and covariances of sightings or surveys, as range and bearing to first order."""
    covariances = np.linalg.inv(factors.root.mT @ factors.root)
    if factors.model is Model.POLAR:
        return factors.value, covariances
    values, slopes = problem.group.polar(factors.value)
    return values, slopes @ covariances @ slopes.mT


def _write_flat_sightings(file: TextIO, problem: Problem, factors: Factors) -> list[str]:
    """As GTSAM's `BR`, if its two sigmas can say what the noise does."""
    values, covariances = in_polar(problem, factors)
    sigmas, noun = np.sqrt(np.einsum("nii->ni", covariances)), NOUNS[factors.kind]
    are_plain = np.abs(covariances[:, 0, 1]) <= _SLIGHT * sigmas.prod(axis=1)
    if are_plain.all() and (factors.model is Model.POLAR or (values[:, 0] > sigmas[:, 0]).all()):
        _write(file, "BR", [factors.a, factors.b], np.column_stack([values[:, ::-1], sigmas[:, ::-1]]))
        is_rough = factors.model is Model.POSITION and float(sigmas[:, 1].max()) > _SLIGHT
        return [f"{noun}s are restated as range and bearing, which changes their cost a little"] * is_rough
    [positions] = relaxed(replace(problem, factors=[factors])).factors
    _write(file, "EDGE_SE2_XY", [factors.a, factors.b], _with_information(positions))
    return [
        f"only EDGE_SE2_XY can hold the noise of the {noun}s: g2o reads those lines, but GTSAM skips them"
    ]


def _from_the_origin(problem: Problem) -> Problem:
    def moved(f: Factors) -> Factors:
        shift = np.pad(problem.centre, (0, f.value.shape[1] - len(problem.centre)))
        return replace(f, value=f.value + shift)

    anchors = (Kind.PRIOR, Kind.SURVEY)
    return replace(problem, factors=[moved(f) if f.kind in anchors else f for f in problem.factors])


def _of_the_star(tilts: Factors, star: Ints) -> Factors:
    """Its direction is known as well as the tilt says, and its range hardly at all."""
    (sin_roll, sin_pitch), (cos_roll, cos_pitch) = np.sin(tilts.value.T), np.cos(tilts.value.T)
    up = vector_of(-sin_pitch, sin_roll * cos_pitch, cos_roll * cos_pitch)
    by_roll = vector_of(0.0, cos_roll, -sin_roll) / np.maximum(np.abs(cos_pitch), _SLIGHT)[:, None]
    by_pitch = vector_of(-cos_pitch, -sin_roll * sin_pitch, -cos_roll * sin_pitch)
    root = np.concatenate([tilts.root @ np.stack([by_roll, by_pitch], axis=1), up[:, None]], axis=1)
    return Factors(Kind.TILT, Model.POSITION, tilts.b, star.repeat(len(tilts)), STAR_M * up, root / STAR_M)


def _with_information(factors: Factors) -> Floats:
    rows, columns = np.triu_indices(factors.root.shape[2])
    return np.column_stack([factors.value, (factors.root.mT @ factors.root)[:, rows, columns]])


def _write(file: TextIO, tag: str, ids: list[Ints], numbers: Floats) -> None:
    line = tag + " %d" * len(ids) + " %.15g" * numbers.shape[1] + "\n"
    file.writelines(line % tuple(row.tolist()) for row in np.column_stack([*ids, numbers]))
