"""`run` and `up`: a fleet and its pages from start to end, in the calling process's main thread."""

import asyncio
import contextlib
import functools
import os
import resource
import secrets
import signal
import time
from collections.abc import Coroutine, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import psutil

from driftmap.audit import warm
from driftmap.audit.auditor import Limits
from driftmap.audit.report import Report, exit_code
from driftmap.engines.registry import engine_named
from driftmap.fleet.auditing.gather import Gathered
from driftmap.fleet.auditing.verdict import take_part
from driftmap.fleet.course import Course
from driftmap.fleet.errors import FleetError
from driftmap.fleet.faults import request_finish
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.claim import Claim, Findings, Summons
from driftmap.fleet.folders.inputs import has_fed
from driftmap.fleet.folders.manifest import Manifest, finished_run, kept_source, require_auditable
from driftmap.fleet.folders.pooling import pool_shifts
from driftmap.fleet.folders.shifts import Earlier
from driftmap.fleet.local.crew import Crew
from driftmap.fleet.local.machine import Assignment, Machine
from driftmap.fleet.local.muster import Muster
from driftmap.fleet.local.nursery import Nursery
from driftmap.fleet.needs import forecast
from driftmap.fleet.plan import Layout, Plan
from driftmap.fleet.progress import Progress
from driftmap.model.errors import InputError
from driftmap.robot.api.guard import is_loopback
from driftmap.system.children import STOP_SIGNALS, in_spare_time
from driftmap.system.files import sync_path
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
    to_finish: bool = False  # The stopped shift in `out` is to end where it resumes.


class Stopped(KeyboardInterrupt):
    """A signal asked the fleet to stop."""

    def __init__(self, number: int) -> None:
        self.number = number


def run(plan: Plan, site: Site, progress: Progress) -> Report | int:
    """Replay the input, let the fleet settle and audit it. If another machine reports, its exit code."""
    if _was_stopped_in_audit(plan, site):
        progress.say(f"resuming the audit in {site.out}")
        return audit_again(site.out, site.fleet_key, Limits(), progress)
    with _stoppable(), contextlib.ExitStack() as folder_lock:
        with (
            in_spare_time(warm.warm_up),
            _assembled(plan, site, progress, folder_lock) as (machine, manifest, course),
        ):
            gathered = _until_stopped(course.run(), machine.crew)
        return _conclude(machine.job, manifest, gathered, progress)


def _was_stopped_in_audit(plan: Plan, site: Site) -> bool:
    """A further shift resumes its fleet even then."""
    with contextlib.suppress(InputError):
        if (run := Manifest(folder := RunFolder(site.out))).in_audit and not (site.overwrite or plan.after):
            return run.has_plan(plan) and run.index == site.index and has_fed(run.as_fed(plan), folder)
    return False


def _conclude(
    job: Assignment, manifest: Manifest, gathered: Gathered | None, progress: Progress
) -> Report | int:
    if gathered is not None:
        job.folder.records.write_bytes(msgspec.msgpack.encode(gathered))
        sync_path(job.folder.records)
    manifest.note_finish(in_audit=True)
    report = _audit(job, Limits(), progress)
    manifest.note_finish(exit_code=_code_of(report))
    return report


def _code_of(report: Report | int) -> int:
    return report if isinstance(report, int) else exit_code(report.held, report.checked)


def finish(out: Path, fleet_key: str, progress: Progress) -> Report | int:
    """End the shift in that folder now. A fleet that is running does the rest by itself."""
    folder = RunFolder(out)
    require_auditable(manifest := Manifest(folder))
    try:
        fleet = folder.running_fleet()
    except (FleetError, InputError):
        if manifest.finished:
            return audit_again(out, fleet_key, Limits(), progress)
        if manifest.started_at is None:
            raise InputError(f"the shift in {out} has not begun") from None
        return run(manifest.plan, Site(out, manifest.index, fleet_key, to_finish=True), progress)
    progress.say(request_finish(fleet, fleet_key))
    with _stoppable(), contextlib.suppress(psutil.Error):
        supervisor = psutil.Process(fleet.pid)
        while supervisor.is_running() and supervisor.status() != psutil.STATUS_ZOMBIE:
            if Manifest(folder).exit_code is not None:
                break
            progress.show("waiting for the fleet to settle, and for its audit")
            time.sleep(0.2)
    if (code := Manifest(folder).exit_code) is None:
        raise FleetError(f"the fleet in {out} stopped before its report; give this command again")
    return Report.from_json(folder.report.read_bytes()) if folder.records.exists() else code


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
            Manifest(folder).note_finish(exit_code=_code_of(report))
        return report


def _audit(job: Assignment, limits: Limits, progress: Progress) -> Report | int:
    if isinstance(report := take_part(job, limits, progress), Report):
        write_report_page(job.folder, report, job.source)
    return report


def up(
    plan: Plan, site: Site, progress: Progress, *, lifeline: int | None = None
) -> list[str] | Report | int:
    """Run the fleet until a signal comes, or the pipe `lifeline` closes. Returns what went wrong.

    If it is told to finish, it ends as `run` does.
    """
    with contextlib.suppress(Stopped), _stoppable(), contextlib.ExitStack() as folder_lock:
        with _assembled(plan, site, progress, folder_lock) as (machine, manifest, course):
            try:
                gathered = _until_stopped(course.run(), machine.crew, lifeline)
            except Stopped:
                return [*machine.crew.crashes, *machine.feeding.failures.values()]
        return _conclude(machine.job, manifest, gathered, progress)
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
        nursery = Nursery(plan.engine)
        stack.callback(nursery.close)
        progress.show("reading the input")

        def gather(summons: Summons) -> Findings:
            with contextlib.ExitStack() as relays:
                muster = Muster(summons, plan.engine, nursery, progress, relays)
                return Findings(_until_stopped(muster.run(), muster.crew), muster.differing)

        def join(layout: Layout, own: Earlier) -> Earlier:
            return asyncio.run(pool_shifts(plan, layout, site.index, fleet_key, own, progress))

        folder = RunFolder(site.out)
        claim = Claim(folder, plan, site.index, site.overwrite, gather, folder_lock, site.to_finish, join)
        for note in getattr(claim.source, "notes", ()):
            progress.say(note)
        job = Assignment(
            plan, site.index, claim.source, claim.layout, folder, fleet_key, bool(site.fleet_key)
        )
        machine = Machine(job, nursery, progress, stack)
        manifest = claim.commit()
        if claim.resumes:
            progress.say(f"resuming the fleet in {folder.path} from its robots' disks")
        if plan.input is not None:
            progress.say(forecast(job, claim.resumes))
        try:
            machine.ledger.open()
            page = functools.partial(serve_page, secret=bool(site.fleet_key))
            yield machine, manifest, Course(machine, manifest, claim.resumes, page, site.to_finish)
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
