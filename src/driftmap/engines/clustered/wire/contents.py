"""What the engine's records are, and what every one of them says."""

from dataclasses import dataclass, field
from enum import IntEnum

import numpy as np

from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.graph.factor import Claim
from driftmap.model.arrays import Ints
from driftmap.model.messages import Record

TICKS_PER_S = 16


class Subject(IntEnum):
    """What a record's span counts. Since live records never overlap, no measurement is in two of them."""

    PIECES = 0  # Pose ids. A piece holds the odometry into those poses and the sightings from them.
    EDGES = 1  # Seqs. A record holds one measurement, or the pull of the closures between two such.
    LIFE = 2  # Nothing. The one record changes when its owner restarts.
    # The rest make up summaries, and overtake their owner's backlog. An empty one is withdrawn.
    NEED = 4  # Nothing. The one record names the owners that this robot is far behind.
    HEAD = 5  # Nothing. The one record says what its owner's digest stands for.
    SUMS = 6  # Slots. A record holds some owners' digests, merged.


def topic_of(subject: Subject, dim: int) -> int:
    """Records in two and in three dimensions never meet."""
    return 2 * subject + dim - 2


def subject_of(topic: int) -> Subject:
    return Subject(topic // 2)


def is_evidence(topic: int) -> bool:
    """Whether such records go into the ledger."""
    return topic // 2 not in (Subject.LIFE, Subject.NEED, Subject.HEAD, Subject.SUMS)


def is_void(record: Record) -> bool:
    """Whether the record only withdraws those that it outranks."""
    return not record.body and is_evidence(record.topic)


def dimension_of_topic(topic: int) -> int:
    return 2 + topic % 2


@dataclass(frozen=True, slots=True)
class Content:
    """A decoded record."""

    claim: Claim | None  # None if every measurement that it covers is rejected.
    # Ranges of its owner's seqs.
    covered: Ints = field(default_factory=lambda: np.empty((0, 2), dtype=np.int64))
    rejected: Ints = field(default_factory=lambda: np.empty(0, dtype=np.int64))
    taken_s: float = -np.inf  # When its owner stored the newest of them that is in use.
    checksum: int = 0


@dataclass(frozen=True, eq=False)
class StandIn:
    """Claims that say, for a while, what some owners' records would. They are trusted, and never out."""

    claims: tuple[Claim, ...]
    shares: dict[int, Content]  # By owner: what the claims cover. These have no claim of their own.
    digest: int


def name_of(record: Record) -> tuple[int, ...]:
    """The name of a record's claim."""
    return record.owner, record.topic, record.first, record.last


def write_time(out: Writer, taken_s: float) -> None:
    out.put(int(taken_s * TICKS_PER_S))


def read_time(source: Reader) -> float:
    return source.one() / TICKS_PER_S
