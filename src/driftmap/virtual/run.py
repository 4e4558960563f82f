"""A whole audited run in virtual time."""

from dataclasses import dataclass

import numpy as np

from driftmap.audit.observed import Observations, Repeat, Traffic
from driftmap.audit.printout import table
from driftmap.audit.report import Report, audit
from driftmap.engines.base import EngineFactory
from driftmap.engines.registry import DEFAULT_ENGINE
from driftmap.model.source import Source
from driftmap.virtual.fleet import CALM_S, VirtualFleet
from driftmap.virtual.questions import ask, ask_all, read_back_of

SAMPLE_S = 1.0
MID_SHIFT_SAMPLES = 4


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
    """Runs the rest of the shift and the settling, asking robots as a client would, and then replays."""
    source, timed = fleet.source, []
    for turn, when_s in enumerate(np.linspace(fleet.now_s, source.duration_s, MID_SHIFT_SAMPLES + 2)[1:-1]):
        fleet.run_until(float(when_s))
        if up := fleet.up:
            timed.append(ask(fleet, up[turn % len(up)]))
    fleet.run_shift()
    quiet_s, bytes_before, series = fleet.now_s, _bytes(fleet), []
    settled = False
    for wait_s in np.arange(0, settle_s, SAMPLE_S).tolist():
        fleet.run_until(quiet_s + wait_s)
        was_settled, settled = settled, fleet.settled
        if not (was_settled and settled):  # Answers that stand still cost time and show nothing.
            timed += ask_all(fleet)
        series.append((fleet.now_s, sum(_bytes(fleet).values())))
    fleet.run_until(quiet_s + settle_s)
    answers, links = ask_all(fleet), fleet.live_links()
    traffic = [Traffic(*pair, n, n - bytes_before.get(pair, 0)) for pair, n in _bytes(fleet).items()]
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
        link_changes=fleet.link_changes,
        read_backs=[read_back_of(fleet, robot) for robot in fleet.up],
        repeats=replayed(fleet),
        traffic=traffic,
        traffic_series=series,
    )


def replayed(fleet: VirtualFleet) -> list[Repeat]:
    """Answers before and after old datagrams come again. None if beliefs are still moving by themselves."""
    if not fleet.settled:
        return []
    before = ask_all(fleet)
    fleet.replay(across_splits=False)
    fleet.run_for(CALM_S)
    return [Repeat("replay", old, ask(fleet, old.robot)) for old in before]


def _bytes(fleet: VirtualFleet) -> dict[tuple[int, int], int]:
    return {pair: traffic.bytes for pair, traffic in fleet.links.traffic().items()}
