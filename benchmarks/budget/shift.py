"""A long shift in virtual time, made of rounds that are all alike, so that each should cost the same.

Each minute the fleet is cut in two for 40 s, and with short radio ranges it also splits by itself. In each
round one robot is away for 90 s, one loses power and starts again, and some are short of cores for 100 s.
One robot dies for good in the first round.
Robots 0 and 1 are never stopped, so their memory and their work show what a whole shift does to a process.
"""

import cProfile
import random
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import Any
from unittest.mock import patch

import driftmap
from benchmarks.budget.census import Count, garbage_of, in_memory, kind_of_record, on_disk
from driftmap.engines.base import Outbox
from driftmap.engines.clustered.belief import reviews
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.wire import kept, letters, lineage, terms
from driftmap.engines.registry import warm_up
from driftmap.formats import open_source
from driftmap.robot.inline import InlineRobot
from driftmap.virtual.fleet import FLEET_KEY, VirtualFleet

ROUND_S, CENSUS_S, POST_S = 180.0, 45.0, 2.0
SOLVE_GAP_S = 60.0  # As on a large map. A small one is solved every 10 s, which would double the test's time.
WATCHED = 0, 1
SETTINGS = {
    "mine.per_robot_m": 40,
    "mine.tunnel_m": 60,
    "mine.loops_per_km": 4,
    "control.survey_spacing_m": 150,
    "rates.closures_per_min": 8,
    "outliers.closures": 0.05,
    "radio.range_m": 120,
    "radio.flapping": 0.05,
    "radio.outages": 0.05,
}
_SOURCE = str(Path(driftmap.__file__).parent)
_STAND_INS = "robot/disk.py", "storage/archive.py"  # For SQLite, which has indexes and copies nothing.
_LETTERS = {terms.CHANNEL: "term", kept.CHANNEL: "copy", lineage.CHANNEL: "marks"} | dict.fromkeys(
    [*letters.CHANNELS.values(), *letters.PART_CHANNELS.values()], "closure"
)


@dataclass(frozen=True)
class Plan:
    robots: int = 6
    rounds: int = 8
    seed: int = 1  # Of the radio's losses and the lives' numbers, and so of the order of events.
    world: int = 1  # The seed of the mine, the measurements and the faults.
    settings: Mapping[str, object] = field(default_factory=dict)


@dataclass
class Round:
    """Each count is one robot's: in a minute if it is sent, and on average if it is held."""

    counts: Counter[Count] = field(default_factory=Counter)
    details: Counter[Count] = field(default_factory=Counter)  # Memory by attribute, and calls by function.


class Calls:
    """Counts the calls that the package's own code makes. Other libraries' inner ones don't count."""

    def __init__(self, every: int = 1) -> None:
        """Counting doubles the time, so frequent work is sampled."""
        self._profile, self._turns, self._times = cProfile.Profile(), cycle(range(every)), 0

    def of(self, work: Callable[..., Any], *arguments: object) -> Any:
        if next(self._turns):
            return work(*arguments)
        self._times += 1
        return self._profile.runcall(work, *arguments)

    def take(self) -> dict[str, float]:
        """In one piece of work on average, by the function that makes them."""
        made = Counter[str]()
        for entry in self._profile.getstats():
            file = "" if isinstance(code := entry.code, str) else code.co_filename
            if file.startswith(_SOURCE) and not file.endswith(_STAND_INS):
                name = f"{Path(file).name} {code.co_qualname}"
                made[name] += sum(call.callcount for call in entry.calls or ())
        times, self._profile, self._times = self._times, cProfile.Profile(), 0
        return {name: count / times for name, count in made.items()}


class LongShift:
    def __init__(self, plan: Plan) -> None:
        warm_up("clustered")
        self._plan, self._chance, self._sent = plan, random.Random(plan.world), Counter[Count]()
        death = {"t": ROUND_S / 2, "robot": plan.robots - 1, "do": "kill"}
        settings = SETTINGS | {"duration_s": plan.rounds * ROUND_S, "faults.script": [death], **plan.settings}
        source = open_source("demo", robots=plan.robots, seed=plan.world, overrides=settings)
        self.fleet = VirtualFleet(source, _counting(self._sent), plan.seed, feed_s=POST_S)
        self._on_the_air = Counter[Count]()
        self._calls = {kind: Calls() for kind in ("solve", "start", "first map")}
        self._calls |= {kind: Calls(every=3) for kind in ("step", "poll", "datagram")}
        for robot in map(self.fleet.robot, WATCHED):
            robot.back.step = partial(self._calls["step"].of, robot.back.step)
            robot.front.poll = partial(self._calls["poll"].of, robot.front.poll)
            robot.front.receive = partial(self._calls["datagram"].of, robot.front.receive)

    def rounds(self) -> Iterator[Round]:
        for _ in range(self._plan.rounds):
            this, censuses = Round(), round(ROUND_S / CENSUS_S)
            self._plan_faults()
            for _ in range(censuses):
                with patch.object(reviews, "LEAST_GAP_S", SOLVE_GAP_S):
                    self.fleet.run_for(CENSUS_S)
                self._count_holdings(this, 1 / censuses)
            self._count_traffic(this)
            self._count_calls(this)
            yield this

    def _plan_faults(self) -> None:
        fleet, living = self.fleet, range(self._plan.robots - 1)
        absent, restarted = self._chance.sample(living[len(WATCHED) :], 2)
        faults = [(100, partial(fleet.power_loss, restarted)), (108, partial(fleet.restart, restarted))]
        for begin_s in 0, 60, 120:
            half = self._chance.sample(living, len(living) // 2)
            faults += [(begin_s + self._chance.uniform(0, 15), partial(fleet.partition, half))]
            faults += [(begin_s + 48, fleet.heal)]
        faults += [(20, partial(fleet.isolate, absent)), (48, partial(fleet.isolate, absent))]
        for slow in living[len(WATCHED) :]:
            faults += [(40, partial(fleet.slow_down, slow, 7.0)), (140, partial(fleet.slow_down, slow, 0.0))]
        for after_s, fault in faults:
            fleet.at(fleet.now_s + after_s, fault)

    def _count_holdings(self, this: Round, weight: float) -> None:
        """A query changes nothing that is sent, and a start is made on a copy of the disk."""
        fleet = self.fleet
        for robot in (up := fleet.up):
            for count, amount in on_disk(fleet.hosts[robot].disk).items():
                this.counts[count] += amount * weight / len(up)
        solve = partial(self._calls["solve"].of, fleet.engine(self._chance.choice(WATCHED)).landmarks)
        this.counts[Count("memory", "garbage", "items")] += garbage_of(solve) * weight
        for robot in WATCHED:
            for count, size in (+in_memory(fleet.robot(robot))).items():
                this.counts[count._replace(unit="bytes")] += size * weight / len(WATCHED)
                this.details[count] += size * weight / len(WATCHED)

    def _count_traffic(self, this: Round) -> None:
        links, before = self.fleet.links.traffic().values(), self._on_the_air
        self._on_the_air = Counter(
            {
                Count("sent", "datagram", "items"): sum(link.datagrams for link in links),
                Count("sent", "datagram", "bytes"): sum(link.bytes for link in links),
            }
        )
        for count, amount in (self._sent + (self._on_the_air - before)).items():
            this.counts[count] = amount / len(self.fleet.up) / (ROUND_S / 60)
        self._sent.clear()

    def _count_calls(self, this: Round) -> None:
        for robot in WATCHED:
            start = partial(InlineRobot, robot, 1, self.fleet.backup(robot), ClusteredEngine, FLEET_KEY)
            self._calls["first map"].of(self._calls["start"].of(start).engine.landmarks)
        for kind, calls in self._calls.items():
            for function, made in calls.take().items():
                this.counts[Count("calls", kind, "items")] += made
                this.details[Count("calls", kind, function)] += made


def _counting(sent: Counter[Count]) -> type[ClusteredEngine]:
    def add(kind: str, body: bytes) -> None:
        sent[Count("sent", kind, "items")] += 1
        sent[Count("sent", kind, "bytes")] += len(body)

    def step(engine: ClusteredEngine, *arguments: Any) -> Outbox:
        out = ClusteredEngine.step(engine, *arguments)
        for record in out.records:
            add(kind_of_record(record), record.body)
        for increment in out.increments:
            add("joined sum" if increment.absorbs else "increment", increment.body)
        for letter in out.letters:
            add(f"{_LETTERS.get(letter.channel, letter.channel)} letter", letter.body)
        return out

    return type(
        "ClusteredEngine", (ClusteredEngine,), {"step": step, "__module__": ClusteredEngine.__module__}
    )
