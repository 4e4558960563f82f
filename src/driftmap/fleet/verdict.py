"""From the machines' records to the audit's report."""

import shutil
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from driftmap.audit.observed import Answer, Observations, Query, Repeat, Traffic
from driftmap.audit.report import Report, audit
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.gather import Gathered
from driftmap.fleet.history import LinkHistory
from driftmap.fleet.machine import Assignment
from driftmap.fleet.progress import Progress
from driftmap.fleet.record import MachineRecord, Sample
from driftmap.formats import DataSet, write_map
from driftmap.model.answers import PosesJson, Snapshot, estimates_from_json


def write_report(job: Assignment, gathered: Gathered, progress: Progress) -> Report:
    """Audit the run, and leave the report in its folder."""
    progress.show("auditing")
    if isinstance(job.source, DataSet):
        _write_map(job.source, job.folder, gathered.records)
    report = audit(observations(job, gathered), progress=lambda step: progress.show("auditing", None, step))
    job.folder.report.write_bytes(report.to_json())
    shutil.rmtree(job.folder.samples, ignore_errors=True)
    return report


def observations(job: Assignment, gathered: Gathered) -> Observations:
    records, source = gathered.records, job.source

    def answer(sample: Sample) -> Answer:
        body = None if sample.number is None else job.folder.sample(sample.robot, sample.number)
        return Answer(sample.robot, sample.asked_s, sample.answered_s, body, sample.acknowledged)

    answers = sorted((answer(s) for record in records for s in record.answers), key=lambda each: each.robot)
    history = LinkHistory(source, job.pace, [cut for record in records for cut in record.cuts])
    up_s = history.air_time_s(gathered.quiet_s, max((a.asked_s for a in answers), default=gathered.quiet_s))
    latencies_s: dict[str, list[float]] = defaultdict(list)
    for record in records:
        for name, values in record.latencies_s.items():
            latencies_s[name] += values
    return Observations(
        name=source.name,
        logs=source.measurements,
        acknowledged={robot: seq for record in records for robot, seq in record.acknowledged.items()},
        answers=answers,
        links=None if history.all_linked else list(history.up.values()),
        quiet_s=gathered.quiet_s,
        timed=sorted(
            (answer(s) for record in records for s in record.timed), key=lambda each: each.answered_s
        ),
        truth=source.truth(),
        acknowledgements={
            robot: np.array(rows, dtype=float).reshape(-1, 2)
            for record in records
            for robot, rows in record.acknowledgements.items()
        },
        link_changes=history.changes,
        read_backs=[each for record in records for each in record.read_backs],
        repeats=[Repeat(what, answer(a), answer(b)) for record in records for what, a, b in record.repeats],
        queries=[
            Query(answer(each.snapshot), each.call, each.body, each.start, each.end)
            for record in records
            for each in record.planner_samples
        ],
        traffic=[
            Traffic(a, b, total, settling, up_s[min(a, b), max(a, b)])
            for record in records
            for a, b, total, settling in record.sent_bytes
        ],
        traffic_series=_summed([record.byte_counts for record in records if record.byte_counts]),
        usage={robot: usage for record in records for robot, usage in record.usage.items()},
        latencies_s={name: values for name, values in latencies_s.items() if values},
        settings=_settings(job, records),
        failures=[failure for record in records for failure in record.failures],
        notes=list(dict.fromkeys([*getattr(source, "notes", ()), *(n for r in records for n in r.notes)])),
    )


def _summed(series: Sequence[list[tuple[float, int]]]) -> list[tuple[float, int]]:
    """The machines' running totals, added up at the times of the longest."""
    times_s = [at_s for at_s, _ in max(series, key=len, default=[])]
    totals = np.sum(
        [np.interp(times_s, rows[:, 0], rows[:, 1], left=0) for rows in map(np.array, series)], axis=0
    )
    return [(at_s, int(total)) for at_s, total in zip(times_s, np.atleast_1d(totals), strict=False)]


def _settings(job: Assignment, records: Sequence[MachineRecord]) -> dict[str, object]:
    overhead_s: Counter[str] = Counter()
    for record in records:
        overhead_s.update(record.overhead_cpu_s)
    return {
        **msgspec.to_builtins(job.plan),
        "robots": len(job.source.robots),
        "duration_s": job.source.duration_s,
        "overhead_cpu_s": {kind: round(cpu_s, 2) for kind, cpu_s in overhead_s.items()},
    }


def _write_map(source: DataSet, folder: RunFolder, records: Sequence[MachineRecord]) -> None:
    def bodies(samples: Iterable[Sample]) -> dict[int, bytes]:
        return {
            s.robot: folder.sample(s.robot, s.number).read_bytes() for s in samples if s.number is not None
        }

    answers = bodies(sample for record in records for sample in record.answers)
    paths = bodies(sample for record in records for sample in record.trajectories)
    snapshots = {robot: Snapshot.from_json(body) for robot, body in answers.items()}
    poses = {
        r: estimates_from_json(msgspec.json.decode(body, type=PosesJson).poses) for r, body in paths.items()
    }
    write_map(source, snapshots, poses, folder.path / "map.g2o")
