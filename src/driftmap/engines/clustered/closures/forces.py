"""The forces on a robot's own poses: a function of the messages that it keeps, and of the evidence."""

from collections.abc import Callable
from typing import BinaryIO, NamedTuple

import numpy as np

from driftmap.engines.clustered.closures.cavities import Matrix, cavities
from driftmap.engines.clustered.closures.ends import (
    PAGE_POSES,
    Cavities,
    Ends,
    Rows,
    matrices_of,
    numbers_of,
    peer_poses_of,
    turns_of,
)
from driftmap.engines.clustered.contract import Believed, Springs, Standing
from driftmap.gaussian import regular
from driftmap.gaussian.ragged import batches
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import Evidence
from driftmap.model.ranges import within
from driftmap.system.shelf import Shelf

_BLOCK_POSES = 4 * PAGE_POSES  # Solved together, so that a force doesn't depend on the range asked for.


def standing(robot: int, rows: Rows, believed: Standing) -> tuple[Bools, Bools]:
    """Which ends' closures are in the evidence, and which of them as terms.

    A promoted one pulls at its neighbours like any other, but its own force comes through its pins.
    """
    owners, (raw, terms) = np.where(rows["owned"], robot, rows["peer"]), np.zeros((2, len(rows)), np.bool_)
    for owner in set(owners.tolist()):
        at = np.flatnonzero((owners == owner) & rows["heard"])
        terms[at] = believed.includes(owner, rows["seq"][at])
        raw[at] = believed.has_raw(owner, rows["seq"][at])
    return terms | (raw & ~rows["idle"]), terms


def are_unshared(robot: int, rows: Rows, believed: Believed, at_rest: Evidence | None) -> Bools:
    """Which ends pull in cavities, though nothing that has been shared lets a belief use their closures."""
    unshared = rows["heard"] & ~rows["idle"] & ~standing(robot, rows, believed)[1]
    if at_rest and unshared.any():
        unshared &= are_unused(robot, at_rest, rows)
    owners, seqs = np.where(rows["owned"], robot, rows["peer"])[unshared], rows["seq"][unshared]
    unshared[unshared] = [not pinned for pinned in map(believed.is_pinned, owners.tolist(), seqs.tolist())]
    return unshared


def are_unused(robot: int, evidence: Evidence, rows: Rows) -> Bools:
    """Which ends' closures have been agreed, and have no say in a belief with that evidence."""
    owners, unused = np.where(rows["owned"], robot, rows["peer"]), rows["heard"].copy()
    seqs = rows["seq"].copy()
    rejected = {*map(tuple, evidence.rejected[np.isin(evidence.rejected[:, 1], seqs)].tolist())}
    is_rejected = np.array(
        [x in rejected for x in zip(owners.tolist(), seqs.tolist(), strict=True)], np.bool_
    )
    for at in batches(owners):
        if (included := evidence.included.get(int(owners[at[0]]))) is not None:
            unused[at] &= is_rejected[at] | ~within(included, seqs[at])
    return unused


def forces_on(group: Group, rows: Rows, pulls: Bools) -> Floats:
    """On each end's own pose, in its tangent, if just those ends pull."""
    return (turns_of(group, rows).mT @ cavities(*numbers_of(rows), pulls)[2])[..., 0]


def _stiffness_of(group: Group, rows: Rows) -> Floats:
    """Of what each end has heard, in its own pose's tangent."""
    roots = regular.solve(matrices_of(rows, Matrix.HEARD), turns_of(group, rows))
    return roots.mT @ roots


def unsure_shifts(robot: int, rows: Rows, believed: Standing, can_reach: Callable[[int], bool]) -> Floats:
    """By how many of its sigmas each end is moved by closures with robots out of reach, that have no terms.

    Those may be out of the evidence, for want of a pin that only such a robot can state.
    """
    heard, shifts = rows["heard"] & ~rows["idle"], np.zeros(len(rows))
    is_unsure = heard & [not can_reach(peer) for peer in rows["peer"].tolist()]
    is_unsure[is_unsure] = ~standing(robot, rows[is_unsure], believed)[1]
    if is_unsure.any():
        moves = np.subtract(*(cavities(*numbers_of(rows), pulls)[0] for pulls in (heard, heard & ~is_unsure)))
        whitened = regular.solve(matrices_of(rows[heard], Matrix.HEARD), moves[heard])
        shifts[heard] = np.linalg.norm(whitened, axis=(1, 2))
    return shifts


def are_felt(robot: int, rows: Rows, found: Cavities, believed: Standing) -> Bools:
    """Which ends have drifted so far that an answer feels it.

    A promoted closure's force is solved for with the map. Its cavity only moves the forces of the others
    around it, by their share of the stiffness there. The other path is taken to be like this one.
    """
    pulls, bears = standing(robot, rows, believed)
    is_raw = pulls & ~bears
    if not (is_raw & found.stale).any():
        return found.stale
    held = regular.solve(
        matrices_of(rows, Matrix.HEARD)[is_weak := rows["heard"] & ~is_raw], found.roots[is_weak]
    )
    own = np.zeros(len(rows))
    own[is_weak] = np.linalg.norm(held, ord=2, axis=(1, 2)) ** 2
    links = np.linalg.norm(matrices_of(rows, Matrix.LINK), ord=2, axis=(1, 2))
    before, after = own.copy(), own.copy()
    for at in range(1, len(rows)):
        before[at] += links[at] * before[at - 1]
        after[-at - 1] += links[-at] * after[-at]
    return found.drifts * np.where(is_raw, np.minimum(before + after, 1.0), 1.0) > 1


class Solved(NamedTuple):
    """What a block's forces last as long as: its pages, and the standing of the ends that have no term."""

    pages: tuple[int, int]  # The first and last that bore on them.
    changes: list[int]
    termless: Rows
    are_raw: Bools


class SolvedBlocks:
    """A cache by block. One is dropped when a closure that bore on it leaves the evidence.

    Steps and answers share it, so that a first snapshot finds the whole path's forces solved.
    """

    def __init__(self, open_scratch: Callable[[], BinaryIO]) -> None:
        self.blocks: dict[int, Solved] = {}
        self._loads = Shelf(open_scratch, must_keep=True)
        self._bearing = Shelf(open_scratch, must_keep=True)  # The owner and seq of each such closure.
        self._setbacks: dict[int, int] = {}  # By the owners of those closures, as of the last check.
        self.reader: object = None  # For whose evidence that was.

    def keep(self, block: int, poses: Ints, forces: Floats, stiffness: Floats, bearing: Ints) -> None:
        self._bearing.put(block, bearing.tobytes())
        self._loads.put(block, poses.tobytes() + forces.tobytes() + stiffness.tobytes())

    def loads(self, block: int, dof: int) -> tuple[Ints, Floats, Floats]:
        flat = np.frombuffer(self._loads.get(block))
        count = len(flat) // (1 + dof + dof * dof)
        forces, stiffness = flat[count : count * (1 + dof)], flat[count * (1 + dof) :]
        return flat[:count].view(np.int64), forces.reshape(-1, dof), stiffness.reshape(-1, dof, dof)

    def rely_on(self, owners: Ints, believed: Standing) -> None:
        for owner in set(owners.tolist()) - self._setbacks.keys():
            self._setbacks[owner] = believed.setbacks(owner)

    def check(self, believed: Standing) -> None:
        now = {owner: believed.setbacks(owner) for owner in self._setbacks}
        if now == self._setbacks:
            return
        doubted, self._setbacks = [owner for owner in now if now[owner] != self._setbacks[owner]], now
        lists = [*map(self._bearing.get, self.blocks)]
        owners, seqs = np.frombuffer(b"".join(lists), np.int64).reshape(-1, 2).T
        blocks = np.repeat([*self.blocks], [len(each) // (2 * seqs.itemsize) for each in lists])
        rows = np.flatnonzero(np.isin(owners, doubted))
        for own in (rows[some] for some in batches(owners[rows])):
            for block in blocks[own[~believed.includes(int(owners[own[0]]), seqs[own])]].tolist():
                self.blocks.pop(block, None)


class EndForces:
    """Good until the next step. `solved` lasts longer."""

    def __init__(
        self, group: Group, robot: int, ends: Ends, believed: Standing, solved: SolvedBlocks
    ) -> None:
        self._group, self._robot, self._ends, self._believed = group, robot, ends, believed
        self._solved, self._token = solved, object()
        self._blocks: dict[int, tuple[Ints, Floats, Floats]] = {}

    def on(self, first: int, last: int) -> tuple[Ints, Floats]:
        return self._between(first, last)[:2]

    def stiffness(self, first: int, last: int) -> tuple[Ints, Floats]:
        return self._between(first, last)[::2]

    def springs(self, first: int, last: int) -> Springs:
        rows = self._ends.around(first, last).rows if first <= last else self._ends.blank(0)
        rows = rows[standing(self._robot, rows, self._believed)[1] & (peer_poses_of(rows) >= 0)]
        return Springs(rows["pose"], rows["peer"], peer_poses_of(rows), _stiffness_of(self._group, rows))

    def _between(self, first: int, last: int) -> tuple[Ints, Floats, Floats]:
        pages = self._ends.pages.irange(first // PAGE_POSES, last // PAGE_POSES)
        blocks = [
            self._block(block) for block in sorted({page * PAGE_POSES // _BLOCK_POSES for page in pages})
        ]
        if not blocks:
            dof = self._group.dof
            return np.empty(0, dtype=np.int64), np.empty((0, dof)), np.empty((0, dof, dof))
        poses, forces, stiffness = map(np.concatenate, zip(*blocks, strict=True))
        chosen = slice(poses.searchsorted(first), poses.searchsorted(last, side="right"))
        return poses[chosen], forces[chosen], stiffness[chosen]

    def _block(self, block: int) -> tuple[Ints, Floats, Floats]:
        if block not in self._blocks:
            if self._solved.reader is not self._token:
                self._solved.check(self._believed)
                self._solved.reader = self._token
            old = self._solved.blocks.get(block)
            if not old or old.changes != self._ends.changes(*old.pages) or self._has_changed(old):
                self._solved.blocks[block] = self._solve(block)
            self._blocks[block] = self._solved.loads(block, self._group.dof)
        return self._blocks[block]

    def _has_changed(self, old: Solved) -> bool:
        if not len(old.termless):
            return False
        pulls, bears = standing(self._robot, old.termless, self._believed)
        return bool((bears | (pulls != old.are_raw)).any())

    def _solve(self, block: int) -> Solved:
        run = self._ends.around(block * _BLOCK_POSES, (block + 1) * _BLOCK_POSES - 1)
        group, rows, pages = self._group, run.rows, (run.pages[0], run.pages[-1])
        pulls, bears = standing(self._robot, rows, self._believed)
        at = np.flatnonzero(bears & (rows["pose"] // _BLOCK_POSES == block))
        poses, which = np.unique(rows["pose"][at], return_inverse=True)
        totals, stiffness = np.zeros((len(poses), group.dof)), np.zeros((len(poses), group.dof, group.dof))
        np.add.at(totals, which, forces_on(group, rows, pulls)[at])
        np.add.at(stiffness, which, _stiffness_of(group, rows[at]))
        bearing = np.column_stack([np.where(rows["owned"], self._robot, rows["peer"]), rows["seq"]])[bears]
        self._solved.rely_on(bearing[:, 0], self._believed)
        self._solved.keep(block, poses, totals, stiffness, bearing)
        return Solved(
            pages,
            self._ends.changes(*pages),
            rows[termless := rows["heard"] & ~bears],
            pulls[termless],
        )
