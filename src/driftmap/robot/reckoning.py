"""The newest pose without a solve: the last one that was solved for, carried on by odometry.

That is an estimate from a part of what the robot holds, with its own covariance, so no batch is wider. New
sightings, surveys and priors don't move it. Where they or peers' surveys contradict it, it is widened (see
`cross_checks`). Only a solve can weigh the rest of peers' news, so the answer says when there is any.
"""

from collections import deque
from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain.chain import noise_roots
from driftmap.engines.clustered.wire.singles import Single
from driftmap.gaussian import regular
from driftmap.gaussian.widening import pose_turns, widened
from driftmap.geometry import GROUPS, Group
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import MINE_FRAME, Estimates, Provenance, local_frame_name
from driftmap.model.measurements import Measurement, Noisy, Odometry, PosePrior, Survey
from driftmap.outliers.structure.ends import UNKNOWN_SIGMA
from driftmap.robot.admission import Admitted
from driftmap.robot.cross_checks import GROSS, Places, Stretch, Surveyed, against_places, cover, is_refuted
from driftmap.robot.log import Log
from driftmap.robot.unsolved import Unsolved

# No sighting corrects these steps, so they may have a wheel's and a gyro's usual errors beside their noise.
WHEEL_SCALE, GYRO_RAD_PER_S = 0.01, np.radians(0.1)
_OVERLAP = 64  # Earlier measurements that new sightings are compared with.
_RECENT = 256  # Measurements that are kept at hand, which is a few seconds' worth.


class Fix(NamedTuple):
    """The newest pose by a belief that held the log up to `seq`, and the radio's news up to `handover`."""

    seq: int
    handover: int
    pose: int
    t: float
    estimate: Estimates  # Empty if that belief could not place it.
    provenance: Provenance
    tags: Estimates


def _covariances(measurements: Sequence[Noisy], size: int) -> Floats:
    spreads = regular.inverse(noise_roots(measurements, size))
    return spreads @ spreads.mT


class _Track:
    """A pose in some frame, with its errors in its own tangent."""

    def __init__(self, group: Group, pose: int, t: float, frame: str, mean: Floats, spread: Floats) -> None:
        self.group, self.pose, self.t, self.frame, self.mean = group, pose, t, frame, mean
        self.spread, self.reckoned_s = spread, 0.0
        self.pace: Floats | None = None  # The last step's move.
        self.drifts = np.zeros((group.dof, 1 + group.dof - group.dim))  # By the wheel, and by each gyro.
        self.is_doubted, self.surveyed = False, Surveyed(group)
        self.for_now: Floats = np.zeros(spread.shape)  # A doubt that the next step may end.

    def drive(self, steps: Sequence[Odometry], noise_scale: float) -> None:
        """Each step joins the pose before to a new one, in either direction."""
        group, dim = self.group, self.group.dim
        moves, noise = group.normalised(np.array([m.value for m in steps])), _covariances(steps, group.dof)
        if backwards := [at for at, m in enumerate(steps) if m.to < m.from_]:
            turns = group.adjoint(moves[backwards])
            noise[backwards] = turns @ noise[backwards] @ turns.mT
            moves[backwards] = group.inverse(moves[backwards])
        leaps = np.diff(moves[:, :dim], axis=0, prepend=[moves[0, :dim] if self.pace is None else self.pace])
        is_gross = (leaps**2).sum(axis=1) > 2 * GROSS * np.einsum("nii->n", noise[:, :dim, :dim])
        noise[is_gross, :dim, :dim] += leaps[is_gross, :, None] * leaps[is_gross, None]  # It may be a slip.
        self.pace = moves[-1, :dim]
        path = np.vstack([group.identity(), group.accumulate(moves)])
        carried = group.adjoint(group.between(path[-1], path))
        spans_s = np.diff([self.t, *(m.t for m in steps)]).clip(0.0, np.pi / GYRO_RAD_PER_S)
        drifts = np.zeros((len(steps), *self.drifts.shape))
        drifts[:, :dim, 0] = WHEEL_SCALE * group.inverse(moves)[:, :dim]
        drifts[:, dim:, 1:] = GYRO_RAD_PER_S * spans_s[:, None, None] * np.eye(group.dof - dim)
        self.spread = (carried @ np.vstack([[self.spread], noise * noise_scale**2]) @ carried.mT).sum(axis=0)
        self.drifts = (carried @ np.vstack([[self.drifts], drifts])).sum(axis=0)
        self.mean = group.compose(self.mean, path[-1])
        self.reckoned_s += float(spans_s.sum())
        self.pose, self.t = max(steps[-1].from_, steps[-1].to), steps[-1].t

    def doubt(self, covariance: Floats) -> None:
        self.spread, self.is_doubted = self.spread + covariance, self.is_doubted or bool(covariance.any())

    def sight(
        self, places: Places, tags: Sequence[int], points: Floats, noise: Floats, there: Floats
    ) -> None:
        """All is in the pose's own frame."""
        group, slopes, turn = self.group, self.group.generators(points), self.group.rotation(self.mean)
        covariances = turn @ (noise + slopes @ self._errors() @ slopes.mT) @ turn.T
        gaps, both = places.gaps(self.frame, tags, group.from_local(self.mean, points), covariances)
        if (is_gross := is_refuted(gaps, both)).any():
            self.doubt(against_places(group, np.linalg.norm(gaps, axis=1) * is_gross, points, there))

    def survey(self, places: Places, surveys: Sequence[Single], noise_scale: float) -> None:
        group, tags, points = self.group, [x.seen for x in surveys], np.array([x.value for x in surveys])
        spreads = regular.inverse(np.array([x.root for x in surveys])) * noise_scale
        gaps, both = places.gaps(MINE_FRAME, tags, points, spreads @ spreads.mT)
        if self.frame == MINE_FRAME:
            # One that supersedes takes the place of others, which may be sharper, even if it agrees.
            replaces, sizes_m = np.array([x.rank > 0 for x in surveys]), np.linalg.norm(spreads, axis=(1, 2))
            gaps_m = np.linalg.norm(gaps, axis=1) * (is_refuted(gaps, both) | replaces) + sizes_m * replaces
            self.doubt(against_places(group, gaps_m, group.to_local(self.mean, points), 0 * points))
            mild = gaps.any(axis=1) & (gaps_m == 0)
            self.surveyed.add(points[mild], gaps[mild], both[mild])

    def place(self, places: Places, mean: Floats, spread: Floats) -> None:
        """By a prior. It takes a local frame into the mine's, with the tags that are in it."""
        group = self.group
        if self.frame == MINE_FRAME:
            if is_refuted((gap := group.difference(mean, self.mean))[None], (spread + self._errors())[None])[
                0
            ]:
                gaps = np.split(gap * (spread.diagonal() < UNKNOWN_SIGMA**2), [group.dim])
                self.doubt(cover(group, *(float(np.linalg.norm(each)) for each in gaps)))
        elif spread.diagonal().max() < UNKNOWN_SIGMA**2:
            known, was, turn = places.in_frame(self.frame), self.mean, group.rotation(self.mean)
            self.frame, self.mean, self.spread = MINE_FRAME, mean, spread
            self.drifts, self.reckoned_s = 0 * self.drifts, 0.0
            if known:
                points, noise = map(np.array, zip(*known.values(), strict=True))
                self.sight(places, [*known], group.to_local(was, points), turn.T @ noise @ turn, 0 * points)

    def _errors(self) -> Floats:
        return self.spread + self.drifts @ self.drifts.T

    def estimate(self) -> Estimates:
        axes, dim = self.group.along_frame_axes(self.mean[None]), self.group.dim
        plain = axes @ (self._errors() + self.for_now + self.surveyed.cover_at(self.mean)) @ axes.mT
        covariance = widened((plain + plain.mT) / 2, pose_turns(plain, dim), 1.0, dim)
        columns = np.array([self.pose]), [self.frame], self.mean[None], covariance
        return Estimates(*columns, times=np.array([self.t]))


class Reckoned(NamedTuple):
    estimate: Estimates
    provenance: Provenance
    reckoned_s: float  # For how long, by the measurements' times, it rests on odometry alone.


class Reckoner:
    """It works only when it is asked, and then only on what has come since it was last asked or fixed."""

    def __init__(self, admitted: Admitted, log: Log) -> None:
        self._admitted, self._log = admitted, log
        self.recent: deque[Measurement] = deque(maxlen=_RECENT)  # The end of what this life has stored.
        self.needs_fix = admitted.newest_pose is not None  # It would have to go through earlier lives' log.
        self._fix: Fix | None = None
        self._track: _Track | None = None
        self._seq, self._places = -1, Places(Estimates.empty())
        self._surveys: list[Single] = []  # They wait for the first pose.
        self.unsolved = Unsolved(admitted.robot)

    def fix(self, fix: Fix | None) -> None:
        """A step's may come after that of a later query, which was answered while it waited for the disk."""
        if not fix or (self._fix and fix.handover < self._fix.handover):
            return
        if len(fix.estimate.ids) or self.needs_fix:
            self._fix, self._track, self._seq, self.needs_fix = fix, None, fix.seq, False
            self._places, self._surveys = Places(fix.tags), []
            self.unsolved.solved(fix.handover)

    def at(self, seq: int) -> Reckoned | None:
        """The newest pose as of that `seq`, which never goes back. None if the log doesn't give one yet."""
        fix, dim = self._fix, self._admitted.dimension
        if dim is None:
            return Reckoned(fix.estimate, fix.provenance, 0.0) if fix and len(fix.estimate.ids) else None
        if self._track is None and fix:
            self._track = self._from_fix(GROUPS[dim], fix)
        provenance = fix.provenance if fix else Provenance()
        if seq > self._seq:
            read = self._measurements(max(self._seq + 1 - _OVERLAP, 0), seq)
            self._follow(GROUPS[dim], read[self._seq - seq :], provenance.noise_scale)
            self._check(read, provenance.noise_scale)
        self._seq, track = seq, self._track
        if track and (surveys := [*self._surveys, *self.unsolved.take_surveys(track.group)]):
            track.survey(self._places, surveys, provenance.noise_scale)
            self._surveys = []
        if (
            fix
            and track
            and not (track.is_doubted or track.surveyed.refutes)
            and (track.pose, [track.frame]) == (fix.pose, fix.estimate.frames)
        ):
            return Reckoned(fix.estimate, provenance, 0.0)
        return Reckoned(track.estimate(), provenance, track.reckoned_s) if track else None

    def _measurements(self, first: int, last: int) -> list[Measurement]:
        if self.recent and (start := self.recent[0].seq) <= first:
            return list(islice(self.recent, first - start, last + 1 - start))
        return self._log.read(first, last)

    def _follow(self, group: Group, measurements: Sequence[Measurement], noise_scale: float) -> None:
        track, steps = self._track, list[Odometry]()
        newest = track.pose if track else -1
        for m in measurements:
            pose = max(poses := self._admitted.own_poses(m), default=-1)
            if pose > newest and track and isinstance(m, Odometry) and newest in poses:
                steps.append(m)
            elif pose > newest:
                track, steps = self._origin(group, pose, m.t), []
            newest = max(newest, pose)
            if isinstance(m, Survey):
                self._surveys.append(Single.of(group, m))
            if isinstance(m, PosePrior) and pose == newest and track:
                if steps:
                    track.drive(steps, noise_scale)
                spread, steps = _covariances([m], group.dof)[0] * noise_scale**2, []
                track.place(self._places, group.normalised(np.array(m.value)), spread)
        if track and steps:
            track.drive(steps, noise_scale)
        self._track = track

    def _check(self, read: Sequence[Measurement], noise_scale: float) -> None:
        first, first_new = self._fix.seq + 1 if self._fix else 0, self._seq + 1
        if not (track := self._track):
            return
        stretch = Stretch(track.group, read, track.pose)
        if track.spread.any():  # A frame's origin is exact.
            lost, track.for_now = (x * noise_scale**2 for x in stretch.without_odd_steps(first, first_new))
            track.doubt(stretch.misclosure(first_new) + lost)
        tags, points, noise, there = stretch.tags(first)
        track.sight(self._places, tags.tolist(), points, noise * noise_scale**2, there)

    def _from_fix(self, group: Group, fix: Fix) -> _Track:
        if not len((known := fix.estimate).ids):
            return self._origin(group, fix.pose, fix.t)
        axes = group.along_frame_axes(known.means[0])
        spread = axes.T @ known.covariances[0] @ axes
        return _Track(group, fix.pose, fix.t, known.frames[0], known.means[0], spread)

    def _origin(self, group: Group, pose: int, t: float) -> _Track:
        frame = local_frame_name(self._admitted.robot, pose)
        return _Track(group, pose, t, frame, group.identity(), np.zeros((group.dof, group.dof)))
