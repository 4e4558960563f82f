"""Parts each robot's poses into unbroken drives, between which its sensors may have changed."""

from operator import ne

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.problem import Problem
from driftmap.model.arrays import Ints


def drives_of(problem: Problem) -> Ints:
    """By real pose: the node of its drive's first. Only a break before raw path shows."""
    robots = [robot for robot, _ in problem.keys.poses]
    ends = step_ends(problem)
    opens = np.ones(len(robots), dtype=bool)
    opens[np.maximum(problem.end_node[ends], problem.anchor[problem.end_claim[ends]])] = False
    opens[problem.anchor[problem.of_kind(Kind.CONDITIONAL)]] = False
    opens |= [True, *map(ne, robots, robots[1:])]
    return np.flatnonzero(opens)[opens.cumsum() - 1]


def step_ends(problem: Problem) -> Ints:
    """The pose's end of each piece of path, and of each step in doubt."""
    is_step = problem.of_kind(Kind.PIECE) | problem.is_odometry
    return problem.pose_ends[is_step[problem.end_claim[problem.pose_ends]]]
