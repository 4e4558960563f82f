"""`driftmap run`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display
from driftmap.cli.groups import Machines, Replay

if TYPE_CHECKING:
    from driftmap.audit.report import Report


def run(
    replay: Replay,
    machines: Machines,
    out: options.ShiftOut = None,
    after: options.From = None,
    settle: Annotated[
        float, typer.Option(metavar="S", help="Real seconds to wait before the answers.")
    ] = 30.0,
    real_time: options.RealTime = 0.0,
    overwrite: options.Overwrite = False,
) -> None:
    """Run a fleet on an input, and check the five promises.

    Starts one process per robot, feeds it, lets the fleet settle, saves every robot's answer and audits them.
    Exits 0 if every promise held, 1 if one broke, and 3 if one could not be checked. Without INPUT it
    runs the demo. The same command again resumes a shift that was stopped.

    \b
    Examples:
      driftmap run --out first
      driftmap run --from first --out second
      driftmap run flapping --engine loopy --set duration_s=60 --out loopy
      driftmap run intel.g2o --robots 5 --out intel
    """
    from driftmap import launch

    plan, site = machines.place(replay, out, overwrite, after, settle_s=settle, real_time_s=real_time)
    try:
        with Display() as display:
            report = launch.run(plan, site, display)
    except launch.Stopped as stop:
        raise stopped(stop.number) from None
    conclude(report, site.out)


def stopped(signal: int) -> typer.Exit:
    way_on = "The same command resumes the shift, and `driftmap finish` ends it"
    typer.echo(f"driftmap: stopped before the end, so there is no report. {way_on}", err=True)
    return typer.Exit(128 + signal)


def conclude(report: "Report | int", out: Path) -> None:
    from driftmap.audit.printout import table
    from driftmap.audit.report import exit_code

    if isinstance(report, int):
        verdict = {0: "Every promise held", 1: "The run failed"}.get(report, "Not every promise was checked")
        typer.echo(f"{verdict}. The report is on the first machine that is still up.")
        raise typer.Exit(report)
    typer.echo(table(report))
    typer.echo(f"\nThe answers, report.json and report.html are in {out}")
    raise typer.Exit(exit_code(report.held, report.checked))
