"""From a run's observations to its report."""

import math
import time
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from driftmap.audit import figures, promises
from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.checks.clearance import examine_clearances
from driftmap.audit.checks.compare import Finding
from driftmap.audit.checks.queries import announce, examine_queries
from driftmap.audit.checks.review import Batch, Review, reviewing
from driftmap.audit.checks.timing import NewsWatch, SettlingWatch, StalenessWatch, false_claim
from driftmap.audit.evidence import digest_of, remembering
from driftmap.audit.floor import state_floor_s
from driftmap.audit.network import History
from driftmap.audit.observed import Answer, Observations, Query, Stop, stops_told
from driftmap.audit.promises import SETTLE_LIMIT_S, CutOffJudge, Verdict
from driftmap.audit.streamed.abstract import Abstract
from driftmap.audit.streamed.desks import Desks
from driftmap.model.answers import Snapshot
from driftmap.system.cores import core_count

__all__ = ["SETTLE_LIMIT_S", "Report", "audit", "audit_with", "exit_code"]

# Each unsettled answer needs a solve of its own, so a few are picked, as many as this much work allows.
_EARLIER_WORK = 4_000_000
_EARLIER_ANSWERS = (1, 16)
_EARLIER_LIMIT = 40_000_000  # Where one solve is more work than this, none is spent on earlier answers.
_QUERY_WORK = 100_000_000  # Planners' queries to a streamed solve: robots asked, times its measurements.
_DRAFT_GAP_S = 10.0
UNFINISHED = "the audit had not finished when this was written; `driftmap audit` does it again"


def exit_code(held: bool, checked: bool) -> int:
    """1 if anything failed, 3 if something could not be checked, and otherwise 0. Bad input has 2."""
    return 1 if not held else 0 if checked else 3


class Report(msgspec.Struct, kw_only=True):
    name: str
    held: bool  # No promise that could be checked was broken, and nothing else failed.
    checked: bool = False  # Every promise could be.
    promises: list[Verdict]
    failures: list[str]
    notes: list[str]
    robots: int
    down: list[figures.Down] = []  # The robots that were dead or paused at the end, and so went unchecked.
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
    stations: list[int] = []  # Those of the robots that are fixed radios, the control room first.
    stops: list[Stop] = []
    speed: float | None = None  # The mean that `--speed max` reached, until the part in real time.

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
    drafts: Callable[[Report], None] | None = None,
) -> Report:
    """A large run goes to `desks`, or else to `workers` processes: by default, one for each core.

    `drafts` is given what is known so far: before the first solve, and now and then after.
    """
    auditor = Auditor(
        run.logs, run.truth, progress, workers or core_count(), limits, desks, run.unlogged, paths=run.paths
    )
    return audit_with(run, auditor, drafts)


def audit_with(run: Observations, auditor: Auditor, drafts: Callable[[Report], None] | None = None) -> Report:
    started_s, drafted_s = time.perf_counter(), -math.inf
    announce(auditor, run.queries)
    for result in reviewing(auditor, run.answers, run.acknowledged, run.links):
        if drafts and time.perf_counter() > drafted_s + _DRAFT_GAP_S:
            drafts(_Findings(run, auditor, result).report(started_s))
            drafted_s = time.perf_counter()
    findings = _Findings(run, auditor, result)
    findings.complete()
    return findings.report(started_s)


class _Findings:
    """A review of the final answers and, once it is complete, what all the other answers show."""

    def __init__(self, run: Observations, auditor: Auditor, result: Review) -> None:
        self._run, self._auditor, self._result = run, auditor, result
        self._logs = auditor.logs(run.acknowledged)
        self._cut_off = CutOffJudge(auditor, run.acknowledgements, run.inherited)
        self._settling = SettlingWatch(run, result, self._logs)
        self._staleness = StalenessWatch(run, self._cut_off.intakes, self._logs)
        self._news = NewsWatch(run, self._cut_off.intakes)
        self._repeatable = Verdict(2, None, "the answers have yet to be compared")
        self._earlier: list[Finding] = []
        self._false_claims: list[str] = []
        self._state_floor = 0.0, 0
        self._is_complete = False

    def complete(self) -> None:
        run, auditor, result = self._run, self._auditor, self._result
        hints = list(result.snapshots.values())
        queries = _affordable(run.queries, auditor)
        self._earlier += examine_queries(auditor, queries, hints)
        for query, finding in zip(queries, self._earlier, strict=True):
            self._false_claims += false_claim(query.snapshot, finding, run.quiet_s)
        if run.legs_of:
            planners = {query.snapshot.robot: query.snapshot for query in queries}
            self._earlier += examine_clearances(auditor, [*planners.values()], run.legs_of, hints)
        history = History(run.acknowledged, run.link_changes, run.links)
        self._watch(history)
        self._state_floor = state_floor_s(
            result.network, history, self._cut_off.intakes, self._logs, run.quiet_s
        )
        for answer, snapshot in auditor.while_there_is_time(_some_earlier(run, auditor, result)):
            self._earlier += auditor.examine_alike([snapshot], hints)
            self._false_claims += false_claim(answer, self._earlier[-1], run.quiet_s)
        self._repeatable = promises.repeatable_and_restarted(run.repeats, auditor)
        self._is_complete = True

    def _watch(self, history: History) -> None:
        """Shows every answer to those who need no solve for it, reading each only once."""
        run, auditor, result = self._run, self._auditor, self._result
        for answer, snapshot in auditor.parsed(run.timed, to_solve=False):
            self._cut_off.add(answer, snapshot)
            self._settling.add(answer, snapshot)
            self._staleness.add(answer, snapshot, history)
            self._news.add(answer, snapshot)
        for answer in promises.with_acknowledged(run.answers, run.acknowledged):
            if (final := result.snapshots.get(answer.robot)) is not None:
                self._cut_off.add(answer, final)
                self._settling.add(answer, final, result.findings[answer.robot])
        self._cut_off.add_isolations(run.isolations)

    def report(self, started_s: float) -> Report:
        run, result, earlier = self._run, self._result, self._earlier
        final = list(result.findings.values())
        compared = [finding for finding in final if finding.compared]
        times = figures.Settling.of(run, result, self._settling, self._state_floor)
        verdicts = [
            promises.saved_through_a_kill(run.read_backs, run.killed),
            self._repeatable,
            promises.error_bars(final + earlier, final, run.noise_as_stated),
            promises.on_time(result, run, times.settle_s, times.unsettled_s),
            self._cut_off.verdict(),
        ]
        claims = [*self._settling.false_claims, *self._staleness.false_claims, *self._false_claims]
        failures = [*run.failures, *([promises.first_of(claims)] if claims else [])]
        return Report(
            name=run.name,
            held=not failures and all(verdict.held is not False for verdict in verdicts),
            checked=all(verdict.held is not None for verdict in verdicts),
            promises=verdicts,
            failures=failures,
            notes=[*run.notes, *stops_told(run.stops), *([] if self._is_complete else [UNFINISHED])],
            robots=len(run.acknowledged),
            down=figures.Down.among(run, result),
            measurements=int(sum(last + 1 for last in run.acknowledged.values())),
            settling=times,
            accuracy=figures.Accuracy.of(compared),
            error_bars=figures.ErrorBars.of(compared, earlier),
            coverage=figures.Coverage.of(compared, max([2, *(log.dim for log in self._logs.values())])),
            rejections=figures.Rejections.of(result),
            has_truth=run.truth is not None,
            batches=list(result.batches),
            staleness=figures.Staleness.of(self._staleness, self._news),
            radio=figures.Radio.of(run),
            resources=figures.Resources.of(run),
            latencies_s={call: figures.Spread.of(seconds) for call, seconds in run.latencies_s.items()},
            audit_s=time.perf_counter() - started_s,
            settings=dict(run.settings),
            stations=list(run.stations),
            stops=list(run.stops),
            speed=run.speed,
        )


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


def _some_earlier(run: Observations, auditor: Auditor, result: Review) -> list[tuple[Answer, Snapshot]]:
    """Promise 3 holds for unsettled answers too: a sample of those in mid-shift and in settling."""
    work = max(map(remembering(auditor.work_of), (s.evidence for s in result.snapshots.values())), default=0)
    if work > _EARLIER_LIMIT:
        return []
    count = min(max(_EARLIER_WORK // max(work, 1), _EARLIER_ANSWERS[0]), _EARLIER_ANSWERS[1])
    answers = sorted((answer for answer in run.timed if answer.body is not None), key=lambda a: a.asked_s)
    mid_shift = [answer for answer in answers if answer.asked_s < run.quiet_s]
    first = answers[len(mid_shift) :][: len(run.answers)]  # Later ones are mostly settled already.
    picked = _evenly(mid_shift, count - min(count // 3, len(first)))
    picked += _evenly(first, count - len(picked))
    return list({digest_of(pair[1].evidence): pair for pair in auditor.parsed(picked)}.values())


def _evenly(answers: Sequence[Answer], count: int) -> list[Answer]:
    count = min(count, len(answers))
    return [answers[(2 * n + 1) * len(answers) // (2 * count)] for n in range(count)]
