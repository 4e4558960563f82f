"""Bare exchanges on modelled links in virtual time, for tests and benchmarks."""

import heapq
import itertools
import math

from driftmap.exchange import Exchange, MemoryArchive
from driftmap.exchange.storage.sums import concatenated
from driftmap.model.messages import Increment
from driftmap.model.source import LinkEvent
from driftmap.radio.link import MAX_PAYLOAD_BYTES, Links

KEY = b"a fleet's key"


class Network:
    """Keeps, for each robot, the records and sums that its news adds up to, and the letters it has read."""

    exchange = Exchange
    compose = staticmethod(concatenated)

    def __init__(self, count, *, all_linked=False, seed=0, archive=lambda robot: MemoryArchive(), **radio):
        self.now_s = 0.0
        self.links = Links(range(count), all_linked=all_linked, seed=seed, **radio)
        self.nodes, self.archives, self.live, self.sums = {}, {}, {}, {}
        self.letters = {robot: [] for robot in range(count)}
        self.shared_channel = radio.get("shared_channel", False)
        self.tamper = lambda datagram: datagram
        self._lives = itertools.count(seed * 1000 + 1)
        self._wakes, self._wake_s = [], {}
        for robot in range(count):
            self.start(robot, archive(robot))

    def start(self, robot, archive, life=None):
        self.archives[robot], self.live[robot] = archive, set(archive.live())
        self.sums[robot] = {}
        self.take_sums(robot, archive.sums.wholes())
        life = life or next(self._lives) * 2654435761 % 2**32  # Lives differ, but come in no order.
        self.nodes[robot] = self.exchange(robot, life, archive, KEY, self.compose, self.shared_channel)
        self._wake_s[robot] = math.inf
        self._schedule(robot)

    def kill(self, robot):
        del self.nodes[robot]

    def link(self, a, b, up=True, **quality):
        self.links.apply(LinkEvent(self.now_s, a, b, up, **quality), self.now_s)

    def chain(self, robots, **quality):
        for a, b in itertools.pairwise(robots):
            self.link(a, b, **quality)

    def publish(self, *records):
        self.nodes[records[0].owner].publish(records)
        self._collect(records[0].owner)

    def append(self, robot, sum_, body, absorbs=()):
        version = self.archives[robot].sums.held(sum_) + 1
        self.nodes[robot].append([Increment(sum_, version, body, absorbs)])
        self._collect(robot)

    def send(self, letter):
        self.nodes[letter.sender].send(letter)
        self._collect(letter.sender)

    def deliver(self, deliveries):
        for _, robot, datagram in deliveries:
            if robot in self.nodes:
                self.nodes[robot].receive(self.tamper(datagram), self.now_s)
                self._collect(robot)

    def run(self, duration_s):
        end_s, polls_at_once = self.now_s + duration_s, 0
        while (next_s := min(self.links.wake_s, self._wakes[0][0] if self._wakes else math.inf)) <= end_s:
            polls_at_once = polls_at_once + 1 if next_s <= self.now_s else 0
            assert polls_at_once < 100_000, "an exchange keeps asking to be polled without time passing"
            self.now_s = max(self.now_s, next_s)
            if self.links.wake_s <= self.now_s:
                self.deliver(self.links.deliver(self.now_s))
                continue
            wake_s, robot = heapq.heappop(self._wakes)
            if robot in self.nodes and wake_s == self._wake_s[robot]:
                self._wake_s[robot] = math.inf
                for recipient, datagram in self.nodes[robot].poll(self.now_s):
                    assert len(datagram) <= MAX_PAYLOAD_BYTES
                    self.links.send(robot, recipient, datagram, self.now_s)
                self._schedule(robot)
        self.now_s = end_s

    def run_until(self, done, limit_s, step_s=0.1):
        """The virtual time that it took. Fails at the limit."""
        start_s = self.now_s
        while not done():
            assert self.now_s - start_s < limit_s, f"not done after {limit_s} s"
            self.run(step_s)
        return self.now_s - start_s

    def all_hold(self, records):
        records = set(records)
        return all(self.live[robot] == records for robot in self.nodes)

    def bytes_sent(self):
        return sum(traffic.bytes for traffic in self.links.traffic().values())

    def take_change(self, robot, change):
        live = self.live[robot]
        assert live.issuperset(change.removed) and live.isdisjoint(change.added)
        live.difference_update(change.removed)
        live.update(change.added)

    def take_sums(self, robot, news):
        sums = self.sums[robot]
        for new in news:
            version, body = sums.pop(new.sum, (0, b""))
            assert new.version > version or not new.bodies
            if new.bodies:
                sums[new.sum] = (
                    new.version,
                    self.compose([], [[*([] if new.whole else [body]), *new.bodies]])[0],
                )

    def take_letters(self, robot, letters):
        self.letters[robot] += letters

    def _collect(self, robot):
        change, letters = self.nodes[robot].take_change(), self.nodes[robot].take_letters()
        if change.added or change.removed:
            self.take_change(robot, change)
        if news := self.nodes[robot].take_sums():
            self.take_sums(robot, news)
        if letters:
            self.take_letters(robot, letters)
        self._schedule(robot)

    def _schedule(self, robot):
        wake_s = max(self.nodes[robot].wake_s, self.now_s)
        if wake_s < self._wake_s[robot]:
            self._wake_s[robot] = wake_s
            heapq.heappush(self._wakes, (wake_s, robot))
