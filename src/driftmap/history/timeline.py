"""What a record says was true of one robot at any moment."""

import bisect
import math
from collections.abc import Collection, Iterator
from itertools import pairwise

import numpy as np

from driftmap.history.record import NO_ANSWER, Call, Deed, Fault, Look, Record
from driftmap.model.arrays import Floats

Span = tuple[float, float]
_STALE_CONNECTION_S = 1.0  # A call just after a restart may still take a connection to the dead process.
_STORED_S = 5.0  # A kill may take what a robot has heard of its peers more recently than this.


def overlaps(spans: Collection[Span], start_s: float, end_s: float) -> bool:
    return any(first_s <= end_s and start_s <= last_s for first_s, last_s in spans)


class Timeline:
    """Spans are as wide as the record allows where they excuse a robot, and as narrow where they bind it."""

    def __init__(self, record: Record, robot: int) -> None:
        self.robot, self.calls, self.faults = robot, record.calls[robot], record.faults[robot]
        self.posts = record.posts(robot)
        self.receipts = [post for post in self.posts if post.acknowledged is not None]
        self._receipts_s = [post.answered_s for post in self.receipts]
        self._losses = [fault for fault in self.faults if fault.do in ("wipe", "restore")]
        self._sent_s = [post.asked_s for post in self.posts]
        self._sent = np.maximum.accumulate([-1, *(post.last for post in self.posts)])
        self._outside_until_s = (record.quiet_s or math.inf) if record.setup.outside_faults else -math.inf
        down = self._down = list(self._spans(("kill", "restart"), "restart"))
        self.silent = [(a, b + _STALE_CONNECTION_S) for a, b in (*down, *self._spans(("pause",), "resume"))]
        self.restarting = [
            (fault.asked_s, self._next_success_s(fault.answered_s, self._was_wiped(fault)))
            for fault in self.faults
            if fault.do == "restart"
        ]
        self._forgetting = [(loss.asked_s, loss.answered_s) for loss in self._losses]
        if record.setup.outside_faults:
            self._forgetting += self._unseen_restarts()
            self.silent.append((-math.inf, self._outside_until_s))
            self.restarting += self._unseen_restarts()
        self.isolated = list(self._isolations())

    def sent_by(self, time_s: float) -> int:
        """The highest `seq` that had been offered to the robot by then, or −1."""
        return int(self._sent[bisect.bisect_right(self._sent_s, time_s)])

    def owed(self, call: Call) -> int:
        """The highest `seq` that the robot must hold throughout a call, or −1."""
        owed, since_s = self._receipt_before(call.asked_s)
        for loss in self._losses:
            if since_s <= loss.answered_s and loss.asked_s <= call.answered_s:
                owed = min(owed, self._left_by(loss))
        return owed

    def keeps(self, earlier: Look, later: Look) -> bool:
        """Whether all the evidence of one answer is owed in another."""
        between = earlier.asked_s, later.answered_s
        if earlier.answered_s > later.asked_s or overlaps(self._forgetting, *between):
            return False
        return not overlaps(self._down, earlier.asked_s, min(earlier.answered_s + _STORED_S, between[1]))

    def acknowledgements(self) -> Floats:
        """Rows of time and acknowledged `seq`, from an empty disk on."""
        rows = [(0.0, -1), *((post.answered_s, post.acknowledged) for post in self.receipts)]
        return np.array(rows, dtype=np.float64)

    def _receipt_before(self, time_s: float) -> tuple[int, float]:
        """The last acknowledgement that had come back by then, and when it was asked for."""
        if not (count := bisect.bisect_right(self._receipts_s, time_s)):
            return -1, -math.inf
        receipt = self.receipts[count - 1]
        assert receipt.acknowledged is not None
        return receipt.acknowledged, receipt.asked_s

    def _left_by(self, loss: Fault) -> int:
        """What a robot must still hold on an emptied or restored disk."""
        backups = [f for f in self.faults if f.do == "back_up" and f.answered_s <= loss.asked_s]
        if loss.do == "wipe" or not backups:
            return -1
        moment_s = backups[-1].asked_s
        return self.owed(Call(robot=self.robot, path="", asked_s=moment_s, answered_s=moment_s, status=200))

    def _spans(self, causes: tuple[Deed, ...], repair: Deed) -> Iterator[Span]:
        for place, fault in enumerate(self.faults):
            if fault.do in causes:
                repairs = (f.answered_s for f in self.faults[place:] if f.do == repair and not f.error)
                yield fault.asked_s, next(repairs, math.inf)

    def _unseen_restarts(self) -> Iterator[Span]:
        """From the last status of one life to the first snapshot of the next."""
        statuses = [call for call in self.calls if call.life]
        yield -math.inf, min(statuses[0].answered_s if statuses else math.inf, self._outside_until_s)
        for old, new in pairwise(statuses):
            if old.life != new.life and old.asked_s < self._outside_until_s:
                yield old.asked_s, min(self._next_success_s(new.asked_s, True), self._outside_until_s)

    def _was_wiped(self, restart: Fault) -> bool:
        before = [fault.do for fault in self.faults if fault.answered_s <= restart.asked_s]
        return before[-1:] == ["wipe"]

    def _next_success_s(self, after_s: float, of_belief: bool) -> float:
        """A robot on an empty disk takes posts at once, but gives no belief while it fetches the map."""
        calls = [call for call in self.calls if isinstance(call, Look) or not of_belief]
        return min(
            (c.answered_s for c in calls if c.status == 200 and c.asked_s >= after_s), default=math.inf
        )

    def _isolations(self) -> Iterator[Span]:
        for place, fault in enumerate(self.faults):
            if fault.do == "isolate" and not fault.error:
                end_s = next((f.asked_s for f in self.faults[place:] if f.do == "heal"), math.inf)
                if fault.asked_s < self._outside_until_s:  # A machine that starts again has forgotten it.
                    silences = (
                        c for c in self.calls if c.status == NO_ANSWER and c.answered_s > fault.asked_s
                    )
                    end_s = min([end_s, *(call.asked_s for call in silences)])
                yield fault.answered_s, end_s
