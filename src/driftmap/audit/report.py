"""From a run's observations to its report."""

import time
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from driftmap.audit import figures, promises
from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.checks.compare import Finding
from driftmap.audit.checks.queries import announce, examine_queries
from driftmap.audit.checks.review import Batch, Review, review
from driftmap.audit.checks.timing import SettlingWatch, StalenessWatch
from driftmap.audit.evidence import digest_of, remembering
from driftmap.audit.observed import Answer, Observations, Query
from driftmap.audit.promises import CutOffJudge, Verdict
from driftmap.audit.streamed.abstract import Abstract
from driftmap.audit.streamed.desks import Desks
from driftmap.system.cores import core_count

SETTLE_LIMIT_S = 30.0
_ASKING_S = 2.0  # How long after the limit a fleet's answers may be asked for, and still count as on time.
_ANSWERING_S = 5.0  # And may arrive. A robot that answers later may have been settling all the while.
# Each unsettled answer needs a solve of its own, so a few are picked, as many as this much work allows.
_EARLIER_WORK = 4_000_000
_EARLIER_ANSWERS = (1, 16)
_EARLIER_LIMIT = 40_000_000  # Where one solve is more work than this, none is spent on earlier answers.
_QUERY_WORK = 100_000_000  # Planners' queries to a streamed solve: robots asked, times its measurements.


class Report(msgspec.Struct, kw_only=True):
    name: str
    held: bool  # No promise that could be checked was broken, and nothing else failed.
    promises: list[Verdict]
    failures: list[str]
    notes: list[str]
    robots: int
    measurements: int
    settling: figures.Settling
    accuracy: figures.Accuracy
    error_bars: figures.ErrorBars
    coverage: figures.Coverage
    rejections: figures.Rejections
    has_truth: bool
    batches: list[Batch]
    staleness: figures.Staleness
    radio: figures.Radio
    resources: figures.Resources
    latencies_s: dict[str, figures.Spread | None]
    audit_s: float
    settings: dict[str, Any]

    def to_json(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self), indent=1) + b"\n"

    @classmethod
    def from_json(cls, text: bytes) -> "Report":
        return msgspec.json.decode(text, type=cls)


def audit(
    run: Observations,
    workers: int | None = None,
    progress: Callable[[str], None] | None = None,
    limits: Limits | None = None,
    desks: Desks | None = None,
) -> Report:
    """A large run goes to `desks`, or else to `workers` processes: by default, one for each core."""
    return audit_with(run, Auditor(run.logs, run.truth, progress, workers or core_count(), limits, desks))


def audit_with(run: Observations, auditor: Auditor) -> Report:
    started_s = time.perf_counter()
    announce(auditor, run.queries)
    result = review(auditor, run.answers, run.acknowledged, run.links)
    queried = examine_queries(auditor, _affordable(run.queries, auditor), list(result.snapshots.values()))
    cut_off, settling, staleness = _watch(run, auditor, result)
    final = list(result.findings.values())
    earlier = _examine_earlier(run, auditor, result) + queried
    compared = [finding for finding in final if finding.compared]
    times = figures.Settling.of(run, result, settling)
    verdicts = [
        promises.saved(run.read_backs),
        promises.repeatable(run.repeats, auditor),
        promises.error_bars(final + earlier),
        _on_time(promises.converged_in(result), times, settling),
        cut_off.verdict(),
    ]
    return Report(
        name=run.name,
        held=not run.failures and all(verdict.held is not False for verdict in verdicts),
        promises=verdicts,
        failures=list(run.failures),
        notes=list(run.notes),
        robots=len(run.acknowledged),
        measurements=int(sum(last + 1 for last in run.acknowledged.values())),
        settling=times,
        accuracy=figures.Accuracy.of(compared),
        error_bars=figures.ErrorBars.of(compared, earlier),
        coverage=figures.Coverage.of(compared, max((o.group.dim for o in result.optima.values()), default=2)),
        rejections=figures.Rejections.of(result),
        has_truth=run.truth is not None,
        batches=result.batches,
        staleness=figures.Staleness.of(staleness),
        radio=figures.Radio.of(run),
        resources=figures.Resources.of(run),
        latencies_s={call: figures.Spread.of(seconds) for call, seconds in run.latencies_s.items()},
        audit_s=time.perf_counter() - started_s,
        settings=dict(run.settings),
    )


def _watch(
    run: Observations, auditor: Auditor, result: Review
) -> tuple[CutOffJudge, SettlingWatch, StalenessWatch]:
    """Shows every answer to those who need no solve for it, reading each only once."""
    logs, cut_off = auditor.logs(run.acknowledged), CutOffJudge(auditor, run.acknowledgements)
    watchers = cut_off, SettlingWatch(run, result, logs), StalenessWatch(run, cut_off.intakes, logs)
    for answer, snapshot in auditor.parsed(run.timed, to_solve=False):
        for watcher in watchers:
            watcher.add(answer, snapshot)
    for answer in promises.with_acknowledged(run.answers, run.acknowledged):
        if answer.robot in result.snapshots:
            snapshot = result.snapshots[answer.robot]
            cut_off.add(answer, snapshot)
            finding = result.findings[answer.robot]
            watchers[1].add(answer, snapshot, finding if isinstance(snapshot, Abstract) else None)
    return watchers


def _affordable(queries: Sequence[Query], auditor: Auditor) -> list[Query]:
    """None that would take a streamed solve of its own, and those of a few robots that can share one."""
    beside = {query.snapshot.robot: query.snapshot for query in queries}
    robots, work = set(), 0
    for answer, snapshot in auditor.parsed(list(beside.values())):
        streams = auditor.streams(snapshot.evidence)
        if work < _QUERY_WORK and (not streams or auditor.has_solved(snapshot.evidence)):
            robots.add(answer.robot)
            work += auditor.work_of(snapshot.evidence) * (streams or isinstance(snapshot, Abstract))
    return [query for query in queries if query.snapshot.robot in robots]


def _examine_earlier(run: Observations, auditor: Auditor, result: Review) -> list[Finding]:
    """Promise 3 holds for unsettled answers too: examines a sample of those in mid-shift and in settling."""
    work = max(map(remembering(auditor.work_of), (s.evidence for s in result.snapshots.values())), default=0)
    if work > _EARLIER_LIMIT:
        return []
    count = min(max(_EARLIER_WORK // max(work, 1), _EARLIER_ANSWERS[0]), _EARLIER_ANSWERS[1])
    answers = sorted((answer for answer in run.timed if answer.body is not None), key=lambda a: a.asked_s)
    mid_shift = [answer for answer in answers if answer.asked_s < run.quiet_s]
    first = answers[len(mid_shift) :][: len(run.answers)]  # Later ones are mostly settled already.
    picked = _evenly(mid_shift, count - min(count // 3, len(first)))
    picked += _evenly(first, count - len(picked))
    snapshots = {digest_of(snapshot.evidence): snapshot for _, snapshot in auditor.parsed(picked)}
    hints = list(result.snapshots.values())
    return [auditor.examine_alike([snapshot], hints)[0] for snapshot in snapshots.values()]


def _evenly(answers: Sequence[Answer], count: int) -> list[Answer]:
    count = min(count, len(answers))
    return [answers[(2 * n + 1) * len(answers) // (2 * count)] for n in range(count)]


def _on_time(verdict: Verdict, times: figures.Settling, watch: SettlingWatch) -> Verdict:
    if verdict.held is False:
        return verdict
    if times.unsettled_s > SETTLE_LIMIT_S:
        return Verdict(4, False, f"not yet settled after {times.unsettled_s:.1f} s; later, {verdict.detail}")
    if times.settle_s is None:
        return verdict
    asked_s = max(first.asked_s for first in watch.first_settled().values() if first)
    if asked_s > SETTLE_LIMIT_S + _ASKING_S or times.settle_s > SETTLE_LIMIT_S + _ANSWERING_S:
        return Verdict(4, None, f"{verdict.detail}, but first seen settled only after {times.settle_s:.1f} s")
    late = f", by answers asked for at {asked_s:.1f} s" if times.settle_s > SETTLE_LIMIT_S else ""
    return Verdict(4, verdict.held, f"{verdict.detail}; settled in {times.settle_s:.1f} s{late}")
