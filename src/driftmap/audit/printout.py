"""A report as a short table of plain text."""

from collections.abc import Iterator, Sequence

from driftmap.audit.figures import Spread
from driftmap.audit.promises import TITLES
from driftmap.audit.report import Report

OUTCOMES = {True: "held", False: "BROKEN", None: "not checked"}
_SHOWN = 6

Row = tuple[str, str]


def table(report: Report) -> str:
    width = max(map(len, TITLES.values())) + 3
    rows = [(f"{v.promise} {TITLES[v.promise]}", f"{OUTCOMES[v.held]}: {v.detail}") for v in report.promises]
    rows += [("FAILED", failure) for failure in report.failures]
    rows += [("", ""), *figure_rows(report)]
    robots = f"{report.robots - len(report.stations)} robots"
    robots += f" and {len(report.stations)} fixed radios" if report.stations else ""
    heading = f"{report.name}: {robots}, {report.measurements:,} measurements"
    return "\n".join([heading, "", *(f"{label:<{width}} {text}".rstrip() for label, text in rows)])


def figure_rows(report: Report) -> list[Row]:
    """The labels and texts that stand under the promises."""
    notes = (("Note", note) for note in report.notes)
    speed = [("Speed reached", f"{report.speed:.3g} times real time")] if report.speed else []
    return [*_down(report), *_settling(report), *_quality(report), *speed, *_costs(report), *notes]


def _listed(items: list[str]) -> str:
    return "; ".join(items[:_SHOWN]) + f"; and {len(items) - _SHOWN} more in report.json" * (
        len(items) > _SHOWN
    )


def _down(report: Report) -> Iterator[Row]:
    robots = [
        f"robot {d.robot} (peers use {d.shared:,} of its {d.acknowledged:,} measurements)"
        for d in report.down
    ]
    if robots:
        yield "Down, and gave no answer", _listed(robots)


def _settling(report: Report) -> Iterator[Row]:
    times = report.settling
    settled = "not seen" if times.settle_s is None else f"{times.settle_s:.1f} s"
    floors = f"floor {times.floor_s:.1f} s for what was sent, {times.state_floor_s:.1f} s for what differed"
    yield "Settle time", f"{settled} ({floors})"
    groups = [
        f"{size} robot{'s' * (size != 1)}" + f" ({hops} hop{'s' * (hops != 1)} across)" * (size > 1)
        for size, hops in zip(times.group_sizes, times.group_hops, strict=True)
    ]
    more = f" and {len(groups) - _SHOWN} smaller" if len(groups) > _SHOWN else ""
    yield "Radio groups", f"{len(groups)}, of {', '.join(groups[:_SHOWN])}{more}" if groups else "none"
    if report.stations:
        group = next((group for group in times.groups if report.stations[0] in group), [])
        up = {robot for each in times.groups for robot in each} - set(report.stations)
        yield (
            "In reach of the portal",
            f"{len(up & set(group))} of {len(up)} vehicles that were up at the end",
        )
    if report.staleness.seconds:
        yield "Staleness in mid-shift", _spread(report.staleness.seconds, "s")
    if ages_s := report.staleness.news_age_s:
        most_s = {r: each.most for r, each in report.staleness.news_age_by_vehicle_s.items() if each}
        oldest = f"{_spread(ages_s, 's')} (of robot {max(most_s, key=most_s.__getitem__)})"
        yield "Age of news", f"{oldest}, {'in the control room' if report.stations else 'among vehicles'}"


def _quality(report: Report) -> Iterator[Row]:
    accuracy = report.accuracy
    bars = report.error_bars
    coverage = report.coverage
    rejections = report.rejections
    if accuracy.worst_m is not None and accuracy.worst_rad is not None:
        place = f" ({accuracy.worst_at})" if accuracy.worst_at else ""
        worst = f"{accuracy.worst_m * 1e3:.2f} mm{place}, {accuracy.worst_rad * 1e3:.3f} mrad"
        yield "Worst from the batch", worst
    if bars.smallest_ratio is not None and bars.median_ratio is not None:
        noisier = (
            f"; data {bars.noise_scale:.2f} times noisier than stated" if bars.noise_scale > 1.005 else ""
        )
        yield (
            "Sigma over the batch's",
            f"smallest {bars.smallest_ratio:.4f}, median {bars.median_ratio:.3f}{noisier}",
        )
    if coverage.total:
        yield (
            "Truth in 95% ellipses",
            f"{coverage.inside / coverage.total:.1%} of {coverage.total:,} (one run only)",
        )
    if accuracy.trajectory_rms_m is not None:
        yield "Trajectory error", f"{accuracy.trajectory_rms_m:.3f} m RMS, at every 20th pose"
    good = f"{rejections.good_rejected:,} of {rejections.good:,}"
    false = f"{rejections.false_rejected:,} of {rejections.false:,} false"
    yield "Rejected", f"{false}, {good} good" if report.has_truth else good
    surveys = [
        f"tag {each.landmark}, "
        + ("not in the mine's frame" if each.residual_m is None else f"{each.residual_m:.3g} m from the map")
        + {True: " (false)", False: " (good)", None: ""}[each.false]
        for each in rejections.surveys
    ]
    if surveys:
        yield "Rejected surveys", _listed(surveys)
    for batch in report.batches[:1]:
        yield (
            "Batch cost",
            f"{batch.cost:.7g}, fit {batch.fit:.3g} ({batch.method}; audit {report.audit_s:.1f} s)",
        )


def _costs(report: Report) -> Iterator[Row]:
    spreads = [
        ("Bytes per link", report.radio.bytes_per_link, "kB", 1e-3),
        ("Link use while up", report.radio.kbps_per_link, "kbps", 1.0),
        ("Shared channel's use", report.radio.channel_use, "%", 100.0),
        ("CPU per robot", report.resources.cpu_s, "s", 1.0),
        ("Memory per robot", report.resources.memory_bytes, "MB", 1e-6),
        ("CPU per fixed radio", report.resources.station_cpu_s, "s", 1.0),
        ("Memory per fixed radio", report.resources.station_memory_bytes, "MB", 1e-6),
        *((f"Time to {call}", spread, "ms", 1e3) for call, spread in report.latencies_s.items()),
    ]
    return ((label, _spread(spread, unit, scale)) for label, spread, unit, scale in spreads if spread)


def _spread(spread: Spread, unit: str, scale: float = 1.0) -> str:
    p50, p99, most = (value * scale for value in (spread.p50, spread.p99, spread.most))
    return f"median {p50:,.1f}, p99 {p99:,.1f}, most {most:,.1f} {unit}"


def aligned(columns: Sequence[Sequence[str]]) -> str:
    """The first column is flush left, and the others flush right."""
    first, *rest = (max(map(len, column)) for column in columns)
    rows = (
        "  ".join([row[0].ljust(first), *map(str.rjust, row[1:], rest)]) for row in zip(*columns, strict=True)
    )
    return "\n".join(row.rstrip() for row in rows if row.strip())
