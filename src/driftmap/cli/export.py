"""`driftmap export`."""

from pathlib import Path
from typing import Annotated

import typer

from driftmap.cli import options


def export(
    folder: Annotated[
        Path, typer.Argument(metavar="DIR", help="The --out folder of a run, or of a running fleet.")
    ],
    out: Annotated[
        Path | None, typer.Option(metavar="DIR", help="A new or empty folder. [default: DIR/export]")
    ] = None,
    robot: Annotated[
        int | None, typer.Option(metavar="ID", help="Whose map to save. [default: the first robot's]")
    ] = None,
    key_file: options.KeyFile = None,
) -> None:
    """Save a fleet's map and paths for other tools.

    Writes the landmarks and their covariances as CSV and GeoJSON, each robot's path as a TUM trajectory,
    and both together as g2o vertices.
    """
    from driftmap.fleet.results import results_in
    from driftmap.formats.export import write_exports

    out = out or folder / "export"
    for line in write_exports(*results_in(folder, robot, options.fleet_key_from(key_file)), out):
        typer.echo(line)
