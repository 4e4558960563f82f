"""`driftmap run`."""

from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display


def run(
    out: options.Out,
    input: options.Input = None,
    speed: options.Speed = 1.0,
    settle: Annotated[
        float, typer.Option(metavar="S", help="Real seconds to wait before the answers.")
    ] = 30.0,
    seed: options.Seed = None,
    robots: options.Robots = None,
    engine: options.Engine = "clustered",
    settings: options.Set = None,
    overwrite: options.Overwrite = False,
    hosts: options.Hosts = "127.0.0.1",
    index: options.Index = None,
    base_port: options.BasePort = None,
    patience: options.Patience = 60.0,
    key_file: options.KeyFile = None,
) -> None:
    """Run a fleet on an input, and check the five promises.

    Starts one process per robot, feeds it, lets the fleet settle, saves every robot's answer and audits them.
    Exits 0 only if every promise that could be checked held. Without INPUT it runs the demo.

    \b
    Examples:
      driftmap run --out first
      driftmap run flapping --engine loopy --set duration_s=60 --out loopy
      driftmap run intel.g2o --robots 5 --out intel
    """
    from driftmap import launch
    from driftmap.audit.table import table
    from driftmap.fleet.plan import Plan

    names, index, base_port = options.placement_from(hosts, index, base_port)
    plan = Plan(
        input="demo" if input is None else input,
        robots=robots,
        seed=seed,
        overrides=options.overrides_from(settings),
        engine=engine,
        speed=speed,
        settle_s=settle,
        hosts=names,
        base_port=base_port,
        patience_s=patience,
    )
    site = launch.Site(options.folder_from(out, index), index, options.fleet_key_from(key_file), overwrite)
    try:
        with Display() as display:
            report = launch.run(plan, site, display)
    except launch.Stopped as stop:
        typer.echo("driftmap: stopped before the end, so there is no report", err=True)
        raise typer.Exit(128 + stop.number) from None
    if report is None:
        typer.echo("This machine's part is done; the first machine that is still up writes the report.")
        return
    typer.echo(table(report))
    typer.echo(f"\nThe answers, report.json and report.html are in {site.out}")
    raise typer.Exit(0 if report.held else 1)
