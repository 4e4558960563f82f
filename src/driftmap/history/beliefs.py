"""The checks that need the measurements as well as the record, and mostly a batch solution."""

import random
from collections.abc import Collection, Mapping

import msgspec

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.ages import Intake, cut_off_fault
from driftmap.audit.checks.queries import examine_queries
from driftmap.audit.evidence import lasts_of
from driftmap.audit.network import groups_of
from driftmap.audit.observed import Answer, Observations, Query, Repeat
from driftmap.audit.report import Report, audit_with
from driftmap.formats import DataSet
from driftmap.history.record import Look, Planning, Read, Record
from driftmap.history.rules import Cases, about
from driftmap.history.timeline import Timeline
from driftmap.model.answers import Snapshot, evidence_from_json
from driftmap.model.beliefs import Estimates
from driftmap.model.source import Source


class Beliefs:
    def __init__(self, record: Record, source: Source, lines: Mapping[int, Timeline], auditor: Auditor):
        self._record, self._source, self._lines, self._auditor = record, source, lines, auditor
        self._sent = {robot: line.sent_by(float("inf")) for robot, line in lines.items()}
        self._acknowledgements = {robot: line.acknowledgements() for robot, line in lines.items()}
        self._links = None if (links := source.links()) is None else list(links)

    def own_and_ages(self) -> Cases:
        """Every snapshot holds its robot's acknowledged measurements, and a true `peer_age_s`."""
        logs = self._auditor.logs(self._sent)
        intakes = {robot: Intake(rows) for robot, rows in self._acknowledgements.items()}
        for look in self._record.looks():
            if look.outline.evidence.included.keys() <= logs.keys():
                evidence, nothing = evidence_from_json(look.outline.evidence), Estimates.empty()
                outline = Snapshot(look.robot, look.outline.peer_age_s, nothing, nothing, evidence)
                fault = cut_off_fault(self._answer(look), outline, logs, intakes)
                yield fault and about(look, fault)

    def error_bars(self, count: int) -> Cases:
        """Sets `count` of the shift's answers beside the batch, half of them given just after a repair."""
        draw = random.Random(self._record.setup.plan.seed or 0)
        picked: list[Look] = []
        for occasion, total in (("repaired", (count + 1) // 2), ("shift", count)):
            kept = [
                look
                for look in self._record.looks()
                if look.occasion == occasion and look.file and look.outline.evidence.included
            ]
            picked += draw.sample(kept, min(total - len(picked), len(kept)))
        for look in picked:
            verdict = promises.error_bars([self._auditor.examine(self._snapshot(look))])
            if verdict.held is not None:
                yield None if verdict.held else f"at {look.asked_s:.1f} s, {verdict.detail} ({look.file})"

    def planners(self, count: int, calls: Collection[str]) -> Cases:
        """Sets those calls beside the batch: all of the settled robots', and `count` rounds of the rest."""
        draw, plannings = random.Random(self._record.setup.plan.seed or 0), self._record.plannings
        early = [each for each in plannings if not each.settled]
        for planning in (*draw.sample(early, min(count, len(early))), *(x for x in plannings if x.settled)):
            for fault in self._planner_faults(planning, calls):
                yield fault and f"at {planning.asked_s:.1f} s, {fault} ({planning.file})"

    def _planner_faults(self, planning: Planning, calls: Collection[str]) -> Cases:
        [look] = (each for each in self._record.looks("planning") if each.file == planning.file)
        if not (lasts := lasts_of(evidence_from_json(look.outline.evidence))):
            return
        whole = {x for x, last in lasts.items() if x in self._lines and last <= self._lines[x].owed(look)}
        if look.robot in whole and len(self._snapshot(look).poses.ids):
            for call in sorted({"pose", "nearby"}.intersection(calls) - {x.call for x in planning.answers}):
                yield f"robot {look.robot} refuses /v1/{call} for its newest pose"
        answer = self._answer(msgspec.structs.replace(look, settled=planning.settled))
        queries = [
            Query(answer, x.call, x.body.encode(), x.start, x.end, x.within_m, sorted(whole & {*x.peers}))
            for x in planning.answers
            if x.call in calls
        ]
        for query, finding in zip(queries, examine_queries(self._auditor, queries), strict=True):
            verdict = promises.error_bars([finding], noise_as_stated=not isinstance(self._source, DataSet))
            if verdict.held is False:
                yield f"in /v1/{query.call}, {verdict.detail}"
            elif finding.compared:
                yield (
                    None if finding.near else f"in /v1/{query.call}, robot {look.robot} is {finding.distance}"
                )

    def unchanged(self) -> Cases:
        for repeat in self._repeats():
            verdict = promises.repeatable([repeat])
            yield None if verdict.held else verdict.detail

    def agreement(self) -> Cases:
        """The robots of a group heard the same messages in different orders, so their maps must agree."""
        settled = {look.robot: look for look in self._record.looks("settled")}
        for first, *others in groups_of(settled, self._links):
            model = self._snapshot(settled[first])
            for robot in others:
                difference = promises.same_belief(model, self._snapshot(settled[robot]))
                yield difference and f"from robot {first} to robot {robot}, {difference}"

    def audit(self, quiet_s: float) -> Report:
        """The audit that `driftmap run` does, on the answers from the settling."""
        final = {look.robot: self._answer(look) for look in self._record.looks("final")}
        calls = [call for line in self._lines.values() for call in line.calls]
        run = Observations(
            name=self._source.name,
            logs=self._source.measurements,
            acknowledged={robot: int(rows[-1, 1]) for robot, rows in self._acknowledgements.items()},
            answers=[final.get(robot, Answer(robot, quiet_s, quiet_s, None)) for robot in self._lines],
            links=self._links,
            quiet_s=quiet_s,
            timed=[self._answer(look) for look in self._record.looks("settling")],
            truth=self._source.truth(),
            noise_as_stated=not isinstance(self._source, DataSet),
            read_backs=[call.outcome for call in calls if isinstance(call, Read) and call.asked_s > quiet_s],
        )
        return audit_with(run, self._auditor)

    def claims(self, report: Report | None) -> Cases:
        """The audit of a record has no failures but false claims to have settled, and gives them as one."""
        if report and any(look.settled for look in self._record.looks()):
            yield next(iter(report.failures), None)

    def _repeats(self) -> list[Repeat]:
        before = {look.robot: self._answer(look) for look in self._record.looks("settled")}
        afterwards = [look for look in self._record.looks("replay", "restart") if look.robot in before]
        return [Repeat(look.occasion, before[look.robot], self._answer(look)) for look in afterwards]

    def _answer(self, look: Look) -> Answer:
        body = self._record.folder / look.file if look.file else None
        owed, settled_s = self._lines[look.robot].owed(look), look.answered_s if look.settled else None
        return Answer(look.robot, look.asked_s, look.answered_s, body, owed, settled_s)

    def _snapshot(self, look: Look) -> Snapshot:
        return Snapshot.from_json((self._record.folder / look.file).read_bytes())
