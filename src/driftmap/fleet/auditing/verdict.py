"""From the machines' records to the audit's report."""

import asyncio
import contextlib
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np

from driftmap.audit.auditor import Limits
from driftmap.audit.observed import Answer, Filed, Observations, Query, Repeat, Shelf, Traffic
from driftmap.audit.promises import Verdict
from driftmap.audit.report import Report, audit, exit_code
from driftmap.audit.streamed.desks import DeskError, ask
from driftmap.audit.streamed.requests import ReadingBack
from driftmap.fleet.auditing.gather import AT_ONCE, Gathered, save_samples
from driftmap.fleet.auditing.history import LinkHistory
from driftmap.fleet.auditing.hosting import Host, began_elsewhere, local_desks
from driftmap.fleet.auditing.hosts import HostLostError, Hosts
from driftmap.fleet.auditing.routes import legs_of
from driftmap.fleet.errors import FleetError
from driftmap.fleet.folder import RunFolder, write_json
from driftmap.fleet.folders.shifts import FurtherShift, earlier_seqs, today
from driftmap.fleet.local.machine import Assignment
from driftmap.fleet.progress import Progress
from driftmap.fleet.record import MachineRecord, Sample, notes_of
from driftmap.formats import DataSet, write_map
from driftmap.model.answers import PosesJson, Snapshot, estimates_from_json
from driftmap.model.beliefs import Estimates
from driftmap.model.source import Source, Truth, stations_of, vehicles_of

_COPIED_BYTES = 1_000_000_000  # Beyond this much in all, the final answers stay on their own machines.


def take_part(job: Assignment, limits: Limits, progress: Progress) -> Report | int:
    """In the audit of a finished run. The machine that has the records leads it, and writes the report.

    The others learn only its exit code.
    """
    leading = job.folder.records.exists() or len(job.plan.hosts) == 1
    with contextlib.closing(local_desks(job, leading)) as desks:
        if not leading:
            return asyncio.run(Host(job, desks, progress).serve())
        gathered = msgspec.msgpack.decode(job.folder.records.read_bytes(), type=Gathered)
        if limits.is_large(_acknowledged(gathered)) or any(r.dead for r in gathered.records.values()):
            desks.start()  # While this process is small, and has no threads.
        hosts = Hosts(job, desks)
        try:
            with _drafts(job.folder) as drafts:
                report = _lead(job, gathered, hosts, limits, progress, drafts)
            write_json(job.folder.report, report)
            hosts.tell(exit_code(report.held, report.checked))
        except DeskError as error:
            raise FleetError(f"the audit failed, and `driftmap audit` can repeat it: {error}") from None
        finally:
            hosts.release()
    return report


@contextlib.contextmanager
def _drafts(folder: RunFolder) -> Iterator[Callable[[Report], None] | None]:
    """A draft is for an audit that dies. It never replaces a report, and a signal leaves none."""
    if folder.report.exists():
        yield None
        return
    try:
        yield partial(write_json, folder.report)
    except KeyboardInterrupt:
        folder.report.unlink(missing_ok=True)
        raise


def _without_machines(gathered: Gathered, report: Report) -> Report:
    """Nothing is known of what a lost machine has kept or, if it was lost after the end, of its answers."""

    unwitnessed = [index for index, record in gathered.records.items() if record.unwitnessed]

    def qualified(verdict: Verdict) -> Verdict:
        what, lost = ("logs", gathered.absent) if verdict.promise == 1 else ("answers", gathered.unaudited)
        if verdict.promise == 1 and unwitnessed and not lost:
            what, lost = "earlier receipts", unwitnessed
        if not (lost and verdict.held):
            return verdict
        unread = f"the {what} of machine {', '.join(map(str, sorted(lost)))} could not be read"
        return Verdict(verdict.promise, None, f"{verdict.detail}, but {unread}")

    verdicts = list(map(qualified, report.promises))
    is_whole = not (gathered.absent or unwitnessed)
    return msgspec.structs.replace(report, promises=verdicts, checked=report.checked and is_whole)


def _lead(
    job: Assignment,
    gathered: Gathered,
    hosts: Hosts,
    limits: Limits,
    progress: Progress,
    drafts: Callable[[Report], None] | None,
) -> Report:
    large, began_s = limits.is_large(_acknowledged(gathered)), time.monotonic()

    def say(step: str) -> None:
        if large:
            progress.say(f"audit, at {time.monotonic() - began_s:.0f} s: {step}")
        progress.show("auditing", None, step)

    progress.show("auditing")
    for index in hosts.attend([i for i in gathered.records if i not in (job.index, *gathered.absent)]):
        gathered.lose(job, index)
    while True:
        try:
            _copy_samples(job, gathered, hosts.sample, large)
            notes = _write_map(job.source, job.folder, hosts.sample, list(gathered.records.values()))
            say("reading the logs back, and going over the links' history")
            run = _with_disks_read(job, gathered, hosts, large)
            if isinstance(run.truth, Truth):  # In a large run it is made a robot at a time, and not kept.
                job.folder.truth.write_bytes(msgspec.json.encode(run.truth))
            report = audit(
                replace(run, logs=hosts.log, notes=[*run.notes, *notes]),
                progress=say,
                limits=limits,
                desks=hosts if large else None,
                drafts=drafts,
            )
            return msgspec.structs.replace(
                _without_machines(gathered, report),
                audit_s=time.monotonic() - began_s,
            )
        except HostLostError as error:
            progress.say(f"{error}; beginning the audit again without it")
            hosts.release([error.index])
            gathered.lose(job, error.index)


def _with_disks_read(job: Assignment, gathered: Gathered, hosts: Hosts, large: bool) -> Observations:
    """A dead robot can't be asked for its log, and in a large run the others were asked only for a sample."""
    records, lasts = gathered.records.values(), _acknowledged(gathered)
    answered = {a.robot for record in records for a in record.answers if a.number is not None and large}
    unread = answered.union(*(record.dead for record in records))
    requests = [ReadingBack(robot, lasts[robot]) for robot in sorted(unread)]
    if not requests:
        return observations(job, gathered, hosts.sample, large)
    with ThreadPoolExecutor(1) as pool:
        whole = pool.submit(ask, hosts, requests)
        run = observations(job, gathered, hosts.sample, large)
        sampled = [
            each for each in run.read_backs if each.missing or each.changed or each.robot not in unread
        ]
        return replace(run, read_backs=[*sampled, *whole.result()])


def _acknowledged(gathered: Gathered) -> dict[int, int]:
    return {robot: seq for record in gathered.records.values() for robot, seq in record.acknowledged.items()}


def _copy_samples(job: Assignment, gathered: Gathered, shelf: Shelf, large: bool) -> None:
    """The other machines' samples to this one's folder: of a large run, the final answers at most."""
    folder, others = job.folder, [record for i, record in gathered.records.items() if i != job.index]
    own_bytes = [file.stat().st_size for file in folder.answer(0).parent.glob("*.json")]
    if large and max(own_bytes, default=0) * len(job.source.robots) > _COPIED_BYTES:
        return

    def copy(sample: Sample) -> None:
        if sample.number is not None and not (path := folder.sample(sample.robot, sample.number)).exists():
            path.with_suffix(".partial").write_bytes(shelf(sample.robot, sample.number))
            path.with_suffix(".partial").replace(path)

    folder.samples.mkdir(exist_ok=True)
    with ThreadPoolExecutor(AT_ONCE) as pool:
        list(
            pool.map(
                copy, (s for r in others for s in (r.answers + r.trajectories if large else r.samples()))
            )
        )
    for record in others:
        save_samples(record.answers, folder.answer, folder)
        save_samples(record.trajectories, folder.poses, folder)


def observations(job: Assignment, gathered: Gathered, shelf: Shelf, large: bool) -> Observations:
    records, source = [record for _, record in sorted(gathered.records.items())], job.source

    def answer(sample: Sample) -> Answer:
        robot, number = sample.robot, sample.number
        body = None if number is None else Filed(number, partial(shelf, robot, number))
        return Answer(
            robot,
            sample.asked_s,
            sample.answered_s,
            body,
            sample.acknowledged,
            sample.settled_s,
            sample.cut_off,
        )

    answers = sorted((answer(s) for record in records for s in record.answers), key=lambda each: each.robot)
    pasts = source.earlier.robots if isinstance(source, FurtherShift) else {}
    finish_s = math.inf if gathered.finish_s is None else gathered.finish_s
    history = LinkHistory(source, [cut for record in records for cut in record.cuts], finish_s)
    up_s = history.air_time_s(max((a.asked_s for a in answers), default=gathered.quiet_s))
    latencies_s: dict[str, list[float]] = defaultdict(list)
    for record in records:
        for name, values in record.latencies_s.items():
            latencies_s[name] += values
    return Observations(
        name=source.name,
        logs=source.measurements,
        acknowledged=_acknowledged(gathered),
        answers=answers,
        links=None if history.all_linked else list(history.up.values()),
        quiet_s=gathered.quiet_s,
        timed=sorted(
            (answer(s) for record in records for s in record.timed), key=lambda each: each.answered_s
        ),
        truth=source.truth([]) and source.truth if large else source.truth(),
        acknowledgements={
            robot: (np.frombuffer(rows) if isinstance(rows, bytes) else np.array(rows, float)).reshape(-1, 2)
            for record in records
            for robot, rows in record.acknowledgements.items()
        },
        link_changes=history.changes,
        read_backs=[each for record in records for each in record.read_backs],
        repeats=[Repeat(what, answer(a), answer(b)) for record in records for what, a, b in record.repeats],
        killed=[robot for record in records for robot in (*record.killed, *record.dead)],
        isolations=[Repeat("isolation", answer(a), answer(b)) for r in records for a, b in r.isolations],
        noise_as_stated=not isinstance(today(source), DataSet),
        unlogged={robot: past.used for robot, past in pasts.items() if past.used > past.measurements}
        | _lost_with_machines(job, gathered),
        inherited={robot: past.measurements for robot, past in pasts.items()} | _fed_unseen(source, records),
        queries=[
            Query(answer(x.snapshot), x.call, x.body, x.start, x.end, x.within_m, x.peers)
            for record in records
            for x in record.planner_samples
        ],
        traffic=[
            Traffic(a, b, total, settling, up_s[min(a, b), max(a, b)], record.settling_bytes.get((a, b), ()))
            for record in records
            for a, b, total, settling in record.sent_bytes
        ],
        traffic_series=_summed([record.byte_counts for record in records if record.byte_counts]),
        channel_use=[use for record in records for use in record.channel_use],
        usage={robot: usage for record in records for robot, usage in record.usage.items()},
        latencies_s={name: values for name, values in latencies_s.items() if values},
        settings=_settings(job, records, finish_s),
        failures=[failure for record in records for failure in record.failures],
        notes=list(dict.fromkeys([*getattr(source, "notes", ()), *notes_of(records)])),
        stations=stations_of(source),
        paths=partial(_path_of, shelf, records),
        legs_of=legs_of,
        stops=[stop for record in records for stop in record.stops],
        speed=gathered.records[job.index].speed,
        unwatched_s=gathered.unwatched_s,
    )


def _lost_with_machines(job: Assignment, gathered: Gathered) -> dict[int, int]:
    """The most `seq`s of each log whose earlier shifts are on a machine that is lost."""
    lost = (robot for index in gathered.absent for robot in job.layout.robots_on[index])
    firsts = {robot: earlier_seqs(job.source, robot) for robot in lost if began_elsewhere(job, robot)}
    return {r: first + sum(1 for _ in job.source.measurements(r, first)) for r, first in firsts.items()}


def _path_of(shelf: Shelf, records: Iterable[MachineRecord], robot: int) -> Estimates | None:
    for sample in (x for record in records for x in record.trajectories if x.robot == robot):
        if sample.number is not None:
            return estimates_from_json(msgspec.json.decode(shelf(robot, sample.number), type=PosesJson).poses)
    return None


def _fed_unseen(source: Source, records: Iterable[MachineRecord]) -> dict[int, int]:
    """By robot of a machine that has come back: how many measurements it may have taken in before it went."""
    return {robot: count for record in records for robot, count in record.fed_unseen.items()} | {
        robot: sum(each.t <= rows[0][0] for each in source.measurements(robot))
        for record in records
        for robot, rows in record.acknowledgements.items()
        if record.has_returned and rows and isinstance(rows, list)
    }


def _summed(series: Sequence[list[tuple[float, int]]]) -> list[tuple[float, int]]:
    """The machines' running totals, added up at the times of the longest."""
    times_s = sorted(
        {at_s for at_s, _ in max(series, key=len, default=[])}
    )  # The clock may have stood still.
    totals = np.sum(
        [np.interp(times_s, rows[:, 0], rows[:, 1], left=0) for rows in map(np.array, series)], axis=0
    )
    return [(at_s, int(total)) for at_s, total in zip(times_s, np.atleast_1d(totals), strict=False)]


def _settings(job: Assignment, records: Sequence[MachineRecord], finish_s: float) -> dict[str, object]:
    overhead_s: Counter[str] = Counter()
    for record in records:
        overhead_s.update(record.overhead_cpu_s)
    return {
        **msgspec.to_builtins(job.plan),
        "robots": len(vehicles_of(job.source)),
        "duration_s": min(job.source.duration_s, finish_s),
        "overhead_cpu_s": {kind: round(cpu_s, 2) for kind, cpu_s in overhead_s.items()},
    }


def _write_map(
    source: Source, folder: RunFolder, shelf: Shelf, records: Sequence[MachineRecord]
) -> list[str]:
    if not isinstance(day := today(source), DataSet):
        return []

    answers = (sample for record in records for sample in record.answers)
    landmarks = {
        s.robot: Snapshot.from_json(shelf(s.robot, s.number)).landmarks
        for s in answers
        if s.number is not None
    }
    poses = {robot: path for robot in source.robots if (path := _path_of(shelf, records, robot))}
    firsts = {r: source.first_pose(r) for r in source.robots} if isinstance(source, FurtherShift) else {}
    return write_map(day, landmarks, poses, folder.path / "map.g2o", firsts)
