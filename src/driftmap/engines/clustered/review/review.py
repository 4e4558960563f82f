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

from driftmap.engines.clustered.closures.recheck import Recheck
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.path.fit import Shape
from driftmap.engines.clustered.path.piece import HeldTrack, Piece
from driftmap.engines.clustered.path.tiler import Tiler
from driftmap.engines.clustered.review.measures import (
    Gradient,
    gradient_of,
    in_one_frame,
    keys_of,
    largest_sigma_m,
    swing_m,
)
from driftmap.engines.clustered.wire.contents import name_of, subject_of
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Kind, PoseKey
from driftmap.model.arrays import Floats
from driftmap.model.messages import Record

# Robots' errors are independent and add in quadrature, and only so many of them bear on any one place.
_FLEET_BUDGET_M, _MAX_SHARE_M, _MIN_SHARE_M = 0.004, 0.0015, 0.0006
_SHARE_RAD = 0.00015  # Of the 1 mrad. Where landmarks are close to the path, this binds first.
# A shape that has moved less keeps its last revision. What a move costs goes with the map's largest sigma.
_STILL_M2, _MAX_STILL_M = 0.0006, 0.05
_TIGHT_SIGMA_M, _STIFF_SIGMA_M = 0.05, 0.5  # In a tighter map, no piece's rounding can matter.
_UNCHECKED_SHARE = 0.06  # Of the robot's share.
_ROUNDING_SIGMAS = 0.3  # A piece at its stated shape is about as wrong as one that far from it.
_SLIGHT_SIGMAS = 0.05
_USUAL_OFFSET_M, _USUAL_OFFSET_RAD = 0.15, 0.02  # Of a piece's own shape from the map's.
_ERROR_PER_SWING = 0.07  # A piece is typically 1% of its swing wrong, and seldom 3%.
_NEW_STRETCHES = 8
_KEPT_REVISIONS = 96  # New evidence only lessens a record's hold on the map, so older ones are forgotten.
_REVISED_BITS, _MOST_BITS = 9, 16
# The pulls on a stretch bend it wrongly by about 0.3% of its sigma, which no revision can mend. So they are
# promoted where one sigma of bend swings the map further than this, which takes a floppy map.
_MAX_SWING_M, _FLOPPY_SIGMA_M = 0.25, 2.0
_TRACK_GATE, _MAX_DRIFT_M, _MAX_CHANCES = 25.0, 50.0, 10
_SWING = 0.4  # An offset that comes back this far, in the opposite direction, is an overshoot.
_MIN_STRIDE, _MANY_REVISIONS = 0.2, 30


@dataclass(frozen=True)
class _Revision:
    """A record's replacement."""

    old: Record
    anchor: PoseKey
    change: Gradient  # With landmarks along the anchor's axes, so that it outlasts a turn of the frame.
    root: Floats  # Of the old record's first factor.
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
    def __init__(self, ledger: Ledger, own: OwnRecords, tiler: Tiler, pulls: Recheck) -> None:
        self._ledger, self._own, self._tiler, self._pulls = ledger, own, tiler, pulls
        self._group = ledger.group
        self._checked: dict[Piece, Shape] = {}  # Where each was last checked, or else linearised.
        self._unsent: dict[Record, _Revision] = {}  # Oldest first.
        self._evidence = 0
        self.has_revised = False  # In the last run.
        self._strides: dict[tuple[int, ...], _Stride] = {}
        self._revisions: Counter[tuple[int, ...]] = Counter()
        self._chances: defaultdict[int, list[int]] = defaultdict(list)  # By a track's first seq.

    def run(self, belief: Belief, paused: bool, inherited: int) -> None:
        """The belief must hold the robot's present pieces. An earlier life checked `inherited` stretches."""
        out = {claim.name for claim in belief.clashes}
        pieces = [piece for piece in self._tiler.all_pieces() if not out or piece.name not in out]
        cleared = {p: tracks for p in pieces if len(p.rejected) and (tracks := self._confirmed(p, belief))}
        pieces = [p for p in pieces if not p.bare and p not in cleared]
        sigma_m = largest_sigma_m(belief, pieces)
        if sigma_m > _FLOPPY_SIGMA_M:
            self._promote_where_floppy(belief)
        # Once measurements have stopped, every revision delays the whole fleet.
        share_m = _MAX_SHARE_M if paused else self._share_m
        # Only the first review takes the earlier life's word. A piece that is cut later is new.
        inherited = inherited if sigma_m < _STIFF_SIGMA_M and not self._evidence else 0
        self._forget(belief)
        moved = self._moved(pieces, belief, sigma_m, inherited)
        moved = self._worth_checking(self._with_leverage(moved, belief, share_m, paused), belief, share_m)
        for piece, shape in moved.items():
            self._check(piece, shape, belief, max(sigma_m / _STIFF_SIGMA_M, 1.0))
        for draft in self._pulls.drafts(belief, {piece.stretch.number for piece in moved}, paused):
            self._compare(*draft, belief)
        revisions = self._worth_sending(
            [r for r in self._unsent.values() if self._is_live(r.old)], belief, share_m
        )
        self.has_revised = bool(revisions)
        for revision in revisions:
            self._revisions[name_of(revision.old)] += 1
            revision.publish()
        for piece, tracks in cleared.items():
            for track in tracks:
                self._chances[int(track.seqs[0])].append(self._ledger.heard)
            self._tiler.clear(piece, tracks)

    def _forget(self, belief: Belief) -> None:
        kept = [
            r for r in self._unsent.values() if self._is_live(r.old) and all(map(belief.frame_of, r.change))
        ]
        if self._evidence != self._ledger.measurements:
            self._evidence, kept = self._ledger.measurements, kept[-_KEPT_REVISIONS:]
        self._unsent = {revision.old: revision for revision in kept}

    def _is_live(self, record: Record) -> bool:
        return self._own.overlapping(subject_of(record.topic), record.first, record.last) == [record]

    def _moved(
        self, pieces: list[Piece], belief: Belief, sigma_m: float, inherited: int
    ) -> dict[Piece, Shape]:
        """The pieces that are worth checking, and their shapes. One that has never moved is still rounded."""
        known, still_m = self._checked, min(_STILL_M2 / max(sigma_m, 1e-9), _MAX_STILL_M)
        new = [piece for piece in pieces if piece not in known]
        self._checked = {piece: known.get(piece) or self._tiler.stated_shape(piece) for piece in pieces}
        moves_m = dict(zip(pieces, self._moves_m(pieces, belief), strict=True))
        for piece in new:
            if piece.stretch.number < inherited and moves_m[piece] < _USUAL_OFFSET_M:
                self._checked[piece], moves_m[piece] = piece.outline.believed(self._group, belief)[1], 0.0
            elif sigma_m > _TIGHT_SIGMA_M:
                moves_m[piece] = np.inf
        # A hinge is reported in one frame only, so a piece in the other has to be asked about by itself.
        shapes = {p: p.outline.believed(self._group, belief)[1] for p in pieces if moves_m[p] > still_m}
        again_m = {
            p: np.abs(self._checked[p].offset(self._group, shape)).max() for p, shape in shapes.items()
        }
        return {p: shape for p, shape in shapes.items() if moves_m[p] == np.inf or again_m[p] > still_m}

    def _with_leverage(
        self, moved: dict[Piece, Shape], belief: Belief, share_m: float, paused: bool
    ) -> dict[Piece, Shape]:
        """Less the pieces that the map holds too well for them to matter, which one solve each can tell.

        A path that goes on may yet come to hang from its newest pieces, so those are spared only at a pause.
        """
        newest, kept = len(self._tiler.path.stretches) - _NEW_STRETCHES, {}
        # Many short pieces of one stretch are wrong together, and more so with noisy data.
        pieces_a_stretch = len(self._checked) / max(len(self._tiler.path.stretches), 1)
        most_swing_m = share_m / (_ERROR_PER_SWING * max(pieces_a_stretch / 2, 1.0) * belief.noise_scale)
        for piece, shape in moved.items():
            is_new = piece.stretch.number >= newest
            offset = np.abs(self._tiler.stated_shape(piece).offset(self._group, shape))
            if (
                piece.record in self._unsent
                or (is_new and not paused)
                or offset.max() > _USUAL_OFFSET_M
                or offset[self._group.dim : self._group.dof].max() > _USUAL_OFFSET_RAD
                or swing_m(self._group, belief, [piece.outline.anchor, piece.outline.end]) > most_swing_m
            ):
                kept[piece] = shape
            elif is_new:
                del self._checked[piece]
            else:
                self._checked[piece] = shape
        return kept

    def _worth_checking(
        self, moved: dict[Piece, Shape], belief: Belief, share_m: float
    ) -> dict[Piece, Shape]:
        """A piece's error goes with its offset, so the last check tells what a further move can cost."""
        guesses = []
        for piece, shape in moved.items():
            if known := self._unsent.get(piece.record):
                checked, size = self._checked[piece], known.root.shape[1]
                offsets = [
                    checked.offset(self._group, other) for other in (shape, self._tiler.stated_shape(piece))
                ]
                move, offset = np.linalg.norm(known.root @ np.column_stack(offsets)[-size:], axis=0)
                ends = [piece.outline.anchor, piece.outline.end]
                if (
                    move > _SLIGHT_SIGMAS
                    and move * swing_m(self._group, belief, ends) > share_m / _ERROR_PER_SWING
                ):
                    continue  # Its last error may have been small by chance.
                scale = move / (offset + _ROUNDING_SIGMAS)
                guesses.append(
                    replace(known, change={key: scale * part for key, part in known.change.items()})
                )
        spared = {guess.old for guess in guesses} - {
            guess.old for guess in self._worth_sending(guesses, belief, share_m * _UNCHECKED_SHARE)
        }
        return {piece: shape for piece, shape in moved.items() if piece.record not in spared}

    def _moves_m(self, pieces: list[Piece], belief: Belief) -> list[float]:
        if not pieces:
            return []
        group, outlines, shapes = self._group, [piece.outline for piece in pieces], self._checked.values()
        anchors, ends = belief.poses([o.anchor for o in outlines]), belief.poses([o.end for o in outlines])
        offsets = group.difference(np.array([shape.end for shape in shapes]), group.between(anchors, ends))
        moves_m = np.abs(offsets).max(axis=1)
        of_piece = np.arange(len(pieces)).repeat([len(outline.landmarks) for outline in outlines])
        points = belief.landmarks([landmark for outline in outlines for landmark in outline.landmarks])
        offsets = group.to_local(anchors[of_piece], points) - np.concatenate([s.points for s in shapes])
        np.maximum.at(moves_m, of_piece, np.abs(offsets).max(axis=1, initial=0.0))
        return moves_m.tolist()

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

    def _check(self, piece: Piece, shape: Shape, belief: Belief, floppiness: float) -> None:
        self._checked[piece], stated = shape, self._tiler.stated_shape(piece)
        stride = _Stride(stated.offset(self._group, shape), self._ledger.measurements)
        stride = stride.after(self._strides.get(piece.name))
        bits = min(_REVISED_BITS + round(np.log2(floppiness)), _MOST_BITS)
        body = self._tiler.relinearised(piece, stated.towards(self._group, shape, stride.share), bits)
        self._compare(piece.record, body, partial(self._revise, piece, body, stride), belief)

    def _revise(self, piece: Piece, body: bytes, stride: _Stride) -> None:
        self._strides[piece.name] = stride
        self._tiler.replace(piece, body)

    def _promote_where_floppy(self, belief: Belief) -> None:
        for stretch in (self._tiler.path.stretches[number] for number in self._pulls.pulling()):
            ends = [(self._ledger.robot, stretch.anchor), (self._ledger.robot, stretch.last)]
            if in_one_frame(belief, ends) and swing_m(self._group, belief, ends) > _MAX_SWING_M:
                self._pulls.promote_all(stretch.number)

    def _compare(self, old: Record, body: bytes, publish: Callable[[], None], belief: Belief) -> None:
        self._unsent.pop(old, None)
        if body == old.body:
            return
        before = self._own.content(old).claim
        after = self._ledger.decode(self._own.record(subject_of(old.topic), old.first, old.last, body)).claim
        assert before and after
        if before.kind == Kind.PULL and not in_one_frame(belief, keys_of(before)):
            publish()  # It is from an earlier life, and leans on something that has gone.
            return
        change = gradient_of(self._group, after, belief)
        for key, slope in gradient_of(self._group, before, belief).items():
            change[key] = change.get(key, 0.0) - slope
        self._unsent[old] = _Revision(old, before.factors[0].anchor, change, before.factors[0].root, publish)

    @property
    def _share_m(self) -> float:
        return min(max(_FLEET_BUDGET_M / max(len(self._ledger.owners), 1) ** 0.5, _MIN_SHARE_M), _MAX_SHARE_M)

    def _worth_sending(self, revisions: list[_Revision], belief: Belief, share_m: float) -> list[_Revision]:
        """None, if together they are within this robot's share; else enough to get well under it."""
        shift_m = partial(self._shift_m, belief=belief, lever_m=self._share_m / _SHARE_RAD)
        if shift_m(revisions) < share_m:
            return []
        ranked = sorted(revisions, key=lambda revision: -shift_m([revision]))
        count = 1
        while shift_m(ranked[count:]) > share_m / 2:
            count += (count + 1) // 2
        return ranked[:count]

    def _shift_m(self, revisions: Iterable[_Revision], belief: Belief, lever_m: float) -> float:
        totals: defaultdict[PoseKey | None, Gradient] = defaultdict(dict)
        for revision in revisions:
            turn = self._group.rotation(belief.poses([revision.anchor])[0])
            # So that it always ends.
            weight = 0.5 ** max(0, self._revisions[name_of(revision.old)] - _MANY_REVISIONS)
            total = totals[belief.frame_of(revision.anchor)]
            for key, slope in revision.change.items():
                total[key] = total.get(key, 0.0) + weight * (
                    slope if isinstance(key, tuple) else turn @ slope
                )
        shifts_m = (
            belief.shift(list(total), np.concatenate(list(total.values())), lever_m)
            for total in totals.values()
        )
        return max(shifts_m, default=0.0)
