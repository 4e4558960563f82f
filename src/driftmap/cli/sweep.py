"""`driftmap sweep`."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display
from driftmap.cli.search import Workers
from driftmap.model.errors import InputError


def sweep(
    source: options.Input = None,
    out: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Save runs.csv, summary.csv and calibration.svg here.")
    ] = None,
    engine: Annotated[
        str, typer.Option(metavar="A,B,...", help="clustered, loopy, or package.module:factory.")
    ] = "clustered",
    seeds: Annotated[int, typer.Option(metavar="N", min=1, help="How many seeds for each case.")] = 20,
    first: Annotated[int, typer.Option(metavar="N", min=0, help="The first seed.")] = 0,
    grid: Annotated[
        list[str] | None, typer.Option(metavar="KEY=A,B,...", help="Try each value of a scenario's setting.")
    ] = None,
    settings: options.Set = None,
    robots: options.Robots = None,
    settle: Annotated[
        float, typer.Option(metavar="S", min=0, max=3600, help="Virtual seconds to settle.")
    ] = 30,
    cut_off: Annotated[
        bool, typer.Option(help="Cut one robot off from 40% to 70% of each shift, to score its error bars.")
    ] = True,
    workers: Workers = None,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace an earlier sweep's files.")] = False,
) -> None:
    """Compare engines and settings over many seeds, in virtual time.

    Every run is audited. It prints settle times, distances from the batch solution, and how often the truth
    is inside the 95% ellipses: settled, in mid-shift and on a cut-off robot. INPUT defaults to demo.

    \b
    Examples:
      driftmap sweep demo --robots 4 --engine clustered,loopy --out compared
      driftmap sweep demo --robots 4 --seeds 10 --grid radio.loss=0,0.3
    """
    from driftmap.virtual import sweep as sweeping
    from driftmap.virtual.sweep.output import FILES

    if out and not overwrite and any((out / name).exists() for name in FILES):
        raise InputError(f"{out} holds an earlier sweep: choose another folder, or give --overwrite")
    cases, samples = sweeping.cases_of(_values(engine), _grid_from(grid or [])), []
    runs = sweeping.sweep(
        source or "demo",
        cases,
        range(first, first + seeds),
        settings=options.overrides_from(settings) | ({} if robots is None else {"robots": str(robots)}),
        settle_s=settle,
        cut_off=cut_off,
        workers=workers,
    )
    if out:
        out.mkdir(parents=True, exist_ok=True)  # Fails now, not after the runs.
    with Display() as display:
        total = len(cases) * seeds
        display.show("sweeping", 0.0, f"0 of {total} runs")
        for sample in runs:
            samples.append(sample)
            display.show("sweeping", len(samples) / total, f"{len(samples)} of {total} runs")
    typer.echo(sweeping.table(sweeping.summarise(samples)))
    if out:
        sweeping.save(samples, out)
        typer.echo(f"\nSaved {', '.join(FILES)} in {out}")


def _values(text: str) -> list[str]:
    return [value.strip() for value in text.split(",")]


def _grid_from(axes: list[str]) -> dict[str, list[str]]:
    grid: dict[str, list[str]] = {}
    for axis in axes:
        key, _, values = (part.strip() for part in axis.partition("="))
        if not (key and values):
            raise InputError(f"--grid takes KEY=A,B,..., such as radio.loss=0,0.3, not {axis!r}")
        if key == "seed":
            raise InputError("--grid seed: choose seeds with --seeds and --first")
        grid.setdefault(key, []).extend(_values(values))
    return grid
