"""What a sweep prints."""

import math
from collections.abc import Callable, Sequence
from functools import partial

from driftmap.audit.printout import aligned
from driftmap.virtual.sweep.runs import MOMENTS, Sweep
from driftmap.virtual.sweep.summary import Summary

Column = tuple[str, Callable[[Summary], str]]  # A head of two lines, and what makes a cell.
_NAMED_SEEDS = 10


def _figure(head: str, name: str, style: str, scale: float = 1.0) -> Column:
    return head, lambda s: "-" if math.isnan(s.figures[name]) else format(s.figures[name] * scale, style)


def _coverage(summary: Summary, moment: str) -> str:
    if moment not in summary.calibration:
        return "-"
    share, low, high = (100 * value for value in summary.calibration[moment].at())
    return f"{share:.1f}" if math.isnan(low) else f"{share:.1f} ({low:.1f} to {high:.1f})"


_TABLES: dict[str, list[Column]] = {
    "The fleet": [
        ("runs\nheld", lambda s: f"{s.held}/{s.runs}"),
        ("runs\nfailed", lambda s: str(s.failed) if s.failed else "-"),
        ("runs\nsettled", lambda s: f"{s.settled}/{s.runs}"),
        _figure("settle s\nmedian", "median_settle_s", ".1f"),
        _figure("\nmost", "longest_settle_s", ".1f"),
        _figure("radio\ngroups", "groups", ".1f"),
        _figure("largest\ngroup %", "largest_group_share", ".0f", 100),
        _figure("all linked\n% of shift", "connected_share", ".0f", 100),
        _figure("fixed\nradios", "stations", ".0f"),
        _figure("portal in reach\n% of shift", "portal_share", ".0f", 100),
        _figure("\nleast", "least_portal_share", ".0f", 100),
        _figure("map\nheld %", "map_share", ".0f", 100),
        _figure("evidence\nheld %", "evidence_share", ".0f", 100),
        _figure("stale s\nmedian", "staleness_s", ".1f"),
        _figure("\nmost", "longest_staleness_s", ".1f"),
        _figure("news age s\nmedian", "news_age_s", ".1f"),
        _figure("\nmost", "longest_news_age_s", ".1f"),
        _figure("radio\nkB", "median_bytes", ",.0f", 1e-3),
        _figure("CPU s\na robot", "cpu_s", ".2f"),
    ],
    "The final answers, in metres: RMS distances from the truth, and the RMS sigmas that were stated": [
        _figure("paths\nerror", "trajectory_rms_m", ".3f"),
        _figure("paths\nsigma", "trajectory_sigma_m", ".3f"),
        _figure("landmarks\nerror", "landmark_rms_m", ".3f"),
        _figure("landmarks\nsigma", "landmark_sigma_m", ".3f"),
        _figure("largest\nerror", "largest_error_m", ".3f"),
        ("disputed\ntags", lambda s: f"{s.figures['disputed']:.1f}" if s.figures["disputed"] > 0 else "-"),
        _figure("rejected\n%", "rejected_share", ".2f", 100),
        _figure("worst mm from\nthe full batch", "full_batch_m", ",.1f", 1e3),
        _figure("worst mm from\nits own batch", "worst_m", ",.1f", 1e3),
        _figure("sigma ratio\nmedian", "median_ratio", ".3f"),
        _figure("\nleast", "smallest_ratio", ".3f"),
    ],
    "Truth inside 95% ellipses, in %, with a 95% interval from resampling seeds": [
        (f"\n{title}", partial(_coverage, moment=moment)) for moment, title in MOMENTS.items()
    ],
}


def table(summaries: Sequence[Summary]) -> str:
    """A column with nothing in it is left out, and so is a table."""
    parts = []
    for title, columns in _TABLES.items():
        cells = [[*head.split("\n"), *map(cell, summaries)] for head, cell in columns]
        if filled := [column for column in cells if set(column[2:]) - {"-"}]:
            labels = ["", "", *(summary.case.label for summary in summaries)]
            parts.append(f"{title}\n{aligned([labels, *filled])}")
    return "\n\n".join(parts)


def failures(sweep: Sweep, summaries: Sequence[Summary]) -> str:
    """For each case that has any: the seeds that went wrong, and how to repeat one. Exceptions come first."""
    lines = []
    for summary in summaries:
        if wrong := [sample for sample in summary.samples if sample.broken]:
            first, seeds = min(wrong, key=lambda s: s.report is not None), [s.seed for s in wrong]
            more = f" and {len(seeds) - _NAMED_SEEDS} more" * (len(seeds) > _NAMED_SEEDS)
            named = " ".join(map(str, seeds[:_NAMED_SEEDS]))
            lines += [
                f"{summary.case.label} did not hold with seeds {named}{more}",
                f"  seed {first.seed}: {first.broken[0]}",
                f"  repeat with: {sweep.command(summary.case, first.seed)}",
            ]
    return "\n".join(lines)
