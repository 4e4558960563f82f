"""`driftmap check`."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display
from driftmap.cli.groups import Replay
from driftmap.model.errors import InputError


def check(
    out: options.Out,
    replay: Replay,
    fault_every: Annotated[
        float, typer.Option(metavar="S", help="The mean time between faults; 0 for none.")
    ] = 4.0,
    settle: Annotated[
        float, typer.Option(metavar="S", help="Real seconds to wait before the final answers.")
    ] = 30.0,
    solves: Annotated[
        int, typer.Option(metavar="N", min=0, help="Answers from the shift that each get a batch solve.")
    ] = 8,
    overwrite: options.Overwrite = False,
    fleet: Annotated[
        str | None, typer.Option(metavar="DIR|URL", help="Check this running fleet, whose robots are empty.")
    ] = None,
    write_links: Annotated[
        bool,
        typer.Option("--write-links", help="Only write INPUT's links to DIR, for `up` and then --fleet."),
    ] = False,
    outside_faults: Annotated[
        bool, typer.Option("--outside-faults", help="Others also stop robots, until INPUT ends.")
    ] = False,
    patience: Annotated[
        float, typer.Option(metavar="S", help="Give up on a repair, or a feed at the end, after this long.")
    ] = 60.0,
    key_file: options.KeyFile = None,
    judge_only: Annotated[bool, typer.Option("--judge-only", help="Judge the record in DIR again.")] = False,
) -> None:
    """Break a fleet under load, and check all that its clients see.

    Feeds and queries every robot while it kills, pauses, wipes and cuts off one every few seconds.
    Exits 1 if it finds anything, and 3 if a check met no case. Without INPUT it checks the demo.

    \b
    Examples:
      driftmap check --out checked
      driftmap check chaos --seed 7 --out chaos
    """
    from driftmap.audit.report import exit_code
    from driftmap.history import launch
    from driftmap.history.record import Setup
    from driftmap.history.verdict import table

    name = "demo" if replay.input is None else replay.input
    absolute = str(Path(name).resolve()) if Path(name).suffix or "/" in name else name
    plan = replay.plan(input=absolute, settle_s=settle, patience_s=patience)
    if write_links + judge_only + (fleet is not None) > 1:
        raise InputError("give only one of --write-links, --judge-only and --fleet")
    if write_links:
        launch.write_links(plan.open(), out)
        return
    with Display() as display:
        if not judge_only:
            target = None if fleet is None else launch.Target(fleet, options.fleet_key_from(key_file))
            setup = Setup(plan=plan, fault_every_s=fault_every, outside_faults=outside_faults)
            launch.record_trial(setup, out, target, overwrite, display)
        verdict = launch.judge_folder(out, solves, display)
    typer.echo(table(verdict))
    typer.echo(f"\nThe record and check.json are in {out}")
    raise typer.Exit(exit_code(verdict.held, all(check.held is not None for check in verdict.checks)))
