"""One row of figures for each run, from its report and from what the onlookers saw."""

import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.full_size.cases import EARLY_S, HOURS, LATE_S, REAL_TIME_S, SPAN_S
from benchmarks.full_size.onlooker import FILE_NAME, Load, Query, Restart, Seen
from driftmap.fleet.timeline import PERCENTILES, columns_in
from driftmap.world import load_scenario

WINDOW_S = 60.0  # CPU and memory are those of the last minute of feeding, by the wall clock.
SETTLING_COLUMNS = (
    *("promises", "settled, s", "last unsettled, s", "floor, s", "state floor, s", "groups, hops"),
    *("worst, mm", "least sigma ratio", "false kept, good rejected", "staleness p50, p99, s"),
)


def row_of(folder: Path) -> dict[str, str]:
    return {"run": folder.name} | _reported(folder) | _watched(_seen(folder))


def print_table(folders: Sequence[Path]) -> None:
    print(markdown([row_of(folder) for folder in folders]))


def print_course(folder: Path, step_s: float) -> None:
    """How the load and the queries changed through the shift."""
    seen = _seen(folder)
    end_s = max((load.shift_s for machine in seen for load in machine.loads), default=0.0)
    print(markdown([_between(seen, from_s, from_s + step_s) for from_s in np.arange(0, end_s, step_s)]))


def print_growth(folder: Path) -> None:
    """Of the case `8-hours`: minute 15, the last fast minutes, those in real time, and the wiped robot."""
    seen = _seen(folder)
    pace, end_s = seen[0].pace, seen[0].pace.slow_t + REAL_TIME_S
    spans = [(middle_s - SPAN_S / 2, middle_s + SPAN_S / 2) for middle_s in (EARLY_S, end_s + LATE_S)]
    spans += [(pace.slow_t, end_s - REAL_TIME_S / 2), (end_s - REAL_TIME_S / 2, end_s)]
    print(markdown([_between(seen, *span) for span in spans]))
    link_bytes_per_s = load_scenario("underfold").radio.kbps * 125
    for wiped in (each for machine in seen for each in machine.restarts if each.is_wiped):
        floor_s = wiped.fetched_bytes / link_bytes_per_s
        spans_s = (wiped.answered_s, wiped.replayed_s)
        print(
            f"\nWiped at {wiped.shift_s:.0f} s. Until its map, and until it had replayed its log:"
            f" {_figures(spans_s, 1)} real seconds."
            f" It fetched {wiped.fetched_bytes / 1e3:.0f} kB, which take {floor_s:.0f} s over one link"
            f" and {floor_s / max(wiped.neighbours, 1):.0f} s over its {wiped.neighbours}."
        )


def print_hours(folder: Path) -> None:
    """From the timeline that has most robots, which may still be growing. A short shift is told in eighths.

    The minutes in real time are left out, since calls and staleness differ with the speed.
    """
    timelines = [columns for file in folder.rglob("timeline.csv") if (columns := columns_in(file))]
    if not timelines:
        return
    minutes, seen = max(timelines, key=lambda columns: columns["robots"].sum()), _seen(folder)
    is_fast = minutes["speed"] != 1.0
    is_fast |= not is_fast.any()
    hour_min = math.ceil(minutes["minute"].max() / HOURS)
    hours = [_hour(minutes, is_fast, seen, hour * hour_min, (hour + 1) * hour_min) for hour in range(HOURS)]
    hours = [hour for hour in hours if hour]
    first, last = hours[0], hours[-1]
    ratios = {name: last[name] / first[name] for name in last if first.get(name)}
    rows = [{"hour": str(n)} | {k: f"{v:.1f}" for k, v in hour.items()} for n, hour in enumerate(hours, 1)]
    print(markdown([*rows, {"hour": "last / first"} | {k: f"{v:.2f}" for k, v in ratios.items()}]))
    print(f"\nAn hour is {hour_min} minutes of the shift. A percentile is the median of its minutes'.")
    if reported := _reported(folder):
        print("\n" + markdown([{name: reported[name] for name in SETTLING_COLUMNS}]))


def _hour(
    minutes: dict[str, np.ndarray], is_fast: np.ndarray, seen: list[Seen], after: int, last: int
) -> dict[str, float]:
    rows = is_fast & (minutes["minute"] > after) & (minutes["minute"] <= last)
    restarts = [
        x for each in seen for x in each.restarts if after < x.shift_s / 60 <= last and not x.is_wiped
    ]
    known = {name: values[rows & ~np.isnan(values)] for name, values in minutes.items() if name != "minute"}
    figures = {
        name: float(np.median(some) if name in PERCENTILES else some.mean())
        for name, some in known.items()
        if len(some)
    }
    if restarts and figures:
        figures["restart_p50_ms"] = 1e3 * float(np.median([each.took_s for each in restarts]))
    return figures


def _between(seen: list[Seen], from_s: float, to_s: float) -> dict[str, str]:
    loads = [[x for x in machine.loads if from_s <= x.shift_s <= to_s] for machine in seen]
    queries = [x for machine in seen for x in machine.queries if from_s <= x.shift_s < to_s]
    restarts = [x for machine in seen for x in machine.restarts if from_s < x.shift_s <= to_s]
    row = {"from, s": f"{from_s:.0f}"} | _load(loads) | _queried(queries) | _ages(queries)
    return row | _restarted([each for each in restarts if not each.is_wiped])


def markdown(rows: list[dict[str, str]]) -> str:
    columns = list(dict.fromkeys(column for row in rows for column in row))
    cells = ([row.get(column, "") for column in columns] for row in rows)
    return "\n".join(f"| {' | '.join(line)} |" for line in (columns, ["---"] * len(columns), *cells))


def _seen(folder: Path) -> list[Seen]:
    return [msgspec.json.decode(file.read_bytes(), type=Seen) for file in sorted(folder.rglob(FILE_NAME))]


def _figures(values: Iterable[float | None], digits: int = 0, scale: float = 1.0) -> str:
    return ", ".join("none" if value is None else f"{value * scale:.{digits}f}" for value in values)


def _spread(spread: dict[str, float] | None, *keys: str, digits: int = 0, scale: float = 1.0) -> str:
    return _figures((spread[key] for key in keys), digits, scale) if spread else ""


def _reported(folder: Path) -> dict[str, str]:
    """Read as plain JSON, so that reports of other versions can stand in one table."""
    if (file := next(folder.rglob("report.json"), None)) is None:
        return {}
    report: dict[str, Any] = msgspec.json.decode(file.read_bytes())
    settling, settings, rejections = report["settling"], report["settings"], report["rejections"]
    resources, latencies_s = report["resources"], report["latencies_s"]
    robot_s = settings["robots"] * settings["duration_s"]
    cpu_s = sum(cpu_s for cpu_s, *_ in resources["by_robot"].values())
    cpu_s += sum(settings["overhead_cpu_s"].values())
    return {
        "settled, s": _figures([settling["settle_s"]], 1),
        "last unsettled, s": _figures([settling["unsettled_s"]], 1),
        "floor, s": _figures([settling["floor_s"]], 1),
        "state floor, s": _figures([settling.get("state_floor_s")], 1),
        "groups, hops": f"{len(settling['group_sizes'])}, {max(settling['group_hops'], default=0)}",
        "promises": "".join({True: "y", False: "N", None: "?"}[each["held"]] for each in report["promises"]),
        "worst, mm": _figures([report["accuracy"]["worst_m"]], 1, 1e3),
        "least sigma ratio": _figures([report["error_bars"]["smallest_ratio"]], 3),
        "false kept, good rejected": _figures(
            [rejections["false"] - rejections["false_rejected"], rejections["good_rejected"]]
        ),
        "staleness p50, p99, s": _spread(report["staleness"]["seconds"], "p50", "p99"),
        "link p99, most, kbps": _spread(report["radio"]["kbps_per_link"], "p99", "most"),
        "sent, kB a robot-s": _figures([report["radio"]["total_bytes"] / robot_s], 2, 1e-3),
        "ack p99, ms": _spread(latencies_s.get("acknowledge"), "p99", scale=1e3),
        "worst feed lag, s": _spread(latencies_s.get("feed"), "most", digits=1),
        "whole-run CPU, ms": _figures([cpu_s / robot_s], 1, 1e3),
        "peak memory p50, most, MB": _spread(resources["memory_bytes"], "p50", "most", scale=1e-6),
    }


def _watched(seen: list[Seen]) -> dict[str, str]:
    last = [[x for x in each.loads if x.at_s >= each.loads[-1].at_s - WINDOW_S - 1] for each in seen]
    row = _load(last) | _queried([query for machine in seen for query in machine.queries])
    return row | _restarted([restart for machine in seen for restart in machine.restarts])


def _restarted(restarts: list[Restart]) -> dict[str, str]:
    spans_s = {
        "restart": [each.took_s for each in restarts],
        "first map": [each.answered_s for each in restarts if each.answered_s],
    }
    return {
        f"{name} p50, most, s": _figures(np.percentile(some, [50, 100]), 2)
        for name, some in spans_s.items()
        if some
    }


def _load(machines: list[list[Load]]) -> dict[str, str]:
    spans = [(loads[0], loads[-1]) for loads in machines if len(loads) > 1]
    if not (robot_s := sum(first.robots * (last.shift_s - first.shift_s) for first, last in spans)):
        return {}
    robots_s = sum(last.robots_cpu_s - first.robots_cpu_s for first, last in spans)
    others_s = sum(last.others_cpu_s - first.others_cpu_s for first, last in spans)
    private_mb = [mb for loads in machines for load in loads for mb in load.private_mb]
    return {
        "CPU all, robots alone, ms": _figures([robots_s + others_s, robots_s], 1, 1e3 / robot_s),
        "memory p50, most, MB": _figures(np.percentile(private_mb, [50, 100])),
    }


def _queried(queries: list[Query]) -> dict[str, str]:
    row = {}
    for kind in "local", "whole":
        if times_s := [query.took_s for query in queries if query.kind == kind]:
            spread = _figures(np.percentile(times_s, [50, 99]), scale=1e3)
            row[f"{kind} map p50, p99, ms (count)"] = f"{spread} ({len(times_s)})"
    return row


def _ages(queries: list[Query]) -> dict[str, str]:
    ages_s = [query.ages_s for query in queries if query.ages_s]
    return {"peer ages p50, p90, p99, s": _figures(np.mean(ages_s, axis=0), 1)} if ages_s else {}
