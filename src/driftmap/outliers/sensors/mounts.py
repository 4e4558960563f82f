"""What a camera or odometry that is mounted askew does to the factors (see `gaussian.calibration.Mount`).

A factor that has tags is in the frame of its owner's camera, and any other in that of its odometry. So an
askew camera turns all that the first kind measure, and askew odometry the second. An owner finds only the
angle between the two, and blames its camera. That leaves *doubts*: the sigma of each axis, which for a roll
on a straight path is that of any mount; and that the odometry may be to blame instead. Priors, surveys and
closures settle those, if anything does. See journal/camera-mounts.md.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian.calibration import MOUNT, Mount, likely_errors
from driftmap.gaussian.factor import NO_ROBOT, Claim, Kind
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import ints, owners
from driftmap.gaussian.solution import Solution
from driftmap.geometry.group import wrapped
from driftmap.model.arrays import Bools, Floats, Ints

_NUDGE = 1e-6  # Radians.
_BLAME = 0.6  # The sigma of the odometry's share of a turn. All of it is then well inside a 95% ellipse.


@dataclass(frozen=True, slots=True, eq=False, kw_only=True)
class MountClaim(Claim):
    """An amendment with no rows, whose name begins with its owner. As a claim it gets to every verdict."""

    mount: Mount


class Turns(NamedTuple):
    """Independent errors of one robot's mounts. The first is the likeliest, and the rest are its sigmas."""

    since: Ints  # By mount.
    turns: Floats  # (mounts, axes, errors): of the poses that its camera places.
    moves: Floats  # (slots, errors): of the solution.

    @property
    def errors(self) -> int:
        return int(self.turns.shape[2])

    def at(self, poses: Ints) -> Floats:
        """By pose id."""
        turns = np.concatenate([0 * self.turns[:1], self.turns])
        return turns[self.since.searchsorted(poses, side="right")]


class Mounts:
    """Offsets are by coordinate of the factors."""

    def __init__(self, problem: Problem, is_step: Bools, slides: Floats) -> None:
        """`is_step` is by claim, and `slides` are the offsets that owners state for a mount."""
        self._problem, self._is_step, self._slides = problem, is_step, slides
        self._axes = slides.shape[1]
        self.published: list[tuple[int, Mount]] = sorted(
            (claim.name[0], claim.mount) for claim in problem.claims if isinstance(claim, MountClaim)
        )

    def with_turns(self, known: Floats, errors: Floats) -> Floats:
        """Those offsets, of the errors that owners state by claim, with what the published mounts add.

        Steps slide only against tags, so where there are none the stated slide is taken out again.
        """
        if errors.any():
            known = known - (self._slides * errors[self._claim_of]).sum(axis=1) * ~self.is_sighted
        return known + self._of_turns * self.is_sighted if self.published else known

    @cached_property
    def beyond_slopes(self) -> Floats | float:
        """What those lack of a finite turn. In a linear model it would look like strain."""
        return (
            (self._turned(self._by_claim[:, 0]) - self._of_turns) * self.is_sighted if self.published else 0.0
        )

    @cached_property
    def doubts(self) -> Floats:
        """The offsets of a sigma of each axis, and then of the odometry's share."""
        if not self.published:
            return self._slides[:, :0]
        of_axes = self._of_cameras * self._by_claim[self._claim_of, 1]
        return np.column_stack([of_axes, -_BLAME * self._of_turns])

    @cached_property
    def askew(self) -> Floats:
        """The offsets of a likely turn of every camera about each axis, and then of all odometry."""
        group = self._problem.group
        likely = likely_errors(group)[MOUNT[group.dim]]
        return np.hstack([self._of_cameras * likely, (self._of_cameras - self._slopes) * likely])

    def most_strained(self, force: Floats, count: int) -> tuple[Floats, Ints]:
        """The doubts of so many mounts, each in columns of its own; and by column, the index of its mount."""
        mount_of = self._mount_of[self._claim_of]
        pulls = [np.bincount(mount_of + 1, force * x, len(self.published) + 1)[1:] for x in self.doubts.T]
        order = np.argsort(-np.square(pulls).sum(axis=0), kind="stable")
        chosen = order[np.isin(order, mount_of[self.doubts.any(axis=1)])][:count]
        columns = (self.doubts * (mount_of == each)[:, None] for each in chosen)
        return np.hstack([self.doubts[:, :0], *columns]), chosen.repeat(self._axes + 1)

    def leans(self, jacobian: csr_array) -> Floats:
        """By row of that: the doubts that sums with tilts have, as a lean of their tags about x and about y.

        A sum doesn't say whose it is, so each is as large as that of any camera beside an inclinometer.
        """
        problem = self._problem
        is_summed = problem.of_kind(Kind.CONDITIONAL) & problem.has_up
        if not (self.published and (sigma := self._by_claim[is_summed, 1].max(initial=0.0))):
            return np.empty((jacobian.shape[0], 0))
        leans = sigma * jacobian[:, 3:5].toarray()  # A turn of the mine's frame moves only vertical rows.
        leans[: problem.first_row] = 0
        return np.asarray(leans)

    def turns_of(self, robot: int | None, labels: Ints, doubts: Floats, moves: Floats) -> Turns | None:
        """Given some mounts' likeliest doubts, then a root of their covariance; and the moves of those."""
        if not (own := [(n, mount) for n, (owner, mount) in enumerate(self.published) if owner == robot]):
            return None
        size, known = self._axes + 1, moves.shape[1]
        turns = np.zeros((len(own), self._axes, known + size * len(own)))
        for at, (n, mount) in enumerate(own):
            root = np.column_stack([np.diag(mount.sigmas), -_BLAME * np.array(mount.turn)])
            if n in labels:
                turns[at, :, :known] = root @ doubts[labels == n]
            else:
                turns[at, :, known + size * at :][:, :size] = root
            turns[at, :, 0] += mount.turn
        felt = np.linalg.qr(turns.reshape(-1, turns.shape[2])[:, 1:].T).Q  # The other errors turn no pose.
        return Turns(
            ints(mount.since for _, mount in own),
            np.concatenate([turns[..., :1], turns[..., 1:] @ felt], axis=2),
            np.hstack([moves[:, :1], moves[:, 1:] @ felt[: known - 1]]),
        )

    @cached_property
    def is_sighted(self) -> Bools:
        """By coordinate: whether its factor is in its camera's frame."""
        return self._has_tags[self._claim_of]

    @cached_property
    def _claim_of(self) -> Ints:
        return owners(self._problem.numbers.coordinate_start)

    @cached_property
    def _has_tags(self) -> Bools:
        problem = self._problem
        has_tags = problem.of_kind(Kind.CONDITIONAL)
        has_tags[problem.end_claim[problem.end_node >= problem.pose_count]] = True
        return has_tags & (problem.anchor > 0) & ~problem.is_table

    @cached_property
    def _mount_of(self) -> Ints:
        """By claim: the index of that which holds at its anchor, or -1."""
        problem = self._problem
        robots, poses = np.array([(-1 if x >= NO_ROBOT else x, pose) for x, pose in problem.keys.poses]).T
        by_node = np.full(problem.pose_count, -1)
        for n, (robot, mount) in enumerate(self.published):
            by_node[np.flatnonzero((robots == robot) & (poses >= mount.since))] = n
        return by_node[problem.anchor]

    @cached_property
    def _by_claim(self) -> Floats:
        """Its mount's turn, and its sigmas."""
        table = np.array([(mount.turn, mount.sigmas) for _, mount in self.published])
        return np.concatenate([table, 0 * table[:1]])[self._mount_of]

    @cached_property
    def _slopes(self) -> Floats:
        """For a radian on each axis, if the camera and the odometry are turned together."""
        count = len(self._problem.claims)
        return (
            np.column_stack([self._turned(np.tile(x, (count, 1))) for x in _NUDGE * np.eye(self._axes)])
            / _NUDGE
        )

    @cached_property
    def _of_turns(self) -> Floats:
        """The same for the published turns."""
        return (self._slopes * self._by_claim[self._claim_of, 0]).sum(axis=1)

    @cached_property
    def _of_cameras(self) -> Floats:
        """The same for the camera alone. Up is by the inclinometer, so it stays unless slides are stated."""
        stays = (self._problem.coordinate_end < 0) & ~self._slides.any(axis=1)
        return (self._slopes + self._slides) * (self.is_sighted & ~stays)[:, None]

    def _turned(self, turns: Floats) -> Floats:
        """How much too high steps and sightings read in a frame that is turned so, by claim."""
        problem, group, dim = self._problem, self._problem.group, self._problem.group.dim
        is_turned = (self._has_tags | (self._is_step & ~problem.polar)) & turns.any(axis=1)
        frames = group.exp(np.pad(turns, ((0, 0), (dim, 0))))
        offsets: Floats = np.zeros(problem.first_row)

        def put(ends: Ints, values: Floats) -> None:
            offsets[problem.end_coordinate[ends, None] + np.arange(values.shape[1])] = values

        poses, own = (
            problem.end_value[ends := problem.pose_ends],
            frames[problem.end_claim[problem.pose_ends]],
        )
        put(ends, -group.difference(poses, group.compose(group.compose(own, poses), group.inverse(own))))
        points = problem.end_value[ends := problem.point_ends, :dim]
        put(ends, points - group.from_local(frames[problem.end_claim[ends]], points))
        rays = problem.end_value[ends := problem.polar_ends, :dim].copy()
        rays[:, 0] = 1  # A bearing may come with no range.
        ahead = group.cartesian(rays)
        true = group.from_local(frames[problem.end_claim[ends]], ahead)
        put(ends, wrapped(group.polar(ahead)[0] - group.polar(true)[0]))
        if len(ups := problem.ups):
            at = problem.numbers.coordinate_start[1:][problem.has_up, None] + np.arange(-3, 0)
            offsets[at] = ups - group.from_local(frames[problem.has_up], ups)
        return offsets * is_turned[self._claim_of]


def roll_by_priors(solution: Solution, robot: int | None, moves: Floats, noise: float) -> float:
    """The χ² that a roll of that robot's poses against its priors in use would explain.

    The sigmas are `noise` times the stated, and the known errors have moved the solution by so many `moves`.
    """
    problem, ends = solution.problem, solution.problem.pose_ends
    ends = ends[(solution.inside & (problem.anchor == 0))[problem.end_claim[ends]]]
    ends = ends[np.array([problem.keys.poses[x][0] == robot for x in problem.end_node[ends].tolist()], bool)]
    if not len(ends):
        return 0.0
    jacobian, residual = solution.whitened(problem.end_claim[ends])
    slopes = jacobian[:, np.unique(problem.end_node[ends]) * problem.group.dof + problem.group.dim].sum(
        axis=1
    )
    loads = jacobian.T @ slopes
    information = slopes @ slopes - loads @ solution.sigma.times(loads[:, None])[:, 0]
    likely = likely_errors(problem.group)[MOUNT[problem.group.dim]][0]
    return float((slopes @ residual / noise - loads @ moves) ** 2 / (max(information, 0.0) + likely**-2))
