"""The exchange alone, in virtual time, on the `underfold` mine's moving links with synthetic records.

    python -m benchmarks.exchange settle|rejoin|halves|express [--robots 400] [--seed 1] [--disk] ...

settle: a shift's steady traffic, then every robot publishes its two records at once.
rejoin: the same, but one robot has been cut off and returns lacking five minutes of everyone's records.
halves: the fleet has been split in two for five minutes, and joins as measurements stop.
express: the same, but what is timed is a burst of express records, which must overtake the backlog.
"""

import argparse
import gc
import itertools
import random
import tempfile
import time
from collections import Counter, defaultdict

import numpy as np
from msgspec.structs import replace
from scipy.sparse import csgraph, csr_array

from driftmap.exchange import Exchange, MemoryArchive, SqliteArchive
from driftmap.exchange.flooding.runs import cells_of
from driftmap.exchange.storage.spans import Held
from driftmap.formats import open_source
from driftmap.model.messages import FIRST_EXPRESS_TOPIC, Letter, Record
from tests.exchange.network import Network

FULL_FLEET = 400
STEP_S = 0.05
LIFE = 2**31
WARM_S = 30
PIECE_GAP_S = 20
POSES_PER_PIECE = 400
SMALL_RECORD_BYTES = 30
LINK_BYTES_PER_S = 12_500
TALKS_PER_ROBOT_S = 0.44


class TimedExchange(Exchange):
    cpu_s = 0.0

    def receive(self, datagram, now_s):
        start_s = time.thread_time()
        super().receive(datagram, now_s)
        TimedExchange.cpu_s += time.thread_time() - start_s

    def poll(self, now_s):
        start_s = time.thread_time()
        datagrams = super().poll(now_s)
        TimedExchange.cpu_s += time.thread_time() - start_s
        return datagrams


class Shift(Network):
    """Robots that publish a piece and a small record every 20 s, and hold short conversations."""

    exchange = TimedExchange

    def __init__(self, options, folder):
        count = options.robots
        archive = (lambda r: SqliteArchive(f"{folder}/{r}")) if options.disk else (lambda r: MemoryArchive())
        super().__init__(count, seed=options.seed, archive=archive)
        duration_s = (WARM_S + options.steady) * options.speed
        mine = open_source("underfold", robots=count, seed=options.seed, overrides={"duration_s": duration_s})
        self.events = list(mine.links())[::-1]
        self.speed = options.speed
        self.sizes = options.bytes - SMALL_RECORD_BYTES, SMALL_RECORD_BYTES
        self.pieces = Counter()
        self.up, self.allowed = {}, lambda a, b: True
        self.chance, self.options = random.Random(options.seed), options
        self.scale = options.load * FULL_FLEET / count  # A small fleet loads its links as the full one would.
        self.serial = itertools.count()
        self.published_s, self.spreading = {}, {}  # The second: size, and a bit for each holder.
        self.record_lags_s, self.talk_started_s, self.talk_lags_s = [], {}, []
        self.talks_done_s = 0.0

    def emit(self, robot, size, topic=0):
        self.publish(self.next_record(robot, size, topic))

    def next_record(self, robot, size, topic):
        """Spans are as they would be an hour into a shift."""
        self.pieces[robot, topic] += 1
        first = (180 + self.pieces[robot, topic]) * POSES_PER_PIECE
        self.published_s[robot, topic, first] = self.now_s
        self.spreading[robot, topic, first] = [size, 0]
        return Record(robot, topic, first, first + POSES_PER_PIECE - 1, 0, self.chance.randbytes(size))

    def flush(self, robot):
        for topic, size in enumerate(self.sizes):
            self.emit(robot, size, 2 * topic)

    def take_change(self, robot, change):
        for record in change.added:
            key = record.owner, record.topic, record.first
            self.spreading[key][1] |= 1 << robot
            if self.spreading[key][1].bit_count() == len(self.nodes):
                del self.spreading[key]
            if robot % 8 == 0:
                self.record_lags_s.append((self.published_s[key], self.now_s, robot))

    def take_letters(self, robot, letters):
        for letter in letters:
            talk, turn = int.from_bytes(letter.body[:4]), letter.body[4] + 1
            if turn < len(self.options.letters):
                self.say(robot, letter.sender, talk, turn)
            elif talk in self.talk_started_s:
                self.talk_lags_s.append(self.now_s - self.talk_started_s.pop(talk))
                self.talks_done_s = self.now_s

    def say(self, sender, recipient, talk, turn):
        self.send(
            Letter(sender, recipient, (talk.to_bytes(4) + bytes([turn])).ljust(self.options.letters[turn]))
        )

    def follow_links(self):
        while self.events and self.events[-1].t <= self.now_s * self.options.speed + 1e-6:
            event = self.events.pop()
            self.up[event.a, event.b] = event
            if self.allowed(event.a, event.b):
                self.apply(event)

    def apply(self, event):
        scaled = replace(event, kbps=event.kbps * self.speed, delay=event.delay / self.speed)
        self.links.apply(scaled, self.now_s)

    def restrict(self, allowed):
        self.allowed = allowed
        for (a, b), event in self.up.items():
            if allowed(a, b):
                self.apply(event)
            else:
                self.link(a, b, up=False)

    def work(self, duration_s):
        robots, draw = list(self.nodes), self.chance.random
        share = STEP_S * self.scale * self.speed
        for step in range(round(duration_s / STEP_S)):
            self.follow_links()
            for robot in robots:
                if (step + robot) % 10 == 0:
                    self.nodes[robot].economise(self.now_s)
                if draw() < share / PIECE_GAP_S:
                    self.flush(robot)
                if draw() < share * TALKS_PER_ROBOT_S:
                    peer = self.chance.choice(robots)
                    if peer != robot and peer in self.nodes[robot].reachable:
                        talk = next(self.serial)
                        self.talk_started_s[talk] = self.now_s
                        self.say(robot, peer, talk, 0)
            self.run(STEP_S)

    def graph(self):
        pairs = np.array([(a, b) for a in self.nodes for b in self.links.neighbours(a)])
        return csr_array((np.ones(len(pairs), np.int32), pairs.T), shape=(len(self.nodes),) * 2)


def floor_s(shift, first_topic=0):
    """The longest that a cut's lossless links need for the bodies that nobody behind it holds."""
    graph, count = shift.graph().toarray(), len(shift.nodes)
    lacked = [(key[0], *entry) for key, entry in shift.spreading.items() if key[1] >= first_topic]
    least_s = 0.1
    for robot in np.argsort(graph.sum(axis=0)).tolist():
        capacity = np.zeros((count + 1, count + 1), np.int32)
        capacity[:count, :count] = graph * int(least_s * LINK_BYTES_PER_S)
        for owner, size, holders in lacked:
            capacity[count, owner] += size * (not holders >> robot & 1)
        spare = capacity - csgraph.maximum_flow(csr_array(capacity), count, robot).flow.toarray()
        behind = np.zeros(count + 1, bool)
        behind[csgraph.breadth_first_order(csr_array(spare.T > 0), robot)[0]] = True
        members, behind = sum(1 << int(r) for r in np.flatnonzero(behind)), behind[:count]
        if links := graph[behind][:, ~behind].sum():
            cut_bytes = sum(size for _, size, holders in lacked if not holders & members)
            least_s = max(least_s, cut_bytes / links / LINK_BYTES_PER_S)
    return least_s


def percentiles(values):
    return "/".join(f"{v:.1f}" for v in np.percentile(values, [50, 99])) if len(values) else "-"


def counts(shift):
    traffic = shift.links.traffic()
    received = [node.status(shift.now_s)["record_bytes"] for node in shift.nodes.values()]
    totals = [TimedExchange.cpu_s, sum(t.datagrams for t in traffic.values())]
    totals += [sum(r[kind] for r in received) for kind in ("new", "repeated")]
    return np.array(totals), {pair: t.bytes for pair, t in traffic.items()}


def report(name, shift, before, duration_s):
    totals, by_link = counts(shift)
    cpu_s, datagrams, new, repeated = (totals - before[0]) / len(shift.nodes) / duration_s
    loads = [
        (sent - before[1].get(pair, 0)) / duration_s / LINK_BYTES_PER_S / shift.speed
        for pair, sent in by_link.items()
    ]
    print(
        f"{name}: per robot-second {cpu_s * 1e3:.1f} ms, {datagrams:.0f} datagrams, {new:.0f} B of records "
        f"(+{repeated / max(new, 1):.1%} repeated); "
        f"link load % median/p99 {percentiles(np.array(loads) * 100)}, most {max(loads) * 100:.0f}",
        flush=True,
    )


def steady(shift, duration_s, left_out=()):
    before, start_s = counts(shift), shift.now_s
    shift.record_lags_s, shift.talk_lags_s = [], []
    shift.work(duration_s)
    report("steady", shift, before, duration_s)
    lags_s = [b - a for a, b, robot in shift.record_lags_s if a > start_s - 5 and robot not in left_out]
    print(
        f"  seconds median/p99: record {percentiles(lags_s)}, conversation {percentiles(shift.talk_lags_s)}"
    )


def settle(shift):
    shift.follow_links()
    shift.speed = 1
    shift.restrict(shift.allowed)
    hops = csgraph.shortest_path(shift.graph(), unweighted=True).max()
    before, start_s, talks = counts(shift), shift.now_s, len(shift.talk_started_s)
    for robot in shift.nodes:
        for _ in range(round(shift.scale)):
            shift.flush(robot)
    least_s = floor_s(shift)
    took_s = shift.run_until(lambda: not shift.spreading, 600)
    report("settling", shift, before, took_s)
    shift.run_until(
        lambda: not shift.talk_started_s or shift.now_s > max(shift.talks_done_s, start_s) + 5, 600
    )
    print(
        f"  records {took_s:.1f} s (floor {least_s:.1f} s, {hops:.0f} hops); letters "
        f"{max(shift.talks_done_s - start_s, 0):.1f} s for {talks} conversations, "
        f"{len(shift.talk_started_s)} lost"
    )


def five_minutes_apart(shift):
    """Begins with each group holding its own members' last five minutes. Returns one robot's bytes."""
    groups, pieces = csgraph.connected_components(shift.graph())[1], round(300 / PIECE_GAP_S * shift.scale)
    archives, members = defaultdict(MemoryArchive), Counter()
    for robot, group in enumerate(groups):
        members[group] |= 1 << robot
    for robot, group in enumerate(groups):
        stop = 0
        for topic, size in [*enumerate(shift.sizes)] * pieces:
            record, stop = shift.next_record(robot, size, 2 * topic), stop + cells_of(size)
            archives[group].put(Held(record, LIFE, stop))
            shift.spreading[robot, record.topic, record.first][1] = members[group]
        archives[group].advance((robot, LIFE), stop)
    for robot, group in enumerate(groups):
        shift.start(robot, archives[group].copy(), LIFE)
    return sum(shift.sizes) * pieces


def rejoin(shift):
    shift.now_s = shift.events[0].t
    shift.follow_links()
    shift.restrict(lambda a, b: 0 not in (a, b))
    backlog_bytes = five_minutes_apart(shift)
    shift.work(WARM_S)
    steady(shift, shift.options.steady, left_out=[0])
    shift.restrict(lambda a, b: True)
    start_s, degree = shift.now_s, len(shift.links.neighbours(0))
    steady(shift, shift.options.steady, left_out=[0])
    while shift.nodes[0].behind:
        shift.work(0.5)
    least_s = backlog_bytes * (len(shift.nodes) - 1) / degree / LINK_BYTES_PER_S
    print(f"  caught up within {shift.now_s - start_s:.1f} s (floor {least_s:.1f} s, {degree} links)")


def split(shift):
    """Heals a five-minute partition into halves."""
    shift.now_s = shift.events[0].t
    shift.follow_links()
    graph = shift.graph()
    far_end = csgraph.breadth_first_order(graph, 0)[0][-1]
    near = np.zeros(len(shift.nodes), bool)
    near[csgraph.breadth_first_order(graph, far_end)[0][: len(near) // 2]] = True
    shift.restrict(lambda a, b: near[a] == near[b])
    five_minutes_apart(shift)
    shift.run(70)  # Long enough for nobody to count as newly met.
    shift.restrict(lambda a, b: True)


def halves(shift):
    split(shift)
    settle(shift)


def express(shift):
    split(shift)
    shift.run(2)
    robots, before = list(shift.nodes), counts(shift)
    bursts = [(robot, shift.chance.randint(3000, 8000)) for robot in shift.chance.sample(robots, 25)]
    bursts += [(robot, 120) for robot in robots * round(shift.scale)]
    for robot, size in bursts:
        shift.emit(robot, size, FIRST_EXPRESS_TOPIC)
    least_s = floor_s(shift, FIRST_EXPRESS_TOPIC)
    took_s = shift.run_until(lambda: all(key[1] < FIRST_EXPRESS_TOPIC for key in shift.spreading), 600)
    report("express", shift, before, took_s)
    one_link_s = sum(size for _, size in bursts) / LINK_BYTES_PER_S
    print(f"  everywhere in {took_s:.1f} s (floor {least_s:.1f} s, over one link {one_link_s:.1f} s)")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=["settle", "rejoin", "halves", "express"])
    parser.add_argument("--robots", type=int, default=400)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steady", type=int, default=12, help="seconds of steady traffic to measure")
    parser.add_argument("--letters", type=int, nargs="+", default=[35, 100], help="bytes, back and forth")
    parser.add_argument("--load", type=float, default=1, help="as a share of the full fleet's traffic")
    parser.add_argument("--bytes", type=int, default=150, help="in a robot's two records")
    parser.add_argument("--speed", type=float, default=1, help="of the shift and its links, until the stop")
    parser.add_argument("--disk", action="store_true", help="use archives on disk")
    options = parser.parse_args()
    gc.disable()  # Collecting 400 robots' heaps at once is a cost that no robot has.
    with tempfile.TemporaryDirectory() as folder:
        shift = Shift(options, folder)
        if options.case == "settle":
            shift.work(2)
            for robot in shift.nodes:  # As an engine does, to say that it has started.
                shift.emit(robot, 4, topic=4)
            shift.work(WARM_S - 2)
            steady(shift, options.steady)
            settle(shift)
        else:
            {"rejoin": rejoin, "halves": halves, "express": express}[options.case](shift)


if __name__ == "__main__":
    main()
