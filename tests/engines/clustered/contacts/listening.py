"""Judges a parked listener after every datagram, since a contact may end after any.

A *moment* is a datagram that changes what the listener holds. Its answer must then use every measurement that
an earlier answer did, be within 1 cm of the batch solution of its evidence, and be no tighter than that.

A *probe* really ends the contact, in a copy of the process. The owners die, the listener restarts in every
second probe, and then it meets the courier if there is one. It must pass the same checks, settle, and use
the same evidence as the courier. The first of a row of failing moments is probed too, to see if it lasts.
"""

import random
from collections import Counter
from contextlib import closing
from dataclasses import dataclass, field

from driftmap.audit.auditor import Auditor
from driftmap.model.ranges import numbers_in
from driftmap.model.source import LinkEvent
from driftmap.system.cores import Responder
from driftmap.virtual import VirtualFleet
from tests.engines.clustered.fleet.contact import drop_standby

LISTENER, COURIER = 50, 51
WITHIN_M, LEAST_RATIO = 0.01, 0.99
LOSS, LONGEST_DELAY_S = 0.2, 0.3


@dataclass
class Verdict:
    moments: int = 0
    probes: int = 0
    failures: list[str] = field(default_factory=list)


def used_in(snapshot):
    """The robot and seq of each measurement."""
    included = snapshot.evidence.included
    return {(robot, seq) for robot in included for seq in numbers_in(included[robot]).tolist()}


class Listening(VirtualFleet):
    def __init__(self, source, seed, is_lossy, probe_every):
        """It probes at one in so many of the datagrams that bring news."""
        self.logs, self.verdict = source.logs, Verdict()
        self._is_lossy, self._probe_every, self._chance = is_lossy, probe_every, random.Random(seed)
        self._auditor, self._ever_used = Auditor(self.logs.get), set()
        self._held = self._fetched = None
        self._news_count, self._fault, self._is_probe = 0, "", False
        super().__init__(source, "clustered", seed, feed_s=0.5)

    def go_on_from(self, disks, used):
        """The robots stay down until the logs on those disks end. The listener has `used` so much by then."""
        for robot in self.hosts:
            self.kill(robot)
        self.run_until(max(self.logs[x][disk.log[-1].last].t for x, disk in disks.items() if disk.log) + 1)
        self._ever_used = set(used)
        for robot, disk in disks.items():
            self.restore(robot, disk)
        for robot in self.hosts:
            self.restart(robot)

    def judge(self):
        """Runs the shift. In the end all robots must settle, with every measurement."""
        self.run_shift()
        if self.settle(60.0) is None:
            self._fail("the fleet does not settle")
        everything = {(robot, m.seq) for robot, log in self.logs.items() for m in log}
        for robot in self.up:
            if lacking := everything - used_in(self.snapshot(robot)):
                self._fail(f"robot {robot} ends without {self._kinds_of(lacking)}")
        return self.verdict

    def deliver(self, robot, datagram):
        if robot != LISTENER or self._is_probe:
            super().deliver(robot, datagram)
        elif not self._is_lossy:
            self._hear(datagram)
        elif self._chance.random() > LOSS:
            self.at(self.now_s + self._chance.uniform(0.01, LONGEST_DELAY_S), lambda: self._hear(datagram))

    def set_link(self, event):
        if not self._is_probe:  # A probe has left the shift's timetable.
            super().set_link(event)

    def _hear(self, datagram):
        if self._is_probe:
            return
        super().deliver(LISTENER, datagram)
        front, archive = self.robot(LISTENER).front, self.hosts[LISTENER].disk.archive
        front._collect()  # Or the engine would hear of it only after the next poll.
        held = dict(archive.digests), dict(archive.sums.versions)
        fetched = front.exchange._streams.new_bytes, front.exchange._ledger.new_bytes
        if held != self._held:
            self._judge_moment()
        if fetched != self._fetched:
            self._news_count += 1
            if not (self._news_count % self._probe_every or self._fault):
                self._judge_probe()
        self._held, self._fetched = held, fetched

    def _judge_moment(self):
        self.verdict.moments += 1
        drop_standby(self, LISTENER)  # It would hide a fault of the choice.
        before, self._fault = self._fault, self._fault_in(self.snapshot(LISTENER))
        if self._fault and not before:
            self._fail(f"{self._fault}; if the contact ends here, {self._probe() or 'that passes'}")

    def _judge_probe(self):
        self.verdict.probes += 1
        restarts = self.verdict.probes % 2 == 0
        if fault := self._probe(restarts):
            self._fail(f"if the contact ends here{' and it restarts' * restarts}, {fault}")

    def _fault_in(self, snapshot):
        """What is wrong with that answer of the listener's, if anything is."""
        used = used_in(snapshot)
        self._ever_used |= used
        if lost := self._ever_used - used:
            return f"it has lost {self._kinds_of(lost)}"
        if not used:
            return ""
        found = self._auditor.examine(snapshot)
        if found.compared and (found.worst_m > WITHIN_M or found.smallest_ratio < LEAST_RATIO):
            return f"it is {1000 * found.worst_m:.0f} mm off, with {found.smallest_ratio:.2f} of a sigma"
        return "; ".join(map(str, found.faults))

    def _probe(self, restarts=False):
        with closing(Responder(lambda _: self._fault_when_alone(restarts).encode())) as copy:
            return copy.ask(b"").decode()

    def _fault_when_alone(self, restarts):
        self._is_probe, has_courier = True, COURIER in self.hosts
        for robot in self.hosts.keys() - {LISTENER, COURIER}:
            self.kill(robot)
        self.isolate(LISTENER)
        self.run_for(15.0)
        if restarts:
            self.kill(LISTENER)
            self.restart(LISTENER)
        if has_courier:
            self.heal()
            super().set_link(LinkEvent(self.now_s, LISTENER, COURIER, up=True))
        self.run_for(15.0)
        has_settled = self.settle(30.0) is not None
        if fault := self._fault_in(snapshot := self.snapshot(LISTENER)):
            return fault
        if has_courier and used_in(snapshot) != used_in(self.snapshot(COURIER)):
            return "it and the courier use different evidence"
        return "" if has_settled else f"it does not settle: {self.status(LISTENER).reason}"

    def _kinds_of(self, measurements):
        return dict(Counter(type(self.logs[robot][seq]).__name__ for robot, seq in measurements))

    def _fail(self, why):
        self.verdict.failures.append(f"at {self.now_s:.2f} s, {why}")
