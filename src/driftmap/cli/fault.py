"""`driftmap fault`."""

from typing import Annotated, cast, get_args

import typer

from driftmap.cli import options
from driftmap.model.errors import InputError


def fault(
    folder: options.RunDir,
    action: Annotated[
        str, typer.Argument(help="kill, restart, pause, resume, wipe, isolate, heal or replay.")
    ],
    robots: Annotated[list[int] | None, typer.Argument(metavar="ROBOT", help="Default: all.")] = None,
    key_file: options.KeyFile = None,
) -> None:
    """Break or mend robots of a running fleet.

    It returns once the fault has taken effect. wipe empties the disk of a killed robot; isolate cuts a
    robot's links until heal; replay delivers old datagrams again, shuffled. With no ROBOT, restart and wipe
    act on the robots that are down, if there are any.

    \b
    Examples:
      driftmap fault live kill 3
      driftmap fault live restart 3
      driftmap fault live replay
    """
    from driftmap.fleet.faults import Action, request_fault
    from driftmap.fleet.folder import RunFolder

    if action not in get_args(Action):
        raise InputError(f"unknown fault {action!r}: use {', '.join(get_args(Action))}")
    fleet = RunFolder(folder).running_fleet()
    typer.echo(request_fault(fleet, cast(Action, action), robots or [], options.fleet_key_from(key_file)))
