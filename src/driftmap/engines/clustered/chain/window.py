"""Consecutive poses as a Gaussian, given the landmarks that they see and any pins at their ends.

Given those, a path is a Markov chain that soon forgets: a pose's hold on another fades within about a hundred
steps where tags are in view. So a window that reaches that far stands for the whole path.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from driftmap.engines.clustered.chain import kernels
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.easing import best_fit
from driftmap.engines.clustered.chain.fit import Given, Settled
from driftmap.engines.clustered.contract import Surroundings
from driftmap.gaussian.gate import gate
from driftmap.gaussian.message import Gaussian
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints

FADED = 0.01  # A correlation that is as good as none, for one pose's own mean and covariance.
_MOST_STRAIN = 25.0  # In gates: more than noise explains, even at five times its stated sigma.
_FIRST_MARGINS = {2: 100, 3: 300}  # Poses. They only save time: a window grows until it is long enough.


@dataclass(frozen=True, eq=False)
class Window:
    """δ of pose i = gains[i] · δ of the landmarks + pin_gains[i] · δ of the pins + noise.

    With tilts it follows the direction up too, by `up_gains`.

    `means` and `points` are the best fit, in a frame of the window's own: its first pose's, if that is a pin.
    A pose's δ is in its tangent, and a landmark's is along the frame's axes. Only the ends can be pins.
    """

    settled: Settled
    first_pinned: bool = False
    last_pinned: bool = False
    near: Gaussian | None = None  # What the sums said about its landmarks, in a frame of their own.

    @classmethod
    def of(
        cls,
        chain: Chain,
        surroundings: Surroundings | None = None,
        first_pinned: bool = False,
        last_pinned: bool = False,
    ) -> "Window":
        """Linearised at the place's shape: the chain's own measurements, times the surroundings."""
        tags, has_up = chain.landmarks, len(chain.tilts) > 0
        near = surroundings.near(tags, has_up) if surroundings and len(tags) else None
        settled = best_fit(chain, first_pinned, [near] if near else [])
        if near and not settled.strain < _MOST_STRAIN * gate(near.points.size):
            return cls.of(chain, None, first_pinned, last_pinned)  # That sum has a tag somewhere else.
        return cls(settled, first_pinned, last_pinned, near)

    @property
    def group(self) -> Group:
        return self.chain.group

    @property
    def chain(self) -> Chain:
        return self.settled.fit.chain

    @property
    def poses(self) -> Ints:
        """Ids, ascending."""
        return self.chain.poses

    @property
    def means(self) -> Floats:
        return self.settled.fit.poses

    @property
    def landmarks(self) -> Ints:
        """Ids, ascending."""
        return self.chain.landmarks

    @property
    def points(self) -> Floats:
        return self.settled.fit.points

    @property
    def pins(self) -> Ints:
        return self.poses[[0] * self.first_pinned + [-1] * self.last_pinned]

    @cached_property
    def given(self) -> Given:
        return self.settled.last.given(self.last_pinned)

    @property
    def gains(self) -> Floats:
        """(poses, dof, landmarks · dim)"""
        return self.given.gains[:, :, self.group.dof : self.group.dof + self.points.size]

    @property
    def up(self) -> Floats | None:
        return self.settled.fit.up

    @property
    def up_gains(self) -> Floats:
        """(poses, dof, 3 or 0)"""
        return self.given.gains[:, :, self.group.dof + self.points.size : -1]

    @property
    def spreads(self) -> Floats:
        """Each pose's covariance, given the landmarks and pins."""
        return self.given.spreads

    @cached_property
    def pin_gains(self) -> Floats:
        """(poses, dof, pins · dof). The first pin's follows from the rest, since a rigid motion moves all."""
        group, dof = self.group, self.group.dof
        on_last = self.given.gains[:, :, : dof * self.last_pinned]
        if not self.first_pinned:
            return on_last
        carried = group.adjoint(group.between(self.means, self.means[0]))
        motions = group.generators(self.points).reshape(-1, dof) @ group.adjoint(self.means[0])
        on_first = carried - self.gains @ motions
        if self.up is not None:
            on_first[..., 3:] -= self.up_gains @ np.cross(self.up, np.eye(3)) @ group.rotation(self.means[0])
        return np.concatenate([on_first - self.given.gains[:, :, :dof] @ carried[-1], on_last], axis=2)

    def place_of(self, pose: int) -> int:
        return int(self.poses.searchsorted(pose))

    def covariances_with(self, pose: int) -> Floats:
        """Of every pose with the one that has that id, given the landmarks and pins."""
        units = np.eye(self.group.dof)[:, None]
        return np.stack([self.response(np.array([pose]), unit) for unit in units], axis=2)

    def response(self, poses: Ints, forces: Floats) -> Floats:
        """How far every pose moves under an η on each of those, while the landmarks and pins stay."""
        loads = np.zeros((len(self.poses), self.group.dof))
        np.add.at(loads, self.poses.searchsorted(poses), forces)
        return kernels.respond(self.given.links, self.given.spreads, loads)

    def passed_on(self, robot: int, poses: Ints, forces: Floats) -> Gaussian:
        """The message that an η on each of those poses sends to the landmarks and pins."""
        at = self.poses.searchsorted(poses)
        gains = np.concatenate([self.gains[at], self.up_gains[at], self.pin_gains[at]], axis=2)
        vector = np.einsum("nij,ni->j", gains, forces)
        pins = {(robot, pin): self.means[self.place_of(pin)] for pin in self.pins.tolist()}
        return Gaussian(self.landmarks, self.points, None, vector, pins, up=self.up)

    def unpinned(self) -> "Window":
        """The same poses, in the same frame, given the landmarks alone."""
        if not len(self.pins):
            return self
        return Window(self.settled._replace(last=self.settled.fit.eliminated()), near=self.near)

    def shape_root(self) -> Floats:
        """A root of the landmarks' covariance, by its own measurements and what is near, with no pins."""
        return self.settled.shape_root([self.near] if self.near else [])[: self.points.size]

    def reach(self, first: int, last: int, faded: float = FADED) -> tuple[int, int]:
        """The places around `first..last` at which their hold has faded, or one past the window's end."""
        links, spreads = self.given.links, self.given.spreads
        left, right = (
            kernels.fading(links, spreads, first, faded)[0],
            kernels.fading(links, spreads, last, faded)[1],
        )
        if self.up is None:
            return left, right
        # Two tags and the tilts hold a pose, but whatever is placed by its tags needs three.
        chain, count = self.chain, len(self.poses)
        apart = np.full(len(chain.landmarks) + 3, count)
        np.minimum.at(apart, chain.tracks, np.maximum(first - chain.seen_from, chain.seen_from - last))
        third = int(np.sort(apart)[2])
        return max(min(left, first - third), -1), min(max(right, last + third), count)


def grown(
    group: Group,
    first: int,
    last: int,
    window_over: Callable[[int, int], tuple[int, Window]],
    faded: float = FADED,
    looks_per_pose: int = 1,
) -> tuple[int, Window]:
    """A window in which the hold of the poses numbered `first..last` fades, and its first pose's number.

    `window_over` gives as much of a range as there is: it stops at a pin, or where the path does.
    """
    before = after = round(_FIRST_MARGINS[group.dim] * np.log(faded) / np.log(FADED) / looks_per_pose)
    while True:
        start, window = window_over(first - before, last + after)
        left, right = window.reach(first - start, min(last - start, len(window.poses) - 1), faded)
        is_short = left < 0 and start == first - before and not window.first_pinned
        ends_early = right == len(window.poses) == last + after - start + 1 and not window.last_pinned
        if not is_short and not ends_early:
            return start, window
        before, after = before * (1 + is_short), after * (1 + ends_early)
