"""Which place a claim means, when it only borrows a landmark that is in several.

Borrowers rest on summed path, so it is a place that a sum holds. Of several, it is the one that fits the
shape about which the claim was made. The problems here have a node for each place.
"""

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.linearisation import Lineariser
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.table import Row
from driftmap.gaussian.tables import gaps
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.structure.conditionals import ASTRAY_M


def to_tables(problem: Problem, used: Bools, values: Floats, frames: Ints) -> Problem:
    """Gives each table that borrows a landmark the copy that its rows fit best."""
    copies, end_node = problem.keys.copies, problem.end_node.copy()
    ends = np.flatnonzero(problem.borrowed & problem.is_table[problem.end_claim] & np.isin(end_node, copies))
    if not len(ends):
        return problem
    first, counts = np.searchsorted(copies, end_node[ends]), np.bincount(copies)[end_node[ends]]
    start = problem.node_count - len(copies)
    choices = [end_node[ends], *(start + first + np.minimum(i, counts - 1) for i in range(counts.max()))]
    misfits, tables, is_summed = [], problem.tables, _summed(problem, used)
    for end_node[ends] in choices:
        trial = Lineariser(problem.rewired(end_node, copies), used, frames)
        d = gaps(tables, trial.row_of, trial.row_values(trial.at(values)))
        misfit = np.where(trial.row_of < 0, 2.0, (tables.kind != Row.SEEN.value) * d**2 / (1 + d**2))
        misfit = misfit.repeat(tables.ends.shape[1])
        misfit = np.bincount(tables.ends.ravel() + 1, misfit, len(end_node) + 1)[ends + 1]
        misfits.append(np.where(is_summed[end_node[ends]], misfit, np.inf))
    end_node[ends] = np.take_along_axis(np.array(choices), np.argmin(misfits, axis=0)[None], 0)[0]
    return _with_rows_parted(problem.rewired(end_node, copies), ends, used, values, frames)


def _with_rows_parted(problem: Problem, ends: Ints, used: Bools, values: Floats, frames: Ints) -> Problem:
    """A sum of several robots' joints may name both of two twins, each among neighbours of its own.

    So a length that is far out at its table's place moves, with the angles on it, to an end at one that fits.
    """
    tables, node, dim = problem.tables, problem.end_node, problem.group.dim
    landmark = np.append(np.arange(problem.node_count - len(problem.keys.copies)), problem.keys.copies)
    holding, row_ends = _summed_ends(problem, used), tables.ends.copy()
    for end in ends.tolist():
        rivals = holding[(landmark[node[holding]] == landmark[node[end]]) & (node[holding] != node[end])]
        rows = np.flatnonzero((tables.ends == end).any(axis=1))
        for row in rows[tables.kind[rows] == Row.LENGTH.value].tolist() if len(rivals) else ():
            other = tables.ends[row, :2].sum() - end
            places = np.append(end, rivals[frames[node[rivals]] == frames[node[other]]])
            apart = np.linalg.norm(values[node[places], :dim] - values[node[other], :dim], axis=1)
            off_m = np.abs(apart - tables.nominal[row])
            if off_m[0] > off_m.min() + ASTRAY_M:
                on_it = rows[(tables.ends[rows] == other).any(axis=1)]
                row_ends[on_it] = np.where(row_ends[on_it] == end, places[off_m.argmin()], row_ends[on_it])
    problem.tables = tables._replace(ends=row_ends)
    return problem


def to_conditionals(problem: Problem, used: Bools, values: Floats, frames: Ints) -> dict[int, int]:
    """The ends of conditionals that would fit another place better, each with its node.

    A wrong place drags the conditional's own pose along, so only distances to its other ends are compared.
    """
    copies, node, claim, dim = problem.keys.copies, problem.end_node, problem.end_claim, problem.group.dim
    landmark, better = np.append(np.arange(problem.node_count - len(copies)), copies), {}
    in_doubt = (used & problem.of_kind(Kind.CONDITIONAL))[claim] & np.isin(landmark[node], copies)
    is_summed = _summed(problem, used)
    for end in np.flatnonzero(in_doubt).tolist():
        places = np.flatnonzero(is_summed & (landmark == landmark[node[end]]) & (frames == frames[node[end]]))
        others = np.setdiff1d(np.arange(*problem.end_start[claim[end] : claim[end] + 2]), end)
        stated = np.linalg.norm(problem.end_value[others, :dim] - problem.end_value[end, :dim], axis=1)
        apart = np.linalg.norm(values[places, None, :dim] - values[node[others], :dim], axis=2)
        misfits = (((apart - stated) / (apart + stated)) ** 2).sum(axis=1)
        if misfits.min(initial=np.inf) < misfits[places == node[end]].min(initial=np.inf):
            better[end] = int(places[misfits.argmin()])
    return better


def _summed(problem: Problem, used: Bools) -> Bools:
    """By node."""
    return np.bincount(problem.end_node[_summed_ends(problem, used)], minlength=problem.node_count) > 0


def _summed_ends(problem: Problem, used: Bools) -> Ints:
    return np.flatnonzero((used & problem.of_kind(Kind.SUM))[problem.end_claim] & ~problem.borrowed)
