"""The tables of a traced run. Times are seconds since the settling began."""

import math
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.timeline.sampling import FOLDER_NAME, SAMPLES_NAME, Samples
from benchmarks.timeline.tracing import Call
from driftmap.audit.report import Report
from driftmap.fleet.auditing.gather import Gathered
from driftmap.fleet.folder import RunFolder
from driftmap.system.cores import core_count

PHASES = (
    "has shared all its own",
    "begins the step that settles it",
    "says settled",
    "has given a right answer",
)
_SECONDS = (
    "second|cores busy|queued for one|step CPU|solves|solve CPU|answer CPU|sums in|records in|letters out|"
    "records out|done|most are"
)


class Robot(NamedTuple):
    id: int
    calls: list[Call]
    totals: np.ndarray  # Rows of a time, and its CPU and its wait for a core until then.
    answered_s: float

    def of(self, kind: str, from_s: float = -math.inf, until_s: float = math.inf) -> list[Call]:
        return [call for call in self.calls if call.kind == kind and from_s < call.ended_s <= until_s]

    def spent_s(self, from_s: float, until_s: float) -> np.ndarray:
        """Running, and waiting for a core."""
        times_s, *totals = self.totals.T
        return np.array([np.ptp(np.interp([from_s, until_s], times_s, total)) for total in totals])

    def phases_s(self) -> list[float]:
        steps = self.of("step", until_s=self.answered_s)
        busy_s = max((step.ended_s for step in steps if not step.is_done), default=-math.inf)
        done_s = next((step.ended_s for step in steps if step.ended_s > busy_s), math.inf)
        settling = (x for x in self.of("step") if x.ended_s >= done_s and x.state == "settled")
        spans_s = ((step.began_s, step.ended_s) for step in settling)
        return [done_s, *next(spans_s, (math.inf, math.inf)), self.answered_s]


def print_timeline(out: Path) -> None:
    report = Report.from_json(RunFolder(out).report.read_bytes())
    robots, times = _robots_in(out, report), report.settling
    phases_s = np.array([robot.phases_s() for robot in robots])
    end_s = min(phases_s[:, -1].max(), max(robot.totals[-1, 0] for robot in robots))
    _print(_SECONDS, [_second(robots, at_s) for at_s in range(-2, math.ceil(end_s))])
    ranked = np.sort(phases_s, axis=0)[[len(robots) // 2, math.ceil(0.9 * len(robots)) - 1, -1]]
    phases = [(name, *ranked[:, n], robots[phases_s[:, n].argmax()].id) for n, name in enumerate(PHASES)]
    _print("a robot|half|90%|the last|which is", phases)
    _print("until 90% have answered, a robot|s", _waits(robots, min(ranked[1, -1], end_s)))
    done_s = phases_s[:, 0]
    parts_ms = [_cpu_parts_ms(robot, at_s, end_s) for robot, at_s in zip(robots, done_s, strict=True)]
    _print("CPU after the stop|ms a robot", [(x, np.mean([ms[x] for ms in parts_ms])) for x in parts_ms[0]])
    last = [(robots[n].id, done_s[n], _longest_reason(robots[n], done_s[n])) for n in np.argsort(-done_s)[:5]]
    _print("the last to share all|at|its longest reason", last)
    cpu_s = sum(ms["all"] for ms in parts_ms) / 1e3 / core_count()
    print(
        f"That CPU fills this machine for {cpu_s:.1f} s. The tightest cut was busy for {times.cut_s:.1f} s,"
    )
    print(f"of which the state that differed needs {times.state_floor_s:.1f} s.")


def _robots_in(out: Path, report: Report) -> list[Robot]:
    folder = out / FOLDER_NAME
    samples = msgspec.json.decode((folder / SAMPLES_NAME).read_bytes(), type=Samples)
    quiet_s = msgspec.msgpack.decode(RunFolder(out).records.read_bytes(), type=Gathered).quiet_s
    zero_s, robots = samples.fleet.started_at + samples.fleet.pace.elapsed_s(quiet_s), []
    for entry in samples.fleet.robots:
        if entry.pid in samples.totals and (file := folder / f"{entry.pid}.jsonl").exists():
            calls = msgspec.json.Decoder(Call).decode_lines(file.read_bytes())
            for call in calls:
                call.began_s, call.ended_s = call.began_s - zero_s, call.ended_s - zero_s
            totals = np.array(samples.totals[entry.pid]) - [zero_s, 0, 0]
            robots.append(
                Robot(entry.id, calls, totals, report.settling.robot_settle_s.get(entry.id) or math.inf)
            )
    return robots


def _second(robots: Sequence[Robot], at_s: int) -> tuple[object, ...]:
    steps, solves, answers = (
        [call for robot in robots for call in robot.of(kind, at_s, at_s + 1)]
        for kind in ("step", "solve", "answer")
    )
    newest = [so_far[-1] for robot in robots if (so_far := robot.of("step", until_s=at_s + 1))]
    reasons = Counter(map(_reason, newest)).most_common(2)
    return (
        at_s,
        *sum(robot.spent_s(at_s, at_s + 1) for robot in robots),
        _cpu_s(steps),
        len(solves),
        _cpu_s(solves),
        _cpu_s(answers),
        *(sum(step.taken.get(name, 0) for step in steps) for name in ("sums", "records")),
        *(sum(step.given.get(name, 0) for step in steps) for name in ("letters", "records")),
        sum(step.is_done for step in newest),
        "; ".join(f"{count} {reason}" for reason, count in reasons),
    )


def _waits(robots: Sequence[Robot], until_s: float) -> list[tuple[str, float]]:
    """A robot's threads overlap a little, so the last row is somewhat too low."""
    ran_s, queued_s = np.mean([robot.spent_s(0, until_s) for robot in robots], axis=0)
    jobs = [call for robot in robots for call in robot.of("disk", 0, until_s)]
    disk_s = sum(job.ended_s - job.began_s - job.cpu_s - job.queued_s for job in jobs) / len(robots)
    return [
        ("computes", ran_s),
        ("waits for a core", queued_s),
        ("waits for the disk, or for its own interpreter meanwhile", disk_s),
        ("waits for the radio, for peers or to be asked", until_s - ran_s - queued_s - disk_s),
    ]


def _cpu_parts_ms(robot: Robot, done_s: float, until_s: float) -> dict[str, float]:
    steps, solves = robot.of("step", 0, until_s), robot.of("solve", 0, until_s)
    later = [step for step in steps if step.ended_s > done_s]
    solving = [step for step in later if any(step.began_s <= x.began_s <= step.ended_s for x in solves)]
    parts_s = {
        "steps until it is done": _cpu_s(steps) - _cpu_s(later),
        "steps while it waits for the others": _cpu_s(later) - _cpu_s(solving),
        "steps that solve": _cpu_s(solving),
        "answers": _cpu_s(robot.of("answer", 0, until_s)),
    }
    whole_s = robot.spent_s(0, until_s)[0]
    parts_s |= {"radio, disk and HTTP": whole_s - sum(parts_s.values()), "all": whole_s}
    return {name: 1e3 * each for name, each in parts_s.items()}


def _longest_reason(robot: Robot, until_s: float) -> str:
    lasted_s: Counter[str] = Counter()
    steps = robot.of("step", 0, until_s)
    for step, following in pairwise(steps):
        lasted_s[_reason(step)] += following.ended_s - step.ended_s
    return "".join(f"{reason}, for {span_s:.1f} s" for reason, span_s in lasted_s.most_common(1))


def _reason(step: Call) -> str:
    return re.sub(r"\d+", "N", step.reason)[:48] or step.state


def _cpu_s(calls: Iterable[Call]) -> float:
    return sum((call.cpu_s for call in calls), 0.0)


def _print(heads: str, rows: Iterable[Sequence[object]]) -> None:
    """As a Markdown table."""
    names = heads.split("|")
    for row in names, ["---"] * len(names), *rows:
        print("|", " | ".join(f"{x:.1f}" if isinstance(x, float) else str(x) for x in row), "|")
    print()
