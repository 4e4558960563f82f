"""Keeps every measurement off the path in a record: its own, or that of a run of pulled closures."""

from collections.abc import Callable, Sequence, Set

import numpy as np

from driftmap.engines.clustered.closures import forces, layout
from driftmap.engines.clustered.closures.layout import Layout
from driftmap.engines.clustered.closures.pulled import Pulled, Run, Standing
from driftmap.engines.clustered.closures.window import Windows
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.path.store import Path, Stretch
from driftmap.engines.clustered.wire import edges, letters
from driftmap.engines.clustered.wire.contents import Subject
from driftmap.engines.clustered.wire.letters import End
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Kind
from driftmap.model.arrays import Floats, Ints
from driftmap.model.measurements import Measurement, Noisy
from driftmap.model.messages import Record

_MAX_RUN = 32


class EdgeRecords:
    def __init__(
        self,
        robot: int,
        path: Path,
        windows: Windows,
        own: OwnRecords,
        read_log: Callable[[int, int], Sequence[Measurement]],
    ) -> None:
        self.runs: list[Run] = []
        self._robot, self._path, self._own, self._read_log = robot, path, own, read_log
        self._group, self._windows = path.group, windows
        self.needs_map = False  # A run is waiting for a newer belief.
        self._singles: set[int] = set()
        self._run_of: dict[int, Run] = {}
        self._growing: Run | None = None
        self._unpublished: dict[Run, None] = {}
        self._promoted: list[Pulled] = []

    def add_single(self, edge: Noisy) -> None:
        self._growing = None
        self._publish_single(edge)

    def add_pulled(self, pulled: Pulled) -> None:
        stretch, run = self._path.stretch_of(pulled.closure.pose), self._growing
        assert stretch
        if run is None or run.stretch is not stretch or len(run.members) == _MAX_RUN:
            run = self._growing = Run(stretch)
            self.runs.append(run)
        run.members.append(pulled)
        self._run_of[pulled.seq] = run
        if pulled.standing == Standing.PROMOTED or self._is_single(pulled.seq):
            self.promote(pulled)
        elif pulled.standing != Standing.OPEN:
            self._unpublished[run] = None

    def decide(self, pulled: Pulled, standing: Standing) -> None:
        pulled.standing = standing
        self._unpublished[self._run_of[pulled.seq]] = None

    def promote(self, pulled: Pulled) -> None:
        """Publish a closure as it was measured. Both owners then make its ends shared variables."""
        run = self._run_of.pop(pulled.seq)
        place = run.members.index(pulled)
        after = Run(run.stretch, run.members[place + 1 :])
        del run.members[place:]
        self._run_of.update(dict.fromkeys((member.seq for member in after.members), after))
        self.runs = [other for other in self.runs if other.members] + [after] * bool(after.members)
        if self._growing is run:
            self._growing = after if after.members else None
        self._unpublished.update(dict.fromkeys(half for half in (run, after) if half.members))
        pulled.standing = Standing.PROMOTED
        self._promoted.append(pulled)
        self._publish_single(pulled.closure)

    def take_promoted(self) -> list[Pulled]:
        promoted, self._promoted = self._promoted, []
        return promoted

    def reconcile(self, news: Record) -> None:
        """Mend what a record from an earlier life has displaced."""
        for seq in [seq for seq in self._singles if news.first <= seq <= news.last]:
            if not self._is_single(seq):
                edge = self._read_log(seq, seq)[0]
                assert isinstance(edge, Noisy)
                self._publish_single(edge)
        for pulled in [m for run in self.runs for m in run.members if news.first <= m.seq <= news.last]:
            self._unpublished[self._run_of[pulled.seq]] = None
            if self._is_single(pulled.seq):
                self.promote(pulled)

    def ends(self, members: Sequence[Pulled]) -> list[End]:
        return [letters.decode_end(self._group, side.end) for member in members for side in member.sides]

    def believed(self, run: Run, belief: Belief | None) -> Layout | None:
        """The belief's layout, if it holds all that the run's pull touches."""
        return layout.believed(belief, (self._robot, run.stretch.anchor), self.ends(run.accepted))

    def sketched(self, stretch: Stretch, members: Sequence[Pulled]) -> Layout | None:
        ends = self.ends(members)
        if not all(map(layout.overlap, ends[0::2], ends[1::2])):
            return None
        return layout.sketched(self._windows.around(stretch), stretch.anchor, ends)

    def stretch_of(self, pulled: Pulled) -> Stretch:
        return self._run_of[pulled.seq].stretch

    def evaluate(self, members: Sequence[Pulled], positions: Callable[[Ints], Floats]) -> forces.Forces:
        shifts = np.array([letters.decode_vector(self._group, s.shift) for m in members for s in m.sides])
        return forces.evaluate(
            self._group, [m.closure for m in members], self.ends(members), shifts, positions
        )

    def body(self, run: Run, landmarks: Ints, gradients: Floats, anchor: Floats) -> bytes:
        """A run's record, from the gradient that each accepted closure puts on each of its landmarks."""
        group, seqs = self._group, np.array([member.seq for member in run.decided])
        rejected = np.array([member.seq for member in run.decided if member.standing == Standing.OUT])
        ids, places = np.unique(landmarks, return_inverse=True)
        pull = np.zeros((len(ids), group.dim))
        np.add.at(pull, places.ravel(), gradients.reshape(-1, group.dim))
        taken_s = self._path.taken_s(run.accepted[-1].seq) if run.accepted else 0.0
        turned = (pull @ group.rotation(anchor)).ravel()
        return edges.encode_pull(run.stretch.anchor, seqs, rejected, ids, turned, taken_s)

    def current(self, run: Run) -> Record | None:
        """The live record that says what the run has decided, if there is one."""
        members = run.decided
        records = self._own.overlapping(Subject.EDGES, members[0].seq, members[-1].seq) if members else []
        if len(records) != 1:
            return None
        content = self._own.content(records[0])
        same = _seqs(content.covered) == [member.seq for member in members]
        out = [member.seq for member in members if member.standing == Standing.OUT]
        return records[0] if same and content.rejected.tolist() == out else None

    def publish_due(self, now_s: float, wait_s: float, reachable: Set[int], belief: Belief | None) -> float:
        """Publish runs that are complete or have waited long enough. Returns when to look again."""
        wake_s, self.needs_map = float("inf"), False
        for run in list(self._unpublished):
            if not run.decided or self.current(run) or not self._adds_evidence(run):
                del self._unpublished[run]
                run.due_s = None
                continue
            run.due_s = now_s if run.due_s is None else run.due_s
            unfinished = any(
                member.closure.peer in reachable and (member.standing == Standing.OPEN or member.rounds > 1)
                for member in run.members
            )
            if unfinished and now_s < run.due_s + wait_s:
                wake_s = min(wake_s, run.due_s + wait_s)
            elif not run.accepted:
                nowhere = self._group.identity()
                self.publish(run, self.body(run, np.empty(0, dtype=np.int64), np.empty(0), nowhere))
            elif where := self.believed(run, belief) or self.sketched(run.stretch, run.accepted):
                batch = self.evaluate(run.accepted, where.positions)
                self.publish(run, self.body(run, batch.landmarks, batch.gradients, where.anchor))
            else:
                self.needs_map = True
        return wake_s

    def publish(self, run: Run, body: bytes) -> None:
        self._own.publish(Subject.EDGES, run.decided[0].seq, run.decided[-1].seq, body)
        self._unpublished.pop(run, None)
        run.due_s = None

    def _adds_evidence(self, run: Run) -> bool:
        """False while a record from before a lost disk covers more than the run has caught up with."""
        seqs = {member.seq for member in run.decided}
        records = self._own.overlapping(Subject.EDGES, min(seqs), max(seqs))
        return not seqs < {seq for record in records for seq in _seqs(self._own.content(record).covered)}

    def _is_single(self, seq: int) -> bool:
        claims = [
            self._own.content(record).claim for record in self._own.overlapping(Subject.EDGES, seq, seq)
        ]
        return any(claim and claim.kind != Kind.PULL for claim in claims)

    def _publish_single(self, edge: Noisy) -> None:
        self._singles.add(edge.seq)
        taken_s, held = self._path.taken_s(edge.seq), self._own.overlapping(Subject.EDGES, edge.seq, edge.seq)
        if self._is_single(edge.seq):
            stated_s = self._own.content(held[0]).taken_s
            if held[0].body == edges.encode_single(self._group, self._robot, edge, stated_s):
                return
        body = edges.encode_single(self._group, self._robot, edge, taken_s)
        self._own.publish(Subject.EDGES, edge.seq, edge.seq, body)


def _seqs(covered: Ints) -> list[int]:
    return [seq for first, last in covered.tolist() for seq in range(first, last + 1)]
