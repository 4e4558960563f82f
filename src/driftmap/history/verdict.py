"""From a record to its verdict."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import partial

import msgspec

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.newest import NEWEST_CALLS
from driftmap.audit.printout import OUTCOMES, figure_rows
from driftmap.audit.promises import Verdict as AuditVerdict
from driftmap.audit.report import Report
from driftmap.fleet.progress import Progress
from driftmap.history import rules
from driftmap.history.beliefs import Beliefs
from driftmap.history.record import Record
from driftmap.history.rules import Cases
from driftmap.history.timeline import Timeline
from driftmap.model.source import Source
from driftmap.system.cores import core_count

LISTED = 20  # Violations of one check.


class Check(msgspec.Struct):
    name: str
    promise: int | None
    cases: int  # How many calls or answers it examined.
    violated: int
    violations: list[str]  # The first few.
    detail: str = ""

    @classmethod
    def of(cls, name: str, promise: int | None, cases: Iterable[str | None]) -> "Check":
        outcomes = list(cases)
        violations = list(filter(None, outcomes))
        return cls(name, promise, len(outcomes), len(violations), violations[:LISTED])

    @property
    def held(self) -> bool | None:
        return not self.violated if self.cases else None


class Verdict(msgspec.Struct):
    """`check.json`."""

    name: str
    held: bool
    checks: list[Check]
    calls: int
    faults: dict[str, int]
    audit: Report | None  # None if the check was stopped before the settling.


def judge(record: Record, source: Source, solves: int, progress: Progress) -> Verdict:
    """`solves` is how many answers from the shift get a batch solve of their own."""
    progress.show("judging")
    lines = {robot: Timeline(record, robot) for robot in source.robots}
    auditor = Auditor(
        source.measurements, source.truth(), partial(progress.show, "judging", None), core_count()
    )
    beliefs = Beliefs(record, source, lines, auditor)

    def each(rule: Callable[[Timeline], Cases]) -> Cases:
        return (case for line in lines.values() for case in rule(line))

    report = beliefs.audit(record.quiet_s) if record.quiet_s is not None else None
    checks = [
        Check.of("acknowledgements", 1, each(rules.acknowledgements)),
        Check.of("read-backs", 1, each(rules.read_backs)),
        Check.of("repeated and refused posts", 2, each(rules.posts)),
        Check.of("evidence counted once", 2, each(partial(rules.evidence, lines=lines))),
        Check.of("replay and restart", 2, beliefs.unchanged()),
        Check.of("agreement in a group", 2, beliefs.agreement()),
        Check.of("error bars in the shift", 3, beliefs.error_bars(solves)),
        Check.of("planners' calls", 3, beliefs.planners(solves, ("nearby", "joint", "relative"))),
        Check.of("newest poses", 3, beliefs.planners(solves, NEWEST_CALLS)),
        _audited("error bars at the end", 3, report),
        _audited("1 cm in 30 s", 4, report),
        Check.of("saying settled", 4, beliefs.claims(report)),
        Check.of("answers and 503s", 5, each(rules.availability)),
        Check.of("own measurements and ages", 5, beliefs.own_and_ages()),
        Check.of("evidence never shrinks", 5, each(rules.growth)),
        Check.of("ages when cut off", 5, each(rules.ages_when_cut_off)),
        Check.of("a whole run", None, _whole(record, source, lines.values())),
    ]
    faults = Counter(fault.do for line in lines.values() for fault in line.faults if not fault.error)
    calls = sum(len(line.calls) for line in lines.values())
    held = all(check.held is not False for check in checks)
    return Verdict(source.name, held, checks, calls, dict(sorted(faults.items())), report)


def _audited(name: str, promise: int, report: Report | None) -> Check:
    verdict = report.promises[promise - 1] if report else AuditVerdict(promise, None, "")
    cases = 0 if verdict.held is None or report is None else report.robots
    violations = [verdict.detail] if verdict.held is False else []
    return Check(name, promise, cases, len(violations), violations, verdict.detail)


def _whole(record: Record, source: Source, lines: Iterable[Timeline]) -> Cases:
    """A run in which nothing got through, or no fault could be done, proves nothing."""
    yield None if record.quiet_s is not None else "the record ends before the settling"
    for line in lines:
        wanted = int(line.acknowledgements()[-1, 1]) + 1
        unfed = next(source.measurements(line.robot, wanted), None) is not None
        yield f"robot {line.robot} never acknowledged measurement {wanted}" if unfed else None
        for fault in line.faults:
            excused = record.setup.outside_faults and fault.asked_s < (record.quiet_s or 0.0)
            if fault.error and not excused:
                yield f"at {fault.asked_s:.1f} s, {fault.do} failed on robot {line.robot}: {fault.error}"


def table(verdict: Verdict) -> str:
    faults = ", ".join(f"{count} {do}" for do, count in verdict.faults.items()) or "none"
    rows = [row for check in verdict.checks for row in _rows(check)]
    rows += [("", ""), ("Faults", faults), *(figure_rows(verdict.audit) if verdict.audit else ())]
    width = max(len(label) for label, _ in rows) + 1
    lines = (f"{label:<{width}} {text}".rstrip() for label, text in rows)
    return "\n".join([f"{verdict.name}: {verdict.calls:,} calls", "", *lines])


def _rows(check: Check) -> Iterator[tuple[str, str]]:
    count = f"{check.violated:,} of {check.cases:,}" if check.violated else f"{check.cases:,} cases"
    detail = check.detail or (count if check.cases else "no case came up")
    yield f"{check.promise or ' '} {check.name}", f"{OUTCOMES[check.held]}: {detail}"
    if not check.detail:
        yield from (("", f"  {violation}") for violation in check.violations[:3])
