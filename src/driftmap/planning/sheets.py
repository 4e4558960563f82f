"""A plan's table, CSV files and plots."""

import math
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path

from driftmap.audit.printout import aligned
from driftmap.planning.outlook import Outlook
from driftmap.view.plot import Axis, Curve, Plot, colours, svg
from driftmap.virtual.sweep import Case
from driftmap.virtual.sweep.files import write_csv
from driftmap.virtual.sweep.plot import axis_of

Plan = Mapping[Case, Outlook]
FILES = ("plan.csv", "vehicles.csv", "radios.csv", "plan.svg")
UNCHANGED = "as it is"
# By figure: a head of two lines, a style, and the factor to its unit.
_TABLES: dict[str, dict[str, tuple[str, str, float]]] = {
    "The tags, and the batch solution's sigmas at the end of the shift": {
        "tunnel_km": ("tunnel\nkm", ".1f", 1),
        "tags": ("\ntags", ",d", 1),
        "surveyed_tags": ("\nsurveyed", ",d", 1),
        "sighted_tags": ("\nsighted", ",d", 1),
        "placed_tags": ("\nplaced", ",d", 1),
        "landmark_sigma_m": ("tags mm\nRMS", ",.1f", 1e3),
        "largest_landmark_sigma_m": ("\nmost", ",.1f", 1e3),
        "trajectory_sigma_m": ("paths mm\nRMS", ",.1f", 1e3),
        "largest_trajectory_sigma_m": ("\nmost", ",.1f", 1e3),
    },
    "The radios, and the least possible age of a vehicle's news in the control room": {
        "radios": ("fixed\nradios", ",d", 1),
        "in_reach_share": ("in reach\n% of shift", ".1f", 100),
        "mean_age_s": ("age s\nmean", ",.1f", 1),
        "p99_age_s": ("\np99", ",.0f", 1),
        "longest_age_s": ("\nmost", ",.0f", 1),
        "worst_radio": ("worst radio\nto lose", "d", 1),
        "mean_age_s_without_it": ("age s then\nmean", ",.1f", 1),
        "longest_age_s_without_it": ("\nmost", ",.0f", 1),
    },
}
_PANELS = {
    "tags": ("Tags", "", 1),
    "landmark_sigma_m": ("Tags' sigma", "mm RMS", 1e3),
    "trajectory_sigma_m": ("Paths' sigma", "mm RMS", 1e3),
    "radios": ("Fixed radios", "", 1),
    "mean_age_s": ("Least age of news", "s, mean", 1),
    "mean_age_s_without_it": ("And without the worst radio", "s, mean", 1),
}


def table(plan: Plan) -> str:
    parts = []
    for title, figures in _TABLES.items():
        columns = [["", "", *(case.label.strip() or UNCHANGED for case in plan)]]
        for name, (head, style, scale) in figures.items():
            values = (outlook.figures.get(name, math.nan) for outlook in plan.values())
            columns.append(
                [*head.split("\n"), *("-" if math.isnan(x) else format(x * scale, style) for x in values)]
            )
        parts.append(f"{title}\n{aligned(columns)}")
    notes = dict.fromkeys(f"note: {note}" for outlook in plan.values() for note in outlook.notes)
    return "\n\n".join(filter(None, [*parts, "\n".join(notes)]))


def save(plan: Plan, folder: Path) -> None:
    figures, vehicles, radios, plots = (folder / name for name in FILES)
    keys = dict.fromkeys(key for case in plan for key, _ in case.settings)
    named = [(keys | dict(case.settings), outlook) for case, outlook in plan.items()]
    names = {name: math.nan for each in _TABLES.values() for name in each}
    write_csv(figures, [settings | names | outlook.figures for settings, outlook in named], "tags")
    write_csv(
        vehicles, [settings | row for settings, outlook in named for row in outlook.vehicles], "vehicle"
    )
    write_csv(radios, [settings | row for settings, outlook in named for row in outlook.losses], "radio")
    plots.write_text(
        svg([plot for key in keys or [""] for plot in _plots(plan, key)], paper=True, columns=3), "utf-8"
    )


def _plots(plan: Plan, key: str) -> list[Plot]:
    """Against one setting, with a curve for each combination of the others. No key has the unchanged case."""
    lines: dict[str, dict[str, Outlook]] = defaultdict(dict)
    for case, outlook in plan.items():
        if key in (others := dict(case.settings) or {"": UNCHANGED}):
            value = str(others.pop(key))
            lines[Case("", tuple(others.items())).label.strip()][value] = outlook
    across, place = axis_of(key, list({value: None for line in lines.values() for value in line}))
    plots = []
    for name, (title, unit, scale) in _PANELS.items():
        curves = []
        for (label, line), colour in zip(lines.items(), colours(len(lines)), strict=True):
            values = sorted(line, key=place.__getitem__)
            heights = [scale * line[value].figures.get(name, math.nan) for value in values]
            curves.append(Curve([place[value] for value in values], heights, colour, label, dots=True))
        plots.append(Plot(title, across, Axis(unit, from_zero=True), curves))
    return plots
