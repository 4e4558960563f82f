"""`driftmap sweep`."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display
from driftmap.cli.search import Workers
from driftmap.model.errors import InputError
from driftmap.system.files import require_utf8_name


def sweep(
    source: options.Input = None,
    out: Annotated[Path | None, typer.Option(metavar="DIR", help="Save CSV files and plots here.")] = None,
    engine: Annotated[
        str,
        typer.Option(
            metavar="A,B,...",
            help="clustered, loopy, or package.module:factory; each may end in (KEY=VALUE,...).",
        ),
    ] = "clustered",
    seeds: Annotated[int, typer.Option(metavar="N", min=1, help="How many seeds for each case.")] = 20,
    first: Annotated[int, typer.Option(metavar="N", min=0, help="The first seed.")] = 0,
    seed: Annotated[
        int | None, typer.Option(metavar="N", min=0, help="Run only this seed, and print each whole report.")
    ] = None,
    grid: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY=A,B,...", help="Try each value of a setting or engine.KEY."),
    ] = None,
    vary: Annotated[
        list[str] | None, typer.Option(metavar="KEY=A,B,...", help="Like --grid, but one change at a time.")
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

    Every run is audited. It prints settle times, how much of the map each robot holds, errors from the truth
    beside the stated error bars, and how often the truth is inside the 95% ellipses. INPUT defaults to demo.
    It exits with 1 if a run raised an exception.

    \b
    Examples:
      driftmap sweep demo --robots 4 --engine clustered,loopy --out compared
      driftmap sweep demo --robots 4 --seeds 10 --grid radio.loss=0,0.3
      driftmap sweep demo --robots 4 --vary noise.odometry_scale=1.01 --vary tags.moved=1
    """
    from driftmap.audit.printout import table
    from driftmap.engines.registry import comma_separated
    from driftmap.virtual import sweep as sweeping
    from driftmap.virtual.sweep.files import saved_in

    require_utf8_name(source or "")
    if out and not overwrite and saved_in(out):
        raise InputError(f"{out} holds an earlier sweep: choose another folder, or give --overwrite")
    fixed = options.overrides_from(settings) | ({} if robots is None else {"robots": str(robots)})
    axes = axes_from("--grid", grid or []), axes_from("--vary", vary or [])
    if "seed" in fixed.keys() | axes[0].keys() | axes[1].keys():
        raise InputError("seed is no setting here: choose seeds with --seeds and --first, or with --seed")
    plan, cases = (
        sweeping.Sweep(source or "demo", fixed, settle, cut_off),
        sweeping.cases_of(comma_separated(engine), *axes),
    )
    chosen, samples = range(first, first + seeds) if seed is None else [seed], []
    runs, total = plan.samples(cases, chosen, workers), len(cases) * len(chosen)
    if out:
        out.mkdir(parents=True, exist_ok=True)  # Fails now, not after the runs.
    try:
        with Display() as display:
            display.show("sweeping", 0.0, f"0 of {total} runs")
            for sample in runs:
                samples.append(sample)
                display.show("sweeping", len(samples) / total, f"{len(samples)} of {total} runs")
    finally:  # Ctrl-C keeps the runs that are done.
        summaries = sweeping.summarise(samples)
        parts = [sweeping.table(summaries)]
        if seed is None:
            notes = dict.fromkeys(note for each in samples if each.report for note in each.report.notes)
            parts += ["\n".join(f"note: {note}" for note in notes), sweeping.failures(plan, summaries)]
        else:
            parts += [
                f"{s.case.label}, seed {seed}\n{table(s.report) if s.report else s.trace}" for s in samples
            ]
        if out and samples:
            sweeping.save(plan, summaries, out)
            parts.append(f"Saved {', '.join(path.name for path in saved_in(out))} in {out}")
        typer.echo("\n\n".join(filter(None, parts)))
    if any(summary.failed for summary in summaries):
        raise typer.Exit(1)


def axes_from(option: str, words: list[str]) -> dict[str, list[str]]:
    from driftmap.engines.registry import comma_separated

    axes: dict[str, list[str]] = {}
    for word in words:
        key, _, values = (part.strip() for part in word.partition("="))
        if not (key and values):
            raise InputError(f"{option} takes KEY=A,B,..., such as radio.loss=0,0.3, not {word!r}")
        axes.setdefault(key, []).extend(comma_separated(values))
    return axes
