"""Fetching every machine's record and answers to the machine that writes the report."""

import asyncio
import contextlib
import shutil
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import msgspec

from driftmap.fleet.calls import CALL_ERRORS
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.machine import Machine
from driftmap.fleet.record import Cut, MachineRecord, Sample

AT_ONCE = 16
ATTEMPTS = 3


@dataclass(frozen=True)
class Gathered:
    """The whole fleet's records. Their samples are all in this machine's folder."""

    records: list[MachineRecord]
    quiet_s: float


async def gather(
    session: aiohttp.ClientSession, machine: Machine, own: MachineRecord, quiet_s: float
) -> Gathered:
    job, lost = machine.job, machine.roll.agreement.lost
    others = [index for index in range(len(job.plan.hosts)) if index != job.index]
    records, turns = [own], asyncio.Semaphore(AT_ONCE)

    async def collect(index: int) -> None:
        if index in lost:
            records.append(_record_of_lost(machine, index, lost[index]))
            return
        async with turns:
            record = await _fetch(session, job.layout.control_url(index), job.folder)
        records.append(record or _record_of_silent(machine, index))
        machine.progress.show("gathering the other machines' records", len(records) / len(job.plan.hosts))

    await asyncio.gather(*map(collect, others))
    await asyncio.gather(*(_dismiss(session, job.layout.control_url(i)) for i in others if i not in lost))
    return Gathered(records, quiet_s)


def save_samples(samples: Sequence[Sample], place: Callable[[int], Path], folder: RunFolder) -> None:
    """Copy samples to where they outlast the run, each whole or not at all."""
    partial = folder.samples / "partial"
    for sample in samples:
        if sample.number is not None:
            place(sample.robot).parent.mkdir(exist_ok=True)
            shutil.copyfile(folder.sample(sample.robot, sample.number), partial)
            partial.replace(place(sample.robot))


async def _fetch(session: aiohttp.ClientSession, url: str, folder: RunFolder) -> MachineRecord | None:
    async def get(path: str) -> bytes:
        async with session.get(url + path, raise_for_status=True) as response:
            return await response.read()

    for _ in range(ATTEMPTS):
        with contextlib.suppress(*CALL_ERRORS, msgspec.DecodeError):
            record = msgspec.msgpack.decode(await get("/v1/record"), type=MachineRecord)
            folder.samples.mkdir(exist_ok=True)
            for sample in record.samples():
                if sample.number is not None:
                    body = await get(f"/v1/samples/{sample.robot}/{sample.number}")
                    folder.sample(sample.robot, sample.number).write_bytes(body)
            save_samples(record.answers, folder.answer, folder)
            save_samples(record.trajectories, folder.poses, folder)
            return record
        await asyncio.sleep(1.0)
    return None


async def _dismiss(session: aiohttp.ClientSession, url: str) -> None:
    with contextlib.suppress(*CALL_ERRORS):
        async with session.post(f"{url}/v1/dismiss", data=b"{}", timeout=aiohttp.ClientTimeout(total=5.0)):
            pass


def _record_of_lost(machine: Machine, index: int, lost_s: float) -> MachineRecord:
    """Its robots count as down from when it was last heard."""
    robots = machine.job.layout.robots_on[index]
    return MachineRecord(
        acknowledged=dict.fromkeys(robots, -1) | machine.roll.seat.promised.get(index, {}),
        cuts=[Cut(max(lost_s, 0.0), robot, True) for robot in robots],
        notes=[f"machine {index} ({machine.job.plan.hosts[index]}) was lost with {len(robots)} robots"],
    )


def _record_of_silent(machine: Machine, index: int) -> MachineRecord:
    """Its robots took part to the end, so the report is incomplete without their answers."""
    record = _record_of_lost(machine, index, machine.clock.now_s)
    record.failures, record.notes = [f"{record.notes[0]} before its answers were fetched"], []
    return record
