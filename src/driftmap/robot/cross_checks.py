"""What the measurements since the last solve say against a reckoned pose.

Only a solve decides which side is false. So each check gives a covariance, in the pose's tangent, that covers
either verdict until then.
"""

from bisect import bisect_left
from collections.abc import Sequence
from functools import cache

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.path.screening.slips import odd_steps
from driftmap.gaussian import regular
from driftmap.gaussian.gate import gate
from driftmap.gaussian.motion import reckon
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import Estimates
from driftmap.model.measurements import Measurement, Odometry, Sighting

GROSS = gate(1) / 2  # Of a squared gap over its variances' sum, which is about twice that along it.
_RIDGE = 1e-9  # Beside an axis that is not measured, rounding leaves nothing of the others.
_gate = cache(gate)


def _ridged(matrices: Floats) -> Floats:
    return matrices * (1 + _RIDGE * np.eye(matrices.shape[-1]))


def is_refuted(gaps: Floats, covariances: Floats) -> Bools:
    chi2 = np.einsum("ni,ni->n", gaps, regular.solve(_ridged(covariances), gaps[..., None])[..., 0])
    return np.asarray(chi2 > _gate(gaps.shape[1]))


def cover(group: Group, move_m: float, turn_rad: float) -> Floats:
    return np.diag([move_m**2] * group.dim + [turn_rad**2] * (group.dof - group.dim))


def _swings(gaps_m: Floats, points: Floats, there: Floats) -> tuple[Floats, Floats]:
    """How far the pose may move and turn, if points that were seen from `there` are out by those gaps."""
    turns = gaps_m / np.maximum(np.linalg.norm(points - there, axis=1), gaps_m / np.pi)
    return gaps_m + turns * np.linalg.norm(there, axis=1), turns


class Places:
    """Where the tags are: by the last solve's map, or else by the first word of each since."""

    def __init__(self, solved: Estimates) -> None:
        self._solved, self._since = solved, dict[tuple[str, int], tuple[Floats, Floats]]()

    def in_frame(self, frame: str) -> dict[int, tuple[Floats, Floats]]:
        tags = {*self._solved.ids.tolist(), *(tag for _, tag in self._since)}
        return {tag: known for tag in sorted(tags) if (known := self._known(frame, tag))}

    def gaps(
        self, frame: str, tags: Sequence[int], points: Floats, covariances: Floats
    ) -> tuple[Floats, Floats]:
        """The gap from each tag's known place, and its covariance. A new tag is noted, and has no gap."""
        gaps, both = np.zeros(points.shape), covariances.copy()
        for n, tag in enumerate(tags):
            if known := self._known(frame, tag):
                gaps[n], both[n] = points[n] - known[0], both[n] + known[1]
            else:
                self._since[frame, tag] = points[n], covariances[n]
        return gaps, both

    def _known(self, frame: str, tag: int) -> tuple[Floats, Floats] | None:
        solved, at = self._solved, bisect_left(self._solved.ids, tag)
        if at < len(solved.ids) and (solved.ids[at], solved.frames[at]) == (tag, frame):
            return solved.means[at], solved.covariances[at]
        return self._since.get((frame, tag))


class Surveyed:
    """The rigid motion that fits surveys' gaps. Though each passes, together they may refute an anchor."""

    def __init__(self, group: Group) -> None:
        self._group, self._centre = group, np.empty(0)
        self._information, self._vector = np.zeros((group.dof, group.dof)), np.zeros(group.dof)
        self._motion, self._spread, self.refutes = self._vector, self._information, False

    def add(self, points: Floats, gaps: Floats, covariances: Floats) -> None:
        if not len(points):
            return
        self._centre = self._centre if len(self._centre) else points[0]
        slopes = self._group.generators(points - self._centre)
        weighted = regular.solve(_ridged(covariances), slopes)
        self._information = self._information + np.einsum("nai,naj->ij", slopes, weighted)
        self._vector = self._vector + np.einsum("nai,na->i", weighted, gaps)
        self._spread = np.linalg.pinv(self._information, rcond=_RIDGE, hermitian=True)
        self._motion = self._spread @ self._vector
        self.refutes = bool(
            self._motion @ self._vector > _gate(self._group.dof) / 2
        )  # A solve weighs otherwise.

    def cover_at(self, pose: Floats) -> Floats | float:
        """For that motion, and for a pose that only they would hold."""
        if not self.refutes:
            return 0.0
        dim, errors = self._group.dim, self._spread + np.outer(self._motion, self._motion)
        slope = self._group.generators(pose[:dim] - self._centre)
        return cover(
            self._group, (slope @ errors @ slope.T).trace() ** 0.5, errors[dim:, dim:].trace() ** 0.5
        )


def against_places(group: Group, gaps_m: Floats, points: Floats, there: Floats) -> Floats:
    """The cover for those gaps. The points, and where each was seen from, are in the pose's frame."""
    if not (some := gaps_m > 0).any():
        return cover(group, 0.0, 0.0)
    return cover(group, *(each.max() for each in _swings(gaps_m[some], points[some], there[some])))


class Stretch:
    """The last unbroken steps among some measurements, and their sightings, in the frame of the last pose."""

    def __init__(self, group: Group, measurements: Sequence[Measurement], pose: int) -> None:
        steps, poses = list[Odometry](), {pose}
        for m in reversed(measurements):
            if isinstance(m, Odometry) and m.from_ < m.to == pose:
                steps.append(m)
                poses.add(pose := m.from_)
        seen = [m for m in measurements if isinstance(m, Sighting) and m.pose in poses]
        self._group, self._chain = group, Chain.build(group, pose, steps[::-1], seen)
        path = reckon(self._chain.steps.values)
        self._path = group.between(path[-1], path)
        self._points, self._variances = self._chain.sighted(self._path, np.arange(len(seen)))

    def misclosure(self, first_new: int) -> Floats:
        """The cover for any tag that the steps put in two places."""
        chain, points, variances = self._chain, self._points, self._variances
        firsts = np.unique(chain.tracks, return_index=True)[1][chain.tracks]
        squares = ((points - points[firsts]) ** 2).sum(axis=1)
        is_gross = (squares > GROSS * (variances + variances[firsts])) & (chain.sightings.seqs >= first_new)
        if not is_gross.any():
            return cover(self._group, 0.0, 0.0)
        there = self._path[chain.seen_from[is_gross], : self._group.dim]
        moves_m, turns = _swings(squares[is_gross] ** 0.5, points[is_gross], there)
        by_tag = np.zeros(len(chain.landmarks))
        np.maximum.at(by_tag, chain.tracks[is_gross], moves_m)
        return cover(self._group, by_tag.sum(), turns.max())

    def tags(self, first: int) -> tuple[Ints, Floats, Floats, Floats]:
        """By sightings from that seq on: each tag, its place and covariance, and where it was seen from."""
        chain, dim = self._chain, self._group.dim
        weights = ((chain.sightings.seqs >= first) / self._variances)[:, None]
        sums = np.zeros((len(chain.landmarks), 1 + 2 * dim))
        rows = np.hstack([weights, weights * self._points, weights * self._path[chain.seen_from, :dim]])
        np.add.at(sums, chain.tracks, rows)
        sums = sums[is_seen := sums[:, 0] > 0]
        means = sums[:, 1:] / sums[:, :1]
        return chain.landmarks[is_seen], means[:, :dim], np.eye(dim) / sums[:, :1, None], means[:, dim:]

    def without_odd_steps(self, first: int, first_new: int) -> tuple[Floats, Floats]:
        """What is lost if a solve rejects the steps from seq `first` on that are unlike their neighbours.

        The first part is for those whose next step is new. The other is for the last, until it has a next.
        """
        lost, seqs = np.zeros((2, self._group.dof, self._group.dof)), self._chain.steps.seqs
        for place in odd_steps(self._chain, np.flatnonzero(seqs >= first)).tolist():
            if (is_last := place + 1 == len(seqs)) or seqs[place + 1] >= first_new:
                lost[int(is_last)] += self._by_tags(place)
        return lost[0], lost[1]

    def _by_tags(self, place: int) -> Floats:
        """That step's covariance by the nearest sighting of each tag on either side, where they hold it."""
        group, chain = self._group, self._chain
        tracks, split = chain.tracks.tolist(), int(chain.seen_from.searchsorted(place, side="right"))
        before = {track: row for row, track in enumerate(tracks[:split])}
        pairs = [(before.pop(x), row) for row, x in enumerate(tracks[split:], split) if x in before]
        rows = np.array(pairs, dtype=np.int64).reshape(-1, 2)
        slopes = group.generators(self._points[rows[:, 1]])
        information = np.einsum("nai,naj,n->ij", slopes, slopes, 1 / self._variances[rows].sum(axis=1))
        return np.linalg.pinv(information, rcond=1e-9, hermitian=True)
