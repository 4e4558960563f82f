"""How far below the stated the variance of headings surely is.

The widening for curvature goes with the square of the true variance, and many pose graphs state far more
noise than they have. But residuals speak only for the measurements that they test. They never test a lone
prior, and among sightings they hardly test odometry. So only a pure pose graph can be shown to be quiet.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import chdtri

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.ragged import ints, starts_of
from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Bools, Floats
from driftmap.outliers.gating.noise import overall_fit
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.ends import Ends

UNLIKELY = 1e-3


class Quietness(NamedTuple):
    steps: float = 1.0  # The most that their variance can be, over the stated.
    closures: float = 1.0
    closure_rad2: float = 0.0  # The largest heading variance that a closure states,
    prior_rad2: float = 0.0  # and a prior, with the steps of the robots that are on no loop.

    @classmethod
    def of(cls, ends: Ends, solution: Solution) -> "Quietness":
        problem, group = ends.problem, ends.problem.group
        inside = solution.inside[problem.end_claim]
        squares, freedom = overall_fit(solution)
        if (ends.is_point | ~ends.rigid & (ends.anchor == 0))[inside].any() or not squares < freedom:
            return cls()
        closures = np.flatnonzero(solution.inside & ~problem.of_kind(Kind.PIECE) & (problem.anchor > 0))
        rows = problem.claim_rows[closures]
        if not len(rows):
            return cls()
        held = solution.sigma.projected(starts_of(rows), solution.whitened(closures)[0])
        tested = float(rows.sum() - np.einsum("nii->", held))

        def most(redundancy: float) -> float:
            """If all the residuals came from the turns alone of measurements with that redundancy."""
            turns = redundancy * (group.dof - group.dim) / group.dof
            return min(float(squares / chdtri(turns, 1 - UNLIKELY)), 1.0) if turns >= 1 else 1.0

        stating = problem.end_start[closures], inside & (ends.anchor == 0)
        closure_rad2, prior_rad2 = (float(ends.sigma_rad[some].max(initial=0.0) ** 2) for some in stating)
        return cls(
            most(freedom - tested), most(tested), closure_rad2, prior_rad2 + _off_loops_rad2(ends, inside)
        )

    def bending(self, turns_rad2: Floats) -> Floats:
        """The heading variances that bend the stated covariances as much as the true ones may.

        Tight closures are hardly tested, but then they add little.
        """
        relative_rad2 = np.minimum(
            max(self.steps, self.closures) * turns_rad2,
            self.steps * turns_rad2 + self.closures * self.closure_rad2,
        )
        true_rad2 = np.minimum(relative_rad2 + self.prior_rad2, turns_rad2)
        return true_rad2**2 / np.maximum(turns_rad2, 1e-30)


def _off_loops_rad2(ends: Ends, inside: Bools) -> float:
    """The heading variance of all the steps of the robots that no loop tests."""
    problem, links = ends.problem, np.flatnonzero(inside & ends.rigid)
    is_step = problem.of_kind(Kind.PIECE)[problem.end_claim[links]]
    is_tested = ~forest.bridges(problem.pose_count, ends.anchor[links], problem.end_node[links])[is_step]
    steps = links[is_step]
    robots = ints(problem.keys.poses[pose][0] for pose in ends.anchor[steps].tolist())
    return float((ends.sigma_rad[steps[~np.isin(robots, robots[is_tested])]] ** 2).sum())
