"""Replays what the engines of a real run sent through their exchanges alone, in virtual time.

    python -m benchmarks.full_size run halves --timeline --out RUN
    python -m benchmarks.radios RUN [--haste 3] [--seed 1]

It says what a robot receives in mid-shift and after the stop, what crosses the tightest cut, and when the
robots hold everything. No engine reacts to hearing something sooner or later.
"""

import argparse
import gc
import heapq
import math
import random
import time
from collections import Counter, defaultdict, deque
from pathlib import Path

import numpy as np

from benchmarks.radios.meter import Meter
from benchmarks.radios.tape import LIFE, Tape, compose_once
from driftmap.audit.network import Network as Graph
from driftmap.audit.network import _across
from driftmap.exchange import Exchange
from tests.exchange.network import Network

STEP_S, STEPS_A_POST = 0.05, 20
SPENT = Counter()  # Over all robots.


class TimedExchange(Exchange):
    def receive(self, datagram, now_s):
        start_s = time.perf_counter()
        super().receive(datagram, now_s)
        SPENT["ms"] += 1e3 * (time.perf_counter() - start_s)

    def poll(self, now_s):
        start_s = time.perf_counter()
        datagrams = super().poll(now_s)
        SPENT["ms"] += 1e3 * (time.perf_counter() - start_s)
        SPENT["wake-ups"] += 1
        return datagrams


class Replay(Network):
    exchange, compose = TimedExchange, staticmethod(compose_once)

    def __init__(self, tape, start_s, seed, late_s, meter):
        self.late_s, self.lateness_s, self.chance = late_s, {}, random.Random(seed)
        super().__init__(tape.robots, seed=seed)
        self.now_s, self.meter, self.up = start_s, meter, {}
        self.events = deque(tape.links)
        self.tape = deque(sent for sent in tape.sent if sent.at_s >= start_s)
        self.waiting = defaultdict(list)  # Increments whose custodian has yet to hold what they add to.
        self.posted_s, self.letters_s, self.heard_s = {}, [], [start_s] * tape.robots
        self.made_s, self.increments_s = {}, []
        origins = {
            new.sum: sent.robot for sent in tape.sent if sent.at_s < start_s for new in sent.increments
        }
        for robot, archive in enumerate(tape.archives(start_s)):
            self.start(robot, archive, LIFE)
            self.nodes[robot]._ledger.origins |= {x: origins[x] for x in archive.sums.rows}

    def _schedule(self, robot):
        """After the stop the cores are full, so a robot wakes late."""
        wake_s = max(self.nodes[robot].wake_s, self.now_s)
        if self._wake_s[robot] == math.inf:
            self.lateness_s[robot] = self.chance.expovariate(1) * self.late_s * (self.now_s > 0)
        if (wake_s := wake_s + self.lateness_s[robot]) < self._wake_s[robot]:
            self._wake_s[robot] = wake_s
            heapq.heappush(self._wakes, (wake_s, robot))

    def deliver(self, deliveries):
        for delivery in deliveries:
            super().deliver([delivery])
            if self.meter:
                self.meter.note(*delivery)

    def take_change(self, robot, change):
        self.heard_s[robot] = self.now_s

    def take_sums(self, robot, news):
        if news:
            self.heard_s[robot] = self.now_s
            made_s = (self.made_s.get((new.sum, new.version)) for new in news)
            self.increments_s += [self.now_s - at_s for at_s in made_s if at_s]

    def take_letters(self, robot, letters):
        self.letters_s += [self.now_s - self.posted_s.pop(x) for x in letters if x in self.posted_s]

    def play(self, until_s):
        while self.now_s < until_s - 1e-6:
            while self.events and self.events[0].t <= self.now_s + 1e-6:
                self.links.apply(event := self.events.popleft(), self.now_s)
                self.up[event.a, event.b] = event
            if self.now_s < -1e-6:
                for robot in range(round(self.now_s / STEP_S) % STEPS_A_POST, len(self.nodes), STEPS_A_POST):
                    self.nodes[robot].economise(self.now_s)
                    self._schedule(robot)
            elif self.now_s < STEP_S / 2:  # The client says that it has stopped.
                for robot, node in self.nodes.items():
                    node.hurry()
                    self._schedule(robot)
            while self.tape and self.tape[0].at_s <= self.now_s:
                self._send(self.tape.popleft())
            for robot, increments in self.waiting.items():
                self._append(robot, increments)
            self.run(STEP_S)

    def _send(self, sent):
        if sent.records:
            self.publish(*sent.records)
        self.waiting[sent.robot] += sent.increments
        for letter in sent.letters:
            self.posted_s.setdefault(letter, self.now_s)
            self.send(letter)

    def _append(self, robot, increments):
        held = self.archives[robot].sums.versions
        for new in increments.copy():
            if held.get(new.sum, 0) >= new.version - 1 and all(held.get(x, 0) >= v for x, v in new.absorbs):
                increments.remove(new)
                self.made_s[new.sum, new.version] = self.now_s
                self.append(robot, new.sum, new.body, new.absorbs)

    def sent_bytes(self):
        return Counter({pair: traffic.bytes for pair, traffic in self.links.traffic().items()})

    def holdings(self, robot):
        return self.archives[robot].prefixes, self.archives[robot].sums.versions


def tightest_cut(graph, sent):
    """As the audit finds it: the seconds, and the pairs that send into the robots behind it."""
    senders, recipients, sizes = np.array([(*pair, size) for pair, size in sent.items()]).T
    count = len(graph.robots)
    alone_s = np.bincount(recipients, sizes, count) / np.where(graph.inflows() > 0, graph.inflows(), np.inf)
    took_s, behind = alone_s.max(), {alone_s.argmax()}
    for order, rates in graph.sweeps(64):
        rank = np.argsort(order)
        times_s = _across(count, rank[senders], rank[recipients], sizes) / np.where(rates > 1, rates, np.inf)
        if times_s.max() > took_s:
            took_s, behind = times_s.max(), set(order[times_s.argmax() + 1 :])
    return took_s, [pair for pair in sent if pair[1] in behind and pair[0] not in behind], len(behind)


def listed(counts, scale):
    return ", ".join(
        f"{kind} {count / scale:.1f}" for kind, count in counts.most_common() if count > scale / 20
    )


def spread(values):
    return "/".join(f"{value:.1f}" for value in np.percentile(values, [50, 90, 99, 100])) if values else "-"


class Span:
    """Counts from when it is made."""

    def __init__(self, replay):
        self.replay, self.before = replay, replay.sent_bytes()
        for counts in SPENT, replay.meter or [], replay.letters_s, replay.increments_s:
            counts.clear()

    @property
    def sent(self):
        return self.replay.sent_bytes() - self.before

    def kinds(self, pairs):
        kinds, sent = sum((self.replay.meter.bytes[pair] for pair in pairs), Counter()), self.sent
        return kinds + Counter(lost=sum(sent[pair] for pair in pairs) - kinds.total())

    def report(self, name, scale):
        replay, meter, sent = self.replay, self.replay.meter, self.sent
        print(f"{name}: {sent.total() / scale:.0f} B, {listed(SPENT, scale)}")
        print(f"  delays, s: letters {spread(replay.letters_s)}, increments {spread(replay.increments_s)}")
        if meter:
            print(f"  datagrams {meter.datagrams.total() / scale:.1f}: {listed(meter.datagrams, scale)}")
            print(f"  items {meter.items.total() / scale:.1f}: {listed(meter.items, scale)}")
            print(f"  bytes: {listed(self.kinds(sent), scale)}")


class Marks:
    """When each robot of a group has routes to the rest, and has what any of them held at the stop."""

    def __init__(self, replay, group):
        self.replay, self.group, self.prefixes, self.versions = replay, group, Counter(), Counter()
        for prefixes, versions in map(replay.holdings, group):
            self.prefixes |= prefixes
            self.versions |= versions
        self.times_s = {"routes": {}, "earlier sums": {}, "earlier records": {}}

    def look(self):
        for robot in self.group:
            prefixes, versions = self.replay.holdings(robot)
            routes = self.replay.nodes[robot].reachable.issuperset(self.group)
            found = routes, _has(versions, self.versions), _has(prefixes, self.prefixes)
            for times_s, holds in zip(self.times_s.values(), found, strict=True):
                if holds:
                    times_s.setdefault(robot, self.replay.now_s)


def _has(held, wanted):
    return all(held.get(key, 0) >= count for key, count in wanted.items())


def stop(replay):
    """Plays until the largest group agrees."""
    span = Span(replay)
    replay.play(1.0)
    graph = Graph(replay.nodes, replay.up.values())
    group = graph.groups()[0]
    marks = Marks(replay, group)
    last_s = max(sent.at_s for sent in replay.tape if sent.records or sent.increments)
    while replay.now_s < last_s or any(replay.holdings(x) != replay.holdings(group[0]) for x in group):
        replay.play(replay.now_s + 0.5)
        marks.look()
        assert replay.now_s < last_s + 90, "the robots never agree"
    span.report("after the stop, a robot", len(replay.nodes))
    held_s = [replay.heard_s[robot] for robot in group]
    print(f"  all is sent by {last_s:.1f} s and held by {spread(held_s)}, {graph.hops(group)} hops across")
    for name, times_s in marks.times_s.items():
        print(f"  {name} by {spread([*times_s.values()])}")
    took_s, pairs, behind = tightest_cut(graph, span.sent)
    links = [pair for pair in pairs if frozenset(pair) in graph.rates()]
    print(f"  the tightest cut is busy for {took_s:.1f} s: {len(links)} links, as {links[0]}, into {behind}")
    if replay.meter:
        print(f"  kB across it: {listed(span.kinds(pairs), 1000)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("run", type=Path)
    parser.add_argument(
        "--until", type=float, default=28, help="seconds after the stop at which the tape ends"
    )
    parser.add_argument("--haste", type=float, default=1.0, help="how much sooner engines act after the stop")
    parser.add_argument(
        "--late", type=float, default=0.03, help="mean seconds by which robots then wake late"
    )
    parser.add_argument("--last-words", action="store_true", help="and send only their last state")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--warm", type=float, default=8, help="seconds before anything is measured")
    parser.add_argument("--steady", type=float, default=6, help="seconds of the shift to measure")
    parser.add_argument("--quick", action="store_true", help="don't meter the bytes, so that the CPU is true")
    options = parser.parse_args()
    gc.disable()  # Collecting 400 robots' heaps at once is a cost that no robot has.
    tape, start_s = (
        Tape(options.run, options.until, options.haste, options.last_words),
        -options.warm - options.steady,
    )
    replay = Replay(tape, start_s, options.seed, options.late, None if options.quick else Meter())
    replay.play(-options.steady)
    span = Span(replay)
    replay.play(0.0)
    span.report("in mid-shift, a robot-second", tape.robots * options.steady)
    stop(replay)


if __name__ == "__main__":
    main()
