"""How long the audit of a large fleet takes, and whether it catches spoiled answers at that size.

    python benchmarks/audit_scale.py time underfold --set duration_s=900 --workers 12
    python benchmarks/audit_scale.py spoil DIR

`time` runs no robots. Its answers are the truth, so they are judged to be centimetres off, and the solve
takes a step more than from good ones. `spoil` audits the folder of a finished run on one machine as it is,
and then with one pose moved by 2 cm and one robot's sigmas cut by a fifth.
"""

import argparse
import os
import resource
import time
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import driftmap  # noqa: F401  Limits BLAS threads before NumPy loads.

# isort: split
import msgspec
import numpy as np

from driftmap.audit.observed import Answer, Filed, Observations, Shelf
from driftmap.audit.printout import table
from driftmap.audit.report import audit
from driftmap.audit.streamed.desk import Desk
from driftmap.audit.streamed.desks import LocalDesks, Parcel
from driftmap.cli.options import overrides_from
from driftmap.fleet.auditing.gather import Gathered
from driftmap.fleet.auditing.verdict import observations
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import finished_run
from driftmap.fleet.local.machine import Assignment
from driftmap.fleet.plan import Layout
from driftmap.formats import open_source
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import MINE_FRAME, Estimates, Evidence
from driftmap.model.source import LinkEvent, Source
from driftmap.system.cores import core_count, in_parallel

STARTED_S = time.perf_counter()


class MeteredDesks(LocalDesks):
    """Counts what would cross the network on many machines."""

    sent_bytes = exchanges = 0

    def exchange(self, parcels: "list[Parcel]") -> list[bytes]:  # type: ignore[override]
        replies = super().exchange(parcels)
        self.sent_bytes += sum(len(request) for _, request in parcels) + sum(map(len, replies))
        self.exchanges += 1
        return replies


def audit_and_print(run: Observations, source: Source, shelf: Shelf, workers: int) -> None:
    desks = MeteredDesks(Desk(source.measurements, source.truth, shelf), workers)
    desks.start()

    def say(text: str) -> None:
        peak_gb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20
        times = f"{time.perf_counter() - STARTED_S:5.0f} s, {time.process_time():4.0f} CPU s here"
        traffic = f"{desks.sent_bytes / 1e9:5.2f} GB in {desks.exchanges:3} exchanges"
        print(f"{times}, {peak_gb:4.1f} GiB, {traffic}  {text}", flush=True)

    before_s = sum(os.times()[2:4])
    report = audit(run, workers, say, desks=desks)
    desks.close()
    worker_gb = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 2**20
    say(f"done; the desks took {sum(os.times()[2:4]) - before_s:.0f} CPU s, and {worker_gb:.1f} GiB at most")
    print(table(report), [replace(batch, robots=[]) for batch in report.batches], sep="\n")


def estimates_of(values: dict[int, list[float]]) -> Estimates:
    ids = sorted(values)
    means = np.array([values[n] for n in ids])
    dof = {2: 2, 3: 3, 7: 6}[means.shape[1]]
    return Estimates(np.array(ids), [MINE_FRAME] * len(ids), means, np.tile(np.eye(dof), (len(ids), 1, 1)))


def time_audit(source: Source, workers: int, rounds: int) -> None:
    def survey(robot: int) -> tuple[int, list[tuple[int, int]], set[int]]:
        truth, count, seen = source.truth([robot]), 0, set()
        assert truth is not None
        for measurement in source.measurements(robot):
            count += 1
            seen.add(getattr(measurement, "landmark", -1))
        return count - 1, truth.false, seen

    found = dict(zip(source.robots, in_parallel(survey, source.robots, workers), strict=True))
    lasts, seen = (
        {r: each[0] for r, each in found.items()},
        set().union(*(each[2] for each in found.values())),
    )
    rejected = np.array(sorted(name for each in found.values() for name in each[1]), np.int64).reshape(-1, 2)
    evidence = Evidence({robot: np.array([[0, last]]) for robot, last in lasts.items()}, rejected)
    del found

    def shelf(robot: int, _: int) -> bytes:
        truth = source.truth([robot])
        assert truth is not None
        landmarks = estimates_of({n: place for n, place in truth.landmarks.items() if n in seen})
        return Snapshot(robot, 1.0, landmarks, estimates_of(truth.poses[robot]), evidence).to_json()

    def answers(number: int) -> list[Answer]:
        return [Answer(r, 1.0, 1.0, Filed(number, lambda r=r: shelf(r, number)), lasts[r]) for r in lasts]  # type: ignore[misc]

    run = Observations(source.name, source.measurements, lasts, answers(0), truth=source.truth)
    run.timed = [answer for number in range(rounds) for answer in answers(1 + number)]
    run.links = [LinkEvent(0.0, a, b, True) for a, b in pairwise(source.robots)]
    run.acknowledgements = {robot: np.array([[0.0, last]]) for robot, last in lasts.items()}
    audit_and_print(run, source, shelf, workers)


def spoil(folder: RunFolder, workers: int) -> None:
    plan, index = finished_run(folder)
    source, gathered = plan.open(), msgspec.msgpack.decode(folder.records.read_bytes(), type=Gathered)
    job = Assignment(plan, index, source, Layout(plan, source.robots), folder, "")

    def as_saved(robot: int, number: int) -> bytes:
        return folder.sample(robot, number).read_bytes()

    def spoiled(robot: int, number: int) -> bytes:
        snapshot = Snapshot.from_json(as_saved(robot, number))
        means, covariances = snapshot.poses.means.copy(), snapshot.poses.covariances
        means[len(means) // 2 :][:1, 0] += 0.02 * (robot == source.robots[-1])
        covariances = covariances * (0.8**2 if robot == source.robots[0] else 1.0)
        return replace(
            snapshot, poses=replace(snapshot.poses, means=means, covariances=covariances)
        ).to_json()

    for shelf in (as_saved, spoiled):
        audit_and_print(observations(job, gathered, shelf, large=True), source, shelf, workers)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["time", "spoil"])
    parser.add_argument("input", help="a scenario, or a run's folder")
    parser.add_argument("--robots", type=int)
    parser.add_argument("--set", action="append", metavar="KEY=VALUE")
    parser.add_argument("--workers", type=int, default=core_count())
    parser.add_argument("--rounds", type=int, default=1, help="of answers while settling")
    args = parser.parse_args()
    if args.what == "spoil":
        spoil(RunFolder(Path(args.input)), args.workers)
    else:
        scenario = open_source(args.input, robots=args.robots, overrides=overrides_from(args.set))
        time_audit(scenario, args.workers, args.rounds)
