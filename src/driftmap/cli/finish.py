"""`driftmap finish`."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options
from driftmap.cli.display import Display
from driftmap.cli.run import conclude, stopped


def finish(
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="The --out folder of `run` or `up`.")],
    key_file: options.KeyFile = None,
) -> None:
    """End the measurements of a running or stopped shift now, then settle and audit as `run` does.

    Links and faults stay as they are at that moment. For a fleet that is running on many machines, give
    this command on any one of them. For one that is stopped, give it on each.
    """
    from driftmap import launch

    try:
        with Display() as display:
            report = launch.finish(folder, options.fleet_key_from(key_file), display)
    except launch.Stopped as stop:
        raise stopped(stop.number) from None
    conclude(report, folder)
