"""The sections of `report.json`. A figure that could not be measured is null."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace

import msgspec
import numpy as np
from scipy.special import chdtr

from driftmap.audit.checks.compare import Finding
from driftmap.audit.checks.rejections import RejectedSurvey
from driftmap.audit.checks.review import Review
from driftmap.audit.checks.timing import NewsWatch, SettlingWatch, StalenessWatch
from driftmap.audit.evidence import included_of
from driftmap.audit.network import Network
from driftmap.audit.observed import Observations, Traffic
from driftmap.audit.suspects import FALSE, FALSE_REJECTED, GOOD, GOOD_REJECTED
from driftmap.audit.tables import Kind
from driftmap.model.arrays import Floats
from driftmap.model.ranges import size_of

_LEVELS = (0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 0.95, 0.99)
_SERIES_STEP_S = 0.25


def _finite(value: float | np.floating) -> float | None:
    return float(value) if np.isfinite(value) else None


def _all(arrays: Iterable[Floats]) -> Floats:
    return np.concatenate([np.empty(0), *arrays])


class Spread(msgspec.Struct):
    count: int
    p50: float
    p99: float
    most: float

    @classmethod
    def of(cls, values: Sequence[float] | Floats) -> "Spread | None":
        return cls(len(values), *np.percentile(values, [50, 99, 100]).tolist()) if len(values) else None


class Moment(msgspec.Struct):
    """The fleet while settling, going by each robot's latest answer."""

    t: float
    worst_m: float
    median_m: float
    settled: int
    answered: int


class Settling(msgspec.Struct):
    """Times count from the last measurement, link event or fault."""

    # When the slowest robot's answer had arrived, from which on it was within 1 cm with complete evidence.
    settle_s: float | None
    unsettled_s: float  # When the last answer that was not was asked for. The truth is between the two.
    floor_s: float  # The greater of the next two.
    cut_s: float  # The bytes carried until that slowest answer was asked for, over the tightest cut's rate.
    crossing_s: float  # One empty packet between the two furthest robots.
    group_sizes: list[int]
    group_hops: list[int]
    robot_settle_s: dict[int, float | None]
    series: list[Moment]
    least_floor_s: float = 0.0  # The floor, counting only the bytes carried until `unsettled_s`.
    groups: list[list[int]] = []  # The robots in each, largest first. One that was down is in none.
    state_floor_s: float = 0.0  # For any engine, from the state that differed: see `floor`.
    state_landmarks: int = 0  # How many landmarks that was.

    @classmethod
    def of(
        cls, run: Observations, result: Review, watch: SettlingWatch, state_floor: tuple[float, int]
    ) -> "Settling":
        firsts = {} if run.untimed else watch.first_settled()
        since = {r: first.answered_s if (first := firsts.get(r)) else None for r in result.group_of}
        times_s = [time_s for time_s in since.values() if time_s is not None]
        settle_s = max(times_s) if times_s and len(times_s) == len(since) else None
        network, groups = result.network, result.network.groups()
        right_s = None if settle_s is None else max(first.asked_s for first in firsts.values() if first)
        cut_s = network.tightest_cut_s(_traffic_until(run, network, right_s))
        crossing_s = network.crossing_s()
        shape = [len(group) for group in groups], [network.hops(group) for group in groups]
        return cls(
            settle_s,
            watch.unsettled_s(),
            max(cut_s, crossing_s),
            cut_s,
            crossing_s,
            *shape,
            since,
            _series(watch),
            max(network.tightest_cut_s(_traffic_until(run, network, watch.unsettled_s())), crossing_s),
            groups,
            *state_floor,
        )


def _traffic_until(run: Observations, network: Network, until_s: float | None) -> Sequence[Traffic]:
    """Links go on carrying records after the fleet is right, and those are no part of the floor."""
    if until_s is None:
        return run.traffic

    rates = network.rates()

    def sent(link: Traffic) -> int:
        """Bytes are counted as they join its queue, and leave no faster than its rate."""
        times_s, totals = np.array(link.settling_series, dtype=np.float64).T
        moments_s = np.r_[0.0, np.clip(times_s - run.quiet_s, 0.0, until_s), until_s]
        queued = np.interp(run.quiet_s + moments_s, times_s, totals)
        rate = rates.get(frozenset((link.a, link.b)), 0.0)
        return max(round((queued - queued[0] + rate * (until_s - moments_s)).min()), 0)

    return [
        replace(link, settling_bytes=sent(link)) if link.settling_series else link
        for link in run.traffic
        if link.settling_bytes
    ]


def _series(watch: SettlingWatch) -> list[Moment]:
    steps = defaultdict(list)
    for sample in sorted(watch.samples, key=lambda s: s.answered_s):
        steps[sample.answered_s // _SERIES_STEP_S].append(sample)
    latest, series = {}, []
    for samples in steps.values():
        latest.update({sample.robot: sample for sample in samples})
        gaps_m, settled = [s.worst_m for s in latest.values()], sum(s.settled for s in latest.values())
        series.append(
            Moment(samples[-1].answered_s, max(gaps_m), float(np.median(gaps_m)), settled, len(latest))
        )
    return series


class Down(msgspec.Struct):
    """A robot that was dead or paused at the end."""

    robot: int
    acknowledged: int  # How many measurements.
    shared: int  # The most of them that another robot's final answer includes.

    @classmethod
    def among(cls, run: Observations, result: Review) -> list["Down"]:
        evidences = {id(s.evidence): s.evidence for s in result.snapshots.values()}.values()
        return [
            cls(robot, int(last) + 1, max((size_of(included_of(e, robot)) for e in evidences), default=0))
            for robot, last in sorted(run.acknowledged.items())
            if robot not in result.group_of
        ]


class Accuracy(msgspec.Struct):
    """Of the final answers."""

    compared: int
    worst_m: float | None  # From the batch solution.
    worst_rad: float | None
    trajectory_rms_m: float | None  # From the truth, without alignment, at every 20th pose.
    worst_at: str = ""  # The robot and the variable of `worst_m`.

    @classmethod
    def of(cls, findings: Sequence[Finding]) -> "Accuracy":
        errors_m = _all(f.pose_errors_m for f in findings)
        worst = max(findings, key=lambda f: f.worst_m, default=None)
        return cls(
            len(findings),
            max((f.worst_m for f in findings), default=None),
            max((f.worst_rad for f in findings), default=None),
            float(np.sqrt(np.mean(errors_m**2))) if len(errors_m) else None,
            f"robot {worst.robot}, {worst.worst_at}" if worst and worst.worst_at else "",
        )


class ErrorBars(msgspec.Struct):
    """Ratios of an answer's sigma to the batch's."""

    smallest_ratio: float | None  # In any direction, of any answer compared, settled or not.
    median_ratio: float | None  # Of the final answers; each is the geometric mean over the directions.
    ratio_percentiles: dict[str, list[float]]  # For landmarks and for poses: 0, 5, ... 100%.
    noise_scale: float  # The largest that an answer stated.
    covariances: int
    unproven: int  # Of those, how many are under an upper bound, and were not solved for in time.
    clearances: int = 0  # Points of routes whose 95% clearance was compared,
    truly_clear: float | None = None  # and the share of them that truly have as much.
    newest_poses: int = 0  # Those of `/v1/pose` and `/v1/robots` that have a truth,
    newest_inside: int = 0  # and how many have it inside their 95% ellipse.

    @classmethod
    def of(cls, final: Sequence[Finding], earlier: Sequence[Finding]) -> "ErrorBars":
        nouns = sorted({noun for f in final for noun in f.ratios})
        by_noun = {noun: _all(f.ratios[noun] for f in final if noun in f.ratios) for noun in nouns}
        ratios = _all(by_noun.values())
        is_clear = [each for f in earlier for each in f.truly_clear.tolist()]
        return cls(
            _finite(min((f.smallest_ratio for f in (*final, *earlier)), default=np.inf)),
            float(np.median(ratios)) if len(ratios) else None,
            {noun: np.percentile(some, np.arange(0, 101, 5)).tolist() for noun, some in by_noun.items()},
            max((f.noise_scale for f in final), default=1.0),
            sum(f.covariances for f in final),
            sum(f.unproven for f in final),
            sum(f.clearances for f in earlier),
            sum(is_clear) / len(is_clear) if is_clear else None,
            sum(f.scored for f in earlier if f.is_newest),
            sum(f.inside for f in earlier if f.is_newest),
        )


class Coverage(msgspec.Struct):
    """True positions inside their 95% ellipse. One run's errors are correlated: see `checks.coverage`."""

    inside: int
    total: int
    calibration: list[tuple[float, float]]  # An ellipse's stated probability, and the share inside it.

    @classmethod
    def of(cls, findings: Sequence[Finding], dim: int) -> "Coverage":
        levels = chdtr(dim, _all(f.mahalanobis for f in findings))
        calibration = [(level, float(np.mean(levels <= level))) for level in _LEVELS if len(levels)]
        return cls(sum(f.inside for f in findings), sum(f.scored for f in findings), calibration)


class Tally(msgspec.Struct):
    good: int
    good_rejected: int
    false: int
    false_rejected: int


class Rejections(Tally):
    """Among included measurements, less spare repeats. With no truth, all of them count as good.

    Odometry and priors are counted only if one of them is false or rejected.
    """

    by_kind: dict[str, Tally]
    surveys: list[RejectedSurvey] = []

    @classmethod
    def of(cls, result: Review) -> "Rejections":
        counts = sum(result.rejection_counts.values(), np.zeros((len(Kind), 4), dtype=np.int64))
        counts = counts[:, [GOOD, GOOD_REJECTED, FALSE, FALSE_REJECTED]]
        certain = (Kind.START, Kind.PRIOR, Kind.ODOMETRY)
        kinds = [k for k in Kind if counts[k, 1:].any() or (counts[k].any() and k not in certain)]
        good, good_rejected, false, false_rejected = counts[kinds].sum(axis=0).tolist()
        by_kind = {kind.name.lower(): Tally(*counts[kind].tolist()) for kind in kinds}
        return cls(
            good, good_rejected, false, false_rejected, by_kind, list(result.rejected_surveys.values())
        )


class Staleness(msgspec.Struct):
    """In mid-shift, from an acknowledgement until every connected robot that was asked holds it."""

    answers: int
    seconds: Spread | None
    news_age_s: Spread | None = None  # See `NewsWatch`.
    news_age_by_vehicle_s: dict[int, Spread | None] = {}

    @classmethod
    def of(cls, watch: StalenessWatch, news: NewsWatch) -> "Staleness":
        by_vehicle = {vehicle: Spread.of(ages_s) for vehicle, ages_s in sorted(news.ages_s.items())}
        pooled = Spread.of([age_s for ages_s in news.ages_s.values() for age_s in ages_s])
        return cls(watch.answers, Spread.of(watch.draws_s()), pooled, by_vehicle)


class Radio(msgspec.Struct):
    """A link counts once in each direction."""

    total_bytes: int
    bytes_per_link: Spread | None
    kbps_per_link: Spread | None  # While it was up, over links that were up for 10 s or more.
    links: list[tuple[int, int, int]]  # Sender, recipient, bytes.
    series: list[tuple[float, int]]  # Seconds from the start of settling, and the bytes so far.
    channel_use: Spread | None = None  # Of a shared channel, around each robot. Robots apart may both send.

    @classmethod
    def of(cls, run: Observations) -> "Radio":
        sent = [link.bytes for link in run.traffic]
        return cls(
            int(sum(sent)),
            Spread.of(sent),
            Spread.of([link.bytes / 125 / link.up_s for link in run.traffic if link.up_s >= 10]),
            [(int(link.a), int(link.b), int(link.bytes)) for link in run.traffic],
            [(float(t - run.quiet_s), int(total)) for t, total in run.traffic_series],
            Spread.of(run.channel_use),
        )


class Resources(msgspec.Struct):
    """Per robot. Fixed radios are kept apart, or they would make the vehicles seem cheaper."""

    cpu_s: Spread | None
    memory_bytes: Spread | None
    by_robot: dict[int, tuple[float, int]]
    station_cpu_s: Spread | None = None
    station_memory_bytes: Spread | None = None

    @classmethod
    def of(cls, run: Observations) -> "Resources":
        by_robot = {robot: (float(u.cpu_s), int(u.memory_bytes)) for robot, u in run.usage.items()}
        used, is_fixed = np.array([*by_robot.values()]).reshape(-1, 2), np.isin([*by_robot], run.stations)
        cpu_s, memory_bytes = map(Spread.of, used[~is_fixed].T)
        return cls(cpu_s, memory_bytes, by_robot, *map(Spread.of, used[is_fixed].T))
