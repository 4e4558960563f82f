"""`driftmap up`."""

from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display
from driftmap.cli.groups import Machines, Replay
from driftmap.cli.run import conclude


def up(
    replay: Replay,
    machines: Machines,
    out: options.ShiftOut = None,
    after: options.From = None,
    real_time: options.RealTime = 0.0,
    overwrite: options.Overwrite = False,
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

    waiting = {"input": None} if replay.input is None and replay.robots is not None else {}
    plan, site = machines.place(replay, out, overwrite, after, real_time_s=real_time, **waiting)
    with Display() as display:
        failures = launch.up(plan, site, display, lifeline=0 if until_stdin_closes else None)
    if not isinstance(failures, list):
        return conclude(failures, site.out)
    for failure in failures:
        typer.echo(f"driftmap: {failure}", err=True)
    raise typer.Exit(1 if failures else 0)
