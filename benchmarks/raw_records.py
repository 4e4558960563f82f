"""What stays raw as a shift goes on, by kind and by minute, and how near the batch the shift ends.

    python benchmarks/raw_records.py [--seeds A..B] [--mines NAME,...] [--apart] [--set KEY=VALUE ...]

Shifts run in virtual time. A mine is one of `MINES` or any scenario; `by-the-hour` is a small copy of that
full-size case. A row is of the robot that holds most: its sums, its live records, the withdrawn ones that it
still keeps, and one solve. Promotions, bytes on the air and CPU are the whole fleet's since the row before.
It exits with 1 if a shift breaks a promise.
"""

import argparse
import sys
import time
import traceback
from collections import Counter
from collections.abc import Iterator
from functools import partial

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

import accuracy
import numpy as np
from full_size.cases import CASES, settings_of

from driftmap.audit import figures, promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.review import review
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.evidence.raw import named_by
from driftmap.engines.clustered.mapper import Mapper
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.engines.registry import warm_up
from driftmap.formats import open_source
from driftmap.model.source import Source
from driftmap.virtual.cores import on_cores
from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.questions import ask_all

OLD_GROUND = {"robots": 2, "duration_s": 900, "mine.length_m": 200}
MINES: dict[str, tuple[str, dict[str, object]]] = {
    "old-3d": ("levels", {**OLD_GROUND, "mine.levels": 1}),
    "old-tight": ("tight-closures", {**OLD_GROUND}),
    "by-the-hour": ("underfold", {"robots": 6, "duration_s": 3200}),
}
DOWN_S = 5.0  # Before a scripted restart, which does nothing to a running robot in virtual time.
HELD = "sums", "closures", "conditionals", "pieces", "terms", "anchors", "all", "kB", "withdrawn", "solve_ms"
SPENT = "promoted", "air_kB", "cpu_s"


def engine_of(fleet: VirtualFleet, robot: int) -> ClusteredEngine:
    engine = fleet.engine(robot)
    assert isinstance(engine, ClusteredEngine)
    return engine


def held_by(mapper: Mapper) -> Counter[str]:
    counts, size = Counter(sums=mapper.counts()["sums"]), 0
    for record, items in (pair for records in mapper._raw.by_owner.values() for pair in records.items()):
        subject = subject_of(record.topic)
        is_closure = any(len(named_by([item])) > 1 for item in items)
        single = "closures" if is_closure else "anchors"
        counts.update([single if subject is Subject.SINGLE else f"{subject.name.lower()}s", "all"])
        size += len(record.body)
    started_s = time.process_time()
    mapper._solve()
    return counts + Counter(kB=size // 1000, solve_ms=round(1e3 * (time.process_time() - started_s)))


def rows_of(fleet: VirtualFleet, source: Source, every_s: float) -> Iterator[str]:
    """Runs the shift, and then for as long as settling may take."""
    yield " ".join(["minute", *(f"{name:>6}" for name in (*HELD, *SPENT))])
    before = np.array([0, 0, time.process_time()])
    for end_s in [*np.arange(every_s, source.duration_s + 1, every_s).tolist(), None]:
        if end_s is None:
            fleet.run_shift()
            fleet.run_for(promises.SETTLE_LIMIT_S)
        else:
            fleet.run_until(end_s)
        engines = [engine_of(fleet, robot) for robot in fleet.up]
        mappers = [engine._mapper for engine in engines if engine._mapper]
        promoted = sum(n for mapper in mappers for name, n in mapper.counts().items() if "promoted" in name)
        air = sum(link.bytes for link in fleet.links.traffic().values()) / 1e3
        now = np.array([promoted, air, time.process_time()])
        counts = dict(held_by(max(mappers, key=lambda mapper: mapper._raw.count)))
        counts["withdrawn"] = sum(not x.body for engine in engines for x in engine._own._spans.live())
        counts |= dict(zip(SPENT, np.rint(now - before).astype(int).tolist(), strict=True))
        cells = (f"{counts.get(name, 0):>{max(len(name), 6)}}" for name in (*HELD, *SPENT))
        yield " ".join([f"{end_s / 60:6.1f}" if end_s else "  rest", *cells])
        before = np.array([promoted, air, time.process_time()])


def verdict_on(fleet: VirtualFleet, source: Source) -> tuple[str, bool]:
    auditor = Auditor(source.measurements, source.truth())
    result = review(auditor, ask_all(fleet), fleet.acknowledged, fleet.live_links())
    final = list(result.findings.values())
    verdicts = promises.error_bars(final, final), promises.converged_in(result)
    faults = [verdict.detail for verdict in verdicts if not verdict.held]
    errors, bars = figures.Accuracy.of(final), figures.ErrorBars.of(final, [])
    metres, radians, least, median = np.array(
        [errors.worst_m, errors.worst_rad, bars.smallest_ratio, bars.median_ratio], dtype=float
    )
    line = (
        f"{metres * 1e3:.2f} mm at {max(final, key=lambda finding: finding.worst_m).worst_at}, "
        f"{radians * 1e3:.3f} mrad, sigma ratio least {least:.4f} median {median:.3f}: "
    )
    return line + ("FAILED: " + "; ".join(faults) if faults else "ok"), not faults


def report_of(args: argparse.Namespace, job: tuple[str, int]) -> tuple[str, bool]:
    (mine, seed), lines = job, list[str]()
    scenario, own = (accuracy.MINES | MINES).get(mine, (mine, {}))
    settings = own | dict(pair.split("=", 1) for pair in args.set)
    try:
        if is_hourly := mine == "by-the-hour":
            settings |= settings_of(CASES[mine], {key: str(x) for key, x in settings.items()}, seed)
        if args.apart:
            source = accuracy.source_of(scenario, seed, settings)
        else:
            source = open_source(scenario, seed=seed, overrides=settings)
        fleet = VirtualFleet(source, "clustered", seed, feed_s=accuracy.POST_S)
        for fault in (fault for fault in source.faults() if is_hourly and fault.do == "restart"):
            fleet.at(fault.t - DOWN_S, partial(fleet.kill, fault.robot))
        lines.extend(rows_of(fleet, source, args.every))
        verdict, is_kept = verdict_on(fleet, source)
    except Exception as error:
        traceback.print_exc()
        verdict, is_kept = f"FAILED: raised {error!r}", False
    return "\n".join([*lines, f"{mine} seed {seed}: {verdict}"]), is_kept


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", default="12", metavar="A..B", help="inclusive")
    parser.add_argument("--mines", default=",".join(MINES))
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--every", type=float, default=60.0, metavar="SECONDS", help="between rows")
    parser.add_argument("--apart", action="store_true", help="one robot dies, and two end cut off")
    parser.add_argument("--workers", type=int, help="by default, one for each core")
    args = parser.parse_args()
    ends = [int(end) for end in args.seeds.split("..")]
    jobs = [(mine, seed) for seed in range(ends[0], ends[-1] + 1) for mine in args.mines.split(",")]
    warm_up("clustered")
    are_kept = []
    for report, is_kept in on_cores(partial(report_of, args), jobs, args.workers):
        print(report, flush=True)
        are_kept.append(is_kept)
    return int(not all(are_kept))


if __name__ == "__main__":
    sys.exit(main())
