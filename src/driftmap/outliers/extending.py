"""Adds claims to a selection whose verdicts are in."""

from dataclasses import replace

import numpy as np

from driftmap.gaussian.factor import Claim
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.solver import solve
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Ints
from driftmap.outliers.gating.state import FINAL_STEPS
from driftmap.outliers.selection import Selection


def extended(old: Problem, claims: list[Claim]) -> tuple[Problem, Ints]:
    """Wired as before; and each old node's new number, since spare plumbs come before the real poses.

    The new claims must come last by name, and bring no other variable.
    """
    problem, node = Problem(old.group, old.claims + claims), np.arange(old.node_count)
    node[len(old.spare_plumbs) + 1 :] += len(problem.spare_plumbs) - len(old.spare_plumbs)
    end_node = np.append(node[old.end_node], problem.end_node[len(old.end_node) :])
    problem, seen = problem.rewired(end_node, node[old.keys.copies]), old.tables.seen
    problem.tables.ends[: len(seen)] = old.tables.ends
    problem.tables.seen[: len(seen)] = 3 * node[seen // 3] + seen % 3
    return problem, node


def solved_again(selection: Selection, problem: Problem, node: Ints) -> Selection:
    """With all the new claims of an `extended` problem in."""
    old, inliers = selection.solution, selection.inliers
    values, (frames, shown) = problem.blank_values(), np.full((2, problem.node_count), NOWHERE)
    values[node] = inliers.values
    frames[node], shown[node] = (np.append(node, NOWHERE)[x] for x in (old.lineariser.frames, inliers.frames))
    inside = np.append(old.inside, np.ones(len(problem.claims) - len(old.inside), dtype=bool))
    solution = solve(problem, values, inside, frames, max_steps=FINAL_STEPS)
    values = solution.values.copy()
    values[node] += inliers.values - old.values  # Hinges may have been moved.
    return replace(
        selection,
        inliers=replace(inliers, keys=problem.keys, values=values, frames=shown),
        solution=solution,
        elsewhere=[(int(node[landmark]), point, sigma_m) for landmark, point, sigma_m in selection.elsewhere],
        others=selection.others and selection.others.carried_to(solution, node),
    )
