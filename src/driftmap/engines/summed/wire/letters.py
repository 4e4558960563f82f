"""What the two ends of a closure say to each other, and its bytes.

The closure's owner asks, and the robot whose pose it names answers. Every mean, covariance and force is in
the tangent of that named pose. A letter holds any number of items, in columns of like-sized numbers.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum
from functools import cache
from zlib import crc32

import numpy as np

from driftmap.engines.summed.wire.bits import pack, unpack
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints

CHANNEL = 0
MARKS = 2**14

_STEP_M, _STEP_RAD = 0.002, 0.00025
_COARSE_M = 0.125  # For a landmark that only bears a force.
# Steps to one sigma of the closure. A shift is fine because a crowd of closures all round it the same way.
FORCE_STEPS, _SHIFT_STEPS, _SPREAD_STEPS, HALF_STEPS, PIN_STEPS = 64, 256, 64, 128, 256
_OCTAVE_STEPS, _SLANT_STEPS = 64, 64  # Of a root's diagonal, and of the rest as a share of it.
_USUAL_M, _USUAL_RAD = 0.05, 0.01  # Sigmas near these take the fewest bits.
_LARGEST = 2.0**60


class Says(IntEnum):
    """The first four are items of their own. The rest are a `Reply`, and say what its number is."""

    ASK = 0
    ANSWER = 1
    OWNER_RESTATES = 2
    PEER_RESTATES = 3
    FALSE = 4  # The ask's echo.
    LATER = 5  # The ask's echo. The pose isn't in a piece yet; the answer will follow unasked.
    STRANGER = (
        6  # The ask's echo. The pose has none of the ask's tags in view, and would have if it were true.
    )
    PROMOTE = 7  # The reason.
    OWNER_HOLDS = 8  # The version of the peer's cavity.
    PEER_HOLDS = 9  # The version of the owner's cavity.
    CHECK = 10  # A digest of all the closures between the two. In place of a seq, the recipient's life.
    CHECKED = 11  # The same, in reply.


@dataclass(frozen=True, slots=True, eq=False)
class Ask:
    """The message from the closure to the named pose: where the owner's cavity and the measurement put it."""

    seq: int
    version: int
    pose: int
    mark: int  # The same for a closure and for its copy, whichever robot reports it.
    tags: Ints  # Ascending: the landmarks that hold the owner's pose.
    points: Floats  # Theirs, in any frame. Asks that share this array share its bytes.
    claimed: Floats  # The logarithm of the named pose in that frame, by the owner's path and the measurement.
    shift: Floats  # What the owner's other closures add to that.
    root: Floats  # L, with L Lᵀ the covariance. It must be `rounded_root`, since the answer is in its units.

    @property
    def echo(self) -> int:
        """Tells the answer to this ask from one to an ask that named other tags, or had another cavity."""
        return (crc32(self.tags.astype("<i8").tobytes()) + self.version) % 512


@dataclass(frozen=True, slots=True, eq=False)
class PinForce:
    offset: int  # The pin's id, less the named pose's.
    place: Floats  # The logarithm of the pin, as seen from the named pose.
    force: Floats  # In the pin's tangent, times Lᵀ.


@dataclass(frozen=True, slots=True, eq=False)
class Answer:
    """The force on the named pose, that pose's cavity, and its path's half of the gradient."""

    seq: int
    echo: int
    pose_seq: int  # A seq of the piece that holds the pose.
    version: int
    held: int  # The version of the owner's cavity that the pose bears. It may be from before lost notes.
    force: Floats  # Times Lᵀ.
    shift: Floats  # Times L⁻¹.
    spread: Floats  # The lower-triangular root of the cavity's covariance, times L⁻¹.
    half: Floats  # η on the ask's tags and then on `others`, along the pose's axes, times `least_sigma`.
    others: Ints  # Further landmarks, less the ask's first tag.
    points: Floats  # Theirs, roughly, as seen from the pose.
    pins: tuple[PinForce, ...] = ()


@dataclass(frozen=True, slots=True, eq=False)
class Restated:
    """One end's cavity, when it has changed or the other end may have lost it."""

    by_owner: bool
    seq: int
    version: int
    shift: Floats
    root: Floats  # The owner's includes the measurement's noise, as in an ask.
    # From the owner, what a peer that has lost its notes needs besides.
    pose: int = 0
    mark: int = 0
    gap: Floats | None = None  # From the named pose to where the measurement puts it, by the paths alone.


@dataclass(frozen=True, slots=True)
class Reply:
    says: Says
    seq: int
    number: int


Item = Ask | Answer | Restated | Reply


def least_sigma(group: Group, root: Floats) -> float:
    return float(root.diagonal()[: group.dim].min())


def rounded_root(group: Group, root: Floats) -> Floats:
    """What the reader will have for these lower-triangular roots. Leading axes are a batch."""
    return _root_of(group, *_root_numbers(group, root))


@cache
def _units(group: Group) -> tuple[Floats, Floats]:
    """For each coordinate of a tangent: its step, and its usual sigma."""
    moves = np.arange(group.dof) < group.dim
    return np.where(moves, _STEP_M, _STEP_RAD), np.where(moves, _USUAL_M, _USUAL_RAD)


@cache
def _lower(dof: int, offset: int) -> tuple[Ints, Ints]:
    rows, columns = np.tril_indices(dof, offset)
    return rows, columns


def _root_numbers(group: Group, root: Floats) -> tuple[Floats, Floats]:
    rows, columns = _lower(group.dof, -1)
    diagonal = root.diagonal(axis1=-2, axis2=-1)
    octaves = np.rint(_OCTAVE_STEPS * np.log2(diagonal / _units(group)[1]))
    return octaves, np.rint(_SLANT_STEPS * root[..., rows, columns] / diagonal[..., rows])


def _root_of(group: Group, octaves: Floats, slants: Floats) -> Floats:
    root = np.zeros((*octaves.shape, group.dof))
    root[..., *_lower(group.dof, -1)] = slants / _SLANT_STEPS
    return (root + np.eye(group.dof)) * (_units(group)[1] * 2 ** (octaves / _OCTAVE_STEPS))[..., None]


def _whole(values: Floats) -> list[int]:
    return [round(max(-_LARGEST, min(value, _LARGEST))) for value in values.ravel().tolist()]


class _Writer:
    def __init__(self, group: Group) -> None:
        self._group = group
        self.columns: tuple[list[int], ...] = ([], [], [], [])
        self._small, self._medium, self._wide, self._gaps = self.columns
        self._last: dict[str, int] = {}
        self._points: Floats | None = None

    def _id(self, series: str, value: int) -> None:
        """The first of a series whole, and the rest as gaps."""
        if series in self._last:
            self._gaps.append(value - self._last[series])
        else:
            self._wide.append(value)
        self._last[series] = value

    def _root(self, root: Floats, shift: Floats) -> None:
        octaves, slants = _root_numbers(self._group, root)
        self._small += _whole(np.concatenate([octaves, slants, _SHIFT_STEPS * shift / root.diagonal()]))

    def item(self, item: Item) -> None:
        if isinstance(item, Ask):
            self._small.append(Says.ASK)
            self._ask(item)
        elif isinstance(item, Answer):
            self._small.append(Says.ANSWER)
            self._answer(item)
        elif isinstance(item, Restated):
            self._small.append(Says.OWNER_RESTATES if item.by_owner else Says.PEER_RESTATES)
            self._restated(item)
        else:
            self._small.append(item.says)
            self._medium.append(item.number)
        self._id("seq", item.seq)

    def _ask(self, ask: Ask) -> None:
        is_new, claimed = ask.points is not self._points, _whole(ask.claimed / _units(self._group)[0])
        self._small += [len(ask.tags) * is_new, 2 * ask.version + any(claimed)]
        if is_new:
            self._points, tags = ask.points, ask.tags.tolist()
            self._id("tag", tags[0])
            self._small += np.diff(ask.tags).tolist()
            self._wide += _whole(ask.points / _STEP_M)
        self._wide += [*(claimed if any(claimed) else ()), ask.mark - MARKS // 2]
        self._id("pose", ask.pose)
        self._root(ask.root, ask.shift)

    def _answer(self, answer: Answer) -> None:
        self._small += [len(answer.half), len(answer.others), len(answer.pins), *answer.others.tolist()]
        self._small += [answer.version, answer.held]
        spread = answer.spread[_lower(self._group.dof, 0)]
        self._small += _whole(np.concatenate([_SHIFT_STEPS * answer.shift, _SPREAD_STEPS * spread]))
        parts = (
            FORCE_STEPS * answer.force,
            HALF_STEPS * answer.half.ravel(),
            answer.points.ravel() / _COARSE_M,
        )
        self._medium += [answer.echo - 256, *_whole(np.concatenate(parts))]
        self._id("pose seq", answer.pose_seq)
        for pin in answer.pins:
            self._medium += [pin.offset, *_whole(PIN_STEPS * pin.force)]
            self._wide += _whole(pin.place / _units(self._group)[0])

    def _restated(self, item: Restated) -> None:
        self._small.append(item.version)
        self._root(item.root, item.shift)
        if item.gap is not None:
            self._id("pose", item.pose)
            self._wide.append(item.mark - MARKS // 2)
            self._medium += _whole(FORCE_STEPS * item.gap / item.root.diagonal())


class _Reader:
    def __init__(self, group: Group, body: bytes) -> None:
        self._group, columns = group, [column.tolist() for column in unpack(body)]
        self._kinds = iter(columns[0])
        self._small, self._medium, self._wide, self._gaps = (
            self._kinds.__next__,
            *(iter(column).__next__ for column in columns[1:]),
        )
        self._last: dict[str, int] = {}
        self._shape: tuple[Ints, Floats] = np.empty(0, dtype=np.int64), np.empty((0, group.dim))

    def items(self) -> list[Item]:
        return [self._item(Says(kind)) for kind in self._kinds]

    def _id(self, series: str) -> int:
        self._last[series] = self._last[series] + self._gaps() if series in self._last else self._wide()
        return self._last[series]

    def _root(self) -> tuple[Floats, Floats]:
        dof = self._group.dof
        numbers = _taken(self._small, dof * (dof + 3) // 2)
        root = _root_of(self._group, numbers[:dof], numbers[dof:-dof])
        return numbers[-dof:] * root.diagonal() / _SHIFT_STEPS, root

    def _item(self, says: Says) -> Item:
        if says == Says.ASK:
            return self._ask()
        if says == Says.ANSWER:
            return self._answer()
        if says in (Says.OWNER_RESTATES, Says.PEER_RESTATES):
            return self._restated(says == Says.OWNER_RESTATES)
        number = self._medium()
        return Reply(says, self._id("seq"), number)

    def _ask(self) -> Ask:
        group, count, (version, is_moved) = self._group, self._small(), divmod(self._small(), 2)
        if count:
            tags = np.cumsum([self._id("tag"), *(self._small() for _ in range(count - 1))])
            self._shape = tags, _STEP_M * _taken(self._wide, count * group.dim).reshape(count, -1)
        claimed = _taken(self._wide, group.dof) * _units(group)[0] if is_moved else np.zeros(group.dof)
        mark, pose, cavity = self._wide() + MARKS // 2, self._id("pose"), self._root()
        return Ask(self._id("seq"), version, pose, mark, *self._shape, claimed, *cavity)

    def _answer(self) -> Answer:
        dim, dof, (count, extra, pinned) = self._group.dim, self._group.dof, [self._small() for _ in range(3)]
        others = np.array([self._small() for _ in range(extra)], dtype=np.int64)
        versions = self._small(), self._small()
        shift, spread = _taken(self._small, dof) / _SHIFT_STEPS, np.zeros((dof, dof))
        spread[_lower(dof, 0)] = _taken(self._small, dof * (dof + 1) // 2) / _SPREAD_STEPS
        echo, force = self._medium() + 256, _taken(self._medium, dof) / FORCE_STEPS
        half = _taken(self._medium, count * dim).reshape(count, dim) / HALF_STEPS
        points = _taken(self._medium, extra * dim).reshape(extra, dim) * _COARSE_M
        pose_seq, steps = self._id("pose seq"), _units(self._group)[0]
        pins = tuple(
            PinForce(self._medium(), _taken(self._wide, dof) * steps, _taken(self._medium, dof) / PIN_STEPS)
            for _ in range(pinned)
        )
        return Answer(
            self._id("seq"), echo, pose_seq, *versions, force, shift, spread, half, others, points, pins
        )

    def _restated(self, by_owner: bool) -> Restated:
        version, (shift, root) = self._small(), self._root()
        if not by_owner:
            return Restated(False, self._id("seq"), version, shift, root)
        pose, mark = self._id("pose"), self._wide() + MARKS // 2
        gap = _taken(self._medium, self._group.dof) * root.diagonal() / FORCE_STEPS
        return Restated(True, self._id("seq"), version, shift, root, pose, mark, gap)


def _taken(take: Callable[[], int], count: int) -> Floats:
    return np.array([take() for _ in range(count)], dtype=np.float64)


def encode(group: Group, items: Sequence[Item], limit: int) -> Iterator[tuple[int, bytes]]:
    """Letters of at most `limit` bytes, each with how many of the items it holds."""
    done, count = 0, limit // 8
    while done < len(items):
        writer, chosen = _Writer(group), items[done : done + count]
        for item in chosen:
            writer.item(item)
        body = pack(*writer.columns)
        count = max(1, len(chosen) * limit * 15 // (16 * len(body)))
        if len(body) <= limit or len(chosen) == 1:
            done += len(chosen)
            yield len(chosen), body


def decode(group: Group, body: bytes) -> list[Item]:
    return _Reader(group, body).items()
