"""Keeps the robot's own path covered by pieces that are up to date, each measurement in exactly one."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from driftmap.engines.clustered.ledger import Ledger
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.path import screening
from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.cuts import natural_cuts
from driftmap.engines.clustered.path.fit import Fit, Shape
from driftmap.engines.clustered.path.piece import HeldTrack, Interior, Outline, held_tracks
from driftmap.engines.clustered.path.store import Path, Stretch
from driftmap.engines.clustered.wire import pieces
from driftmap.engines.clustered.wire.contents import Subject, name_of
from driftmap.graph.belief import Belief
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP
from driftmap.model.messages import Record
from driftmap.model.ranges import ranges_of

FIRST_BITS = 8  # How finely a piece is stated. A revision is finer, by as much as the map is floppy.


@dataclass(eq=False)
class Piece:
    """A live record of this robot's that matches the measurements on its disk."""

    stretch: Stretch
    first: int  # Places in the stretch.
    last: int
    record: Record
    outline: Outline
    rejected: Ints
    bare: bool  # A single step or pose, which can't be linearised wrongly.
    samples: Interior | None = None  # The poses that a snapshot reports.
    held: list[HeldTrack] | None = None

    @property
    def name(self) -> tuple[int, ...]:
        return name_of(self.record)

    def is_in(self, belief: Belief) -> bool:
        return all(claim.name != self.name for claim in belief.clashes)


class Tiler:
    def __init__(self, path: Path, ledger: Ledger, own: OwnRecords, mapped: Callable[[int], bool]) -> None:
        """`mapped` says whether a landmark is known to be in the map."""
        self.path, self.group = path, path.group
        self.unsent: set[Stretch] = set()
        self.blocked: set[Stretch] = set()  # Waiting to be fed again, with a cut to make.
        self._given_up: dict[Stretch, int] = {}
        self._ledger, self._own, self._mapped = ledger, own, mapped
        self._pieces: dict[Stretch, list[Piece]] = {}
        self._versions: dict[Stretch, int] = {}
        self._pins_seen = 0
        self._stale: set[Stretch] = set()
        self._tracks: dict[Stretch, int] = {}
        self._banned: defaultdict[Stretch, set[int]] = defaultdict(set)

    def take_note(self) -> None:
        """Note the stretches that have new measurements or newly promoted poses."""
        history = self._ledger.pins.history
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
        if stretch in self._stale:
            self._stale.discard(stretch)
            self._pieces[stretch] = self._retile(stretch)
            self._versions[stretch] = stretch.version
        return self._pieces[stretch]

    def all_pieces(self) -> list[Piece]:
        return [piece for stretch in self.path.stretches for piece in self.pieces(stretch)]

    def draft_all(self) -> None:
        self.take_note()
        for stretch in sorted(self._stale, key=lambda stretch: stretch.number):
            self.pieces(stretch)

    def release(self, stretch: Stretch) -> None:
        """Publish a stretch's pieces together, so that peers see no gap in it."""
        self.pieces(stretch)
        self.unsent.discard(stretch)
        self._own.release(Subject.PIECES, stretch.anchor + (not stretch.opens), stretch.last)

    def rejected(self, stretch: Stretch) -> Ints:
        return np.concatenate([np.empty(0, dtype=np.int64), *(p.rejected for p in self.pieces(stretch))])

    def kept(self, stretch: Stretch) -> Chain:
        """The stretch less its rejected sightings."""
        return self.path.chain(stretch).without(self.rejected(stretch))

    def raw(self, piece: Piece) -> Chain:
        return self.path.chain(piece.stretch).part(piece.first, piece.last)

    def fit(self, piece: Piece) -> Fit:
        return Fit(self.raw(piece).without(piece.rejected))

    def stated_shape(self, piece: Piece) -> Shape:
        return pieces.stated_shape(self.group, piece.record)

    def samples(self, piece: Piece) -> Interior:
        if piece.samples is None:
            self._look_inside(piece, self.fit(piece))
        assert piece.samples
        return piece.samples

    def held(self, piece: Piece) -> list[HeldTrack]:
        if piece.held is None and len(piece.rejected):
            self._look_inside(piece, self.fit(piece))
        return piece.held or []

    def relinearised(self, piece: Piece, shape: Shape, bits: int) -> bytes:
        """The body that the piece would have about that shape."""
        return self._encode(piece.stretch, self.raw(piece), piece.rejected, self.fit(piece), shape, bits)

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
        rejected, fit = _screened(raw, rejected)
        self.replace(piece, self._encode(piece.stretch, raw, rejected, fit, fit.shape, FIRST_BITS))

    def _retile(self, stretch: Stretch) -> list[Piece]:
        chain = self.path.chain(stretch)
        records = self._own.overlapping(Subject.PIECES, *chain.span)
        known = {
            p.record: p for p in self._pieces.get(stretch, ()) if self._versions[stretch] == stretch.version
        }
        good = [piece for r in records if (piece := known.get(r) or self._adopt(stretch, chain, r))]
        pinned = np.flatnonzero([pose in self._ledger.pins.stiffness for pose in chain.poses.tolist()])
        if ahead := [r for r in records if self._own.content(r).covered.max(initial=-1) > self.path.last_seq]:
            # Peers hold more of this stretch than a lost disk has been given again. That stands, unless the
            # rest never comes and a closure needs a cut in the part that we have.
            free = int(np.searchsorted(chain.poses, ahead[0].first)) - 1
            needed = pinned[pinned > max(free, 0)].size
            if not needed or self._given_up.get(stretch) != stretch.version:
                self.blocked.update([stretch] if needed else [])
                return list(self._mended(stretch, chain, good, pinned, free))
        end = len(chain.poses) - 1
        starts = {piece.first for piece in good} | {end, *pinned.tolist()}
        # A piece that nothing follows ended only where the measurements then did.
        whole = [piece for piece in good if piece.last in starts]
        if not whole and not end:
            return list(self._fill(stretch, chain, 0, 0, pinned))
        return list(self._mended(stretch, chain, whole, pinned, end))

    def _mended(
        self, stretch: Stretch, chain: Chain, good: list[Piece], pinned: Ints, end: int
    ) -> Iterator[Piece]:
        """The same pieces, cut at promoted poses, with the gaps between them and up to `end` filled."""
        at = 0
        for piece in good:
            if at < piece.first:
                yield from self._fill(stretch, chain, at, piece.first, pinned)
            yield from self._split(piece, pinned)
            at = piece.last
        if at < end:
            yield from self._fill(stretch, chain, at, end, pinned)

    def _adopt(self, stretch: Stretch, chain: Chain, record: Record) -> Piece | None:
        content = self._own.content(record)
        assert content.claim
        ends = [content.claim.factors[0].anchor[1], record.last]
        first, last = np.searchsorted(chain.poses, ends).tolist()
        if last == len(chain.poses) or chain.poses[[first, last]].tolist() != ends:
            return None
        part = chain.part(first, last)
        if first == last < len(chain.poses) - 1 or part.span != (record.first, record.last):
            return None
        same = part.checksum == content.checksum and np.array_equal(_covered(stretch, part), content.covered)
        return self._piece(stretch, first, last, record) if same else None

    def _piece(self, stretch: Stretch, first: int, last: int, record: Record) -> Piece:
        content = self._own.content(record)
        assert content.claim
        factor = content.claim.factors[0]
        outline = Outline(factor.anchor, (record.owner, record.last), factor.landmarks)
        bare = last - first <= 1 and not factor.landmarks
        return Piece(stretch, first, last, record, outline, content.rejected, bare)

    def _fill(self, stretch: Stretch, chain: Chain, first: int, last: int, pinned: Ints) -> Iterator[Piece]:
        """New pieces for places `first..last`."""
        enough, suspects = self._suspects(stretch, chain)
        for start, stop in pairwise(first + cut for cut in natural_cuts(chain.part(first, last), enough)):
            raw = chain.part(start, stop)
            rejected, fit = _screened(raw, np.intersect1d(suspects, raw.sightings.seqs))
            yield from self._cut(stretch, start, raw, rejected, fit, pinned)

    def _suspects(self, stretch: Stretch, chain: Chain) -> tuple[int, Ints]:
        typical = self._tracks[stretch] = screening.typical_track(chain)
        in_view: set[int] = set()
        if not stretch.opens:
            before = self.path.stretches[stretch.number - 1]
            typical = max(typical, self._tracks.get(before, 0))
            in_view = {landmark for p in self._pieces.get(before, ()) for landmark in p.outline.landmarks}
        enough, seen = screening.long_track(typical), chain.sightings
        banned = seen.seqs[np.isin(seen.landmarks, list(self._banned.get(stretch, ())))]
        own = {landmark for piece in self._pieces.get(stretch, ()) for landmark in piece.outline.landmarks}
        strays = screening.stray_sightings(chain, enough, in_view, lambda i: i not in own and self._mapped(i))
        return enough, np.union1d(banned, strays)

    def _split(self, piece: Piece, pinned: Ints) -> list[Piece]:
        if not ((piece.first < pinned) & (pinned < piece.last)).any():
            return [piece]
        fit = self.fit(piece)
        fit.settle_at(self.stated_shape(piece))
        return list(self._cut(piece.stretch, piece.first, self.raw(piece), piece.rejected, fit, pinned))

    def _cut(
        self, stretch: Stretch, first: int, raw: Chain, rejected: Ints, fit: Fit, pinned: Ints
    ) -> Iterator[Piece]:
        """Draft the pieces of a fitted chain, with a cut at each promoted pose."""
        last = len(raw.poses) - 1
        inside = [place for place in (pinned - first).tolist() if 0 < place < last]
        for start, stop in pairwise([0, *inside, last]):
            part = raw.part(start, stop)
            out = np.intersect1d(rejected, part.sightings.seqs) if len(rejected) else rejected
            guess = fit.part(start, stop, part.without(out)) if inside else fit
            body = self._encode(stretch, part, out, guess, guess.shape, FIRST_BITS)
            same = [r for r in self._own.overlapping(Subject.PIECES, *part.span) if r.body == body]
            record = same[0] if same else self._own.draft(Subject.PIECES, *part.span, body)
            piece = self._piece(stretch, first + start, first + stop, record)
            if not piece.bare:
                self._look_inside(piece, guess)
            yield piece

    def _encode(
        self, stretch: Stretch, raw: Chain, rejected: Ints, fit: Fit, shape: Shape, bits: int
    ) -> bytes:
        taken_s = self.path.taken_s(int(fit.chain.seqs.max(initial=stretch.first_seq)))
        label = pieces.Label(raw.opens, _covered(stretch, raw), rejected, taken_s, raw.checksum)
        if pieces.is_bare_step(fit.chain):
            return pieces.encode_step(label, fit.chain)
        stated = pieces.on_grid(self.group, shape, bits)
        fit.settle_at(stated, tolerance_m=0.01 * 2.0**-bits)
        return pieces.encode(label, fit.chain, stated, fit.triangle, stated.offset(self.group, shape), bits)

    def _look_inside(self, piece: Piece, fit: Fit) -> None:
        shape, chain = self.stated_shape(piece), fit.chain
        places = np.arange(not chain.opens, len(chain.poses))
        sampled = places[(piece.stretch.first_place + piece.first + places) % SNAPSHOT_POSE_STEP == 0]
        piece.samples = Interior.of(chain, shape, fit.settle_at(shape), chain.poses[sampled])
        piece.held = held_tracks(self.raw(piece), piece.rejected, fit) if len(piece.rejected) else []


def _covered(stretch: Stretch, raw: Chain) -> Ints:
    if raw.opens and stretch.start_seq is not None:
        return ranges_of(np.append(raw.seqs, stretch.start_seq))
    return ranges_of(raw.seqs)


def _screened(raw: Chain, suspects: Ints) -> tuple[Ints, Fit]:
    """The suspects and the outliers, and the chain's own best fit without them."""
    fit = Fit(raw.without(suspects))
    if not len(fit.landmarks):
        return suspects, fit
    outlying = fit.chain.sightings.seqs[screening.outlying_sightings(fit)]
    if len(outlying):
        fit = fit.part(0, len(raw.poses) - 1, fit.chain.without(outlying))
    fit.settle_alone(tolerance_m=1e-3)
    return np.union1d(suspects, outlying), fit
