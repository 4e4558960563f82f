"""`driftmap up`."""

from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display


def up(
    out: options.Out,
    input: options.Input = None,
    robots: options.Robots = None,
    speed: options.Speed = 1.0,
    seed: options.Seed = None,
    engine: options.Engine = "clustered",
    settings: options.Set = None,
    overwrite: options.Overwrite = False,
    hosts: options.Hosts = "127.0.0.1",
    index: options.Index = None,
    base_port: options.BasePort = None,
    patience: options.Patience = 60.0,
    key_file: options.KeyFile = None,
    until_stdin_closes: Annotated[
        bool, typer.Option("--until-stdin-closes", help="Also stop when the pipe on standard input closes.")
    ] = False,
) -> None:
    """Start a fleet, and leave it running until Ctrl-C.

    With --robots and no INPUT, the robots are all linked and wait for a client's measurements. With neither,
    it runs the demo. DIR/fleet.json lists the robots' URLs. The same command again resumes from their disks.

    \b
    Examples:
      driftmap up rejoin --out live
      driftmap up --robots 3 --out mine
    """
    from driftmap import launch
    from driftmap.fleet.plan import Plan

    names, index, base_port = options.placement_from(hosts, index, base_port)
    plan = Plan(
        input="demo" if input is None and robots is None else input,
        robots=robots,
        seed=seed,
        overrides=options.overrides_from(settings),
        engine=engine,
        speed=speed,
        hosts=names,
        base_port=base_port,
        patience_s=patience,
    )
    site = launch.Site(options.folder_from(out, index), index, options.fleet_key_from(key_file), overwrite)
    with Display() as display:
        failures = launch.up(plan, site, display, lifeline=0 if until_stdin_closes else None)
    for failure in failures:
        typer.echo(f"driftmap: {failure}", err=True)
    raise typer.Exit(1 if failures else 0)
