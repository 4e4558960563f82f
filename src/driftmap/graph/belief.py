"""A robot's belief about the shared variables: the optimum of the claims that are in, and its covariance."""

from collections.abc import Callable, Sequence
from functools import cached_property

import numpy as np

from driftmap.graph import curvature
from driftmap.graph.factor import MINE, Claim, Key, PoseKey, frame_name
from driftmap.graph.verdict import NOWHERE, REJECTED, WAITING, Verdict
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, Estimates, UnanswerableError


class Belief:
    """Valid until its graph's next `belief()`. Means are each in their own frame.

    Asking for the mean or covariance of a key that it doesn't hold raises `UnanswerableError`.
    """

    def __init__(self, verdict: Verdict, missed: Callable[[PoseKey], None]) -> None:
        """`missed` hears of each pose whose frame is asked for in vain, so that it can be unfolded."""
        solution = verdict.solution
        assert solution is not None
        self._solution, self._problem, self._frames = solution, solution.problem, verdict.frames
        self._dim, self._missed = solution.problem.group.dim, missed
        self._turns: dict[int, curvature.LandmarkTurns] = {}
        claims = self._problem.claims
        self.rejected: set[Claim] = {claims[i] for i in np.flatnonzero(verdict.standing == REJECTED)}
        self.waiting: set[Claim] = {claims[i] for i in np.flatnonzero(verdict.standing == WAITING)}
        self.clashes = verdict.clashes  # Paths that are out, with the landmarks at fault.
        self.noise_scale = verdict.noise_scale  # How many times noisier than stated the data look.
        self._quietness, self._staleness = verdict.quietness, curvature.staleness(solution)
        # The plain part of `widened`.
        self.inflation = (curvature.MARGIN * self.noise_scale * self._staleness) ** 2
        self.converged = solution.converged

    def expire(self) -> None:
        """Lets go of the solution, whoever still holds this belief. Only the plain attributes remain."""
        vars(self).pop("_solution", None)
        vars(self).pop("_problem", None)
        self._turns.clear()

    def frame_of(self, key: Key) -> PoseKey | None:
        """`MINE`, or the origin of the key's local frame; None if the key isn't in the belief."""
        node = self._problem.node.get(key)
        if node is None and isinstance(key, tuple):
            self._missed(key)
        return None if node is None or self._frames[node] == NOWHERE else self._origin(self._frames[node])

    def poses(self, keys: Sequence[PoseKey]) -> Floats:
        return self._solution.values[self._nodes(keys)]

    def landmarks(self, ids: Sequence[int] | Ints, frame: PoseKey | None = None) -> Floats:
        """With a `frame`, a hinge is given as that frame holds it."""
        if not self._copies and isinstance(ids, np.ndarray):
            return self._solution.values[self._nodes(ids), : self._dim]
        keys = [*([] if frame is None else [frame]), *ids]
        return self._solution.values[self._nodes(keys)[frame is not None :], : self._dim]

    def covariance(self, keys: Sequence[Key]) -> Floats:
        """The plain first-order joint covariance of a few keys. Poses are perturbed on the right."""
        return self._solution.covariance(self._nodes(keys))

    def pieces(self, robot: int, ends: Ints, landmarks: Ints) -> tuple[list[PoseKey], Floats, Floats, Floats]:
        """Many pieces of one robot's path, each with its first and last pose and equally many landmarks.

        Returns their frames, poses and landmarks, and the plain joint covariance of each, in that order.
        """
        poses = self._nodes([(robot, pose) for pose in ends.ravel().tolist()]).reshape(-1, 2)
        if self._copies:
            keys = zip(ends[:, 0].tolist(), landmarks.tolist(), strict=True)
            points = np.array(
                [self._nodes([(robot, first), *ids])[1:] for first, ids in keys], dtype=np.int64
            )
        else:
            points = self._nodes(landmarks.ravel())
        points, values = points.reshape(landmarks.shape), self._solution.values
        frames = [self._origin(frame) for frame in self._frames[poses[:, 0]].tolist()]
        return (
            frames,
            values[poses],
            values[points, : self._dim],
            self._solution.covariances(np.hstack([poses, points])),
        )

    def marginals(self, keys: Sequence[PoseKey]) -> Floats:
        """The plain covariance of each of many poses."""
        return self._solution.marginals(self._nodes(keys))

    def shift(self, keys: Sequence[Key], gradient: Floats, lever_m: float = 0.0) -> float:
        """The farthest that any variable would move if the cost gained that gradient, turns on that lever."""
        moves = self._solution.response(self._nodes(keys), gradient)
        moves[:, self._dim :] *= lever_m
        return float(np.sqrt(np.einsum("ni,ni->n", moves, moves).max()))

    def widened(self, positions: Floats, covariances: Floats, frame: PoseKey) -> Floats:
        """Landmark or pose marginals (position along the frame's axes, then rotation), for answers."""
        if covariances.shape[-1] > self._dim or not len(covariances):
            turns = curvature.pose_turns(covariances, self._dim)
        else:
            turns = self._turns_in(0 if frame == MINE else self._problem.node[frame]).near(
                positions[:, : self._dim]
            )
        return self._staleness**2 * curvature.widened(
            covariances, turns, self.noise_scale, self._dim, self._quietness
        )

    def map(self) -> Estimates:
        """Every landmark, widened."""
        return self._map

    @cached_property
    def _map(self) -> Estimates:
        nodes, problem = self._landmark_nodes, self._problem
        means = self._solution.values.take(nodes, axis=0)[:, : self._dim].copy()
        covariances, frames = self._solution.marginals(nodes), self._frames[nodes]
        names = [MINE_FRAME] * len(nodes)
        for origin in np.flatnonzero(np.bincount(frames)).tolist():
            inside, frame = np.flatnonzero(frames == origin), self._origin(origin)
            covariances[inside] = self.widened(
                means.take(inside, axis=0), covariances.take(inside, axis=0), frame
            )
            name = frame_name(frame)
            for i in inside.tolist() if origin else ():
                names[i] = name
        return Estimates(problem.landmark_ids[nodes - problem.pose_count], names, means, covariances)

    @cached_property
    def _landmark_nodes(self) -> Ints:
        """Those in the belief. A hinge's copies in other frames, which come last, are not reported."""
        first, end = self._problem.pose_count, self._problem.given_nodes
        return first + np.flatnonzero(self._frames[first:end] != NOWHERE)

    def _turns_in(self, origin: int) -> curvature.LandmarkTurns:
        if origin not in self._turns:
            landmarks = self._landmark_nodes[self._frames[self._landmark_nodes] == origin]
            poses = np.flatnonzero(self._frames[: self._problem.pose_count] == origin)
            self._turns[origin] = curvature.LandmarkTurns(self._solution, landmarks, poses)
        return self._turns[origin]

    def _origin(self, node: int) -> PoseKey:
        key = self._problem.keys[node]
        assert isinstance(key, tuple)
        return key

    @cached_property
    def _copies(self) -> dict[tuple[Key, int], int]:
        """Each hinge's nodes in the frames that it isn't reported in, by key and frame."""
        extra = range(self._problem.given_nodes, len(self._problem.keys))
        return {(self._problem.keys[node], int(self._frames[node])): node for node in extra}

    def _nodes(self, keys: Sequence[Key] | Ints) -> Ints:
        """If the first key is a pose, hinges are taken in that pose's frame."""
        try:
            nodes = self._problem.nodes(keys)
        except KeyError as error:
            raise UnanswerableError(f"the belief doesn't hold {error}") from None
        if self._copies and len(keys) and isinstance(keys[0], tuple):
            frame = int(self._frames[nodes[0]])
            nodes = np.array([self._copies.get((self._problem.keys[n], frame), n) for n in nodes.tolist()])
        if (outside := self._frames[nodes] == NOWHERE).any():
            raise UnanswerableError(f"the belief doesn't hold {keys[int(outside.argmax())]}")
        return nodes
