"""Keeps the robot's own path covered by pieces that are up to date, each measurement in exactly one."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np

from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.path import drafting, foresight, samples, screening
from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.cuts import natural_cuts
from driftmap.engines.clustered.path.fit import Fit, Shape
from driftmap.engines.clustered.path.memo import Memos
from driftmap.engines.clustered.path.piece import HeldTrack, Outline, Piece, held_tracks, last_unswayed
from driftmap.engines.clustered.path.store import Path, Stretch
from driftmap.engines.clustered.wire import pieces
from driftmap.engines.clustered.wire.contents import Subject
from driftmap.graph.belief import Belief
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP
from driftmap.model.messages import Record

_NO_SEQS = np.empty(0, dtype=np.int64)


@dataclass(slots=True)
class _Tiling:
    pieces: list[Piece] = field(default_factory=list)
    version: int = -1  # Of the stretch.
    typical_track: int = 0
    is_noted: bool = False


class Tiler:
    def __init__(
        self,
        path: Path,
        ledger: Ledger,
        own: OwnRecords,
        last_belief: Callable[[], Belief | None],
        notes: Mapping[bytes, bytes],
    ) -> None:
        """`last_belief` gives the last one that was worked out, however old."""
        self.path, self.group = path, path.group
        self.unsent: set[Stretch] = set()
        self.blocked: set[Stretch] = set()  # Waiting to be fed again, with a cut to make.
        self._given_up: dict[Stretch, int] = {}
        self._ledger, self._own, self._last_belief = ledger, own, last_belief
        self._memos = Memos(path, notes)
        self._tilings: defaultdict[Stretch, _Tiling] = defaultdict(_Tiling)
        self._remnants: dict[Stretch, list[Piece]] = {}
        self._pins_seen = 0
        self._stale: set[Stretch] = set()
        self._banned: defaultdict[Stretch, set[int]] = defaultdict(set)

    def take_note(self) -> None:
        """Note the stretches that have new measurements or newly promoted poses."""
        history = self._ledger.pins.history
        if not self.path.changed and self._pins_seen == len(history):
            return
        pinned = {self.path.stretch_of(pose) for pose in history[self._pins_seen :]}
        self.disturb(self.path.changed | {stretch for stretch in pinned if stretch})
        self.path.changed.clear()
        self._pins_seen = len(history)

    def disturb(self, stretches: set[Stretch]) -> None:
        self._stale |= stretches
        self.unsent |= stretches

    def stop_waiting(self) -> None:
        """Replace what peers hold of the blocked stretches by what is on this disk."""
        blocked, self.blocked = self.blocked, set()
        self._given_up.update({stretch: stretch.version for stretch in blocked})
        self.disturb(blocked)

    def pieces(self, stretch: Stretch) -> list[Piece]:
        """The stretch's pieces, drafted anew if need be."""
        self.take_note()
        tiling = self._tilings[stretch]
        if stretch in self._stale:
            self._stale.discard(stretch)
            retiled = self._retile(stretch)
            tiling.is_noted &= retiled == tiling.pieces
            tiling.pieces, tiling.version = retiled, stretch.version
        return tiling.pieces

    def remnants(self, stretch: Stretch) -> list[Piece]:
        """As of the last call of `pieces`."""
        return self._remnants.get(stretch, [])

    def all_pieces(self) -> list[Piece]:
        self.draft_all()
        return [piece for stretch in self.path.stretches for piece in self._tilings[stretch].pieces]

    def draft_all(self) -> None:
        self.take_note()
        for stretch in sorted(self._stale, key=lambda stretch: stretch.number):
            self.pieces(stretch)

    def release(self, stretch: Stretch) -> None:
        """Publish a stretch's pieces together, so that peers see no gap in it."""
        current, tiling = self.pieces(stretch), self._tilings[stretch]
        if not tiling.is_noted:
            for piece in current:
                if not piece.bare:
                    self.samples(piece)
            self._memos.write(stretch, current)
            tiling.is_noted = True
        self.unsent.discard(stretch)
        self._own.release(Subject.PIECES, stretch.anchor + (not stretch.opens), stretch.last)

    def take_notes(self) -> dict[bytes, bytes | None]:
        notes, self._memos.notes = self._memos.notes, {}
        return notes

    def rejected(self, stretch: Stretch) -> Ints:
        return np.concatenate([_NO_SEQS, *(p.rejected for p in self.pieces(stretch))])

    def raw(self, piece: Piece) -> Chain:
        return self.path.chain(piece.stretch).part(piece.first, piece.last)

    def fit(self, piece: Piece) -> Fit:
        return Fit(self.raw(piece).without(piece.rejected))

    def stated_shape(self, piece: Piece) -> Shape:
        if piece.samples is None:
            return pieces.stated_shape(self.group, piece.record)
        shapes = samples.shapes_in(self.group, len(piece.outline.landmarks), [piece.samples])
        return Shape(shapes.end[0], shapes.points[0])

    def samples(self, piece: Piece) -> samples.Blob:
        """The poses that a snapshot reports."""
        if piece.samples is None:
            self._look_inside(piece, self.fit(piece), self.stated_shape(piece))
        assert piece.samples
        return piece.samples

    def inside(self, piece: Piece, ids: Ints, shape: Shape | None = None) -> bytes:
        """Any of its poses, packed as samples are, about that shape or else the stated one."""
        fit = self.fit(piece)
        about = piece.settled(fit, shape or self.stated_shape(piece))
        return samples.packed(self.group, *about, np.searchsorted(fit.chain.poses, ids), ids)

    def held(self, piece: Piece) -> list[HeldTrack]:
        if piece.held is None and len(piece.rejected):
            self._look_inside(piece, self.fit(piece), self.stated_shape(piece))
        return piece.held or []

    def relinearised(self, piece: Piece, shape: Shape, bits: int) -> bytes:
        """The body that the piece would have about that shape."""
        raw, fit = self.raw(piece), self.fit(piece)
        return drafting.body_of(self.path, piece.stretch, raw, piece.rejected, fit, shape, bits)

    def replace(self, piece: Piece, body: bytes) -> None:
        self._own.draft(Subject.PIECES, piece.record.first, piece.record.last, body)
        self.disturb({piece.stretch})

    def ban(self, piece: Piece, landmarks: tuple[int, ...]) -> None:
        """Reject the piece's sightings of landmarks that the map puts elsewhere."""
        self._banned[piece.stretch].update(landmarks)
        seen = self.raw(piece).sightings
        self._rejudge(piece, np.union1d(piece.rejected, seen.seqs[np.isin(seen.landmarks, landmarks)]))

    def clear(self, piece: Piece, tracks: list[HeldTrack]) -> None:
        """Take back sightings that the map has come to agree with."""
        self._banned[piece.stretch].difference_update(track.landmark for track in tracks)
        self._rejudge(piece, np.setdiff1d(piece.rejected, np.concatenate([track.seqs for track in tracks])))

    def _rejudge(self, piece: Piece, rejected: Ints) -> None:
        raw = self.raw(piece)
        rejected, fit = drafting.screened(raw, rejected)
        self.replace(piece, drafting.body_of(self.path, piece.stretch, raw, rejected, fit, fit.shape))

    def _retile(self, stretch: Stretch) -> list[Piece]:
        good, ahead = self._matched(stretch)
        poses = self.path.poses(stretch)
        pins = self._ledger.pins.poses
        pinned = np.array([i for i, pose in enumerate(poses.tolist()) if pose in pins], dtype=np.int64)
        self._remnants.pop(stretch, None)
        if ahead:
            # Peers hold more of this stretch than a lost disk has been given again. That stands, unless the
            # rest never comes and a closure needs a cut in the part that we have.
            free = int(np.searchsorted(poses, ahead[0].first)) - 1
            needed = pinned[pinned > max(free, 0)].size
            if not needed or self._given_up.get(stretch) != stretch.version:
                self.blocked.update([stretch] if needed else [])
                self._remnants[stretch] = [p for record in ahead if (p := self._remnant(stretch, record))]
                return list(self._mended(stretch, good, pinned, free))
        end = len(poses) - 1
        starts = {piece.first for piece in good} | {end, *pinned.tolist()}
        # A piece that nothing follows ended only where the measurements then did.
        whole = [piece for piece in good if piece.last in starts]
        if not whole and not end:
            return list(self._fill(stretch, 0, 0, pinned))
        return list(self._mended(stretch, whole, pinned, end))

    def _matched(self, stretch: Stretch) -> tuple[list[Piece], list[Record]]:
        """The live records that match the stretch, and those that were made from more of the log."""
        own, tiling, last_seq = self._own, self._tilings[stretch], self.path.last_seq
        records = own.overlapping(Subject.PIECES, stretch.anchor + (not stretch.opens), stretch.last)
        if tiling.version < 0 and (recalled := self._memos.recall(stretch, records)):
            tiling.pieces = [Memos.restore(self._piece(stretch, e.first, e.last, r), e) for r, e in recalled]
            tiling.version, tiling.is_noted = stretch.version, len(recalled) == len(records)
        known = {piece.record: piece for piece in tiling.pieces if tiling.version == stretch.version}
        found = {record: known.get(record) or self._adopt(stretch, record) for record in records}
        others = [record for record, piece in found.items() if not piece]
        last_pose = self.path.stretches[-1].last
        if others and own.overlapping(Subject.PIECES, last_pose + 1):
            chain = self.path.chain(stretch)
            if any(drafting.contradicts(chain, record, own.content(record), last_seq) for record in others):
                own.disown(last_pose, last_seq, others)
                others = []
        ahead = [record for record in others if own.content(record).covered.max(initial=-1) > last_seq]
        return [piece for piece in found.values() if piece], ahead

    def _mended(self, stretch: Stretch, good: list[Piece], pinned: Ints, end: int) -> Iterator[Piece]:
        """The same pieces, cut at promoted poses, with the gaps between them and up to `end` filled."""
        at = 0
        for piece in good:
            if at < piece.first:
                yield from self._fill(stretch, at, piece.first, pinned)
            yield from self._split(piece, pinned)
            at = piece.last
        if at < end:
            yield from self._fill(stretch, at, end, pinned)

    def _adopt(self, stretch: Stretch, record: Record) -> Piece | None:
        places = drafting.places_of(stretch, self.path.chain(stretch), record, self._own.content(record))
        return places and self._piece(stretch, *places, record)

    def _remnant(self, stretch: Stretch, record: Record) -> Piece | None:
        chain = self.path.chain(stretch)
        places = drafting.shared_part(chain, record, self._own.content(record))
        if not places or places[0] == places[1] or chain.poses[places[1]] == record.last:
            return None
        piece = self._piece(stretch, *places, record)
        whole, fit = piece.outline, self.fit(piece)
        piece.outline = Outline(whole.anchor, whole.anchor, tuple(fit.landmarks.tolist()))
        piece.last_pose = int(fit.chain.poses[last_unswayed(fit)])
        return piece if set(piece.outline.landmarks) <= set(whole.landmarks) else None

    def _piece(self, stretch: Stretch, first: int, last: int, record: Record) -> Piece:
        content = self._own.content(record)
        assert content.claim
        factor = content.claim.factors[0]
        outline = Outline(factor.anchor, (record.owner, record.last), factor.landmarks)
        bare = last - first <= 1 and not factor.landmarks
        rejected = content.rejected if len(content.rejected) else _NO_SEQS
        return Piece(stretch, first, last, record, outline, rejected, bare, record.last)

    def _fill(self, stretch: Stretch, first: int, last: int, pinned: Ints) -> Iterator[Piece]:
        """New pieces for places `first..last`."""
        chain = self.path.chain(stretch)
        enough, suspects = self._suspects(stretch, chain)
        for start, stop in pairwise(first + cut for cut in natural_cuts(chain.part(first, last), enough)):
            raw = chain.part(start, stop)
            rejected, fit = drafting.screened(raw, _among(suspects, raw))
            anchor = int(raw.poses[0])
            before = [r for r in self._own.overlapping(Subject.PIECES, anchor, anchor) if r.last == anchor]
            aim = foresight.foreseen(
                fit, before[0] if before and not raw.opens else None, self._last_belief()
            )
            yield from self._cut(stretch, start, raw, rejected, fit, aim, pinned)

    def _suspects(self, stretch: Stretch, chain: Chain) -> tuple[int, Ints]:
        tiling, before = self._tilings[stretch], _Tiling()
        if not stretch.opens:
            before = self._tilings[self.path.stretches[stretch.number - 1]]
        tiling.typical_track = screening.typical_track(chain)
        enough, seen = screening.long_track(max(tiling.typical_track, before.typical_track)), chain.sightings
        in_view, own = ({i for piece in t.pieces for i in piece.outline.landmarks} for t in (before, tiling))
        strays = screening.stray_sightings(
            chain, enough, in_view, lambda i: i not in own and self._is_mapped(i)
        )
        if banned := self._banned.get(stretch):
            strays = np.union1d(seen.seqs[np.isin(seen.landmarks, list(banned))], strays)
        return enough, strays

    def _is_mapped(self, landmark: int) -> bool:
        return (belief := self._last_belief()) is not None and belief.frame_of(landmark) is not None

    def _split(self, piece: Piece, pinned: Ints) -> list[Piece]:
        if not len(pinned) or not ((piece.first < pinned) & (pinned < piece.last)).any():
            return [piece]
        fit, aim = self.fit(piece), (self.stated_shape(piece), drafting.FIRST_BITS)
        return list(self._cut(piece.stretch, piece.first, self.raw(piece), piece.rejected, fit, aim, pinned))

    def _cut(
        self,
        stretch: Stretch,
        first: int,
        raw: Chain,
        rejected: Ints,
        fit: Fit,
        aim: tuple[Shape, int],
        pinned: Ints,
    ) -> Iterator[Piece]:
        """Draft a fitted chain, cut at each promoted pose. `aim` is the shape and the bits."""
        last = len(raw.poses) - 1
        inside = [place for place in (pinned - first).tolist() if 0 < place < last]
        shape, bits = aim
        if inside:
            fit.settle_at(shape)
        for start, stop in pairwise([0, *inside, last]):
            part = raw.part(start, stop)
            out = _among(rejected, part)
            guess = fit.part(start, stop, part.without(out)) if inside else fit
            body = drafting.body_of(
                self.path, stretch, part, out, guess, guess.shape if inside else shape, bits
            )
            same = [r for r in self._own.overlapping(Subject.PIECES, *part.span) if r.body == body]
            record = same[0] if same else self._own.draft(Subject.PIECES, *part.span, body)
            piece = self._piece(stretch, first + start, first + stop, record)
            if not piece.bare:
                self._look_inside(piece, guess, guess.settled_shape)
            yield piece

    def _look_inside(self, piece: Piece, fit: Fit, stated: Shape) -> None:
        chain, step = fit.chain, SNAPSHOT_POSE_STEP
        start = not chain.opens
        places = np.arange(
            start + -(piece.stretch.first_place + piece.first + start) % step, len(chain.poses), step
        )
        piece.samples = samples.packed(self.group, stated, fit.settle_at(stated), places, chain.poses[places])
        piece.held = held_tracks(self.raw(piece), piece.rejected, fit) if len(piece.rejected) else None


def _among(seqs: Ints, chain: Chain) -> Ints:
    return np.intersect1d(seqs, chain.sightings.seqs) if len(seqs) else seqs
