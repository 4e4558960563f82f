"""Settle time and staleness, from answers timed outside the robots."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from driftmap.audit.checks.ages import Intake
from driftmap.audit.checks.compare import Finding, distances
from driftmap.audit.checks.review import Review
from driftmap.audit.evidence import absent_solo, digest_of, lacking, remembering
from driftmap.audit.network import carries
from driftmap.audit.observed import Answer, Observations
from driftmap.audit.solving.ties import components
from driftmap.audit.streamed.abstract import Abstract, whole
from driftmap.audit.tables import Log
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats, Ints

_FLAP_S = 5  # Robots apart for less than this count as connected throughout.
_ROUND_S = 2.0  # Answers this close together count as asked at one moment.


@dataclass(frozen=True)
class Sample:
    """One answer while settling. Times count from the start of settling."""

    robot: int
    asked_s: float
    answered_s: float
    worst_m: float  # From the batch solution over the robot's final evidence.
    settled: bool


class SettlingWatch:
    def __init__(self, run: Observations, result: Review, logs: Mapping[int, Log]) -> None:
        self._run, self._review, self._logs = run, result, logs
        self._complete: dict[tuple[bytes, int], bool] = {}
        self._digest_of = remembering(digest_of)
        self.samples: list[Sample] = []

    def add(self, answer: Answer, snapshot: Snapshot, finding: Finding | None = None) -> None:
        """`finding` has its distances from the robot's final solution, if they are known."""
        optimum, quiet_s = self._review.optima.get(answer.robot), self._run.quiet_s
        if optimum is None or answer.answered_s < quiet_s:
            return
        if isinstance(snapshot, Abstract):
            finding = snapshot.distances or finding
        finding, group = finding or distances(whole(snapshot), optimum), self._review.group_of[answer.robot]
        key = self._digest_of(snapshot.evidence), group[0]
        if key not in self._complete:
            self._complete[key] = (
                lacking(snapshot.evidence, group, self._run.acknowledged, self._logs) is None
            )
        settled = finding.compared and finding.near and not finding.faults and self._complete[key]
        times_s = answer.asked_s - quiet_s, answer.answered_s - quiet_s
        self.samples.append(Sample(answer.robot, *times_s, finding.worst_m, settled))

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
    counts from when the two robots became connected, if that is later, and leaves closures aside.
    """

    def __init__(self, run: Observations, intakes: Mapping[int, Intake], logs: Mapping[int, Log]) -> None:
        self._run, self._intakes, self._logs = run, intakes, logs
        self._robots = sorted(run.acknowledged)
        self._lags_s: dict[int, Floats] = defaultdict(lambda: np.full(len(self._robots), np.nan))
        self._start_s = min((t for t, _ in run.link_changes), default=0.0)
        self._labels = self._groups_by_second() if intakes and run.timed else None
        self.answers = 0

    def add(self, answer: Answer, snapshot: Snapshot) -> None:
        if self._labels is None or answer.answered_s >= self._run.quiet_s:
            return
        self.answers += 1
        since_s = self._connected_since_s(self._labels, answer)
        worst_s = self._lags_s[int(answer.asked_s // _ROUND_S)]
        for n, owner in enumerate(self._robots):
            if owner != answer.robot and owner in self._intakes and since_s[n] < np.inf:
                worst_s[n] = np.fmax(worst_s[n], self._lag_s(answer, snapshot, owner, since_s[n]))

    def draws_s(self) -> Floats:
        draws_s = np.concatenate([np.empty(0), *self._lags_s.values()])
        return draws_s[~np.isnan(draws_s)]

    def _lag_s(self, answer: Answer, snapshot: Snapshot, owner: int, since_s: float) -> float:
        intake = self._intakes[owner]
        missing = absent_solo(snapshot.evidence, self._logs[owner], intake.last_by(answer.asked_s))
        return answer.asked_s - max(intake.acknowledged_s(int(missing[0])), since_s) if len(missing) else 0.0

    def _connected_since_s(self, labels: Ints, answer: Answer) -> Floats:
        """When each robot's last long separation from the answering one ended; infinite if it lasts."""
        now = min(max(int(answer.asked_s - self._start_s), 0), len(labels) - 1)
        apart = labels[: now + 1] != labels[: now + 1, [self._robots.index(answer.robot)]]
        padded = np.concatenate([np.zeros((1, apart.shape[1]), bool), apart[[0] * (_FLAP_S - 1)], apart])
        seconds = np.cumsum(padded, axis=0, dtype=np.int32)
        long_apart = seconds[_FLAP_S:] - seconds[:-_FLAP_S] == _FLAP_S
        ended_s = self._start_s + now + 1 - long_apart[::-1].argmax(axis=0)
        return np.where(long_apart[-1], np.inf, np.where(long_apart.any(axis=0), ended_s, -np.inf))

    def _groups_by_second(self) -> Ints:
        index = {robot: n for n, robot in enumerate(self._robots)}
        changes = self._run.link_changes or [(0.0, link) for link in self._run.links or ()]
        if not changes and self._run.links is None:
            return np.zeros((1, len(index)), dtype=np.int64)
        up: set[tuple[int, ...]] = set()
        labels, done = [], 0
        for second in range(int(max((t for t, _ in changes), default=0.0) - self._start_s) + _FLAP_S + 2):
            while done < len(changes) and changes[done][0] <= self._start_s + second:
                link, done = changes[done][1], done + 1
                if {link.a, link.b} <= index.keys():
                    (up.add if carries(link) else up.discard)(tuple(sorted((index[link.a], index[link.b]))))
            labels.append(components(len(index), *np.array(list(up), dtype=np.int64).reshape(-1, 2).T))
        return np.array(labels)
