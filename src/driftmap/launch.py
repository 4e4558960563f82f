"""`run` and `up`: a fleet and its pages from start to end, in the calling process's main thread."""

import asyncio
import contextlib
import functools
import os
import resource
import secrets
import signal
from collections.abc import Coroutine, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from driftmap.audit import warm
from driftmap.audit.auditor import Limits
from driftmap.audit.report import Report
from driftmap.engines.registry import engine_named
from driftmap.fleet.auditing.verdict import take_part
from driftmap.fleet.course import Course
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.claim import Claim, Findings, Summons
from driftmap.fleet.folders.inputs import has_fed
from driftmap.fleet.folders.manifest import Manifest, finished_run, kept_source
from driftmap.fleet.local.crew import Crew
from driftmap.fleet.local.machine import Assignment, Machine
from driftmap.fleet.local.muster import Muster
from driftmap.fleet.local.nursery import Nursery
from driftmap.fleet.plan import Layout, Plan
from driftmap.fleet.progress import Progress
from driftmap.model.errors import InputError
from driftmap.robot.api.guard import is_loopback
from driftmap.system.children import STOP_SIGNALS, in_spare_time
from driftmap.view.machine import serve_page
from driftmap.view.report import write_report_page

T = TypeVar("T")


@dataclass(frozen=True)
class Site:
    """What differs between the machines of a fleet, or must not be written down with its plan."""

    out: Path
    index: int = 0
    fleet_key: str = ""
    overwrite: bool = False


class Stopped(KeyboardInterrupt):
    """A signal asked the fleet to stop."""

    def __init__(self, number: int) -> None:
        self.number = number


def run(plan: Plan, site: Site, progress: Progress) -> Report | int:
    """Replay the input, let the fleet settle and audit it. If another machine reports, its exit code."""
    assert plan.settle_s is not None
    with _stoppable(), contextlib.ExitStack() as folder_lock:
        with (
            in_spare_time(warm.warm_up),
            _assembled(plan, site, progress, folder_lock) as (machine, manifest, course),
        ):
            gathered = _until_stopped(course.run(plan.settle_s), machine.crew)
        if gathered is not None:
            machine.job.folder.records.write_bytes(msgspec.msgpack.encode(gathered))
        manifest.note_finish(in_audit=True)
        report = _audit(machine.job, Limits(), progress)
        manifest.note_finish()
        return report


def audit_again(out: Path, fleet_key: str, limits: Limits, progress: Progress) -> Report | int:
    """The end of `run` once more, on this machine's folder."""
    folder = RunFolder(out)
    plan, index = finished_run(folder)
    fleet_key, source = _fleet_key(plan, Site(out, index, fleet_key)), kept_source(folder)
    if (manifest := Manifest(folder)).is_older and not has_fed(source, folder):
        raise InputError(f"{source.name} is now read otherwise, so audit it with release {manifest.release}")
    job = Assignment(plan, index, source, Layout(plan, source.robots), folder, fleet_key)
    _raise_file_limit()
    with _stoppable(), folder.held():
        report = _audit(job, limits, progress)
        if manifest.in_audit:
            Manifest(folder).note_finish()
        return report


def _audit(job: Assignment, limits: Limits, progress: Progress) -> Report | int:
    if isinstance(report := take_part(job, limits, progress), Report):
        write_report_page(job.folder, report, job.source)
    return report


def up(plan: Plan, site: Site, progress: Progress, *, lifeline: int | None = None) -> list[str]:
    """Run the fleet until a signal comes, or the pipe `lifeline` closes. Returns what went wrong."""
    with (
        contextlib.suppress(Stopped),
        _stoppable(),
        contextlib.ExitStack() as folder_lock,
        _assembled(plan, site, progress, folder_lock) as (machine, _, course),
    ):
        with contextlib.suppress(Stopped):
            _until_stopped(course.stay_up(), machine.crew, lifeline)
        return [*machine.crew.crashes, *machine.feeding.failures.values()]
    return []


@contextlib.contextmanager
def _assembled(
    plan: Plan, site: Site, progress: Progress, folder_lock: contextlib.ExitStack
) -> Iterator[tuple[Machine, Manifest, Course]]:
    """This machine's processes, all of which have ended when the block has."""
    plan.check()
    fleet_key = _fleet_key(plan, site)
    engine_named(plan.engine)
    _raise_file_limit()
    with contextlib.ExitStack() as stack:
        nursery = Nursery(plan.engine, plan.is_small())
        stack.callback(nursery.close)
        progress.show("reading the input")

        def gather(summons: Summons) -> Findings:
            with contextlib.ExitStack() as relays:
                muster = Muster(summons, plan.engine, nursery, progress, relays)
                return Findings(_until_stopped(muster.run(), muster.crew), muster.differing)

        folder = RunFolder(site.out)
        claim = Claim(folder, plan, site.index, site.overwrite, gather, folder_lock)
        for note in getattr(claim.source, "notes", ()):
            progress.say(note)
        job = Assignment(
            plan, site.index, claim.source, claim.layout, folder, fleet_key, bool(site.fleet_key)
        )
        machine = Machine(job, nursery, progress, stack)
        manifest = claim.commit()
        if claim.resumes:
            progress.say(f"resuming the fleet in {folder.path} from its robots' disks")
        try:
            machine.ledger.open()
            page = functools.partial(serve_page, secret=bool(site.fleet_key))
            yield machine, manifest, Course(machine, manifest, claim.resumes, page)
        finally:
            with _signals(signal.SIG_IGN):  # A second Ctrl-C must not cut the clean-up short.
                stack.close()
                machine.ledger.close()
                machine.note_stop()


def _fleet_key(plan: Plan, site: Site) -> str:
    if not 0 <= site.index < len(plan.hosts):
        raise InputError(f"--index must be from 0 to {len(plan.hosts) - 1}, not {site.index}")
    if not site.fleet_key and (len(plan.hosts) > 1 or not is_loopback(plan.hosts[0])):
        raise InputError(
            "a fleet that listens beyond loopback, or on several machines, needs a fleet key: "
            "set DRIFTMAP_FLEET_KEY, or give --key-file"
        )
    return site.fleet_key or secrets.token_hex(16)


def _raise_file_limit() -> None:
    """Each robot costs this process a few sockets, and the usual limit of 1,024 is soon reached."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(OSError, ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(hard, 65536) if hard > 0 else 10240), hard))


@contextlib.contextmanager
def _signals(handler: Any) -> Iterator[None]:
    # A hang-up that the caller ignores, as under nohup, stays ignored.
    numbers = [n for n in STOP_SIGNALS if n != signal.SIGHUP or signal.getsignal(n) != signal.SIG_IGN]
    earlier = {number: signal.signal(number, handler) for number in numbers}
    try:
        yield
    finally:
        for number, previous in earlier.items():
            signal.signal(number, previous)


def _stoppable() -> contextlib.AbstractContextManager[None]:
    def stop(number: int, frame: object) -> None:
        raise Stopped(number)

    return _signals(stop)


def _until_stopped(main: Coroutine[Any, Any, T], crew: Crew, lifeline: int | None = None) -> T:
    """Like `asyncio.run`; a signal cancels `main` at an await, and then raises `Stopped`."""
    received: list[int] = []

    async def guarded() -> T:
        loop, task = asyncio.get_running_loop(), asyncio.ensure_future(main)

        def stop(number: int, frame: object) -> None:
            if not received:
                loop.call_soon_threadsafe(task.cancel)
            received.append(number)
            crew.stopping = True

        def check_lifeline(pipe: int) -> None:
            if not os.read(pipe, 4096):
                loop.remove_reader(pipe)
                stop(signal.SIGHUP, None)

        if lifeline is not None:
            loop.add_reader(lifeline, check_lifeline, lifeline)
        with _signals(stop):
            return await task

    try:
        return asyncio.run(guarded())
    finally:
        if received:
            raise Stopped(received[0]) from None
