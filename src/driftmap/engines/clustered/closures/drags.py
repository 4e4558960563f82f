"""What raw evidence on a robot's pins adds to the cavities of the closures near them.

Two ends agree a force given the tags alone. A prior, a loop or raw path may then drag a pin off the place
that the tags and the closures give it. The poses around it follow, and so must their closures' other ends.

Only a solve of the map shows that, so a robot looks once it has solved at rest. The pins tell where the
belief has each end's pose. An end's *drag* is what the closures' forces there leave unexplained. The end
keeps it, and restates its cavity. The pins may then move, so rounds go on until no peer would feel one.

Each round at rest makes every robot solve again. So a robot also looks now and then while it drives.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence, Set
from math import inf
from typing import Protocol

import numpy as np

from driftmap.engines.clustered.chain.fit import alignment
from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.closures.asking import MOST_ROUNDS
from driftmap.engines.clustered.closures.cavities import Matrix, Vector, cavities
from driftmap.engines.clustered.closures.ends import (
    USUAL_LEVER_M,
    Ends,
    Rows,
    clusters,
    matrices_of,
    numbers_of,
    peer_poses_of,
    turns_of,
)
from driftmap.engines.clustered.closures.forces import forces_on, standing
from driftmap.engines.clustered.closures.messages import MOST_RESHAPING_M
from driftmap.engines.clustered.closures.poses import PathReader
from driftmap.engines.clustered.contract import Believed
from driftmap.gaussian import regular
from driftmap.gaussian.factor import PoseKey
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, UnanswerableError

# In the tolerances of a restatement: a quarter of what is promised, since every robot must then solve again.
_FELT = 5.0
_LOOSE = 1e3  # A sigma.


class Solve(Protocol):
    def means(self, landmarks: Sequence[int], poses: Sequence[int]) -> tuple[str, Floats, Floats]:
        """The frame that has all those landmarks and own poses, and their means."""

    def lever_m(self, poses: Sequence[PoseKey]) -> float:
        """How far anything moves for each radian by which the pins beside those poses are turned."""


Locate = Callable[[], Solve]


class Drags:
    def __init__(self, robot: int, path: PathReader, ends: Ends) -> None:
        self._robot, self._path, self._ends = robot, path, ends
        self._pins: Set[int] = frozenset()
        self._rounds = 0  # That have changed a drag, one after another, with those pins.
        self._known: Set[int] = frozenset()  # The pins at the last preview.

    def review(self, pins: Set[int], locate: Locate, believed: Believed) -> bool:
        """Of the pins on summed path. Returns whether a drag changed."""
        self._rounds, self._pins = self._rounds * (pins == self._pins), pins
        left = [*self._dragging(pins, believed)] if self._ends.pages and self._rounds < MOST_ROUNDS else []
        has_changed = self._look(left, pins, locate, believed)
        self._rounds = self._rounds + 1 if has_changed else self._rounds * (not left)
        return has_changed

    def preview(self, pins: Set[int], locate: Locate, believed: Believed) -> bool:
        """The same while measurements come. A new pin waits for the next, as its closures may be late."""
        due, self._known = self._known & pins, pins
        return self._look([*self._dragging(due, believed)], pins, locate, believed)

    def _look(self, left: list[int], pins: Set[int], locate: Locate, believed: Believed) -> bool:
        """At some of the pins, in order."""
        groups = [[pin for pin, _ in some] for some in clusters(((x, 0) for x in left), self._path.number_of)]
        has_changed, first = False, 0
        while groups:
            free = self._as_agreed(groups[0], pins, believed)
            done = max(bisect_right(groups[0], free.poses[-1]), 1)
            newest, groups = groups[0][done - 1], [*filter(None, [groups[0][done:], *groups[1:]])]
            # Windows overlap, so each end goes by that of its nearest pin.
            last = int(free.poses[-1])
            last = min(last, (newest + groups[0][0]) // 2) if groups else last
            inside = np.array(sorted(pin for pin in pins if free.poses[0] <= pin <= free.poses[-1]))
            has_changed |= self._renew(free, (first, last), inside, locate, believed)
            first = last + 1
        return has_changed

    def _as_agreed(self, some: list[int], pins: Set[int], believed: Believed) -> Window:
        """The window around those pins from which the ends near them reckon their places.

        It stops where summed path does, unless what lies beyond was summed too when their terms were made,
        and has been issued again raw. An end's slope shows that, since it is a root of its pose's spread.
        """
        free = self._path.window(some[0], some[-1], None).unpinned()
        if not (cuts := [pose for pose in self._path.ways_on(free).tolist() if pose in pins]):
            return free
        rows = self._ends.around(free.poses[0], free.poses[-1]).rows
        rows = rows[standing(self._robot, rows, believed)[1] & np.isin(rows["pose"], free.poses)]
        if not len(rows):
            return free
        nearest = rows[np.abs(rows["pose"] - np.array(cuts)[:, None]).argmin(axis=1)]
        whole = self._path.whole_window(min(some[0], *nearest["pose"]), max(some[-1], *nearest["pose"]))
        return whole if _misfit(whole, nearest) < _misfit(free, nearest) / 2 else free

    def _dragging(self, pins: Set[int], believed: Believed) -> Iterator[int]:
        """Those near a closure's term. A promoted closure passes on what drags its other end."""
        for cluster in clusters(((pin, 0) for pin in pins), self._path.number_of):
            rows = self._ends.around(cluster[0][0], cluster[-1][0]).rows
            if standing(self._robot, rows, believed)[1].any():
                yield from (pin for pin, _ in cluster)

    def _renew(
        self, free: Window, span: tuple[int, int], pins: Ints, locate: Locate, believed: Believed
    ) -> bool:
        """The drags of the ends at that span of poses. It has no pin if the log has lost that pose."""
        run = self._ends.around(free.poses[0], free.poses[-1])
        rows = run.rows
        pulls, bears = standing(self._robot, rows, believed)
        inside = (free.poses[0] <= rows["pose"]) & (rows["pose"] <= free.poses[-1])
        at = np.flatnonzero(inside & (span[0] <= rows["pose"]) & (rows["pose"] <= span[1]))
        if not (len(pins) and bears[at].any()) or (moves := _moves(free, pins, locate)) is None:
            return False
        places = free.poses.searchsorted(pins)
        across = np.concatenate([free.covariances_with(pin) for pin in pins.tolist()], axis=2)
        forces, turns = forces_on(free.group, rows, pulls), turns_of(free.group, rows[at])
        ends, before = free.poses.searchsorted(rows["pose"][at]), run.cavities().drifts

        def moved(loaded: Bools) -> tuple[Floats, Floats]:
            """The ends' moves by those forces, and by what they leave of the pins' moves."""
            pushed = free.response(rows["pose"][loaded], forces[loaded])
            held = regular.solve(across[places].reshape(moves.size, -1), (moves - pushed[places]).ravel())
            return turns @ pushed[ends, :, None], turns @ (across @ held)[ends, :, None]

        # The solve below also takes up where the window and the ends' chain differ, as at the window's edges.
        # So only a move of the pins that no closure explains may start the rounds.
        if not rows["vectors"][:, Vector.DRAG].any():
            rows["vectors"][at, Vector.DRAG] = moved(inside)[1][..., 0]
            if not self._is_felt(rows[bears], (run.cavities().drifts - before)[bears], locate):
                return False
            rows["vectors"][at, Vector.DRAG] = 0
        # A promoted closure's force is in the pins' moves already.
        rows["vectors"][at, Vector.DRAG] = _drags(rows, pulls, bears, at, np.add(*moved(inside & bears)))
        found = run.cavities()
        if is_felt := self._is_felt(rows[bears], (found.drifts - before)[bears], locate):
            self._ends.store(run, found)
        return is_felt

    def _is_felt(self, rows: Rows, drifts: Floats, locate: Locate) -> bool:
        """Raw path may hang from either end of a closure, and then a slight turn moves it far."""
        if not 1 < (most := float(drifts.max())) <= _FELT:
            return most > _FELT
        worst = rows[drifts > 1]
        ends = [(self._robot, pose) for pose in worst["pose"].tolist()]
        ends += zip(worst["peer"].tolist(), peer_poses_of(worst).tolist(), strict=True)
        return most * locate().lever_m([end for end in ends if end[1] >= 0]) > _FELT * USUAL_LEVER_M


def _misfit(window: Window, rows: Rows) -> float:
    """Between the sizes of those ends' spreads, and of their poses' in that window."""
    if not np.isin(rows["pose"], window.poses).all():
        return inf
    spreads = window.spreads[window.poses.searchsorted(rows["pose"])]
    slopes = matrices_of(rows, Matrix.SLOPE)
    return float(np.abs(np.linalg.slogdet(slopes @ slopes.mT)[1] - np.linalg.slogdet(spreads)[1]).sum())


def _drags(rows: Rows, pulls: Bools, bears: Bools, at: Ints, places: Floats) -> Floats:
    """Those with which the closures' forces put those ends at those places.

    A term's force is the one that put them there. Its pull at that place would overshoot wherever closures
    hold the path better than tags do. A promoted closure has no other force than that pull.
    """
    matrices, vectors = numbers_of(rows)
    is_raw = (pulls & ~bears)[at]
    forces, roots = cavities(matrices, vectors, pulls)[2], matrices[at[is_raw], Matrix.HEARD]
    gaps = vectors[at, Vector.GAP] + vectors[at, Vector.HEARD] - places
    forces[at[is_raw]] = regular.solve(roots @ roots.mT, gaps[is_raw])
    # A very loose message from very far off is a plain force.
    matrices[:, Matrix.HEARD], vectors[:] = _LOOSE * np.eye(matrices.shape[-1]), 0
    vectors[:, Vector.GAP] = _LOOSE**2 * forces
    means, roots, _ = cavities(matrices, vectors, pulls)
    return (places - (means + roots @ roots.mT @ forces)[at])[..., 0]


def _moves(free: Window, pins: Ints, locate: Locate) -> Floats | None:
    """Of the pins, from where the believed landmarks alone would put them. None if those are no frame."""
    group, places = free.group, free.poses.searchsorted(pins)
    if len(free.landmarks) < group.dim:
        return None
    try:
        frame, points, means = locate().means(free.landmarks.tolist(), pins.tolist())
    except UnanswerableError:
        return None
    into = group.pose_of(*alignment(points, free.points))
    reshaping = group.from_local(into, points) - free.points
    if np.abs(reshaping).max() > MOST_RESHAPING_M:
        return None
    moves = group.difference(free.means[places], group.compose(into, means))
    if free.up is not None and frame == MINE_FRAME:
        moves -= free.up_gains[places] @ (group.rotation(into)[:, 2] - free.up)
    return moves - free.gains[places] @ reshaping.ravel()
