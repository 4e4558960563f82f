"""What a belief's error bars need, so that they cover the rivals that its robot's own log shows."""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple
from weakref import WeakMethod

import numpy as np

from driftmap.engines.clustered.path.path import Path
from driftmap.engines.clustered.path.store import Block
from driftmap.engines.clustered.sensors.separation.rivals import Believed, Finding, Placed
from driftmap.engines.clustered.sensors.separation.windows import Window, Windows
from driftmap.gaussian import regular
from driftmap.gaussian.factor import PoseKey, frame_name
from driftmap.gaussian.ragged import found
from driftmap.gaussian.widening import widest
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.belief import Belief
from driftmap.outliers.hypotheses.conflicts import COVERED
from driftmap.outliers.sensors.doubts import MapDoubt

MOST_DOUBTS = 16  # Of one robot's.
_FELT = 6.0  # Times the belief's variance, in any direction.
_REFUTED = 100.0**2  # The χ² by which the rest of the evidence rules a rival out of the map.
_NEWS = 2.0  # In a variance.

FrameOf = Callable[[int], PoseKey | None]  # By a pose's id.
# Given tags and poses: their points, their means, and their first-order covariance.
PlainJoint = Callable[[Sequence[int], Sequence[int]], tuple[Floats, Floats, Floats]]


class _Cover(NamedTuple):
    """A finding's rivals, in one frame."""

    finding: Finding
    believed: Believed
    rivals: list[Placed]

    @classmethod
    def of(cls, group: Group, finding: Finding, believed: Believed) -> "_Cover":
        rest = believed.without(group, finding.judged)
        return cls(finding, believed, [Placed(group, x, believed, rest) for x in finding.rivals])


class Separation:
    def __init__(
        self, path: Path, windows: Windows, belief: Belief, frame_of: FrameOf, joint: PlainJoint
    ) -> None:
        self._path, self._store, self._windows, self._belief = path, path.store, windows, belief
        # That method is its holder's, and a cycle would keep each old belief until a full collection.
        self._frame_of, self._joint = frame_of, WeakMethod(joint)
        self._covers: dict[int, list[_Cover]] = {}

    def reaches(self, ids: Ints) -> bool:
        """Whether any of those poses' covariances may need something."""
        return any(self._covers_of(ids))

    def of_poses(self, ids: Ints, frames: Sequence[str], means: Floats) -> Floats:
        """What to add to their covariances."""
        group = self._store.group
        out: Floats = np.zeros((len(ids), group.dof, group.dof))
        for (first, last), (finding, believed, rivals) in self._covers_of(ids):
            is_own = (np.array(frames) == frame_name(believed.frame)) & (first <= ids) & (ids <= last)
            rows = found(finding.ids, ids)
            at = np.flatnonzero(is_own & (rows >= 0))
            out[at] = widest([out[at], *(rival.of_poses(rows[at], means[at]) for rival in rivals)])
            # A blind pose beyond an end hangs from that.
            for row, end in zip(np.array([0, -1])[believed.has_end], believed.poses, strict=True):
                at = np.flatnonzero(is_own & (ids > finding.ids[-1] if row else ids < finding.ids[0]))
                levers = group.along_frame_axes(means[at]) @ group.adjoint(group.between(means[at], end))
                levers = levers @ group.along_frame_axes(end).T
                need = widest(rival.of_poses(np.array([row]), end[None]) for rival in rivals)
                out[at] = widest([out[at], levers @ need @ levers.mT])
        return out

    def of_map(self, said: Sequence[MapDoubt]) -> Sequence[MapDoubt]:
        """What every robot must add to the map's. As it has `said`, unless there is news."""
        doubts = [x for x in said if x.seq > self._path.last_seq]  # Its disk has lost what showed them.
        for window in self._windows.all:
            seq = int(self._store.ranges_in(window.blocks)[-1, 1])
            covers = (x for x in self._of_window(window) if x.believed.has_tag.any())
            doubts += filter(None, (_doubt(cover, seq, said) for cover in covers))
        return sorted(sorted(doubts, key=lambda x: -x.variances.max())[:MOST_DOUBTS], key=lambda x: x.seq)

    def _covers_of(self, ids: Ints) -> Iterator[tuple[tuple[int, int], _Cover]]:
        """Those that may reach any of the poses, each after the first and last id that it does."""
        blocks = self._store.blocks
        for window in self._windows.all if len(ids) else ():
            first, last = window.blocks.start, window.blocks.stop - 1
            inner = blocks[first].anchor, blocks[last].last
            while not blocks[first].opens and _is_blind(blocks[first - 1]):
                first -= 1
            while last + 1 < len(blocks) and not blocks[last + 1].opens and _is_blind(blocks[last + 1]):
                last += 1
            if ((blocks[first].anchor <= ids) & (ids <= blocks[last].last)).any():
                for cover in self._of_window(window):
                    start, end = cover.finding.ids[[0, -1]].tolist()
                    start = blocks[first].anchor if start == inner[0] else start
                    yield (start, blocks[last].last if end == inner[1] else end), cover

    def _of_window(self, window: Window) -> list[_Cover]:
        if window.span not in self._covers:
            self._covers[window.span] = [
                _Cover.of(self._store.group, finding, part)
                for finding in self._windows.findings(window)
                for part in self._believed(finding)
            ]
        return self._covers[window.span]

    def _believed(self, finding: Finding) -> Iterator[Believed]:
        ends, joint_of = finding.ids[[0, -1]], self._joint()
        assert joint_of
        frames = [*map(self._frame_of, ends.tolist())]
        held = {
            frame: self._belief.holds_in(finding.tags, frame) for frame in sorted(set(filter(None, frames)))
        }
        # A hinge between the two frames is left out, since they may turn far about it.
        is_single = np.sum([*held.values()], axis=0) == 1
        for frame, holds in held.items():
            has_end, has_tag = np.array([x == frame for x in frames]), holds & is_single
            points, poses, joint = joint_of(finding.tags[has_tag].tolist(), ends[has_end].tolist())
            joint = np.roll(joint, -points.size, axis=(0, 1))
            yield Believed(frame, has_end, has_tag, poses, points, joint, self._belief.noise_scale)


def _is_blind(block: Block) -> bool:
    return block.size == block.steps and not block.priors


def _doubt(cover: _Cover, seq: int, said: Sequence[MapDoubt]) -> MapDoubt | None:
    """For its tags, if they need one. It has their largest moves, and each tag has the rest by itself."""
    finding, believed, rivals = cover
    tags, size, count = finding.tags[believed.has_tag], believed.points.size, 3 * believed.points.shape[1] - 3
    old = next((x for x in reversed(said) if x.seq <= seq and np.array_equal(x.tags, tags)), None)
    need = widest(x.of_tags for x in [x for x in rivals if x.strain < _REFUTED] or rivals)
    plain = believed.covariance[-size:, -size:] * believed.noise_scale**2
    white = regular.inverse(regular.cholesky(plain))
    if not np.linalg.eigvalsh(white @ need @ white.T)[-1] > _FELT / (_NEWS if old else 1):
        return None
    variances, modes = np.linalg.eigh(need)
    roots = (modes * variances.clip(0) ** 0.5).T.reshape(size, len(tags), -1)
    radii_m = np.linalg.norm(roots[:-count], axis=0).max(axis=1)
    new = MapDoubt.of(seq, tags, radii_m, roots[-count:] * COVERED**0.5)
    least = plain.diagonal().reshape(len(tags), -1).min(axis=1)
    changes = np.log((new.variances + least) / (old.variances + least)) if old else np.inf
    return old if np.abs(changes).max() < np.log(_NEWS) else new
