"""What the full fleet's traffic costs real robot processes, and how long it takes to settle.

    python benchmarks/radio_load.py [ROBOTS] [SECONDS] [SEED] [SPEED]

The robots take `underfold`'s measurements and links, but their engine solves nothing. Together they add
20 increments a second to sums, as 400 real engines do, and each settles closures by letter. When the
measurements stop each adds its share of 400 more.
"""

import os
import random
import statistics
import struct
import sys
import time
from collections import Counter

import psutil
from fleet_overhead import processes_of

from driftmap import Fleet
from driftmap.engines.base import Outbox
from driftmap.model.beliefs import Progress, Provenance
from driftmap.model.messages import Increment, Letter

INCREMENT_BYTES = 80
INCREMENTS_PER_S = 20  # In the whole fleet.
LETTER_BYTES = (20, 20)  # A closure's letters, there and back.
TALKS_PER_ROBOT_S = 0.44
FULL_FLEET = 400
WARM_UP_S = 15
SETTLING_S = 14
_STAMP = struct.Struct("<dB")  # When an increment was made or a conversation begun, and whose turn it is.


class Talker:
    """The part of an engine that a robot needs when nobody asks it for a map."""

    @staticmethod
    def compose(earlier, runs):
        return [run[-1] for run in runs]

    def __init__(self, setup):
        self._versions = {}
        self._robot, self._chance = setup.robot, random.Random(setup.robot)
        self._scale = FULL_FLEET / int(os.environ["RADIO_LOAD_ROBOTS"])
        self._out, self._counts = Outbox(), Counter()
        self._measured, self._measured_s, self._stopped = False, None, False
        self._pause_s = 1.5  # Without measurements, before they count as having stopped.
        speed = int(os.environ["RADIO_LOAD_SPEED"])
        self._gaps_s = [FULL_FLEET / INCREMENTS_PER_S / self._scale / speed, 1 / TALKS_PER_ROBOT_S / speed]
        self._due_s = [time.monotonic() + gap_s * self._chance.random() for gap_s in self._gaps_s]

    def measure(self, batch, taken_s):
        self._measured = True

    def absorb(self, change):
        pass

    def add_sums(self, news):
        for new in news:
            for _ in range(new.version - self._versions.get(new.sum, 0)):
                self._note("increment", new.bodies[-1])
            self._versions[new.sum] = new.version

    def read(self, letter):
        began_s, turn = _STAMP.unpack_from(letter.body)
        if turn + 1 < len(LETTER_BYTES):
            self._say(letter.sender, began_s, turn + 1)
        else:
            self._note("talk", letter.body)

    def step(self, now_s, reachable):
        if self._measured:
            if self._measured_s is not None:  # The clustered engine's rule.
                self._pause_s = max(1.4 * (now_s - self._measured_s) + 0.15, 0.9 * self._pause_s)
            self._measured, self._measured_s, self._stopped = False, now_s, False
        if self._measured_s is not None and now_s < self._measured_s + self._pause_s:
            self._work(now_s, sorted(reachable))
            self._out.wake_s = self._measured_s + self._pause_s
        elif self._measured_s is not None and not self._stopped:
            self._stopped = True
            self._counts["stops"] += 1
            self._counts["stop_ms"] = int(self._measured_s * 1e3)
            for _ in range(round(self._scale)):
                self._publish(now_s)
            self._say(self._chance.choice(sorted(reachable)), now_s, 0)
        self._counts["steps"] += 1
        out, self._out = self._out, Outbox()
        return out

    def provenance(self):
        return Provenance()

    def progress(self):
        return Progress("settled", counts=dict(self._counts))

    def _work(self, now_s, reachable):
        while now_s >= self._due_s[0]:
            self._due_s[0] += self._gaps_s[0]
            self._publish(now_s)
        while now_s >= self._due_s[1]:
            self._due_s[1] += self._gaps_s[1]
            self._say(self._chance.choice(reachable), now_s, 0)

    def _publish(self, now_s):
        self._counts["published"] += 1
        body = _STAMP.pack(now_s, 0).ljust(INCREMENT_BYTES)
        self._out.increments.append(Increment(2**47 + self._robot, self._counts["published"], body))

    def _say(self, recipient, began_s, turn):
        body = _STAMP.pack(began_s, turn).ljust(LETTER_BYTES[turn])
        self._out.letters.append(Letter(self._robot, recipient, body))
        self._counts["talks_begun"] += turn == 0

    def _note(self, kind, body):
        now_s = time.monotonic()
        self._counts[f"{kind}s"] += 1
        self._counts[f"{kind}_lag_ms"] += int((now_s - _STAMP.unpack_from(body)[0]) * 1e3)
        self._counts[f"last_{kind}_ms"] = int(now_s * 1e3)


def cpu_s(kinds):
    """By kind of process, with the robots' two threads apart. Linux counts this in nanoseconds."""
    spent = Counter()
    for kind, processes in kinds.items():
        for process in processes:
            for thread in process.threads():
                with open(f"/proc/{process.pid}/task/{thread.id}/schedstat") as stat:
                    nanoseconds = int(stat.read().split()[0])
                name = {True: "event loop", False: "worker"}[thread.id == process.pid]
                spent[name if kind == "robots" else kind] += nanoseconds / 1e9
    return spent


def totals(fleet):
    statuses = [fleet.robot(robot).status() for robot in fleet.robots]
    counts = Counter()
    for status in statuses:
        counts.update(status.engine)
        counts["datagrams"] += status.links["datagrams"]["sent"]
        counts["sessions"] += len(status.links["neighbours"])
        counts["bytes"] += sum(link["bytes_sent"] for link in status.links["neighbours"])
    return counts, [status.engine for status in statuses]


def steady(fleet, seconds):
    kinds, robots = processes_of(fleet), len(fleet.robots)
    before, began_s, before_s = totals(fleet)[0], time.monotonic(), cpu_s(kinds)
    time.sleep(seconds)
    spent_s, after = cpu_s(kinds) - before_s, totals(fleet)[0]
    counts, robot_s = after - before, robots * (time.monotonic() - began_s)
    shares = ", ".join(f"{kind} {1e3 * s / robots / seconds:.1f}" for kind, s in spent_s.items())
    print(f"ms per robot-second: {shares} (load average {psutil.getloadavg()[0]:.0f})")
    rates = ", ".join(f"{counts[k] / robot_s:.1f} {k}" for k in ("datagrams", "bytes", "increments", "steps"))
    print(f"per robot-second: {rates}; {after['sessions'] / robots:.1f} sessions")
    lags = (
        f"{k} {counts[f'{k}_lag_ms'] / max(counts[f'{k}s'], 1) / 1e3:.1f} s" for k in ("increment", "talk")
    )
    print("mean delay:", ", ".join(lags), flush=True)


def settle(fleet):
    for _ in range(20):
        time.sleep(5)
        counts, engines = totals(fleet)
        if counts["stops"] >= len(engines) and counts["increments"] == counts["published"] * len(engines):
            break
    stop_ms = statistics.median(engine.get("stop_ms", 0) for engine in engines)
    for kind in ("increment", "talk"):
        done_s = sorted((engine.get(f"last_{kind}_ms", 0) - stop_ms) / 1e3 for engine in engines)
        print(f"last {kind}: median robot {statistics.median(done_s):.1f} s, worst {done_s[-1]:.1f} s")
    print(f"{counts['talks_begun'] - counts['talks']} of {counts['talks_begun']} conversations unfinished")


def main(robots=200, seconds=15, seed=1, speed=1):
    os.environ.update(RADIO_LOAD_ROBOTS=str(robots), RADIO_LOAD_SPEED=str(speed))
    overrides = {"duration_s": (WARM_UP_S + seconds + 2) * speed}
    with Fleet(
        "underfold", robots=robots, seed=seed, speed=speed, engine="radio_load:Talker", overrides=overrides
    ) as fleet:
        time.sleep(WARM_UP_S)
        steady(fleet, seconds)
        kinds = processes_of(fleet)
        before_s = cpu_s(kinds)
        time.sleep(SETTLING_S)
        spent_s = cpu_s(kinds) - before_s
        shares = ", ".join(f"{kind} {1e3 * spent_s[kind] / robots:.0f}" for kind in ("event loop", "relays"))
        print(f"ms per robot in the next {SETTLING_S} s: {shares}")
        settle(fleet)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
