"""The closures that pass a fault on to a robot's poses, though they are forces and have no stiffness.

A false prior or step strains a pin: it drags it from where the tags would put it. The poses beside that pin
follow, and so a closure to one of them gets a gap. The peer's pose is not in the belief, so it is taken to
follow its nearest pin by a share, which fades with the steps between them as it would on this robot's path.
"""

from collections.abc import Callable, Sequence

import numpy as np
from scipy.linalg import block_diag

from driftmap.engines.clustered.contract import Forces, Springs
from driftmap.engines.clustered.path.store import Store
from driftmap.gaussian import regular
from driftmap.gaussian.factor import Key, PoseKey
from driftmap.gaussian.protection import Gaps
from driftmap.gaussian.ragged import ints
from driftmap.geometry.group import TINY
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import UnanswerableError
from driftmap.outliers.belief import Belief

_REACH = 60  # Steps, beyond which a pose among tags hardly follows another.
_MOST_SPRINGS = 48
_IN_VIEW_M = 50.0  # A pin that is further off is not beside the peer's pose, whatever their ids.

# For landmarks and poses: the frame, the means, their noise given some keys, and their slopes for those.
FirstOrder = Callable[
    [Sequence[int], Sequence[int]], tuple[PoseKey, Floats, Floats, Floats, list[Key], Floats]
]


class Stiffening:
    def __init__(
        self, robot: int, store: Store, belief: Belief, forces: Forces, first_order: FirstOrder
    ) -> None:
        self._robot, self._store, self._belief = robot, store, belief
        self._forces, self._first_order = forces, first_order

    def gaps(self, landmarks: Sequence[int], poses: Sequence[int]) -> Gaps | None:
        """Of the closures near those poses, for the coordinates of `first_order`. None if no pin is near."""
        springs, group, belief = self._near(poses), self._store.group, self._belief
        ends = springs.poses.tolist()
        far = [*map(self._nearest_pin, springs.peers.tolist(), springs.peer_poses.tolist(), ends)]
        if not any(far) and not any(self._nearest_pin(self._robot, end, end) for end in ends):
            return None
        try:
            frame, _, means, covariance, keys, slopes = self._first_order(landmarks, [*poses, *ends])
        except UnanswerableError:  # An old disk leaves out its last poses.
            return None
        means, first = means[len(poses) :], len(slopes) - len(ends) * group.dof
        axes = block_diag(*group.along_frame_axes(means))
        noise = covariance[:, first:] @ axes
        own_noise = axes.T @ noise[first:]
        sizes = [group.dof if isinstance(key, tuple) else group.dim for key in keys]
        by_key = zip(keys, np.hsplit(-axes.T @ slopes[first:], np.cumsum(sizes)[:-1]), strict=True)
        by_pin = {key: slope for key, slope in by_key if isinstance(key, tuple)}
        for at, (pin, steps) in ((at, found) for at, found in enumerate(far) if found):
            if belief.frame_of(pin) != frame:
                continue
            end_from_pin = group.between(means[at], belief.poses([pin])[0])
            if np.linalg.norm(end_from_pin[: group.dim]) < _IN_VIEW_M:
                rows = slice(at * group.dof, (at + 1) * group.dof)
                share = self._share(ends[at], own_noise.diagonal()[rows], steps)
                slope = by_pin.setdefault(pin, np.zeros((len(axes), group.dof)))
                slope[rows] += share * group.adjoint(end_from_pin)
        # Both paths give way, and the other is taken to be like this one.
        return Gaps(by_pin, -noise[:first], 2 * own_noise, block_diag(*springs.stiffness)) if by_pin else None

    def _near(self, poses: Sequence[int]) -> Springs:
        springs = self._forces.springs(min(poses, default=0), max(poses, default=-1))
        if not len(springs.poses):
            return springs
        asked, numbers = (ints(map(self._store.number_from, ids)) for ids in (poses, springs.poses.tolist()))
        steps = np.abs(numbers[:, None] - asked).min(axis=1)
        order = np.argsort(steps, kind="stable")[:_MOST_SPRINGS]
        kept = order[(steps[order] < _REACH) & (numbers[order] <= self._store.newest)]
        return Springs(*(column[kept] for column in springs))

    def _nearest_pin(self, robot: int, pose: int, end: int) -> tuple[PoseKey, float] | None:
        """To that robot's pose, and the steps between them, if its ids are spaced as they are at that end."""
        if not len(pins := self._belief.pins_of(robot)):
            return None
        pin, ids = int(pins[np.abs(pins - pose).argmin()]), self._step_at(end)
        steps = abs(pin - pose) / max(self._store.id_of(ids[1]) - self._store.id_of(ids[0]), 1)
        return ((robot, pin), steps) if steps < _REACH else None

    def _step_at(self, pose: int) -> tuple[int, int]:
        """The numbers of the poses of a step beside it."""
        start, stop = self._store.run_of(number := self._store.number_from(pose))
        return max(min(number, stop - 1), start), min(number + 1, stop)

    def _share(self, end: int, variances: Floats, steps: float) -> float:
        """A pose with the variance s, whose steps add q each, forgets another at a rate of about q / 2s."""
        roots = self._store.chain(*self._step_at(end)).steps.roots
        noise = np.square(regular.inverse(roots)).sum(axis=(0, 2))
        return float(np.exp(-steps * noise / (2 * variances + noise + TINY)).mean())
