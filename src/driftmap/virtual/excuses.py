"""What the fault search does not require. Each excuse covers only what its reason does."""

from collections.abc import Collection, Sequence
from dataclasses import replace
from functools import cache
from itertools import islice

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import Finding
from driftmap.audit.evidence import absent, lasts_of
from driftmap.audit.network import groups_of
from driftmap.audit.tables import TO_PEERS
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP
from driftmap.model.measurements import Odometry
from driftmap.model.source import Truth
from driftmap.virtual.fleet import VirtualFleet

# What a disk has lost would have moved its last poses: as many as a piece has, where no tags hold them.
_SWAYED_POSES = 400


class ForgivingAuditor(Auditor):
    """Knows that a robot can't give poses that went with its disk, though peers hand back its messages."""

    def __init__(self, fleet: VirtualFleet) -> None:
        super().__init__(cache(lambda robot: list(fleet.source.measurements(robot))), fleet.source.truth())
        self._fleet = fleet

    def examine_alike(
        self, snapshots: Sequence[Snapshot], hints: Sequence[Snapshot] = (), final: bool = False
    ) -> list[Finding]:
        findings = super().examine_alike(snapshots, hints, final)
        for snapshot, finding in zip(snapshots, findings, strict=True):
            if not is_behind(self._fleet, snapshot):
                continue
            on_disk = self._fleet.acknowledged[snapshot.robot]
            held = islice(self._fleet.source.measurements(snapshot.robot), on_disk + 1)
            owed = [m.to for m in held if isinstance(m, Odometry)][:-_SWAYED_POSES]
            if (
                np.count_nonzero(snapshot.poses.ids <= max(owed, default=-1))
                >= len(owed) // SNAPSHOT_POSE_STEP
            ):
                finding.faults = [f for f in finding.faults if not f.startswith("gives fewer than")]
        return findings


def is_behind(fleet: VirtualFleet, snapshot: Snapshot) -> bool:
    """Whether the evidence has measurements of the robot's own that its disk has lost."""
    return lasts_of(snapshot.evidence).get(snapshot.robot, -1) > fleet.acknowledged[snapshot.robot]


def is_misled(fleet: VirtualFleet, truth: Truth, snapshot: Snapshot) -> bool:
    """Whether it uses a false measurement that is in none of its conflicts. Honest error bars then miss."""
    evidence, conflicts = snapshot.evidence, fleet.status(snapshot.robot).conflicts
    known = {*map(tuple, evidence.rejected.tolist()), *(name for each in conflicts for name in each["kept"])}
    return any(seq not in absent(evidence, robot, seq) for robot, seq in {*truth.false} - known)


def may_stall(fleet: VirtualFleet, auditor: Auditor, robot: int) -> bool:
    """Whether a closure in its group waits for a robot there whose lost disk was never fed again."""
    group = next(group for group in groups_of(fleet.up, fleet.live_links()) if robot in group)
    unfed = [
        peer for peer in group if next(fleet.source.measurements(peer, fleet.acknowledged[peer] + 1), None)
    ]
    evidence = fleet.engine(robot).evidence()
    for owner, log in auditor.logs({peer: max(fleet.acknowledged[peer], 0) for peer in group}).items():
        missing = absent(evidence, owner, fleet.acknowledged[owner])
        for table in (log.tables[kind] for kind in TO_PEERS if kind in log.tables):
            if (np.isin(table.seq, missing) & (np.isin(table.peer, unfed) | (owner in unfed))).any():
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
