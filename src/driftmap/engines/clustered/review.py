"""Checks a robot's own records against its belief, and republishes those that cost too much of the 1 cm.

A record is exact at the shape about which it was linearised. For each one whose shape the map has since
changed, the review makes the record that it would send now. The difference of the two gradients, put through
the belief's covariance, is how far the map would move. Only a change of local shape can start this.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from driftmap.engines.clustered.closures.edge_records import EdgeRecords
from driftmap.engines.clustered.closures.puller import Puller
from driftmap.engines.clustered.ledger import Ledger
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.path.fit import Shape
from driftmap.engines.clustered.path.piece import HeldTrack
from driftmap.engines.clustered.path.tiler import Piece, Tiler
from driftmap.engines.clustered.wire.contents import subject_of
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, Key, PoseKey
from driftmap.model.arrays import Floats
from driftmap.model.messages import Record

# Robots' errors are independent and add in quadrature, and only so many of them bear on any one place.
_FLEET_BUDGET_M, _MAX_SHARE_M, _MIN_SHARE_M = 0.004, 0.0015, 0.0006
_SHARE_RAD = 0.00015  # Of the 1 mrad. Where landmarks are close to the path, this binds first.
# A shape that has moved less keeps its last revision: this, or less in a map whose sigmas pass half a metre.
_STILL_M, _STIFF_SIGMA_M = 0.0005, 0.5
_REVISED_BITS, _MOST_BITS = 9, 16
# The pulls on a stretch bend it wrongly by about 0.3% of its sigma, which no revision can mend. So they are
# promoted where one sigma of bend swings the map further than this, which takes a floppy map.
_MAX_SWING_M, _FLOPPY_SIGMA_M = 0.25, 2.0
_TRACK_GATE, _MAX_DRIFT_M, _MAX_CHANCES = 25.0, 50.0, 10
_SWING = 0.4  # An offset that comes back this far, in the opposite direction, is an overshoot.
_MIN_STRIDE, _MANY_REVISIONS = 0.2, 30

Gradient = dict[Key, Floats]


@dataclass(frozen=True)
class _Revision:
    """A record's replacement."""

    name: tuple[int, ...]
    anchor: PoseKey
    change: Gradient  # With landmarks along the anchor's axes, so that it outlasts a turn of the frame.
    publish: Callable[[], None]


@dataclass(frozen=True)
class _Stride:
    """How far a revision goes towards the belief's shape.

    Revisions are Gauss-Newton steps, which overshoot for ever where a piece is under great strain. Two
    successive offsets show that, and by how much (Aitken's relaxation).
    """

    offset: Floats
    evidence: int  # Offsets are comparable only while no new measurement has moved the map.
    share: float = 1.0

    def after(self, last: "_Stride | None") -> "_Stride":
        if last is None or last.evidence != self.evidence or last.offset.shape != self.offset.shape:
            return self
        if last.offset @ self.offset > -_SWING * max(last.offset @ last.offset, self.offset @ self.offset):
            return replace(self, share=last.share)
        change = self.offset - last.offset
        share = -last.share * float(last.offset @ change) / (float(change @ change) + 1e-30)
        return replace(self, share=max(share, _MIN_STRIDE))


class Review:
    def __init__(
        self, ledger: Ledger, own: OwnRecords, tiler: Tiler, edges: EdgeRecords, puller: Puller
    ) -> None:
        self._ledger, self._own, self._tiler, self._edges, self._puller = ledger, own, tiler, edges, puller
        self._group = ledger.group
        self._checked: dict[Piece, tuple[Shape, _Revision]] = {}
        self._strides: dict[tuple[int, ...], _Stride] = {}
        self._revisions: Counter[tuple[int, ...]] = Counter()
        self._chances: defaultdict[int, list[int]] = defaultdict(list)  # By a track's first seq.

    def run(self, belief: Belief) -> None:
        """The belief must hold the robot's present pieces."""
        pieces = [piece for piece in self._tiler.all_pieces() if piece.is_in(belief)]
        cleared = {piece: tracks for piece in pieces if (tracks := self._confirmed(piece, belief))}
        pieces = [p for p in pieces if not p.bare and p not in cleared]
        sigma_m = _largest_sigma_m(belief, pieces)
        floppiness = max(sigma_m / _STIFF_SIGMA_M, 1.0)
        if sigma_m > _FLOPPY_SIGMA_M:
            self._promote_where_floppy(belief)
        self._checked = {piece: self._check(piece, belief, floppiness) for piece in pieces}
        revisions = [revision for _, revision in self._checked.values()] + self._pull_revisions(belief)
        for revision in self._worth_sending([r for r in revisions if r.change], belief):
            self._revisions[revision.name] += 1
            revision.publish()
        for piece, tracks in cleared.items():
            for track in tracks:
                self._chances[int(track.seqs[0])].append(self._ledger.heard)
            self._tiler.clear(piece, tracks)

    def _confirmed(self, piece: Piece, belief: Belief) -> list[HeldTrack]:
        """The held tracks that the map agrees with. One that clashed again waits for news first."""
        group, anchor, confirmed = self._group, piece.outline.anchor, []
        for track in self._tiler.held(piece):
            if belief.frame_of(track.landmark) != belief.frame_of(anchor):
                continue
            pose, point = belief.poses([anchor])[0], belief.landmarks([track.landmark])[0]
            residual, *slopes = group.point_residual(pose, point, track.point)
            chances = self._chances.get(int(track.seqs[0]), ())
            if (
                np.abs(residual).max() > _MAX_DRIFT_M
                or self._ledger.heard in chances
                or len(chances) == _MAX_CHANCES
            ):
                continue
            slope = np.hstack(slopes)
            spread = slope @ belief.covariance([anchor, track.landmark]) @ slope.T
            spread += (track.variance + 1e-4 * track.point @ track.point) * np.eye(group.dim)
            if residual @ np.linalg.solve(spread, residual) < _TRACK_GATE * belief.noise_scale**2:
                confirmed.append(track)
        return confirmed

    def _check(self, piece: Piece, belief: Belief, floppiness: float) -> tuple[Shape, _Revision]:
        shape = piece.outline.believed(self._group, belief)[1]
        checked_at, revision = self._checked.get(piece) or (self._tiler.stated_shape(piece), None)
        if revision and np.abs(checked_at.offset(self._group, shape)).max() < _STILL_M / floppiness:
            return checked_at, revision
        stated = self._tiler.stated_shape(piece)
        stride = _Stride(stated.offset(self._group, shape), self._ledger.measurements)
        stride = stride.after(self._strides.get(piece.name))
        bits = min(_REVISED_BITS + round(np.log2(floppiness)), _MOST_BITS)
        body = self._tiler.relinearised(piece, stated.towards(self._group, shape, stride.share), bits)
        return shape, self._revision(piece.record, body, partial(self._revise, piece, body, stride), belief)

    def _revise(self, piece: Piece, body: bytes, stride: _Stride) -> None:
        self._strides[piece.name] = stride
        self._tiler.replace(piece, body)

    def _promote_where_floppy(self, belief: Belief) -> None:
        for stretch in {run.stretch for run in self._edges.runs if run.accepted}:
            ends = [(self._ledger.robot, stretch.anchor), (self._ledger.robot, stretch.last)]
            frames = set(map(belief.frame_of, ends))
            if len(frames) == 1 and None not in frames and _swing_m(self._group, belief, ends) > _MAX_SWING_M:
                for pulled in [m for run in self._edges.runs if run.stretch is stretch for m in run.accepted]:
                    self._edges.promote(pulled)

    def _pull_revisions(self, belief: Belief) -> list[_Revision]:
        pulls, revisions = self._puller.reconsider(belief), []
        for run in self._edges.runs:
            if (
                run.accepted
                and (old := self._edges.current(run))
                and (at := self._edges.believed(run, belief))
            ):
                landmarks, gradients = map(np.array, zip(*(pulls[m] for m in run.accepted), strict=True))
                body = self._edges.body(run, landmarks, gradients, at.anchor)
                revisions.append(self._revision(old, body, partial(self._edges.publish, run, body), belief))
        return revisions

    def _revision(self, old: Record, body: bytes, publish: Callable[[], None], belief: Belief) -> _Revision:
        before = self._own.content(old).claim
        after = self._ledger.decode(self._own.record(subject_of(old.topic), old.first, old.last, body)).claim
        assert before and after
        if body == old.body:
            return _Revision(before.name, before.factors[0].anchor, {}, publish)
        change = _gradient(self._group, after, belief)
        for key, slope in _gradient(self._group, before, belief).items():
            change[key] = change.get(key, 0.0) - slope
        return _Revision(before.name, before.factors[0].anchor, change, publish)

    @property
    def _share_m(self) -> float:
        return min(max(_FLEET_BUDGET_M / max(len(self._ledger.owners), 1) ** 0.5, _MIN_SHARE_M), _MAX_SHARE_M)

    def _worth_sending(self, revisions: list[_Revision], belief: Belief) -> list[_Revision]:
        """None, if together they are within this robot's share; else enough to get well under it."""
        share_m = self._share_m
        if self._shift_m(revisions, belief) < share_m:
            return []
        ranked = sorted(revisions, key=lambda revision: -self._shift_m([revision], belief))
        count = 1
        while self._shift_m(ranked[count:], belief) > share_m / 2:
            count += (count + 1) // 2
        return ranked[:count]

    def _shift_m(self, revisions: Iterable[_Revision], belief: Belief) -> float:
        totals: defaultdict[PoseKey | None, Gradient] = defaultdict(dict)
        for revision in revisions:
            turn = self._group.rotation(belief.poses([revision.anchor])[0])
            weight = 0.5 ** max(
                0, self._revisions[revision.name] - _MANY_REVISIONS
            )  # So that it always ends.
            total = totals[belief.frame_of(revision.anchor)]
            for key, slope in revision.change.items():
                total[key] = total.get(key, 0.0) + weight * (
                    slope if isinstance(key, tuple) else turn @ slope
                )
        shifts_m = (
            belief.shift(list(total), np.concatenate(list(total.values())), self._share_m / _SHARE_RAD)
            for total in totals.values()
        )
        return max(shifts_m, default=0.0)


def _largest_sigma_m(belief: Belief, pieces: list[Piece]) -> float:
    """Of the landmarks, and of the ends of the robot's own path."""
    variances = [
        belief.map().covariances,
        *(belief.covariance([p.outline.end]) for p in pieces[:1] + pieces[-1:]),
    ]
    return float(np.sqrt(max(part.max(initial=0.0) for part in variances)))


def _swing_m(group: Group, belief: Belief, ends: list[PoseKey]) -> float:
    """How far the map moves when the path between two poses bends by one sigma."""
    first, last = belief.poses(ends)
    turns = np.hstack(group.pose_residual(first, last, group.between(first, last))[1:])[group.dim :]
    covariance = belief.covariance(ends)
    return max(belief.shift(ends, turn / np.sqrt(abs(turn @ covariance @ turn) + 1e-30)) for turn in turns)


def _gradient(group: Group, claim: Claim, belief: Belief) -> Gradient:
    """The slope of a claim's cost at the belief, with landmarks along the axes of its first anchor."""
    axes = group.rotation(belief.poses([claim.factors[0].anchor])[0])
    frame, gradient = belief.frame_of(claim.factors[0].anchor), Gradient()
    for factor in claim.factors:
        poses = belief.poses([factor.anchor, *factor.poses])
        parts = [
            group.point_residual(poses[0], belief.landmarks(factor.landmarks, frame), factor.landmark_values)
        ]
        if factor.poses:
            parts.insert(0, group.pose_residual(poses[0], poses[1:], factor.pose_values))
        offsets = np.concatenate([part[0].ravel() for part in parts])
        slope = factor.root.T @ (factor.root @ offsets - factor.target)
        slope = slope if factor.pull is None else slope + factor.pull
        for_anchor = np.concatenate([part[1].reshape(-1, group.dof) for part in parts])
        at = group.dof * len(factor.poses)
        on_landmarks = slope[at:].reshape(-1, group.dim) @ group.rotation(poses[0]).T @ axes
        on_poses = [parts[0][2][0].T @ slope[:at]] if factor.poses else []
        keys: list[Key] = [factor.anchor, *factor.poses, *factor.landmarks]
        for key, part in zip(keys, [for_anchor.T @ slope, *on_poses, *on_landmarks], strict=True):
            gradient[key] = gradient.get(key, 0.0) + part
    return gradient
