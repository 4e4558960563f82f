"""The messages of catching up: needs, heads, sums, and the letters that take a digest to its merger."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

from driftmap.engines.clustered.summaries.digest import Hold
from driftmap.engines.clustered.summaries.loose import Loose
from driftmap.engines.clustered.wire import sums
from driftmap.engines.clustered.wire.contents import Content, Subject, read_time, topic_of, write_time
from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.geometry import Group
from driftmap.model.messages import MAX_LETTER_BYTES, Record

SUMMARY_CHANNEL = 2
_PART_BYTES = MAX_LETTER_BYTES - 20


Need = dict[int, int]  # By owner: a pose up to which the robot in need has its pieces.
POSE_GRAIN = 64  # A need names only multiples of this.


def encode_need(need: Need) -> bytes:
    return _by_owner({owner: pose // POSE_GRAIN for owner, pose in need.items()}).to_bytes()


def decode_need(body: bytes) -> Need:
    return {owner: grains * POSE_GRAIN for owner, grains in _read_by_owner(Reader(body)).items()}


def _by_owner(numbers: dict[int, int]) -> Writer:
    out = Writer()
    out.ids(sorted(numbers))
    out.array([numbers[owner] for owner in sorted(numbers)])
    return out


def _read_by_owner(source: Reader) -> dict[int, int]:
    owners = source.ids().tolist()
    return dict(zip(owners, source.get(len(owners)), strict=True))


class Scope(NamedTuple):
    """Which of its owner's records a head stands for: all that reach these places, however far they go on."""

    digest: int  # Tells this owner's digests apart.
    first_pose: int
    first_seq: int
    weight: int  # Of those records, when the head was made.
    is_whole: bool  # No earlier record has been replaced in the meantime.

    def takes(self, record: Record) -> bool:
        return record.last >= (self.first_pose if record.topic // 2 == Subject.PIECES else self.first_seq)

    def weight_of(self, records: Iterable[Record]) -> int:
        """It grows as records are added or replaced, so it shows whether a robot has caught up."""
        return sum((r.revision + 1) * (r.last - r.first + 1) for r in records if self.takes(r))


class Head(NamedTuple):
    scope: Scope
    share: Content  # What the digest and the amendments cover.
    misfit: float
    redundancy: int
    holds: list[Hold]
    amendments: list[Loose]  # How the pulls have changed since the digest.
    undigested: list[Record]

    def to_bytes(self, group: Group, fineness: int) -> bytes:
        out, first_seq = Writer(), self.scope.first_seq
        out.put(*self.scope, round(self.misfit), self.redundancy, len(self.holds), fineness)
        write_time(out, self.share.taken_s)
        out.ids(self.share.covered - first_seq)
        out.ids(self.share.rejected - first_seq)
        for hold in self.holds:
            sums.write_hold(out, group, hold, fineness)
        sums.write_pulls(out, self.amendments)
        rest = [(r.first - first_seq, r.last - r.first, r.revision, r.body) for r in self.undigested]
        return msgspec.msgpack.encode([out.to_bytes(), *(part for parts in rest for part in parts)])

    @classmethod
    def read(cls, group: Group, record: Record) -> "Head":
        (numbers, *rest), scope = msgspec.msgpack.decode(record.body), scope_of(record)
        source, topic = Reader(numbers), topic_of(Subject.EDGES, group.dim)
        *_, misfit, redundancy, count, fineness = source.get(len(scope) + 4)
        taken_s, covered, rejected = read_time(source), source.ids(), source.ids()
        share = Content(None, covered.reshape(-1, 2) + scope.first_seq, rejected + scope.first_seq, taken_s)
        holds = [sums.read_hold(source, group, record.owner, fineness) for _ in range(count)]
        undigested = [
            Record(record.owner, topic, scope.first_seq + first, scope.first_seq + first + length, *others)
            for first, length, *others in (rest[at : at + 4] for at in range(0, len(rest), 4))
        ]
        return cls(scope, share, misfit, redundancy, holds, sums.read_pulls(source, group), undigested)


def scope_of(head: Record) -> Scope:
    *numbers, is_whole = Reader(msgspec.msgpack.decode(head.body)[0]).get(len(Scope._fields))
    return Scope._make((*numbers, bool(is_whole)))


def sum_writer(members: dict[int, int]) -> Writer:
    """A sum's record starts with its owners and the names of their digests."""
    return _by_owner(members)


def open_sum(body: bytes) -> tuple[dict[int, int], Reader]:
    source = Reader(body)
    return _read_by_owner(source), source


class Part(msgspec.Struct, array_like=True):
    """Some of a digest's bytes."""

    dim: int
    digest: int
    place: int
    count: int
    data: bytes

    @classmethod
    def read(cls, body: bytes) -> "Part":
        return msgspec.msgpack.decode(body, type=cls)


def letters_of(dim: int, digest: int, data: bytes) -> Iterator[bytes]:
    starts = range(0, len(data), _PART_BYTES)
    for place, start in enumerate(starts):
        yield msgspec.msgpack.encode(Part(dim, digest, place, len(starts), data[start : start + _PART_BYTES]))
