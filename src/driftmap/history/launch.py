"""A check from start to end: its folder, its fleet, the trial and the verdict."""

import asyncio
import contextlib
import re
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from driftmap.client import RobotClient, RobotError
from driftmap.fleet.calls import open_session
from driftmap.fleet.errors import FleetError
from driftmap.fleet.folder import ENTRIES, FleetFile, RunFolder, write_json
from driftmap.fleet.folders.manifest import Manifest
from driftmap.fleet.handle import Fleet
from driftmap.fleet.progress import Progress
from driftmap.formats import write_recording
from driftmap.history.caller import Caller
from driftmap.history.record import FILE_NAME, Recorder, Setup, read_record
from driftmap.history.saboteur import Saboteur
from driftmap.history.schedule import KINDS, schedule_for
from driftmap.history.trial import Trial
from driftmap.history.verdict import Verdict, judge
from driftmap.model.errors import InputError
from driftmap.model.source import EmptySource, FaultEvent, LinkEvent, Source
from driftmap.system.clock import Clock, Pace
from driftmap.system.files import named, remove, strays_in

# What a check writes, and so all that `--overwrite` deletes. The record goes last: it marks the rest as ours.
_ENTRIES = ("check.json", "answers", "backups", "fleet", "radio", FILE_NAME)


@dataclass(frozen=True)
class Target:
    """A fleet that is already running: its folder, or the control URL of one of its machines."""

    where: str
    fleet_key: str = ""

    @property
    def is_url(self) -> bool:
        return "://" in self.where


def record_trial(setup: Setup, out: Path, target: Target | None, overwrite: bool, progress: Progress) -> None:
    """Feeds a fleet under faults, and leaves the record in `out`. Without a target, it starts the fleet."""
    plan = setup.plan
    plan.check()
    if not setup.fault_every_s >= 0:
        raise InputError(f"--fault-every must be zero or more seconds, not {setup.fault_every_s}")
    if plan.speed == "max":
        raise InputError("`check` keeps a clock of its own, so give --speed a number")
    source = plan.open()
    fleet, fleet_key = (_unused_fleet(target, source), target.fleet_key) if target else (None, "")
    _claim(out, overwrite)
    with Recorder(out, setup) as recorder, contextlib.ExitStack() as stack:
        if fleet is None:
            progress.show("starting the fleet")
            write_links(source, out / "radio")
            stack.enter_context(
                Fleet(out / "radio", out=out / "fleet", engine=plan.engine, speed=plan.speed, seed=plan.seed)
            )
            fleet = RunFolder(out / "fleet").running_fleet()
        if fleet.is_steered:
            raise InputError("`check` can't keep time with a fleet at --speed max")
        # Only the disks of a fleet on this machine can be copied.
        disks_here = not fleet.elsewhere and not (target and target.is_url)
        kinds = [kind for kind in KINDS if disks_here or kind != "old_disk"]
        speed = plan.speed / fleet.pace.speed  # Of the feed, on the fleet's clock.
        end_s = source.duration_s / speed
        episodes = schedule_for(plan.seed or 0, source.robots, end_s, setup.fault_every_s, kinds)

        async def main(fleet: FleetFile) -> None:
            async with open_session(fleet_key) as session:
                clock = _clock_of(fleet)
                caller = Caller(fleet.urls(), session, clock, recorder)
                saboteur = Saboteur(fleet, fleet_key, out / "backups", plan.patience_s, clock, recorder)
                await Trial(setup, source, speed, caller, saboteur, clock, recorder, progress).run(episodes)

        asyncio.run(main(fleet))


def _clock_of(fleet: FleetFile) -> Clock:
    """From zero, and in step with the clock by which the fleet's robots state their ages."""
    pace, clock = fleet.pace, Clock()
    clock.start(Pace(pace.speed, max(pace.slow_t - pace.shift_t(time.time() - fleet.started_at), 0.0)))
    return clock


def judge_folder(out: Path, solves: int, progress: Progress) -> Verdict:
    """Judges the record in `out`, and leaves `check.json` beside it."""
    record = read_record(out)
    verdict = judge(record, record.setup.plan.open(), solves, progress)
    write_json(out / "check.json", verdict)
    return verdict


def write_links(source: Source, folder: Path) -> None:
    """A recording of the input's robots and links alone: a fleet that plays it waits for a client."""
    write_recording(_LinksOnly(source), folder)


def _claim(out: Path, overwrite: bool) -> None:
    occupants = [out / name for name in _ENTRIES if (out / name).exists()]
    if occupants and out / FILE_NAME not in occupants:
        raise InputError(f"{out} holds {occupants[0].name}, which no check left; change --out")
    if occupants and not overwrite:
        raise InputError(f"{out} holds an earlier check; change --out, or add --overwrite")
    with contextlib.suppress(InputError, FleetError):
        RunFolder(out / "fleet").running_fleet()
        raise OSError(f"another check is running in {out}; stop it, or change --out")
    if occupants and (strays := _strays(out)):
        raise InputError(f"{strays[0]} is no part of the check there; move it away, or change --out")
    remove(occupants)
    out.mkdir(parents=True, exist_ok=True)


def _strays(out: Path) -> list[Path]:
    """What others have put under a check's names. One of a running fleet writes few of them."""
    fleet, strays = RunFolder(out / "fleet"), strays_in(out / "answers", named(r"\d+-\d+\.json"))
    with contextlib.suppress(InputError):
        if Path(Manifest(fleet).plan.input or "").name != "radio":
            strays.append(fleet.path)
    strays += strays_in(fleet.path, lambda path: path.name in ENTRIES)
    strays += strays_in(
        out / "radio", named(r"robots(\.unfinished)?|(links|faults)\.jsonl|(radio|about|truth)\.json")
    )
    strays += [log for log in (out / "radio").glob("robots/*") if log.stat().st_size]
    copied = re.findall(r'"robot":(\d+),"do":"back_up"', (out / FILE_NAME).read_text(errors="replace"))
    return strays + strays_in(out / "backups", lambda path: path.name in copied)


def _unused_fleet(target: Target, source: Source) -> FleetFile:
    """The checker must be the fleet's only client, or the record would not be the whole history."""
    fleet = _described_at(target) if target.is_url else RunFolder(Path(target.where)).running_fleet()
    if sorted(fleet.urls()) != sorted(source.robots):
        raise InputError(f"the fleet at {target.where} doesn't have the same robots as {source.name}")
    for robot, url in fleet.urls().items():
        try:
            with RobotClient(url, fleet_key=target.fleet_key) as client:
                acknowledged = client.status().acknowledged
        except RobotError as error:
            raise FleetError(f"robot {robot} doesn't answer: {error}") from None
        if acknowledged >= 0:
            raise InputError(f"robot {robot} has measurements already; see --write-links")
    return fleet


def _described_at(target: Target) -> FleetFile:
    try:
        with RobotClient(target.where, fleet_key=target.fleet_key) as control:
            return msgspec.json.decode(control.get("/v1/fleet"), type=FleetFile)
    except (RobotError, msgspec.DecodeError) as error:
        raise FleetError(f"no fleet answers at {target.where}: {error}") from None


class _LinksOnly(EmptySource):
    def __init__(self, source: Source) -> None:
        self.name, self.robots, self.duration_s = source.name, source.robots, source.duration_s
        self._source = source

    def links(self) -> Iterator[LinkEvent] | None:
        return self._source.links()

    def faults(self) -> Sequence[FaultEvent]:
        """A fault that does nothing, so that the recording lasts as long as the input."""
        return [FaultEvent(self.duration_s, self.robots[0], "resume")]
