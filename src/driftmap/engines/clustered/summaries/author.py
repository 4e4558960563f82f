"""Makes this robot's digest and head, and keeps the head true while its records change."""

import zlib
from collections.abc import Callable, Container, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field

import numpy as np

from driftmap.engines.clustered.ledger.pins import Pins
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.summaries.digest import Chain, Digest, Hold
from driftmap.engines.clustered.summaries.loose import Loose, difference
from driftmap.engines.clustered.wire import sums
from driftmap.engines.clustered.wire.contents import Content, Subject
from driftmap.engines.clustered.wire.integers import Writer
from driftmap.engines.clustered.wire.summaries import Head, Scope
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, Kind, PoseKey
from driftmap.model.arrays import Floats
from driftmap.model.messages import Record

Verdicts = tuple[bytes, bytes]  # The seqs that a pull covers, and rejects. A mere revision keeps them.
_MOST_PIECES = 200  # About an hour. The digest's algebra is dense.
_SPARE_PIECES = 1  # Others behind the robot in need may hold a little less than it does.


@dataclass
class Issue:
    """One digest, what it was made from, and the newest head."""

    scope: Scope
    data: bytes
    fineness: int
    pieces: Content  # What they cover.
    pulls: dict[Verdicts, Content]
    turns: dict[PoseKey, Floats]  # From each pose's axes to the digest's.
    # With their poses.
    holds: tuple[Set[PoseKey], list[Hold]] = field(default_factory=lambda: (frozenset(), []))
    head: bytes = b""  # The gist of the last one.


class Author:
    def __init__(self, group: Group, robot: int, own: OwnRecords, pins: Pins) -> None:
        self._group, self._robot, self._own, self._pins = group, robot, own, pins

    def start_for(self, held_pose: int) -> int | None:
        """The first pose of a digest for a robot that has pieces up to that one. None if none can be made."""
        pieces = self._own.overlapping(Subject.PIECES)
        first = max(sum(piece.last <= held_pose for piece in pieces) - _SPARE_PIECES, 0)
        return pieces[first].first if 0 < len(pieces) - first <= _MOST_PIECES else None

    def issue(self, first_pose: int, belief: Belief) -> Issue | None:
        pieces = self._own.overlapping(Subject.PIECES, first_pose)
        if not (chain := self._chain(pieces, belief)):
            return None
        first_seq = min(int(self._own.content(piece).covered.min(initial=2**62)) for piece in pieces)
        first_seq *= bool(self._own.overlapping(Subject.PIECES, 0, first_pose - 1))  # A prior may come first.
        edges = self._own.overlapping(Subject.EDGES, first_seq)
        turns = dict(zip(chain.poses, self._group.rotation(belief.poses(chain.poses)), strict=True))
        pulls = self._pulls(edges, turns)[0]
        held = _held(pulls, chain)
        loose = [
            part for pull in pulls.values() if pull.claim not in held for part in self._parts(pull, turns)
        ]
        out, fineness = Writer(), sums.fineness_for(belief.map().covariances.max() ** 0.5)
        normal = Digest(self._group, chain, held, set(), belief).normal()
        sums.write_sum(out, normal, loose, fineness + sums.FOR_MERGING)
        data, share = out.to_bytes(), _share(list(map(self._own.content, pieces)))
        name = zlib.crc32(b"".join([data, *_verdicts(share), *map(b"".join, pulls)]))
        scope = Scope(name, pieces[0].first, min([first_seq, *(edge.first for edge in edges)]), 0, True)
        return Issue(scope, data, fineness, share, pulls, turns)

    def still_holds(self, issue: Issue) -> bool:
        """Whether the pieces cover what they did. New cuts and shapes don't count, and a head mends pulls."""
        pieces = self._own.overlapping(Subject.PIECES, issue.scope.first_pose)
        return (
            bool(pieces)
            and pieces[0].first == issue.scope.first_pose
            and _verdicts(_share(list(map(self._own.content, pieces)))) == _verdicts(issue.pieces)
        )

    def head(self, issue: Issue, belief: Callable[[], Belief], is_whole: bool) -> Head | None:
        """It takes a belief only if other poses must be kept than last time."""
        pieces = self._own.overlapping(Subject.PIECES, issue.scope.first_pose)
        edges = self._own.overlapping(Subject.EDGES, issue.scope.first_seq)
        claims, (pulls, undigested) = self._claims(pieces), self._pulls(edges, issue.turns)
        poses = Chain(claims).poses
        named = {
            key for claim in self._claims(undigested) for f in claim.factors for key in (f.anchor, *f.poses)
        }
        kept = {poses[0], *(pose for pose in poses if pose in named or pose[1] in self._pins.poses)}
        if kept != issue.holds[0]:
            if not (chain := self._chain(pieces, belief())):
                return None
            digest = Digest(self._group, chain, _held(issue.pulls, chain), kept, belief())
            issue.holds = kept, list(digest.holds())
        gained, lost = (
            [part for key in a if key not in b for part in self._parts(a[key], issue.turns)]
            for a, b in ((pulls, issue.pulls), (issue.pulls, pulls))
        )
        return Head(
            issue.scope._replace(weight=issue.scope.weight_of(pieces + edges), is_whole=is_whole),
            _share([issue.pieces, *pulls.values()]),
            sum(claim.misfit for claim in claims),
            sum(claim.redundancy for claim in claims),
            issue.holds[1],
            difference(gained, lost),
            undigested,
        )

    def _pulls(
        self, edges: Sequence[Record], poses: Container[PoseKey]
    ) -> tuple[dict[Verdicts, Content], list[Record]]:
        """The pulls that are anchored on those poses, and the other edges."""
        pulls, rest = {}, []
        for edge in edges:
            claim = (content := self._own.content(edge)).claim
            if claim is None or (claim.kind == Kind.PULL and claim.factors[0].anchor in poses):
                pulls[_verdicts(content)] = content
            else:
                rest.append(edge)
        return pulls, rest

    def _parts(self, pull: Content, turns: Mapping[PoseKey, Floats]) -> Iterator[Loose]:
        """All but the first are anchored at pins, and so may that be."""
        for place, part in enumerate(pull.claim.factors if pull.claim else ()):
            assert part.pull is not None
            pin = part.anchor if place or part.anchor[1] in self._pins.poses else None
            gradient = part.pull.reshape(-1, self._group.dim)
            gradient = gradient if pin else gradient @ turns[part.anchor].T
            yield Loose(self._robot, pull.covered[:, 0], pin, np.array(part.landmarks), gradient)

    def _chain(self, pieces: Sequence[Record], belief: Belief) -> Chain | None:
        claims, out = self._claims(pieces), {claim.name for claim in belief.clashes}
        usable = Chain.can_be_made(self._group.dim, claims) and not any(c.name in out for c in claims)
        return Chain(claims) if usable else None

    def _claims(self, records: Sequence[Record]) -> list[Claim]:
        return [claim for record in records if (claim := self._own.content(record).claim)]


def _held(pulls: Mapping[Verdicts, Content], chain: Chain) -> list[Claim]:
    return [pull.claim for pull in pulls.values() if pull.claim and chain.holds_all_of(pull.claim)]


def _verdicts(content: Content) -> Verdicts:
    return content.covered.tobytes(), content.rejected.tobytes()


def _share(contents: Sequence[Content]) -> Content:
    """What they cover together."""
    covered = np.concatenate([content.covered for content in contents])
    covered = covered[np.argsort(covered[:, 0])]
    breaks = covered[1:, 0] > covered[:-1, 1] + 1
    firsts = np.append(covered[:1, 0], covered[1:, 0][breaks])
    lasts = np.append(covered[:-1, 1][breaks], covered[-1:, 1])
    rejected = np.sort(np.concatenate([content.rejected for content in contents]))
    return Content(None, np.column_stack([firsts, lasts]), rejected, max(c.taken_s for c in contents))
