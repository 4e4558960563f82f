"""Settle time, staleness and false claims to have settled, from answers timed outside the robots."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from driftmap.audit.checks.ages import Intake
from driftmap.audit.checks.compare import NEAR_RAD, Finding, distances
from driftmap.audit.checks.review import Review
from driftmap.audit.evidence import absent_solo, digest_of, lacking, lasts_of, remembering
from driftmap.audit.network import FLAP_S, History
from driftmap.audit.observed import Answer, Observations
from driftmap.audit.streamed.abstract import Abstract, whole
from driftmap.audit.tables import NOUNS, Log
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats

FEW_S = 6.0  # A robot that says "settled" holds all that its group had acknowledged this long ago.
_ROUND_S = 2.0  # Answers this close together count as asked at one moment.


@dataclass(frozen=True)
class Sample:
    """One answer while settling. Times count from the start of settling."""

    robot: int
    asked_s: float
    answered_s: float
    worst_m: float  # From the batch solution over the robot's final evidence.
    settled: bool


def since_s(at_s: float, quiet_s: float) -> float:
    """Rounded, so that 30 s after a moment is 30 s exactly."""
    return round(at_s - quiet_s, 6)


def false_claim(answer: Answer, finding: Finding, quiet_s: float) -> list[str]:
    """If the robot called the answer settled, though it is far from its own evidence's solution."""
    if answer.settled_s is None or not finding.compared or finding.near:
        return []
    off = f"{finding.worst_at} was {finding.worst_m * 1e3:.1f} mm from the batch solution"
    turned = f", and a heading {finding.worst_rad * 1e3:.2f} mrad" * (finding.worst_rad > NEAR_RAD)
    return [_claim(answer.robot, answer.settled_s - quiet_s, off + turned)]


def _claim(robot: int, after_s: float, truth: str) -> str:
    when = f"{abs(after_s):.1f} s {'after' if after_s >= 0 else 'before'} the stop"
    return f'robot {robot} said "settled" {when}, while {truth}'


class SettlingWatch:
    def __init__(self, run: Observations, result: Review, logs: Mapping[int, Log]) -> None:
        self._run, self._review, self._logs = run, result, logs
        self._lacks: dict[tuple[bytes, int], tuple[int, int] | None] = {}
        self._digest_of = remembering(digest_of)
        self.samples: list[Sample] = []
        self.false_claims: list[str] = []

    def add(self, answer: Answer, snapshot: Snapshot, finding: Finding | None = None) -> None:
        """`finding` has its distances from the robot's final solution, if they are known."""
        robot, quiet_s, result = answer.robot, self._run.quiet_s, self._review
        if robot not in result.snapshots or answer.answered_s < quiet_s:
            return
        group, digest = result.group_of[robot], self._digest(snapshot)
        if (key := (digest, group[0])) not in self._lacks:
            self._lacks[key] = lacking(snapshot.evidence, group, self._run.acknowledged, self._logs)
        if (lack := self._lacks[key]) and answer.settled_s and answer.settled_s > quiet_s + FEW_S:
            lacked = (
                f"it lacked robot {lack[0]}'s {NOUNS[self._logs[lack[0]].kinds[lack[1]]]} (seq {lack[1]})"
            )
            self.false_claims.append(_claim(robot, answer.settled_s - quiet_s, lacked))
        if not result.findings[robot].compared:
            return  # Nothing is known to be right for this robot, and so nothing to be wrong.
        if finding is None and isinstance(snapshot, Abstract):
            finding = snapshot.distances
        finding = finding or distances(whole(snapshot), result.optima[robot])
        if digest == self._digest(result.snapshots[robot]):
            self.false_claims += false_claim(answer, finding, quiet_s)
        times_s = since_s(answer.asked_s, quiet_s), since_s(answer.answered_s, quiet_s)
        self.samples.append(
            Sample(robot, *times_s, finding.worst_m, finding.near and not (finding.faults or lack))
        )

    def _digest(self, snapshot: Snapshot) -> bytes:
        return snapshot.digest if isinstance(snapshot, Abstract) else self._digest_of(snapshot.evidence)

    def unsettled_s(self) -> float:
        """The last moment at which some robot was seen to be unsettled."""
        return max((sample.asked_s for sample in self.samples if not sample.settled), default=0.0)

    def first_settled(self) -> dict[int, Sample | None]:
        """By robot, the first answer from which it stayed settled."""
        since: dict[int, Sample | None] = {}
        for sample in sorted(self.samples, key=lambda s: s.answered_s):
            if not sample.settled:
                since[sample.robot] = None
            elif since.get(sample.robot) is None:
                since[sample.robot] = sample
        return since


class StalenessWatch:
    """The time from an acknowledgement until every connected robot's evidence holds the measurement.

    A measurement is still missing x seconds on exactly when some answer at that moment lags its owner by more
    than x. So the worst lag behind one owner, over the robots asked in one round, is a draw of staleness. It
    counts from when the two robots became connected, if that is later, and leaves closures aside. Only
    an owner that is measuring gives a draw: nobody can lag a fixed radio, or a vehicle that has finished.
    """

    def __init__(self, run: Observations, intakes: Mapping[int, Intake], logs: Mapping[int, Log]) -> None:
        self._run, self._intakes, self._logs = run, intakes, logs
        self._robots = sorted(run.acknowledged)
        self._lags_s: dict[int, Floats] = defaultdict(lambda: np.full(len(self._robots), np.nan))
        self.answers = 0
        self.false_claims: list[str] = []

    def add(self, answer: Answer, snapshot: Snapshot, history: History) -> None:
        if not self._intakes or answer.answered_s >= self._run.quiet_s:
            return
        self.answers += 1
        joined_s = history.connected_since_s(answer.robot, answer.asked_s)
        lags_s = np.full(len(self._robots), np.nan)
        for n, owner in enumerate(self._robots):
            if owner != answer.robot and owner in self._intakes and joined_s[n] < np.inf:
                lags_s[n] = self._lag_s(answer, snapshot, owner, joined_s[n])
        turn = int(answer.asked_s // _ROUND_S)
        self._lags_s[turn] = np.fmax(self._lags_s[turn], lags_s)
        if answer.settled_s is None:
            return
        # A lag counts through a flap, during which the owner was out of reach.
        steady = history.connected_throughout(answer.robot, answer.asked_s - FEW_S, answer.asked_s)
        if (is_late := lags_s > np.where(steady, FEW_S, FEW_S + FLAP_S)).any():
            n = int(np.argmax(np.where(is_late, lags_s, 0.0)))
            behind = f"it was {lags_s[n]:.0f} s behind robot {self._robots[n]}"
            self.false_claims.append(_claim(answer.robot, answer.asked_s - self._run.quiet_s, behind))

    def draws_s(self) -> Floats:
        draws_s = np.concatenate([np.empty(0), *self._lags_s.values()])
        return draws_s[~np.isnan(draws_s)]

    def _lag_s(self, answer: Answer, snapshot: Snapshot, owner: int, joined_s: float) -> float:
        intake = self._intakes[owner]
        last = intake.last_by(answer.asked_s)
        if len(missing := absent_solo(snapshot.evidence, self._logs[owner], last)):
            return answer.asked_s - max(intake.acknowledged_s(int(missing[0])), joined_s)
        return 0.0 if intake.is_measuring(answer.asked_s) else np.nan


class NewsWatch:
    """The age of the control room's newest measurement of each vehicle, whether or not that is in reach.

    In a fleet with no control room, every vehicle that is asked stands in for one.
    """

    def __init__(self, run: Observations, intakes: Mapping[int, Intake]) -> None:
        self._run, self._stations = run, set(run.stations)
        self._intakes = {robot: each for robot, each in intakes.items() if robot not in self._stations}
        self.ages_s: dict[int, list[float]] = defaultdict(list)

    def add(self, answer: Answer, snapshot: Snapshot) -> None:
        if answer.answered_s >= self._run.quiet_s or (
            self._stations and answer.robot != self._run.stations[0]
        ):
            return
        lasts = lasts_of(snapshot.evidence)
        for vehicle, intake in self._intakes.items():
            if vehicle != answer.robot and intake.last_by(answer.asked_s) >= 0:
                since_s = intake.acknowledged_s(lasts[vehicle]) if vehicle in lasts else 0.0
                self.ages_s[vehicle].append(max(answer.answered_s - since_s, 0.0))
