"""The other robots' last poses: what each has said of where it is, placed on this robot's map."""

import heapq
from collections import defaultdict
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, islice, takewhile
from math import inf
from operator import ne
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.linalg import block_diag

from driftmap.engines.clustered.answers.lead_ins import in_stretches
from driftmap.engines.clustered.path.locating import SHARE
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.wire import pose_report as wire
from driftmap.engines.clustered.wire.lineage import REDIRECT_SPANS, Attestation, name_of
from driftmap.engines.clustered.wire.pose_report import PoseReport
from driftmap.engines.clustered.wire.states import LIFE_SPAN, State, life_of
from driftmap.gaussian.factor import MINE, PoseKey, frame_name
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import LastPose
from driftmap.model.messages import Change
from driftmap.outliers.belief import Belief

NOTE, COVERED_NOTE = b"last words", b"covered words"
_KEPT = 4  # States of each life. A state may overtake the term that brings its tags.
_NUDGE = 1e-5
Anonymous = Sequence[tuple[int, int, int, int, int]]  # Robot, first seq, last seq, tag and the belief's id.
_Source = tuple[int, int, bytes]  # A robot, one of its lives, and a state of that life's.
_SOURCES = msgspec.msgpack.Decoder(list[_Source])


class Word(NamedTuple):
    robot: int
    said: PoseReport
    heard_s: float
    life: int
    body: bytes
    shared: int  # How many measurements it had shared, or -1 if it was not done.
    next_seq: int  # The path that it went by ended before that.


_Placer = Callable[[dict[int, list[Word]]], list[Word]]  # Gives the first of each that a belief can place.


def _word(robot: int, life: int, body: bytes, heard_s: float) -> Word | None:
    state = State.from_bytes(body, with_where=True)
    shared, next_seq = (state.done.measurements, state.done.next_seq) if state.done else (-1, -1)
    if not (said := state.where):
        return None
    return Word(robot, said, heard_s, life, body, shared, said.next_seq or next_seq)


def _newest_first(word: Word) -> tuple[int, int]:
    return -word.said.pose, -word.shared


class Heard:
    """Each life's newest states, and the earlier ones by which a robot stays listed if those can't be placed.

    The notes keep each robot's last word that a solve has placed, and each life's last *covered* state: one
    whose marked path a solve has used. That can nearly always be placed, and to make sure for a whole fleet
    would cost half as much as the solve.
    """

    def __init__(self, notes: Mapping[bytes, bytes]) -> None:
        placed, covered = (
            _SOURCES.decode(notes[key]) if key in notes else [] for key in (NOTE, COVERED_NOTE)
        )
        self._placed = {word.robot: word for source in placed if (word := _word(*source, inf))}
        self._has_undated = bool(self._placed)  # Among those, or among the earlier ones.
        # These are by robot and life. A body has the time when it was heard.
        self._covered = {(robot, life): body for robot, life, body in covered}
        self._bodies: dict[tuple[int, int], dict[bytes, float]] = defaultdict(dict)
        self._uncovered: dict[tuple[int, int], tuple[bytes, int]] = {}  # The newest, and its last mark's seq.
        self._undated: list[tuple[dict[bytes, float], bytes]] = []
        self._earlier: dict[int, list[Word]] = defaultdict(list)  # By robot: what others have passed on.
        self._flooded: dict[int, dict[int, bytes]] = defaultdict(dict)  # By robot and life: its live state.
        self.confided: dict[int, Word] = {}  # By robot: a word that only its neighbours were given since.
        self.witnessed: set[int] = set()  # The robots whose last letter made this one of their two witnesses.
        self._refused: dict[int, set[bytes]] = {}  # By robot: the states that the last solve could not place.
        self.changed: set[int] = set()  # The robots of which there is news for `peers/relayed_poses.py`.
        for source in covered:
            self._add(*source)

    def apply(self, change: Change) -> None:
        for record in change.added:
            if record.first != LIFE_SPAN:
                robot, life = record.owner, life_of(record.first)
                self._flooded[robot][life] = record.body
                self._add(robot, life, record.body)
                if robot in self.confided and not self.is_unflooded(self.confided[robot]):
                    del self.confided[robot]

    def confide(self, said: Attestation) -> None:
        """A neighbour's letter, which may have been overtaken."""
        word = _word(said.robot, said.life, said.state, inf) if said.state else None
        known = self.confided.get(said.robot)
        (self.witnessed.add if said.trail else self.witnessed.discard)(said.robot)
        if word and self.is_unflooded(word) and not (known and known.said.pose >= word.said.pose):
            self.confided[word.robot] = word
            self._add(word.robot, word.life, word.body)

    def is_unflooded(self, word: Word) -> bool:
        """Whether its pose is newer than in any state that its robot has flooded."""
        flooded = (_word(word.robot, *each, inf) for each in self._flooded[word.robot].items())
        return all(other.said.pose < word.said.pose for other in flooded if other)

    def apply_attestations(self, change: Change) -> None:
        records = (record for record in change.added if record.first < REDIRECT_SPANS)
        for said in (Attestation.from_bytes(record.body) for record in records):
            if said.state:
                self.add_earlier(said.robot, said.life, said.state)

    def add_earlier(self, robot: int, life: int, body: bytes) -> Word | None:
        """A state that another robot has passed on. Returns its word, if it has one."""
        if (word := _word(robot, life, body, inf)) and all(x.body != body for x in self._earlier[robot]):
            self._earlier[robot] = sorted([*self._earlier[robot], word], key=_newest_first)[:_KEPT]
            self._has_undated = True
        return word

    def placed(self, robot: int) -> Word | None:
        """Its newest word that the last solve could place."""
        return self._placed.get(robot)

    def is_refused(self, word: Word) -> bool:
        return word.body in self._refused.get(word.robot, ())

    def uncovered(self, robot: int, life: int) -> tuple[Word | None, int]:
        """The word in that life's newest state, and its last mark's seq, unless a solve has used that."""
        body, seq = self._uncovered.get((robot, life), (b"", -1))
        return _word(robot, life, body, inf) if body else None, seq

    def _add(self, robot: int, life: int, body: bytes) -> None:
        bodies = self._bodies[robot, life]
        bodies.setdefault(body, inf)
        self._undated.append((bodies, body))
        self.changed.add(robot)
        self._uncovered[robot, life] = body, max(State.from_bytes(body).marks, default=-1)
        if len(spare := [x for x in bodies if x != self._covered.get((robot, life))]) > _KEPT:
            del bodies[spare[0]]

    def step(self, now_s: float) -> None:
        def dated(word: Word) -> Word:
            return word._replace(heard_s=now_s) if word.heard_s == inf else word

        if self._has_undated:
            self._placed = {robot: dated(word) for robot, word in self._placed.items()}
            self._earlier.update({robot: [*map(dated, some)] for robot, some in self._earlier.items()})
        for bodies, body in self._undated:
            if bodies.get(body) == inf:
                bodies[body] = now_s
        self._undated, self._has_undated = [], False

    def keep(
        self, own: int, outcasts: Container[int], used: Coverage, placeable: _Placer
    ) -> dict[bytes, bytes]:
        """After a solve that has `used` so much. Returns the notes that have changed."""
        before = self._notes()
        for (robot, life), (body, seq) in list(self._uncovered.items()):
            if used.has(robot, seq, seq):
                self._covered[robot, life] = body
                del self._uncovered[robot, life]
                self.changed.add(robot)
        safe = {x for x, word in self._placed.items() if name_of(x, word.life) not in outcasts}
        safe -= {robot for robot, _ in self._uncovered}
        unread = {robot: words for robot, words in self._unread(own, outcasts).items() if robot not in safe}
        found = placeable(newest := {robot: [*islice(words, 1)] for robot, words in unread.items()})
        older = {robot: [*unread[robot]] for robot in unread.keys() - {x.robot for x in found}}
        fallbacks = {word.robot: word for word in placeable(older)}
        self._refused = {
            robot: {x.body for x in takewhile(partial(ne, fallbacks.get(robot)), newest[robot] + words)}
            for robot, words in older.items()
        }
        self.changed.update(unread)
        for word in *found, *fallbacks.values():
            last = self._placed.get(word.robot, word)
            first_heard_s = last.heard_s if last.said.pose == word.said.pose else inf
            self._placed[word.robot] = word._replace(heard_s=min(first_heard_s, word.heard_s))
        return {key: note for key, note in self._notes().items() if note != before[key]}

    def _notes(self) -> dict[bytes, bytes]:
        covered = [(*speaker, body) for speaker, body in self._covered.items()]
        return {NOTE: msgspec.msgpack.encode(self._sources()), COVERED_NOTE: msgspec.msgpack.encode(covered)}

    def _sources(self) -> list[_Source]:
        return [(word.robot, word.life, word.body) for word in self._placed.values()]

    def newest_pose(self, robot: int) -> int:
        """In any word of that robot's, or -1."""
        lives = [life for speaker, life in self._bodies if speaker == robot]
        words = chain(self._earlier.get(robot, ()), *(self._words_of(robot, life) for life in lives))
        return max((word.said.pose for word in words), default=-1)

    def words(self, own: int, outcasts: Container[int]) -> dict[int, list[Word]]:
        """By robot, the newest pose first."""
        return {x: _dated(sorted(some, key=_newest_first)) for x, some in self._unread(own, outcasts).items()}

    def _unread(self, own: int, outcasts: Container[int]) -> dict[int, Iterator[Word]]:
        lives = defaultdict(list)
        for robot, life in sorted(self._bodies.keys() | {source[:2] for source in self._sources()}):
            if robot != own and name_of(robot, life) not in outcasts:
                lives[robot].append(self._words_of(robot, life))
        for robot in self._earlier.keys() - {own}:
            lives[robot].append(x for x in self._earlier[robot] if name_of(x.robot, x.life) not in outcasts)
        return {robot: iter(heapq.merge(*some, key=_newest_first)) for robot, some in lives.items()}

    def _words_of(self, robot: int, life: int) -> Iterator[Word]:
        placed, bodies = self._placed.get(robot), self._bodies.get((robot, life), {})
        known = {placed.body: placed} if placed and placed.life == life else {}
        for body, heard_s in reversed(bodies.items()):
            if word := known.pop(body, None) or _word(robot, life, body, heard_s):
                yield word
        yield from known.values()


def _dated(words: list[Word]) -> list[Word]:
    """A life's newest word has the best clock. A pose posted again to a new disk keeps its first time."""

    def earliest(word: Word) -> Word:
        alike = [x for x in words if x.said.pose == word.said.pose]
        ticks = {x.life: x.said.ticks for x in reversed(alike)}
        said = word.said._replace(ticks=min(ticks.values()))
        return word._replace(said=said, heard_s=min(x.heard_s for x in alike))

    return [*map(earliest, words)]


class Parents(NamedTuple):
    """The variables that a word hangs from, as one row each, and the number of their frame."""

    word: Word
    frame: int
    pins: Ints
    tags: Ints
    plumbs: list[PoseKey]


def parents_of(
    group: Group, belief: Belief, anonymous: Anonymous, words: dict[int, list[Word]]
) -> Iterator[Parents]:
    """For the first of each robot's words that the belief can place."""
    for some in words.values():
        yield from islice(filter(None, (_parents(group, belief, anonymous, word) for word in some)), 1)


class _Hung(NamedTuple):
    """A word, with the believed pin and tags that it hangs from, and their covariance."""

    word: Word
    pins: Floats
    points: Floats
    covariance: Floats
    plumbs: Floats  # If it follows the direction up: the pose whose z axis that is.


def last_poses(
    group: Group, belief: Belief, anonymous: Anonymous, used: Coverage, words: dict[int, list[Word]]
) -> list[LastPose]:
    alike, words = defaultdict(list), {robot: _as_of(used, some) for robot, some in words.items()}
    for parents in parents_of(group, belief, anonymous, words):
        hung = _hung(group, belief, used, parents)
        alike[parents.frame, len(hung.pins), len(hung.points), len(hung.plumbs)].append(hung)
    poses = (pose for (frame, *_), some in alike.items() for pose in _placed(group, belief, frame, some))
    return sorted(poses, key=lambda pose: pose.robot)


def _as_of(used: Coverage, words: list[Word]) -> list[Word]:
    """Where the belief has path beyond a word's last pose, its steady pose is given, if it can be placed."""
    steady = {
        word: word._replace(said=word.said.steady)
        for word in words
        if word.said.steady and used.has(word.robot, word.next_seq, word.next_seq)
    }
    return [*sorted((steady.get(word, word) for word in words), key=_newest_first), *steady]


def _parents(group: Group, belief: Belief, anonymous: Anonymous, word: Word) -> Parents | None:
    said, seen = word.said, dict(zip(word.said.tags, word.said.seen, strict=False))
    if len(said.offset) not in (0, group.dof):
        return None
    private = {
        tag: name
        for robot, first, last, tag, name in anonymous
        if robot == word.robot and first <= seen.get(tag, -1) <= last
    }
    pin = pin_of(said)
    pins = np.array([[] if pin is None else [pin]], dtype=np.int64)
    tags = np.array([[private.get(tag, tag) for tag in seen]], dtype=np.int64)
    if (frame := int(belief.frames_of(word.robot, pins, tags)[0])) < 0:
        return None
    plumbs = [belief.plumb_of(belief.origin_of(frame))] * (wire.UP in said.tags)
    if frame and MINE in plumbs:
        return None
    return Parents(word, frame, pins, tags, plumbs)


def pin_of(said: PoseReport) -> int | None:
    """The pose that it hangs from, unless tags alone span its frame."""
    return said.pin if said.offset else said.pose


def _hung(group: Group, belief: Belief, used: Coverage, parents: Parents) -> _Hung:
    word, frame, pins, tags, plumbs = parents
    said = word.said
    believed, points, covariance = (column[0] for column in belief.groups(word.robot, pins, tags, plumbs))
    hung = _Hung(word, believed, points, covariance, belief.poses(plumbs))
    # A sighting that the belief doesn't have yet may be of a tag's other place.
    if (is_ahead := ~used.covers(word.robot, said.seen)).any():
        elsewhere = (
            belief.ambiguity(said.tags[: len(said.seen)], belief.origin_of(frame)) * is_ahead[:, None, None]
        )
        of_tags = slice(pins.size * group.dof, pins.size * group.dof + points.size)
        covariance[of_tags, of_tags] += block_diag(*elsewhere)
    return hung


def _placed(group: Group, belief: Belief, frame: int, some: Sequence[_Hung]) -> Iterator[LastPose]:
    """Of words with equally many pins and tags, in one frame."""
    words, dim, dof, origin = [x.word for x in some], group.dim, group.dof, belief.origin_of(frame)
    pins, points, parents = (np.array([x[column] for x in some]) for column in (1, 2, 3))
    hosts = pins[:, 0, :dim] if pins.shape[1] else points[:, 0]
    pins[..., :dim], points = pins[..., :dim] - (hosts := hosts.copy())[:, None], points - hosts[:, None]
    nudges = np.vstack([np.zeros(parents.shape[1]), _NUDGE * np.eye(parents.shape[1])])
    points = points[:, None] + nudges[:, pins.shape[1] * dof :][:, : points[0].size].reshape(
        len(nudges), *points.shape[1:]
    )
    frames = group.retract(pins, nudges[:, :dof]) if pins.shape[1] else wire.spanned(group, points)
    if len(some[0].plumbs):
        ups = group.rotation(group.retract(np.array([x.plumbs for x in some]), nudges[:, -dof:]))[..., 2]
        points = np.concatenate([points, (frames[..., :dim] + wire.LEVER_M * ups)[:, :, None]], axis=2)
    offsets = np.array([x.said.offset or (0,) * dof for x in words])[:, None]
    poses = wire.placed(
        group, frames, points, offsets, np.array([x.said.slopes(group) for x in words])[:, None]
    )
    means, slopes = poses[:, 0].copy(), group.difference(poses[:, :1], poses[:, 1:]) / _NUDGE
    means[:, :dim] += hosts
    plain = slopes.mT @ parents @ slopes
    for covariance, (robot, said, *_) in zip(plain, words, strict=True):
        if said.offset:
            root = wire.root_of(said.sizes, said.skews) / wire.levers_of(group)[:, None]
            covariance += SHARE * covariance + root @ root.T
        covariance *= belief.noisy.get(robot, 1.0) ** 2
    axes = group.along_frame_axes(means)
    wide = belief.widened(means, axes @ (plain + plain.mT) / 2 @ axes.mT, origin, hosts)
    for (robot, said, heard_s, *_), mean, covariance in zip(words, means, wide, strict=True):
        for doubt in in_stretches(robot, belief, dim):
            covariance += doubt.variances(np.array([said.pose]), mean[None], dof)[0]
        yield LastPose(robot, said.pose, said.t, said.taken_s, heard_s, frame_name(origin), mean, covariance)
