"""One robot's clustered inference in one dimension: what happens at each event and at each step."""

from collections import defaultdict
from collections.abc import Sequence, Set
from math import inf

from driftmap.engines.base import Outbox, Setup
from driftmap.engines.clustered.closures.edge_records import EdgeRecords
from driftmap.engines.clustered.closures.ends import Ends
from driftmap.engines.clustered.closures.puller import Puller
from driftmap.engines.clustered.closures.reactions import Reactions
from driftmap.engines.clustered.closures.window import MARGIN_POSES, Windows
from driftmap.engines.clustered.joint import Joints
from driftmap.engines.clustered.ledger import Ledger
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.pacing import FRESH_S, Pacing
from driftmap.engines.clustered.path.store import Path, Stretch
from driftmap.engines.clustered.path.tiler import Tiler
from driftmap.engines.clustered.poses import Poses
from driftmap.engines.clustered.review import Review
from driftmap.engines.clustered.review_mark import ReviewMark
from driftmap.engines.clustered.summaries.catch_up import CatchUp
from driftmap.engines.clustered.summaries.offering import Moment
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.contents import Subject, subject_of
from driftmap.engines.clustered.wire.letters import Item, Says
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.model.beliefs import Progress
from driftmap.model.measurements import Closure, Measurement
from driftmap.model.messages import Change, Letter, Record

_LIFE_NOTE = b"l"
_RECUT_S = 3.0  # While measurements flow, promoted poses on an old stretch are gathered for this long.
_REFEED_S = 5.0  # How long a robot with an old disk waits for the measurements that it lost.
_LARGE_FLEET = 40  # From here on, what every robot must receive or solve is worth sparing.
_MAX_BANS = 4  # Rounds of dropping clashing tracks for one belief.


class Mapper:
    def __init__(self, group: Group, setup: Setup) -> None:
        self._group, self._robot, self._life = group, setup.robot, setup.life.to_bytes(4)
        self.ledger = Ledger(group, setup.robot, setup.open_scratch())
        self._own = OwnRecords(self.ledger)
        self._path = Path(group, setup.robot, setup.read_log)
        self._tiler = Tiler(self._path, self.ledger, self._own, self._is_mapped)
        self._windows = Windows(self._tiler)
        self._reactions = Reactions(self._own, self._swings_map, setup.notes)
        self._ends = Ends(self._path, self._windows, self.ledger.pins, self._reactions, setup.notes)
        self._edges = EdgeRecords(setup.robot, self._path, self._windows, self._own, setup.read_log)
        self._puller = Puller(group, setup.robot, self._edges, setup.notes)
        self._review = Review(self.ledger, self._own, self._tiler, self._edges, self._puller)
        self.poses = Poses(self._tiler, self._ends)
        self.joints = Joints(group, setup.robot, self.poses)
        self._pacing = Pacing(setup.robot)
        self.catch_up = CatchUp(self.ledger, self._own, setup.radio, self.belief)
        self._lives = {key: life for key, life in setup.notes.items() if key[:1] == _LIFE_NOTE}
        self._mark = ReviewMark(self.ledger, setup.notes)
        self._new_lives: list[Record] = []
        self._belief: Belief | None = None  # The last one worked out, however old.
        self._measured, self._paused, self._heard_version = False, True, 0
        self._unsent_since_s: dict[Stretch, float] = {}
        self._reachable: Set[int] = frozenset()

    def measure(self, batch: Sequence[Measurement], taken_s: float) -> None:
        self._measured = True
        known, edges = len(self._path.stretches), self._path.add(batch, taken_s)
        for stretch in self._path.stretches[known:]:
            if stretch.opens:
                self.ledger.pins.add_origin(stretch.anchor)
        for edge in edges:
            if isinstance(edge, Closure) and self._may_pull(edge):
                self._puller.add(edge)
            else:
                self._edges.add_single(edge)

    def absorb(self, change: Change) -> None:
        self.catch_up.absorb(change)
        self.ledger.keep_up()
        self._new_lives += [
            r for r in change.added if r.topic // 2 == Subject.LIFE and r.owner != self._robot
        ]
        own = Change(
            *([r for r in part if r.owner == self._robot] for part in (change.removed, change.added))
        )
        self._reconcile(self._own.hear(own))

    def read(self, sender: int, item: Item) -> None:
        (self._ends if item.says in (Says.ASK, Says.FORCE) else self._puller).read(sender, item)

    def step(self, now_s: float, reachable: Set[int]) -> Outbox:
        out, self._reachable = Outbox(), reachable
        self._pacing.stepped(now_s)
        if self._measured:
            self._measured = False
            self._pacing.measured(now_s, len(reachable))
        if self.ledger.version != self._heard_version:
            self._pacing.heard(now_s)
        paused = self._paused = now_s >= self._pacing.pause_s
        self._reconcile(self._own.insist(now_s))
        self._greet(out)
        wakes_s = [self._publish(now_s, paused, out)]
        if len(self.ledger.owners) >= _LARGE_FLEET and not (self._tiler.unsent or self._puller.needs_map):
            self._mark.waive()
        # What is ready leaves before a review, which may take a while.
        if now_s >= self._review_s(now_s) and not (paused and (out.records or out.letters)):
            self._pacing.reviewed(now_s)
            self._run_review(paused)
            wakes_s = [self._publish(now_s, paused, out), now_s]
        is_agreeing = paused and (self._puller.counts(reachable)[0] > 0 or self._ends.busy)
        moment = Moment(now_s, self._path.last_seq, paused and not self._tiler.unsent, is_agreeing)
        wakes_s.append(self.catch_up.step(moment, reachable, out))
        self._heard_version = self.ledger.version
        out.notes |= self._ends.notes | self._mark.notes | self._reactions.notes | self._puller.take_notes()
        self._ends.notes, self._mark.notes, self._reactions.notes = {}, {}, {}
        out.wake_s = min(
            *wakes_s, self._own.wake_s, self._review_s(now_s), inf if paused else self._pacing.pause_s
        )
        return out

    def belief(self) -> Belief:
        """The belief from everything that the robot holds, its unpublished measurements included."""
        self.catch_up.overlay.refresh()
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
        working, silent, away = self._puller.counts(self._reachable)
        counts = {
            "measurements": self.ledger.measurements if self._paused else self.ledger.measurements_counted,
            "records": self.ledger.size,
            "robots_summarised": self.catch_up.overlay.in_use,
            "promoted_poses": len(self.ledger.pins.stiffness),
            "closures_pulled": sum(len(run.members) for run in self._edges.runs),
            "closures_out_of_reach": away,
        }
        if self._tiler.unsent or self._tiler.blocked or self._path.changed:
            return Progress("catching_up", "it has measurements that are not yet published", counts)
        if working or self._ends.busy:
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
                self._edges.reconcile(record)

    def _may_pull(self, closure: Closure) -> bool:
        return not closure.trusted and closure.peer != self._robot and self._path.sees_landmarks

    def _swings_map(self, pose: int) -> bool:
        """Whether a frame may hang from that own pose. In a small fleet, promoting is cheap, so assume it."""
        if pose in self.ledger.pins.with_prior:
            return len(self.ledger.owners_with_prior) < _LARGE_FLEET
        frame = self._belief.frame_of((self._robot, pose)) if self._belief else None
        return len(self.ledger.owners) < _LARGE_FLEET or frame in (None, (self._robot, pose))

    def _is_mapped(self, landmark: int) -> bool:
        return self._belief is not None and self._belief.frame_of(landmark) is not None

    def _run_review(self, paused: bool) -> None:
        belief = self.belief()
        self._mark.begin()
        if not self._mark.passed_before:
            self._ends.reconsider(belief, self._robot)
            self._review.run(belief)
            ahead = 0 if paused else MARGIN_POSES
            self._puller.promote_orphans(belief, lambda robot, pose: self.ledger.reaches(robot, pose + ahead))
        self._mark.end()

    def _review_s(self, now_s: float) -> float:
        if self._mark.is_current and not self._tiler.unsent:
            return inf
        return self._pacing.review_s(
            now_s, max(len(self.ledger.owners), len(self._reachable)), self._puller.needs_map
        )

    def _greet(self, out: Outbox) -> None:
        """Say that this is a new life, and notice when a peer says so."""
        if [record.body for record in self._own.overlapping(Subject.LIFE)] != [self._life]:
            self._own.publish(Subject.LIFE, 0, 0, self._life)
        for record in self._new_lives:
            key = _LIFE_NOTE + record.owner.to_bytes(8)
            if self._lives.get(key) != record.body:
                out.notes[key] = self._lives[key] = record.body
                self._puller.peer_restarted(record.owner)
        self._new_lives.clear()

    def _publish(self, now_s: float, paused: bool, out: Outbox) -> float:
        """Everything that can be done without a new belief. Returns when there will be more."""
        wake_s = self._talk(now_s, paused, out)
        patience_s = 1.5 if paused else FRESH_S + 5
        wake_s = min(wake_s, self._edges.publish_due(now_s, patience_s, self._reachable, self._belief))
        wake_s = min(wake_s, self._release_pieces(now_s, paused))
        out.records += self._own.take_ready(now_s)
        return wake_s

    def _talk(self, now_s: float, paused: bool, out: Outbox) -> float:
        """Run the closures' conversations as far as they go without a peer."""
        post: defaultdict[int, list[Item]] = defaultdict(list)
        while True:
            self._puller.weigh(self._belief)
            items, wake_s = self._puller.requests(now_s, paused, self._reachable)
            for robot, item in items + self._ends.replies(paused):
                post[robot].append(item)
            if self._robot not in post:
                break
            for item in post.pop(self._robot):
                self.read(self._robot, item)
        for robot, items_for_it in post.items():
            out.letters += [
                Letter(self._robot, robot, body) for body in letters.pack(self._group.dim, items_for_it)
            ]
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
