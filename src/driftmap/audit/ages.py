"""How old an answer's information is, going by when measurements were acknowledged."""

from collections.abc import Mapping

import numpy as np

from driftmap.audit.evidence import LOOK_BACK, absent_solo, included_of, lasts_of, rejected_of
from driftmap.audit.observed import Answer
from driftmap.audit.tables import Kind, Log
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import Evidence
from driftmap.model.ranges import size_of

_AGE_SLACK_S = 1.5  # For times rounded on the air, and for acknowledgements on their way back.


class Intake:
    """When one robot took in each of its measurements. After a lost disk it takes some in a second time."""

    def __init__(self, rows: Floats) -> None:
        self._times_s, seqs = np.asarray(rows, dtype=np.float64).reshape(-1, 2).T
        self._highest = np.maximum.accumulate(seqs)
        self._lowest_after = np.minimum.accumulate(seqs[::-1])[::-1]

    def acknowledged_s(self, seq: int) -> float:
        """When it was first seen to be acknowledged; infinite if never."""
        return self._time_s(int(np.searchsorted(self._highest, seq)))

    def last_by(self, time_s: float) -> int:
        """The highest `seq` acknowledged by then, or −1."""
        row = int(np.searchsorted(self._times_s, time_s, side="right"))
        return int(self._highest[row - 1]) if row else -1

    def earliest_s(self, seq: int) -> float:
        return self._time_s(int(np.searchsorted(self._highest, seq)) - 1)

    def latest_s(self, seq: int) -> float:
        return self._time_s(int(np.searchsorted(self._lowest_after, seq)))

    def _time_s(self, row: int) -> float:
        return -np.inf if row < 0 else float(self._times_s[row]) if row < len(self._times_s) else np.inf


def cut_off_fault(
    answer: Answer, snapshot: Snapshot, logs: Mapping[int, Log], intakes: Mapping[int, Intake]
) -> str | None:
    """What is wrong with an answer's own newest measurements or with its `peer_age_s`, if anything."""
    evidence, age_s = snapshot.evidence, snapshot.peer_age_s
    if answer.acknowledged is not None:
        left_out = absent_solo(evidence, logs[answer.robot], answer.acknowledged)
        if len(left_out):
            return f"leaves out its own measurement {left_out[0]}, which it had acknowledged"
    lasts = {peer: last for peer, last in lasts_of(evidence).items() if peer != answer.robot}
    if not lasts:
        return None if age_s is None else "gives a peer_age_s, but uses no peer's measurement"
    if age_s is None:
        used = any(_newest_used(evidence, logs[peer]) >= 0 for peer in lasts)
        return "uses peers' measurements, but gives no peer_age_s" if used else None
    if not age_s >= 0:
        return f"gives a peer_age_s of {age_s}"
    if not lasts.keys() <= intakes.keys():
        return None
    least_s = answer.asked_s - max(intakes[peer].latest_s(last) for peer, last in lasts.items())
    if age_s < least_s - _AGE_SLACK_S:
        return f"gives a peer_age_s of {age_s:.1f} s for information at least {least_s:.1f} s old"
    if age_s <= least_s + _AGE_SLACK_S:
        return None
    most_s = answer.answered_s - max(intakes[p].earliest_s(_newest_used(evidence, logs[p])) for p in lasts)
    if age_s > most_s + _AGE_SLACK_S:
        return f"gives a peer_age_s of {age_s:.1f} s for information at most {most_s:.1f} s old"
    return None


def _newest_used(evidence: Evidence, log: Log) -> int:
    """The newest `seq` that adds to the belief, or −1. It may come out too low, never too high."""
    ranges = included_of(evidence, log.robot)
    if not size_of(ranges):
        return -1
    first, last = ranges[-1]
    last = min(last, len(log) - 1)
    seqs = np.setdiff1d(np.arange(max(first, last - LOOK_BACK), last + 1), rejected_of(evidence, log.robot))
    return int(seqs[log.kinds[seqs] != Kind.START].max(initial=-1))
