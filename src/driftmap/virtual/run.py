"""A whole audited run in virtual time."""

import math
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from driftmap.audit.checks.timing import FEW_S
from driftmap.audit.network import FLAP_S
from driftmap.audit.observed import Answer, Observations, ReadBack, Repeat, Traffic
from driftmap.audit.printout import table
from driftmap.audit.promises import SETTLE_LIMIT_S, read_back
from driftmap.audit.report import Report, audit
from driftmap.engines.base import EngineFactory
from driftmap.engines.registry import DEFAULT_ENGINE
from driftmap.formats import DataSet
from driftmap.model.source import Source, relays_of, stations_of
from driftmap.robot.admission import MAX_ID
from driftmap.robot.log import Log
from driftmap.virtual.fleet import CALM_S, VirtualFleet
from driftmap.virtual.questions import ask, ask_all, read_back_of

SAMPLE_S = 1.0
MID_SHIFT_SAMPLES = 4
ROOM_PACE = 3  # A control room is asked so many times as often.
ISOLATION_S = 8.0


@dataclass(frozen=True)
class Run:
    fleet: VirtualFleet
    observations: Observations
    report: Report

    def __str__(self) -> str:
        return table(self.report)


def simulate(
    source: Source, engine: str | EngineFactory = DEFAULT_ENGINE, seed: int = 0, settle_s: float = 30.0
) -> Run:
    """Plays the source, lets the fleet settle and audits it."""
    fleet = VirtualFleet(source, engine, seed)
    observations = observe(fleet, settle_s)
    return Run(fleet, observations, audit(observations, workers=1))


def observe(fleet: VirtualFleet, settle_s: float = 30.0) -> Observations:
    """Runs the rest of the shift and the settling, asking robots as a client would, and then probes them."""
    source, timed = fleet.source, []
    room = set(stations_of(source)[:1])
    pace = ROOM_PACE if room else 1
    times_s = np.linspace(fleet.now_s, source.duration_s, pace * (MID_SHIFT_SAMPLES + 1) + 1)[1:-1]
    for count, when_s in enumerate(times_s.tolist(), 1):
        fleet.run_until(when_s)
        up = [robot for robot in fleet.up if robot not in relays_of(source)]
        in_turn = {up[(count // pace - 1) % len(up)]} if up and not count % pace else set()
        for robot in sorted(in_turn | room.intersection(up)):
            answer = _ask(fleet, robot)
            # The links' history doesn't show who was out of reach for being dead.
            since_s = max(host.running_since_s if host.running else math.inf for host in fleet.hosts.values())
            is_whole = not since_s or since_s < fleet.now_s - FEW_S - FLAP_S
            timed.append(answer if is_whole else replace(answer, settled_s=None))
    fleet.run_shift()
    quiet_s, counts = fleet.now_s, []
    latest: dict[int, tuple[str, int]] = {}  # By robot: its belief's version, and that answer's place.
    for wait_s in np.arange(0, settle_s, SAMPLE_S).tolist():
        fleet.run_until(quiet_s + wait_s)
        for robot in fleet.up:
            status, (version, place) = fleet.status(robot), latest.get(robot, ("", 0))
            if status.belief_version != version:
                latest[robot] = status.belief_version, len(timed)
                timed.append(_ask(fleet, robot))
            elif status.settled:
                timed[place] = replace(timed[place], settled_s=fleet.now_s)
        counts.append((fleet.now_s, _bytes(fleet)))
    fleet.run_until(quiet_s + settle_s)
    answers, links = [_ask(fleet, robot) for robot in fleet.up], fleet.live_links()
    counts.append((fleet.now_s, _bytes(fleet)))
    channel_use = [air_s / fleet.now_s for air_s in fleet.links.air_s().values()]
    link_changes, repeats = list(fleet.link_changes), replayed(fleet)
    with_logs = [robot for robot in fleet.up if robot not in stations_of(source)]
    killed = with_logs[len(with_logs) // 2 :][:1]
    repeats += [repeat for robot in killed for repeat in _restarted(fleet, robot)]
    return Observations(
        source.name,
        source.measurements,
        fleet.acknowledged,
        answers,
        links,
        quiet_s,
        timed,
        source.truth(),
        acknowledgements=fleet.acknowledgements(),
        link_changes=link_changes,
        read_backs=[read_back_of(fleet, robot) for robot in fleet.up] + _logs_of_the_dead(fleet),
        repeats=repeats,
        killed=killed,
        isolations=_isolated(fleet),
        noise_as_stated=not isinstance(source, DataSet),
        traffic=_traffic(counts),
        traffic_series=[(at_s, sum(sent.values())) for at_s, sent in counts],
        channel_use=channel_use,
        notes=getattr(source, "notes", ()),
        stations=stations_of(source),
        paths=lambda robot: fleet.engine(robot).poses(0, MAX_ID, 1) if robot in fleet.up else None,
    )


def replayed(fleet: VirtualFleet) -> list[Repeat]:
    """Answers before and after old datagrams come again. None if beliefs are still moving by themselves."""
    if fleet.settle(CALM_S, calm_s=CALM_S) is None:
        return []
    before = ask_all(fleet)
    fleet.replay(across_splits=False)
    fleet.run_for(CALM_S)
    return [Repeat("replay", old, ask(fleet, old.robot)) for old in before]


def _restarted(fleet: VirtualFleet, robot: int) -> list[Repeat]:
    """Cuts its power. Its answers are compared only if the fleet is settled before and after."""
    before = ask(fleet, robot) if fleet.settled else None
    fleet.power_loss(robot)
    fleet.restart(robot)
    if before is None or fleet.settle(SETTLE_LIMIT_S) is None:
        return []
    return [Repeat("restart", before, ask(fleet, robot))]


def _isolated(fleet: VirtualFleet) -> list[Repeat]:
    """Cuts every robot off, for long enough that it notices, and then gives back the links that it had."""
    before, links = [_ask(fleet, robot) for robot in fleet.up], fleet.live_links()
    for link in links:
        fleet.set_link(msgspec.structs.replace(link, up=False))
    fleet.run_for(ISOLATION_S)
    repeats = [Repeat("isolation", old, replace(ask(fleet, old.robot), cut_off=True)) for old in before]
    for link in links:
        fleet.set_link(link)
    return repeats


def _ask(fleet: VirtualFleet, robot: int) -> Answer:
    settled_s = fleet.now_s if fleet.status(robot).settled else None
    return replace(ask(fleet, robot), settled_s=settled_s, cut_off=not fleet.links.neighbours(robot))


def _logs_of_the_dead(fleet: VirtualFleet) -> list[ReadBack]:
    lasts = {robot: last for robot, last in fleet.acknowledged.items() if robot not in fleet.up}
    return [
        read_back(robot, fleet.source.measurements(robot), Log(fleet.hosts[robot].disk).read(0, last), last)
        for robot, last in lasts.items()
    ]


def _bytes(fleet: VirtualFleet) -> dict[tuple[int, int], int]:
    return {pair: traffic.bytes for pair, traffic in fleet.links.traffic().items()}


def _traffic(counts: list[tuple[float, dict[tuple[int, int], int]]]) -> list[Traffic]:
    """From the running totals, of which the first is at the start of settling."""
    series = {pair: [(at_s, sent.get(pair, 0)) for at_s, sent in counts] for pair in counts[-1][1]}
    return [
        Traffic(*pair, each[-1][1], each[-1][1] - each[0][1], settling_series=each)
        for pair, each in series.items()
    ]
