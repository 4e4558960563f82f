"""What the engine's parts hand each other. `path`, `closures` and `sums` meet only through these."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple, Protocol

import numpy as np

from driftmap.gaussian.factor import Claim
from driftmap.gaussian.message import Gaussian
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.ranges import merged, within


def _no_pairs() -> Ints:
    return np.empty((0, 2), dtype=np.int64)


@dataclass(frozen=True, slots=True, eq=False)
class Cover:
    """The measurements of one robot that something accounts for."""

    ranges: Ints = field(default_factory=_no_pairs)  # Of seqs: sorted, merged and inclusive.
    rejected: Ints = field(default_factory=lambda: np.empty(0, dtype=np.int64))  # Those of them left out.
    taken_s: float = -np.inf  # When the robot stored the newest of them that is in use.
    # Those of them that repeat a survey which a record states, as in `wire.copies`.
    copies: Ints = field(default_factory=lambda: np.empty(0, dtype=np.int64))

    def holds(self, seqs: Ints) -> Bools:
        return within(self.ranges, seqs)

    def joined(self, other: "Cover") -> "Cover":
        ranges = merged(np.concatenate([self.ranges, other.ranges]))
        rejected, taken_s = np.union1d(self.rejected, other.rejected), max(self.taken_s, other.taken_s)
        return Cover(ranges, rejected, taken_s, np.sort(np.append(self.copies, other.copies)))


@dataclass(frozen=True, slots=True, eq=False)
class Term:
    """What an owner gives to be summed. The owner can never take it back."""

    cover: Cover
    messages: tuple[Gaussian, ...]  # Their product. Empty if all that it covers is rejected.
    # Rows of robot and seq. It is right only beside the terms that cover them.
    needs: Ints = field(default_factory=_no_pairs)
    misfit: float = 0.0  # As in a `Claim`.
    redundancy: int = 0
    # The landmarks that only a joint names, which the terms that it needs hold far better.
    beside: Ints = field(default_factory=lambda: np.empty(0, dtype=np.int64))


@dataclass(frozen=True, slots=True, eq=False)
class PathTerm:
    """A piece of path, as two terms. Each of `joint`'s needs is in `piece` or in earlier terms."""

    piece: Term  # The piece by itself. It needs nothing, and holds its landmarks rigidly.
    # The odometry that joins it to summed path on either side, if any: F(both, joined) − F(each).
    joint: Term | None
    is_sealed: bool = False  # An earlier life may have shared some of it, or of what it needs.


class Subject(IntEnum):
    """What a raw record's span counts."""

    PIECE = 0  # Pose ids: the odometry into those poses and the sightings from them, as a factor.
    CONDITIONAL = 1  # One pose id: that pin of a summed path.
    SINGLE = 2  # Seqs: priors, surveys, promoted closures and the like, as they were measured.
    TERM = 3  # A number of the owner's: a term that no sum has taken.
    STATE = 4  # Nothing: how far the owner has got.
    RETAINED = 5  # A checksum: another robot's record, which has gone with no successor.
    VOID = 6  # Twice a sum's name, plus a side: no belief can use it, so its owners are to issue it again.
    RECEIPT = 7  # A checksum: a term that a sum has taken, so that every belief can take it out again.
    INHERITED = 8  # As an earlier release counted: a piece or a pull of its own kind.
    UNCOUNTED = 9  # Nothing: how many closures of an earlier release pull at the owner's path.
    LINEAGE = 10  # A life and a count: which log it has.
    CAMERA = 12  # Nothing: what the owner has found of its camera.
    OLD_BOUNDARY = 15  # A checksum: a sum's boundary as it was before it came to need what no neighbour has.
    RELAYED_POSES = 16  # Another robot's id: its last state that can be placed, if the newest can't.
    EARLY = 17  # Nothing: lives whose conditionals an earlier release had used before their time.
    ROTATION = 20  # A seq: the rotation in that sighting of a tag's pose.


@dataclass(frozen=True, slots=True)
class Draft:
    """A raw record that should be live. The engine publishes it if it differs from what is."""

    subject: Subject
    first: int
    last: int
    body: bytes


@dataclass(frozen=True, slots=True, eq=False)
class Statement:
    """One claim of a decoded raw record."""

    claim: Claim | None  # None if it only accounts for measurements, such as rejected ones.
    cover: Cover
    needs: Ints = field(default_factory=_no_pairs)  # As in a `Term`.
    # Of raw path: each pose that is on summed path too, with the seq of a summed step beside it.
    ties: tuple[tuple[int, int], ...] = ()
    # Of a conditional: the first and last pose that bear on it. It knows of no pin after the first.
    window: tuple[int, int] | None = None
    outdated_by: tuple[int, int] | None = None  # And a range of seqs that no term or sum may have any of.
    unsure: tuple[int, int] | None = None  # The poses that it places without path which its log has lost.
    fading: int = 0  # Path beyond a conditional's window moves its pin by at most 2^-fading of a sigma.
    with_end: tuple[float, ...] = ()  # If it is unsure: its noise's correlations with the log's last pose.
    goes_on_from: tuple[int, int] | None = None  # Of a raw piece: its anchor, if a step leads to that.


# Whether the map has a landmark far from a point, given other landmarks' offsets from that, and its sigma.
RulesOut = Callable[[int, Ints, Floats, float], bool]
Tied = tuple[Ints, Ints]  # Every landmark of every sound sum, and that sum's name.


class Surroundings(Protocol):
    """What the sums held now say about a few landmarks. It costs no solve of the map."""

    def near(self, landmarks: Ints, keeps_up: bool = False) -> Gaussian | None:
        """The local shape and its information, over those of the landmarks that one place holds rigidly.

        None if that is fewer than a frame needs. With `keeps_up` it says which way is up too, if tilts do.
        """

    def holds(self, landmarks: Ints) -> Bools:
        """Which of them any sum holds, wherever it is."""


class Standing(Protocol):
    """What has become of each robot's closures."""

    def includes(self, robot: int, seqs: Ints) -> Bools:
        """Which of them are in use in a sum or a term: neither rejected, nor flooded as measured."""

    def has_raw(self, robot: int, seqs: Ints) -> Bools:
        """Which of them are flooded as measured."""

    def setbacks(self, robot: int) -> int:
        """A number that changes whenever a closure of that robot's may have ceased to be included."""


class Believed(Standing, Protocol):
    def covers(self, robot: int, seqs: Ints | Sequence[int]) -> Bools:
        """Which of that robot's measurements the shared records that are in use account for."""

    def is_pinned(self, robot: int, seq: int) -> bool:
        """Whether that closure is flooded as measured, with both its pins."""

    @property
    def lives(self) -> Mapping[int, int]:
        """By robot, the life that it last said it was in. One in a new life may have lost its notes."""


class Springs(NamedTuple):
    """By closure that is a force on the robot's own path."""

    poses: Ints
    peers: Ints
    peer_poses: Ints
    stiffness: Floats


class Forces(Protocol):
    """The messages, with η alone, that closures in the evidence send to the robot's own poses."""

    def on(self, first: int, last: int) -> tuple[Ints, Floats]:
        """The poses in `first..last` that bear one, ascending, and the total η on each, in its tangent."""

    def stiffness(self, first: int, last: int) -> tuple[Ints, Floats]:
        """The same for the Λ by which those forces fall as a pose gives way. No term states it."""

    def springs(self, first: int, last: int) -> Springs:
        """Each closure that is felt in that range, if its other end's pose is known."""


class Grouped(ABC):
    """Forces of which some have moved pins by themselves, as an earlier release's did."""

    @abstractmethod
    def apart(self) -> Iterable[tuple[Forces, tuple[int, ...]]]:
        """The same forces in groups, each with the pins that its records push."""
