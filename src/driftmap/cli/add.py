"""`driftmap add`."""

from typing import Annotated

import typer

from driftmap.cli import options


def add(
    folder: options.RunDir,
    robot: Annotated[
        int | None, typer.Argument(metavar="[ID]", min=0, help="Default: the next after the vehicles'.")
    ] = None,
    near: Annotated[
        list[int] | None, typer.Option(metavar="ROBOT", help="A robot that it is linked to; repeat it.")
    ] = None,
    key_file: options.KeyFile = None,
) -> None:
    """Add a vehicle to a fleet that `up` is running, and print its URL.

    It fetches the map by radio, and waits for a client's measurements. Without --near it is linked to the
    control room or, if there is none, to every robot. It stays in the fleet when `up` resumes.

    \b
    Example:
      driftmap add live --near 3
    """
    from driftmap.fleet.faults import request_vehicle
    from driftmap.fleet.folder import RunFolder

    fleet = RunFolder(folder).running_fleet()
    entry = request_vehicle(fleet, robot, near or [], options.fleet_key_from(key_file))
    typer.echo(f"robot {entry.id} answers at {entry.url}")
