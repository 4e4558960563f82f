"""What the fault search does not require. Each excuse covers only what its reason does."""

from collections.abc import Collection, Sequence
from dataclasses import replace
from functools import cache
from itertools import islice, pairwise

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import POSE_STEP, Finding
from driftmap.audit.evidence import absent, included_of, lasts_of
from driftmap.audit.network import groups_of
from driftmap.audit.solving.normal import Factoriser, Normal, columns_of
from driftmap.audit.solving.problem import MINE
from driftmap.audit.streamed.condense import own_problem
from driftmap.audit.tables import TO_PEERS
from driftmap.model.answers import Snapshot
from driftmap.model.measurements import Odometry, Sighting, Tilt, dimension_of
from driftmap.model.ranges import merged, within, without
from driftmap.model.source import Truth
from driftmap.robot.admission import MAX_ID
from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.new_drives import Swapped

# What a disk has lost would have moved its last poses: those with this correlation to the very last one.
_SWAY = 0.01
_MOST_SWAYED = 400  # Where no tags hold them, it is no more than a piece has.
_NO_HOLD = 1e-4  # A weight that only keeps such a path from being singular.


class ForgivingAuditor(Auditor):
    """Knows that a robot can't give poses that went with its disk, though peers hand back its messages."""

    def __init__(self, fleet: VirtualFleet) -> None:
        logs = cache(lambda robot: list(fleet.source.measurements(robot)))
        super().__init__(logs, fleet.source.truth(), renamed=fleet.renamed)
        self._fleet = fleet

    def examine_alike(
        self, snapshots: Sequence[Snapshot], hints: Sequence[Snapshot] = (), final: bool = False
    ) -> list[Finding]:
        findings = super().examine_alike(snapshots, hints, final)
        for snapshot, finding in zip(snapshots, findings, strict=True):
            if ignores_its_log(self._fleet, snapshot.robot) or self._gives_what_its_disk_has(snapshot):
                finding.faults = [f for f in finding.faults if not f.startswith("gives fewer than")]
        return findings

    def _gives_what_its_disk_has(self, snapshot: Snapshot) -> bool:
        if not is_behind(self._fleet, snapshot):
            return False
        on_disk = self._fleet.acknowledged[snapshot.robot]
        held = islice(self._fleet.source.measurements(snapshot.robot), on_disk + 1)
        poses = [m.to for m in held if isinstance(m, Odometry)]
        lost = self._fleet.source.measurements(snapshot.robot, on_disk + 1)
        used = islice(lost, lasts_of(snapshot.evidence)[snapshot.robot] - on_disk)
        first_seen = min((m.pose for m in used if isinstance(m, Sighting | Tilt)), default=MAX_ID)
        poses = [pose for pose in poses if pose <= first_seen]  # What it has lost may have been posted late.
        owed = poses[: max(len(poses) - self.swayed(snapshot, snapshot.robot, on_disk), 0)]
        return bool(np.count_nonzero(snapshot.poses.ids <= max(owed, default=-1)) >= len(owed) // POSE_STEP)

    def swayed(self, snapshot: Snapshot, robot: int, on_disk: int) -> int:
        """How many of the last poses on that robot's disk would move with the very last, given the tags."""
        solution = self.solution(snapshot)
        ranges = without(included_of(snapshot.evidence, robot), np.array([[on_disk + 1, MAX_ID - 1]]))
        if solution is None or not len(ranges):
            return _MOST_SWAYED
        evidence, log = (
            replace(snapshot.evidence, included={robot: ranges}),
            self.logs({robot: on_disk})[robot],
        )
        problem = own_problem(log, evidence, solution.centre, np.empty(0, dtype=np.int64))
        own, whole, free = problem.variables, solution.variables, problem.unknowns()
        if (end := own.first_landmark) == 1:
            return _MOST_SWAYED
        free[end:] = False
        places = np.r_[MINE, whole.poses(robot, own.pose_ids[robot]), whole.landmarks(own.landmark_ids)]
        upper = Normal(problem, columns := columns_of(free)).at(problem, solution.state[places]).upper
        upper.setdiag(upper.diagonal() + _NO_HOLD)
        triangle, units = Factoriser(columns)(upper), np.zeros((free.shape[1], *free.shape))
        units[:, end - 1] = np.eye(free.shape[1])
        whiten = np.linalg.inv(np.linalg.cholesky(triangle.marginals[1:end]))
        cross = np.stack([triangle.solve(unit)[1:end] for unit in units], axis=-1)
        correlations = np.linalg.norm(whiten @ cross @ whiten[-1].T, 2, axis=(1, 2))
        return min(int(np.count_nonzero(correlations > _SWAY)), _MOST_SWAYED)


def is_behind(fleet: VirtualFleet, snapshot: Snapshot) -> bool:
    """Whether the evidence has measurements of the robot's own that its disk has lost."""
    return lasts_of(snapshot.evidence).get(snapshot.robot, -1) > fleet.acknowledged[snapshot.robot]


def ignores_its_log(fleet: VirtualFleet, robot: int) -> bool:
    """Whether it was given a new drive under used seqs, and says so. No evidence can name both drives.

    Its engine is asked, since its status may be a step behind, or give another reason first.
    """
    is_swapped = robot == 0 and isinstance(fleet.source, Swapped)
    return is_swapped and "ignores its log" in fleet.engine(0).progress().reason


def has_no_dimension(fleet: VirtualFleet, snapshot: Snapshot) -> bool:
    """Whether it has only a `start`, which is the same in the plane and in space, and its status says so."""
    robot = snapshot.robot
    log = islice(fleet.source.measurements(robot), fleet.acknowledged[robot] + 1)
    is_alone = snapshot.evidence.included.keys() <= {robot}
    return is_alone and not any(map(dimension_of, log)) and fleet.status(robot).dimension is None


def is_misled(fleet: VirtualFleet, truth: Truth, snapshot: Snapshot) -> bool:
    """Whether it uses a false measurement that is in none of its conflicts. Honest error bars then miss."""
    evidence, conflicts = snapshot.evidence, fleet.status(snapshot.robot).conflicts
    known = {*map(tuple, evidence.rejected.tolist()), *(name for each in conflicts for name in each["kept"])}
    return any(seq not in absent(evidence, robot, seq) for robot, seq in {*truth.false} - known)


def is_revival(fleet: VirtualFleet, before: Snapshot, after: Snapshot) -> bool:
    """Whether the evidence has grown, and only by measurements that their owners' disks have lost."""
    gains = {
        o: without(merged(r), included_of(before.evidence, o)) for o, r in after.evidence.included.items()
    }
    firsts = [(owner, ranges[0, 0]) for owner, ranges in gains.items() if len(ranges)]
    return bool(firsts) and all(first > fleet.acknowledged[owner] for owner, first in firsts)


def _is_unfed(fleet: VirtualFleet, robot: int) -> bool:
    return next(fleet.source.measurements(robot, fleet.acknowledged[robot] + 1), None) is not None


def may_stall(fleet: VirtualFleet, auditor: ForgivingAuditor, robot: int) -> bool:
    """Whether a closure in its group waits for a robot there whose lost disk was never fed again.

    Or whether it uses one at a pose that lost measurements would move, and gives that as its reason.
    """
    group = next(group for group in groups_of(fleet.up, fleet.live_links()) if robot in group)
    unfed = [peer for peer in group if _is_unfed(fleet, peer)]
    evidence = fleet.engine(robot).evidence()
    for owner, log in auditor.logs({peer: max(fleet.acknowledged[peer], 0) for peer in group}).items():
        missing = absent(evidence, owner, fleet.acknowledged[owner])
        for table in (log.tables[kind] for kind in TO_PEERS if kind in log.tables):
            if (np.isin(table.seq, missing) & (np.isin(table.peer, unfed) | (owner in unfed))).any():
                return True
    if "may move this robot's answers" not in fleet.status(robot).reason:
        return False
    owners = evidence.included.keys() - (set(group) - set(unfed))  # The others can mend that.
    return any(_hangs_from_lost_path(fleet, auditor, robot, owner) for owner in owners)


def _hangs_from_lost_path(fleet: VirtualFleet, auditor: ForgivingAuditor, robot: int, owner: int) -> bool:
    """Whether it uses a closure at the end of one of that owner's logs, beyond which its evidence goes on."""
    acknowledged = [seq for _, seq in fleet.hosts[owner].acknowledgements]
    ends = {seq for pair in pairwise(acknowledged) if pair[1] < pair[0] for seq in pair}
    evidence, named = (snapshot := fleet.snapshot(robot)).evidence, list[int]()
    for maker, log in (logs := auditor.logs(lasts := lasts_of(evidence))).items():
        rejected = evidence.rejected[evidence.rejected[:, 0] == maker, 1]
        for table in (log.tables[kind] for kind in TO_PEERS if kind in log.tables):
            is_used = within(included_of(evidence, maker), table.seq) & ~np.isin(table.seq, rejected)
            used = table.where(is_used & (table.peer != maker))
            named += (used.pose if maker == owner else used.target[used.peer == owner]).tolist()
    for end in (end for end in ends if named and 0 <= end < lasts[owner]):
        poses = logs[owner].pose_ids[logs[owner].pose_seqs <= end]
        if np.isin(poses[::-1][: auditor.swayed(snapshot, owner, end)], named).any():
            return True
    return False


def by_true_clocks(snapshot: Snapshot, jumped: Collection[int]) -> Snapshot:
    """Its ages without the peers whose clocks have jumped: an age is a difference between two clocks."""
    if not jumped:
        return snapshot
    ages_s = {peer: age_s for peer, age_s in snapshot.peer_ages_s.items() if peer not in jumped}
    included = {owner: ranges for owner, ranges in snapshot.evidence.included.items() if owner not in jumped}
    evidence = replace(snapshot.evidence, included=included)
    return replace(snapshot, peer_age_s=min(ages_s.values(), default=None), evidence=evidence)
