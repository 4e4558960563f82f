"""Makes this robot's digest and head, and keeps the head true while its records change."""

import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.pins import Pins
from driftmap.engines.clustered.summaries.digest import Chain, Digest
from driftmap.engines.clustered.summaries.loose import Loose, loose_parts
from driftmap.engines.clustered.wire import sums
from driftmap.engines.clustered.wire.contents import Content, Subject
from driftmap.engines.clustered.wire.integers import Writer
from driftmap.engines.clustered.wire.summaries import Head, Scope
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, Kind
from driftmap.model.messages import Record

_MOST_PIECES = 200  # About an hour. The digest's algebra is dense.
_SPARE_PIECES = 1  # Others behind the robot in need may hold a little less than it does.


@dataclass
class Issue:
    """One digest, and what it was made from."""

    scope: Scope
    data: bytes
    fineness: int
    share: Content
    pulls: frozenset[tuple[int, int]]  # The spans of the edge records in it.
    head_basis: object = None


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
        pulls = [edge for edge in edges if self._can_digest(edge, chain)]
        out, fineness = Writer(), sums.fineness_for(belief.map().covariances.max() ** 0.5)
        claims = self._claims(pulls)
        digest = Digest(self._group, chain, list(filter(chain.holds_all_of, claims)), set(), belief)
        sums.write_sum(
            out, digest.normal(), list(self._loose(pulls, chain, belief)), fineness + sums.FOR_MERGING
        )
        data, share = out.to_bytes(), self._share(pieces + pulls)
        name = zlib.crc32(data + share.covered.tobytes() + share.rejected.tobytes())
        scope = Scope(name, pieces[0].first, min([first_seq, *(edge.first for edge in edges)]), 0, True)
        return Issue(scope, data, fineness, share, frozenset((pull.first, pull.last) for pull in pulls))

    def still_holds(self, issue: Issue) -> bool:
        """Whether the digest's measurements are covered as they were. New cuts and shapes don't count."""
        pieces, pulls, _ = self._sorted(issue)
        share = self._share(pieces + pulls)
        return (
            bool(pieces)
            and pieces[0].first == issue.scope.first_pose
            and all(claim.kind == Kind.PULL for claim in self._claims(pulls))
            and np.array_equal(share.covered, issue.share.covered)
            and np.array_equal(share.rejected, issue.share.rejected)
        )

    def head_basis(self, issue: Issue) -> object:
        """The head must be made again when this changes."""
        pieces, _, undigested = self._sorted(issue)
        return [piece.last for piece in pieces if piece.last in self._pins.stiffness], undigested

    def head(self, issue: Issue, belief: Belief, is_whole: bool) -> Head | None:
        pieces, pulls, undigested = self._sorted(issue)
        if not (chain := self._chain(pieces, belief)):
            return None
        digested = list(filter(chain.holds_all_of, self._claims(pulls)))
        kept = {chain.poses[0], *(pose for pose in chain.poses if pose[1] in self._pins.stiffness)}
        kept |= {
            key for claim in self._claims(undigested) for f in claim.factors for key in (f.anchor, *f.poses)
        }
        scope = issue.scope._replace(
            weight=issue.scope.weight_of(pieces + pulls + undigested), is_whole=is_whole
        )
        misfit, redundancy = sum(p.misfit for p in chain.pieces), sum(p.redundancy for p in chain.pieces)
        holds = list(Digest(self._group, chain, digested, kept, belief).holds())
        return Head(scope, issue.share, misfit, redundancy, holds, undigested)

    def _sorted(self, issue: Issue) -> tuple[list[Record], list[Record], list[Record]]:
        """The records in the issue's scope: pieces, digested edges and the other edges."""
        edges = self._own.overlapping(Subject.EDGES, issue.scope.first_seq)
        return (
            self._own.overlapping(Subject.PIECES, issue.scope.first_pose),
            [edge for edge in edges if (edge.first, edge.last) in issue.pulls],
            [edge for edge in edges if (edge.first, edge.last) not in issue.pulls],
        )

    def _chain(self, pieces: Sequence[Record], belief: Belief) -> Chain | None:
        claims, out = self._claims(pieces), {claim.name for claim in belief.clashes}
        usable = Chain.can_be_made(self._group.dim, claims) and not any(c.name in out for c in claims)
        return Chain(claims) if usable else None

    def _can_digest(self, edge: Record, chain: Chain) -> bool:
        if (claim := self._own.content(edge).claim) is None:
            return True
        first = claim.factors[0]
        is_near = first.anchor in chain.poses and not set(first.landmarks).isdisjoint(chain.ids)
        return claim.kind == Kind.PULL and is_near

    def _loose(self, pulls: Sequence[Record], chain: Chain, belief: Belief) -> Iterator[Loose]:
        for pull in map(self._own.content, pulls):
            if pull.claim and not chain.holds_all_of(pull.claim):
                is_pinned = pull.claim.factors[0].anchor[1] in self._pins.stiffness
                yield from loose_parts(self._group, pull, is_pinned, belief)

    def _claims(self, records: Sequence[Record]) -> list[Claim]:
        return [claim for record in records if (claim := self._own.content(record).claim)]

    def _share(self, records: Sequence[Record]) -> Content:
        contents = [self._own.content(record) for record in records] or [Content(None)]
        covered = np.concatenate([content.covered for content in contents])
        covered = covered[np.argsort(covered[:, 0])]
        breaks = covered[1:, 0] > covered[:-1, 1] + 1
        firsts, lasts = (
            np.append(covered[:1, 0], covered[1:, 0][breaks]),
            np.append(covered[:-1, 1][breaks], covered[-1:, 1]),
        )
        rejected = np.sort(np.concatenate([content.rejected for content in contents]))
        return Content(None, np.column_stack([firsts, lasts]), rejected, max(c.taken_s for c in contents))
