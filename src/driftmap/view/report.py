"""`report.html`: a run's promises, map and plots, in one file that needs no server."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from html import escape

import msgspec
import numpy as np

from driftmap.audit.printout import OUTCOMES, figure_rows
from driftmap.audit.promises import TITLES
from driftmap.audit.report import Report
from driftmap.fleet.folder import RunFolder
from driftmap.model.source import Source
from driftmap.pages.page import page
from driftmap.view.plot import COLOURS, Axis, Curve, Plot, calibration_plot, svg
from driftmap.view.report_map import map_section, robots_named
from driftmap.view.timeline import timeline_plots

_CLASSES = {True: "held", False: "broken", None: "unchecked"}
_LEAST_MM = 1e-3  # Less than this is rounding, and would only stretch a logarithmic axis.


class _Manifest(msgspec.Struct):
    driftmap: str
    repeat: str


def write_report_page(folder: RunFolder, report: Report, source: Source) -> None:
    """Draws the answers that the run saved in `folder`."""
    section, data = map_section(folder, report.settling.groups, source)
    judged = {
        robot for batch in report.batches for robot in batch.robots
    }  # Large answers are not copied here.
    absent = [robot for robot in sorted({*source.robots} - judged) if not folder.answer(robot).exists()]
    body = f"""<main class="report">
{_heading(report, absent)}
<h2>Promises</h2>{_promises(report)}
<h2>Map</h2>{section}
<h2>Settling, error bars and traffic</h2><div class="plots">{"".join(_figures(report))}</div>
{_course(folder)}
<h2>Figures</h2><table>{"".join(_row(label, text) for label, text in figure_rows(report))}</table>
{_repeat(folder)}
</main>"""
    html = page(report.name, body, ["report.js"], data)
    (folder.path / "report.html").write_text(html, encoding="utf-8", errors="replace")


def _heading(report: Report, absent: Sequence[int]) -> str:
    held = report.held and (report.checked or None)
    outcome = {
        True: "every promise held",
        None: "no promise broke, but not all were checked",
        False: "failed",
    }[held]
    facts = f"{report.robots:,} robots · {report.measurements:,} measurements"
    if engine := report.settings.get("engine"):
        facts += f" · engine {engine}"
    missed = f"{robots_named(absent)}: down or silent at the end, and not checked" if absent else ""
    warning = f'<span id="absent" class="badge warn">{missed}</span>' if absent else ""
    return (
        f'<header><span class="brand">driftmap</span><h1>{escape(report.name)}</h1>'
        f'<span class="badge {_CLASSES[held]}">{outcome}</span>{warning}'
        f'<span class="quiet">{escape(facts)}</span></header>'
    )


def _promises(report: Report) -> str:
    rows = [(f"{each.promise}. {TITLES[each.promise]}", each.held, each.detail) for each in report.promises]
    rows += [("The run itself", False, failure) for failure in report.failures]
    cells = (
        f'<tr><th>{title}</th><td><span class="badge {_CLASSES[held]}">{OUTCOMES[held]}</span></td>'
        f"<td>{escape(detail)}</td></tr>"
        for title, held, detail in rows
    )
    return f'<table id="promises">{"".join(cells)}</table>'


def _row(label: str, text: str) -> str:
    return f"<tr><th>{escape(label)}</th><td>{escape(text)}</td></tr>"


def _repeat(folder: RunFolder) -> str:
    manifest = msgspec.json.decode(folder.manifest.read_bytes(), type=_Manifest)
    return (
        "<h2>To repeat it</h2>"
        f'<p class="quiet">In this folder, with driftmap {escape(manifest.driftmap)}:</p>'
        f"<pre>{escape(manifest.repeat)}</pre>"
    )


def _figures(report: Report) -> Iterator[str]:
    for plots in (_settling, _error_bars, _traffic):
        for plot, caption in plots(report):
            yield f"<figure>{_drawn(plot)}<figcaption>{caption}</figcaption></figure>"


def _course(folder: RunFolder) -> str:
    figures = "".join(f"<figure>{_drawn(plot)}</figure>" for plot in timeline_plots(folder.timeline))
    return figures and f'<h2>The shift, minute by minute</h2><div class="plots">{figures}</div>'


def _drawn(plot: Plot) -> str:
    return svg([replace(plot, width=380, height=250)])


def _settling(report: Report) -> Iterator[tuple[Plot, str]]:
    if not (series := report.settling.series):
        return
    times_s, clock = [moment.t for moment in series], Axis("seconds of settling", from_zero=True)
    gaps_mm = np.maximum(np.array([(m.worst_m, m.median_m) for m in series], dtype=float) * 1e3, _LEAST_MM)
    curves = [
        Curve(times_s, gaps_mm[:, 0], COLOURS[1], "worst robot"),
        Curve(times_s, gaps_mm[:, 1], COLOURS[0], "median robot"),
        Curve([0, times_s[-1]], [10, 10], label="1 cm"),
    ]
    yield (
        Plot("Error against time", clock, Axis("mm", log=True), curves),
        "Each robot's worst landmark or pose, from the batch solution over its own final evidence. "
        "Robots that end with different evidence may be further from each other.",
    )
    settled = [Curve(times_s, [moment.settled for moment in series], COLOURS[2])]
    yield (
        Plot("Robots that have settled", clock, Axis("robots", (0, report.robots)), settled),
        "Within 1 cm and 1 mrad, with complete evidence, going by each robot's latest answer.",
    )


def _error_bars(report: Report) -> Iterator[tuple[Plot, str]]:
    if report.coverage.calibration:
        levels, shares = 100 * np.array(report.coverage.calibration).T
        yield (
            calibration_plot("Calibration", [Curve(levels, shares, COLOURS[0])]),
            "Below the diagonal, ellipses are too small. One run's errors are correlated: "
            "<code>driftmap sweep</code> pools seeds.",
        )
    if ratios := report.error_bars.ratio_percentiles:
        curves = [
            Curve(np.linspace(0, 100, len(values)), values, colour, noun)
            for (noun, values), colour in zip(ratios.items(), COLOURS, strict=False)
        ]
        curves.append(Curve([0, 100], [1, 1]))
        yield (
            Plot("Sigma over the batch's", Axis("percentile", (0, 100)), Axis("ratio"), curves),
            "In the final answers. It must never be below 1.",
        )


def _traffic(report: Report) -> Iterator[tuple[Plot, str]]:
    if len(report.radio.series) > 1:
        times_s, totals = np.array(report.radio.series).T
        rates = [Curve(times_s[1:], np.diff(totals) / np.diff(times_s) / 125, COLOURS[0])]
        axes = Axis("seconds; settling starts at 0"), Axis("kbps", from_zero=True)
        yield Plot("Traffic", *axes, rates), "Over all the fleet's links together."
    if report.radio.links:
        shares = np.linspace(0, 100, 101)
        sent_kb = np.percentile([count / 1e3 for *_, count in report.radio.links], shares)
        axes = Axis("percentile of links", (0, 100)), Axis("kB", from_zero=True)
        yield (
            Plot("Bytes per link", *axes, [Curve(shares, sent_kb, COLOURS[0])]),
            "In the whole run. A link counts once in each direction.",
        )
