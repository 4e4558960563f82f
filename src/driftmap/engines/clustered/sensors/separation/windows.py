"""Where in its log a robot looks for a sensor that disagrees, and what it has found there.

It looks around each verdict and conflict on its own raw path, and where no fit has tested its steps. So a
sound log that can be summed costs nothing. What a window shows is a function of its measurements and their
verdicts, and is kept on the shelf until one of those changes.
"""

import pickle
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain import spots
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.path.path import Path
from driftmap.engines.clustered.path.store import Block, Store
from driftmap.engines.clustered.sensors.calibrating import calibration_at
from driftmap.engines.clustered.sensors.separation.blames import blames
from driftmap.engines.clustered.sensors.separation.fits import Hypothesis, fitted
from driftmap.engines.clustered.sensors.separation.graph import Graph, Hints
from driftmap.engines.clustered.sensors.separation.rivals import Finding
from driftmap.gaussian.calibration import LAG
from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.gaussian.ragged import batches, ints
from driftmap.model.arrays import Floats, Ints
from driftmap.model.measurements import Measurement, Odometry, PosePrior, Sighting, Survey
from driftmap.model.ranges import ranges_of, within
from driftmap.outliers.belief import Belief

_SPAN, _MARGIN = 1600, 800  # In poses. The verdicts in a span have one window, with a margin on each side.
_FEWEST_STEPS = 3
_MANY, _NEAR_SEQS = 8, 4000  # Doubtful measurements, within so many measurements.
_STRAINED = 1.2  # A belief's noise scale.
_HINT_M = 0.5


class Window(NamedTuple):
    span: int
    blocks: slice


class _Given(NamedTuple):
    """All that a window's findings depend on, but for the hints."""

    ranges: Ints
    out: Ints
    anonymous: Ints
    noise: tuple[float, float]
    errors: Floats
    doubtful: int  # How many measurements went to the judge one by one.

    def equals(self, other: "_Given") -> bool:
        return all(np.array_equal(getattr(self, name), getattr(other, name)) for name in self._fields)


class _Kept(NamedTuple):
    given: _Given
    ranges_alone: Ints  # A sighting of each tag that has only such: its seq, its pose and the tag.
    hints: Hints
    findings: list[Finding]


class Windows:
    def __init__(
        self, path: Path, issued: Issued, belief: Belief, anonymous: Ints, rejected: Callable[[], Ints]
    ) -> None:
        """`anonymous` has rows of first seq, last seq and tag, for own sightings at a tag's other place.

        `rejected` gives the robot and seq of each measurement that the belief's evidence lists so.
        """
        self._robot, self._store, self._issued, self._belief = path.robot, path.store, issued, belief
        self._anonymous, self._rejected = anonymous[:, :3], rejected
        self.all = [*self._around(self._suspects())] if path.store.blocks else []

    def findings(self, window: Window) -> list[Finding]:
        shelf, given = self._store.findings, self._given(window)
        kept: _Kept | None = pickle.loads(data) if (data := shelf.get(window.span)) else None
        if not (kept and kept.given.equals(given) and kept.hints == self._hints(kept.ranges_alone)):
            shelf.put(window.span, pickle.dumps(kept := self._searched(window, given)))
        return kept.findings

    def _suspects(self) -> Ints:
        """The numbers of some poses at each verdict and conflict, and on the path that is untested."""
        store, belief, issued, own = (
            self._store,
            self._belief,
            self._issued,
            (self._robot, int(Subject.SINGLE)),
        )
        claims = [x for x in belief.rejected if x.name[:2] == own]
        claims += [x for each in belief.conflicts for x in (*each.kept, *each.rejected)]
        factors = (x.factor for x in claims if x.factor and not _is_closure(x))
        poses = {pose for x in factors for robot, pose in (x.anchor, *x.poses) if robot == self._robot}
        raw = issued.rejected[~within(issued.summed, issued.rejected)]  # Tags have cleared what is summed.
        blocks = _blocks_with(store, np.append(raw, self._anonymous[:, :2]))
        blocks += _untested(store, issued.doubtful, belief.noise_scale > _STRAINED)
        return ints([*map(store.number_from, poses), *(x for each in blocks for x in (each.start, each.end))])

    def _around(self, numbers: Ints) -> Iterator[Window]:
        store = self._store
        for own in (numbers[some] for some in batches(numbers // _SPAN)):
            ends = np.clip([own.min() - _MARGIN, own.max() + _MARGIN], 0, store.newest)
            first, last = map(store.block_of, ends.tolist())
            if len(store.ranges_in(blocks := slice(first, last + 1))):
                yield Window(int(own[0]) // _SPAN, blocks)

    @cached_property
    def _out(self) -> Ints:
        robots, seqs = self._rejected().T
        return np.union1d(self._issued.rejected, seqs[robots == self._robot])

    def _given(self, window: Window) -> _Given:
        store, ranges, anonymous = self._store, self._store.ranges_in(window.blocks), self._anonymous.copy()
        own = calibration_at(store, self._issued, store.blocks[window.blocks.stop - 1].end)
        errors = np.abs(own.covered_errors)
        errors[LAG] = max(errors[LAG], abs(self._belief.camera.lag))
        errors = np.ldexp(1.0 * (errors > 0), np.frexp(errors)[1])  # Rounded up, so that they seldom change.
        first, last = ranges[0, 0], ranges[-1, 1]
        anonymous = anonymous[(anonymous[:, 1] >= first) & (anonymous[:, 0] <= last)]
        anonymous[:, :2] = anonymous[:, :2].clip(first, last)
        out, doubtful = self._out[within(ranges, self._out)], int(within(ranges, self._issued.doubtful).sum())
        return _Given(
            ranges, out, np.unique(anonymous, axis=0), (own.variance, own.lasting), errors, doubtful
        )

    def _searched(self, window: Window, given: _Given) -> _Kept:
        group, blocks, log = (
            self._store.group,
            self._store.blocks[window.blocks],
            self._store.read(given.ranges),
        )
        seen = Chain.build(group, 0, [], [m for m in log if isinstance(m, Sighting)])
        hints, findings = self._hints(ranges_alone := _ranges_alone(seen, given.out)), []
        apart = _apart(seen, given.anonymous)
        for drive in _drives(log, blocks[0].anchor, blocks[-1].last):
            graph = Graph(group, drive, given.out, hints, given.noise)
            judged = Hypothesis(given.out, apart, np.zeros((len(graph.ids), group.dof)), 0 * given.errors)
            fit = fitted(graph, judged, graph.rejoined(judged.blamed))
            if found := blames(graph, judged, fit, given.errors, 2 * given.doubtful > len(seen.sightings)):
                findings.append(Finding.of(graph, judged, fit.nodes, found))
        return _Kept(given, ranges_alone, hints, findings)

    def _hints(self, ranges_alone: Ints) -> Hints:
        """Roughly where the belief has those tags, seen from those poses. Ranges also fit a mirror image."""
        if not len(ranges_alone):
            return {}
        held = ranges_alone[
            self._belief.frames_of(self._robot, ranges_alone[:, [1]], ranges_alone[:, [2]]) >= 0
        ]
        poses, points, _ = self._belief.groups(self._robot, held[:, [1]], held[:, [2]])
        local = np.rint(self._store.group.to_local(poses[:, 0], points[:, 0]) / _HINT_M) * _HINT_M
        return dict(zip(held[:, 0].tolist(), local.tolist(), strict=True))


def _blocks_with(store: Store, seqs: Ints) -> list[Block]:
    return [store.blocks[at] for at in store.blocks_with(ranges_of(seqs))] if len(seqs) else []


def _untested(store: Store, doubtful: Ints, is_strained: bool) -> list[Block]:
    """Those whose sightings mostly went to the judge one by one. In a strained belief, a few are enough."""
    is_dense = doubtful[_MANY:] - doubtful[:-_MANY] < _NEAR_SEQS
    blocks = _blocks_with(store, np.append(doubtful[_MANY:][is_dense], doubtful[:-_MANY][is_dense]))
    counts = (np.diff(doubtful.searchsorted([x.seqs[0], x.seqs[-1] + 1]))[0] for x in blocks)
    return [
        x for x, count in zip(blocks, counts, strict=True) if is_strained or 2 * count >= x.size - x.steps
    ]


def _is_closure(claim: Claim) -> bool:
    x = claim.factor
    return bool(x and x.poses and x.anchor != MINE and claim.kind is not Kind.PIECE and not claim.odometry)


def _ranges_alone(chain: Chain, out: Ints) -> Ints:
    seen = chain.sightings
    rows = np.flatnonzero(~np.isin(chain.tracks, chain.tracks[~spots.is_undirected(chain)]))
    rows = rows[np.isin(seen.seqs[rows], out).argsort(kind="stable")]
    rows = rows[np.unique(chain.tracks[rows], return_index=True)[1]]
    return np.column_stack([seen.seqs, seen.poses, seen.landmarks])[rows]


def _apart(chain: Chain, anonymous: Ints) -> Ints:
    seen, (firsts, lasts, tags) = chain.sightings, anonymous.T[..., None]
    return seen.seqs[((seen.landmarks == tags) & (firsts <= seen.seqs) & (seen.seqs <= lasts)).any(axis=0)]


def _drives(log: Sequence[Measurement], first: int, last: int) -> Iterator[list[Measurement]]:
    """The measurements of the poses with those ids, by the steps that tie them together.

    A drive with no other sensor can show nothing.
    """
    root, drives = dict[int, int](), dict[int, list[Measurement]]()
    for m in (m for m in log if isinstance(m, Odometry)):
        start, end = sorted([m.from_, m.to])
        if first <= start < end <= last:
            own = root.setdefault(start, start)
            if root.setdefault(end, own) == own:
                drives.setdefault(own, []).append(m)
    drives = {own: steps for own, steps in drives.items() if len(steps) >= _FEWEST_STEPS}
    for look in (m for m in log if isinstance(m, Sighting | PosePrior)):
        drives.get(root.get(look.pose, -1), []).append(look)
    surveys = [m for m in log if isinstance(m, Survey)]
    return (drive + surveys for drive in drives.values() if not isinstance(drive[-1], Odometry))
