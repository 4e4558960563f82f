"""The exchange alone, in virtual time, on the `underfold` mine's moving links, with stand-in bodies.

    python -m benchmarks.exchange [--robots 400] [--fragments 1] [--seed 1] ...

The fleet works for a while, and its traffic is measured. Then measurements stop: every robot sends its last
terms to custodians, a few small records, and word that it has stopped. With more than one fragment, the fleet
has been apart for five minutes, and joins at that moment with closures waiting for their letters.
"""

import argparse
import gc
import itertools
import random
import time
from collections import Counter, defaultdict

import numpy as np
from scipy.sparse import csgraph, csr_array

from driftmap.exchange import Exchange, MemoryArchive
from driftmap.exchange.flooding.runs import cells_of
from driftmap.exchange.links.channel import Channel
from driftmap.exchange.storage.sums import Difference
from driftmap.exchange.wire import Frame, decode_frame, encode
from driftmap.formats import open_source
from driftmap.model.messages import Letter, Record
from driftmap.model.spans import Held
from tests.exchange.network import Network

FULL_FLEET, SUMS = 400, 150
STEP_S = 0.05
APART_S, APART_RECORDS = 300, 2
LIFE = 2**31
TERM_GAP_S, TERM_BYTES, CUSTODIAN_HOPS = 12, 200, 3
INCREMENT_BYTES = 50
RECORD_GAP_S, RECORD_BYTES = 28, 100
PATH_TOPIC, STATE_TOPIC = 20, 30
CLOSURE_GAP_S, CLOSURE_BYTES, CLOSURES_A_LETTER = 2.3, 20, 3
CLOSURE_HOPS, TERMS_A_LETTER = 4, 0.2  # Of those that waited for a heal.
LINK_BYTES_PER_S, GOODPUT_BYTES_PER_S = 12_500, 11_400
TERM, CLOSURE, ANSWER = range(3)
SPENT = Counter()  # Over all robots: seconds of CPU, polls, and the bytes of each field of the frames.


def padded(start, size):
    """Like a real body, it does not deflate."""
    return start + random.Random(start or None).randbytes(max(size - len(start), 0))


def body_of(increments):
    """A sum grows ever more slowly, as the same landmarks are seen again."""
    return padded(increments.to_bytes(4), min(round(INCREMENT_BYTES * increments**0.72), 7000))


def compose(earlier, runs):
    return [body_of(sum(int.from_bytes(body[:4]) for body in run)) for run in runs]


class TimedExchange(Exchange):
    def receive(self, datagram, now_s):
        start_s = time.perf_counter()
        super().receive(datagram, now_s)
        SPENT["cpu"] += time.perf_counter() - start_s

    def poll(self, now_s):
        start_s = time.perf_counter()
        datagrams = super().poll(now_s)
        SPENT["cpu"] += time.perf_counter() - start_s
        SPENT["polls"] += 1
        return datagrams


def count_fields():
    seal = Channel.seal

    def counting(channel, body, *rest):
        frame = decode_frame(body) if body else Frame()
        used = [field for field in Frame.__struct_fields__ if getattr(frame, field)]
        SPENT.update({f"B {field}": len(encode(getattr(frame, field))) for field in used})
        SPENT[f"datagrams led by {used[0] if used else 'nothing'}"] += 1
        return seal(channel, body, *rest)

    Channel.seal = counting


class Shift(Network):
    """Robots that send terms to custodians, settle closures by letter, and now and then publish a record."""

    exchange = TimedExchange
    compose = staticmethod(compose)

    def __init__(self, options):
        super().__init__(options.robots, seed=options.seed, shared_channel=options.shared_channel)
        self.options, self.chance = options, random.Random(options.seed)
        duration_s = options.warm + options.steady
        mine = open_source(
            options.scenario, robots=options.robots, seed=options.seed, overrides={"duration_s": duration_s}
        )
        self.events, self.up = list(mine.links())[::-1], {}
        self.scale = options.load / options.robots
        self.serial = itertools.count()
        self.fragment = [0] * options.robots
        self.made_s, self.sent_s, self.lags_s = {}, {}, defaultdict(list)
        self.unheld, self.revisions, self.closures = {}, Counter(), defaultdict(list)
        self.now_s = self.events[-1].t
        self.follow_links()
        self.split(options.fragments)
        self.make_sums()

    def split(self, count):
        """Into fragments about robots that are as far apart as can be."""
        hops = np.minimum(csgraph.shortest_path(self.graph(), unweighted=True), 99)
        centres = [int(np.argmax(hops[0] % 99))]
        while len(centres) < count:
            centres.append(int(np.argmax(hops[centres].min(axis=0) % 99)))
        self.fragment = hops[centres].argmin(axis=0).tolist()
        for event in self.up.values():
            self.apply(event)

    def make_sums(self):
        """An hour into the shift. Each fragment has the last five minutes of its own custodians' sums."""
        custodians = self.chance.sample(
            list(self.nodes), min(SUMS * self.options.load // FULL_FLEET, len(self.nodes))
        )
        self.sum_of = {robot: self.chance.getrandbits(48) for robot in custodians}
        archives, self.latest = [MemoryArchive() for _ in range(max(self.fragment) + 1)], {}
        for robot, sum_ in self.sum_of.items():
            rate = self.chance.gammavariate(3, 1 / 3) * self.options.load / TERM_GAP_S / len(custodians)
            for fragment, archive in enumerate(archives):
                last = round(rate * (3600 if fragment == self.fragment[robot] else 3600 - APART_S)) + 1
                for version in range(1, last + 1):
                    archive.sums.add(Difference(sum_, version - 1, version, body_of(1)))
                    archive.sums.thin(sum_, compose)
            self.latest[sum_] = round(rate * 3600) + 1
        for robot in self.nodes if len(archives) > 1 else ():
            self.file_records(robot, archives[self.fragment[robot]])
        for robot in self.nodes:
            self.start(robot, archives[self.fragment[robot]].copy(), life=LIFE)

    def file_records(self, robot, archive):
        """Those that it made while the fleet was apart, and has not replaced."""
        stop = 0
        for _ in range(round(self.scale * APART_RECORDS * self.chance.expovariate(1))):
            first, stop = 20_000 + next(self.serial), stop + cells_of(RECORD_BYTES)
            archive.put(
                Held(Record(robot, PATH_TOPIC, first, first, 0, padded(b"", RECORD_BYTES)), LIFE, stop)
            )
            archive.advance((robot, LIFE), stop)
            self.unheld[robot, first] = {r for r in self.nodes if self.fragment[r] != self.fragment[robot]}

    def apply(self, event):
        if self.fragment[event.a] == self.fragment[event.b]:
            self.links.apply(event, self.now_s)
        else:
            self.link(event.a, event.b, up=False)

    def follow_links(self):
        while self.events and self.events[-1].t <= self.now_s + 1e-6:
            event = self.events.pop()
            self.up[event.a, event.b] = event
            self.apply(event)

    def graph(self):
        pairs = np.array([(a, b) for a in self.nodes for b in self.links.neighbours(a)])
        return csr_array((np.ones(len(pairs), np.int32), pairs.T), shape=(len(self.nodes),) * 2)

    def say(self, sender, recipient, kind, size, name=None):
        name = name or next(self.serial).to_bytes(4)
        self.sent_s.setdefault(name, self.now_s)
        self.send(Letter(sender, recipient, padded(bytes([kind]) + name, size)))

    def send_term(self, robot):
        hops = self.nodes[robot].reach().hops
        near = sorted((hops[c], c) for c in self.sum_of if c in hops)
        if near:
            choices = [c for distance, c in near if distance <= CUSTODIAN_HOPS] or [near[0][1]]
            self.say(robot, self.chance.choice(choices), TERM, TERM_BYTES)

    def send_record(self, robot, size, topic=PATH_TOPIC, first=None):
        first = 20_000 + next(self.serial) if first is None else first
        self.revisions[robot, first] += 1
        self.unheld[robot, first] = set(self.nodes)
        self.publish(Record(robot, topic, first, first, self.revisions[robot, first], padded(b"", size)))

    def finish(self, robot, turn):
        """What a robot sends at each of three turns after the stop."""
        if not turn:
            self.send_term(robot)
            self.send_record(robot, 16, STATE_TOPIC, 2**31)
        if turn == 1 and self.chance.random() < 0.4:
            self.send_term(robot)
            self.send_record(robot, RECORD_BYTES)
        if turn < 2 or self.chance.random() < 0.5:
            self.send_record(robot, 11, STATE_TOPIC, 0)

    def take_letters(self, robot, letters):
        for letter in letters:
            kind, name = letter.body[0], letter.body[1:5]
            if kind == CLOSURE:
                self.say(robot, letter.sender, ANSWER, len(letter.body), name)
            elif name in self.sent_s:
                self.lags_s["term" if kind == TERM else "closure"].append(self.now_s - self.sent_s.pop(name))
                if (
                    kind == ANSWER
                    and len(letter.body) > CLOSURE_BYTES
                    and self.chance.random() < TERMS_A_LETTER
                ):
                    self.send_term(robot)
                if kind == TERM:
                    sum_ = self.sum_of[robot]
                    self.latest[sum_] += 1
                    self.made_s[sum_, self.latest[sum_]] = self.now_s
                    self.append(robot, sum_, body_of(1))

    def take_change(self, robot, change):
        for record in change.added:
            if record.revision == self.revisions[record.owner, record.first]:
                self.unheld[record.owner, record.first].discard(robot)

    def take_sums(self, robot, news):
        for new in news:
            self.sums[robot][new.sum] = new.version
            if (new.sum, new.version) in getattr(self, "made_s", ()):
                self.lags_s["increment"].append(self.now_s - self.made_s[new.sum, new.version])

    def work(self, duration_s):
        robots, draw, share = list(self.nodes), self.chance.random, STEP_S * self.scale
        for step in range(round(duration_s / STEP_S)):
            self.follow_links()
            for robot in robots:
                if (step + robot) % 20 == 0:
                    self.nodes[robot].economise(self.now_s)
                if draw() < share / TERM_GAP_S:
                    self.send_term(robot)
                if draw() < share / RECORD_GAP_S:
                    self.send_record(robot, RECORD_BYTES)
                if draw() < STEP_S / CLOSURE_GAP_S:
                    peer = self.chance.choice(robots)
                    if peer != robot and peer in self.nodes[robot].reachable:
                        self.say(robot, peer, CLOSURE, CLOSURE_BYTES)
            self.run(STEP_S)

    def send_closures(self):
        """Each waits for a route, and for the sum that has the peer's pose."""
        for robot, waiting in self.closures.items():
            reachable, sums, self.closures[robot] = self.nodes[robot].reachable, self.sums[robot], []
            for peer, sum_, version in waiting:
                if peer in reachable and sums.get(sum_, 0) >= version:
                    self.say(robot, peer, CLOSURE, CLOSURE_BYTES * CLOSURES_A_LETTER)
                else:
                    self.closures[robot].append((peer, sum_, version))


def percentiles(values):
    return "/".join(f"{v:.2f}" for v in np.percentile(values, [50, 99])) if len(values) else "-"


class Meter:
    def __init__(self, shift):
        self.shift, self.start_s = shift, shift.now_s
        self.before = self.counts()
        shift.lags_s.clear()

    def counts(self):
        counts, traffic = Counter(SPENT), self.shift.links.traffic()
        counts["datagrams"] = sum(t.datagrams for t in traffic.values())
        counts["bytes"] = sum(t.bytes for t in traffic.values())
        for node in self.shift.nodes.values():
            counts.update(node.status(self.shift.now_s)["sum_bytes"])
        return counts, Counter({pair: t.bytes for pair, t in traffic.items()})

    def report(self, name):
        counts, by_link = (after - before for after, before in zip(self.counts(), self.before, strict=True))
        took_s = self.shift.now_s - self.start_s
        each = Counter({key: count / len(self.shift.nodes) / took_s for key, count in counts.items()})
        print(
            f"{name}: a robot-second {each['cpu'] * 1e3:.2f} ms, {each['polls']:.1f} wake-ups, "
            f"{each['datagrams']:.1f} datagrams, {each['bytes']:.0f} B sent, {each['new']:.0f} B of sums in "
            f"(+{each['repeated'] / max(each['new'], 1):.0%} repeated); "
            f"busiest link {max(by_link.values()) / 1e3:.0f} kB, "
            f"or {max(by_link.values()) / took_s / LINK_BYTES_PER_S:.0%}"
        )
        print(
            "  seconds, median/p99:", *(f"{k} {percentiles(v)}" for k, v in sorted(self.shift.lags_s.items()))
        )
        if fields := [f"{value:.1f} {key}" for key, value in sorted(each.items()) if " " in key]:
            print(" ", ", ".join(fields))


def stop(shift, closures):
    """Returns when each thing was done."""
    shift.follow_links()
    apart, shift.fragment = shift.fragment, [0] * len(shift.nodes)
    for event in shift.up.values():
        shift.apply(event)
    groups = csgraph.connected_components(shift.graph())[1]
    group = {robot for robot in shift.nodes if groups[robot] == np.bincount(groups).argmax()}
    sums = [sum_ for robot, sum_ in shift.sum_of.items() if robot in group]
    members = sorted(group)
    hops = csgraph.shortest_path(shift.graph(), unweighted=True)
    pairs = [(a, b) for a in members for b in members if apart[a] != apart[b] and hops[a, b] <= CLOSURE_HOPS]
    for robot, peer in shift.chance.choices(pairs, k=closures // CLOSURES_A_LETTER) if pairs else ():
        sum_ = shift.sum_of[min(shift.sum_of, key=lambda c: (apart[c] != apart[peer], hops[peer, c]))]
        shift.closures[robot].append((peer, sum_, shift.latest[sum_]))
    shift.sent_s = {name: sent_s for name, sent_s in shift.sent_s.items() if sent_s > shift.now_s - 5}
    conditions = {
        "routes": lambda: all(group <= shift.nodes[robot].reachable for robot in group),
        "records": lambda: all(
            group.isdisjoint(rest) for key, rest in shift.unheld.items() if key[0] in group
        ),
        "sums": lambda: all(shift.sums[r].get(s) == shift.latest[s] for r in group for s in sums),
        "letters": lambda: not shift.sent_s and not any(shift.closures.values()),
    }
    start_s, done_s = shift.now_s, dict.fromkeys(conditions, 0.0)
    held = {robot: (dict(shift.sums[robot]), set(shift.archives[robot].live())) for robot in members}
    for step in range(round(60 / 0.1)):
        turn, place = divmod(step - 10, 10)  # An engine takes a second or two to notice.
        for robot in members[place::10] if 0 <= turn < 3 else ():
            for _ in range(round(shift.scale)):
                shift.finish(robot, turn)
        shift.send_closures()
        shift.run(0.1)
        done_s |= {name: shift.now_s - start_s for name, holds in conditions.items() if not holds()}
        if step > 40 and max(done_s.values()) < shift.now_s - start_s:
            break
    across = hops[np.ix_(members, members)].max()
    summary = f"{len(group)} robots, {across:.0f} hops, {len(shift.sent_s)} letters lost"
    return f"{summary}; {oracle(shift, held, sums)}", done_s


def oracle(shift, held, sums):
    """The bodies that must enter one robot, or its side of the least cut from a far one, over those links.

    Each sum goes as one difference, and only the records that stay live. Loss and datagrams' headers count.
    """
    graph, live, best = shift.graph(), set(shift.archives[min(held)].live()), (0, 0, 0)
    hops = np.nan_to_num(csgraph.shortest_path(graph, unweighted=True), posinf=-1)
    for robot in held:
        flow = csgraph.maximum_flow(graph, robot, int(hops[robot].argmax()))
        side = csgraph.breadth_first_order((graph - flow.flow) > 0, robot, return_predecessors=False).tolist()
        for robots, links in (side, flow.flow_value), ([robot], graph[[robot]].nnz):
            inside = set(robots)
            lags = [shift.latest[s] - max(held[r][0].get(s, 0) for r in robots) for s in sums]
            own = {shift.sum_of.get(r) for r in robots}
            size = sum(len(body_of(lag)) for s, lag in zip(sums, lags, strict=True) if lag and s not in own)
            lacking = live.difference(*(held[r][1] for r in robots))
            size += sum(len(record.body) for record in lacking if record.owner not in inside)
            best = max(best, (size / links / GOODPUT_BYTES_PER_S, size, links))
    return "an oracle needs {:.1f} s, for {} bytes over {} links".format(*best)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--robots", type=int, default=FULL_FLEET)
    parser.add_argument("--load", type=int, default=FULL_FLEET, help="the robots whose traffic they make")
    parser.add_argument("--scenario", default="underfold")
    parser.add_argument("--shared-channel", action="store_true")
    parser.add_argument("--fragments", type=int, default=1)
    parser.add_argument("--closures", type=int, default=5000, help="that wait for the fragments to join")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--warm", type=int, default=20, help="seconds of work before anything is measured")
    parser.add_argument("--steady", type=int, default=10, help="seconds of work to measure")
    parser.add_argument("--fields", action="store_true", help="say what the bytes are; it slows the sending")
    options = parser.parse_args()
    gc.disable()  # Collecting 400 robots' heaps at once is a cost that no robot has.
    shift = Shift(options)
    for robot in shift.nodes:  # As an engine does, to say that it has started.
        shift.send_record(robot, 4, STATE_TOPIC, 0)
    shift.work(options.warm)
    if options.fields:
        count_fields()
    meter = Meter(shift)
    shift.work(options.steady)
    meter.report("working")
    meter = Meter(shift)
    group, done_s = stop(shift, options.closures)
    meter.report("stopping")
    print("  done by, s:", *(f"{name} {seconds:.1f}" for name, seconds in done_s.items()), f"({group})")


if __name__ == "__main__":
    main()
