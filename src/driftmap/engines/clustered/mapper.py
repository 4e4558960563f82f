"""One robot's clustered inference in one dimension: what happens at each event and at each step."""

from collections.abc import Sequence, Set
from math import inf

from driftmap.engines.base import Outbox, Setup
from driftmap.engines.clustered.answers.joint import Joints
from driftmap.engines.clustered.answers.poses import Poses
from driftmap.engines.clustered.closures.desk import Closures
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.pacing import FRESH_S, Pacing
from driftmap.engines.clustered.path.store import Path, Stretch
from driftmap.engines.clustered.path.tiler import Tiler
from driftmap.engines.clustered.review.mark import ReviewMark
from driftmap.engines.clustered.review.review import Review
from driftmap.engines.clustered.summaries.catch_up import CatchUp
from driftmap.engines.clustered.summaries.offering import Moment
from driftmap.engines.clustered.wire.contents import Subject, is_void, subject_of
from driftmap.engines.clustered.wire.letters import Item
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.model.beliefs import Progress
from driftmap.model.measurements import Measurement
from driftmap.model.messages import Change, Record

_RECUT_S = 3.0  # While measurements flow, promoted poses on an old stretch are gathered for this long.
_REFEED_S = 5.0  # How long a robot with an old disk waits for the measurements that it lost.
_LARGE_FLEET = 40  # From here on, what every robot must receive or solve is worth sparing.
_MAX_BANS = 4  # Rounds of dropping clashing tracks for one belief.


class Mapper:
    def __init__(self, group: Group, setup: Setup) -> None:
        self._robot, self._life = setup.robot, setup.life.to_bytes(4)
        self.ledger = Ledger(group, setup.robot, setup.open_scratch())
        self._own = OwnRecords(self.ledger)
        self._path = Path(group, setup.robot, setup.read_log)
        self._tiler = Tiler(self._path, self.ledger, self._own, lambda: self._belief, setup.notes)
        self._closures = Closures(setup, self.ledger, self._own, self._tiler)
        self._review = Review(self.ledger, self._own, self._tiler, self._closures.recheck)
        self.poses = Poses(self._tiler, self._closures.ends)
        self.joints = Joints(group, setup.robot, self.poses)
        self._pacing = Pacing(setup.robot)
        self.catch_up = CatchUp(self.ledger, self._own, setup.radio, self._belief_of_own_path)
        self._mark = ReviewMark(self.ledger, setup.notes)
        self._new_lives: list[Record] = []
        self._belief: Belief | None = None  # The last one worked out, however old.
        self._believed_path = -1, 0
        self._measured, self._paused, self._heard_version = False, True, 0
        self._unsent_since_s: dict[Stretch, float] = {}
        self._reachable: Set[int] = frozenset()
        self._reviews_in_pause = 0

    def measure(self, batch: Sequence[Measurement], taken_s: float) -> None:
        self._measured = True
        known, edges = len(self._path.stretches), self._path.add(batch, taken_s)
        for stretch in self._path.stretches[known:]:
            if stretch.opens:
                self.ledger.pins.pin(stretch.anchor)
        for edge in edges:
            self._closures.add(edge)

    def absorb(self, change: Change) -> None:
        said = ([r for r in part if r.body or not is_void(r)] for part in (change.removed, change.added))
        self.catch_up.absorb(Change(*said))
        if not (self._paused and self.catch_up.is_under_way):  # A summary may yet hide these records.
            self.ledger.keep_up()
        self._new_lives += [
            r for r in change.added if r.topic // 2 == Subject.LIFE and r.owner != self._robot
        ]
        own = Change(
            *([r for r in part if r.owner == self._robot] for part in (change.removed, change.added))
        )
        self._reconcile(self._own.hear(own))

    def read(self, sender: int, item: Item) -> None:
        self._closures.read(sender, item)

    def step(self, now_s: float, reachable: Set[int]) -> Outbox:
        out, self._reachable = Outbox(), reachable
        self._pacing.stepped(now_s)
        if self._measured:
            self._measured, self._reviews_in_pause = False, 0
            self._pacing.measured(now_s, len(reachable))
        if self.ledger.version != self._heard_version:
            self._pacing.heard(now_s)
        paused = self._paused = now_s >= self._pacing.pause_s
        self._reconcile(self._own.insist(now_s))
        self._closures.inherit()
        self._greet()
        wakes_s = [self._publish(now_s, paused, out)]
        if self._closures.records.doubted:
            self._closures.records.doubted = False
            self._mark.spoil()
        if len(self.ledger.owners) >= _LARGE_FLEET and not (self._tiler.unsent or self._closures.needs_map):
            self._mark.waive()
        # What is ready leaves before a review, which may take a while.
        if now_s >= self._review_s(now_s) and not (paused and (out.records or out.letters)):
            self._run_review(paused)
            self._pacing.reviewed(now_s, self._review.has_revised)
            self._reviews_in_pause += paused
            wakes_s = [self._publish(now_s, paused, out), now_s]
        open_closures = self._closures.counts()[0] if paused else 0
        moment = Moment(now_s, self._path.last_seq, paused and not self._tiler.unsent, open_closures)
        wakes_s.append(self.catch_up.step(moment, reachable, out))
        self._heard_version = self.ledger.version
        out.notes |= self._mark.notes | self._closures.take_notes() | self._tiler.take_notes()
        self._mark.notes = {}
        out.wake_s = min(
            *wakes_s, self._own.wake_s, self._review_s(now_s), inf if paused else self._pacing.pause_s
        )
        return out

    def belief(self) -> Belief:
        """The belief from everything that the robot holds, its unpublished measurements included."""
        self.catch_up.overlay.refresh()
        self._believed_path = self._path_state
        for _ in range(_MAX_BANS):
            self._tiler.draft_all()
            self._belief = self.ledger.belief()
            clashes = {
                claim.name: ids for claim, ids in self._belief.clashes.items() if claim.name[0] == self._robot
            }
            clashing = (
                [piece for piece in self._tiler.all_pieces() if piece.name in clashes] if clashes else []
            )
            if not clashing:
                return self._belief
            for piece in clashing:
                self._tiler.ban(piece, clashes[piece.name])
        self._tiler.draft_all()
        self._belief = self.ledger.belief()
        return self._belief

    def progress(self) -> Progress:
        working, silent, away = self._closures.counts()
        counts = {
            "measurements": self.ledger.measurements if self._paused else self.ledger.measurements_counted,
            "records": self.ledger.size,
            "reviews_in_pause": self._reviews_in_pause,
            "robots_summarised": self.catch_up.overlay.in_use,
            "promoted_poses": len(self.ledger.pins.poses),
            "closures_pulled": self._closures.records.pulled,
            "closures_out_of_reach": away,
        }
        if self._tiler.unsent or self._tiler.blocked or self._path.changed:
            return Progress("catching_up", "it has measurements that are not yet published", counts)
        if working:
            return Progress("catching_up", "it is agreeing closures with its peers", counts)
        if self.catch_up.overlay.in_use:
            return Progress(
                "catching_up", "summaries stand in for messages that are still on their way", counts
            )
        if not self._mark.is_current:
            return Progress(
                "catching_up", "it has not yet checked its messages against the newest map", counts
            )
        if silent:
            return Progress(
                "stalled", f"{silent} closures name poses that their peers don't answer for", counts
            )
        return Progress("settled", "", counts)

    def _reconcile(self, changed: list[Record]) -> None:
        """Mend the robot's own records where they have changed behind its back."""
        for record in changed:
            if subject_of(record.topic) == Subject.PIECES:
                self._tiler.disturb(set(self._path.overlapping(record.first, record.last)))
            elif subject_of(record.topic) == Subject.EDGES:
                self._closures.records.reconcile(record)

    @property
    def _path_state(self) -> tuple[int, int]:
        """It changes whenever the robot's own pieces come to name other poses."""
        return self._path.last_seq, len(self.ledger.pins.history)

    def _belief_of_own_path(self) -> Belief:
        """One that holds the robot's present pieces, though perhaps not the others' newest."""
        return self._belief if self._belief and self._believed_path == self._path_state else self.belief()

    def _run_review(self, paused: bool) -> None:
        belief = self.belief()
        self._mark.begin()
        if not self._mark.passed_before:
            self._review.run(belief, paused, self._mark.inherited)
            self._mark.note_checked(len(self._path.stretches))
        self._mark.end()

    def _review_s(self, now_s: float) -> float:
        if self._mark.is_current and not self._tiler.unsent:
            return inf
        robots = max(len(self.ledger.owners), len(self._reachable))
        return self._pacing.review_s(now_s, robots, self._closures.needs_map, self.catch_up.is_under_way)

    def _greet(self) -> None:
        """Say that this is a new life, and notice when a peer says so."""
        if [record.body for record in self._own.overlapping(Subject.LIFE)] != [self._life]:
            self._own.publish(Subject.LIFE, 0, 0, self._life)
        for record in self._new_lives:
            self._closures.post.greet(record.owner, record.body)
        self._new_lives.clear()

    def _publish(self, now_s: float, paused: bool, out: Outbox) -> float:
        """Everything that can be done without a new belief. Returns when there will be more."""
        wake_s = self._closures.step(now_s, self._pacing.pause_s, self._reachable, self._belief, out)
        wake_s = min(wake_s, self._release_pieces(now_s, paused))
        out.records += self._own.take_ready(now_s)
        return wake_s

    def _release_pieces(self, now_s: float, paused: bool) -> float:
        if now_s >= (give_up_s := self._pacing.pause_s + _REFEED_S):
            self._tiler.stop_waiting()
        self._tiler.take_note()
        since_s = {stretch: self._unsent_since_s.get(stretch, now_s) for stretch in self._tiler.unsent}
        wake_s = inf
        for stretch in sorted(since_s, key=lambda stretch: stretch.number):
            is_open = stretch is self._path.stretches[-1]
            due_s = since_s[stretch] + (FRESH_S + 2 if is_open else _RECUT_S)
            if paused or now_s >= due_s:
                self._tiler.release(stretch)
                del since_s[stretch]
            else:
                wake_s = min(wake_s, due_s)
        self._unsent_since_s = since_s
        return min(wake_s, give_up_s) if self._tiler.blocked else wake_s
