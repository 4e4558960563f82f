"""How old an answer's information is, going by when measurements were acknowledged."""

from collections.abc import Mapping
from functools import cached_property

import numpy as np

from driftmap.audit.evidence import LOOK_BACK, absent_solo, included_of, lasts_of, rejected_of
from driftmap.audit.observed import Answer
from driftmap.audit.tables import Kind, Log
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import Evidence
from driftmap.model.ranges import size_of

AGE_SLACK_S = 1.5  # For times rounded on the air, and for acknowledgements on their way back.


class Intake:
    """When one robot took in each of its measurements. After a lost disk it takes some in a second time."""

    def __init__(self, rows: Floats, inherited: int = 0) -> None:
        """The first `inherited` measurements were also taken in before any of the `rows`."""
        self._inherited = inherited
        self._times_s, seqs = np.asarray(rows, dtype=np.float64).reshape(-1, 2).T
        self._losses_s = self._times_s[1:][np.diff(seqs) < 0]
        self._highest = np.maximum.accumulate(seqs)
        self._lowest_after = np.minimum.accumulate(seqs[::-1])[::-1]

    def acknowledged_s(self, seq: int) -> float:
        """When it was first seen to be acknowledged; infinite if never."""
        return self._time_s(int(np.searchsorted(self._highest, seq)))

    def last_by(self, time_s: float) -> int:
        """The highest `seq` acknowledged by then, or −1."""
        row = int(np.searchsorted(self._times_s, time_s, side="right"))
        return int(self._highest[row - 1]) if row else -1

    def lasts_by(self, times_s: Floats) -> Ints:
        return np.r_[-1, self._highest].astype(np.int64)[
            np.searchsorted(self._times_s, times_s, side="right")
        ]

    def is_measuring(self, time_s: float) -> bool:
        """Whether that is between its first measurement and its last."""
        return 0 <= self.last_by(time_s) < self.last_by(np.inf)

    def losses_s(self) -> list[float]:
        """When it was seen to have lost its disk."""
        return self._losses_s.tolist()

    def earliest_s(self, seq: int) -> float:
        return self._time_s(int(np.searchsorted(self._highest, seq)) - 1 if seq >= self._inherited else -1)

    def latest_s(self, seq: int) -> float:
        return self._time_s(int(np.searchsorted(self._lowest_after, seq)))

    def _time_s(self, row: int) -> float:
        return -np.inf if row < 0 else float(self._times_s[row]) if row < len(self._times_s) else np.inf


class Ages:
    """When the newest measurements in some evidence were taken in. Keep it for answers that share that."""

    def __init__(self, evidence: Evidence, logs: Mapping[int, Log], intakes: Mapping[int, Intake]) -> None:
        self._evidence, self._logs, self._intakes = evidence, logs, intakes
        self._lasts = lasts_of(evidence)

    def fault(self, answer: Answer, age_s: float | None, own: Log) -> str | None:
        """What is wrong with an answer's own newest measurements or with its `peer_age_s`, if anything."""
        robot = answer.robot
        if answer.acknowledged is not None:
            left_out = absent_solo(self._evidence, own, answer.acknowledged)
            if len(left_out):
                return f"leaves out its own measurement {left_out[0]}, which it had acknowledged"
        if not (peers := self._lasts.keys() - {robot}):
            return None if age_s is None else "gives a peer_age_s, but uses no peer's measurement"
        if age_s is None:
            used = any(self._newest(peer) >= 0 for peer in peers)
            return "uses peers' measurements, but gives no peer_age_s" if used else None
        if not age_s >= 0:
            return f"gives a peer_age_s of {age_s}"
        if not peers <= self._intakes.keys():
            return None
        least_s = answer.asked_s - max(map(self._latest_s.__getitem__, peers))
        if age_s < least_s - AGE_SLACK_S:
            return f"gives a peer_age_s of {age_s:.1f} s for information at least {least_s:.1f} s old"
        if age_s <= least_s + AGE_SLACK_S:
            return None
        # Only a peer whose last measurement is newer than the stated age can show that to be too high.
        newer = (peer for peer in peers if self._latest_s[peer] > answer.answered_s - age_s + AGE_SLACK_S)
        most_s = answer.answered_s - max(map(self._earliest_s, newer), default=-np.inf)
        if age_s > most_s + AGE_SLACK_S:
            return f"gives a peer_age_s of {age_s:.1f} s for information at most {most_s:.1f} s old"
        return None

    def _newest(self, robot: int) -> int:
        return _newest_used(self._evidence, self._logs[robot])

    def _earliest_s(self, robot: int) -> float:
        return self._intakes[robot].earliest_s(self._newest(robot))

    @cached_property
    def _latest_s(self) -> dict[int, float]:
        return {r: self._intakes[r].latest_s(last) for r, last in self._lasts.items() if r in self._intakes}


def cut_off_fault(
    answer: Answer, snapshot: Snapshot, logs: Mapping[int, Log], intakes: Mapping[int, Intake]
) -> str | None:
    return Ages(snapshot.evidence, logs, intakes).fault(answer, snapshot.peer_age_s, logs[answer.robot])


def _newest_used(evidence: Evidence, log: Log) -> int:
    """The newest `seq` that adds to the belief, or −1. It may come out too low, never too high."""
    ranges = included_of(evidence, log.robot)
    if not size_of(ranges):
        return -1
    first, last = ranges[-1]
    last = min(last, len(log) - 1)
    seqs = np.setdiff1d(np.arange(max(first, last - LOOK_BACK), last + 1), rejected_of(evidence, log.robot))
    return int(seqs[log.kinds[seqs] != Kind.START].max(initial=-1))
