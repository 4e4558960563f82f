"""The owner's side of a closure: from the measurement to a term, a rejection or a promotion."""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from struct import Struct
from zlib import crc32

import numpy as np

from driftmap.engines.summed.chain.chain import noise_roots
from driftmap.engines.summed.chain.window import Window
from driftmap.engines.summed.closures import messages
from driftmap.engines.summed.closures.cavities import Matrix, Vector
from driftmap.engines.summed.closures.ends import Cavities, Ends, Key, Rows, Run, clusters
from driftmap.engines.summed.closures.messages import Leaning
from driftmap.engines.summed.closures.poses import PathReader, Waiting
from driftmap.engines.summed.closures.post import Post
from driftmap.engines.summed.closures.promotion import Reason, reason_to_promote
from driftmap.engines.summed.contract import Believed, Cover, Surroundings, Term
from driftmap.engines.summed.wire import letters
from driftmap.engines.summed.wire.letters import Answer, Ask, Reply, Says
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints
from driftmap.model.measurements import Closure, Measurement

_NOTE = b"co"
_TAKEN = Struct("<d")
_MOST_ROUNDS = 8
_LARGEST_SIGMA = 1e3


@dataclass(slots=True, eq=False)
class _Open:
    """An own closure that is not decided yet."""

    closure: Closure
    taken_s: float
    leaning: Leaning = field(init=False)
    ask: Ask = field(init=False)
    answer: Answer = field(init=False)
    rounds: int = 0
    reason: Reason | None = None  # To promote it.

    @property
    def key(self) -> Key:
        return Key(True, self.closure.peer, self.closure.seq)


@dataclass
class Decided:
    terms: list[tuple[int, Term]] = field(default_factory=list)
    promoted: list[tuple[Closure, float]] = field(default_factory=list)


class Asking:
    def __init__(
        self,
        group: Group,
        robot: int,
        notes: Mapping[bytes, bytes],
        read_log: Callable[[int, int], Sequence[Measurement]],
        path: PathReader,
        surroundings: Surroundings,
        ends: Ends,
        post: Post,
    ) -> None:
        self._group, self._robot, self._read_log = group, robot, read_log
        self._path, self._ends, self._post = path, ends, post
        self.open: dict[int, _Open] = {}
        self.promotions: Counter[Reason] = Counter()
        self._unsaved: dict[int, bool] = {}  # By seq: whether it has a note.
        self._waiting: Waiting[_Open] = Waiting(path, surroundings)
        self._answered: defaultdict[int, list[_Open]] = defaultdict(list)  # By peer.
        self._strangers: list[_Open] = []
        self._refused: list[_Open] = []  # To reject or promote. They have no end.
        self._withdrawn: list[_Open] = []  # The same, with an end to take out.
        for key in sorted(key for key in notes if key.startswith(_NOTE)):
            seq = int.from_bytes(key[len(_NOTE) :])
            self._unsaved[seq] = True
            for closure in read_log(seq, seq):
                if isinstance(closure, Closure):
                    self.add(closure, *_TAKEN.unpack(notes[key]))
        self._unsaved = {seq: True for seq in self._unsaved if seq not in self.open}

    def add(self, closure: Closure, taken_s: float) -> None:
        if closure.seq in self.open:
            return
        self.open[closure.seq] = case = _Open(closure, taken_s)
        self._unsaved.setdefault(closure.seq, False)
        case.reason = reason_to_promote(trusted=closure.trusted, to_itself=closure.peer == self._robot)
        if case.reason is None:
            self._waiting.add(closure.pose, closure.seq, case)
        else:
            self._refused.append(case)

    def read(self, peer: int, item: Answer | Reply) -> None:
        topic = Says.ASK, item.seq
        if not isinstance(ask := self._post.unanswered(peer, topic), Ask):
            return
        case = self.open[item.seq]
        if isinstance(item, Answer):
            if item.echo != ask.echo or len(item.half) != len(ask.tags) + len(item.others):
                return
            case.answer = item
            self._answered[peer].append(case)
        elif item.says == Says.PROMOTE:
            case.reason = Reason(item.number)
            self._withdrawn.append(case)
        elif item.number != ask.echo:
            return
        elif item.says == Says.LATER:
            self._post.put_off(peer, topic)
            return
        else:
            (self._strangers if item.says == Says.STRANGER else self._withdrawn).append(case)
        self._post.settle(peer, topic)

    def step(self, believed: Believed, flush: bool) -> Decided:
        decided = Decided()
        for window, cases in self._waiting.take():
            if window:
                self._prepare(window, cases)
            else:
                self._refuse(cases, [reason_to_promote(is_summed=False)] * len(cases))
        # A peer's answers are taken together, since each changes the cavities of its neighbours.
        peers = [peer for peer in self._answered if not self._post.expects_answers(peer)]
        for cluster in clusters(
            (case.closure.pose, case) for peer in peers for case in self._answered.pop(peer)
        ):
            self._hear([case for _, case in cluster], believed, decided)
        self._judge_strangers(flush)
        for cluster in clusters((case.closure.pose, case) for case in self._withdrawn):
            run = self._ends.around(cluster[0][0], cluster[-1][0])
            run.remove(run.places(case.key for _, case in cluster))
            self._ends.store(run)
        refused, self._refused, self._withdrawn = self._refused + self._withdrawn, [], []
        for case in self._close(refused, believed):
            seq = np.array([case.closure.seq])
            if case.reason is None:
                decided.terms.append((case.closure.pose, Term(Cover(seq.repeat(2)[None], seq), ())))
            else:
                decided.promoted.append((case.closure, case.taken_s))
                self.promotions[case.reason] += 1
        return decided

    def take_notes(self) -> dict[bytes, bytes | None]:
        """A note for each open closure. Its term may outlive the notes that hold its force."""
        unsaved, self._unsaved = self._unsaved, {}
        return {
            _NOTE + seq.to_bytes(8): _TAKEN.pack(self.open[seq].taken_s) if seq in self.open else None
            for seq, has_note in unsaved.items()
            if has_note or seq in self.open
        }

    def _refuse(self, cases: list[_Open], reasons: Sequence[Reason | None]) -> None:
        for case, reason in zip(cases, reasons, strict=True):
            case.reason = reason
        self._refused += cases

    def _close(self, cases: list[_Open], believed: Believed) -> list[_Open]:
        """Those that the evidence doesn't account for yet. The rest were asked again only for their force."""
        seqs = [case.closure.seq for case in cases]
        for seq in seqs:
            del self.open[seq]
            self._unsaved.setdefault(seq, True)
        covered = believed.covers(self._robot, seqs) if seqs else ()
        return [case for case, is_covered in zip(cases, covered, strict=True) if not is_covered]

    def _prepare(self, window: Window, cases: list[_Open]) -> None:
        """Makes the ends and their asks, whether or not the peers are in reach."""
        group, free, rows = self._group, window.unpinned(), self._rows_of([case.closure for case in cases])
        places, turns = window.poses.searchsorted(rows["pose"]), rows["matrices"][:, Matrix.SLOPE]
        spreads = turns @ free.spreads[places] @ turns.mT
        strengths = messages.strengths(rows["matrices"][:, Matrix.NOISE].astype(np.float64), spreads)
        has_frame = len(window.landmarks) >= group.dim
        reasons = [reason_to_promote(shares_frame=has_frame, strength=each) for each in strengths.tolist()]
        run = self._ends.around(cases[0].closure.pose, cases[-1].closure.pose)
        at, copies = run.places(case.key for case in cases), self._copies(run, rows)
        is_new = (at < 0) & ~copies & np.array([reason is None for reason in reasons])
        if out := np.flatnonzero((at < 0) & ~is_new).tolist():
            self._refuse([cases[i] for i in out], [None if copies[i] else reasons[i] for i in out])
        kept = np.flatnonzero(is_new | (at >= 0))
        if not len(kept):
            return
        run.insert(rows[is_new], free)
        cases, places = [cases[i] for i in kept.tolist()], places[kept]
        at = run.places(case.key for case in cases)
        run.tell(at[is_new[kept]], run.cavities())
        self._ends.store(run)
        self._first_asks(window, free, places, cases, run.rows[at])

    def _rows_of(self, closures: list[Closure]) -> Rows:
        group, rows = self._group, self._ends.blank(len(closures))
        values, roots = (
            group.normalised(np.array([c.value for c in closures])),
            noise_roots(closures, group.dof),
        )
        for name in "pose", "peer", "seq", "peer_pose":
            rows[name] = [getattr(closure, name) for closure in closures]
        rows["owned"], rows["vectors"][:, Vector.MEASURED] = True, (logs := group.log(values))
        rows["mark"] = _marks(group, closures, values, logs)
        information = roots.mT @ roots + np.eye(group.dof) / _LARGEST_SIGMA**2
        rows["matrices"][:, Matrix.NOISE] = np.linalg.cholesky(np.linalg.inv(information))
        rows["matrices"][:, Matrix.SLOPE] = group.adjoint(group.inverse(values))
        return rows

    def _copies(self, run: Run, rows: Rows) -> np.ndarray:
        """Which repeat a closure that has an end here. Between two robots' reports, the lower id decides."""
        seen: dict[tuple[int, int, int], tuple[bool, int]] = {}
        copies = []
        for table in run.rows, rows:
            for pose, peer, mark, owned, seq in table[["pose", "peer", "mark", "owned", "seq"]].tolist():
                was_owned, first = seen.setdefault((pose, peer, mark), (owned, seq))
                if table is rows:
                    copies.append(
                        first != seq and self._repeats(first, seq) if was_owned else self._robot < peer
                    )
        return np.array(copies)

    def _repeats(self, first: int, seq: int) -> bool:
        closure = self.open[seq].closure
        return any(
            isinstance(other, Closure)
            and (other.peer_pose, other.value) == (closure.peer_pose, closure.value)
            for other in self._read_log(first, first)
        )

    def _first_asks(self, window: Window, free: Window, places: Ints, cases: list[_Open], rows: Rows) -> None:
        group, named = self._group, messages.named_tags(free, places)
        claimed = group.compose(
            window.means[places], group.normalised(np.array([c.closure.value for c in cases]))
        )
        # Asks to one peer that name the same tags share one shape, as seen from the first one's pose.
        firsts: dict[tuple[int, bytes], int] = {}
        leads = [
            firsts.setdefault((case.closure.peer, named[i].tobytes()), i) for i, case in enumerate(cases)
        ]
        seen = (window.points - claimed[:, None, : group.dim]) @ group.rotation(claimed)
        shapes = {i: (window.landmarks[named[i]], seen[i, named[i]]) for i in firsts.values()}
        logs = group.difference(claimed[leads], claimed)
        shifts, roots = told_by_owner(group, rows)
        versions, marks = rows["told_version"].tolist(), rows["mark"].tolist()
        for i, (case, leaning) in enumerate(zip(cases, Leaning.of(window, places), strict=True)):
            closure, case.leaning = case.closure, leaning
            shape, cavity = shapes[leads[i]], (shifts[i], roots[i])
            case.ask = Ask(closure.seq, versions[i], closure.peer_pose, marks[i], *shape, logs[i], *cavity)
            self._post.ask(closure.peer, (Says.ASK, closure.seq), case.ask)

    def _hear(self, cases: list[_Open], believed: Believed, decided: Decided) -> None:
        """Keeps the answers. A closure gets its term, unless its cavity is no longer what the peer used."""
        group, run = self._group, self._ends.around(cases[0].closure.pose, cases[-1].closure.pose)
        at, matrices, vectors = (
            run.places(case.key for case in cases),
            run.rows["matrices"],
            run.rows["vectors"],
        )
        roots, own_shifts = np.array([c.ask.root for c in cases]), np.array([c.ask.shift for c in cases])
        forces = np.linalg.solve(roots.mT, np.array([c.answer.force for c in cases])[..., None])[..., 0]
        shifts, spreads = (
            times(roots, np.array([c.answer.shift for c in cases])),
            roots @ [c.answer.spread for c in cases],
        )
        spreads, noise = spreads @ spreads.mT, matrices[at, Matrix.NOISE].astype(np.float64)
        gaps = times(roots @ roots.mT + spreads, forces) - own_shifts + shifts
        vectors[at, Vector.GAP], vectors[at, Vector.HEARD], run.rows["heard"][at] = -gaps, shifts, True
        matrices[at, Matrix.HEARD] = np.linalg.cholesky(noise @ noise.mT + spreads)
        found = run.cavities()
        again = found.stale[at] & np.array([case.rounds < _MOST_ROUNDS for case in cases])
        if again.any():
            self._ask_again(
                [case for case, is_so in zip(cases, again, strict=True) if is_so], run, at[again], found
            )
        self._ends.store(run, found)
        means = group.retract(
            np.array([c.leaning.mean for c in cases]), vectors[at, Vector.MEASURED].astype(np.float64)
        )
        named = dict(zip(cases, group.retract(means, -gaps), strict=True))
        for case in self._close(
            [case for case, is_so in zip(cases, again, strict=True) if not is_so], believed
        ):
            closure, robots = case.closure, (self._robot, case.closure.peer)
            halves = messages.term_messages(group, robots, case.leaning, named[case], case.ask, case.answer)
            needs = np.array(
                [[self._robot, self._path.seq_of(closure.pose)], [closure.peer, case.answer.pose_seq]]
            )
            cover = Cover(np.array([[closure.seq, closure.seq]]), taken_s=case.taken_s)
            decided.terms.append((closure.pose, Term(cover, halves, needs)))

    def _ask_again(self, cases: list[_Open], run: Run, at: Ints, found: Cavities) -> None:
        run.tell(at, found)
        run.rows["told_version"][at] += 1
        told = zip(
            run.rows["told_version"][at].tolist(), *told_by_owner(self._group, run.rows[at]), strict=True
        )
        for case, (version, shift, root) in zip(cases, told, strict=True):
            case.ask, case.rounds = (
                replace(case.ask, version=version, shift=shift, root=root),
                case.rounds + 1,
            )
            self._post.ask(case.closure.peer, (Says.ASK, case.closure.seq), case.ask)

    def _judge_strangers(self, flush: bool) -> None:
        """Two robots may be blind to each other's tags, so that proves nothing until some are shared."""
        if not self._strangers or not ((has_heard := self._ends.has_heard()) or flush):
            return
        for case in self._strangers:
            case.reason = None if has_heard else reason_to_promote(shares_frame=False)
        self._withdrawn, self._strangers = self._withdrawn + self._strangers, []


def told_by_owner(group: Group, rows: Rows) -> tuple[Floats, Floats]:
    """The shifts and roots of the messages to the peers: the cavities, with the measurements' noise."""
    noise, told = (rows["matrices"][:, which].astype(np.float64) for which in (Matrix.NOISE, Matrix.TOLD))
    roots = letters.rounded_root(group, np.linalg.cholesky(noise @ noise.mT + told @ told.mT))
    return rows["vectors"][:, Vector.TOLD].astype(np.float64), roots


def _marks(group: Group, closures: list[Closure], values: Floats, logs: Floats) -> list[int]:
    """Of what stays when a closure is told from its other end: its poses, its length and its angle."""
    lengths = np.linalg.norm(values[:, : group.dim], axis=1).round(3).tolist()
    angles = np.linalg.norm(logs[:, group.dim :], axis=1).round(4).tolist()
    return [
        crc32(repr((sorted([closure.pose, closure.peer_pose]), length, angle)).encode()) % letters.MARKS
        for closure, length, angle in zip(closures, lengths, angles, strict=True)
    ]
