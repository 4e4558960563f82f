"""`driftmap plan`."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display
from driftmap.cli.search import Workers
from driftmap.cli.sweep import axes_from
from driftmap.model.errors import InputError


def plan(
    scenario: Annotated[str, typer.Argument(metavar="SCENARIO", help="A scenario's name or TOML file.")],
    out: Annotated[Path | None, typer.Option(metavar="DIR", help="Save CSV files and a plot here.")] = None,
    vary: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY=A,B,...", help="Try each value by itself, beside the unchanged scenario."),
    ] = None,
    grid: Annotated[
        list[str] | None, typer.Option(metavar="KEY=A,B,...", help="Like --vary, but in every combination.")
    ] = None,
    settings: options.Set = None,
    robots: options.Robots = None,
    seed: options.Seed = None,
    workers: Workers = None,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace an earlier plan's files.")] = False,
) -> None:
    """Say how uncertain and how stale a mine's map will be at best, without running any robot.

    It prints the counts of tags and radios, the batch solution's sigmas, the least possible age of each
    vehicle's news in the control room, and the fixed radio whose loss would age it most.

    \b
    Examples:
      driftmap plan deep --set duration_s=28800 --vary stations.spacing_m=150,200,400 --out radios
      driftmap plan mine.toml --grid tags.spacing_m=6,12 --grid control.survey_spacing_m=250,1000
    """
    from driftmap.planning import sheets
    from driftmap.planning.outlook import Outlook, outlooks
    from driftmap.virtual.sweep import Case, cases_of

    if out and not overwrite and (there := [name for name in sheets.FILES if (out / name).exists()]):
        raise InputError(f"{out} has a {there[0]} already: choose another folder, or give --overwrite")
    given = {key: value for key, value in {"robots": robots, "seed": seed}.items() if value is not None}
    fixed = options.overrides_from(settings) | given
    cases = cases_of([""], axes_from("--grid", grid or []), axes_from("--vary", vary or []))
    done: dict[Case, Outlook] = {}
    results = outlooks(scenario, [fixed | dict(case.settings) for case in cases], workers)
    if out:
        out.mkdir(parents=True, exist_ok=True)  # Fails now, not after the work.
    with Display() as display:
        for case in cases:
            display.show("planning", len(done) / len(cases), f"{len(done)} of {len(cases)} cases")
            done[case] = next(results)
    typer.echo(sheets.table(done))
    if out:
        sheets.save(done, out)
        typer.echo(f"\nSaved {', '.join(sheets.FILES)} in {out}")
