"""What is measured in one run of a sweep. A figure that could not be measured is NaN.

The audit compares an answer with the batch solution over the evidence that the engine chose to keep, which
flatters one that keeps little, and a radio that carries nothing. So these go by the truth, by the batch
solution over every good measurement, and by how much of the fleet's map each robot holds.
"""

import math
import pickle
from collections.abc import Iterable, Sequence
from dataclasses import replace

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import distances
from driftmap.audit.evidence import count_of, lasts_of
from driftmap.audit.network import History
from driftmap.audit.observed import Observations
from driftmap.audit.report import Report
from driftmap.comparing.judge import Judge, Paths
from driftmap.comparing.posed import Posed
from driftmap.model.answers import Snapshot, require_finite
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import Estimates, Evidence
from driftmap.model.errors import InputError
from driftmap.model.measurements import Sighting, Survey
from driftmap.model.source import LinkEvent, Source, stations_of
from driftmap.view.drawing import Drawer, Marks

Figures = dict[str, float]


class Scorer:
    """Scores the answers of one run, against all that its fleet acknowledged."""

    def __init__(self, source: Source, run: Observations) -> None:
        self._drawer, self._run = Drawer(source), run
        truth = run.truth(list(run.acknowledged)) if callable(run.truth) else run.truth
        self._false = set(truth.false if truth else ())
        self._landmarks = {  # A misread id is no part of the map.
            measurement.landmark
            for robot, last in run.acknowledged.items()
            for _, measurement in zip(range(last + 1), run.logs(robot), strict=False)
            if isinstance(measurement, Sighting | Survey) and (robot, measurement.seq) not in self._false
        }

    def of_answers(self, answers: Sequence[Snapshot]) -> Figures:
        """Errors and sigmas are both the root mean square of a distance, so honest ones are about equal."""
        for answer in answers:
            require_finite(*(x for e in (answer.landmarks, answer.poses) for x in (e.means, e.covariances)))
        # A disputed tag has no one place, and its error bars say so; it would hide how good the rest is.
        placed = [a.landmarks.where(~np.isin(a.landmarks.ids, a.landmarks.disputed)) for a in answers]
        landmarks = list(map(self._drawer.landmarks, placed))
        paths = [self._drawer.path(answer.robot, answer.poses, len(answer.poses.ids)) for answer in answers]
        errors_m = _joined(marks.errors_m() for marks in landmarks + paths)
        held = np.array([len(self._landmarks.intersection(a.landmarks.ids.tolist())) for a in answers])
        shares = held / len(self._landmarks) if self._landmarks else np.empty(0)
        measurements = sum(last + 1 for last in self._run.acknowledged.values())
        counts = [max(count_of(answer.evidence), 1) for answer in answers]
        return {
            "trajectory_rms_m": rms(_joined(marks.errors_m() for marks in paths)),
            "landmark_rms_m": rms(_joined(marks.errors_m() for marks in landmarks)),
            "largest_error_m": float(errors_m.max()) if len(errors_m) else math.nan,
            "trajectory_sigma_m": rms(_joined(map(Marks.sigmas_m, paths))),
            "landmark_sigma_m": rms(_joined(map(Marks.sigmas_m, landmarks))),
            "map_share": mean(shares),
            "least_map_share": float(shares.min()) if len(shares) else math.nan,
            "evidence_share": mean([count_of(a.evidence) / max(measurements, 1) for a in answers]),
            "rejected_share": mean(
                [len(a.evidence.rejected) / n for a, n in zip(answers, counts, strict=True)]
            ),
            "disputed": max((len(answer.landmarks.disputed) for answer in answers), default=0),
        }

    def from_full_batch_m(
        self, answers: Sequence[Snapshot], groups: Sequence[Sequence[int]], auditor: Auditor
    ) -> float:
        """The furthest estimate from the batch over all the good measurements that its robot could have used.

        Those are what it holds, whether it kept them or not, and all that its radio group acknowledged.
        """
        run, group_of = self._run, {robot: group for group in groups for robot in group}
        gaps_m = []
        for answer in answers:
            lasts = lasts_of(answer.evidence) | {r: run.acknowledged[r] for r in group_of[answer.robot]}
            included = {robot: np.array([[0, last]]) for robot, last in sorted(lasts.items()) if last >= 0}
            false = sorted(name for name in self._false if name[1] <= lasts.get(name[0], -1))
            rejected = np.array(false, dtype=np.int64).reshape(-1, 2)
            evidence = Evidence(included, rejected, rotations=answer.evidence.rotations)
            if not included:
                continue
            if auditor.streams(evidence) or not (
                solution := auditor.solution(replace(answer, evidence=evidence))
            ):
                return math.nan
            gaps_m.append(distances(answer, solution).worst_m)
        return max(gaps_m, default=math.nan)


def of_fleet(source: Source, auditor: Auditor, looks: Sequence[Paths]) -> list[Figures]:
    """For each look at every vehicle's own path: its cost on the whole input, and its distances.

    The input's measurements that are known to be false are left out.
    """
    try:
        posed, truth = Posed.of(source, auditor.limits.plain_measurements), source.truth()
    except InputError:  # It is too large, or empty.
        return [{} for _ in looks]
    evidence = posed.evidence(truth.false if truth else ())
    solution = auditor.solution(
        Snapshot(source.robots[0], None, Estimates.empty(), Estimates.empty(), evidence)
    )
    if solution is None:
        return [{} for _ in looks]
    judge, found, earlier = Judge(posed.problem(evidence), solution, truth), list[Figures](), None
    for paths in looks:
        if (text := pickle.dumps(paths)) != earlier:
            score, earlier = judge.of(paths), text
        names = ("cost", "batch_rms_m", "truth_rms_m")
        figures = {f"fleet_{name}": x for name in names if (x := getattr(score, name, None)) is not None}
        found.append(figures | {"batch_cost": solution.cost})
    return found


def of_radio(source: Source) -> Figures:
    """Of the vehicles in each second, by the source's links. No fault of a sweep's own counts."""
    events = None if (links := source.links()) is None else list(links)
    none_up = LinkEvent(0.0, source.robots[0], source.robots[0], False)  # The history starts with the shift.
    changes = [] if events is None else [(event.t, event) for event in (none_up, *events)]
    history = History(source.robots, changes, events)
    seconds = range(math.floor(source.duration_s) + 1)
    labels = history.labels[[history.second_of(t) for t in seconds]]
    robots, stations = sorted(source.robots), stations_of(source)
    of_vehicles = labels[:, ~np.isin(robots, stations)]
    sizes = [np.unique(row, return_counts=True)[1] for row in of_vehicles if len(row)]
    figures = {
        "groups": mean([len(each) for each in sizes]),
        "largest_group_share": mean([each.max() / each.sum() for each in sizes]),
        "connected_share": mean([len(each) == 1 for each in sizes]),
    }
    if stations:
        in_reach = of_vehicles == labels[:, [robots.index(stations[0])]]
        figures |= {"stations": len(stations), "portal_share": mean(in_reach.ravel())}
        figures["least_portal_share"] = float(min(in_reach.mean(axis=0), default=math.nan))
    return figures


def of_report(report: Report) -> Figures:
    staleness, news = report.staleness.seconds, report.staleness.news_age_s
    figures = {
        "settle_s": report.settling.settle_s,
        "floor_s": report.settling.floor_s,
        "final_groups": len(report.settling.group_sizes),
        "staleness_s": staleness.p50 if staleness else None,
        "longest_staleness_s": staleness.most if staleness else None,
        "news_age_s": news.p50 if news else None,
        "longest_news_age_s": news.most if news else None,
        "bytes": report.radio.total_bytes,
        "worst_m": report.accuracy.worst_m,
        "worst_rad": report.accuracy.worst_rad,
        "smallest_ratio": report.error_bars.smallest_ratio,
        "median_ratio": report.error_bars.median_ratio,
    }
    figures |= {
        name: getattr(report.rejections, name)
        for name in ("good", "good_rejected", "false", "false_rejected")
    }
    return {name: math.nan if value is None else value for name, value in figures.items()}


def mean(values: Sequence[float] | Floats) -> float:
    return float(np.mean(values)) if len(values) else math.nan


def rms(values: Sequence[float] | Floats) -> float:
    return math.sqrt(mean(np.square(values)))


def _joined(arrays: Iterable[Floats]) -> Floats:
    """Without what has no truth."""
    values = np.concatenate([np.empty(0), *arrays])
    return values[~np.isnan(values)]
