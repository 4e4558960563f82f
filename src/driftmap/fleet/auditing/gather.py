"""Fetching every machine's record to the machine that writes the report."""

import asyncio
import contextlib
import os
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path

import aiohttp
import msgspec

from driftmap.fleet.calls import CALL_ERRORS
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.local.machine import Assignment, Machine
from driftmap.fleet.record import Cut, MachineRecord, Sample

AT_ONCE = 16
ATTEMPTS = 3


class Gathered(msgspec.Struct):
    """The whole fleet's records, by machine. Their samples stay where they were saved."""

    records: dict[int, MachineRecord]
    absent: list[int]  # The machines whose records had to be made up.
    quiet_s: float
    end_s: float
    unaudited: list[int] = []  # Those of them that were lost only after the final answers.
    finish_s: float | None = None  # Where `driftmap finish` ended the input.
    unwatched_s: float = 0.0  # How long it had been over by then.

    def lose(self, job: Assignment, index: int) -> None:
        """Its robots took part to the end, so the report is incomplete without their answers."""
        record = _record_of_lost(job, index, self.records[index].acknowledged, self.end_s)
        record.cuts[:0] = self.records[index].cuts
        record.failures, record.stops = self.records[index].failures, self.records[index].stops
        record.notes = [f"{record.notes[0]} before its answers were audited"]
        self.records[index] = record
        self.absent.append(index)
        self.unaudited.append(index)


async def gather(
    session: aiohttp.ClientSession, machine: Machine, own: MachineRecord, quiet_s: float
) -> Gathered:
    job, lost = machine.job, machine.roll.agreement.lost
    others = [index for index in range(len(job.plan.hosts)) if index != job.index]
    gathered = Gathered({job.index: own}, list(lost), quiet_s, machine.clock.now_s)
    if (finish_s := machine.roll.standing.finish_s) is not None:
        gathered.finish_s = finish_s
        gathered.unwatched_s = max(finish_s - quiet_s, 0.0) if job.plan.settle_s is None else 0.0
    turns = asyncio.Semaphore(AT_ONCE)

    async def collect(index: int) -> None:
        promised = dict.fromkeys(job.layout.robots_on[index], -1) | machine.roll.seat.promised.get(index, {})
        if index in lost:
            gathered.records[index] = _record_of_lost(job, index, promised, lost[index])
            return
        async with turns:
            record = await _fetch(session, job.layout.control_url(index))
        gathered.records[index] = record or MachineRecord(promised)
        if record is None:
            gathered.lose(job, index)
        share = len(gathered.records) / len(job.plan.hosts)
        machine.progress.show("gathering the other machines' records", share)

    await asyncio.gather(*map(collect, others))
    await asyncio.gather(*(_dismiss(session, job.layout.control_url(i)) for i in others if i not in lost))
    return gathered


def save_samples(samples: Sequence[Sample], place: Callable[[int], Path], folder: RunFolder) -> None:
    """Give samples the names under which users find them, each whole or not at all."""
    partial = folder.samples / "partial"
    for sample in samples:
        if sample.number is not None:
            place(sample.robot).parent.mkdir(exist_ok=True)
            partial.unlink(missing_ok=True)
            try:
                os.link(folder.sample(sample.robot, sample.number), partial)
            except OSError:  # Not every file system has links.
                shutil.copyfile(folder.sample(sample.robot, sample.number), partial)
            partial.replace(place(sample.robot))


async def _fetch(session: aiohttp.ClientSession, url: str) -> MachineRecord | None:
    for _ in range(ATTEMPTS):
        with contextlib.suppress(*CALL_ERRORS, msgspec.DecodeError):
            async with session.get(f"{url}/v1/record", raise_for_status=True) as response:
                return msgspec.msgpack.decode(await response.read(), type=MachineRecord)
        await asyncio.sleep(1.0)
    return None


async def _dismiss(session: aiohttp.ClientSession, url: str) -> None:
    with contextlib.suppress(*CALL_ERRORS):
        async with session.post(f"{url}/v1/dismiss", data=b"{}", timeout=aiohttp.ClientTimeout(total=5.0)):
            pass


def _record_of_lost(
    job: Assignment, index: int, acknowledged: dict[int, int], lost_s: float
) -> MachineRecord:
    """Its robots count as down from when it was last heard."""
    robots = job.layout.robots_on[index]
    return MachineRecord(
        acknowledged=acknowledged,
        cuts=[Cut(max(lost_s, 0.0), robot, True) for robot in robots],
        notes=[f"machine {index} ({job.plan.hosts[index]}) was lost with {len(robots)} robots"],
    )
