"""As much of a streamed solution as one robot's answer can be compared with."""

from dataclasses import dataclass

import numpy as np

from driftmap.audit.solving.problem import Variables
from driftmap.audit.solving.solution import Posterior, Sharp
from driftmap.audit.solving.ties import Rigid
from driftmap.audit.streamed.condense import Columns
from driftmap.audit.streamed.requests import Comparing, Overview
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Bools, Floats, Ints


@dataclass
class Excerpt(Posterior):
    """The landmarks, the overview's poses and the robot's kept ones, numbered afresh."""

    numbers: Ints  # Of its variables, in the whole solve.
    blocks: Floats
    crosses: dict[int, Floats]
    posts: Ints  # The overview's poses.
    sharp: Sharp

    @property
    def marginals(self) -> Floats:
        return self.blocks

    def cross(self, origin: int) -> Floats:
        return self.crosses[origin]

    def sampled_poses(self) -> Ints:
        return self.posts[1:]

    def exact(self, variables: Ints, origin: int) -> Bools:
        return self.sharp.covers(self.numbers[variables], self.numbers[origin])

    def covariances(self, variables: Ints, origin: int) -> Floats:
        bounds = super().covariances(variables, origin)
        return self.sharp.applied(bounds, self.numbers[variables], self.numbers[origin])


def excerpt_of(overview: Overview, request: Comparing, columns: Columns | None) -> Excerpt:
    """`columns` are the robot's from the solve's last step, and are not read if it has no pose in it."""
    group, own, posts = GROUPS[len(overview.centre)], request.poses, overview.poses
    # A pose that both have is taken from the overview, which comes first.
    numbers, first = np.unique(np.r_[posts.variables, own.variables], return_index=True)
    count, landmarks = len(numbers), np.arange(len(overview.landmark_ids))

    def poses(name: str) -> np.ndarray:
        return np.concatenate([getattr(posts, name), getattr(own, name)])[first]

    def merged(common: Floats, kept: Floats) -> Floats:
        split = len(posts.variables)
        return np.concatenate([np.concatenate([common[:split], kept])[first], common[split:]])

    robots, ids, rows = poses("robots")[1:], poses("ids")[1:], np.arange(len(own.ids), dtype=np.int32)
    pose_ids = {robot: ids[robots == robot] for robot in np.unique(robots).tolist()}
    variables = Variables(pose_ids, overview.landmark_ids, {request.robot: request.pose_count})
    held = np.sort(overview.held[:, 0] * len(variables) + overview.held[:, 1] + count)
    nothing = np.empty((0, group.dof, group.dof))
    own_columns = columns if len(rows) else None

    def followed(common: Floats, moves: Floats) -> Floats:
        own = own_columns.pull(False, moves, rows) if own_columns else common[:0]
        return merged(common, own)

    moves = request.errors
    crosses = {int(np.searchsorted(numbers, at)): followed(*both) for at, both in request.crosses.items()}
    return Excerpt(
        group,
        variables,
        overview.centre,
        Rigid(poses("clusters"), poses("origins"), held, len(variables)),
        np.concatenate([poses("state"), overview.landmark_state]),
        overview.cost,
        overview.redundancy,
        overview.last_step_m,
        np.r_[numbers, overview.first_landmark + landmarks],
        merged(overview.marginals, own_columns.marginals(request.inverse)[rows] if own_columns else nothing),
        crosses,
        np.searchsorted(numbers, posts.variables),
        Sharp(overview.bounds_only, {(v, at): (x, is_exact) for v, at, x, is_exact in overview.sharp}),
        errors=None if overview.errors is None or moves is None else followed(overview.errors, moves),
    )
